//! A roll call that looks complete when it is not: past a ridge, or for want of a name that was revoked.

use echelon_api::EntryType::Applied;
use echelon_api::{
    Answer, Command, CommandState, Doubt, InboxEntry, Partial, Released, Reply, Request, Revocation, Revoked, RollCall,
};
use echelon_checker::Promise::{Converged, TrueAcknowledgments};
use echelon_checker::history::{Disk, Entry, Micros, Outcome, Record};

use crate::model::{CHECK, HIDDEN, MOVER, WITNESS, entry, s, write};
use crate::roll_calls::roll_call;
use crate::{History, alter};

const TEAM: [&str; 4] = [HIDDEN, "d1-s1-c1-u2", "d1-s1-c2-u1", "d1-s1-c2-u2"];

fn changed(mut record: Record, change: impl FnOnce(&mut RollCall)) -> Record {
    let Entry::Read { outcome: Outcome::Reply(Reply::RollCall(roll)), .. } = &mut record.entry else { unreachable!() };
    change(roll);
    record
}

fn says(history: &History, words: &str) -> bool {
    history.report().promises[&TrueAcknowledgments].examples.iter().any(|example| example.contains(words))
}

fn revocation(at: Micros, device: &str) -> [Record; 2] {
    let request = Request::Revoke { revocation: Revocation { device: device.into() }, key: None };
    write(at, "ic", request, Outcome::Reply(Reply::Revoked(Revoked { device: device.into(), only_here: false })))
}

fn released(device: &str) -> Released {
    Released { device: device.into(), had_order: false, reply: None, had_cancellation: false, was_outside: false }
}

fn doubting_mover(record: Record) -> Record {
    changed(record, |roll| roll.maybe_left = vec![MOVER.into()])
}

/// `ic` evacuates the crew that `MOVER` leaves at 70 s.
fn movers_crew(issued: Micros) -> (History, Command) {
    let mut history = History::new();
    let command = history.issue(issued, &entry(Applied, "x"), "d2-s1-c1", 3600);
    (history, command)
}

/// `ic` evacuates the team that is behind the ridge.
fn evacuation() -> (History, Command) {
    let mut history = History::new();
    let command = history.issue(s(110), &entry(Applied, "x"), "d1-s1", 3600);
    (history, command)
}

#[test]
fn a_roll_call_is_partial_once_a_unit_of_its_target_has_long_been_out_of_reach() {
    for (at, partial, is_wrong) in
        [(s(170), None, false), (s(180), None, true), (s(180), Some(Partial::default()), false)]
    {
        let (mut history, command) = evacuation();
        history.add([changed(roll_call(at, "ic", &command, [&[], &TEAM, &[]]), |roll| roll.partial = partial)]);
        assert_eq!(says(&history, "passed for whole, with no word of d1-s1 since"), is_wrong, "at {at}");
    }
}

#[test]
fn a_revoked_target_is_released_and_no_one_else_is() {
    let with = |is_revoked: bool, left: &[&str]| {
        let (mut history, command) = evacuation();
        history.add([roll_call(s(112), "ic", &command, [&[], &TEAM, &[]])]);
        history.add(revocation(s(115), HIDDEN).into_iter().filter(|_| is_revoked));
        let later = roll_call(s(116), "ic", &command, [&[], &TEAM[1..], left]);
        let later = changed(later, |roll| roll.partial = Some(Partial::default()));
        history.add([changed(later, |roll| roll.released = left.iter().copied().map(released).collect())]);
        history
    };
    assert!(!says(&with(true, &[HIDDEN]), "ic at 116"));
    assert!(says(&with(true, &[]), "having named it before"));
    assert!(says(&with(false, &[HIDDEN]), "which no one had revoked"));
}

