//! What a node shows while its disk has only its reserve, or has stalled.

use echelon_api::*;
use echelon_incident::{Settings, Tree};
use echelon_node::{DiskError, Output};
use echelon_radio::LinkConditions;
use echelon_scenario::Outcome;
use echelon_sim::{Cluster, MILLISECOND, SECOND, StartDisk};

use crate::maydays::list;
use crate::support::*;

fn raise(cluster: &mut Cluster) -> String {
    cluster.at(DEVICE).emit(NewEvent::mayday("trapped".to_owned(), Some(Position { lat: 39.1, lon: -120.9 })))
}

/// The crew is killed as soon as it shows something, and restarts alone.
fn assert_keeps_what_it_shows(cause: impl Fn(&mut Cluster), shows: impl Fn(&mut Cluster) -> bool) {
    for seed in 1..=4 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.set_disk_only_reserve(CREW, true);
        cluster.at(DEVICE).emit(fix(34.0));
        cluster.expect("telemetry is refused", |cluster| cluster.at(CREW).counter("disk_errors") > 0);
        cause(&mut cluster);
        let end = cluster.now() + MINUTE;
        while !shows(&mut cluster) {
            assert!(cluster.now() < end, "it is never shown");
            cluster.run_for(MILLISECOND);
        }
        cluster.set_disk_full(CREW, true);
        cluster.cut(CREW);
        cluster.kill(DEVICE);
        cluster.restart(CREW, StartDisk::Kept);
        cluster.set_disk_full(CREW, false);
        cluster.run_for(MINUTE);
        assert!(shows(&mut cluster), "seed {seed}");
    }
}

#[test]
fn a_full_disk_saves_a_mayday_in_its_reserve_before_it_is_listed() {
    assert_keeps_what_it_shows(|cluster| _ = raise(cluster), |cluster| list(cluster, CREW).total == 1);
}

#[test]
fn a_full_disk_saves_a_critical_event_in_its_reserve_before_it_is_fed() {
    assert_keeps_what_it_shows(|cluster| _ = raise(cluster), |cluster| cluster.at(CREW).criticals().len() == 1);
}

#[test]
fn a_full_disk_saves_an_order_in_its_reserve_before_it_is_listed() {
    let shows = |cluster: &mut Cluster| cluster.at(CREW).standing().len() == 1;
    assert_keeps_what_it_shows(|cluster| _ = cluster.at("ic").evacuate("ic"), shows);
}

#[test]
fn a_stalled_disk_hides_no_mayday_or_order_and_makes_none_look_fresh() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.run_for(10 * SECOND);
    let after = Some(list(&mut cluster, STRIKE).next);
    let poll = cluster
        .begin_call(STRIKE, Request::Maydays(MaydaysQuery { after, wait: Some(300.0), ..MaydaysQuery::default() }));
    cluster.set_disk_stalled(STRIKE, true);
    let (mayday, raised) = (raise(&mut cluster), cluster.now());
    cluster.run_for(20 * SECOND);
    let Some((came, Outcome::Reply(Reply::Maydays(reply)))) = cluster.take_outcome(poll) else {
        panic!("the mayday is still hidden")
    };
    let (listed, true_ms) = (&reply.maydays[0], (came - raised) / MILLISECOND);
    assert!(true_ms > 3_000, "the disk was not waited for");
    assert!(listed.age_ms >= Some(true_ms) && listed.last_position_age_ms >= Some(true_ms), "{true_ms}: {listed:?}");

    let (order, later) = (cluster.at("ic").evacuate("ic"), cluster.at(DEVICE).emit_critical("later"));
    cluster.expect("it shows all", |cluster| {
        cluster.at(STRIKE).has_critical(&later) && cluster.at(STRIKE).standing() == [order.clone()]
    });
    let page = cluster.at(STRIKE).page(EventClass::Critical, None);
    assert_eq!(page.events.iter().map(|event| &event.id).collect::<Vec<_>>(), [&mayday, &later]);

    cluster.set_disk_stalled(STRIKE, false);
    cluster.run_for(2 * SECOND);
    cluster.restart(STRIKE, StartDisk::Kept);
    assert_eq!(cluster.at(STRIKE).criticals().len(), 2);
    assert_eq!(cluster.at(STRIKE).page(EventClass::Critical, Some(page.next)).events, []);
}

