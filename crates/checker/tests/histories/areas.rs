//! Orders to a list or an area. In the model, each device stays on a meridian of its own.

use echelon_api::EntryType::Applied;
use echelon_api::{Area, Command, NewCommand, Released, Reply, Request, Revocation};
use echelon_checker::chart::TreeChange;
use echelon_checker::history::{Entry, Micros, Outcome};
use echelon_incident::Tree;

use crate::model::{HIDDEN, WITNESS, entry, s, tree_call, write};
use crate::roll_calls::roll_call;
use crate::{History, alter};

const OTHER: &str = "d2-s1-c2-u1";

fn evacuation(narrow: impl FnOnce(&mut NewCommand)) -> (History, Command) {
    let mut history = History::new();
    let command = history.issue(s(81), &entry(Applied, "x"), "ic", 3600);
    let (Request::Issue { command: order, .. }, _) = history.write_at(s(81)) else { unreachable!() };
    narrow(order);
    (history, command)
}

fn around_witness() -> (History, Command) {
    let lon = f64::from(Tree::from_shape("2x2x2x2".parse().unwrap()).find(WITNESS).unwrap().0);
    let ring = vec![[lon - 0.1, 39.0], [lon + 0.1, 39.0], [lon + 0.1, 42.0], [lon - 0.1, 42.0]];
    evacuation(|order| order.area = Some(Area { coordinates: vec![ring] }))
}

fn says(history: &History, words: &str) -> bool {
    history.report().promises.values().flat_map(|promise| &promise.examples).any(|example| example.contains(words))
}

fn named_as_outside(device: &str, at: Micros) -> History {
    let (mut history, command) = around_witness();
    let mut record = roll_call(at, "ic", &command, [&[]; 3]);
    let Entry::Read { outcome: Outcome::Reply(Reply::RollCall(roll)), .. } = &mut record.entry else { unreachable!() };
    (roll.outside, roll.outside_names) = (Some(1), Some(vec![device.to_owned()]));
    history.add([record]);
    history
}

#[test]
fn it_is_owed_to_those_whom_it_is_for_and_may_be_shown_to_no_other() {
    let list = evacuation(|order| (order.target, order.targets) = (String::new(), vec![WITNESS.to_owned()]));
    for ((mut history, _), fault) in [(around_witness(), "clearly outside"), (list, "did not bind it")] {
        assert!(says(&history, &format!("was due in the inbox of {WITNESS}")));
        history.deliver(WITNESS, s(82), entry(Applied, "x"));
        assert!(!says(&history, "was due in the inbox") && !says(&history, fault));
        history.deliver(OTHER, s(82), entry(Applied, "x"));
        assert!(says(&history, fault));
    }
}

#[test]
fn no_one_is_outside_against_its_fixes_or_after_a_minute_of_silence() {
    assert!(!says(&named_as_outside(OTHER, s(180)), "as outside"));
    assert!(says(&named_as_outside(WITNESS, s(90)), "had no fix that says so"));
    assert!(says(&named_as_outside(HIDDEN, s(180)), "as outside, with no word of it"));
    let mut shown = named_as_outside(OTHER, s(180));
    shown.deliver(OTHER, s(90), entry(Applied, "x"));
    assert!(says(&shown, "long after it was shown the order"));
}

#[test]
fn a_retired_radio_stays_outside_in_silence_only_if_it_can_know_of_its_retirement() {
    let is_wrong = |retired_at| {
        let mut history = named_as_outside(HIDDEN, s(180));
        let change = TreeChange::Retire { unit: "d1-s1-c1".into() };
        history.add(tree_call(retired_at, "ic", change, vec![HIDDEN.to_owned()]));
        says(&history, "as outside, with no word of it")
    };
    assert_eq!([s(99), s(110)].map(is_wrong), [false, true]);
}

/// Bug 3240. `HIDDEN` is silent from 100 s.
#[test]
fn a_revoked_radio_stays_outside_in_silence_only_as_released_and_if_its_word_was_fresh_then() {
    let is_wrong = |revoked_at: Option<Micros>, is_released: bool| {
        let mut history = named_as_outside(HIDDEN, s(180));
        let request = Request::Revoke { revocation: Revocation { device: HIDDEN.into() }, key: None };
        history.add(revoked_at.into_iter().flat_map(|at| write(at, "ic", request.clone(), Outcome::Unknown)));
        alter!(history, "ic", s(180)..=s(180), RollCall(roll) => if is_released {
            let row = Released { device: HIDDEN.into(), had_order: false, reply: None, had_cancellation: false, was_outside: true };
            (roll.released, roll.outside, roll.outside_names) = (vec![row], Some(0), Some(Vec::new()));
        });
        says(&history, "as outside, with no word of it")
    };
    assert!(!is_wrong(Some(s(110)), true));
    assert!(is_wrong(Some(s(110)), false) && is_wrong(Some(s(170)), true) && is_wrong(None, true));
}
