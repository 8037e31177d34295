//! Orders to a list, and to an area.

mod fixes;
mod lists;

use echelon_api::{Area, EntryType, ErrorCode, NewCommand, NewEvent, Reply, Request, RollCall, RollCallQuery};
use echelon_scenario::StartDisk;
use echelon_sim::{Cluster, Micros, SECOND};

use echelon_suites::*;

/// The area's northern edge, in degrees.
const EDGE: f64 = 40.0;
const INSIDE: f64 = -500.0;
const FAR: f64 = 3_000.0;

fn within(target: &str, ring: &[[f64; 2]]) -> NewCommand {
    NewCommand { area: Some(Area { coordinates: vec![ring.to_vec()] }), ..evacuation(target) }
}

fn drainage(target: &str) -> NewCommand {
    within(target, &[[-112.1, 39.9], [-111.9, 39.9], [-111.9, EDGE], [-112.1, EDGE], [-112.1, 39.9]])
}

/// So far north of the edge.
fn report(cluster: &mut Cluster, device: &str, metres: f64) {
    cluster.at(device).emit(fix(EDGE + metres / 111_035.0));
}

fn stay(cluster: &mut Cluster, device: &str, metres: f64, span: Micros) {
    for _ in 0..span / SECOND {
        report(cluster, device, metres);
        cluster.run_for(SECOND);
    }
}

fn outside(roll_call: &RollCall) -> &[String] {
    roll_call.outside_names.as_deref().unwrap()
}

/// `MATE` has the order, and `DEVICE` has said that it is outside.
fn spared(order: NewCommand) -> (Cluster, String) {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.run_for(20 * SECOND);
    report(&mut cluster, DEVICE, FAR);
    report(&mut cluster, MATE, INSIDE);
    let id = cluster.at("ic").issue(order);
    cluster.expect("no one is pending", |cluster| cluster.at("ic").roll_call(&id).pending.is_empty());
    assert_eq!(outside(&cluster.at("ic").roll_call(&id)), [DEVICE]);
    (cluster, id)
}

#[test]
fn an_area_binds_those_in_it_those_near_it_and_those_who_cannot_tell() {
    let mut cluster = Cluster::ready("1x1x2x5", 1);
    let [inside, near, clear, old, unlocated] = [1, 2, 3, 4, 5].map(|number| format!("{CREW}-u{number}"));
    report(&mut cluster, &old, FAR);
    cluster.run_for(MINUTE);
    for (device, metres) in [(&*inside, INSIDE), (&near, 95.0), (&clear, 105.0), ("d1-s1-c2-u1", INSIDE)] {
        report(&mut cluster, device, metres);
    }
    cluster.run_for(20 * SECOND);
    let Ok(Reply::Preview(preview)) = cluster.call("ic", Request::Preview(drainage(CREW))) else { panic!() };
    assert_eq!((preview.inside, preview.maybe_inside), (vec![inside.clone(), near], vec![old, unlocated.clone()]));
    let Ok(Reply::Issued(issued)) = cluster.call("ic", issue(drainage(CREW))) else { panic!() };
    assert_eq!((issued.devices, preview.devices, preview.outside), (Some(4), 4, 1));
    assert_eq!([issued.others_inside.unwrap(), preview.others_inside], [["d1-s1-c2-u1"]; 2]);

    cluster.expect("no one is pending", |cluster| cluster.at("ic").roll_call(&issued.id).pending.is_empty());
    let roll_call = cluster.at("ic").roll_call(&issued.id);
    assert_eq!((roll_call.targets, roll_call.applied, roll_call.outside), (4, 4, Some(1)));
    assert_eq!(outside(&roll_call), [&*clear]);
    assert!(matches!(roll_call.outside_age_ms.unwrap()[..], [Some(20_000..30_000)]));
    assert_eq!(cluster.at(&clear).inbox(), []);
    assert!(cluster.at(&clear).roll_call(&issued.id).command.spared);
    let [sure, unsure] = [inside, unlocated].map(|device| cluster.at(&device).inbox().remove(0));
    assert_eq!((sure.entry_type, sure.area, sure.doubts), (EntryType::Applied, drainage(CREW).area, vec![]));
    assert_eq!(unsure.doubts[0].code, "maybe_outside");
}

#[test]
fn one_that_walks_in_is_bound_with_no_one_in_reach_and_stays_bound_on_any_disk() {
    let (mut cluster, id) = spared(drainage("ic"));
    cluster.cut(DEVICE);
    stay(&mut cluster, DEVICE, INSIDE, SECOND);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Applied]);
    cluster.heal();
    stay(&mut cluster, DEVICE, FAR, 20 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&id).applied, 2);

    cluster.restart(DEVICE, StartDisk::Empty);
    stay(&mut cluster, DEVICE, FAR, 20 * SECOND);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Repeat]);
}

