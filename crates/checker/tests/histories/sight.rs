//! A reply is whole only with word of all that it speaks for, and is so in the end. `d1-s1` is hidden from 100 s to 200 s.

use echelon_api::Partial;
use echelon_checker::Promise::{CaughtUp, Converged, TrueAcknowledgments, TrueAge};
use echelon_checker::chart::TreeChange;
use echelon_checker::history::{Disk, Micros, Outcome};

use crate::model::{CHECK, MOVER, Plot, WITNESS, s, tree_call, write};
use crate::reshaping::{with_moved_team, with_retired};
use crate::{History, alter};

fn awaiting(unit: &str) -> Option<Partial> {
    Some(Partial { behind: vec![unit.into()], ..Partial::default() })
}

#[test]
fn a_roll_call_needs_the_answer_of_a_crew_that_is_moved_or_retired_only_on_paper() {
    let retired = with_retired("d1-s1", s(145));
    for (mut history, node) in [(with_moved_team(), "d1"), (with_moved_team(), "d2"), (retired, "ic")] {
        history.passes();
        alter!(history, node, s(150)..s(200), RollCall(roll) => roll.partial = None);
        history.breaks(&[TrueAcknowledgments], "with no answer from d1-s1-c1");
    }
}

#[test]
fn a_roll_call_is_no_younger_than_its_oldest_word_of_a_crew() {
    let aged = |age_ms| {
        let mut history = History::new();
        let is_first =
            |reply: &echelon_api::Reply| matches!(reply, echelon_api::Reply::RollCall(it) if it.command.id == "o1");
        history.read_again("ic", s(130), is_first);
        alter!(history, "ic", s(130)..s(131), RollCall(roll) => roll.targets_age_ms = Some(age_ms));
        history
    };
    aged(30_000).passes();
    aged(28_000).breaks(&[TrueAge], "with no word since then of d1-s1-c1");
}

/// `MOVER` joins `d2-s2` at 70 s, which its crew has heard by 130 s.
#[test]
fn a_roll_call_counts_a_newcomer_that_its_crew_had_heard_by_its_stated_moment() {
    let is_missed = |issued: Micros| {
        let mut history = History::of(Plot { orders: vec![(issued, "x", "d2-s2")], ..Plot::default() });
        alter!(history, "d2-s2", issued..issued + s(1), RollCall(roll) => {
            roll.targets_age_ms = Some(100);
            roll.pending.retain(|name| name != MOVER);
        });
        history.report().to_string().contains("but left out d2-s1-c1-u2")
    };
    assert_eq!([s(129), s(131)].map(is_missed), [false, true]);
}

#[test]
fn at_the_check_no_roll_call_or_list_waits_for_a_unit_that_is_there() {
    let mut histories = [(); 3].map(|()| History::new());
    let [rolls, commands, maydays] = &mut histories;
    alter!(maydays, "ic", CHECK.., Maydays(list) => list.partial = awaiting("d1"));
    alter!(rolls, "ic", CHECK.., RollCall(roll) => roll.partial = awaiting("d1"));
    alter!(commands, "ic", CHECK.., Commands(list) => list.partial = awaiting("d1"));
    histories.iter().for_each(|history| history.breaks(&[Converged], "still partial, for want of d1"));
}

#[test]
fn at_the_check_the_issuers_roll_call_is_neither_stale_nor_a_part() {
    let (mut stale, mut part) = (History::new(), History::new());
    alter!(stale, "ic", CHECK.., RollCall(roll) => roll.stale = true);
    stale.breaks(&[CaughtUp], "was still stale");
    alter!(part, "ic", CHECK.., RollCall(roll) => roll.partial = Some(Partial { whole_on: Some("d1".into()), ..Partial::default() }));
    part.breaks(&[Converged], "had only a part");
}

#[test]
fn a_roll_call_may_wait_for_good_only_for_a_unit_that_left_unheard_and_is_not_said_to_be_gone() {
    let is_wrong = |unit: &str, is_said_gone| {
        let mut history = with_retired(unit, s(110));
        if is_said_gone {
            history.add(tree_call(s(180) + 7, "ic", TreeChange::WriteOff { unit: unit.into() }, Vec::new()));
        }
        alter!(history, "ic", CHECK.., RollCall(roll) => roll.partial = awaiting(unit));
        history.report().to_string().contains("still partial")
    };
    let verdicts = [is_wrong("d1-s1-c1", false), is_wrong("d1-s1-c1", true), is_wrong("d1-s2-c1", false)];
    assert_eq!(verdicts, [false, true, true]);
}

#[test]
fn a_list_of_maydays_may_be_partial_at_the_check_only_just_after_a_caller_has_moved() {
    let is_wrong = |before_check| {
        let mut history = History::new();
        let request = serde_json::from_value(serde_json::json!({"place": {"crew": "d2-s2-c1"}})).unwrap();
        history.add(write(CHECK - before_check + 1, WITNESS, request, Outcome::Unknown));
        history.restart(WITNESS, CHECK - before_check + s(1), CHECK - before_check + s(2), Disk::Kept);
        alter!(history, "ic", CHECK.., Maydays(list) => list.partial = awaiting("d2"));
        history.report().to_string().contains("for its maydays, was still partial")
    };
    assert_eq!([s(70), s(80)].map(is_wrong), [false, true]);
}
