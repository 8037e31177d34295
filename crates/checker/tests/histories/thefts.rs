//! A relay that is replaced as stolen, and goes on running.

use echelon_api::{Clearing, EntryType, InboxEntry, NewCommand, Request};
use echelon_checker::chart::TreeChange;
use echelon_checker::history::{Disk, Entry, Micros, Outcome};
use echelon_checker::{Checker, Promise};

use crate::model::{CHECK, HIDDEN, Plot, WITNESS, entry, mayday_id, maydays, s, write};
use crate::{History, alter};

const THIEF: &str = "d2-s1@old";

/// At 60 s. Its team surely has the news a minute after the new relay's start.
pub fn with_theft() -> History {
    let change = TreeChange::ReplaceRelay { unit: "d2-s1".into(), stolen: true };
    History::of(Plot { changes: vec![(s(60), change)], ..Plot::default() })
}

fn with_forged_order(at: Micros) -> (History, InboxEntry) {
    let (mut history, order) =
        (with_theft(), InboxEntry { issuer: "d2-s1".into(), ..entry(EntryType::Applied, "forged") });
    let command = NewCommand::new(order.kind, "d2-s1", order.text.clone());
    history.add(write(at, THIEF, Request::Issue { command, key: None }, Outcome::Unknown));
    (history, order)
}

#[test]
fn a_stolen_relays_order_is_owed_to_no_one_and_wrong_for_one_who_has_the_news() {
    let (mut history, order) = with_forged_order(s(62));
    history.passes();
    history.deliver(WITNESS, s(63), order);
    history.passes();

    let (mut history, order) = with_forged_order(s(130));
    history.deliver(WITNESS, s(131), order);
    history.breaks(&[Promise::OnceInOrder], "from a relay that it knew was stolen");
}

