//! What rested on a radio or a relay that a stolen post had made.

use echelon_incident::NodeId;

use super::posts::{deeds, revoke_post};
use super::*;

fn void_all_of_ic(cluster: &mut Cluster) {
    cluster.kill("ic");
    cluster.start_new("ic", &cluster.authority().replace_post(NodeId::IC, 7, None).to_text());
    cluster.run_for(MINUTE);
    let list = deeds(cluster, "ic2", "ic", 1);
    revoke_post(cluster, "ic2", &list, |_| false);
}

#[test]
fn an_order_that_named_a_thiefs_radio_goes_to_the_true_one() {
    let mut cluster = Cluster::changing("1x1x2x1", true, &[], 1);
    cluster.kill(DEVICE);
    key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
    cluster.run_for(MINUTE);
    let to_list =
        |order| NewCommand { target: String::new(), targets: vec![DEVICE.into(), "d1-s1-c2".into()], ..order };
    let orders = [evacuation(DEVICE), to_list(evacuation("")), notice(DEVICE), to_list(notice(""))];
    let ids = orders.map(|order| cluster.at("ic2").issue(order));
    cluster.run_for(MINUTE);
    void_all_of_ic(&mut cluster);
    cluster.run_for(MINUTE);
    for post in ["ic", "ic2"] {
        ids.iter().for_each(|id| assert_eq!(cluster.at(post).roll_call(id).pending, [DEVICE], "{id} at {post}"));
    }
    cluster.start(DEVICE, StartDisk::Kept);
    ids.iter().for_each(|id| cluster.expect_delivery(DEVICE, id));
    cluster.run_for(MINUTE);
    for post in ["ic", "ic2"] {
        let rolls = ids.each_ref().map(|id| cluster.at(post).roll_call(id));
        assert!(rolls.iter().all(|roll| roll.pending.is_empty() && !roll.stale), "{post}: {rolls:#?}");
        assert_eq!(rolls.map(|roll| roll.applied), [1, 2, 1, 2], "{post}");
    }
    ids.iter().for_each(|id| _ = cluster.call("ic2", cancel(id)).unwrap());
    for id in &ids {
        cluster
            .expect("it is called off", |cluster| cluster.at(DEVICE).entries_for(id).contains(&EntryType::Cancelled));
    }
}

#[test]
fn a_team_that_took_a_thiefs_relay_for_its_only_division_returns_to_the_true_one() {
    for reaches_posts in [true, false] {
        let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
        let own = cluster.authority().credentials(cluster.id("d1")).to_text();
        cluster.kill("d1");
        let key = key_from(&mut cluster, "ic", new_relay("d1", false, None));
        cluster.start_new("d1", &key);
        cluster.expect_service(DEVICE);
        cluster.kill("d1");
        if !reaches_posts {
            cluster.sever(|lower, upper| lower != "d1" && !lower.starts_with("ic") && upper.starts_with("ic"));
        }
        void_all_of_ic(&mut cluster);
        cluster.start_new("d1", &own);
        let order = cluster.at("ic2").evacuate("ic");
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at("ic2").roll_call(&order).applied, 1, "{reaches_posts}");
    }
}

