//! Units that are added, moved and retired.

use echelon_api::{CommandKind, EntryType, Member, Released, RollCall};
use echelon_checker::chart::{Addition, Groundwork, TreeChange};
use echelon_checker::history::{Entry, Micros, Record, TreeOutcome};
use echelon_checker::{Checker, Promise};
use echelon_incident::Tree;

use crate::model::{CHECK, HIDDEN, MOVER, Plot, WITNESS, entry, mayday_id, s, tree_call};
use crate::{EVERY_NODE, History, alter};

const NEWCOMER: &str = "d2-s2-c3-u1";

pub fn moving(unit: &str, parent: &str) -> TreeChange {
    TreeChange::MoveUnit { unit: unit.into(), parent: parent.into() }
}

/// A crew of two comes at 140 s, ten seconds before `o4`.
pub fn with_new_crew(ready_after: Micros) -> History {
    let additions = vec![Addition { parent: "d2-s2".into(), shape: vec![2] }];
    let changes = vec![(s(140), TreeChange::AddUnit { unit: "d2-s2-c3".into() })];
    History::of(Plot { additions, ready_after, changes, ..Plot::default() })
}

/// The team behind the ridge is moved at 110 s, and saves that when it is back. Meanwhile both divisions order everyone out.
pub fn with_moved_team() -> History {
    let orders = vec![(s(151), "old", "d1"), (s(152), "new", "d2")];
    History::of(Plot { changes: vec![(s(110), moving("d1-s1", "d2"))], orders, ..Plot::default() })
}

pub fn with_retired(unit: &str, at: Micros) -> History {
    History::of(Plot { changes: vec![(at, TreeChange::Retire { unit: unit.into() })], ..Plot::default() })
}

/// The crew behind the ridge is retired just before `o4`, hears of both at 200 s, and is switched off at 205 s.
fn with_hidden_crew_retired() -> History {
    with_retired("d1-s1-c1", s(145))
}

/// Takes a device off a roll call of this command, and says whether it was on it.
fn strike_off(roll: &mut RollCall, id: &str, device: &str) -> bool {
    let applied = roll.applied_names.as_mut().unwrap();
    let before = applied.len() + roll.pending.len();
    for list in [&mut *applied, &mut roll.pending] {
        list.retain(|name| roll.command.id != id || name != device);
    }
    roll.released.retain(|released| roll.command.id != id || released.device != device);
    let was_named = applied.len() + roll.pending.len() < before;
    (roll.applied, roll.targets) = (applied.len() as u64, roll.targets - u64::from(was_named));
    was_named
}

fn give_up_on(roll: &mut RollCall, id: &str, device: &str) {
    if strike_off(roll, id, device) {
        roll.left.push(device.into());
        roll.targets += 1;
    }
}

fn retired_list(history: &mut History) -> &mut Vec<String> {
    let list = history.0.iter_mut().rev().find_map(|record| match &mut record.entry {
        Entry::TreeReturn { outcome: TreeOutcome::Saved { retired }, .. } => Some(retired),
        _ => None,
    });
    list.unwrap()
}

#[test]
fn an_added_device_is_owed_the_orders_that_stand() {
    let mut history = with_new_crew(s(3));
    history.passes();
    let mut entries = history.inbox(NEWCOMER);
    entries[2].0 = s(211);
    history.set_inbox(NEWCOMER, &entries);
    alter!(history, "ic", ..s(211), RollCall(roll) => crate::unconfirm(roll, "o4", NEWCOMER));
    history.is_late(Promise::Delivered, "was due in the inbox of d2-s2-c3-u1 by 210");
}

