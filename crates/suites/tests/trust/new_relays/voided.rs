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

/// Bug 2823. The new relay of `d1` has an empty disk, so it has never held the void change either.
#[test]
fn an_order_of_a_void_relay_that_no_post_has_held_is_doubted() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    let forged = void_a_relay_that_no_post_has_held(&mut cluster);
    for restarts in [&[][..], &["ic2", "d1", STRIKE, CREW, DEVICE]] {
        restarts.iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        cluster.run_for(MINUTE);
        let doubts = cluster.at(DEVICE).roll_call(&forged).command.doubts;
        assert!(doubts.iter().any(|it| it.code == "stolen_order"), "the thief's order has no doubt");
        assert!(alarms(&mut cluster, "ic2", "stolen_order").contains(&forged));
    }
    cluster.call("ic2", cancel(&forged)).unwrap();
    cluster
        .expect("it is called off", |cluster| cluster.at(DEVICE).entries_for(&forged).contains(&EntryType::Cancelled));
}

/// Bug 2824.
#[test]
fn a_reassignment_that_named_a_thiefs_radio_moves_the_true_one() {
    for (target, has_moved) in [(DEVICE, false), (CREW, false), (DEVICE, true)] {
        let mut cluster = Cluster::changing("1x1x3x1", true, &[], 1);
        for crew in ["d1-s1-c3", CREW].into_iter().filter(|_| has_moved) {
            cluster.call(DEVICE, place(crew)).unwrap();
            cluster.run_for(20 * SECOND);
        }
        cluster.kill(DEVICE);
        key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
        cluster.run_for(MINUTE);
        let id = cluster.at("ic2").issue(reassignment(target, "d1-s1-c2"));
        void_all_of_ic(&mut cluster);
        cluster.run_for(MINUTE);
        for post in ["ic", "ic2"] {
            assert_eq!(cluster.at(post).roll_call(&id).pending, [DEVICE], "the name has left the reassignment");
        }
        cluster.start(DEVICE, StartDisk::Kept);
        cluster.run_for(MINUTE);
        let (roll, crew) = (cluster.at("ic2").roll_call(&id), cluster.at("ic2").member(DEVICE).crew);
        let has_obeyed = roll.applied == 1 && crew == "d1-s1-c2";
        // After a restart, a radio may be unable to tell whether its own move came first. It then asks its holder.
        let is_asking = roll.pending == [DEVICE] && !cluster.at(DEVICE).status().doubts.is_empty();
        assert!(has_obeyed || (has_moved && is_asking), "{target} is in {crew}: {roll:#?}");
    }
}

/// Bug 2825.
#[test]
fn a_relay_that_either_of_two_revocations_keeps_works_on() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    let key = key_from(&mut cluster, "ic", new_relay(CREW, false, None));
    cluster.start_new(CREW, &key);
    let id = cluster.at(DEVICE).emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, None) });
    cluster.run_for(MINUTE);
    cluster.call(CREW, Request::ClearMayday { id, clearing: Clearing::default(), key: None }).unwrap();
    cluster.start_new("ic", &cluster.authority().replace_post(NodeId::IC, 7, None).to_text());
    cluster.run_for(MINUTE);
    cluster.cut("ic2");
    for (post, is_kept) in [("ic", true), ("ic2", false)] {
        let list = deeds(&mut cluster, post, "ic", 1);
        revoke_post(&mut cluster, post, &list, |_| is_kept);
    }
    cluster.run_for(MINUTE);
    assert_eq!(open_maydays(&mut cluster, "ic2"), 1);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    let order = cluster.at(CREW).evacuate(CREW);
    cluster.run_for(MINUTE);
    for node in ["ic", "ic2", CREW] {
        let roll = cluster.at(node).roll_call(&order);
        assert_eq!(
            (roll.applied, codes(&roll.command.doubts), open_maydays(&mut cluster, node)),
            (2, vec![], 0),
            "{node}"
        );
    }
}

/// Bug 2826. The new `ic` starts after the revocation, and so does every node on the way to the true radio, each on an empty disk.
#[test]
fn a_node_that_never_held_a_void_enrolment_names_its_radio_in_an_order() {
    let mut cluster = Cluster::changing("1x1x2x1", true, &[], 1);
    cluster.kill(DEVICE);
    key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
    cluster.run_for(MINUTE);
    let to_list = NewCommand { targets: vec![DEVICE.into(), "d1-s1-c2".into()], ..evacuation("") };
    let ids = [evacuation(DEVICE), to_list].map(|order| cluster.at("ic2").issue(order));
    cluster.run_for(MINUTE);
    cluster.kill("ic");
    let list = deeds(&mut cluster, "ic2", "ic", 0);
    revoke_post(&mut cluster, "ic2", &list, |_| false);
    cluster.run_for(MINUTE);
    cluster.start_new("ic", &cluster.authority().replace_post(NodeId::IC, 7, None).to_text());
    ["d1", STRIKE, CREW].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    cluster.start(DEVICE, StartDisk::Empty);
    ids.iter().for_each(|id| cluster.expect_delivery(DEVICE, id));
    cluster.run_for(MINUTE);
    for post in ["ic", "ic2"] {
        let rolls = ids.each_ref().map(|id| cluster.at(post).roll_call(id));
        assert_eq!(rolls[0].command.target, DEVICE, "{post}");
        assert_eq!(rolls.map(|roll| (roll.applied, roll.partial)), [(1, None), (2, None)], "{post}");
    }
}

#[test]
fn a_node_takes_no_void_enrolment_that_none_of_its_orders_names() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    cluster.partition([&["ic"], &["ic2", "d1"]]);
    let spy = enrol(&mut cluster, newcomer("Spy", CREW));
    cluster.kill("ic");
    let list = deeds(&mut cluster, "ic2", "ic", 0);
    revoke_post(&mut cluster, "ic2", &list, |_| false);
    let mut relay = Captured::take(&mut cluster, STRIKE);
    cluster.run_for(MINUTE);
    relay.link(&mut cluster, "d1");
    let enrolment = echelon_node::wire::Item::Amendment(spy.enrolment.unwrap());
    relay.say(&mut cluster, "d1", &[enrolment]);
    relay.run_for(&mut cluster, 2 * MINUTE);
    assert!(cluster.disk("d1").keys().all(|key| key[0] != echelon_node::rows::Table::Amendments as u8));
}

#[test]
fn a_message_that_a_void_relay_confirmed_awaits_the_true_one() {
    let mut cluster = Cluster::changing("1x2x1x2", true, &[], 1);
    let own = cluster.authority().credentials(cluster.id(STRIKE)).to_text();
    let key = key_from(&mut cluster, "ic", new_relay(STRIKE, false, None));
    cluster.start_new(STRIKE, &key);
    let message = NewMessage { to: STRIKE.to_owned(), text: "Spot fire".to_owned() };
    cluster.call(DEVICE, Request::Say { message, key: None }).unwrap();
    let is_received = |cluster: &mut Cluster| {
        let all = cluster.call(DEVICE, Request::Messages(Default::default())).map(body_of!(Messages)).unwrap();
        all.messages[0].received == Some(true)
    };
    cluster.expect("the thief confirms it", is_received);
    ["ic", STRIKE].into_iter().for_each(|node| cluster.kill(node));
    let list = deeds(&mut cluster, "ic2", "ic", 0);
    revoke_post(&mut cluster, "ic2", &list, |_| false);
    cluster.expect("its receipt no longer counts", |cluster| !is_received(cluster));
    cluster.start_new(STRIKE, &own);
    cluster.expect("the true relay confirms it", is_received);
}
