//! A radio that goes back into the area while it lacks its own "safe".

use super::*;

/// `DEVICE` has said "safe" from outside the area. The disk is from before that.
fn safe_outside() -> (Cluster, String, StartDisk) {
    let (mut cluster, id) = ordered("1x1x1x1", drainage());
    let old = cluster.snapshot(DEVICE);
    cluster.at(DEVICE).emit(north(500.0));
    cluster.call(DEVICE, safe_at(&id, "Zone 3", None)).unwrap();
    cluster.run_for(30 * SECOND);
    expect_not_safe(&mut cluster, &id, &[]);
    (cluster, id, old)
}

fn walk(cluster: &mut Cluster, metres: impl IntoIterator<Item = i32>) {
    for metres in metres {
        cluster.run_for(2 * SECOND);
        cluster.at(DEVICE).emit(north(metres.into()));
    }
    cluster.run_for(2 * SECOND);
}

fn is_safe(cluster: &mut Cluster, id: &str) -> [bool; 2] {
    POSTS.map(|post| read(cluster, post, id).unwrap().safe == Some(1))
}

#[test]
fn a_safe_that_comes_back_is_judged_by_every_fix_since_the_disk_was_lost() {
    let in_and_out = || [500, -900].into_iter().chain((1..60).map(|step| step * 100)).collect();
    let away = || (5..60).map(|step| step * 100).collect();
    for (path, restarts, stays) in
        [(vec![-900], false, false), (vec![-900], true, false), (in_and_out(), false, false), (away(), false, true)]
    {
        for is_empty in [true, false] {
            let (mut cluster, id, old) = safe_outside();
            cluster.cut(DEVICE);
            cluster.restart(DEVICE, if is_empty { StartDisk::Empty } else { old });
            walk(&mut cluster, path.iter().copied());
            restarts.then(|| cluster.restart(DEVICE, StartDisk::Kept));
            cluster.heal();
            cluster.run_for(MINUTE);
            assert_eq!(is_safe(&mut cluster, &id), [stays; 2], "{path:?}, {restarts}, {is_empty}");
            assert_eq!(tally(&mut cluster, DEVICE).withdrawn, !stays, "{path:?}, {restarts}, {is_empty}");
        }
    }
}

#[test]
fn a_later_starts_position_in_the_area_ends_safe_though_the_radio_dies_before_it_has_its_answer_back() {
    let (mut cluster, id, _) = safe_outside();
    cluster.partition([&["ic", "ic2", "d1", STRIKE], &[CREW, DEVICE]]);
    [CREW, DEVICE].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    cluster.run_for(30 * SECOND);
    walk(&mut cluster, [-900; 10]);
    cluster.kill(DEVICE);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(is_safe(&mut cluster, &id), [false; 2]);
}

#[test]
fn a_position_from_before_a_lost_disk_does_not_end_a_safe_that_was_said_after_it() {
    for has_fix in [true, false] {
        let (mut cluster, id, _) = safe_outside();
        walk(&mut cluster, [-900]);
        expect_not_safe(&mut cluster, &id, &[(DEVICE, Inside)]);
        cluster.restart(DEVICE, StartDisk::Empty);
        cluster.expect_delivery(DEVICE, &id);
        has_fix.then(|| cluster.at(DEVICE).emit(north(500.0)));
        cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
        for _ in 0..2 {
            cluster.run_for(MINUTE);
            assert_eq!(is_safe(&mut cluster, &id), [true; 2], "{has_fix}");
            cluster.restart(DEVICE, StartDisk::Kept);
        }
    }
}

#[test]
fn a_fix_withdraws_safe_from_a_route_that_was_cancelled_in_favour_of_a_cancelled_rival() {
    let (mut cluster, old) = ordered("1x1x1x1", drainage());
    cluster.cut("ic2");
    let change = NewCommand { replaces: vec![old], ..evacuation("") };
    let [one, other] = POSTS.map(|post| cluster.at(post).issue(change.clone()));
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.at(DEVICE).emit(north(500.0));
    cluster.call(DEVICE, answer(&other, Answer::Safe)).unwrap();
    cluster.cut("ic2");
    cluster.call("ic", cancel(&one)).unwrap();
    cluster.call("ic2", cancel(&other)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(is_safe(&mut cluster, &other), [true; 2]);
    walk(&mut cluster, [-900]);
    expect_not_safe(&mut cluster, &other, &[(DEVICE, Inside)]);
}