#[test]
fn an_added_device_is_counted_only_from_its_addition_and_is_there_at_the_check() {
    let mut history = with_new_crew(s(3));
    alter!(history, "ic", s(93)..s(94), Roster(roster) => {
        let first = roster.members[0].clone();
        roster.members.push(Member { device: NEWCOMER.into(), crew: "d2-s2-c3".into(), present: false, off_shift: false, capabilities: [].into(), ..first });
    });
    history.breaks(&[Promise::CountedOnce], "which is not where it was");

    let mut history = with_new_crew(s(3));
    alter!(history, "d2", CHECK.., Roster(roster) => roster.members.retain(|member| member.device != NEWCOMER));
    history.breaks(&[Promise::Converged], "where the truth is d2-s2-c3-u1");
}

#[test]
fn an_addition_that_is_never_made_is_owed_nothing() {
    let mut history = History::new();
    let Entry::Header(header) = &mut history.0[0].entry else { unreachable!() };
    header.additions.push(Addition { parent: "ic".into(), shape: vec![1, 1, 1] });
    history.passes();
}

#[test]
fn an_added_device_counts_as_late_until_it_is_first_ready() {
    let counts = |history: History| {
        let spreads = &history.report().orders["all"];
        (spreads.applied_ms.n, spreads.late_applied_ms.n)
    };
    let (applied, late) = counts(History::new());
    assert_eq!(counts(with_new_crew(s(9))), (applied + 2, late));
    assert_eq!(counts(with_new_crew(s(11))), (applied, late + 2));
}

#[test]
fn a_moved_team_stays_pending_on_its_old_chain_until_it_has_saved_the_move() {
    let mut history = with_moved_team();
    history.passes();
    alter!(history, "d1", s(170)..s(200), RollCall(roll) => give_up_on(roll, "old", HIDDEN));
    history.breaks(&[Promise::TrueAcknowledgments], "wrongly had d1-s1-c1-u1");
}

#[test]
fn a_crew_stays_pending_on_the_old_chain_until_it_can_have_heard_of_its_teams_move() {
    let is_caught = |cut_until| {
        let mut history = with_moved_team();
        let others = ["d1-s1", "d1-s2", "d2-s1", "d2-s2", "d1-s1-c2", "d1-s1-c2-u1", "d1-s1-c2-u2", MOVER];
        history.cut_both_ways(&["d1-s1-c1", HIDDEN, "d1-s1-c1-u2"], &others, s(200)..cut_until);
        // An order from before the team's move would follow the crew in either case.
        let order = echelon_api::InboxEntry { issuer: "d1".into(), ..entry(EntryType::Applied, "later") };
        let command = history.issue(s(210), &order, "d1", 3600);
        history.add([crate::roll_calls::roll_call(s(211), "d1", &command, [&[], &[], &[HIDDEN]])]);
        let examples = &history.report().promises[&Promise::TrueAcknowledgments].examples;
        examples.iter().any(|it| it.starts_with("d1 at 211.") && it.contains(&format!("wrongly had {HIDDEN}")))
    };
    assert_eq!([CHECK + s(60), s(200) + 1].map(is_caught), [true, false]);
}

#[test]
fn a_moved_team_is_pending_on_its_new_chain_once_that_has_heard_of_the_move() {
    let mut history = with_moved_team();
    alter!(history, "d2", ..s(170), RollCall(roll) => strike_off(roll, "new", HIDDEN));
    history.passes();
    alter!(history, "d2", ..s(200), RollCall(roll) => strike_off(roll, "new", HIDDEN));
    history.breaks(&[Promise::TrueAcknowledgments], "did not await d1-s1-c1-u1");
}

#[test]
fn the_old_chain_binds_a_moved_team_no_more_once_it_has_saved_the_move() {
    let late_order = |at, other_crew_saved| {
        let history = with_moved_team().with_units("d1-s1-c1", s(201), CHECK, &[]);
        let mut history = history.with_units("d1-s1-c2", other_crew_saved, CHECK, &[]);
        let order = echelon_api::InboxEntry { issuer: "d1".into(), ..entry(EntryType::Applied, "later") };
        history.issue(at, &order, "d1", 5);
        history.deliver(HIDDEN, at + s(1) / 10, order);
        history
    };
    late_order(s(200) + 300_001, s(201)).passes();
    late_order(s(210), s(201)).breaks(&[Promise::OnceInOrder], "which did not bind it then");
    // The order comes to the team for its other crew, and the radio may not know that its own has saved the move.
    late_order(s(210), s(211)).passes();
}

