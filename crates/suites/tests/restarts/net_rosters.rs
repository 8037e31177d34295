//! On nets the cards of the other strike teams go last. Only a read of their roster waits for them, and it says so.

use std::collections::BTreeMap;

use echelon_api::{Reply, Request, Roster};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const CREWS: &str = "tiers = ['crew']";
const TEAMS: &str = "tiers = ['strike']";
const BOTH: &str = "tiers = ['crew', 'strike']";

/// Every device of the first division's other teams takes so many medics. Returns once the first team has heard.
fn give_medics(cluster: &mut Cluster, medics: i64) {
    for member in cluster.at("ic").roster("d1").members.iter().filter(|it| !it.crew.starts_with("d1-s1-")) {
        cluster.call(&member.device, Request::SetCapabilities([("medic".to_owned(), medics)].into())).unwrap();
    }
    cluster.run_for(10 * SECOND);
    cluster.expect("the first team to hear", |it| has_roster(it, DEVICE) && has_roster(it, CREW));
}

/// Those of the other teams.
fn capabilities(roster: &Roster) -> BTreeMap<&str, String> {
    let others = roster.members.iter().filter(|member| !member.crew.starts_with("d1-s1-"));
    others.map(|member| (member.device.as_str(), format!("{:?}", member.capabilities))).collect()
}

fn read(cluster: &mut Cluster, node: &str, of: &str) -> Option<Roster> {
    let Reply::Roster(roster) = cluster.call(node, Request::Roster(unit(of))).ok()? else { panic!("it is no roster") };
    Some(roster)
}

fn has_roster(cluster: &mut Cluster, node: &str) -> bool {
    let truth = cluster.at("ic").roster("d1");
    read(cluster, node, "d1").is_some_and(|it| !it.stale && capabilities(&it) == capabilities(&truth))
}

/// Fails if the node gives a wrong roster of the first division as current. Returns the last one that was stale while that of
/// the node's own team was not.
#[track_caller]
fn await_roster(cluster: &mut Cluster, node: &str) -> Option<Roster> {
    let (truth, mut stale) = (cluster.at("ic").roster("d1"), None);
    for _ in 0..900 {
        cluster.run_for(SECOND / 10);
        match read(cluster, node, "d1") {
            Some(roster) if !roster.stale => {
                assert!(capabilities(&roster) == capabilities(&truth), "{node} gives a wrong roster as current");
                return stale;
            }
            Some(roster) if read(cluster, node, "d1-s1").is_some_and(|team| !team.stale) => stale = Some(roster),
            _ => {}
        }
    }
    panic!("{node} has no current roster after 90 s");
}

#[test]
fn an_emptied_node_is_current_in_its_team_first_and_names_the_teams_whose_cards_it_lacks() {
    for (tiers, node) in [(CREWS, DEVICE), (TEAMS, CREW), (BOTH, DEVICE)] {
        let mut cluster = Cluster::ready_on_nets("1x4x3x10", tiers, 1);
        give_medics(&mut cluster, 1);
        cluster.restart(node, StartDisk::Empty);
        let stale = await_roster(&mut cluster, node).expect("its team's roster is current first");
        assert_eq!(stale.unheard, ["d1-s2", "d1-s3", "d1-s4"]);
    }
}

#[test]
fn a_crew_on_old_disks_gives_no_old_roster_as_current() {
    for tiers in [CREWS, TEAMS, BOTH] {
        let mut cluster = Cluster::ready_on_nets("1x4x2x8", tiers, 1);
        give_medics(&mut cluster, 1);
        let disks = [CREW, DEVICE].map(|node| (node, cluster.snapshot(node)));
        give_medics(&mut cluster, 2);
        disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
        await_roster(&mut cluster, DEVICE);
        await_roster(&mut cluster, CREW);
    }
}

#[test]
fn a_device_keeps_the_roster_while_its_emptied_crew_fetches_that() {
    let mut cluster = Cluster::ready_on_nets("1x4x3x10", BOTH, 1);
    give_medics(&mut cluster, 1);
    cluster.restart(CREW, StartDisk::Empty);
    for _ in 0..400 {
        cluster.run_for(SECOND / 5);
        assert!(has_roster(&mut cluster, DEVICE), "at {} µs", cluster.now());
    }
    assert!(has_roster(&mut cluster, CREW));
}

#[test]
fn a_device_that_is_back_from_another_division_gives_no_old_roster_as_current() {
    let mut cluster = Cluster::ready_on_nets("2x4x2x8", BOTH, 1);
    give_medics(&mut cluster, 1);
    for (crew, stay) in [("d2-s1-c1", 120 * SECOND), (CREW, 0)] {
        cluster.walk(DEVICE, crew);
        cluster.call(DEVICE, place(crew)).unwrap();
        cluster.run_for(stay);
    }
    await_roster(&mut cluster, DEVICE);
}
