//! An area spares a radio only if all that the radio knows puts it outside.

use echelon_api::{NewCommand, NewEvent, Request, body_of};
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::{EDGE, FAR, INSIDE, drainage, outside, spared, stay};
use echelon_suites::*;

fn north(metres: f64) -> NewEvent {
    fix(EDGE + metres / 111_035.0)
}

#[test]
fn a_radio_that_has_had_to_refuse_a_fix_is_bound() {
    let (mut cluster, id) = spared(drainage("ic"));
    cluster.set_disk_full(DEVICE, true);
    cluster.call(DEVICE, emit(north(FAR))).unwrap_err();
    cluster.run_for(5 * SECOND);
    let doubts = cluster.at(DEVICE).inbox().into_iter().flat_map(|entry| entry.doubts);
    assert_eq!(Vec::from_iter(doubts.map(|doubt| doubt.code)), ["maybe_outside"]);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [DEVICE]);
}

#[test]
fn a_fix_that_waits_for_a_stalled_disk_binds_its_radio() {
    let (mut cluster, id) = spared(drainage("ic"));
    cluster.set_disk_stalled(DEVICE, true);
    for metres in [FAR, INSIDE] {
        cluster.begin_call(DEVICE, emit(north(metres)));
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.at(DEVICE).entries_for(&id).len(), usize::from(metres == INSIDE));
    }
}

#[test]
fn a_radio_whose_client_waits_for_a_stalled_disk_is_bound() {
    let (mut cluster, id) = spared(drainage("ic"));
    cluster.set_disk_stalled(DEVICE, true);
    cluster.begin_call(DEVICE, emit(north(FAR)));
    cluster.run_for(8 * SECOND);
    assert_eq!(cluster.at(DEVICE).entries_for(&id).len(), 1);
    cluster.expect("it is awaited", |cluster| cluster.at("ic").roll_call(&id).pending == [DEVICE]);
}

fn after_a_retired_outsider_has_gone_in() -> (Cluster, String) {
    let (mut cluster, id) = spared(drainage("ic"));
    cluster.call("ic", retirement(CREW, false)).unwrap();
    stay(&mut cluster, DEVICE, FAR, 20 * SECOND);
    cluster.cut(DEVICE);
    stay(&mut cluster, DEVICE, INSIDE, 5 * SECOND);
    (cluster, id)
}

#[test]
fn a_retired_outsider_that_goes_in_unheard_is_shown_the_order() {
    let (mut cluster, id) = after_a_retired_outsider_has_gone_in();
    assert_eq!(cluster.at(DEVICE).entries_for(&id).len(), 1);
}

#[test]
fn a_late_fix_is_as_old_as_it_says() {
    let (mut cluster, id) = spared(drainage("ic"));
    cluster.run_for(10 * SECOND);
    let uptime_ms = Some(cluster.at(DEVICE).status().uptime_ms - 9_000);
    cluster.at(DEVICE).emit(NewEvent { uptime_ms, ..north(FAR) });
    cluster.run_for(48 * SECOND);
    let ages = cluster.at("ic").roll_call(&id).outside_age_ms.unwrap();
    assert!(matches!(ages[..], [Some(57_000..62_000)]), "{ages:?}");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.at(DEVICE).entries_for(&id).len(), 1);
}

#[test]
fn a_fix_spares_a_radio_only_beyond_its_stated_error() {
    let (mut cluster, id) = spared(drainage("ic"));
    for (error_m, entries) in [(FAR - 200.0, 0), (FAR - 50.0, 1)] {
        cluster.at(DEVICE).emit(NewEvent { error_m: Some(error_m), ..north(FAR) });
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.at(DEVICE).entries_for(&id).len(), entries);
    }
}

#[test]
fn a_fix_whose_bounds_are_reversed_or_whose_error_is_no_number_spares_no_one() {
    let odd: [fn(u64) -> NewEvent; 3] = [
        |now| NewEvent { uptime_ms: Some(now), latest_uptime_ms: Some(now - 5_000), ..north(FAR) },
        |_| NewEvent { error_m: Some(f64::INFINITY), ..north(FAR) },
        |_| NewEvent { error_m: Some(f64::NAN), ..north(FAR) },
    ];
    for event in odd {
        let (mut cluster, id) = spared(drainage("ic"));
        for _ in 0..20 {
            let now = cluster.at(DEVICE).status().uptime_ms;
            let reply = body_of!(Emitted)(cluster.call(DEVICE, emit(event(now))).unwrap());
            assert_eq!(reply.ignored.len(), 1, "bug 3326");
            cluster.run_for(4 * SECOND);
        }
        assert_eq!(cluster.at(DEVICE).entries_for(&id).len(), 1, "bug 3326");
    }
}