/// Bug 2381. The team and its crews have saved the move by 201 s.
#[test]
fn the_old_chain_may_bind_a_moved_team_while_its_issuer_shows_that_it_has_yet_to_hear_of_that() {
    let is_wrong = |at, awaited: &str| {
        let history = with_moved_team().with_units("d1-s1-c1", s(201), CHECK, &[]);
        let mut history = history.with_units("d1-s1-c2", s(201), CHECK, &[]);
        let order = echelon_api::InboxEntry { issuer: "d1".into(), ..entry(EntryType::Applied, "later") };
        let command = history.issue(at, &order, "d1", 5);
        history.deliver(HIDDEN, at + s(1) / 10, order);
        let read = at + 50_001;
        history.read_again("d1", read, |reply| matches!(reply, echelon_api::Reply::RollCall(_)));
        let partial = Some(echelon_api::Partial { behind: vec![awaited.into()], ..Default::default() });
        alter!(history, "d1", read..read + s(1) / 10, RollCall(roll) => (roll.command, roll.partial) = (command.clone(), partial.clone()));
        history.report().to_string().contains("which did not bind it then")
    };
    let cases = [(s(210), "d1-s1-c1"), (s(210), "d1-s2-c1"), (s(270), "d1-s1-c1")];
    assert_eq!(cases.map(|(at, awaited)| is_wrong(at, awaited)), [false, true, true]);
}

#[test]
fn a_moved_team_is_counted_once_while_it_moves() {
    for (devices, words) in [(20, "counted 20 devices"), (12, "counted 12 devices")] {
        let mut history = with_moved_team();
        alter!(history, "ic", s(183)..s(184), Summary(summary) => if summary.unit == "ic" {
            summary.devices = devices;
        });
        history.breaks(&[Promise::CountedOnce], words);
    }
}

#[test]
fn a_unit_ends_under_the_parent_of_the_move_that_wins() {
    let moved_back_by = |post, at| {
        let changes = vec![(s(110), moving("d2-s1-c2", "d2-s2"))];
        let mut history = History::of(Plot { ic_dead: Some(s(26)..s(95)), changes, ..Plot::default() });
        history.add(tree_call(at, post, moving("d2-s1-c2", "d1-s2"), Vec::new()));
        history
    };
    moved_back_by("ic2", s(111)).passes();
    for (post, at) in [("ic", s(111)), ("ic2", s(171))] {
        moved_back_by(post, at).breaks(&[Promise::Converged], "ended under d2-s2, but the move that wins is to d1-s2");
    }
}

/// Bug 3245. The crew is moved to `d1-s2` at 110 s, and back at 250 s.
#[test]
fn a_move_that_has_lost_binds_no_one_though_a_later_one_is_to_the_same_parent() {
    let is_owed = |deputy_moves_at| {
        let changes = vec![(s(110), moving("d2-s1-c2", "d1-s2")), (s(250), moving("d2-s1-c2", "d2-s1"))];
        let mut history = History::of(Plot { ic_dead: Some(s(26)..s(95)), changes, ..Plot::default() });
        history.add(tree_call(deputy_moves_at, "ic2", moving("d2-s1-c2", "d2-s1"), Vec::new()));
        let order = echelon_api::InboxEntry { issuer: "ic2".into(), ..entry(EntryType::Applied, "x") };
        history.issue(s(130), &order, "d2-s1", 100);
        let examples = &history.report().promises[&Promise::Delivered].examples;
        examples.iter().any(|it| it.contains("command x") && it.contains("inbox of d2-s1-c2-u1"))
    };
    // The second comes after the crew has saved its move, so it can't have lost to that.
    assert_eq!([s(110) + 1, s(120)].map(is_owed), [false, true]);
}

