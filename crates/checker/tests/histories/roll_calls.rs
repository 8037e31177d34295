//! Who has left, and who has yet to save a cancellation.

use echelon_api::EntryType::Applied;
use echelon_api::{Command, CommandState, InboxEntry, Placement, Reply, Request, RollCall, RollCallQuery};
use echelon_checker::Promise::{Converged, TrueAcknowledgments};
use echelon_checker::history::{Disk, Entry, Micros, Outcome, Record};

use crate::model::{CHECK, MOVER, WITNESS, entry, inbox_page, read, s};
use crate::{EVERY_NODE, History, alter, with_inbox};

/// Those who stay in `d2-s1`.
const TEAM: [&str; 3] = [WITNESS, "d2-s1-c2-u1", "d2-s1-c2-u2"];
const JUST_BEFORE_THE_MOVE: Micros = s(70) - 100_000;

pub fn roll_call(at: Micros, node: &str, command: &Command, [applied, pending, left]: [&[&str]; 3]) -> Record {
    let names = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect::<Vec<_>>();
    let only_pending = pending.iter().filter(|name| !applied.contains(name)).count();
    let roll = RollCall {
        safe: None,
        accounted: None,
        not_safe: None,
        safe_answers: None,
        targets_age_ms: None,
        released: Vec::new(),
        shown_unsaved: Vec::new(),
        moving: Vec::new(),
        maybe_left: Vec::new(),
        maybe_targets: Vec::new(),
        partial: None,
        command: command.clone(),
        targets: (applied.len() + only_pending + left.len()) as u64,
        applied: applied.len() as u64,
        accepted: 0,
        unable: Vec::new(),
        pending: names(pending),
        left: names(left),
        applied_names: Some(names(applied)),
        accepted_names: Some(Vec::new()),
        last_seen: None,
        via: Default::default(),
        next: String::new(),
        stale: false,
        unheard: Vec::new(),
        outside: None,
        outside_age_ms: None,
        outside_names: None,
        reasons: Default::default(),
        off_shift: Vec::new(),
    };
    read(at, node, Request::RollCall { id: command.id.clone(), query: RollCallQuery::default() }, Reply::RollCall(roll))
}

/// `ic` evacuates `d2-s1`, and `MOVER` never gets that. At the check `ic` names these as left.
fn evacuation(issued: Micros, left: &[&str]) -> (History, Command) {
    let mut history = History::new();
    let command = history.issue(issued, &entry(Applied, "x"), "d2-s1", 3600);
    TEAM.iter().for_each(|device| history.deliver(device, issued + 300_000, entry(Applied, "x")));
    let is_about = |name: &str| ["ic", "d2"].contains(&name) || (name.starts_with("d2-s1") && name != MOVER);
    for record in &mut history.0 {
        if let Entry::Read { node, outcome: Outcome::Reply(Reply::Commands(list)), .. } = &mut record.entry {
            list.commands.extend(is_about(node).then(|| command.clone()));
        }
    }
    alter!(history, EVERY_NODE, CHECK.., Summary(summary) => {
        summary.commands_digest.extend(["ic", "d2", "d2-s1"].contains(&summary.unit.as_str()).then_some('x'))
    });
    history.add([roll_call(CHECK + s(1), "ic", &command, [&TEAM, &[], left])]);
    (history, command)
}

#[test]
fn a_target_that_moved_away_is_left_even_after_the_issuer_loses_its_disk() {
    for (left, is_right) in [(&[MOVER][..], true), (&[], false)] {
        let (mut history, _) = evacuation(JUST_BEFORE_THE_MOVE, left);
        history.restart("ic", s(240), s(241), Disk::Empty);
        if is_right { history.passes() } else { history.breaks(&[Converged], "as applied or left") }
    }
}

#[test]
fn a_device_that_moved_away_long_before_is_not_listed() {
    evacuation(s(140), &[]).0.passes();
    evacuation(s(140), &[MOVER]).0.breaks(&[TrueAcknowledgments], "which was no target");
    // The issuer need not have heard yet.
    evacuation(s(75), &[MOVER]).0.passes();
}

#[test]
fn a_target_never_vanishes_from_a_roll_call_and_only_one_that_moved_is_left() {
    let (mut history, command) = evacuation(JUST_BEFORE_THE_MOVE, &[MOVER]);
    history.add([roll_call(s(71), "ic", &command, [&TEAM, &[MOVER], &[]])]);
    history.passes();
    history.add([roll_call(s(72), "ic", &command, [&TEAM, &[], &[]])]);
    history.breaks(&[TrueAcknowledgments], "having named it before");

    let (mut history, command) = evacuation(JUST_BEFORE_THE_MOVE, &[MOVER]);
    history.add([roll_call(s(71), "ic", &command, [&TEAM[1..], &[], &[MOVER, WITNESS]])]);
    history.breaks(&[TrueAcknowledgments], "d2-s1-c1-u1 [0, 0, 1] times");
}

