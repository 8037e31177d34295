//! A device is present only if a frame reached it in the last 60 s, and its answer could have come back.

use echelon_api::Reply;
use echelon_checker::Promise::{Converged, CountedOnce, Exact};

use crate::model::{CHECK, HIDDEN, WITNESS, s};
use crate::{History, alter};

const TEAM: [&str; 2] = ["d2-s1-c1", "d2-s1-c2"];

/// Whether `ic` may show `WITNESS` as present at 93 s, as it does.
fn may_be_present(history: &History) -> bool {
    let report = history.report();
    let examples = &report.promises[&CountedOnce].examples;
    !examples.iter().any(|example| example.contains(WITNESS) && example.contains("with no answer from it"))
}

#[test]
fn an_answer_may_come_by_stages_with_no_whole_path() {
    let with_team_heard_until = |until| {
        let mut history = History::new();
        history.cut_both_ways(&[WITNESS], &TEAM, s(until)..s(95));
        history.cut_both_ways(&["ic"], &["d1", "d2"], s(10)..s(60));
        history
    };
    assert!(may_be_present(&with_team_heard_until(40)));
    assert!(!may_be_present(&with_team_heard_until(30)));
}

#[test]
fn an_answer_must_follow_a_frame_and_cross_each_link_its_own_way() {
    let cutting = |from: &[&str], to: &[&str]| {
        let mut history = History::new();
        history.cut(from, to, s(30)..s(95));
        history
    };
    assert!(may_be_present(&cutting(&["ic"], &["d1", "d2"])));
    assert!(!may_be_present(&cutting(&["d1", "d2"], &["ic"])));
    assert!(!may_be_present(&cutting(&TEAM, &[WITNESS])));
    assert!(!may_be_present(&cutting(&[WITNESS], &TEAM)));
}

#[test]
fn a_stale_roster_may_not_show_a_silent_device_as_present_either() {
    let mut history = History::new();
    alter!(history, "ic", s(180)..s(190), Roster(roster) => roster.stale = true);
    history.passes();
    alter!(history, "ic", s(180)..s(190), Roster(roster) => roster.members[0].present = true);
    history.breaks(&[CountedOnce], "with no answer from it");
}

#[test]
fn a_device_that_is_absent_at_the_check_is_only_late() {
    let mut history = History::new();
    for reply in history.replies("d1", CHECK..) {
        match reply {
            Reply::Roster(roster) => (roster.members[0].present, roster.digest) = (false, "without".into()),
            Reply::Summary(summary) => summary.present -= 1,
            _ => {}
        }
    }
    let report = history.violates(&[Converged, Exact]);
    assert!(!report.has_wrong() && report.promises[&Converged].examples[0].contains(HIDDEN), "{report}");
}

/// Bug 2113. `HIDDEN` is behind the ridge from 100 s.
#[test]
fn a_crew_on_a_shared_channel_may_carry_a_radios_answer_only_while_it_is_there() {
    let is_wrong = |crew: &str, until| {
        let mut history = History::new();
        for (at, units) in [(s(101), vec![crew.to_owned()]), (until, Vec::new())] {
            history.note(at, echelon_checker::history::Entry::Overhears { node: crate::model::HIDDEN.into(), units });
        }
        history.passes();
        alter!(history, "ic", s(183)..s(184), Roster(roster) => roster.members[0].present = true);
        history.report().has_wrong()
    };
    let verdicts = [is_wrong("d2-s1-c1", s(150)), is_wrong("d2-s1-c1", s(115)), is_wrong("d1-s1-c2", s(150))];
    assert_eq!(verdicts, [false, true, true]);
}

/// Bug 3242. The crews of `d1-s1` are behind the ridge from 100 s, and so is their team.
#[test]
fn a_team_on_a_shared_channel_may_carry_a_crews_news_only_while_it_is_there() {
    let with_channel = |team: &str, until| {
        let mut history = History::new();
        for (at, units) in [(s(101), vec![team.to_owned()]), (until, Vec::new())] {
            history.note(at, echelon_checker::history::Entry::Overhears { node: "d1-s1-c1".into(), units });
        }
        // The channel is no path, so nothing is owed by it.
        history.passes();
        alter!(history, "ic", s(183)..s(184), Roster(roster) => roster.members[0].present = true);
        history.report().has_wrong()
    };
    let verdicts = [with_channel("d2-s1", s(150)), with_channel("d2-s1", s(115)), with_channel("d1-s1", s(150))];
    assert_eq!(verdicts, [false, true, true]);
}