#[test]
fn a_move_may_lose_only_to_a_retirement_of_its_new_parent_that_had_not_seen_it() {
    let never_saved = |moved_at| {
        let changes = vec![(s(185), TreeChange::Retire { unit: "d2-s1".into() })];
        let mut history = History::of(Plot { ic_dead: Some(s(26)..s(95)), changes, ..Plot::default() });
        history.add(tree_call(moved_at, "ic2", moving("d1-s2-c2", "d2-s1"), Vec::new()));
        history.report().promises[&Promise::Converged].examples.iter().any(|it| it.contains("the move that wins"))
    };
    assert!(never_saved(s(110)) && !never_saved(s(184)));
}

#[test]
fn news_of_a_moved_crew_comes_by_its_old_uplink_only_until_it_has_settled() {
    let mut history = History::of(Plot { changes: vec![(s(10), moving("d2-s1-c2", "d1-s2"))], ..Plot::default() });
    let new_neighbours = ["d1-s1", "d1-s2", "d1-s2-c1", "d1-s2-c2"];
    history.cut_both_ways(&["d2-s1-c2", "d2-s1-c2-u1", "d2-s1-c2-u2"], &new_neighbours, s(5)..s(99));
    history.breaks(&[Promise::TrueAge], "ic at 93.000 s placed d2-s1-c2-u1");
    history.0.retain(|record| !matches!(record.entry, Entry::Groundwork(Groundwork::Settled { .. })));
    history.passes();
}

#[test]
fn a_retired_radio_stays_pending_until_it_can_have_saved_its_retirement() {
    with_hidden_crew_retired().passes();

    let mut history = with_hidden_crew_retired();
    alter!(history, "ic", s(150)..s(200), RollCall(roll) => strike_off(roll, "o4", HIDDEN));
    history.breaks(&[Promise::TrueAcknowledgments], "wrongly had d1-s1-c1-u1");

    let mut history = with_hidden_crew_retired();
    alter!(history, "ic", s(150)..s(200), RollCall(roll) => {
        give_up_on(roll, "o4", HIDDEN);
        roll.released.push(Released { device: HIDDEN.into(), had_order: false, reply: None, had_cancellation: false, was_outside: false });
    });
    history.breaks(&[Promise::TrueAcknowledgments], "can't have said that it has saved its retirement");
}

#[test]
fn a_roll_call_keeps_a_retired_target_as_released() {
    with_retired("d2-s1-c2", s(125)).passes();

    let mut history = with_retired("d2-s1-c2", s(125));
    alter!(history, "ic", s(126).., RollCall(roll) => strike_off(roll, "o1", "d2-s1-c2-u1"));
    history.breaks(&[Promise::TrueAcknowledgments], "having named it before");

    let mut history = with_retired("d2-s1-c2", s(125));
    alter!(history, "ic", .., RollCall(roll) => roll.released.clear());
    history.is_late(Promise::Converged, "had not released d2-s1-c2-u1");
}

#[test]
fn switching_a_radio_off_does_not_excuse_a_receipt_that_it_never_gave() {
    let mut history = with_retired("d2-s1-c2", s(125));
    let mut entries = history.inbox("d2-s1-c2-u1");
    entries.remove(1);
    history.set_inbox("d2-s1-c2-u1", &entries);
    history.0.retain(|record| {
        record.at_us < CHECK || !matches!(&record.entry, Entry::Read { node, .. } if node == "d2-s1-c2-u1")
    });
    history.breaks(&[Promise::TrueAcknowledgments], "its inbox never had it");
}