#[test]
fn a_reply_that_waits_for_the_disk_is_dropped_when_its_client_goes() {
    let cluster = Cluster::ready("1x1x1x1", 1);
    let credentials = cluster.authority().credentials(cluster.id(DEVICE));
    let start = |image| echelon_sim::Solo::start(cluster.incident().clone(), credentials.clone(), image, [1; 32], 0);
    let mut solo = start(Image::new()).unwrap();
    solo.node.handle_request(0, 0, emit(NewEvent::mayday("trapped".to_owned(), None)));
    solo.drain();
    // A start that finds a mayday only among the events has that mayday's row to save.
    let mut image = solo.image();
    image.retain(|key, _| !matches!(key[0], b'Y' | b'Z'));
    let mut solo = start(image).unwrap();
    for id in [1, 2] {
        solo.node.handle_request(0, id, Request::Maydays(MaydaysQuery::default()));
    }
    solo.node.forget_request(1);
    let replies = solo.drain().into_iter().filter_map(|output| match output {
        Output::Reply(id, _) => Some(id),
        _ => None,
    });
    assert_eq!(replies.collect::<Vec<_>>(), [2]);
}

type DiskFault = fn(&mut Cluster, &str, bool);
const DISK_FAULTS: [DiskFault; 2] = [Cluster::set_disk_stalled, Cluster::set_disk_full];
const OTHER_CREW: &str = "d1-s1-c2";

fn settled() -> Cluster {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    cluster.run_for(15 * SECOND);
    cluster.call(DEVICE, Request::SetCapabilities([].into())).unwrap();
    cluster
}

