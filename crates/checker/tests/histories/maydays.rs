//! A mayday is listed from when it is due until it is cleared. `WITNESS` calls at 30 s, and `HIDDEN` at 120 s.

use echelon_api::{CLEAR_KIND, Cleared, Clearing, Command, CommandKind, Emitted, Event, EventClass, Reply, Request};
use echelon_checker::Promise::{CaughtUp, Converged, Critical, TrueAge};
use echelon_checker::history::{Disk, Entry, Micros, Outcome};

use crate::model::{CHECK, HIDDEN, WITNESS, mayday_id, maydays, s, write};
use crate::{EVERY_NODE, History, alter};

const NONE: [&str; 0] = [];
const TEAM_MATE: &str = "d2-s1-c2-u1";

fn listing(lists: &[(Micros, &str, &[&str])]) -> History {
    let mut history = History::new();
    history.add(lists.iter().map(|&(at, node, callers)| maydays(at, node, callers)));
    history
}

/// `node` clears the mayday of `WITNESS` at 130 s, and no one lists it at the check.
fn cleared_on(node: &str, mut history: History) -> History {
    let request = Request::ClearMayday { id: mayday_id(WITNESS), clearing: Clearing::default(), key: None };
    let cleared = Reply::Cleared(Cleared { id: mayday_id(WITNESS), notice: None });
    history.add(write(s(130), node, request, Outcome::Reply(cleared)));
    alter!(history, EVERY_NODE, CHECK.., Maydays(list) => {
        list.maydays.retain(|mayday| mayday.device != WITNESS);
        list.total = list.maydays.len() as u64
    });
    history
}

#[test]
fn a_mayday_is_due_at_every_ancestor_and_throughout_the_strike_team() {
    for node in ["ic", "d2", "d2-s1-c1", TEAM_MATE] {
        listing(&[(s(89), node, &NONE)]).passes();
        listing(&[(s(91), node, &NONE)]).is_late(Critical, "due by 90.005 s");
    }
    listing(&[(s(91), "d2-s2-c1-u1", &NONE), (s(259), "ic", &[WITNESS])]).passes();
}

#[test]
fn a_mayday_that_is_missing_at_the_check_is_lost() {
    for node in ["d1", "d2-s1-c2", TEAM_MATE] {
        let mut history = History::new();
        alter!(history, node, CHECK.., Maydays(list) => list.maydays.clear());
        history.passes();
        alter!(history, node, CHECK.., Maydays(list) => list.total = 0);
        history.breaks(&[Critical], "ended without the mayday");
    }
}

#[test]
fn a_node_never_hides_a_mayday_that_it_had() {
    listing(&[(s(31), "d2", &[WITNESS]), (s(32), "d2", &NONE)]).breaks(&[Critical], "hid the mayday");
    listing(&[(s(31), WITNESS, &NONE)]).breaks(&[Critical], "hid the mayday");
    cleared_on("ic", listing(&[(s(31), "d2", &[WITNESS]), (s(131), "d2", &NONE)])).passes();
}

/// Bug 4201. Each read is sent 1,000 µs before its reply comes.
#[test]
fn a_list_may_lack_a_mayday_that_only_an_overlapping_read_has_shown() {
    let (first, second) = ((s(31), "d2", &[WITNESS][..]), (s(32), "d2", &[WITNESS][..]));
    listing(&[first, (s(31) + 999, "d2", &NONE), second]).passes();
    listing(&[first, (s(31) + 1_000, "d2", &NONE)]).breaks(&[Critical], "hid the mayday");
    listing(&[first, (s(31) + 999, "d2", &NONE), (s(32), "d2", &NONE)]).breaks(&[Critical], "hid the mayday");
    listing(&[first, second, (s(32) + 1, "d2", &NONE)]).breaks(&[Critical], "hid the mayday");
}

#[test]
fn a_list_is_current_after_a_start_only_with_the_maydays_that_a_child_held() {
    let mut history = listing(&[(s(35), "d2", &[WITNESS]), (s(36), "ic", &NONE)]);
    history.restart("ic", s(34), s(35), Disk::Empty);
    history.breaks(&[CaughtUp], "which d2 at 35.000 s had listed");
    alter!(history, "ic", ..CHECK, Maydays(list) => list.stale = true);
    history.passes();
}

