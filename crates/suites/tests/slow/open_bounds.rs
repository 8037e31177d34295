//! What a captured node can still do, and where memory passes its bound. Each test is expected to fail.

use echelon_crdt::{IdSet, Receipts};
use echelon_incident::{Deed, NodeId};
use echelon_node::wire::Item;
use echelon_sim::Cluster;

use echelon_suites::*;

#[test]
#[should_panic(expected = "bug K35")]
fn open_a_captured_relay_cannot_confirm_for_a_device_that_is_off() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill(DEVICE);
    let mut relay = Captured::take(&mut cluster, CREW);
    relay.link(&mut cluster, STRIKE);
    let order = cluster.at("ic").issue(notice("ic"));
    let heard = |relay: &Captured| {
        relay.heard.iter().find_map(|(_, item)| if let Item::Command { id, .. } = item { Some(*id) } else { None })
    };
    relay.expect(&mut cluster, "it hears the order", |relay, _| heard(relay).is_some());
    let (id, devices) = (heard(&relay).unwrap(), IdSet::of(cluster.id(DEVICE).0));
    relay.say(&mut cluster, STRIKE, &[Item::Receipts { id, rung: Receipts::APPLIED, devices }]);
    relay.run_for(&mut cluster, MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&order).applied, 0, "bug K35");
}

#[test]
#[should_panic(expected = "bug 2371")]
fn open_a_radio_keeps_no_more_of_a_posts_revocation_for_the_enrolments_of_other_divisions() {
    let bytes = [0, 50].map(|count| {
        let mut cluster = Cluster::changing("2x1x1x1", true, &[], 1);
        let enrol = |number| enrol(&mut cluster, newcomer(&format!("Hand {number}"), "d2-s1-c1")).enrolment;
        let valid = Vec::from_iter((0..count).filter_map(enrol).map(Deed::Roster));
        for part in cluster.authority().revoke_post(NodeId::IC, 0, &valid) {
            cluster.call("ic2", warrant(&part)).unwrap();
        }
        cluster.run_for(2 * MINUTE);
        cluster.disk(DEVICE).iter().filter(|(key, _)| key[0] == b'N').map(|(_, row)| row.len()).sum::<usize>()
    });
    assert!(bytes[0] > 0);
    assert!(bytes[1] < 2 * bytes[0], "bug 2371: {bytes:?}");
}

#[test]
#[should_panic(expected = "bug 2371")]
fn open_a_division_that_joins_the_posts_holds_no_other_divisions_records() {
    let mut cluster = Cluster::changing("2x1x1x4", true, &[], 1);
    cluster.sever(|lower, upper| (lower, upper) == ("ic2", "ic"));
    for device in ["d1-s1-c1-u1", "d2-s1-c1-u1"] {
        cluster.at(device).emit(fix(30.0));
    }
    cluster.run_for(3 * MINUTE);
    assert_eq!(cluster.at("ic2").summary("ic").events, 2);
    assert_eq!(["d1", "d2"].map(|unit| cluster.at(unit).counter("held_tracks")), [4, 4], "bug 2371");
}

#[test]
fn a_division_holds_no_more_for_another_divisions_past_moves() {
    let held = [1, 10].map(|round_trips| {
        let mut cluster = Cluster::ready("2x2x1x1", 1);
        for parent in ["d1-s2", STRIKE].repeat(round_trips) {
            cluster.call("ic", transfer(CREW, parent)).unwrap();
        }
        cluster.run_for(25 * MINUTE);
        cluster.at("d2").counter("held_tree_changes")
    });
    assert!(held[0] > 0);
    assert_eq!(held[0], held[1], "bug 3302");
}
