//! An evacuation or a mayday waits behind other traffic.

use super::*;

const NARROWBAND: &str = "kbps = 9.6\nkey_up_ms = 100";

#[test]
#[should_panic(expected = "bug 6501")]
fn open_a_long_evacuation_reaches_a_crew_of_twenty_in_a_minute() {
    for seed in SEEDS {
        let mut cluster = lone_crew(20, NARROWBAND, seed);
        cluster.run_for(MINUTE);
        let order = cluster.at("ic").issue(NewCommand { text: garble(1_000, seed), ..evacuation("ic") });
        cluster.run_for(MINUTE);
        let late = (1..=20).filter(|number| !has_order(&mut cluster, &format!("{CREW}-u{number}"), &order)).count();
        assert_eq!(late, 0, "bug 6501, seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug 6501")]
fn open_a_stray_is_told_of_an_evacuation_ahead_of_the_notices_that_it_missed() {
    for seed in SEEDS {
        let mut cluster = lone_crew(3, "", seed);
        let ridge = cluster.cut(DEVICE);
        cluster.stray(DEVICE);
        for number in 0..150 {
            cluster.at("ic").issue(NewCommand { text: garble(100, number), ..notice("ic") });
            cluster.run_for(SECOND / 2);
        }
        cluster.expect("its mate has the notices", |it| it.at(MATE).inbox().len() == 150);
        cluster.mend(ridge);
        cluster.expect("a mate carries it", |it| it.at(DEVICE).status().via.is_some());
        let order = cluster.at("ic").evacuate("ic");
        let is_told = |it: &mut Cluster| {
            it.at(DEVICE).inbox_after(None).alerts.iter().any(|alert| alert.id == order)
                || has_order(it, DEVICE, &order)
        };
        assert!(holds_within_a_minute(&mut cluster, is_told), "bug 6501, seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug 6501")]
fn open_a_mayday_reaches_a_crew_mate_while_evacuations_keep_coming() {
    let evacuate_every_two_seconds = |cluster: &mut Cluster, times| {
        for _ in 0..times {
            cluster.at("ic").evacuate("ic");
            cluster.run_for(2 * SECOND);
        }
    };
    for seed in SEEDS {
        let mut cluster = lone_crew(10, NARROWBAND, seed);
        evacuate_every_two_seconds(&mut cluster, 10);
        let mayday = call_mayday(&mut cluster, DEVICE, "trapped");
        evacuate_every_two_seconds(&mut cluster, 30);
        assert!(lists_mayday(&mut cluster, MATE, &mayday), "bug 6501, seed {seed}");
    }
}

/// A hundred say `safe` behind a ridge, one reports a fire, and their division restarts. Its uplink is slow, so that they fill it as 2,000 do at 20 kbps.
fn is_reported_in_time(detail_bytes: usize, seed: u64) -> bool {
    let mut cluster = Cluster::ready_as("shape = '1x2x5x10'\nneighbours = false\nuplink_kbps.division = 2.4", seed);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect("all have the order", |it| it.at("ic").roll_call(&order).pending.is_empty());
    let ridge = cluster.cut("d1");
    cluster.run_for(20 * SECOND);
    for (device, number) in cluster.names().iter().filter(|name| name.contains("-u")).zip(0..) {
        let mut request = answer(&order, Answer::Safe);
        let Request::Answer { answer, .. } = &mut request else { unreachable!() };
        answer.text = (detail_bytes > 0).then(|| garble(detail_bytes, number));
        cluster.call(device, request).unwrap();
    }
    let report = cluster.at(DEVICE).emit_critical("Spot fire");
    cluster.run_for(20 * SECOND);
    cluster.restart("d1", StartDisk::Kept);
    cluster.mend(ridge);
    cluster.run_for(2 * MINUTE);
    cluster.at("ic").has_critical(&report)
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 3602")]
fn open_the_details_of_answers_hold_up_no_critical_event() {
    assert!(SEEDS.into_iter().any(|seed| is_reported_in_time(0, seed)), "the link has room for the event");
    SEEDS.for_each(|seed| assert!(is_reported_in_time(200, seed), "bug 3602, seed {seed}"));
}
