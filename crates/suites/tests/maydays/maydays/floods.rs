//! Many maydays hide no other, and cross no link twice.

use super::*;

#[test]
fn a_device_sends_back_none_of_the_maydays_that_it_fetches() {
    let mut cluster = Cluster::ready("1x1x1x2", 12);
    (0..40).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", "trapped")));
    for disk in [StartDisk::Empty, StartDisk::Kept] {
        cluster.run_for(MINUTE);
        cluster.restart(MATE, disk);
        cluster.run_for(MINUTE);
        assert!(list(&mut cluster, MATE).maydays.iter().filter_map(|mayday| mayday.age_ms).count() == 40);
        assert!(cluster.at(MATE).counter("resync_records") < 10);
    }
}

#[test]
fn a_full_disk_that_has_no_room_for_all_of_one_device_s_maydays_says_so_and_still_lists_another_s() {
    let mut cluster = Cluster::ready("1x1x1x2", 13);
    cluster.set_disk_full(STRIKE, true);
    cluster.run_for(MINUTE);
    (0..400).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", "")));
    cluster.run_for(MINUTE);
    let other = cluster.at(MATE).emit(critical("mayday", "trapped"));
    cluster.run_for(MINUTE);
    let shown = list(&mut cluster, STRIKE);
    assert!(shown.stale && shown.total < 401 && shown.maydays.iter().any(|mayday| mayday.id == other));

    cluster.set_disk_full(STRIKE, false);
    cluster.run_for(2 * MINUTE);
    for node in [STRIKE, "ic"] {
        let shown = list(&mut cluster, node);
        assert_eq!((shown.stale, shown.total), (false, 401), "{node}");
    }
}

#[test]
fn one_device_s_many_long_maydays_fill_no_more_than_a_page_and_hide_no_other_s() {
    let mut cluster = Cluster::ready("1x1x1x2", 8);
    let first = cluster.at(MATE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &[DEVICE], &[&first]);
    (0..400).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", &"x".repeat(1_000))));
    cluster.run_for(MINUTE);
    let shown = list(&mut cluster, DEVICE);
    assert!(serde_json::to_vec(&shown).unwrap().len() < 140_000);
    assert_eq!((shown.total, &shown.maydays.last().unwrap().id), (401, &first));
    assert!(shown.maydays.iter().all(|mayday| !mayday.text.is_empty()));
}

#[test]
fn after_restarts_maydays_get_their_ages_without_crossing_again() {
    let mut cluster = Cluster::ready("1x1x1x2", 19);
    let raised_from = cluster.now();
    (0..100).for_each(|seed| _ = cluster.at(DEVICE).emit(critical("mayday", &garble(300, seed))));
    let raised_by = cluster.now();
    cluster.run_for(3 * MINUTE);
    for restarted in [&[DEVICE, MATE, CREW, STRIKE, "d1"][..], &[MATE, CREW, STRIKE, "d1", "ic"]] {
        restarted.iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        let before = cluster.air_bytes(STRIKE);
        cluster.run_for(30 * SECOND);
        for node in cluster.names() {
            let (shown, now) = (list(&mut cluster, &node), cluster.now());
            let ages = (now - raised_by) / 1_000..(now - raised_from) / 1_000 + 15_000;
            let right = shown.maydays.iter().filter(|mayday| mayday.age_ms.is_some_and(|age| ages.contains(&age)));
            assert_eq!((shown.stale, right.count()), (false, 100), "{node}");
        }
        let bytes: u64 = cluster.air_bytes(STRIKE).into_iter().zip(before).map(|(after, before)| after - before).sum();
        assert!(bytes < 20_000, "{bytes}");
    }
}

/// Three devices of a team have 100 maydays open each, on half-duplex links.
fn after_a_flood_in_the_team(seed: u64) -> Cluster {
    let link = echelon_radio::LinkConditions { duplex: echelon_incident::Duplex::Half, ..Default::default() };
    let tree = echelon_incident::Tree::from_shape("1x1x2x2".parse().unwrap());
    let mut cluster = Cluster::new(tree, Default::default(), link, seed);
    cluster.run_until_ready();
    for (number, caller) in (0..300).zip([DEVICE, "d1-s1-c2-u1", "d1-s1-c2-u2"].into_iter().cycle()) {
        let position = fix(40.0 + number as f64 / 1_000.0).position;
        cluster.at(caller).emit(NewEvent { position, ..critical("mayday", &garble(30, number)) });
    }
    cluster.run_for(3 * MINUTE);
    cluster
}

#[test]
fn a_flood_goes_to_a_team_mate_several_to_a_frame() {
    let mut cluster = after_a_flood_in_the_team(20);
    cluster.restart(MATE, StartDisk::Empty);
    let before = cluster.at(CREW).counter("frames_sent");
    cluster.expect("it has them all", |cluster| list(cluster, MATE).total == 300);
    let frames = cluster.at(CREW).counter("frames_sent") - before;
    assert!(frames < 400, "{frames}");
}

#[test]
fn an_emptied_crew_does_not_send_a_flood_again_to_those_who_have_it() {
    let mut cluster = after_a_flood_in_the_team(21);
    let [_, before] = cluster.air_bytes(MATE);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    let (shown, [_, after]) = (list(&mut cluster, CREW), cluster.air_bytes(MATE));
    assert_eq!((shown.stale, cluster.at(CREW).counter("held_maydays")), (false, 300));
    assert!(after - before < 35_000, "{}", after - before);
}

#[test]
fn a_team_mate_that_was_emptied_with_its_crew_has_all_of_a_flood_before_it_is_current() {
    let mut cluster = after_a_flood_in_the_team(22);
    [CREW, MATE].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    cluster.expect("it lists each caller", |cluster| {
        let callers: BTreeSet<_> = list(cluster, MATE).maydays.into_iter().map(|mayday| mayday.device).collect();
        callers.len() == 3
    });
    assert!(cluster.run_until(2 * MINUTE, |cluster| !list(cluster, MATE).stale));
    assert_eq!(list(&mut cluster, MATE).total, 300);
}