#[test]
fn only_one_that_has_moved_may_be_in_doubt() {
    for (name, is_wrong) in [(MOVER, false), (WITNESS, true)] {
        let (mut history, command) = movers_crew(s(75));
        let pending = Vec::from_iter([WITNESS].into_iter().filter(|&other| other != name));
        history.add([changed(roll_call(s(80), "ic", &command, [&[], &pending, &[]]), |roll| {
            roll.maybe_left = vec![name.into()]
        })]);
        assert_eq!(says(&history, "had no cause to doubt"), is_wrong, "{name}");
    }
}

#[test]
fn a_copy_that_has_long_lacked_a_receipt_is_partial() {
    for (partial, is_wrong) in [(None, true), (Some(Partial::default()), false)] {
        let mut history = History::new();
        let order = InboxEntry { issuer: "d2".into(), ..entry(Applied, "x") };
        let command = history.issue(s(210), &order, WITNESS, 3600);
        history.deliver(WITNESS, s(211), order);
        history.add([s(212), CHECK + s(1)].map(|at| roll_call(at, "d2", &command, [&[WITNESS], &[], &[]])));
        history.add([changed(roll_call(CHECK + s(1), "ic", &command, [&[], &[WITNESS], &[]]), |roll| {
            roll.partial = partial
        })]);
        assert_eq!(says(&history, "passed for whole without the receipt"), is_wrong);
    }
}

#[test]
fn a_target_that_was_in_doubt_stays_in_some_list() {
    for (issued, left, has_restarted, is_wrong) in
        [(69, &[][..], false, true), (69, &[MOVER], false, false), (69, &[], true, false), (75, &[], false, false)]
    {
        let (mut history, command) = movers_crew(s(issued));
        history.add([doubting_mover(roll_call(s(80), "ic", &command, [&[], &[WITNESS], &[]]))]);
        if has_restarted {
            history.restart("ic", s(81), s(82), Disk::Empty);
        }
        history.add([roll_call(s(85), "ic", &command, [&[], &[WITNESS], left])]);
        assert_eq!(says(&history, "having had it in doubt"), is_wrong);
    }
}

#[test]
fn a_receipt_comes_into_doubt_only_with_its_radio() {
    for is_changed in [false, true] {
        let (mut history, command) = movers_crew(s(75));
        history.add([roll_call(s(80), "ic", &command, [&[MOVER], &[WITNESS], &[]])]);
        history.add(revocation(s(82), MOVER).into_iter().filter(|_| is_changed));
        history.add([doubting_mover(roll_call(s(85), "ic", &command, [&[], &[WITNESS], &[]]))]);
        assert_eq!(says(&history, "had named as applied, and now doubted"), !is_changed);
    }
}

#[test]
fn no_one_gets_out_of_a_cancellation_by_way_of_a_doubt() {
    let pending = |names| move |command: &Command, at| roll_call(at, "ic", command, [&[], names, &[]]);
    let (awaited, dropped) = (pending(&[WITNESS, MOVER]), pending(&[WITNESS]));
    for (was_pending, is_pending) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut history, command) = movers_crew(s(75));
        let cancelled = Command { state: CommandState::Cancelled, ..command.clone() };
        let request = Request::Cancel { id: "x".into(), key: None };
        history.note(s(81), Entry::Paused { node: MOVER.into() });
        history.add(write(s(84), "ic", request, Outcome::Reply(Reply::Cancelled(cancelled.clone()))));
        history.note(s(86), Entry::Resumed { node: MOVER.into() });
        history.add([if was_pending { awaited(&command, s(80)) } else { doubting_mover(dropped(&command, s(80))) }]);
        history.add([match (was_pending, is_pending) {
            (_, true) => awaited(&cancelled, s(85)),
            (true, false) => doubting_mover(dropped(&cancelled, s(85))),
            (false, false) => dropped(&cancelled, s(85)),
        }]);
        assert_eq!(says(&history, "can't have said that it has that"), !is_pending, "{was_pending}");
    }
}