#[test]
fn a_retired_radios_mayday_and_events_stay_but_it_leaves_the_roster() {
    let mut history = with_hidden_crew_retired();
    alter!(history, "ic", CHECK.., Maydays(list) => {
        list.maydays.retain(|mayday| mayday.id != mayday_id(HIDDEN));
        list.total -= 1;
    });
    history.breaks(&[Promise::Critical], "ended without the mayday d1-s1-c1-u1");

    let mut history = with_hidden_crew_retired();
    alter!(history, "d1", CHECK.., Events(page) => page.events.retain(|event| event.id != mayday_id(HIDDEN)));
    history.breaks(&[Promise::CaughtUp], "is missing at the check from d1");

    let mut history = with_hidden_crew_retired();
    alter!(history, "ic", CHECK.., Roster(roster) => {
        roster.members.push(Member { device: HIDDEN.into(), crew: "d1-s1-c1".into(), ..roster.members[0].clone() });
    });
    history.breaks(&[Promise::Converged], "where the truth is no row");
}

#[test]
fn a_device_that_had_moved_in_unknown_to_the_post_stays_on_the_roster() {
    let mut history = with_retired("d2-s2-c1", s(70) + 100_000);
    history.passes();
    alter!(history, EVERY_NODE, CHECK.., Roster(roster) => roster.members.retain(|member| member.device != MOVER));
    history.breaks(&[Promise::Converged], "where the truth is d2-s1-c1-u2");
}

#[test]
fn a_retirement_lists_all_whom_its_post_knew_to_be_there_and_no_others() {
    with_retired("d2-s2-c1", s(135)).breaks(&[Promise::CountedOnce], "left out d2-s1-c1-u2");

    let mut history = with_retired("d2-s1-c2", s(125));
    retired_list(&mut history).push(WITNESS.into());
    history.breaks(&[Promise::CountedOnce], "took d2-s1-c1-u1, which was not in it");
}

#[test]
fn a_change_counts_as_a_command_toward_an_extension() {
    let with_changes = |count| {
        let mut history = History::new();
        let change = || TreeChange::ReplaceRelay { unit: "d2-s2".into(), stolen: false };
        history.add((1..=count).flat_map(|n| tree_call(s(230) + n, "ic", change(), Vec::new())));
        history.report().extensions.len()
    };
    assert!(with_changes(1) == 0 && with_changes(500) > 0);
}

#[test]
fn the_quiet_period_begins_when_retired_radios_go_off() {
    let mut history = History::new();
    history.add(tree_call(s(259), "ic", TreeChange::Retire { unit: "d1".into() }, Vec::new()));
    assert_eq!(history.checker().quiet_until_us() / s(1), 259 + 60 + 60);
}

#[test]
fn a_history_that_no_run_could_make_is_refused_with_its_cause() {
    let moved = Groundwork::Moved { unit: "d1-s1".into(), parent: "d2".into() };
    let call = |node: &str, change| Entry::TreeCall { id: 1, node: node.into(), change };
    for (entry, words) in [
        (Entry::Groundwork(moved), "where no post was asked to move it"),
        (call("d1", moving("d1-s1", "d2")), "which only a post can"),
        (call("ic2", moving("d1-s1", "d2")), "has no node \"ic2\""),
        (call("ic", TreeChange::AddUnit { unit: "d3".into() }), "no node \"d3\""),
        (Entry::TreeReturn { id: 1, outcome: TreeOutcome::NotSent }, "not in flight"),
    ] {
        let error = Checker::new(&History::new().0[0]).unwrap().feed(&Record { at_us: 1, entry }).unwrap_err();
        assert!(error.0.contains(words), "{error}");
    }
}

#[test]
fn a_history_with_changes_reads_back_from_json() {
    for History(records) in [with_new_crew(s(3)), with_moved_team(), with_hidden_crew_retired()] {
        for record in records.iter().filter(|record| !matches!(record.entry, Entry::Read { .. })) {
            assert_eq!(serde_json::from_str::<Record>(&serde_json::to_string(record).unwrap()).unwrap(), *record);
        }
    }
}

