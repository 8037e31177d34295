//! What keeps a reply from being an all-clear outlasts a restart, and a node does not vouch for what it is no longer told.

use echelon_api::{NewMessage, Request, body_of};
use echelon_sim::{Cluster, SECOND, StartDisk};

use crate::support::*;

const NEWCOMER: &str = "d1-s1-c2-u1";

fn named_by(cluster: &mut Cluster, node: &str, id: &str, code: &str) -> Option<Vec<String>> {
    cluster.at(node).roll_call(id).command.doubts.into_iter().find(|doubt| doubt.code == code).map(|doubt| doubt.names)
}

#[test]
fn a_newcomer_whom_a_reassignment_left_behind_is_named_whoever_restarts() {
    for (early, late) in [(None, Some("ic")), (Some("ic"), None), (Some("d1"), Some("ic"))] {
        let mut cluster = Cluster::ready("1x2x2x2", 1);
        cluster.run_for(20 * SECOND);
        cluster.cut("d1");
        cluster.at(NEWCOMER).call(place(CREW)).unwrap();
        cluster.run_for(30 * SECOND);
        let id = cluster.at("ic").issue(reassignment(CREW, "d1-s2-c1"));
        early.into_iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        cluster.heal();
        cluster.run_for(MINUTE);
        cluster.at("d1-s1-c2-u2").call(place(CREW)).unwrap();
        late.into_iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        cluster.run_for(MINUTE);
        assert_eq!(named_by(&mut cluster, "ic", &id, "left_behind").unwrap_or_default(), [NEWCOMER], "{early:?}");
    }
}

#[test]
fn a_former_team_does_not_vouch_for_the_order_of_a_crew_that_has_gone() {
    let mut cluster = Cluster::changing("2x2x1x1", false, &[], 1);
    let id = cluster.at("ic").evacuate(CREW);
    cluster.expect_delivery(DEVICE, &id);
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    cluster.run_for(MINUTE);
    for node in [STRIKE, "d1", "ic", "d2-s1", CREW, DEVICE] {
        assert_eq!(
            named_by(&mut cluster, node, &id, "maybe_ended").is_some(),
            [STRIKE, "d1"].contains(&node),
            "{node}"
        );
    }
}

#[test]
fn a_relay_that_was_packed_before_its_retirement_is_named() {
    let mut cluster = Cluster::changing("1x1x2x1", false, &[], 1);
    cluster.kill(CREW);
    for gone in [false, true] {
        cluster.call("ic", retirement(CREW, gone)).unwrap();
        cluster.run_for(MINUTE);
        let names = Vec::from_iter(cluster.at("ic").status().doubts.into_iter().flat_map(|doubt| doubt.names));
        assert_eq!(names, if gone { &[][..] } else { &[CREW] });
    }
}

#[test]
fn a_repeated_message_has_its_true_age_and_receipt() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let message = NewMessage { to: CREW.into(), text: "Spot fire".into() };
    let say = |cluster: &mut Cluster| {
        body_of!(Said)(cluster.call(DEVICE, Request::Say { message: message.clone(), key: Some("k".into()) }).unwrap())
    };
    let id = say(&mut cluster).id;
    cluster.run_for(20 * SECOND);
    let again = say(&mut cluster);
    assert!(again.age_ms >= Some(20_000) && again.is_delivered(), "{again:?}");
    cluster.restart(DEVICE, StartDisk::Kept);
    let again = say(&mut cluster);
    assert_eq!((again.id, again.age_ms), (id, None));
}
