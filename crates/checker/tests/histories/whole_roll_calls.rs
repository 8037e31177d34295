//! A roll call that looks complete when it is not: past a ridge, or for want of a name that was revoked.

use echelon_api::EntryType::Applied;
use echelon_api::{Command, InboxEntry, Partial, Released, Reply, Request, Revocation, Revoked, RollCall};
use echelon_checker::Promise::TrueAcknowledgments;
use echelon_checker::history::{Entry, Outcome, Record};

use crate::History;
use crate::model::{CHECK, HIDDEN, MOVER, WITNESS, entry, s, write};
use crate::roll_calls::roll_call;

const TEAM: [&str; 4] = [HIDDEN, "d1-s1-c1-u2", "d1-s1-c2-u1", "d1-s1-c2-u2"];

fn changed(mut record: Record, change: impl FnOnce(&mut RollCall)) -> Record {
    let Entry::Read { outcome: Outcome::Reply(Reply::RollCall(roll)), .. } = &mut record.entry else { unreachable!() };
    change(roll);
    record
}

fn says(history: &History, words: &str) -> bool {
    history.report().promises[&TrueAcknowledgments].examples.iter().any(|example| example.contains(words))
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
        let request = Request::Revoke { revocation: Revocation { device: HIDDEN.into() }, key: None };
        let reply = Reply::Revoked(Revoked { device: HIDDEN.into(), only_here: false });
        history.add(write(s(115), "ic", request, Outcome::Reply(reply)).into_iter().filter(|_| is_revoked));
        let gone =
            |name: &&str| Released { device: name.to_string(), had_order: false, reply: None, had_cancellation: false };
        let later = roll_call(s(116), "ic", &command, [&[], &TEAM[1..], left]);
        history.add([changed(later, |roll| roll.released = left.iter().map(gone).collect())]);
        history
    };
    assert!(!says(&with(true, &[HIDDEN]), "ic at 116"));
    assert!(says(&with(true, &[]), "having named it before"));
    assert!(says(&with(false, &[HIDDEN]), "which no one had revoked"));
}

#[test]
fn only_one_that_has_moved_may_be_in_doubt() {
    for (name, is_wrong) in [(MOVER, false), (WITNESS, true)] {
        let mut history = History::new();
        let command = history.issue(s(75), &entry(Applied, "x"), "d2-s1-c1", 3600);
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
