//! Someone who has said "safe" goes back into the area.

use echelon_sim::MILLISECOND;

use super::*;

const INSIDE: f64 = -900.0;
const OUTSIDE: f64 = 5_000.0;
const AWAY: &str = "d2-s1-c1";

/// `DEVICE` has said "safe" on an order for `d1`, and has then joined a crew of `d2`.
fn safe_and_gone(issuer: &str) -> (Cluster, String) {
    let mut cluster = Cluster::changing("2x1x1x1", true, &[], 1);
    cluster.run_for(20 * SECOND);
    let id = cluster.at(issuer).issue(NewCommand { target: "d1".into(), ..drainage() });
    cluster.expect_delivery(DEVICE, &id);
    cluster.at(DEVICE).emit(north(OUTSIDE));
    cluster.call(DEVICE, safe_at(&id, "Zone 3", None)).unwrap();
    cluster.walk(DEVICE, AWAY);
    cluster.call(DEVICE, place(AWAY)).unwrap();
    cluster.run_for(MINUTE);
    (cluster, id)
}

/// A handset's fix, which was measured this long ago.
fn from_handset(cluster: &mut Cluster, metres: f64, age_ms: u64) {
    let uptime_ms = Some(cluster.at(DEVICE).status().uptime_ms - age_ms);
    cluster.at(DEVICE).emit(NewEvent { source: Some("tak".into()), uptime_ms, ..north(metres) });
}

#[test]
fn a_position_that_is_too_old_to_show_makes_no_safety_zone() {
    let (mut cluster, id) = ordered("1x1x1x1", drainage());
    cluster.at(DEVICE).emit(north(INSIDE));
    cluster.run_for(63 * SECOND);
    cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
    expect_not_safe(&mut cluster, &id, &[]);
    cluster.at(DEVICE).emit(north(INSIDE + 110.0));
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Inside)]);
}

#[test]
fn a_fix_that_comes_late_ends_safe_unless_it_is_from_before_the_answer() {
    let (mut cluster, id) = ordered("1x1x1x1", drainage());
    cluster.run_for(30 * SECOND);
    cluster.at(DEVICE).emit(north(OUTSIDE));
    cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
    for (age_ms, is_withdrawn) in [(20_000, false), (2_000, true)] {
        cluster.run_for(5 * SECOND);
        cluster.at(DEVICE).emit(north(OUTSIDE));
        cluster.run_for(500 * MILLISECOND);
        from_handset(&mut cluster, INSIDE, age_ms);
        assert_eq!(tally(&mut cluster, DEVICE).withdrawn, is_withdrawn, "{age_ms} ms old");
    }
    expect_not_safe(&mut cluster, &id, &[(DEVICE, OnTheWay)]);
}

#[test]
fn a_radio_that_has_left_the_issuers_division_and_lost_its_disk_still_withdraws_safe() {
    for lost in [&[DEVICE][..], &[DEVICE, AWAY, "d2-s1", "d2"]] {
        let (mut cluster, id) = safe_and_gone("d1");
        let safe_on_issuer = |cluster: &mut Cluster| read(cluster, "d1", &id).unwrap().safe;
        lost.iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
        cluster.run_for(MINUTE);
        assert_eq!(safe_on_issuer(&mut cluster), Some(1));
        // It passes through, so no unit is left with a position inside.
        for metres in [INSIDE, OUTSIDE] {
            cluster.at(DEVICE).emit(north(metres));
            cluster.run_for(SECOND);
        }
        cluster.expect("the issuer has the withdrawal", |it| safe_on_issuer(it) == Some(0));
        assert!(cluster.at(DEVICE).inbox().is_empty(), "the order is not for it any more");
    }
}

#[test]
fn fixes_that_wait_for_a_stalled_disk_end_safe_and_leave_room_for_a_mayday() {
    let (mut cluster, id) = ordered("1x1x1x1", drainage());
    cluster.at(DEVICE).emit(north(OUTSIDE));
    cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
    expect_not_safe(&mut cluster, &id, &[]);
    cluster.set_disk_stalled(DEVICE, true);
    for metres in [OUTSIDE; 1_400].into_iter().chain([INSIDE]) {
        cluster.begin_call(DEVICE, Request::Emit { event: north(metres), key: None });
        cluster.run_for(10 * MILLISECOND);
    }
    expect_not_safe(&mut cluster, &id, &[(DEVICE, OnTheWay)]);
    cluster.begin_call(DEVICE, Request::Emit { event: critical("mayday", "Trapped"), key: None });
    cluster.run_for(SECOND);
    cluster.set_disk_stalled(DEVICE, false);
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Mayday)]);
}

#[test]
fn a_repeat_of_a_fix_from_the_way_out_is_no_return() {
    let (mut cluster, id) = ordered("1x1x1x1", drainage());
    let write = Request::Emit { event: north(INSIDE), key: Some("one".into()) };
    let first = cluster.call(DEVICE, write.clone()).unwrap();
    cluster.run_for(5 * SECOND);
    cluster.at(DEVICE).emit(north(OUTSIDE));
    cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
    assert_eq!(cluster.call(DEVICE, write).unwrap(), first);
    assert!(!tally(&mut cluster, DEVICE).withdrawn);
}

/// It goes back in while it and its new crew are cut off on empty disks, and then dies.
fn return_unheard(issuer: &str) -> (Cluster, String) {
    let (mut cluster, id) = safe_and_gone(issuer);
    cluster.partition([&["ic", "ic2", "d2", "d2-s1"], &[AWAY, DEVICE]]);
    [AWAY, DEVICE].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    cluster.call(DEVICE, place(AWAY)).unwrap();
    for _ in 0..20 {
        cluster.run_for(2 * SECOND);
        cluster.at(DEVICE).emit(north(INSIDE));
    }
    cluster.kill(DEVICE);
    assert_eq!(read(&mut cluster, "d1", &id).unwrap().safe, Some(1));
    cluster.heal();
    (cluster, id)
}

#[test]
fn the_issuer_hears_of_a_leavers_return_though_its_radio_dies_before_it_has_the_order_back() {
    let (mut cluster, id) = return_unheard("d1");
    cluster.expect("the issuer has heard", |it| read(it, "d1", &id).unwrap().safe == Some(0));
}

#[test]
fn so_does_the_target_of_a_posts_order() {
    let (mut cluster, id) = return_unheard("ic");
    cluster.expect("the issuer has heard", |it| read(it, "ic", &id).unwrap().safe == Some(0));
    cluster.run_for(MINUTE);
    assert_eq!(read(&mut cluster, "d1", &id).unwrap().safe, Some(0), "bug 6211");
}