#[test]
fn a_name_may_drop_out_only_if_it_was_stale_and_the_device_need_not_yet_have_been_a_target() {
    let named_and_dropped = |history: &mut History, command: &Command, at, stale| {
        let mut naming = roll_call(at, "ic", command, [&TEAM, &[MOVER], &[]]);
        if let Entry::Read { outcome: Outcome::Reply(Reply::RollCall(roll)), .. } = &mut naming.entry {
            roll.stale = stale;
        }
        history.add([naming]);
        history.add([roll_call(at + s(65), "ic", command, [&TEAM, &[], &[]])]);
        let report = history.report();
        report.promises[&TrueAcknowledgments]
            .examples
            .iter()
            .any(|example| example.starts_with("ic at 145.") && example.contains("having named it before"))
    };
    // It left just before the issue, and comes back before the first read, too late for the second, or after it.
    for (returns_at, stale, is_wrong) in
        [(s(76), true, true), (s(144), true, false), (s(154), true, false), (s(154), false, true)]
    {
        let (mut history, command) = evacuation(s(75), &[]);
        let placement = Placement { crew: "d2-s1-c1".into() };
        let reply = Outcome::Reply(Reply::Placed(placement.clone()));
        history.add(crate::model::write(returns_at, MOVER, Request::Place(placement), reply));
        assert_eq!(named_and_dropped(&mut history, &command, s(80), stale), is_wrong);
    }
    // It leaves at 70 s, just after the call has returned or while that is still under way.
    for (returned_at, stale, is_wrong) in [(s(69), true, true), (s(71), true, false), (s(71), false, true)] {
        let (mut history, command) = evacuation(s(68), &[MOVER]);
        let is_the_reply = |entry: &Entry| matches!(entry, Entry::Return { outcome: Outcome::Reply(Reply::Issued(issued)), .. } if issued.id == "x");
        history.0.iter_mut().filter(|record| is_the_reply(&record.entry)).for_each(|record| record.at_us = returned_at);
        assert_eq!(named_and_dropped(&mut history, &command, s(80), stale), is_wrong);
    }
}

#[test]
fn nodes_agree_on_who_left() {
    let with_division = |left| {
        let (mut history, command) = evacuation(JUST_BEFORE_THE_MOVE, &[MOVER]);
        history.add([roll_call(CHECK + s(1), "d2", &command, [&TEAM, &[], left])]);
        history
    };
    with_division(&[MOVER]).passes();
    let (mut history, command) = evacuation(JUST_BEFORE_THE_MOVE, &[MOVER]);
    history.add([roll_call(CHECK + s(1), "d2-s1", &command, [&TEAM, &[], &[]])]);
    history.passes();
    with_division(&[]).breaks(&[Converged], "had d2-s1-c1-u2 [0, 0, 0, 0, 0] times");
}

/// `o3`, which is cancelled at 55 s, has these pending at `at`. `WITNESS` saves the cancellation at 60 s.
fn cancellation(at: Micros, pending: &[&str]) -> History {
    let mut history = with_inbox(WITNESS, |inbox| inbox[3].0 = s(60));
    history.add([inbox_page(s(59), WITNESS, false, Vec::new())]);
    with_cancelled_roll_call(history, at, pending)
}

fn with_cancelled_roll_call(mut history: History, at: Micros, pending: &[&str]) -> History {
    let shown = history.replies("ic", s(50)..s(51)).into_iter().rev().find_map(|reply| match reply {
        Reply::RollCall(roll) => Some(roll.clone()),
        _ => None,
    });
    let RollCall { command, applied_names: Some(applied), .. } = shown.unwrap() else { unreachable!() };
    let applied: Vec<_> = applied.iter().map(String::as_str).collect();
    history.add([roll_call(
        at,
        "ic",
        &Command { state: CommandState::Cancelled, ..command },
        [&applied, pending, &[]],
    )]);
    history
}

#[test]
fn a_cancellation_is_pending_until_the_device_has_saved_it_and_no_longer() {
    cancellation(s(57), &[WITNESS]).passes();
    cancellation(s(57), &[]).breaks(&[TrueAcknowledgments], "had shown the command and not its end");
    cancellation(CHECK + s(1), &[]).passes();
    cancellation(CHECK + s(1), &[WITNESS]).breaks(&[Converged], "pending its cancellation, at the check");
}

#[test]
fn only_a_disk_that_is_lost_after_a_cancellation_excuses_confirming_it_unshown() {
    let is_flagged = |killed| {
        let mut history = with_cancelled_roll_call(with_inbox(WITNESS, |inbox| _ = inbox.remove(3)), s(62), &[]);
        history.restart(WITNESS, killed, s(57), Disk::Empty);
        let examples = &history.report().promises[&TrueAcknowledgments].examples;
        examples.iter().any(|example| example.contains("had shown the command and not its end"))
    };
    assert!(is_flagged(s(54)));
    assert!(!is_flagged(s(56)));
}