#[test]
fn a_stolen_relay_may_change_the_route_of_its_own_order() {
    let (mut history, first) =
        (with_theft(), InboxEntry { issuer: "d2-s1".into(), ..entry(EntryType::Applied, "first") });
    let command = NewCommand::new(first.kind, "d2-s1", first.text.clone());
    let issued = serde_json::from_str(r#"{"issued": {"id": "first", "issuer": "d2-s1", "devices": 1}}"#).unwrap();
    history.add(write(s(62), THIEF, Request::Issue { command, key: None }, Outcome::Reply(issued)));
    let changed = InboxEntry { id: "changed".into(), text: "north".into(), replaces: vec![first.id.clone()], ..first };
    history.deliver(WITNESS, s(65), changed.clone());
    history.breaks(&[Promise::Saved], "which no client issued");

    let command = NewCommand { replaces: changed.replaces, ..NewCommand::new(changed.kind, "", changed.text) };
    history.add(write(s(64), THIEF, Request::Issue { command, key: None }, Outcome::Unknown));
    history.passes();
}

#[test]
fn a_stolen_relays_cancellation_is_wrong_for_one_who_has_the_news() {
    let cancelled_at = |at| {
        let mut history = with_theft();
        history.add(write(at, THIEF, Request::Cancel { id: "o2".into(), key: None }, Outcome::Unknown));
        history.deliver(WITNESS, at + s(1), entry(EntryType::Cancelled, "o2"));
        history
    };
    cancelled_at(s(62)).passes();
    cancelled_at(s(130)).breaks(&[Promise::CancelWins], "had taken the cancellation of command o2");
}

#[test]
fn a_mayday_that_a_stolen_relay_cleared_is_listed_again() {
    let mut history = with_theft();
    let request = Request::ClearMayday { id: mayday_id(WITNESS), clearing: Clearing::default(), key: None };
    history.add(write(s(62), THIEF, request, Outcome::Unknown));
    history.add([maydays(s(61), "d2", &[WITNESS]), maydays(s(63), "d2", &[""; 0]), maydays(s(70), "d2", &[WITNESS])]);
    history.passes();
    alter!(history, "ic", CHECK.., Maydays(list) => {
        list.maydays.retain(|mayday| mayday.device != WITNESS);
        list.total -= 1;
    });
    history.breaks(&[Promise::Critical], "ic at 321.000 s ended without");
}

#[test]
fn a_relay_that_was_not_stolen_has_no_old_name() {
    let [call, _] = write(1, THIEF, Request::Cancel { id: "o1".into(), key: None }, Outcome::Unknown);
    let error = Checker::new(&History::new().0[0]).unwrap().feed(&call).unwrap_err();
    assert!(error.0.contains("there is no d2-s1@old"), "{error}");
}

#[test]
fn an_order_from_before_the_theft_must_stand_only_if_the_post_had_it() {
    let change = TreeChange::ReplaceRelay { unit: "d2-s1".into(), stolen: true };
    let (changes, orders) = (vec![(s(160), change)], vec![(s(158), "own", "d2-s1")]);
    let mut history = History::of(Plot { changes, orders, ..Plot::default() });
    history.read_again("ic", s(160) + 1000, |reply| matches!(reply, echelon_api::Reply::Commands(_)));
    alter!(history, "ic", CHECK.., Commands(list) => list.commands.retain(|command| command.id != "own"));
    history.breaks(&[Promise::CaughtUp], "lacked command own");
    alter!(history, "ic", s(160)..s(161), Commands(list) => list.commands.retain(|command| command.id != "own"));
    history.passes();
}

#[test]
fn a_mayday_that_a_post_has_cleared_too_is_listed_again_only_where_that_can_not_have_come() {
    let listed_again = |at| {
        let change = TreeChange::ReplaceRelay { unit: "d1-s1-c1".into(), stolen: true };
        let mut history = History::of(Plot { changes: vec![(s(60), change)], ..Plot::default() });
        for (at, clearer) in (at..).step_by(100_000).zip(["d1-s1-c1@old", "ic"]) {
            let request = Request::ClearMayday { id: mayday_id(HIDDEN), clearing: Clearing::default(), key: None };
            history.add(write(at, clearer, request, Outcome::Unknown));
        }
        let lists = [(at - s(1), &[HIDDEN][..]), (at + s(1), &[]), (at + s(2), &[HIDDEN])];
        history.add(lists.map(|(at, callers)| maydays(at, "d1-s1", callers)));
        history
    };
    listed_again(s(163)).passes();
    listed_again(s(220)).breaks(&[Promise::Critical], "after its clearing");
}

#[test]
fn a_thief_can_carry_news_while_the_new_relay_is_off_but_only_until_it_is_known() {
    let fresh_at = |at, stolen| {
        let change = TreeChange::ReplaceRelay { unit: "d2".into(), stolen };
        let mut history = History::of(Plot { changes: vec![(s(60), change)], ..Plot::default() });
        ["d1", "d2"].into_iter().for_each(|division| history.restart(division, s(63), at + s(1), Disk::Kept));
        history.read_again("ic", at, |reply| matches!(reply, echelon_api::Reply::Summary(it) if it.unit == "d2"));
        alter!(history, "ic", at..at + s(1), Summary(summary) => summary.events = 0);
        history
    };
    fresh_at(s(90), true).passes();
    fresh_at(s(90), false).breaks(&[Promise::TrueAge], "had no news of it");
    fresh_at(s(130), true).breaks(&[Promise::TrueAge], "had no news of it");
}

#[test]
fn a_thief_can_carry_a_radio_s_news_only_until_that_radio_knows() {
    let is_false_if_off_from = |off| {
        let change = TreeChange::ReplaceRelay { unit: "d2-s1-c1".into(), stolen: true };
        let (mut history, at) = (History::of(Plot { changes: vec![(s(60), change)], ..Plot::default() }), s(200));
        ["d2-s1-c1", "d2-s1-c2"].into_iter().for_each(|crew| history.restart(crew, off, at + s(1), Disk::Kept));
        // So the strike team may not know.
        history.restart("d2-s1", s(61), s(62), Disk::Empty);
        history.read_again("ic", at, |reply| matches!(reply, echelon_api::Reply::Summary(it) if it.unit == "d2"));
        alter!(history, "ic", at..at + s(1), Summary(summary) => summary.events = 0);
        let examples = &history.report().promises[&Promise::TrueAge].examples;
        examples.iter().any(|it| it.contains("no news of d2-s1-c1-u1"))
    };
    assert_eq!([s(63), s(170)].map(is_false_if_off_from), [false, true]);
}

/// Bug 1744. It gets the thief's clearing, the theft and the post's clearing again, in any order.
#[test]
fn a_node_on_an_empty_disk_may_undo_a_thiefs_clearing_once_and_only_until_it_must_know_of_the_theft() {
    let is_wrong = |started, reopenings: usize, stale| {
        let mut history = with_theft();
        for (at, clearer) in [(s(62), THIEF), (s(63), "ic")] {
            let request = Request::ClearMayday { id: mayday_id(WITNESS), clearing: Clearing::default(), key: None };
            history.add(write(at, clearer, request, Outcome::Unknown));
        }
        history.restart("d2", started - s(1), started, Disk::Empty);
        let lists = [&[WITNESS][..], &[]].into_iter().cycle().take(1 + 2 * reopenings);
        history.add((140..).zip(lists).map(|(at, callers)| maydays(s(at), "d2", callers)));
        alter!(history, "d2", s(140)..s(150), Maydays(list) => list.stale = stale);
        history.report().promises[&Promise::Critical].examples.iter().any(|it| it.contains("after its clearing"))
    };
    assert_eq!([is_wrong(s(135), 1, true), is_wrong(s(135), 2, true), is_wrong(s(75), 1, true)], [false, true, true]);
    assert!(is_wrong(s(135), 1, false));
}

/// Bug 2112.
#[test]
fn a_thief_speaks_for_a_paused_relay_only_until_it_is_known() {
    let is_false = |at, stolen| {
        let change = TreeChange::ReplaceRelay { unit: "d2".into(), stolen };
        let mut history = History::of(Plot { changes: vec![(s(10), change)], ..Plot::default() });
        history.note(s(15), Entry::Paused { node: "d2".into() });
        history.note(at + s(1), Entry::Resumed { node: "d2".into() });
        history.note(s(15), Entry::Paused { node: "ic".into() });
        history.note(s(80), Entry::Resumed { node: "ic".into() });
        history.note(s(270), Entry::Paused { node: "ic".into() });
        history.read_again("d2-s1", at, |reply| matches!(reply, echelon_api::Reply::Summary(it) if it.unit == "d2"));
        history.0.retain(|record| record.at_us == at || !matches!(record.entry, Entry::Read { .. }));
        history.report().promises[&Promise::TrueAge].examples.iter().any(|it| it.contains("had no news of it"))
    };
    assert_eq!([is_false(s(60), true), is_false(s(60), false), is_false(s(280), true)], [false, true, true]);
}

/// Bug 2112.
#[test]
fn a_restarted_radio_may_catch_up_with_a_thief_only_until_it_must_know_of_the_theft() {
    let is_wrong = |started: Micros, stolen| {
        let change = TreeChange::ReplaceRelay { unit: "d2-s1-c1".into(), stolen };
        let mut history = History::of(Plot { changes: vec![(s(160), change)], ..Plot::default() });
        history.restart(WITNESS, started - s(1), started, Disk::Kept);
        for (node, at) in [("d2-s1-c1", started), (WITNESS, started + s(2))] {
            history.read_again(node, at, |reply| matches!(reply, echelon_api::Reply::Commands(_)));
        }
        alter!(history, WITNESS, started..started + s(3), Commands(list) => list.commands.pop());
        history.report().promises[&Promise::CaughtUp].examples.iter().any(|it| it.contains("as current without"))
    };
    assert_eq!([is_wrong(s(170), true), is_wrong(s(170), false), is_wrong(s(230), true)], [false, true, true]);
}

/// Bug 2381.
#[test]
fn a_roll_call_may_wait_for_good_only_for_a_crew_that_lacks_what_a_thief_has_cancelled() {
    let is_wrong = |is_cancelled: bool, has_it| {
        let mut history = with_theft();
        let cancellation = write(s(152), THIEF, Request::Cancel { id: "o4".into(), key: None }, Outcome::Unknown);
        history.add(cancellation.into_iter().filter(|_| is_cancelled));
        alter!(history, "d2-s1-c1", CHECK.., Commands(list) => list.commands.retain(|it| has_it || it.id != "o4"));
        alter!(history, "ic", CHECK.., RollCall(roll) => if roll.command.id == "o4" {
            roll.partial = Some(echelon_api::Partial { behind: vec!["d2-s1".into()], ..Default::default() });
        });
        history.report().to_string().contains("still partial")
    };
    assert_eq!([is_wrong(true, false), is_wrong(true, true), is_wrong(false, false)], [false, true, true]);
}
