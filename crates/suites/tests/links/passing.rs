//! No backlog on a link holds up an evacuation.

use echelon_api::{CursorQuery, EntryType, Reply, Request};
use echelon_scenario::Outcome;
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

/// They take a link about 20 s.
const BACKLOG: usize = 250;

fn settled(shape: &str) -> Cluster {
    let mut cluster = Cluster::ready(shape, 1);
    cluster.run_for(20 * SECOND);
    cluster
}

fn give_notices(cluster: &mut Cluster) -> Vec<String> {
    (0..BACKLOG).map(|_| cluster.at("ic").issue(notice("ic"))).collect()
}

#[track_caller]
fn expect_applied_soon(cluster: &mut Cluster) {
    let id = cluster.at("ic").evacuate("ic");
    assert!(cluster.run_until(3 * SECOND, |cluster| cluster.at(DEVICE).entries_for(&id) == [EntryType::Applied]));
}

#[test]
fn an_evacuation_waits_for_no_cancellations_even_of_notices_that_have_yet_to_come() {
    for have_come in [true, false] {
        let mut cluster = settled("1x1x1x1");
        let notices = give_notices(&mut cluster);
        cluster.expect_delivery(DEVICE, &notices[if have_come { BACKLOG - 1 } else { 0 }]);
        notices.iter().for_each(|id| _ = cluster.at("ic").call(cancel(id)).unwrap());
        expect_applied_soon(&mut cluster);
    }
}

#[test]
fn an_evacuation_passes_the_notices_that_an_emptied_division_is_catching_up_on() {
    let mut cluster = settled("1x1x1x1");
    let notices = give_notices(&mut cluster);
    cluster.expect_delivery(DEVICE, &notices[BACKLOG - 1]);
    cluster.restart("d1", echelon_sim::StartDisk::Empty);
    cluster.run_for(6 * SECOND);
    // Its entry waits for this one's.
    cluster.at("ic").issue(notice("ic"));
    expect_applied_soon(&mut cluster);
}

fn alerts(cluster: &mut Cluster, device: &str) -> Vec<String> {
    cluster.at(device).inbox_after(Some("now".into())).alerts.into_iter().map(|alert| alert.id).collect()
}

#[test]
fn a_holder_is_alerted_at_once_behind_a_backlog_and_the_inbox_keeps_its_order() {
    let mut cluster = settled("1x1x1x2");
    let mut ids = give_notices(&mut cluster);
    ids.push(cluster.at("ic").evacuate(DEVICE));
    assert!(cluster.run_until(3 * SECOND, |cluster| alerts(cluster, DEVICE) == ids[BACKLOG..]));
    assert_eq!(cluster.at("ic").roll_call(&ids[BACKLOG]).pending, [DEVICE], "an alert confirms nothing");
    cluster.expect("its entry has come", |cluster| {
        assert!(alerts(cluster, MATE).is_empty());
        alerts(cluster, DEVICE).is_empty()
    });
    let inbox = cluster.at(DEVICE).inbox();
    assert!(inbox.iter().all(|entry| entry.entry_type == EntryType::Applied));
    assert_eq!(Vec::from_iter(inbox.into_iter().map(|entry| entry.id)), ids);
}

#[test]
fn an_alert_wakes_a_read_that_waits_and_its_cancellation_follows_in_the_inbox() {
    let mut cluster = settled("1x1x1x1");
    cluster.cut_uplink("d1", echelon_scenario::CutDirection::Both);
    give_notices(&mut cluster);
    let after = Some(cluster.at(DEVICE).inbox_after(None).next);
    let read = cluster.begin_call(DEVICE, Request::Inbox(CursorQuery { after, wait: Some(20.0) }));
    let id = cluster.at("ic").evacuate("ic");
    cluster.heal();
    cluster.run_for(5 * SECOND);
    let Some((_, Outcome::Reply(Reply::Inbox(page)))) = cluster.take_outcome(read) else { panic!("it still waits") };
    assert_eq!((page.entries.len(), &page.alerts[0].id), (0, &id));
    cluster.at("ic").call(cancel(&id)).unwrap();
    cluster.expect("the alert has ended", |cluster| alerts(cluster, DEVICE).is_empty());
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Cancelled]);
}