#[test]
fn nodes_agree_on_who_is_in_doubt_and_who_is_released() {
    let changes: [fn(&mut RollCall); 2] =
        [|roll| roll.maybe_left = vec![MOVER.into()], |roll| roll.released = vec![released(WITNESS)]];
    for (change, on_both) in changes.into_iter().flat_map(|change| [(change, false), (change, true)]) {
        let (mut history, command) = movers_crew(s(95));
        let on = |node| roll_call(CHECK + s(1), node, &command, [&[], &[], &[WITNESS]]);
        history.add([changed(on("ic"), change), if on_both { changed(on("d2"), change) } else { on("d2") }]);
        let examples = history.report().promises[&Converged].examples.join("\n");
        assert_eq!(examples.contains("in doubt and released, but"), !on_both, "{examples}");
    }
}

#[test]
fn no_node_keeps_a_doubt_to_itself_even_after_a_restart_or_a_move_close_to_the_issue() {
    let cases = [
        (95, Some(("ic", 240))),
        (95, None),
        (75, None),
        (69, Some(("ic", 240))),
        (95, Some(("ic", 2))),
        (95, Some(("ic", 72))),
        (95, Some(("ic", 93))),
        (95, Some((MOVER, 240))),
    ];
    for (issued, restart) in cases {
        let (mut history, command) = movers_crew(s(issued));
        if let Some((node, at)) = restart {
            history.restart(node, s(at), s(at + 1), Disk::Kept);
        }
        let on = |node| roll_call(CHECK + s(1), node, &command, [&[], &[WITNESS], &[]]);
        history.add([doubting_mover(on("ic")), on("d2")]);
        let examples = history.report().promises[&Converged].examples.join("\n");
        assert!(examples.contains("in doubt and released, but"), "{examples}");
    }
}

#[test]
fn the_row_of_one_who_is_released_says_what_the_lists_do() {
    // `WITNESS` has applied `o1`, and accepted it.
    let with = |had_order, reply| {
        let mut history = History::new();
        history.add(revocation(s(199), WITNESS));
        alter!(history, "ic", s(200)..s(201), RollCall(roll) => if roll.command.id == "o1" {
            roll.released = vec![Released { had_order, reply, ..released(WITNESS) }]
        });
        says(&history, "contradicted its lists")
    };
    assert!(!with(true, Some(Answer::Accepted)));
    assert!(with(false, Some(Answer::Accepted)) && with(true, None) && with(true, Some(Answer::Unable)));
}

#[test]
fn a_doubt_can_have_ended_before_a_cancellation_only_if_the_device_had_left_long_before() {
    for (issued, is_wrong) in [(89, true), (92, false)] {
        let (mut history, command) = movers_crew(s(issued));
        let cancelled = Command { state: CommandState::Cancelled, ..command.clone() };
        let request = Request::Cancel { id: "x".into(), key: None };
        history.note(s(94), Entry::Paused { node: MOVER.into() });
        history.add(write(s(97), "ic", request, Outcome::Reply(Reply::Cancelled(cancelled.clone()))));
        history.note(s(99), Entry::Resumed { node: MOVER.into() });
        history.add([doubting_mover(roll_call(s(93), "ic", &command, [&[], &[WITNESS], &[]]))]);
        history.add([roll_call(s(98), "ic", &cancelled, [&[], &[WITNESS], &[]])]);
        assert_eq!(says(&history, "can't have said that it has that"), is_wrong, "{issued}");
    }
}

#[test]
fn to_await_one_that_had_long_left_is_wrong_whatever_the_roll_call_doubts() {
    for doubted in [WITNESS, MOVER] {
        let (mut history, command) = movers_crew(s(140));
        history.add([changed(roll_call(s(141), "ic", &command, [&[], &[WITNESS, MOVER], &[]]), |roll| {
            roll.command.doubts.push(Doubt::new("maybe_moved", "It may have left.").about([doubted.to_owned()]))
        })]);
        let report = history.report();
        let found = report.promises[&TrueAcknowledgments].examples.iter().find(|it| it.contains("which was no target"));
        assert!(!found.unwrap().starts_with("late:"));
    }
}
