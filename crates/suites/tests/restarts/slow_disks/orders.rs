//! A radio's inbox and its crew while its disk is slow, has stalled or refuses writes.

use std::collections::BTreeMap;

use echelon_api::*;
use echelon_incident::{Settings, Tree};
use echelon_radio::LinkConditions;
use echelon_scenario::Outcome;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

type DiskFault = fn(&mut Cluster, &str, bool);
const DISK_FAULTS: [DiskFault; 2] = [Cluster::set_disk_stalled, Cluster::set_disk_full];
const OTHER_CREW: &str = "d1-s1-c2";

fn settled() -> Cluster {
    settle(Cluster::ready("1x1x2x1", 1))
}

/// Orders and cancellations come at once, and in the order of their issue.
fn lossless(shape: &str) -> Cluster {
    let link = LinkConditions { loss: 0.0, ..LinkConditions::default() };
    let mut cluster = Cluster::new(Tree::from_shape(shape.parse().unwrap()), Settings::default(), link, 1);
    cluster.run_until_ready();
    settle(cluster)
}

fn settle(mut cluster: Cluster) -> Cluster {
    cluster.run_for(15 * SECOND);
    cluster.call(DEVICE, Request::SetCapabilities([].into())).unwrap();
    cluster
}

fn entries(cluster: &mut Cluster) -> Vec<(EntryType, String)> {
    cluster.at(DEVICE).inbox().into_iter().map(|entry| (entry.entry_type, entry.id)).collect()
}