#[test]
fn a_cleared_mayday_never_opens_again() {
    let open: &[&str] = &[WITNESS];
    cleared_on("ic", listing(&[(s(129), "d2", open), (s(131), "d2", open), (s(132), "d2", &NONE)])).passes();
    cleared_on("ic", listing(&[(s(129), "d2", open), (s(131), "d2", &NONE), (s(132), "d2", open)]))
        .breaks(&[Critical], "after its clearing");
    cleared_on("d2", listing(&[(s(131), "d2", open)])).breaks(&[Critical], "after its clearing");
    cleared_on("ic", listing(&[(s(191), "d2", open)])).is_late(Critical, "still listed");

    let mut history = cleared_on("d2", History::new());
    history.add([maydays(CHECK + s(2), TEAM_MATE, open)]);
    history.breaks(&[Critical], "after its clearing");
}

#[test]
fn a_clearing_of_unknown_outcome_holds_everywhere_or_nowhere() {
    let mut history = cleared_on("d2", History::new());
    *history.write_at(s(130)).1 = Outcome::Unknown;
    history.passes();
    history.add([maydays(CHECK + s(2), TEAM_MATE, &[WITNESS])]);
    history.breaks(&[Critical], "after its clearing");
}

#[test]
fn a_clearing_is_lost_with_a_disk_only_if_its_notice_is_too() {
    let mut history = History::new();
    let request = Request::ClearMayday { id: mayday_id(WITNESS), clearing: Clearing::default(), key: None };
    let cleared = Reply::Cleared(Cleared { id: mayday_id(WITNESS), notice: Some("notice".to_owned()) });
    history.add(write(s(130), "d2", request, Outcome::Reply(cleared)));
    history.restart("d2", s(131), s(132), Disk::Empty);
    let complaints = |history: &History| history.report().promises[&Critical].examples.join("; ");
    assert!(!complaints(&history).contains("after its clearing"));
    alter!(history, "d2", CHECK.., Commands(list) => {
        let (id, issuer, target) = ("notice".to_owned(), "d2".to_owned(), WITNESS.to_owned());
        list.commands.push(Command { id, issuer, target, kind: CommandKind::Notice, ..list.commands[0].clone() })
    });
    assert!(complaints(&history).contains("after its clearing"));
}

#[test]
fn a_current_list_ends_with_no_mayday_of_another_team() {
    let mut history = History::new();
    history.add([maydays(CHECK + s(2), "d2-s2-c1-u1", &[WITNESS])]);
    history.breaks(&[Converged], "of a device outside d2-s2");
}

#[test]
fn a_devices_own_clearing_may_be_an_event() {
    let mut history = cleared_on(WITNESS, History::new());
    alter!(history, EVERY_NODE, CHECK.., Events(page) => {
        let mayday = page.events.iter().find(|event| event.origin == WITNESS && event.class == EventClass::Critical);
        let (kind, text) = (Some(CLEAR_KIND.to_owned()), Some("It is over".to_owned()));
        page.events.extend(mayday.cloned().map(|mayday| Event { first: 2, last: 2, kind, text, ..mayday }))
    });
    alter!(history, EVERY_NODE, CHECK.., Summary(summary) => {
        summary.events += u64::from(summary.unit == "ic" || WITNESS.starts_with(&summary.unit))
    });
    history.passes();
}

#[test]
fn a_listed_mayday_is_one_that_was_sent_and_no_fresher() {
    listing(&[(s(119), "ic", &[WITNESS, HIDDEN])]).breaks(&[Critical], "that no one sent");
    listing(&[(s(119), "ic", &[WITNESS, WITNESS])]).breaks(&[Critical], "twice");
    let aged = |age_ms| {
        let mut history = listing(&[(s(40), "ic", &[WITNESS])]);
        alter!(history, "ic", ..CHECK, Maydays(list) => list.maydays[0].age_ms = Some(age_ms));
        history
    };
    aged(10_000).passes();
    aged(9_900).breaks(&[TrueAge], "as 9900 ms old");
}

#[test]
fn a_team_mate_ends_with_the_callers_newest_position() {
    let off_by = |degrees| {
        let mut history = History::new();
        alter!(history, TEAM_MATE, CHECK.., Maydays(list) => list.maydays[0].last_position.as_mut().unwrap().lat -= degrees);
        history
    };
    off_by(0.00005).passes();
    off_by(0.001).breaks(&[Critical], "but the newest is");
}

/// How many of two maydays of `WITNESS` are overdue in a list of `d2` at 100 s, if its disk is full from 29 s.
fn lacked_with_full_disk(callers: &[&str], until: Option<Micros>) -> usize {
    lacked_in(listing(&[(s(100), "d2", callers)]), until)
}

