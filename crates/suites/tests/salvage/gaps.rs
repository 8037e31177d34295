//! Tracks whose history has lost a chunk too.

use echelon_api::NewEvent;
use echelon_sim::{Cluster, SECOND, StartDisk};

use crate::without_tracks;
use echelon_suites::*;

/// The radio makes these reports, the last two of them out of range.
fn with_unsent(reports: [NewEvent; 5]) -> Cluster {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for (number, report) in reports.into_iter().enumerate() {
        if number == 3 {
            cluster.cut(DEVICE);
        }
        cluster.at(DEVICE).emit(report);
        cluster.run_for(20 * SECOND);
    }
    cluster
}

#[test]
fn a_radio_with_a_gap_in_its_history_sends_its_last_reports() {
    // To lose the first chunk is to be trimmed.
    for case @ (position, chunk) in [(fix(39.3).position, 0), (fix(39.3).position, 1), (None, 0), (None, 1)] {
        let reports = [90.0, 80.0, 70.0, 60.0, 5.0].map(|pct| NewEvent { position, ..reading("battery_pct", pct) });
        let mut whole = with_unsent(reports.clone());
        whole.heal();
        whole.run_for(2 * MINUTE);
        let (truth, mut cluster) = (whole.at("ic").summary("ic"), with_unsent(reports));
        let mut device = without_tracks(&mut cluster, DEVICE, &[chunk]);
        // An emptied crew has nothing of its own to add.
        cluster.restart(CREW, StartDisk::Empty);
        device.run_for(&mut cluster, 2 * MINUTE);
        assert_eq!(cluster.at(CREW).summary(CREW).readings, truth.readings, "{case:?}");
        let summary = cluster.at("ic").summary("ic");
        assert_eq!((summary.events, summary.readings), (5, truth.readings), "{case:?}");
    }
}

#[test]
fn a_value_that_only_lost_history_had_outlives_a_salvage() {
    let battery = || reading("battery_pct", 50.0);
    let mut cluster = with_unsent([fix(39.3), battery(), battery(), battery(), battery()]);
    let mut device = without_tracks(&mut cluster, DEVICE, &[0]);
    assert_eq!(cluster.at("ic").summary("ic").events, 5);
    assert_eq!([device.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)], [Some(39.3); 2]);
}

#[test]
fn a_position_from_before_a_gap_holds_unless_a_neighbour_has_a_later_one() {
    let battery = |pct| reading("battery_pct", pct);
    // The second report is lost. A crew on an old disk has only the first, and `ic` has the second too.
    for case @ (second, expected) in [(battery(80.0), 39.6), (fix(39.3), 39.3)].iter() {
        for crew_is_old in [false, true] {
            let mut cluster = Cluster::ready("1x1x1x1", 1);
            cluster.at(DEVICE).emit(fix(39.6));
            cluster.run_for(20 * SECOND);
            let backup = cluster.snapshot(CREW);
            cluster.at(DEVICE).emit(second.clone());
            cluster.run_for(20 * SECOND);
            cluster.cut(DEVICE);
            cluster.at(DEVICE).emit(battery(5.0));
            if crew_is_old {
                cluster.restart(CREW, backup);
            }
            let mut device = without_tracks(&mut cluster, DEVICE, &[1]);
            let seen = [device.latitude(DEVICE), cluster.at(CREW).latitude(DEVICE), cluster.at("ic").latitude(DEVICE)];
            assert_eq!(seen, [Some(*expected); 3], "{case:?}, {crew_is_old}");
            let summary = cluster.at("ic").summary("ic");
            assert_eq!((summary.events, summary.readings["battery_pct"].max), (3, 5.0), "{case:?}, {crew_is_old}");
        }
    }
}

#[test]
fn a_relay_with_a_gap_in_its_history_passes_on_the_reports_that_only_it_had() {
    for has_mayday in [false, true] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        let second = if has_mayday { NewEvent::mayday("trapped".to_owned(), fix(39.3).position) } else { fix(39.3) };
        let reports = [fix(39.6), second, reading("battery_pct", 50.0), reading("battery_pct", 5.0)];
        for (number, report) in reports.into_iter().enumerate() {
            if number == 1 {
                cluster.cut(CREW);
            }
            cluster.at(DEVICE).emit(report);
            cluster.run_for(20 * SECOND);
        }
        cluster.kill(DEVICE);
        let mut crew = without_tracks(&mut cluster, CREW, &[if has_mayday { 1 } else { 2 }]);
        assert_eq!([crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)], [Some(39.3); 2], "{has_mayday}");
        let summary = cluster.at("ic").summary("ic");
        assert_eq!((summary.events, summary.readings["battery_pct"].max), (4, 5.0), "{has_mayday}");
    }
}

#[test]
fn a_guess_with_a_gap_gives_way_to_the_radio_s_own_copy() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.cut(CREW);
    for report in [fix(39.6), fix(39.3), reading("battery_pct", 5.0)] {
        cluster.at(DEVICE).emit(report);
        cluster.run_for(20 * SECOND);
    }
    cluster.kill(DEVICE);
    let mut crew = without_tracks(&mut cluster, CREW, &[1]);
    cluster.start(DEVICE, StartDisk::Kept);
    crew.run_for(&mut cluster, 2 * MINUTE);
    let seen = [cluster.at(DEVICE).latitude(DEVICE), crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)];
    assert_eq!(seen, [Some(39.3); 3]);
}

#[test]
fn a_guess_with_every_event_beats_one_with_a_gap() {
    use echelon_crdt::{Guess, Join, Snapshot};
    let guess = |guess| Snapshot { telemetry: 5, criticals: 1, guess: Some(Box::new(guess)), ..Snapshot::default() };
    let mut joined = guess(Guess { as_of: 2, has_later_fix: false, later_readings: 0 });
    joined.join(&guess(Guess::OF_ORDER));
    assert_eq!(joined, guess(Guess::OF_ORDER));
}
