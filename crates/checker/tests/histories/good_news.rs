//! Only good news makes anyone safe, on any route of an evacuation.

use echelon_api::EntryType::Applied;
use echelon_api::{Command, Reply, Request};
use echelon_checker::Promise;
use echelon_checker::history::{Entry, Outcome};
use serde_json::{Value, from_value, json};

use crate::History;
use crate::model::{WITNESS, entry, s, write};
use crate::roll_calls::roll_call;

/// `WITNESS` has both routes.
fn with_changed_route() -> (History, [Command; 2]) {
    let mut history = History::new();
    let routes = [(81, "old"), (91, "new")].map(|(at, id)| {
        history.deliver(WITNESS, s(at + 1), entry(Applied, id));
        history.issue(s(at), &entry(Applied, id), WITNESS, 3600)
    });
    if let (Request::Issue { command, .. }, _) = history.write_at(s(91)) {
        command.replaces = vec!["old".into()];
    }
    (history, routes)
}

fn call(history: &mut History, at: u64, node: &str, request: Value) {
    let saved = from_value(json!({"answered": {"id": "any", "reply": "safe"}})).unwrap();
    history.add(write(s(at), node, from_value(request).unwrap(), Outcome::Reply(saved)));
}

fn answer(history: &mut History, at: u64, id: &str, reply: &str) {
    call(history, at, WITNESS, json!({"answer": {"id": id, "answer": {"reply": reply}}}));
}

fn account(history: &mut History, at: u64, id: &str, remove: bool) {
    call(history, at, "ic", json!({"account": {"id": id, "account": {"names": [WITNESS], "remove": remove}}}));
}

/// `ic` has `WITNESS` in this list, or in none.
fn show(history: &mut History, at: u64, route: &Command, list: &str) {
    let applied = [WITNESS];
    let mut record = roll_call(s(at), "ic", route, [&applied[..usize::from(!list.is_empty())], &[], &[]]);
    let Entry::Read { outcome: Outcome::Reply(Reply::RollCall(roll)), .. } = &mut record.entry else { panic!() };
    let row = json!({"device": WITNESS, "by": "ic", "text": "", "why": "no_answer"});
    let rows = |name| json!(Vec::from_iter((name == list).then_some(&row)));
    roll.safe_answers = from_value(rows("safe")).unwrap();
    roll.accounted = from_value(rows("accounted")).unwrap();
    roll.not_safe = from_value(rows("not_safe")).unwrap();
    roll.accepted = u64::from(list == "safe");
    (roll.safe, roll.accepted_names) = (Some(roll.accepted), Some(vec![WITNESS.to_owned(); roll.accepted as usize]));
    history.add([record]);
}

fn is_blamed(history: &History, fault: &str) -> bool {
    history.report().promises[&Promise::TrueAcknowledgments].examples.iter().any(|it| it.contains(fault))
}

#[test]
fn safe_must_end_with_a_later_answer_on_another_route() {
    for (other_at, list, is_wrong) in [(110, "safe", true), (110, "not_safe", false), (95, "safe", false)] {
        let (mut history, [_, new]) = with_changed_route();
        answer(&mut history, 100, "new", "safe");
        answer(&mut history, other_at, "old", "unable");
        show(&mut history, 300, &new, list);
        assert_eq!(is_blamed(&history, "as safe despite an answer on another route"), is_wrong);
        assert!(!is_blamed(&history, "as not safe despite"));
    }
}

#[test]
fn an_account_must_end_with_a_later_removal_on_another_route() {
    for (other_at, list, is_wrong) in [(110, "accounted", true), (110, "not_safe", false), (95, "accounted", false)] {
        let (mut history, [_, new]) = with_changed_route();
        account(&mut history, 100, "new", false);
        account(&mut history, other_at, "old", true);
        show(&mut history, 300, &new, list);
        assert_eq!(is_blamed(&history, "despite bad news on another route"), is_wrong);
        assert!(!is_blamed(&history, "as not safe despite"));
    }
}

#[test]
fn an_account_that_has_ended_comes_back_only_with_another() {
    for has_another in [false, true] {
        let (mut history, [_, new]) = with_changed_route();
        account(&mut history, 100, "new", false);
        account(&mut history, 102, "new", true);
        has_another.then(|| account(&mut history, 104, "new", false));
        for (at, list) in [(101, "accounted"), (103, "not_safe"), (105, "accounted")] {
            show(&mut history, at, &new, list);
        }
        assert_eq!(is_blamed(&history, "again, with no new answer"), !has_another);
    }
}

#[test]
fn whoever_has_had_the_old_route_must_be_on_the_roll_of_the_new() {
    for list in ["", "not_safe"] {
        let (mut history, [old, new]) = with_changed_route();
        show(&mut history, 85, &old, "not_safe");
        show(&mut history, 95, &new, list);
        assert_eq!(is_blamed(&history, "whom it had shown with a route"), list.is_empty());
    }
}

#[test]
fn a_route_that_is_withdrawn_for_a_rival_may_have_the_lists_of_a_cancellation() {
    for is_withdrawn in [false, true] {
        let (mut history, [_, new]) = with_changed_route();
        history.issue(s(93), &entry(Applied, "rival"), WITNESS, 3600);
        if let (Request::Issue { command, .. }, _) = history.write_at(s(93)) {
            command.replaces = vec!["old".into()];
        }
        is_withdrawn.then(|| call(&mut history, 100, "ic", json!({"cancel": {"id": "new"}})));
        show(&mut history, 105, &new, "not_safe");
        crate::alter!(history, "ic", s(105)..=s(105), RollCall(roll) => roll.pending.push(WITNESS.into()));
        assert_eq!(is_blamed(&history, "1 not safe of 1"), !is_withdrawn);
    }
}
