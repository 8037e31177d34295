//! A team's warning follows just those crews that were in the team when it was sent, whichever relays stop.

use echelon_api::NewDevice;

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

/// Bug 2724.
#[test]
fn it_follows_a_crew_that_was_back_unknown_to_its_sender() {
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

#[test]
fn it_spares_a_crew_that_a_relay_knew_to_be_gone_before_it_was_sent() {
    for cut in [TEAM_MATE, "d1-s1-c2"] {
        let mut cluster = Cluster::changing("2x2x2x1", false, &[], 1);
        cluster.cut(cut);
        move_crew(&mut cluster);
        let id = say(&mut cluster, TEAM_MATE, STRIKE, "Spot fire");
        cluster.run_for(5 * SECOND);
        cluster.heal();
        cluster.expect("it is delivered", |cluster| read(cluster, TEAM_MATE, &id).is_delivered());
        cluster.run_for(MINUTE);
        assert_eq!(texts(&mut cluster, DEVICE).len(), 0, "{cut} was cut off");
    }
}

/// Its crew's relay is dead by then, and has nothing more to say.
#[test]
fn it_follows_a_radio_that_was_off_to_whichever_crew_it_joins() {
    let mut cluster = Cluster::changing("2x2x2x1", false, &[], 1);
    cluster.kill(DEVICE);
    let id = leave_unwarned(&mut cluster);
    cluster.kill(CREW);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.walk(DEVICE, "d2-s2-c1");
    cluster.call(DEVICE, place("d2-s2-c1")).unwrap();
    cluster.expect("it is delivered", |cluster| is_truly_delivered(cluster, &id));
}

#[test]
fn it_does_not_go_to_a_radio_that_joins_the_crew_after_that_has_left() {
    let (mut cluster, newcomer) = (Cluster::changing("2x2x2x1", false, &[], 1), "d2-s2-c1-u1");
    cluster.kill(DEVICE);
    let id = leave_unwarned(&mut cluster);
    cluster.walk(newcomer, CREW);
    cluster.call(newcomer, place(CREW)).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(texts(&mut cluster, newcomer).len(), 0);
    assert_eq!(read(&mut cluster, TEAM_MATE, &id).pending.unwrap(), [DEVICE]);
}

fn leave_unwarned(cluster: &mut Cluster) -> String {
    let id = say(cluster, TEAM_MATE, STRIKE, "Spot fire");
    cluster.run_for(20 * SECOND);
    move_crew(cluster);
    assert_eq!(read(cluster, TEAM_MATE, &id).pending.unwrap(), [DEVICE]);
    id
}

const CHIEF: &str = "d1-s2-c1-u1";

/// It works directly for the first division.
fn with_a_chief() -> Cluster {
    let mut cluster = Cluster::changing("2x2x2x1", false, &[], 1);
    let key = key_from(&mut cluster, "ic", enrolment(NewDevice { replace: true, ..newcomer(CHIEF, "d1") }));
    cluster.bring_in_range(CHIEF, "d1");
    cluster.start_new(CHIEF, &key);
    cluster.expect_service(CHIEF);
    cluster
}

#[test]
fn a_warning_to_a_division_awaits_no_one_who_has_gone_home_from_it() {
    let mut cluster = with_a_chief();
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster.run_for(MINUTE);
    [CREW, DEVICE].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(2 * MINUTE);
    let id = say(&mut cluster, CHIEF, "d1", "Get out");
    cluster.expect("it is delivered", |cluster| read(cluster, CHIEF, &id).is_delivered());
}

/// Bug 3007.
#[test]
fn a_warning_to_a_division_reaches_all_of_it_and_follows_a_team_that_leaves() {
    let mut cluster = with_a_chief();
    cluster.kill(DEVICE);
    let id = say(&mut cluster, CHIEF, "d1", "Get out");
    cluster.run_for(20 * SECOND);
    assert_eq!([TEAM_MATE, "d1-s2-c2-u1", "d2-s1-c1-u1"].map(|node| texts(&mut cluster, node).len()), [1, 1, 0]);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.relink(STRIKE, "d2");
    cluster.run_for(MINUTE);
    assert_eq!([CHIEF, "ic"].map(|node| read(&mut cluster, node, &id).pending.unwrap()), [[DEVICE]; 2]);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect("it is delivered", |cluster| read(cluster, CHIEF, &id).is_delivered());
    assert_eq!(texts(&mut cluster, DEVICE), ["Get out"]);
}

/// The crew's radio is off until the end, and the crew is in the team when the warning is sent.
fn follows_through_random_faults(seed: u64) {
    let (mut rng, mut cluster) =
        (rand_chacha::ChaCha8Rng::seed_from_u64(seed), Cluster::changing("2x2x2x1", false, &[], seed));
    let nodes = ["ic", "d1", "d2", STRIKE, "d2-s1", CREW, "d1-s1-c2", TEAM_MATE];
    let (mut team, mut id) = (STRIKE, None);
    cluster.kill(DEVICE);
    for step in 0..12 {
        let node = *nodes.choose(&mut rng).unwrap();
        match rng.random_range(0..6) {
            _ if id.is_none() && step >= 5 && team == STRIKE => {
                let is_back = |cluster: &mut Cluster| cluster.at(CREW).status().parent.as_deref() == Some(STRIKE);
                if !is_back(&mut cluster) {
                    cluster.heal();
                    cluster.expect("the crew is back", is_back);
                }
                id = Some(say(&mut cluster, TEAM_MATE, STRIKE, "Spot fire"));
            }
            draw if draw < 2 || (id.is_none() && step >= 5) => {
                let others = [STRIKE, "d1-s2", "d2-s1"].into_iter().filter(|&it| it != team);
                let to = if id.is_none() && team != STRIKE {
                    STRIKE
                } else {
                    *Vec::from_iter(others).choose(&mut rng).unwrap()
                };
                cluster.expect("it is moved", |cluster| cluster.call("ic", transfer(CREW, to)).is_ok());
                cluster.relink(CREW, to);
                team = to;
            }
            2 if node != "ic" => _ = cluster.cut(node),
            3 => cluster.heal(),
            4 if !["ic", TEAM_MATE].contains(&node) => cluster.restart(node, StartDisk::Empty),
            _ => cluster.restart(node, StartDisk::Kept),
        }
        for _ in 0..rng.random_range(1..60) {
            cluster.run_for(SECOND / 4);
            assert!(id.as_ref().is_none_or(|id| !read(&mut cluster, TEAM_MATE, id).is_delivered()), "seed {seed}");
        }
    }
    let id = id.unwrap();
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect(&format!("it is delivered, seed {seed}"), |cluster| is_truly_delivered(cluster, &id));
}

#[test]
fn it_follows_a_crew_through_random_moves_and_faults() {
    (0..8).for_each(follows_through_random_faults);
}

/// Bug 3162.
#[test]
fn a_sender_that_has_left_the_team_awaits_no_crew_that_has_gone_home() {
    let mut cluster = Cluster::changing("1x2x2x1", false, &[], 1);
    let id = say(&mut cluster, TEAM_MATE, STRIKE, "Spot fire");
    cluster.walk(TEAM_MATE, "d1-s2-c1");
    cluster.call(TEAM_MATE, place("d1-s2-c1")).unwrap();
    cluster.run_for(MINUTE);
    assert!(read(&mut cluster, TEAM_MATE, &id).is_delivered());
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster.run_for(MINUTE);
    [CREW, DEVICE].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(3 * MINUTE);
    assert!(read(&mut cluster, TEAM_MATE, &id).is_delivered());
}

/// Bug 3280. The crew joins a team that was once in `d1`, and its old disk can't show that it was not there with it.
#[test]
fn an_earlier_releases_message_spares_a_crew_whose_departure_is_converted_after_the_upgrade() {
    let (crew, radio) = ("d2-s1-c1", "d2-s1-c1-u1");
    let is_awaited = [false, true].map(|was_spared| {
        let mut cluster = Cluster::changing("2x2x1x2", false, &[], 1);
        cluster.call("ic", transfer("d1-s2", "d2")).unwrap();
        cluster.relink("d1-s2", "d2");
        cluster.run_for(MINUTE);
        cluster.cut(DEVICE);
        let id = say(&mut cluster, DEVICE, "d1", "Spot fire");
        [DEVICE, crew, radio].iter().for_each(|node| cluster.kill(node));
        cluster.heal();
        let [mut sender, mut old] = [DEVICE, crew].map(|node| cluster.disk(node));
        old.insert(b"!".into(), vec![5]);
        // The row ends in the spared crews, the thefts, whether it is for all the division's radios, and the spared departures.
        let row = sender.iter_mut().find(|(key, _)| key[0] == b'm').unwrap().1;
        let spared = echelon_incident::IdSet::from_iter(was_spared.then_some(cluster.id(crew).0));
        row.splice(row.len() - 4.., postcard::to_stdvec(&(spared, 0, true, 0)).unwrap());

        cluster.call("ic", transfer(crew, "d1-s2")).unwrap();
        Guest::start(&cluster, crew, cluster.id(crew), old, 0).unwrap().run_for(&mut cluster, 2 * MINUTE);
        let mut sender = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), sender, 0).unwrap();
        sender.run_for(&mut cluster, 2 * MINUTE);
        let message = echelon_api::body_of!(Message)(sender.call(Request::Message { id }).unwrap());
        message.pending.unwrap().iter().any(|name| name == radio)
    });
    assert_eq!(is_awaited, [true, false]);
}