#[test]
fn a_relay_that_a_stolen_post_made_counts_as_stolen() {
    for unit in ["d1", "d2"] {
        let mut cluster = Cluster::changing("1x1x1x2", true, &[("ic", "1x1x1")], 1);
        let own = cluster.authority().credentials(cluster.id("d1")).to_text();
        let genuine = cluster.at(STRIKE).evacuate(STRIKE);
        let mayday =
            cluster.at(DEVICE).emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, None) });
        let key = key_from(
            &mut cluster,
            "ic",
            if unit == "d1" { new_relay(unit, false, None) } else { addition(unit, "ic") },
        );
        if unit != "d1" {
            cluster.arrive(unit);
            cluster.call("ic", transfer(STRIKE, unit)).unwrap();
            cluster.relink(STRIKE, unit);
        }
        cluster.start_new(unit, &key);
        cluster.run_for(2 * MINUTE);
        let clear = Request::ClearMayday { id: mayday.clone(), clearing: Clearing::default(), key: None };
        [cancel(&genuine), clear].into_iter().for_each(|request| _ = cluster.call(unit, request).unwrap());
        let forged = cluster.at(unit).evacuate(STRIKE);
        cluster.run_for(MINUTE);
        assert_eq!(open_maydays(&mut cluster, "ic2"), 0);
        cluster.kill(unit);
        cluster.start_new("d1", &own);
        void_all_of_ic(&mut cluster);
        cluster.run_for(2 * MINUTE);
        for node in ["ic", "ic2", "d1", CREW, DEVICE] {
            assert_eq!(open_maydays(&mut cluster, node), 1, "{unit} at {node}");
        }
        assert_eq!(alarms(&mut cluster, "ic2", "stolen_clearing"), [mayday], "{unit}");
        cluster.restart("ic2", StartDisk::Kept);
        cluster.run_for(MINUTE);
        for (code, id) in [("stolen_cancellation", &genuine), ("stolen_order", &forged)] {
            for node in ["ic2", DEVICE] {
                let doubts = cluster.at(node).roll_call(id).command.doubts;
                assert!(doubts.iter().any(|it| it.code == code), "{unit}: {code} at {node}: {doubts:?}");
            }
        }
        cluster.call("ic2", cancel(&forged)).unwrap();
        cluster.expect("it is called off", |cluster| {
            cluster.at(DEVICE).entries_for(&forged).contains(&EntryType::Cancelled)
        });
        let order = cluster.at("d1").evacuate("d1");
        cluster.expect_delivery(DEVICE, &order);
    }
}

/// Returns that relay's order. The deputy is cut off until it has revoked `ic`.
fn void_a_relay_that_no_post_has_held(cluster: &mut Cluster) -> String {
    let own = cluster.authority().credentials(cluster.id("d1")).to_text();
    let id = cluster.at(DEVICE).emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, None) });
    cluster.run_for(MINUTE);
    cluster.cut("ic2");
    let key = key_from(cluster, "ic", new_relay("d1", false, None));
    cluster.start_new("d1", &key);
    cluster.run_for(MINUTE);
    cluster.call("d1", Request::ClearMayday { id, clearing: Clearing::default(), key: None }).unwrap();
    let forged = cluster.at("d1").evacuate(STRIKE);
    cluster.run_for(MINUTE);
    assert_eq!(open_maydays(cluster, DEVICE), 0);
    ["ic", "d1"].into_iter().for_each(|node| cluster.kill(node));
    let list = deeds(cluster, "ic2", "ic", 0);
    revoke_post(cluster, "ic2", &list, |_| false);
    cluster.heal();
    cluster.start_new("d1", &own);
    cluster.run_for(3 * MINUTE);
    forged
}

#[test]
fn a_clearing_by_a_void_relay_that_no_post_has_held_is_undone() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    void_a_relay_that_no_post_has_held(&mut cluster);
    assert_eq!(["ic2", "d1", STRIKE, CREW, DEVICE].map(|node| open_maydays(&mut cluster, node)), [1; 5]);
}

#[test]
#[should_panic(expected = "the thief's order has no doubt")]
fn open_2823_an_order_of_a_void_relay_that_no_post_has_held_is_doubted() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    let forged = void_a_relay_that_no_post_has_held(&mut cluster);
    let doubts = cluster.at(DEVICE).roll_call(&forged).command.doubts;
    assert!(doubts.iter().any(|it| it.code == "stolen_order"), "the thief's order has no doubt");
}

#[test]
#[should_panic(expected = "the name has left the reassignment")]
fn open_2824_a_reassignment_that_named_a_thiefs_radio_awaits_the_true_one() {
    let mut cluster = Cluster::changing("1x1x2x1", true, &[], 1);
    cluster.kill(DEVICE);
    key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
    cluster.run_for(MINUTE);
    let id = cluster.at("ic2").issue(reassignment(DEVICE, "d1-s1-c2"));
    void_all_of_ic(&mut cluster);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic2").roll_call(&id).pending, [DEVICE], "the name has left the reassignment");
}