#[test]
fn one_that_loses_its_fix_is_bound_after_a_minute_or_once_it_can_have_driven_there() {
    for (metres, bound_after_s) in [([FAR, FAR], 60), ([620.0, 600.0], 25)] {
        let (mut cluster, id) = spared(drainage("ic"));
        metres.into_iter().for_each(|metres| stay(&mut cluster, DEVICE, metres, SECOND));
        cluster.run_for((bound_after_s - 5) * SECOND);
        assert_eq!(cluster.at(DEVICE).inbox(), []);
        cluster.run_for(8 * SECOND);
        assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Applied]);
    }
}

#[test]
fn a_restart_binds_only_one_whose_receiver_then_gives_nothing() {
    let (mut cluster, id) = spared(drainage("ic"));
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(6 * SECOND);
    stay(&mut cluster, DEVICE, FAR, 30 * SECOND);
    assert_eq!(cluster.at(DEVICE).inbox(), []);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Repeat]);
}

#[test]
fn one_that_falls_silent_is_pending_again_and_a_held_read_hears_of_it() {
    let (mut cluster, id) = spared(drainage("ic"));
    stay(&mut cluster, DEVICE, FAR, 10 * SECOND);
    let query =
        RollCallQuery { after: Some(cluster.at("ic").roll_call(&id).next), wait: Some(300.0), ..Default::default() };
    let read = cluster.begin_call("ic", Request::RollCall { id: id.clone(), query });
    cluster.cut(DEVICE);
    stay(&mut cluster, DEVICE, FAR, MINUTE);
    assert!(cluster.take_outcome(read).is_some());
    let roll_call = cluster.at("ic").roll_call(&id);
    assert_eq!((roll_call.targets, roll_call.outside, roll_call.pending), (2, Some(0), vec![DEVICE.to_owned()]));
    cluster.heal();
    stay(&mut cluster, DEVICE, FAR, 30 * SECOND);
    assert_eq!(outside(&cluster.at("ic").roll_call(&id)), [DEVICE]);
}

#[test]
fn one_that_went_in_unheard_is_never_shown_as_outside_on_its_return() {
    for node in [DEVICE, CREW, STRIKE] {
        let (mut cluster, id) = spared(drainage("ic"));
        cluster.cut(node);
        stay(&mut cluster, DEVICE, INSIDE, 70 * SECOND);
        cluster.heal();
        cluster.expect("it has confirmed", |cluster| {
            let roll_call = cluster.at("ic").roll_call(&id);
            assert_eq!(roll_call.outside, Some(0), "behind {node}");
            roll_call.pending.is_empty()
        });
    }
}

#[test]
fn silence_after_the_expiry_changes_no_roll_call() {
    let (mut cluster, id) = spared(NewCommand { expires_s: Some(20), ..drainage("ic") });
    stay(&mut cluster, DEVICE, FAR, 40 * SECOND);
    cluster.kill(DEVICE);
    cluster.run_for(2 * MINUTE);
    assert_eq!(outside(&cluster.at("ic").roll_call(&id)), [DEVICE]);
}

#[test]
fn one_that_was_off_at_the_expiry_stays_pending_and_one_that_was_only_cut_off_does_not() {
    for was_off in [true, false] {
        let (mut cluster, id) = spared(NewCommand { expires_s: Some(40), ..drainage("ic") });
        if was_off {
            cluster.kill(DEVICE)
        } else {
            _ = cluster.cut(DEVICE)
        }
        stay(&mut cluster, if was_off { MATE } else { DEVICE }, FAR, 2 * MINUTE);
        cluster.heal();
        cluster.restart(DEVICE, StartDisk::Kept);
        stay(&mut cluster, DEVICE, INSIDE, 3 * MINUTE);
        let roll_call = cluster.at("ic").roll_call(&id);
        assert_eq!(if was_off { &roll_call.pending } else { outside(&roll_call) }, [DEVICE], "{roll_call:?}");
    }
}

#[test]
fn a_cancellation_is_awaited_from_one_that_is_outside_and_is_not_shown_to_it() {
    let (mut cluster, id) = spared(drainage("ic"));
    cluster.cut(DEVICE);
    cluster.call("ic", cancel(&id)).unwrap();
    stay(&mut cluster, DEVICE, FAR, 10 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [DEVICE]);
    cluster.heal();
    stay(&mut cluster, DEVICE, FAR, 20 * SECOND);
    stay(&mut cluster, DEVICE, INSIDE, 5 * SECOND);
    let roll_call = cluster.at("ic").roll_call(&id);
    assert_eq!((roll_call.pending.len(), roll_call.outside), (0, Some(1)));
    assert_eq!(cluster.at(DEVICE).inbox(), []);
}