fn read(cluster: &mut Cluster, after: Option<String>) -> Inbox {
    match cluster.call(DEVICE, Request::Inbox(CursorQuery { after, wait: None })) {
        Ok(Reply::Inbox(page)) => page,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_radio_whose_disk_fails_shows_its_orders_and_confirms_them_once_they_are_saved() {
    for fail in DISK_FAULTS {
        let mut cluster = settled();
        fail(&mut cluster, DEVICE, true);
        let poll =
            cluster.begin_call(DEVICE, Request::Inbox(CursorQuery { after: Some("now".into()), wait: Some(300.0) }));
        let moved = cluster.at("ic").issue(reassignment(DEVICE, OTHER_CREW));
        cluster.run_for(10 * SECOND);
        assert!(
            matches!(cluster.take_outcome(poll), Some((_, Outcome::Reply(Reply::Inbox(page)))) if page.entries.len() == 1)
        );
        let [first, second] = [(); 2].map(|()| cluster.at("ic").evacuate("ic"));
        cluster.run_for(2 * SECOND);
        cluster.call("ic", cancel(&first)).unwrap();
        cluster.run_for(MINUTE);

        let applied = [&moved, &first, &second].map(|id| (EntryType::Applied, id.clone()));
        let expected = [&applied[..], &[(EntryType::Cancelled, first.clone())]].concat();
        assert_eq!(entries(&mut cluster), expected);
        let Ok(Reply::Tallies(page)) = cluster.call(DEVICE, Request::Tallies(Default::default())) else { panic!() };
        assert_eq!((page.tallies[0].command.id.as_str(), page.standing), (second.as_str(), 2));
        assert!(cluster.at(DEVICE).status().cannot_save);
        for id in [&moved, &first, &second] {
            assert_eq!(cluster.at("ic").roll_call(id).pending, [DEVICE], "nothing is confirmed unsaved");
        }

        fail(&mut cluster, DEVICE, false);
        cluster.call(DEVICE, answer(&second, Answer::Accepted)).unwrap();
        cluster.run_for(30 * SECOND);
        assert!([&moved, &first, &second].iter().all(|id| cluster.at("ic").roll_call(id).pending.is_empty()));
        assert_eq!(cluster.at("ic").roll_call(&second).accepted, 1);
        assert_eq!(cluster.at("ic").member(DEVICE).crew, OTHER_CREW);
        assert!(!cluster.at(DEVICE).status().cannot_save);
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(MINUTE);
        assert_eq!(entries(&mut cluster), expected);
    }
}

#[test]
fn an_order_that_was_shown_unsaved_comes_as_a_repeat_after_a_restart() {
    let mut cluster = settled();
    cluster.set_disk_full(DEVICE, true);
    let [ended, order] = [(); 2].map(|()| cluster.at("ic").evacuate("ic"));
    cluster.run_for(10 * SECOND);
    let page = read(&mut cluster, None);
    assert_eq!(page.entries.len(), 2);
    cluster.kill(DEVICE);
    cluster.call("ic", cancel(&ended)).unwrap();
    cluster.run_for(5 * SECOND);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    let page = read(&mut cluster, Some(page.next));
    assert!(page.rewound);
    let got: BTreeMap<_, _> = page.entries.iter().map(|entry| (&entry.id, entry.entry_type)).collect();
    assert_eq!((page.entries.len(), got), (2, [(&order, EntryType::Repeat), (&ended, EntryType::Cancelled)].into()));
}

#[test]
fn a_radio_that_showed_an_order_unsaved_is_named_so_until_it_confirms_the_cancellation() {
    let mut cluster = settled();
    cluster.set_disk_full(DEVICE, true);
    let order = cluster.at("ic").evacuate(DEVICE);
    cluster.run_for(10 * SECOND);
    cluster.call("ic", cancel(&order)).unwrap();
    for names in [vec![DEVICE.to_owned()], Vec::new()] {
        cluster.run_for(MINUTE);
        let call = cluster.at("ic").roll_call(&order);
        assert_eq!((&call.pending, &call.shown_unsaved), (&names, &names));
        cluster.set_disk_full(DEVICE, false);
    }
}

#[test]
fn no_entry_appears_after_its_order_has_ended_whatever_becomes_of_a_slow_sync() {
    let orders = [evacuation(DEVICE), reassignment(DEVICE, OTHER_CREW)];
    for (order, expires_s) in orders.iter().flat_map(|order| [Some(3), Some(10), None].map(|after| (order, after))) {
        for stops_at_once in [false, true] {
            let (mut cluster, case) = (settled(), format!("{order:?}, {expires_s:?}, {stops_at_once}"));
            cluster.set_disk_stalled(DEVICE, true);
            let id = cluster.at("ic").issue(NewCommand { expires_s, ..order.clone() });
            cluster.run_for(u64::from(expires_s.unwrap_or(0)) * SECOND);
            if expires_s.is_none() {
                cluster.expect_delivery(DEVICE, &id);
                cluster.call("ic", cancel(&id)).unwrap();
                cluster.run_for(SECOND);
            }
            let at_the_end = entries(&mut cluster);
            assert_eq!(at_the_end.first(), Some(&(EntryType::Applied, id.clone())), "{case}");
            assert_eq!(at_the_end.len(), if expires_s.is_none() { 2 } else { 1 }, "{case}");
            cluster.run_for(20 * SECOND);
            cluster.set_disk_stalled(DEVICE, false);
            if stops_at_once {
                cluster.set_disk_full(DEVICE, true);
                cluster.run_for(SECOND);
                cluster.restart(DEVICE, StartDisk::Kept);
                cluster.set_disk_full(DEVICE, false);
            }
            for _ in 0..2 {
                cluster.run_for(MINUTE);
                assert_eq!(entries(&mut cluster), at_the_end, "{case}");
                assert_eq!(cluster.at("ic").member(DEVICE).crew, order.to.as_deref().unwrap_or(CREW), "{case}");
                assert_eq!(cluster.at("ic").roll_call(&id).applied, 1, "{case}");
                cluster.restart(DEVICE, StartDisk::Kept);
            }
            cluster.expect_service(DEVICE);
        }
    }
}

/// The radio's disk has stalled with this order's entry, which has yet to be shown.
fn syncing(order: NewCommand) -> (Cluster, String) {
    let mut cluster = lossless("1x1x2x1");
    cluster.set_disk_stalled(DEVICE, true);
    let id = cluster.at("ic").issue(order);
    cluster.run_for(SECOND);
    assert_eq!(entries(&mut cluster), []);
    (cluster, id)
}

/// It holds in this start and in the next.
fn assert_ends_with(cluster: &mut Cluster, expected: &[(EntryType, String)], crew: &str, case: &str) {
    for start in 0..2 {
        cluster.run_for(MINUTE);
        assert_eq!(entries(cluster), expected, "{case}, start {start}");
        assert_eq!(cluster.at(DEVICE).status().parent.unwrap(), crew, "{case}, start {start}");
        assert_eq!(cluster.at("ic").member(DEVICE).crew, crew, "{case}, start {start}");
        cluster.restart(DEVICE, StartDisk::Kept);
    }
}

#[test]
fn an_order_that_is_cancelled_during_its_sync_is_not_applied() {
    for order in [evacuation(DEVICE), reassignment(DEVICE, OTHER_CREW)] {
        for (stall_s, is_refused) in [(1, false), (1, true), (3, false), (20, false), (20, true)] {
            let (mut cluster, id) = syncing(order.clone());
            cluster.call("ic", cancel(&id)).unwrap();
            cluster.run_for(stall_s * SECOND);
            assert_eq!(entries(&mut cluster), []);
            cluster.set_disk_full(DEVICE, is_refused);
            cluster.set_disk_stalled(DEVICE, false);
            cluster.run_for(5 * SECOND);
            cluster.set_disk_full(DEVICE, false);
            assert_ends_with(&mut cluster, &[], CREW, &format!("{order:?}, {stall_s}, {is_refused}"));
            assert_eq!(cluster.at("ic").roll_call(&id).pending, [""; 0]);
        }
    }
}

#[test]
fn an_order_that_expires_while_its_radio_is_paused_in_a_sync_is_not_applied() {
    for order in [evacuation(DEVICE), reassignment(DEVICE, OTHER_CREW)] {
        let (mut cluster, id) = syncing(NewCommand { expires_s: Some(10), ..order.clone() });
        cluster.pause(DEVICE);
        cluster.set_disk_stalled(DEVICE, false);
        cluster.run_for(20 * SECOND);
        cluster.resume(DEVICE);
        assert_ends_with(&mut cluster, &[], CREW, &format!("{order:?}"));
        assert_eq!(cluster.at("ic").roll_call(&id).applied, 0);
    }
}

#[test]
fn the_rest_of_a_sync_holds_when_one_of_its_orders_is_cancelled() {
    for stall_s in [1, 20] {
        let mut cluster = lossless("1x1x3x1");
        // They all wait behind one sync, and so share the next.
        cluster.set_disk_stalled(DEVICE, true);
        cluster.begin_call(DEVICE, emit(fix(34.0)));
        let orders =
            [notice("ic"), evacuation("ic"), reassignment(DEVICE, "d1-s1-c3"), reassignment(DEVICE, OTHER_CREW)];
        let [first, kept, earlier, last] = orders.map(|order| cluster.at("ic").issue(order));
        let name = cluster.incident().settings.catalogue.capabilities[0].clone();
        cluster.begin_call(DEVICE, Request::SetCapabilities([(name.clone(), 1)].into()));
        cluster.run_for(SECOND);
        cluster.set_disk_stalled(DEVICE, false);
        cluster.set_disk_stalled(DEVICE, true);
        [first, last].iter().for_each(|id| _ = cluster.call("ic", cancel(id)).unwrap());
        cluster.run_for(stall_s * SECOND);
        cluster.set_disk_stalled(DEVICE, false);
        let expected = [kept, earlier].map(|id| (EntryType::Applied, id));
        assert_ends_with(&mut cluster, &expected, "d1-s1-c3", &format!("{stall_s}"));
        assert!(expected.iter().all(|(_, id)| cluster.at("ic").roll_call(id).pending.is_empty()));
        assert_eq!(cluster.at("ic").member(DEVICE).capabilities[&name], 1);
    }
}

#[test]
fn a_cursor_gets_no_order_twice_when_an_earlier_entry_of_its_sync_was_left_out() {
    for stops_before_the_next_sync in [false, true] {
        let mut cluster = lossless("1x1x2x1");
        cluster.set_disk_stalled(DEVICE, true);
        cluster.begin_call(DEVICE, emit(fix(34.0)));
        let [ended, kept] = [notice("ic"), evacuation("ic")].map(|order| cluster.at("ic").issue(order));
        cluster.run_for(SECOND);
        cluster.set_disk_stalled(DEVICE, false);
        cluster.set_disk_stalled(DEVICE, true);
        cluster.call("ic", cancel(&ended)).unwrap();
        cluster.run_for(SECOND);
        cluster.set_disk_stalled(DEVICE, false);
        cluster.set_disk_stalled(DEVICE, stops_before_the_next_sync);
        cluster.run_for(SECOND);
        let page = read(&mut cluster, None);
        assert!(matches!(&page.entries[..], [entry] if entry.id == kept));
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.set_disk_stalled(DEVICE, false);
        cluster.run_for(MINUTE);
        let later = read(&mut cluster, Some(page.next));
        assert!(
            !later.rewound && later.entries.iter().all(|entry| entry.entry_type == EntryType::Cancelled),
            "{later:?}"
        );
    }
}

/// The radio stops as the sync of an order ends. Its disk is the same whether or not that was cancelled meanwhile.
fn stop_after_sync(order: NewCommand, is_cancelled: bool) -> (Cluster, String) {
    let (mut cluster, id) = syncing(order);
    is_cancelled.then(|| cluster.call("ic", cancel(&id)).unwrap());
    cluster.run_for(SECOND);
    cluster.set_disk_stalled(DEVICE, false);
    cluster.set_disk_stalled(DEVICE, true);
    cluster.kill(DEVICE);
    cluster.set_disk_stalled(DEVICE, false);
    cluster.start(DEVICE, StartDisk::Kept);
    (cluster, id)
}

#[test]
fn an_entry_that_no_later_sync_vouches_for_may_be_late_until_its_order_is_found_to_stand() {
    for (order, is_cancelled) in [evacuation(DEVICE), reassignment(DEVICE, OTHER_CREW)]
        .into_iter()
        .flat_map(|order| [(order.clone(), true), (order, false)])
    {
        let (case, left) = (format!("{order:?}, {is_cancelled}"), order.to.as_ref().map(|_| CREW.to_owned()));
        let (mut cluster, id) = stop_after_sync(order, is_cancelled);
        let late = with(EntryType::Applied, &["maybe_late"]);
        assert_eq!(entered(&mut cluster, DEVICE, &id), std::slice::from_ref(&late), "{case}");
        assert_eq!(cluster.at(DEVICE).status().maybe_crew, left, "{case}");
        let (entries, question) = match is_cancelled {
            true => (vec![late, with(EntryType::Cancelled, &[])], left),
            false => (vec![with(EntryType::Applied, &[])], None),
        };
        cluster.run_for(MINUTE);
        for start in 0..2 {
            assert_eq!(entered(&mut cluster, DEVICE, &id), entries, "{case}, start {start}");
            assert_eq!(cluster.at(DEVICE).status().maybe_crew, question, "{case}, start {start}");
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        cluster.call(DEVICE, place(OTHER_CREW)).unwrap();
        assert_eq!(cluster.at(DEVICE).status().maybe_crew, None, "{case}");
    }
}

#[test]
fn an_entry_that_any_later_sync_vouches_for_is_in_no_doubt() {
    let orders = [evacuation(DEVICE), reassignment(DEVICE, OTHER_CREW)];
    for (order, has_event) in orders.into_iter().flat_map(|order| [(order.clone(), true), (order, false)]) {
        let mut cluster = lossless("1x1x2x1");
        let id = cluster.at("ic").issue(order);
        cluster.expect_delivery(DEVICE, &id);
        if has_event {
            _ = cluster.at(DEVICE).emit(fix(45.0))
        } else {
            cluster.run_for(2 * SECOND)
        }
        for _ in 0..2 {
            cluster.restart(DEVICE, StartDisk::Kept);
            assert_eq!(entered(&mut cluster, DEVICE, &id), [with(EntryType::Applied, &[])]);
            assert_eq!(cluster.at(DEVICE).status().maybe_crew, None);
            cluster.run_for(SECOND / 10);
        }
    }
}

#[test]
fn a_reassignment_that_was_shown_unsaved_moves_the_device_though_it_has_expired_since() {
    for fail in DISK_FAULTS {
        let mut cluster = settled();
        fail(&mut cluster, DEVICE, true);
        cluster.at("ic").evacuate("ic");
        cluster.run_for(10 * SECOND);
        cluster.at("ic").issue(NewCommand { expires_s: Some(10), ..reassignment(DEVICE, OTHER_CREW) });
        cluster.run_for(MINUTE);
        assert_eq!(entries(&mut cluster).len(), 2);
        fail(&mut cluster, DEVICE, false);
        cluster.expect("it moves", |cluster| cluster.at("ic").member(DEVICE).crew == OTHER_CREW);
    }
}

#[test]
fn the_later_of_two_reassignments_wins_though_both_expire_unsaved() {
    let (mut cluster, later_crew) = (Cluster::ready("1x1x3x1", 1), "d1-s1-c3");
    cluster.run_for(15 * SECOND);
    cluster.set_disk_full(DEVICE, true);
    let ridge = cluster.cut(STRIKE);
    let older = cluster.at("ic").issue(NewCommand { expires_s: Some(180), ..reassignment(DEVICE, OTHER_CREW) });
    cluster.run_for(15 * SECOND);
    let later = cluster.at(STRIKE).issue(NewCommand { expires_s: Some(165), ..reassignment(DEVICE, later_crew) });
    cluster.expect_delivery(DEVICE, &later);
    cluster.mend(ridge);
    cluster.expect_delivery(DEVICE, &older);
    cluster.run_for(3 * MINUTE);
    cluster.set_disk_full(DEVICE, false);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").member(DEVICE).crew, later_crew);
    let [older, later] = [("ic", older), (STRIKE, later)].map(|(issuer, id)| cluster.at(issuer).roll_call(&id));
    assert_eq!((older.left, later.applied), (vec![DEVICE.to_owned()], 1));
}

#[test]
fn a_radio_that_has_shown_a_reassignment_unsaved_shows_its_new_crew_s_evacuation() {
    let cases = [(DEVICE, false), (DEVICE, true), (CREW, false), (CREW, true)];
    for (fail, (target, restarts)) in DISK_FAULTS.into_iter().flat_map(|fail| cases.map(|case| (fail, case))) {
        let mut cluster = settled();
        fail(&mut cluster, DEVICE, true);
        let moved = cluster.at("ic").issue(reassignment(target, OTHER_CREW));
        cluster.expect_delivery(DEVICE, &moved);
        assert_eq!(cluster.at(DEVICE).status().parent.unwrap(), OTHER_CREW);
        cluster.run_for(15 * SECOND);
        let orders = [evacuation(OTHER_CREW), notice(CREW)].map(|order| cluster.at("ic").issue(order));
        cluster.run_for(MINUTE);
        assert_eq!(orders.each_ref().map(|id| cluster.at(DEVICE).entries_for(id).len()), [1, 0]);
        for id in [&moved, &orders[0]] {
            assert_eq!(cluster.at("ic").roll_call(id).pending, [DEVICE], "nothing is confirmed unsaved");
        }

        if restarts {
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        fail(&mut cluster, DEVICE, false);
        cluster.run_for(MINUTE);
        assert_eq!(orders.each_ref().map(|id| cluster.at(DEVICE).entries_for(id).len()), [1, 0]);
        assert_eq!([&moved, &orders[0]].map(|id| cluster.at("ic").roll_call(id).applied), [1, 2], "{restarts}");
        assert_eq!(cluster.at("ic").member(DEVICE).crew, OTHER_CREW);
    }
}

#[test]
fn an_order_that_was_shown_unsaved_is_confirmed_long_after_the_radio_has_moved_away() {
    let mut cluster = settle(Cluster::ready("2x1x1x1", 1));
    cluster.set_disk_full(DEVICE, true);
    let orders = [evacuation(CREW), reassignment(CREW, "d2-s1-c1")].map(|order| cluster.at("ic").issue(order));
    cluster.run_for(25 * MINUTE);
    cluster.set_disk_full(DEVICE, false);
    cluster.run_for(MINUTE);
    assert_eq!(orders.map(|id| cluster.at("ic").roll_call(&id).applied), [1, 1]);
}
