//! A team's warning follows just those crews that were in the team when it was sent, whichever relays stop.

use super::*;

const BEHIND_THE_RIDGE: [&str; 3] = [STRIKE, "d1-s1-c2", TEAM_MATE];

fn before_the_ridge(cluster: &Cluster) -> Vec<String> {
    cluster.names().into_iter().filter(|name| !BEHIND_THE_RIDGE.contains(&name.as_str())).collect()
}

fn behind_a_ridge() -> Cluster {
    let mut cluster = Cluster::changing("2x2x2x1", false, &[], 1);
    cluster.run_for(30 * SECOND);
    let others = before_the_ridge(&cluster);
    cluster.partition([&BEHIND_THE_RIDGE, &Vec::from_iter(others.iter().map(String::as_str))]);
    cluster
}

fn move_crew(cluster: &mut Cluster) {
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    cluster.run_for(MINUTE);
}

fn warn_and_move_crew(cluster: &mut Cluster) -> String {
    let id = say(cluster, TEAM_MATE, STRIKE, "Spot fire");
    cluster.expect("the team has it", |cluster| read(cluster, TEAM_MATE, &id).received == Some(true));
    cluster.run_for(20 * SECOND);
    move_crew(cluster);
    assert_eq!(texts(cluster, DEVICE).len(), 0);
    id
}

fn is_truly_delivered(cluster: &mut Cluster, id: &str) -> bool {
    let is_delivered = read(cluster, TEAM_MATE, id).is_delivered();
    assert!(!is_delivered || texts(cluster, DEVICE).len() == 1, "the moved crew lacks it");
    is_delivered
}

/// Bug 2722.
#[test]
fn it_follows_a_crew_past_the_loss_of_its_teams_disk() {
    for is_post_off in [false, true] {
        let mut cluster = behind_a_ridge();
        let id = warn_and_move_crew(&mut cluster);
        is_post_off.then_some("ic").into_iter().chain([STRIKE]).for_each(|node| cluster.kill(node));
        cluster.heal();
        cluster.run_for(MINUTE);
        cluster.start(STRIKE, StartDisk::Empty);
        cluster.expect("it is delivered", |cluster| is_truly_delivered(cluster, &id));
    }
}

/// Bug 2723.
#[test]
fn it_follows_a_crew_whose_move_no_node_can_date() {
    let mut cluster = behind_a_ridge();
    cluster.restart(STRIKE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    let id = warn_and_move_crew(&mut cluster);
    before_the_ridge(&cluster).iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.run_for(30 * SECOND);
    cluster.heal();
    cluster.expect("it is delivered", |cluster| is_truly_delivered(cluster, &id));
}

/// Bug 2722.
#[test]
fn a_sender_that_hears_of_a_move_before_its_team_does_goes_on_waiting() {
    for lag in [2 * SECOND, 12 * SECOND] {
        let mut cluster = behind_a_ridge();
        let id = warn_and_move_crew(&mut cluster);
        cluster.heal();
        cluster.cut(STRIKE);
        assert!(!cluster.run_until(lag, |cluster| is_truly_delivered(cluster, &id)));
        cluster.heal();
        cluster.expect("it is delivered", |cluster| is_truly_delivered(cluster, &id));
    }
}

/// Bug 2724.
#[test]
fn it_spares_a_crew_that_its_sender_knew_to_be_gone() {
    let mut cluster = Cluster::changing("2x2x2x1", false, &[], 1);
    move_crew(&mut cluster);
    cluster.kill(STRIKE);
    let id = say(&mut cluster, TEAM_MATE, STRIKE, "Spot fire");
    cluster.run_for(5 * SECOND);
    cluster.start(STRIKE, StartDisk::Kept);
    cluster.expect("it is delivered", |cluster| read(cluster, TEAM_MATE, &id).is_delivered());
    cluster.run_for(MINUTE);
    assert_eq!(texts(&mut cluster, DEVICE).len(), 0);
}

#[test]
#[should_panic(expected = "the moved crew lacks it")]
fn open_2724_it_follows_a_crew_that_was_back_unknown_to_its_sender() {
    let mut cluster = Cluster::changing("2x2x2x1", false, &[], 1);
    move_crew(&mut cluster);
    cluster.cut("d1-s1-c2");
    cluster.call("ic", transfer(CREW, STRIKE)).unwrap();
    cluster.relink(CREW, STRIKE);
    cluster.run_for(MINUTE);
    let id = say(&mut cluster, TEAM_MATE, STRIKE, "Spot fire");
    cluster.run_for(30 * SECOND);
    move_crew(&mut cluster);
    let relays = ["ic", "d1", "d2", STRIKE, "d1-s2", "d2-s1", "d2-s2", CREW];
    relays.iter().for_each(|relay| cluster.kill(relay));
    relays.iter().for_each(|relay| cluster.start(relay, StartDisk::Kept));
    cluster.run_for(MINUTE);
    cluster.heal();
    cluster.expect("it is delivered", |cluster| is_truly_delivered(cluster, &id));
}