fn entries(cluster: &mut Cluster) -> Vec<(EntryType, String)> {
    cluster.at(DEVICE).inbox().into_iter().map(|entry| (entry.entry_type, entry.id)).collect()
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
    let read =
        |cluster: &mut Cluster, after| match cluster.call(DEVICE, Request::Inbox(CursorQuery { after, wait: None })) {
            Ok(Reply::Inbox(page)) => page,
            other => panic!("{other:?}"),
        };
    let page = read(&mut cluster, None);
    assert_eq!(page.entries.len(), 2);
    cluster.kill(DEVICE);
    cluster.call("ic", cancel(&ended)).unwrap();
    cluster.run_for(5 * SECOND);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    let page = read(&mut cluster, Some(page.next));
    assert!(page.rewound);
    assert!(matches!(&page.entries[..], [entry] if (entry.entry_type, &entry.id) == (EntryType::Repeat, &order)));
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
                // A cancellation that comes before the entry is shown is bug 221, and has an open test below.
                cluster.expect_delivery(DEVICE, &id);
                cluster.call("ic", cancel(&id)).unwrap();
                cluster.expect("the cancellation", |cluster| entries(cluster).len() == 2);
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

/// The links lose nothing, so the order comes first and its cancellation comes within the sync.
#[test]
#[should_panic(expected = "bug 221")]
fn open_a_reassignment_that_is_cancelled_during_a_short_sync_is_not_applied() {
    let link = LinkConditions { loss: 0.0, ..LinkConditions::default() };
    let mut cluster = Cluster::new(Tree::from_shape("1x1x2x1".parse().unwrap()), Settings::default(), link, 1);
    cluster.run_until_ready();
    cluster.run_for(15 * SECOND);
    cluster.call(DEVICE, Request::SetCapabilities([].into())).unwrap();
    cluster.set_disk_stalled(DEVICE, true);
    let id = cluster.at("ic").issue(reassignment(DEVICE, OTHER_CREW));
    cluster.run_for(2 * SECOND);
    assert_eq!(entries(&mut cluster), []);
    cluster.call("ic", cancel(&id)).unwrap();
    cluster.run_for(2 * SECOND);
    cluster.set_disk_stalled(DEVICE, false);
    cluster.run_for(MINUTE);
    assert_eq!((entries(&mut cluster), cluster.at("ic").member(DEVICE).crew.as_str()), (vec![], CREW), "bug 221");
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
#[should_panic(expected = "bug 260")]
fn open_the_later_of_two_reassignments_wins_though_both_expire_unsaved() {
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
    assert_eq!(cluster.at("ic").member(DEVICE).crew, later_crew, "bug 260");
}

#[test]
#[should_panic(expected = "bug 261")]
fn open_a_radio_that_has_shown_a_reassignment_unsaved_shows_its_new_crew_s_evacuation() {
    let mut cluster = settled();
    cluster.set_disk_full(DEVICE, true);
    let moved = cluster.at("ic").issue(reassignment(DEVICE, OTHER_CREW));
    cluster.expect_delivery(DEVICE, &moved);
    cluster.run_for(15 * SECOND);
    let orders = [evacuation(OTHER_CREW), notice(CREW)].map(|order| cluster.at("ic").issue(order));
    cluster.run_for(MINUTE);
    assert_eq!(orders.map(|id| cluster.at(DEVICE).entries_for(&id).len()), [1, 0], "bug 261");
}

#[test]
fn a_cursor_repeats_and_skips_no_event_that_was_shown_unsaved_before_a_restart() {
    for (restarts, limit) in [(true, 1), (true, 1_000), (false, 1)] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        let mut sent = vec![cluster.at(DEVICE).emit_critical("saved")];
        cluster.run_for(10 * SECOND);
        cluster.set_disk_full(CREW, true);
        let (mut read, mut after) = (Vec::new(), None);
        for round in 0..4 {
            sent.extend([raise(&mut cluster), cluster.at(MATE).emit_critical("unsaved")]);
            cluster.expect("all are shown", |cluster| cluster.at(CREW).criticals().len() == sent.len());
            // The reader is one event behind at each restart.
            while read.len() + usize::from(limit == 1 && round < 3) < sent.len() {
                let query =
                    EventsQuery { class: Some(EventClass::Critical), after, limit: Some(limit), ..Default::default() };
                let Ok(Reply::Events(page)) = cluster.call(CREW, Request::Events(query)) else { panic!() };
                assert!(!page.events.is_empty());
                read.extend(page.events.into_iter().map(|event| event.id));
                after = Some(page.next);
            }
            if restarts && round < 3 {
                cluster.restart(CREW, StartDisk::Kept);
            }
            cluster.set_disk_full(CREW, round == 0);
        }
        let last = cluster.at(CREW).page(EventClass::Critical, after);
        assert!(last.events.is_empty() && !last.next.contains('_'), "{last:?}");
        read.sort();
        sent.sort();
        assert_eq!(read, sent);
    }
}

/// The disk is the same whether or not the mayday came.
#[test]
#[should_panic(expected = "bug 214")]
fn open_a_copy_of_a_disk_that_takes_no_write_has_what_its_node_has_shown() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.set_disk_full(CREW, true);
    let mayday = raise(&mut cluster);
    cluster.expect("it is shown", |cluster| cluster.at(CREW).has_critical(&mayday));
    let mut copy = Guest::start(&cluster, CREW, cluster.id(CREW), cluster.disk(CREW), 0).unwrap();
    assert!(copy.has_critical(&mayday), "bug 214");
}

#[test]
fn a_cap_that_is_lowered_makes_no_batch_large() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    (0..2_000).for_each(|_| _ = cluster.at(DEVICE).emit(fix(34.0)));
    let mut incident = echelon_incident::Incident::clone(cluster.incident());
    incident.settings.telemetry_cap_kib = 16;
    let credentials = cluster.authority().credentials(cluster.id(DEVICE));
    let mut radio = echelon_sim::Solo::start(incident.into(), credentials, cluster.disk(DEVICE), [1; 32], 0).unwrap();
    radio.node.handle_request(0, 0, emit(NewEvent::mayday("trapped".to_owned(), None)));
    let outputs = std::iter::from_fn(|| radio.node.poll_output(0));
    let sizes = outputs.filter_map(|output| if let Output::Persist(batch) = output { Some(batch.len()) } else { None });
    assert!(matches!(Vec::from_iter(sizes)[..], [..=50]));

    radio.node.handle_persisted(0, Err(DiskError("full".to_owned())));
    radio.now = 2 * SECOND;
    radio.drain();
    let history = radio.image().into_iter().filter(|(key, _)| key[0] == b'h');
    assert!(history.map(|(_, chunk)| chunk.len()).sum::<usize>() <= 16 << 10);
}