#[test]
fn an_outsider_that_is_released_is_no_target_only_if_it_was_in_contact() {
    for (release, is_in_contact) in [retirement(CREW, false), retirement(CREW, true), revocation(DEVICE)]
        .into_iter()
        .flat_map(|release| [(release.clone(), true), (release, false)])
    {
        let (mut cluster, id) = spared(drainage("ic"));
        if !is_in_contact {
            cluster.cut(DEVICE);
        }
        stay(&mut cluster, DEVICE, FAR, 2 * MINUTE);
        cluster.call("ic", release.clone()).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.kill(DEVICE);
        cluster.run_for(2 * MINUTE);
        let roll = cluster.at("ic").roll_call(&id);
        let were_outside = roll.released.iter().filter(|it| it.was_outside).count();
        let expected = if is_in_contact { (1, 0, 1) } else { (2, 0, 0) };
        assert_eq!((roll.targets, outside(&roll).len(), were_outside), expected, "{release:?}");
    }
}

#[test]
fn a_radio_that_was_off_at_the_expiry_never_says_that_it_stayed_outside() {
    let (mut cluster, id) = spared(NewCommand { expires_s: Some(40), ..drainage("ic") });
    cluster.run_for(5 * SECOND);
    cluster.kill(DEVICE);
    cluster.cut(DEVICE);
    cluster.run_for(2 * MINUTE);
    cluster.start(DEVICE, StartDisk::Kept);
    stay(&mut cluster, DEVICE, FAR, 5 * SECOND);
    cluster.heal();
    stay(&mut cluster, DEVICE, FAR, MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [DEVICE]);
}

fn outsider_in(shape: &str) -> (Cluster, String) {
    let mut cluster = Cluster::changing(shape, false, &[], 1);
    stay(&mut cluster, DEVICE, FAR, 20 * SECOND);
    let id = cluster.at("d1").issue(drainage("d1"));
    stay(&mut cluster, DEVICE, FAR, 20 * SECOND);
    (cluster, id)
}

#[test]
fn an_outsider_that_is_out_of_range_as_its_crew_is_moved_goes_on_judging() {
    let (mut cluster, id) = outsider_in("2x1x2x1");
    let ridge = cluster.cut(DEVICE);
    stay(&mut cluster, DEVICE, FAR, MINUTE);
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    stay(&mut cluster, DEVICE, FAR, MINUTE);
    cluster.mend(ridge);
    stay(&mut cluster, DEVICE, FAR, 3 * MINUTE);
    for node in ["d1", "ic"] {
        assert_eq!(outside(&cluster.at(node).roll_call(&id)), [DEVICE], "{node}");
    }
    stay(&mut cluster, DEVICE, INSIDE, SECOND);
    cluster.expect_delivery(DEVICE, &id);
}

#[test]
fn an_outsider_that_was_said_to_be_gone_and_serves_on_is_pending_when_it_falls_silent() {
    let (mut cluster, id) = outsider_in("1x1x2x1");
    cluster.call("ic", retirement(CREW, true)).unwrap();
    cluster.call(DEVICE, place("d1-s1-c2")).unwrap();
    stay(&mut cluster, DEVICE, FAR, 20 * SECOND);
    cluster.kill(DEVICE);
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [DEVICE]);
}

#[test]
fn a_retired_outsider_that_goes_in_unheard_is_not_counted_as_outside() {
    let (mut cluster, id) = after_a_retired_outsider_has_gone_in();
    stay(&mut cluster, DEVICE, INSIDE, 2 * MINUTE);
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!(outside(&roll).len(), 0, "bug 2309");
    assert!(roll.released.iter().any(|it| it.device == DEVICE && it.was_outside));
    cluster.heal();
    cluster.expect("its receipt has come", |cluster| cluster.at("ic").roll_call(&id).applied == 2);
}

#[test]
fn a_mayday_whose_point_is_old_spares_no_radio_and_is_new_itself() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.run_for(MINUTE);
    let late = cluster.at(DEVICE).status().uptime_ms - 50_000;
    cluster.at(DEVICE).emit(north(INSIDE));
    cluster.run_for(SECOND);
    for (device, uptime_ms) in [(DEVICE, late), (MATE, 0)] {
        let call = NewEvent::mayday("Trapped".into(), north(FAR).position);
        cluster.at(device).emit(NewEvent { uptime_ms: Some(uptime_ms), ..call });
    }
    let id = cluster.at("ic").issue(drainage("ic"));
    cluster.run_for(20 * SECOND);
    assert_eq!([DEVICE, MATE].map(|device| cluster.at(device).entries_for(&id).len()), [1, 1]);
    let listed = body_of!(Maydays)(cluster.call("ic", Request::Maydays(Default::default())).unwrap()).maydays;
    assert_eq!(listed.len(), 2);
    assert!(listed.iter().all(|mayday| matches!(mayday.age_ms, Some(..30_000))), "{listed:?}");
}
