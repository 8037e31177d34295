//! An evacuation follows the radios of a moved crew. `d1-s1` is behind a ridge from 100 s, is moved to `d2` at 110 s, and saves that at 200 s.

use echelon_api::CommandKind::{self, Evacuate, Notice};
use echelon_api::{Command, EntryType, InboxEntry, Placement, Reply, Request};
use echelon_checker::history::{Disk, Micros, Outcome};

use crate::model::{CHECK, HIDDEN, entry, inbox_page, s, write};
use crate::reshaping::with_moved_team;
use crate::roll_calls::roll_call;
use crate::{History, alter};

const OTHERS: [&str; 7] =
    ["d1-s1-c1-u2", "d1-s1-c2-u1", "d1-s1-c2-u2", "d1-s2-c1-u1", "d1-s2-c1-u2", "d1-s2-c2-u1", "d1-s2-c2-u2"];

/// `d1` gives the order `x`, which all but `HIDDEN` get. Both of the team's crews have saved the move by 201 s.
fn with_order(kind: CommandKind, at: Micros, list: &[&str]) -> (History, Command, InboxEntry) {
    let history = with_moved_team().with_units("d1-s1-c1", s(201), CHECK, &[]);
    let mut history = history.with_units("d1-s1-c2", s(201), CHECK, &[]);
    let order = InboxEntry { issuer: "d1".into(), kind, ..entry(EntryType::Applied, "x") };
    let command = history.issue(at, &order, "d1", 3600);
    if let (Request::Issue { command, .. }, _) = history.write_at(at)
        && !list.is_empty()
    {
        (command.target, command.targets) = (String::new(), list.iter().map(|&name| name.to_owned()).collect());
    }
    OTHERS.iter().for_each(|device| history.deliver(device, s(200) + 400_000, order.clone()));
    (history, command, order)
}

fn says(history: &History, words: &[&str]) -> bool {
    let report = history.report();
    let mut examples = report.promises.values().flat_map(|promise| &promise.examples);
    examples.any(|example| words.iter().all(|word| example.contains(word)))
}

fn walk(history: &mut History, at: Micros, crew: &str) {
    let placement = Placement { crew: crew.into() };
    history.add(write(at, HIDDEN, Request::Place(placement.clone()), Outcome::Reply(Reply::Placed(placement))));
}

/// Bugs 3001 and 3002.
#[test]
fn an_evacuation_from_before_the_move_is_owed_to_a_radio_that_stays_in_its_crew() {
    let is_owed = |kind, at, list: &[&str], walks: bool| {
        let (mut history, ..) = with_order(kind, at, list);
        if walks {
            walk(&mut history, s(230), "d2-s2-c2");
        }
        says(&history, &["command x", &format!("was due in the inbox of {HIDDEN}")])
    };
    for list in [&[][..], &["d1-s1", "d1-s2"], &[HIDDEN]] {
        assert!(is_owed(Evacuate, s(160), list, false), "{list:?}");
    }
    assert!(!is_owed(Evacuate, s(160), &["d1-s2"], false) && !is_owed(Evacuate, s(160), &[], true));
    assert!(!is_owed(Notice, s(160), &[], false) && !is_owed(Evacuate, s(210), &[], false));
}

/// Bugs 2840, 2841 and 3003.
#[test]
fn no_node_may_have_such_a_radio_as_left_or_give_a_whole_roll_call_without_it() {
    let is_wrong = |node, [pending, left]: [&[&str]; 2], is_whole: bool| {
        let (mut history, command, _) = with_order(Evacuate, s(160), &[]);
        history.add([roll_call(s(230), node, &command, [&OTHERS, pending, left])]);
        alter!(history, node, s(230)..=s(230), RollCall(roll) => roll.targets_age_ms = is_whole.then_some(1000));
        says(&history, &[&format!("{node} at 230."), HIDDEN])
    };
    for node in ["d1", "ic"] {
        assert!(!is_wrong(node, [&[HIDDEN], &[]], true), "{node}");
        assert!(is_wrong(node, [&[], &[HIDDEN]], false) && is_wrong(node, [&[], &[]], true), "{node}");
    }
}

/// Bug 2842.
#[test]
fn a_later_evacuation_may_follow_only_while_its_issuer_may_lack_the_move_and_no_clock_can_tell() {
    let is_wrong = |kind, at, restarts: &[(&str, Disk)]| {
        let (mut history, _, order) = with_order(kind, at, &[]);
        restarts.iter().for_each(|&(node, disk)| history.restart(node, s(240), s(241), disk));
        history.deliver(HIDDEN, s(315), order);
        history.add([inbox_page(s(314), HIDDEN, false, Vec::new())]);
        says(&history, &[HIDDEN, "which did not bind it then"])
    };
    assert!(!is_wrong(Evacuate, s(160), &[]) && is_wrong(Notice, s(160), &[]));
    assert!(is_wrong(Evacuate, s(230), &[]));
    // The crew has restarted, or the order has lost its age.
    assert!(
        !is_wrong(Evacuate, s(230), &[("d1-s1-c1", Disk::Kept)]) && !is_wrong(Evacuate, s(230), &[("d1", Disk::Kept)])
    );
    assert!(is_wrong(Evacuate, s(230), &[("d1-s2", Disk::Kept)]));
    // The issuer has had a minute to hear from the crew.
    assert!(is_wrong(Evacuate, s(305), &[("d1-s1-c1", Disk::Kept)]));
}

#[test]
fn a_restart_after_the_radio_has_shown_a_later_evacuation_does_not_excuse_that() {
    let is_wrong = |restart_at| {
        let (mut history, _, order) = with_order(Evacuate, s(230), &[]);
        history.restart("d1-s1-c1", restart_at, restart_at + s(1), Disk::Kept);
        history.deliver(HIDDEN, s(315), order);
        history.add([inbox_page(s(314), HIDDEN, false, Vec::new())]);
        says(&history, &[HIDDEN, "which did not bind it then"])
    };
    assert_eq!([s(240), s(320)].map(is_wrong), [false, true]);
}