#[test]
fn a_cancellation_is_pending_for_a_target_that_is_cut_off_without_the_command() {
    let with_pending = |pending| {
        let mut history = History::new();
        let command = history.issue(s(110), &entry(Applied, "x"), "d1-s1-c1-u1", 3600);
        let command = Command { state: CommandState::Cancelled, ..command };
        let request = Request::Cancel { id: "x".into(), key: None };
        history.add(crate::model::write(s(111), "ic", request, Outcome::Reply(Reply::Cancelled(command.clone()))));
        history.add([roll_call(s(112), "ic", &command, [&[], pending, &[]])]);
        history
    };
    with_pending(&["d1-s1-c1-u1"]).passes();
    with_pending(&[]).breaks(&[TrueAcknowledgments], "can't have said");
}

#[test]
fn a_past_visitor_from_another_division_is_a_target_only_if_its_hosts_news_can_have_been_held_up() {
    const HOST: &str = "d1-s2-c1";
    for is_held_up in [false, true] {
        let mut history = History::new();
        for (at, crew) in [(s(32), HOST), (s(33), "d2-s1-c1")] {
            let placement = Placement { crew: crew.into() };
            let reply = Outcome::Reply(Reply::Placed(placement.clone()));
            history.add(crate::model::write(at, WITNESS, Request::Place(placement), reply));
        }
        if is_held_up {
            history.note(s(33), Entry::Paused { node: HOST.into() });
            history.note(s(135), Entry::Resumed { node: HOST.into() });
        }
        let command = history.issue(s(130), &InboxEntry { issuer: "d1-s2".into(), ..entry(Applied, "x") }, HOST, 20);
        history.add([roll_call(s(136), "d1-s2", &command, [&[], &["d1-s2-c1-u1", "d1-s2-c1-u2", WITNESS], &[]])]);
        let report = history.report();
        let mut examples = report.promises[&TrueAcknowledgments].examples.iter();
        assert_eq!(examples.any(|example| example.contains("which was no target")), !is_held_up, "{report}");
    }
}

/// What is false in the roll calls, if `WITNESS`'s disk is full from then on. It shows `o4` just after 150 s, and is named at once.
fn false_names(full_from: Micros, loses_entry: bool) -> String {
    let mut history = History::new();
    history.note(full_from, Entry::DiskFull { node: WITNESS.into(), full: true });
    history.note(s(251), Entry::DiskFull { node: WITNESS.into(), full: false });
    history.restart(WITNESS, s(251), s(252), Disk::Kept);
    let entries = history.inbox(WITNESS).into_iter().map(|(_, entry)| entry);
    let kept = entries.filter(|entry| !loses_entry || entry.id != "o4").collect();
    history.add([inbox_page(s(253), WITNESS, true, kept)]);
    history.report().promises[&TrueAcknowledgments].examples.join("\n")
}

#[test]
fn a_receipt_from_a_disk_that_had_no_room_for_the_entry_is_false() {
    assert!(false_names(s(140), false).contains("had no room for it"));
    assert_eq!(false_names(s(160), false), "");
}

#[test]
fn an_entry_that_was_confirmed_may_not_be_lost_although_the_disk_filled_as_it_came() {
    assert!(false_names(s(150), true).contains(&format!("named {WITNESS} as applied")));
    assert_eq!(false_names(s(150), false), "");
}

#[test]
fn a_disk_that_is_lost_after_an_unsaved_entry_excuses_no_name_from_before_that_entry() {
    let mut history = History::new();
    let (late, early): (Vec<_>, Vec<_>) = history.inbox(WITNESS).into_iter().partition(|(_, entry)| entry.id == "o4");
    let early: Vec<_> = early.into_iter().filter(|(at, _)| *at < s(150)).collect();
    let before: Vec<_> = early.iter().map(|(_, entry)| entry.clone()).collect();
    let all = [before.clone(), vec![late[0].1.clone()]].concat();
    history.set_inbox(WITNESS, &early);
    history.note(s(245), Entry::DiskFull { node: WITNESS.into(), full: true });
    history.note(s(251), Entry::DiskFull { node: WITNESS.into(), full: false });
    history.restart(WITNESS, s(251), s(252), Disk::Kept);
    history.restart(WITNESS, s(255), s(256), Disk::Empty);
    let pages = [(246, &before), (249, &all), (253, &before), (260, &all)];
    history.add(pages.map(|(at, entries)| inbox_page(s(at), WITNESS, true, entries.clone())));
    let false_names = history.report().promises[&TrueAcknowledgments].examples.join("\n");
    assert!(false_names.contains(&format!("named {WITNESS} as applied")), "{false_names}");
}
