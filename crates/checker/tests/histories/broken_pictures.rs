use echelon_api::{Member, NodeState, Reply, Request};
use echelon_checker::Promise::*;
use echelon_checker::history::{Disk, Entry, Outcome, Phase};

use crate::model::{CHECK, HIDDEN, MOVER, read, s, write};
use crate::{EVERY_NODE, History, alter};

#[test]
fn a_device_listed_twice() {
    let mut history = History::new();
    let in_old_crew = |member: &Member| Member { crew: "d2-s1-c1".into(), ..member.clone() };
    alter!(history, "ic", ..s(100), Roster(roster) => {
        roster.members.extend(roster.members.iter().find(|member| member.device == MOVER).map(in_old_crew))
    });
    history.breaks(&[CountedOnce], "listed d2-s1-c1-u2 twice");
}

#[test]
fn a_device_counted_twice() {
    let mut history = History::new();
    alter!(history, "d2", ..s(100), Summary(summary) => summary.devices += 1);
    history.breaks(&[CountedOnce], "counted 9 devices");
}

#[test]
fn a_movers_events_counted_twice() {
    let mut history = History::new();
    alter!(history, "d2", ..s(100), Summary(summary) => summary.events += 13);
    history.breaks(&[CountedOnce], "had been sent");
}

#[test]
fn a_mover_kept_in_its_old_crew() {
    let mut history = History::new();
    alter!(history, "ic", s(180)..s(190), Roster(roster) => {
        roster.members.iter_mut().find(|member| member.device == MOVER).unwrap().crew = "d2-s1-c1".into()
    });
    history.is_late(CountedOnce, "not where it was");
}

#[test]
fn a_silent_device_shown_as_present() {
    let mut history = History::new();
    alter!(history, "ic", s(180)..s(190), Roster(roster) => roster.members[0].present = true);
    history.breaks(&[CountedOnce], "with no answer from it");
}

#[test]
fn a_reachable_device_shown_as_not_present() {
    let mut history = History::new();
    alter!(history, "ic", ..s(100), Roster(roster) => roster.members[0].present = false);
    history.is_late(CountedOnce, "after 60 s with a path");
}

#[test]
fn a_silent_device_dropped_from_the_roster() {
    let mut history = History::new();
    alter!(history, "ic", s(180)..s(190), Roster(roster) => roster.members.retain(|member| member.device != HIDDEN));
    history.breaks(&[CountedOnce], "left out d1-s1-c1-u1");
}

#[test]
fn a_wrong_sum_on_which_all_agree() {
    let mut history = History::new();
    alter!(history, EVERY_NODE, CHECK.., Summary(summary) => summary.readings.get_mut("wind_kph").unwrap().sum += 0.1);
    history.breaks(&[Exact], "wind_kph");
}

#[test]
fn a_wrong_tally_of_events() {
    let mut history = History::new();
    alter!(history, HIDDEN, CHECK.., Summary(summary) => summary.events -= 1);
    history.breaks(&[Exact], "events, where");
}

#[test]
fn a_roster_with_old_capabilities() {
    let mut history = History::new();
    alter!(history, "d1", CHECK.., Roster(roster) => roster.members[0].capabilities.clear());
    history.breaks(&[Converged], "where the truth is d1-s1-c1-u1 in d1-s1-c1, present, with {\"pump_lpm\": 15}");
}

#[test]
fn a_summary_that_counts_capabilities_which_their_device_has_cause_to_doubt() {
    let mut history = History::new();
    history.read_again(HIDDEN, CHECK, |reply| matches!(reply, echelon_api::Reply::Status(_)));
    alter!(history, HIDDEN, CHECK.., Status(status) => status.maybe_capabilities = Some(Default::default()));
    history.passes();
    history.restart(HIDDEN, s(1), s(2), Disk::Empty);
    assert_eq!(history.report().promises[&Exact].violations, 0, "it never set those");
    let none = echelon_api::Capabilities::default;
    history.add(write(s(1) / 2, HIDDEN, Request::SetCapabilities(none()), Outcome::Reply(Reply::Capabilities(none()))));
    history.breaks(&[Exact], "the capabilities");
}

#[test]
fn a_mark_of_off_shift_that_is_invented_or_lost() {
    let mut history = History::new();
    alter!(history, "ic", ..CHECK, Roster(roster) => roster.members[0].off_shift = true);
    history.breaks(&[Converged], "which it had never set");

    let (mut history, off) = (History::new(), echelon_api::Duty { on: false });
    history.add(write(s(5), HIDDEN, Request::SetDuty(off), Outcome::Reply(Reply::Duty(off))));
    history.breaks(&[Converged], "present, off shift");
}

