//! A radio loses its disk where it hears only a crew that its folder does not know.

use echelon_sim::{Cluster, Options, SECOND, StartDisk};

use super::{FAR, bring_in};
use echelon_suites::*;

const ADDED: &str = "d1-s2-c1";

fn with_added_crew() -> Cluster {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[("d1", "1x1")], 1);
    bring_in(&mut cluster, &["d1-s2", ADDED, "d1-s2-c1-u1"]);
    cluster.run_for(20 * SECOND);
    cluster
}

#[test]
fn a_crew_that_heard_it_before_its_own_restart_summons_it() {
    let mut cluster = with_added_crew();
    cluster.at(FAR).call(place(ADDED)).unwrap();
    cluster.walk(FAR, ADDED);
    cluster.run_for(MINUTE);
    cluster.restart(ADDED, StartDisk::Kept);
    cluster.restart(FAR, StartDisk::Empty);
    cluster.expect_service(FAR);
}

#[test]
fn a_crew_that_has_never_heard_it_gets_its_address_from_the_crew_that_it_left() {
    let mut cluster = with_added_crew();
    cluster.at(FAR).call(place(ADDED)).unwrap();
    cluster.expect("it has left", |cluster| cluster.at("d2-s1-c1").roster("d2-s1-c1").members.is_empty());
    cluster.walk(FAR, ADDED);
    cluster.restart(FAR, StartDisk::Empty);
    cluster.expect_service(FAR);
}

#[test]
fn a_crew_that_is_added_after_all_the_others_have_burnt_gets_the_addresses_from_its_team() {
    let text = "shape = '1x1x2x2'\nduration_s = 150\nload = { moves_per_h = 0 }\nstep = [
        { at_s = 20, do = 'kill', nodes = ['d1-s1-c1', 'd1-s1-c2'] },
        { at_s = 30, do = 'kill', nodes = 'd1-s1', for_s = 1 },
        { at_s = 40, do = 'add_unit', nodes = 'd1-s1', shape = '1' },
        { at_s = 100, do = 'command', nodes = 'ic', label = 'everyone' }]";
    let report = echelon_sim::run(&text.parse().unwrap(), &Options::default()).unwrap();
    assert!(report.ok && report.orders["everyone"].applied_ms.n == 5, "bug 1003: {report}");
}

#[test]
fn on_a_net_it_asks_the_head_that_it_hears_for_its_key() {
    let text = "shape = '1x1x1x2'\nduration_s = 150\nload = { moves_per_h = 0 }\nnet = { tiers = ['crew'] }\nstep = [
        { at_s = 1, do = 'add_unit', nodes = 'd1', shape = '1x1' },
        { at_s = 40, do = 'move', nodes = 'd1-s1-c1-u1', to = 'd1-s2-c1' },
        { at_s = 60, do = 'kill', nodes = ['d1-s1-c1-u1', 'd1-s2-c1'], disk = 'empty', for_s = 1 },
        { at_s = 120, do = 'command', nodes = 'ic', label = 'everyone' }]";
    let report = echelon_sim::run(&text.parse().unwrap(), &Options::default()).unwrap();
    assert!(report.ok && report.orders["everyone"].applied_ms.n == 3, "{report}");
}

/// Neither has the other's address, so no node could do better: see bug 1003.
#[test]
fn on_links_one_that_the_crew_has_never_heard_stays_pending_until_it_meets_a_crew_that_it_knows() {
    let mut cluster = with_added_crew();
    cluster.walk(FAR, ADDED);
    cluster.restart(FAR, StartDisk::Empty);
    let id = cluster.at("ic").evacuate("ic");
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [FAR]);
    cluster.bring_in_range(FAR, CREW);
    cluster.expect_delivery(FAR, &id);
}