fn lacked_in(mut history: History, until: Option<Micros>) -> usize {
    let request = history.write_at(s(30)).0.clone();
    let second = Emitted { id: "second".into(), log: "Critical".into(), number: 2, ignored: Vec::new() };
    history.add(write(s(31), WITNESS, request, Outcome::Reply(Reply::Emitted(second))));
    history.note(s(29), Entry::DiskFull { node: "d2".into(), full: true });
    until.into_iter().for_each(|at| history.note(at, Entry::DiskFull { node: "d2".into(), full: false }));
    history.0.retain(|record| record.at_us <= s(100));
    history.report().promises[&Critical].examples.iter().filter(|example| example.contains("lacked the mayday")).count()
}

#[test]
fn a_unit_with_a_full_disk_must_list_one_mayday_of_each_caller() {
    assert_eq!([&NONE[..], &[WITNESS]].map(|callers| lacked_with_full_disk(callers, None)), [2, 0]);
}

#[test]
fn a_full_disk_excuses_a_mayday_only_until_it_has_had_room_for_a_minute() {
    assert_eq!([39, 41].map(|until| lacked_with_full_disk(&[WITNESS], Some(s(until)))), [1, 0]);
}

#[test]
fn only_what_has_yet_to_arrive_at_the_check_may_still_settle() {
    let mut history = History::new();
    alter!(history, "d2", CHECK.., Maydays(list) => (list.maydays, list.total) = (Vec::new(), 0));
    assert!(history.report().has_wrong() && !history.report().has_lasting_wrong());
    history.add([maydays(s(31), "d2", &[WITNESS])]);
    assert!(history.report().has_lasting_wrong(), "it hid one that it had listed");

    for (node, is_lasting) in [(TEAM_MATE, false), ("d2", true)] {
        let mut history = cleared_on("d2", History::new());
        history.add([maydays(CHECK + s(2), node, &[WITNESS])]);
        assert_eq!((history.report().has_wrong(), history.report().has_lasting_wrong()), (true, is_lasting), "{node}");
    }
}

#[test]
fn a_mayday_that_its_device_has_lost_is_not_owed_once_a_full_disk_has_room() {
    let mut history = listing(&[(s(100), "d2", &[WITNESS])]);
    history.restart(WITNESS, s(33), s(34), Disk::Empty);
    assert_eq!(lacked_in(history, Some(s(39))), 0);
}

#[test]
fn a_name_is_due_a_minute_after_its_code_was_shown() {
    let coded_until = |at| {
        let mut history = listing(&[(s(40), "d2", &[WITNESS]), (at, "d2", &[WITNESS])]);
        alter!(history, "d2", ..=at, Maydays(list) => {
            list.maydays[0].device = mayday_id(WITNESS).split('.').next().unwrap().to_owned()
        });
        history
    };
    coded_until(s(99)).passes();
    coded_until(s(102)).is_late(Converged, "had only the code");
}

#[test]
fn a_caller_goes_by_its_name_or_by_the_code_that_begins_the_id() {
    let named = |name: &str| {
        let mut history = listing(&[(s(40), "ic", &[WITNESS])]);
        alter!(history, "ic", ..CHECK, Maydays(list) => list.maydays[0].device = name.to_owned());
        history
    };
    named(mayday_id(WITNESS).split('.').next().unwrap()).passes();
    named("d2-s1-c1-x7").breaks(&[Critical], "that no one sent");
    named(TEAM_MATE).breaks(&[Critical], "that no one sent");

    let mut history = History::new();
    alter!(history, "ic", CHECK.., Maydays(list) => {
        let mayday = &mut list.maydays[0];
        mayday.device = mayday.id.split('.').next().unwrap().to_owned()
    });
    history.breaks(&[Converged], "only the code");
}

/// Devices report for the last time at 250 s.
#[test]
fn a_caller_s_last_position_is_due_a_minute_after_it_has_fallen_quiet() {
    for node in ["d2-s1-c1", TEAM_MATE] {
        let at_an_earlier_place = |at| {
            let mut history = listing(&[(at, node, &[WITNESS])]);
            alter!(history, node, at..=at, Maydays(list) => list.maydays[0].last_position.as_mut().unwrap().lat -= 0.001);
            history
        };
        listing(&[(s(315), node, &[WITNESS])]).passes();
        at_an_earlier_place(s(305)).passes();
        at_an_earlier_place(s(315)).is_late(Critical, "a later position was due by 310");
    }
}
