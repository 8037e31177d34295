//! What a revoked post's void changes leave behind.

use echelon_incident::NodeId;

use super::posts::{deeds, revoke_post};
use super::*;

/// Bug 2364. The list of what stays valid is too long for a packet.
#[test]
fn a_radio_whose_key_has_a_thiefs_replacement_of_its_crew_links_with_the_true_relay() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    cluster.call("ic", new_relay(CREW, true, None)).unwrap();
    cluster.run_for(20 * SECOND);
    let key = key_from(&mut cluster, "ic2", enrolment(replacement(DEVICE)));
    cluster.kill("ic");
    let list = deeds(&mut cluster, "ic2", "ic", 0);
    revoke_post(&mut cluster, "ic2", &list, |_| false);
    cluster.run_for(2 * MINUTE);
    cluster.start_new(DEVICE, &key);
    let order = cluster.at("ic2").evacuate("ic");
    cluster.expect_delivery(DEVICE, &order);
}

/// Bug 2366.
#[test]
fn a_thiefs_crew_that_the_deputy_has_retired_or_moved_leaves_no_ghost() {
    for deed in [retirement("Ghosts", false), transfer("Ghosts", "d1-s2")] {
        let mut cluster = Cluster::changing("1x2x1x1", true, &[], 1);
        let units = units_at(&mut cluster, "ic2").units.len();
        for misdeed in [addition("Ghosts", STRIKE), enrolment(newcomer("Spy", "Ghosts"))] {
            cluster.call("ic", misdeed).unwrap();
        }
        cluster.run_for(20 * SECOND);
        cluster.call("ic2", deed.clone()).unwrap();
        cluster.start_new("ic", &cluster.authority().replace_post(NodeId::IC, 7, None).to_text());
        cluster.run_for(MINUTE);
        let list = deeds(&mut cluster, "ic2", "ic", 1);
        revoke_post(&mut cluster, "ic2", &list, |_| false);
        cluster.run_for(2 * MINUTE);
        let order = cluster.at("ic2").evacuate("ic");
        cluster.run_for(MINUTE);
        let maydays = cluster.call("ic2", Request::Maydays(Default::default())).map(body_of!(Maydays)).unwrap();
        let roll = cluster.at("ic2").roll_call(&order);
        assert_eq!((maydays.partial, roll.partial, roll.pending), (None, None, vec![]), "{deed:?}");
        assert_eq!(units_at(&mut cluster, "ic2").units.len(), units, "{deed:?}");
    }
}

/// Bug 2368.
#[test]
fn a_relay_that_the_deputy_called_stolen_stays_so_when_the_same_word_of_a_thief_is_voided() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    let order = Captured::take(&mut cluster, STRIKE).evacuation(cluster.id(STRIKE), cluster.id(STRIKE));
    for post in ["ic", "ic2"] {
        cluster.call(post, new_relay(STRIKE, true, None)).unwrap();
        cluster.run_for(20 * SECOND);
    }
    let list = deeds(&mut cluster, "ic2", "ic", 0);
    revoke_post(&mut cluster, "ic2", &list, |_| false);
    cluster.run_for(MINUTE);
    let mut carrier = Captured::take(&mut cluster, "ic2");
    carrier.expect(&mut cluster, "d1 dials", |carrier, cluster| carrier.peers.contains(&cluster.id("d1")));
    assert_refused(&mut cluster, &mut carrier, "d1", "signatures_refused", order);
}

/// Bug 2366.
#[test]
fn an_honest_move_of_a_thiefs_team_is_not_said_to_have_lost() {
    let mut cluster = Cluster::changing("2x1x1x1", true, &[], 1);
    cluster.call("ic", addition("Ghosts", "d1")).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.call("ic2", transfer("Ghosts", "d2")).unwrap();
    let list = deeds(&mut cluster, "ic2", "ic", 0);
    revoke_post(&mut cluster, "ic2", &list, |_| false);
    assert!(cluster.at("ic2").status().doubts.iter().all(|doubt| doubt.code != "change_lost"));
}
