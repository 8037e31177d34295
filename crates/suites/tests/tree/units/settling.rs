//! No change to the tree stays half made.

use echelon_api::{NewUnit, Reply, Request};
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

/// Bug 2383. To the other division, an added unit that has been retired is history, which no comparison covers.
#[test]
fn a_post_on_an_old_disk_gets_a_retirement_back_from_another_division() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[("d2", "1x1")], 1);
    cluster.run_until_ready();
    key_from(&mut cluster, "ic", addition("d2-s2", "d2"));
    cluster.expect("d2 has the team", |cluster| parent_at(cluster, "d2", "d2-s2").is_some());
    let old = cluster.snapshot("ic");
    cluster.cut("d2");
    [false, true].into_iter().for_each(|gone| _ = cluster.call("ic", retirement("d2-s2", gone)).unwrap());
    cluster.run_for(20 * SECOND);
    assert_eq!(parent_at(&mut cluster, "d1", "d2-s2"), None);
    cluster.restart("ic", old);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(["ic", "d2"].map(|node| parent_at(&mut cluster, node, "d2-s2")), [None, None]);
    let Ok(Reply::Commands(list)) = cluster.call(DEVICE, Request::Commands(Default::default())) else { panic!() };
    assert_eq!(list.partial, None, "two retirements go on answering each other");
}

/// Bug 2384. The crew takes the order before it hears of the theft, and its radio hears of the theft first.
#[test]
fn a_stolen_relays_evacuation_does_not_keep_a_crew_from_saving_its_move() {
    let mut cluster = Cluster::changing("2x1x2x1", false, &[], 1);
    cluster.run_until_ready();
    cluster.cut("d1");
    let id = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery(DEVICE, &id);
    cluster.kill("d1");
    let unit = NewUnit { unit: "d1".into(), replace: true, stolen: true, ..NewUnit::default() };
    let key = key_from(&mut cluster, "ic", Request::AddUnit { unit, key: None });
    cluster.run_for(20 * SECOND);
    cluster.start_new("d1", &key);
    cluster.heal();
    cluster.walk("d2-s1-c1-u1", CREW);
    cluster.at("d2-s1-c1-u1").call(place(CREW)).unwrap();
    cluster.run_for(MINUTE);
    cluster.relink(CREW, "d2-s1");
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.expect("the move is saved", |cluster| cluster.at(CREW).status().parent.as_deref() == Some("d2-s1"));
}