#[test]
fn digests_that_differ() {
    let mut history = History::new();
    alter!(history, HIDDEN, CHECK.., Summary(summary) => summary.commands_digest.push('x'));
    history.breaks(&[Converged], "commands digest");
}

#[test]
fn a_digest_that_covers_nothing() {
    let mut history = History::new();
    alter!(history, EVERY_NODE, CHECK.., Summary(summary) => summary.commands_digest.clear());
    history.breaks(&[Converged], "which differs");
}

#[test]
fn a_position_that_looks_too_fresh() {
    let mut history = History::new();
    alter!(history, "ic", ..s(100), Positions(positions) => *positions.features[0].properties.age_ms.as_mut().unwrap() -= 10);
    history.breaks(&[TrueAge], "dates from 90.155 s");
}

#[test]
fn a_summary_that_looks_too_fresh() {
    let mut history = History::new();
    alter!(history, "ic", s(180)..s(190), Summary(summary) => summary.age_ms = Some(500));
    history.breaks(&[TrueAge], "no news of it after 100.000 s");
}

#[test]
fn a_summary_older_than_it_says() {
    let mut history = History::new();
    alter!(history, "ic", s(203)..s(204), Summary(summary) => if summary.unit == "d2" { summary.events -= 1 });
    history.breaks(&[TrueAge], "the unit itself had");
    history.restart("d2", s(203) - 250_000, s(203) - 200_000, Disk::Old { as_of_us: s(190) });
    history.passes();
}

/// Bug 3241. A device left `d2-s1` at 70 s, and has sent 40 events by 202 s.
#[test]
fn a_tally_that_falls_because_a_leaver_was_still_counted_is_only_late() {
    let is_wrong = |unit: &str, more_devices: u64, more_events: u64| {
        let mut history = History::new();
        for (node, at, more) in [(unit, s(200), 0), (unit, s(202), 1), ("ic", s(204), 0)] {
            history.read_again(node, at, |reply| matches!(reply, echelon_api::Reply::Summary(_)));
            alter!(history, node, at..=at, Summary(summary) => {
                (summary.unit, summary.age_ms) = (unit.into(), Some(0));
                (summary.devices, summary.events) = (3 + more * more_devices, 100 + more * more_events);
            });
        }
        let examples = history.report().promises[&TrueAge].examples.clone();
        !examples.iter().find(|it| it.contains("the unit itself had")).unwrap().starts_with("late: ")
    };
    assert!(!is_wrong("d2-s1", 1, 40));
    assert!(is_wrong("d2-s1", 0, 40) && is_wrong("d2-s1", 1, 41) && is_wrong("d1-s2", 1, 1));
}

#[test]
fn a_silence_that_looks_too_short() {
    let mut history = History::new();
    alter!(history, "ic", s(180)..s(190), Summary(summary) => summary.oldest_ms = Some(500));
    history.breaks(&[TrueAge], "no news of d1-s1-c1-u1");
}

#[test]
fn a_position_still_rounded_at_the_check() {
    let mut history = History::new();
    alter!(history, "ic", CHECK.., Positions(positions) => positions.features[0].geometry.coordinates[1] += 0.00002);
    history.breaks(&[Telemetry], "but the newest is");
}

#[test]
fn a_node_still_catching_up_at_the_check() {
    let mut history = History::new();
    alter!(history, "d1", CHECK.., Status(status) => status.state = NodeState::CatchingUp);
    history.breaks(&[CaughtUp], "still catching up");
}

#[test]
fn a_list_given_as_current_before_the_commands_are_back() {
    let mut history = History::new();
    history.restart("d2-s1", s(120), s(121), Disk::Empty);
    let empty = echelon_api::Commands {
        unit: "d2-s1".into(),
        commands: Vec::new(),
        unordered: Vec::new(),
        partial: None,
        stale: false,
        unheard: Vec::new(),
        doubts: Vec::new(),
    };
    history.add([read(s(122), "d2-s1", Request::Commands(Default::default()), Reply::Commands(empty))]);
    history.breaks(&[CaughtUp], "as current without command o1");
}

#[test]
fn a_node_that_does_not_answer_at_the_check() {
    let mut history = History::new();
    history.0.retain(|record| !matches!(&record.entry, Entry::Read { node, .. } if node == "d1-s2"));
    history
        .breaks(&[Converged], "d1-s2 did not give its status, roster, positions, summary, commands, maydays, events");
}

#[test]
fn a_history_that_stops_early() {
    let mut history = History::new();
    let check = history.0.iter().position(|record| record.entry == Entry::Phase(Phase::Check)).unwrap();
    history.0.truncate(check);
    history.breaks(&[Converged], "ends before the check");
}