fn may_be_stale(mut history: History, node: &str, at: Micros) -> bool {
    history.read_again(node, at, |reply| matches!(reply, echelon_api::Reply::Maydays(_)));
    alter!(history, node, at..at + s(1), Maydays(list) => list.stale = true);
    !history.report().promises[&Promise::CaughtUp].examples.iter().any(|it| it.contains("as stale, after 60 s"))
}

#[test]
fn a_move_excuses_a_stale_picture_only_in_its_own_divisions() {
    let moved = || History::of(Plot { changes: vec![(s(80), moving("d2-s1-c2", "d2-s2"))], ..Plot::default() });
    for (node, is_near) in [("ic", true), ("d2", true), ("d2-s2-c2-u1", true), ("d1", false), ("d1-s2-c2-u1", false)] {
        assert_eq!(may_be_stale(moved(), node, s(95)), is_near, "{node}");
    }
}

#[test]
fn a_move_that_has_lost_excuses_a_stale_picture_no_more() {
    let contested = |at| {
        let changes = vec![(at, moving("d2-s1-c2", "d2-s2"))];
        let mut history = History::of(Plot { ic_dead: Some(s(26)..s(95)), changes, ..Plot::default() });
        history.add(tree_call(at + s(1), "ic2", moving("d2-s1-c2", "d1-s2"), Vec::new()));
        may_be_stale(history, "d2", s(290))
    };
    assert!(contested(s(190)) && !contested(s(110)));
}

#[test]
fn a_unit_whose_new_parent_is_retired_may_go_back_only_to_the_one_before() {
    let goes_to = |parent: &str| {
        let mut history = History::of(Plot { changes: vec![(s(10), moving("d2-s1-c2", "d1-s2"))], ..Plot::default() });
        history.add(tree_call(s(19) + 7, "ic", TreeChange::Retire { unit: "d1-s2".into() }, vec!["d1-s2".into()]));
        history.0.retain(|record| record.at_us < s(25));
        let entry = Entry::Groundwork(Groundwork::Moved { unit: "d2-s1-c2".into(), parent: parent.into() });
        history.checker().feed(&Record { at_us: s(25), entry })
    };
    goes_to("d2-s1").unwrap();
    assert!(goes_to("d2-s2").unwrap_err().0.contains("where no post was asked to move it"));
}

#[test]
fn a_retired_unit_goes_by_its_code_only_where_its_addition_may_have_been_missed() {
    let is_excused = |retired_at| {
        let (unit, code) = ("d2-s2-c3", "crew-4242");
        let mut history = with_new_crew(s(3));
        history
            .note(s(141), Entry::Groundwork(Groundwork::Numbered { unit: unit.into(), id: 4242, code: code.into() }));
        history.add(tree_call(retired_at, "ic", TreeChange::Retire { unit: unit.into() }, vec![unit.into()]));
        history.read_again("d2", s(220), |reply| matches!(reply, echelon_api::Reply::Roster(_)));
        alter!(history, "d2", s(220)..s(221), Roster(roster) => {
            roster.members.iter_mut().filter(|member| member.crew == unit).for_each(|member| member.crew = code.into())
        });
        history.0.retain(|record| record.at_us < s(221));
        !history.report().promises[&Promise::Converged].examples.iter().any(|it| it.contains("had only the code"))
    };
    assert!(is_excused(s(195)));
    assert!(!is_excused(s(215)));
}