#[test]
fn a_bad_area_or_list_is_refused_with_its_cause() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let circle = |count: u32| {
        let angles = (0..=count).map(|step| std::f64::consts::TAU * f64::from(step) / f64::from(count));
        within("ic", &Vec::from_iter(angles.map(|angle| [angle.cos(), angle.sin()])))
    };
    let list = |names: &[&str]| NewCommand { targets: names.iter().map(|&it| it.into()).collect(), ..evacuation("") };
    let cases = [
        (within("ic", &[]), "is empty"),
        (NewCommand { area: Some(Area { coordinates: vec![] }), ..evacuation("ic") }, "is empty"),
        (within("ic", &[[1.0, 1.0], [2.0, 2.0], [3.0, 3.0], [1.0, 1.0]]), "is empty"),
        (within("ic", &[[0.0, 0.0], [1.0, 1.0], [1.0, 0.0], [0.0, 1.0]]), "crosses itself"),
        (within("ic", &[[39.9, -112.1], [39.9, -111.9], [40.0, -111.9]]), "longitude first"),
        (within("ic", &[[179.9, 51.0], [-179.9, 51.0], [179.9, 52.0]]), "180th meridian"),
        (circle(65), "65 points"),
        (NewCommand { area: drainage("").area, ..list(&[CREW]) }, "no `targets`"),
        (NewCommand { area: drainage("").area, ..reassignment(CREW, "d1-s1-c2") }, "a reassign takes neither"),
        (NewCommand { target: CREW.into(), ..list(&[CREW]) }, "not both"),
        (list(&[]), "for no one"),
        (list(&[CREW; 501]), "501 names"),
        (list(&[CREW, "Engine 9"]), "Engine 9"),
    ];
    for (order, cause) in cases {
        for request in [Request::Preview(order.clone()), issue(order)] {
            let error = cluster.call("ic", request).unwrap_err();
            assert!(error.message.contains(cause), "{error:?} lacks {cause:?}");
        }
    }
    assert_eq!(cluster.at(CREW).refusal(issue(list(&[DEVICE, "d1-s1-c2"]))), ErrorCode::Forbidden);
    assert_eq!(cluster.at("ic").standing(), [""; 0]);
    let id = cluster.at("ic").issue(circle(64));
    cluster.expect_delivery(DEVICE, &id);
}

#[test]
fn a_fix_of_unknown_age_binds_and_an_older_fix_spares_no_one() {
    let dated = |metres: f64, uptime_ms| NewEvent { uptime_ms: Some(uptime_ms), ..fix(EDGE + metres / 111_035.0) };
    let (mut cluster, id) = spared(drainage("ic"));
    cluster.at(DEVICE).emit(dated(INSIDE, 0));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Applied]);

    let now = cluster.at(MATE).status().uptime_ms;
    cluster.at(MATE).emit(dated(INSIDE, now));
    cluster.at(MATE).emit(dated(FAR, now - 8_000));
    let id = cluster.at("ic").issue(drainage("ic"));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.at(MATE).entries_for(&id), [EntryType::Applied]);
}

#[test]
fn one_that_is_outside_does_not_keep_its_moved_crew_in_the_old_division() {
    let mut cluster = Cluster::changing("2x2x2x1", false, &[], 1);
    cluster.run_for(20 * SECOND);
    report(&mut cluster, DEVICE, FAR);
    let id = cluster.at("ic").issue(drainage("d1"));
    stay(&mut cluster, DEVICE, FAR, 10 * SECOND);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    stay(&mut cluster, DEVICE, FAR, 10 * SECOND);
    cluster.relink(STRIKE, "d2");
    stay(&mut cluster, DEVICE, FAR, MINUTE);
    assert!(units_at(&mut cluster, "ic").units.iter().all(|unit| unit.also_under.is_empty()));
    let roll_call = cluster.at("ic").roll_call(&id);
    assert_eq!((cluster.at(DEVICE).inbox(), outside(&roll_call).contains(&DEVICE.into())), (vec![], true));

    // The area is as dangerous as before, so the radio goes on judging the order.
    stay(&mut cluster, DEVICE, INSIDE, 10 * SECOND);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Applied]);
    let roll_call = cluster.at("ic").roll_call(&id);
    assert!(outside(&roll_call).is_empty() && roll_call.left.is_empty() && roll_call.pending.is_empty());
}

/// Bug 2386.
#[test]
fn an_outsider_that_is_revoked_while_it_lacks_the_cancellation_is_released() {
    let (mut cluster, id) = spared(drainage("ic"));
    cluster.cut(DEVICE);
    cluster.at("ic").call(cancel(&id)).unwrap();
    let revocation = echelon_api::Revocation { device: DEVICE.into() };
    cluster.call("ic", Request::Revoke { revocation, key: None }).unwrap();
    let roll_call = cluster.at("ic").roll_call(&id);
    assert!(outside(&roll_call).is_empty() && roll_call.released[0].device == DEVICE, "{roll_call:?}");
}
