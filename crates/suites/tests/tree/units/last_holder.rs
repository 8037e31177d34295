//! With no deputy, one lost disk of `ic` loses no one who has left the roster in trouble.

use echelon_api::{Answer, EventClass, EventsQuery, NewAccount, NewDevice, RecordQuery, body_of};

use super::*;

/// It is `unable`, has a mayday open, and then dies. `leave` takes it off the roster.
fn assert_outlasts_a_lost_disk(mut cluster: Cluster, caller: &str, leave: impl FnOnce(&mut Cluster)) {
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(caller, &id);
    cluster.call(caller, answer(&id, Answer::Unable)).unwrap();
    let mayday = cluster.at(caller).emit(critical("mayday", "Trapped"));
    cluster.run_for(20 * SECOND);
    cluster.kill(caller);
    leave(&mut cluster);
    // The second loss comes after the witness has restarted and compacted.
    for wait in [30 * SECOND, 11 * MINUTE] {
        cluster.run_for(wait);
        cluster.restart("ic", StartDisk::Empty);
        cluster.run_for(MINUTE);
        expect_open(&mut cluster, &["ic"], &[&mayday]);
        assert_eq!(list(&mut cluster, "ic").maydays[0].device, caller);
        let call = cluster.at("ic").roll_call(&id);
        assert!(call.unable == [caller] && call.not_safe.iter().flatten().any(|it| it.device == caller), "{call:?}");
        assert_eq!((list(&mut cluster, "d1").total, cluster.at("d1").criticals().len()), (0, 0));
        cluster.restart("d1", StartDisk::Kept);
    }
    clear(&mut cluster, "ic", &mayday);
    cluster.run_for(MINUTE);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(list(&mut cluster, "ic").total, 0);
}

#[test]
fn the_caller_of_a_division_that_has_gone_home() {
    for (is_enrolled, is_revoked) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::changing("2x1x1x1", false, &[], 1);
        if is_enrolled {
            let key = key_from(&mut cluster, "ic", enrolment(replacement(FAR)));
            cluster.start_new(FAR, &key);
        }
        assert_outlasts_a_lost_disk(cluster, FAR, |cluster| {
            is_revoked.then(|| revoke(cluster, FAR));
            cluster.call("ic", retirement("d2", true)).unwrap();
            cluster.run_for(5 * SECOND);
            ["d2", "d2-s1", "d2-s1-c1"].into_iter().for_each(|unit| cluster.kill(unit));
        });
    }
}

#[test]
fn a_revoked_caller_who_worked_for_ic() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[], 1);
    let key = key_from(&mut cluster, "ic", enrolment(NewDevice { replace: true, ..newcomer(FAR, "ic") }));
    cluster.sever(|lower, upper| lower == FAR && upper != "ic");
    cluster.bring_in_range(FAR, "ic");
    cluster.start_new(FAR, &key);
    assert_outlasts_a_lost_disk(cluster, FAR, |cluster| revoke(cluster, FAR));
}

#[test]
#[should_panic(expected = "bug 6207")]
fn open_the_other_critical_events_of_a_division_that_has_gone_home() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[], 1);
    let id = cluster.at(FAR).emit_critical("Snag down across the road");
    cluster.expect("ic has it", |it| it.at("ic").has_critical(&id));
    cluster.call("ic", retirement("d2", true)).unwrap();
    cluster.run_for(5 * SECOND);
    ["d2", "d2-s1", "d2-s1-c1", FAR].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(MINUTE);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    assert!(cluster.at("ic").has_critical(&id), "bug 6207");
}

/// `d2` goes home, and `ic` then loses its disk. Gives whether `ic` has the device as not safe, before that loss and after.
fn is_not_safe_around_a_lost_disk(cluster: &mut Cluster, id: &str, device: &str) -> [bool; 2] {
    cluster.call("ic", retirement("d2", true)).unwrap();
    cluster.run_for(5 * SECOND);
    ["d2", "d2-s1", "d2-s1-c1"].into_iter().for_each(|unit| cluster.kill(unit));
    cluster.run_for(30 * SECOND);
    let is_not_safe =
        |cluster: &mut Cluster| cluster.at("ic").roll_call(id).not_safe.iter().flatten().any(|it| it.device == device);
    let before = is_not_safe(cluster);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    [before, is_not_safe(cluster)]
}

#[test]
#[should_panic(expected = "bug 6210")]
fn open_a_revoked_visitor_of_a_division_that_has_gone_home() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[], 1);
    cluster.walk(DEVICE, "d2-s1-c1");
    cluster.call(DEVICE, place("d2-s1-c1")).unwrap();
    cluster.run_for(MINUTE);
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &id);
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "Trapped"));
    cluster.run_for(20 * SECOND);
    cluster.kill(DEVICE);
    revoke(&mut cluster, DEVICE);
    expect_open(&mut cluster, &["ic"], &[&mayday]);
    let [before, after] = is_not_safe_around_a_lost_disk(&mut cluster, &id, DEVICE);
    assert!(before);
    assert!(after && list(&mut cluster, "ic").total == 1, "bug 6210");
}

#[test]
fn the_removal_of_an_account_for_someone_whose_division_has_gone_home() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[], 1);
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(FAR, &id);
    for (names, remove) in [(vec![DEVICE.into(), FAR.into()], false), (vec![FAR.into()], true)] {
        let account = NewAccount { names, text: "by voice".into(), remove, ..NewAccount::default() };
        cluster.call("ic", Request::Account { id: id.clone(), account, key: None }).unwrap();
        cluster.run_for(20 * SECOND);
    }
    cluster.kill(FAR);
    let [before, after] = is_not_safe_around_a_lost_disk(&mut cluster, &id, FAR);
    assert!(before);
    assert!(after, "bug 6210");
}

#[test]
fn a_division_keeps_listing_the_readings_of_a_crew_whose_new_division_has_gone_home() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[], 1);
    let has_readings = |cluster: &mut Cluster| {
        let query =
            EventsQuery { class: Some(EventClass::Telemetry), origin: Some(DEVICE.into()), ..EventsQuery::default() };
        let Ok(Reply::Events(page)) = cluster.call("d1", Request::Events(query)) else { panic!("no page") };
        !page.events.is_empty()
    };
    cluster.at(DEVICE).emit(fix(39.0));
    cluster.expect("d1 has it", has_readings);
    cluster.call("ic", transfer("d1-s1-c1", "d2-s1")).unwrap();
    cluster.run_for(20 * SECOND);
    assert!(has_readings(&mut cluster));
    cluster.call("ic", retirement("d2", true)).unwrap();
    cluster.run_for(20 * SECOND);
    assert!(has_readings(&mut cluster), "bug 6212");
}

#[test]
fn a_witness_notes_nothing_of_them_in_its_record() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[], 1);
    // So that no receipt of `d2` passes through `d1` on its way.
    cluster.sever(|lower, upper| lower.starts_with("d2") != upper.starts_with("d2") && upper != "ic");
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(FAR, &id);
    cluster.call(FAR, answer(&id, Answer::Unable)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.call("ic", retirement("d2", true)).unwrap();
    cluster.run_for(MINUTE);
    let query = RecordQuery { id: Some(id), ..RecordQuery::default() };
    let lines = cluster.call("d1", Request::Record(query)).map(body_of!(Record)).unwrap().lines;
    let has_line_of = |device: &str| lines.iter().any(|line| line.device.as_deref() == Some(device));
    assert!(has_line_of(DEVICE) && !has_line_of(FAR), "bug 6212: {lines:?}");
}