/// Bug 1746. `MOVER` leaves `d2-s1-c1` at 70 s.
#[test]
fn a_retirement_may_take_a_device_with_its_former_crew_only_until_the_post_must_know_that_it_has_left() {
    let is_wrong = |crew, at| {
        let changes = vec![(at, moving(crew, "d1-s2")), (at + s(2), TreeChange::Retire { unit: "d1-s2".into() })];
        let mut history = History::of(Plot { changes, ..Plot::default() });
        retired_list(&mut history).push(MOVER.into());
        history.report().promises[&Promise::CountedOnce].examples.iter().any(|it| it.contains("took d2-s1-c1-u2"))
    };
    let verdicts = [is_wrong("d2-s1-c1", s(80)), is_wrong("d2-s1-c2", s(80)), is_wrong("d2-s1-c1", s(140))];
    assert_eq!(verdicts, [false, true, true]);
}

/// Bug 2110. Whether it is truly outside is judged apart.
#[test]
fn a_radio_of_a_unit_that_is_being_moved_may_be_outside_but_not_missing() {
    let is_missed = |outside: &[&str]| {
        let mut history = with_moved_team();
        alter!(history, "d2", .., RollCall(roll) => {
            let is_hidden = roll.pending.iter().any(|name| name == HIDDEN) && strike_off(roll, "new", HIDDEN);
            let outside = if is_hidden { outside } else { &[] };
            roll.outside = Some(outside.len() as u64);
            roll.outside_names = Some(outside.iter().map(|&name| name.into()).collect());
        });
        let examples = history.report().promises[&Promise::TrueAcknowledgments].examples.join("\n");
        ["did not await d1-s1-c1-u1", "as outside, with no word of it"].map(|words| examples.contains(words))
    };
    assert_eq!([is_missed(&[]), is_missed(&[HIDDEN])], [[true, false], [false, true]]);
}

/// Bug 2111. `MOVER` goes from `d2-s1-c1` to `d2-s2-c1` at 70 s, so it is in `d2` throughout.
#[test]
fn a_retirement_may_spare_a_device_with_its_former_crew_only_until_the_post_must_know_that_it_has_left() {
    let is_wrong = |crew, at| {
        let changes = [(at, moving(crew, "d1-s2")), (at + s(2), TreeChange::Retire { unit: "d2".into() })];
        let mut history = History::new();
        history.0.retain(|record| record.at_us < at);
        history.add(changes.into_iter().flat_map(|(at, change)| tree_call(at, "ic", change, Vec::new())));
        let tree = Tree::from_shape("2x2x2x2".parse().unwrap());
        let names = tree.nodes().map(|node| tree.name(node));
        *retired_list(&mut history) =
            names.filter(|it| it.starts_with("d2") && !it.starts_with(crew) && it != MOVER).collect();
        history.report().promises[&Promise::CountedOnce].examples.iter().any(|it| it.contains("left out d2-s1-c1-u2"))
    };
    let verdicts = [is_wrong("d2-s1-c1", s(80)), is_wrong("d2-s1-c2", s(80)), is_wrong("d2-s1-c1", s(140))];
    assert_eq!(verdicts, [false, true, true]);
}

/// Bug 2004. The team saves its move at 200 s, and its crews have done so a second later.
#[test]
fn only_an_evacuation_from_before_a_move_was_saved_may_follow_a_radio_that_lacked_it() {
    let is_wrong = |kind, issued| {
        let history = with_moved_team().with_units("d1-s1-c1", s(201), CHECK, &[]);
        let mut history = history.with_units("d1-s1-c2", s(201), CHECK, &[]);
        let order = echelon_api::InboxEntry { issuer: "d1".into(), kind, ..entry(EntryType::Applied, "later") };
        history.issue(issued, &order, "d1", 3600);
        history.deliver(HIDDEN, s(290), order);
        history.add([crate::model::inbox_page(s(289), HIDDEN, false, Vec::new())]);
        history.report().to_string().contains("which did not bind it then")
    };
    let cases = [(CommandKind::Evacuate, s(160)), (CommandKind::Notice, s(160)), (CommandKind::Evacuate, s(210))];
    assert_eq!(cases.map(|(kind, issued)| is_wrong(kind, issued)), [false, true, true]);
}
