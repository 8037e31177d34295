//! `applied` is certain, and a repeat is only a cost.

use echelon_api::EntryType::{self, Applied, Repeat};
use echelon_api::{Doubt, Placement, Reply, Request};
use echelon_checker::Promise::OnceInOrder;
use echelon_checker::history::{Disk, Micros, Outcome};
use echelon_checker::report::Repeats;

use crate::model::{CHECK, HIDDEN, MOVER, WITNESS, entry, inbox_page, s, write};
use crate::{EVERY_NODE, History, alter, unconfirm, with_inbox};

/// `WITNESS` repeats `o4`, which is issued at 150 s.
fn repeating() -> History {
    with_inbox(WITNESS, |inbox| inbox[4].1 = entry(Repeat, "o4"))
}

#[test]
fn a_repeat_on_a_calm_day_is_needless() {
    let history = repeating();
    history.is_late(OnceInOrder, "needlessly");
    assert_eq!(history.report().repeats, Repeats { all: 1, needless: 1 });
}

#[test]
fn a_repeat_has_a_reason_and_nothing_else_has() {
    let reason = entry(Repeat, "o4").reason;
    with_inbox(WITNESS, |inbox| inbox[4].1.reason = reason).breaks(&[OnceInOrder], "as Applied with the reason Some");
    with_inbox(WITNESS, |inbox| inbox[4].1.entry_type = Repeat).breaks(&[OnceInOrder], "with the reason None");
}

#[test]
fn a_repeat_is_needless_only_after_ten_ready_seconds_of_this_start() {
    let ready_at = |at| {
        let mut history = repeating();
        history.restart(WITNESS, s(131), s(132), Disk::Kept);
        history.read_again(WITNESS, at, |reply| matches!(reply, Reply::Status(_)));
        history
    };
    ready_at(s(140)).is_late(OnceInOrder, "needlessly");
    ready_at(s(140) + 1).passes();
    assert_eq!(ready_at(s(141)).report().repeats, Repeats { all: 1, needless: 0 });
}

#[test]
fn a_start_of_the_issuer_or_in_the_division_excuses_a_repeat_for_ten_seconds_and_a_lost_disk_for_good() {
    let after = |unit, started, disk| {
        let mut history = repeating();
        history.restart(unit, s(started - 1), s(started), disk);
        history
    };
    after("d2-s2-c2", 141, Disk::Kept).passes();
    after("d2-s2-c2", 139, Disk::Kept).is_late(OnceInOrder, "needlessly");
    after("d2-s2-c2", 10, Disk::Empty).passes();
    after("d1-s2-c2", 141, Disk::Empty).is_late(OnceInOrder, "needlessly");
    after("ic", 10, Disk::Empty).passes();
}

#[test]
fn a_move_excuses_a_repeat() {
    let moving_at = |at| {
        let (mut history, placement) = (repeating(), Placement { crew: "d2-s1-c1".into() });
        history.add(write(
            s(at) + 1,
            WITNESS,
            Request::Place(placement.clone()),
            Outcome::Reply(Reply::Placed(placement)),
        ));
        history
    };
    moving_at(141).passes();
    moving_at(139).is_late(OnceInOrder, "needlessly");
}

#[test]
fn a_repeat_is_needless_after_an_outage_but_not_during_one() {
    let entering_at = |at| with_inbox(HIDDEN, |inbox| inbox[2] = (at, entry(Repeat, "o4")));
    entering_at(s(201)).is_late(OnceInOrder, "needlessly");
    entering_at(s(199)).passes();
}

/// `o4`, which `ic` issued at 150 s, enters an inbox at `at`.
fn entering(kind: EntryType, expires_s: u32, at: Micros) -> History {
    let mut history = with_inbox(HIDDEN, |inbox| inbox[2] = (at, entry(kind, "o4")));
    let Request::Issue { command, .. } = history.write_at(s(150)).0 else { unreachable!() };
    command.expires_s = Some(expires_s);
    alter!(history, EVERY_NODE, CHECK.., Commands(list) => list.commands.retain(|command| command.id != "o4"));
    alter!(history, "ic", ..at, RollCall(roll) => unconfirm(roll, "o4", HIDDEN));
    history.add([inbox_page(at - 1000, HIDDEN, false, Vec::new())]);
    history.restart("d1-s1-c1", s(180), s(181), Disk::Empty);
    history
}

#[test]
fn a_repeat_may_be_later_by_the_time_that_a_copy_of_its_issuers_disk_lay_unused() {
    let restored = |kind, as_of_us| {
        let mut history = entering(kind, 1, s(240));
        history.restart("ic", s(230), s(231), Disk::Old { as_of_us });
        history
    };
    restored(Repeat, s(151)).passes();
    restored(Repeat, s(229)).breaks(&[OnceInOrder], "after it expired");
    restored(Applied, s(151)).breaks(&[OnceInOrder], "after it expired");
}

#[test]
fn only_a_repeat_may_enter_after_the_expiry_and_not_for_ever() {
    entering(Applied, 51, s(200) + 300_000).passes();
    entering(Applied, 50, s(200) + 300_000).breaks(&[OnceInOrder], "after it expired at 200.005 s");
    entering(Repeat, 50, s(200) + 300_000).passes();
    entering(Repeat, 1, s(240)).breaks(&[OnceInOrder], "after it expired");
}

/// `WITNESS` gets `o2` and then `o1`, whose issuer has lost a disk.
fn swapped(o2: EntryType, o1: EntryType) -> History {
    let mut history =
        with_inbox(WITNESS, |inbox| (inbox[0], inbox[1]) = ((inbox[1].0, entry(o2, "o2")), (s(41), entry(o1, "o1"))));
    alter!(history, "ic", ..s(41), RollCall(roll) => unconfirm(roll, "o1", WITNESS));
    history.restart("ic", s(10), s(11), Disk::Empty);
    history
}

#[test]
fn what_is_out_of_order_with_a_repeat_is_a_repeat_too() {
    swapped(Repeat, Repeat).passes();
    swapped(Repeat, Applied).breaks(&[OnceInOrder], "after the later command o2");
    swapped(Applied, Repeat).breaks(&[OnceInOrder], "after the later command o2");
}

/// At the check, the last entry of a command in `WITNESS`'s inbox has a doubt.
fn doubting(id: &str, code: &str) -> History {
    let mut history = History::new();
    alter!(history, WITNESS, CHECK.., Inbox(inbox) => {
        inbox.entries.iter_mut().rfind(|entry| entry.id == id).unwrap().doubts = vec![Doubt::new(code, "In doubt.")]
    });
    history
}

#[test]
fn an_entry_is_late_or_unseen_only_by_a_restart_since_the_issue() {
    for (id, code) in [("o2", "maybe_late"), ("o3", "maybe_unseen")] {
        let mut history = doubting(id, code);
        history.restart(WITNESS, s(3), s(4), Disk::Kept);
        history.breaks(&[OnceInOrder], "with no restart to cause it");
        history.restart(WITNESS, s(251), s(252), Disk::Kept);
        history.passes();
    }
}

#[test]
fn a_restart_of_its_crew_may_leave_an_order_unseen_but_no_entry_late() {
    for (id, code, is_right) in [("o2", "maybe_late", false), ("o3", "maybe_unseen", true)] {
        let mut history = doubting(id, code);
        history.restart("d2-s1-c1", s(251), s(252), Disk::Kept);
        assert_eq!(history.report().ok, is_right, "{code}");
    }
}

#[test]
fn an_order_may_be_unseen_if_a_radio_that_had_it_has_joined_a_team_that_was_not_sent_it() {
    let outsider = "d1-s2-c1-u1";
    for (device, mover, crew, is_wrong) in [
        (outsider, MOVER, "d1-s2-c1", false),
        (outsider, HIDDEN, "d1-s2-c1", true),
        (outsider, MOVER, "d1-s1-c1", true),
        (WITNESS, MOVER, "d2-s1-c1", true),
    ] {
        let (mut history, to) = (History::new(), Placement { crew: crew.into() });
        history.add(write(s(80), mover, Request::Place(to.clone()), Outcome::Reply(Reply::Placed(to))));
        history.read_again(device, s(90), |reply| matches!(reply, Reply::Inbox(_)));
        alter!(history, device, s(89)..s(91), Inbox(inbox) => {
            inbox.entries.push(entry(EntryType::Cancelled, "o3"));
            inbox.entries.last_mut().unwrap().doubts = vec![Doubt::new("maybe_unseen", "In doubt.")];
        });
        let examples = &history.report().promises[&OnceInOrder].examples;
        assert_eq!(
            examples.iter().any(|it| it.contains("no restart to cause it")),
            is_wrong,
            "{device} {mover} {crew}"
        );
    }
}

#[test]
fn an_order_may_be_unseen_if_a_radio_that_had_it_has_carried_it_round_a_crews_broken_uplink() {
    for (is_broken, is_wrong) in [(true, false), (false, true)] {
        let mut history = doubting("o3", "maybe_unseen");
        if is_broken {
            history.cut_both_ways(&["d2-s1-c1"], &["d2-s1"], s(49)..s(56));
        }
        let examples = &history.report().promises[&OnceInOrder].examples;
        assert_eq!(examples.iter().any(|it| it.contains("no restart to cause it")), is_wrong);
    }
}

#[test]
fn another_crews_broken_uplink_leaves_an_order_unseen_only_by_a_radio_that_has_turned_to_that_crew() {
    for (has_turned, is_broken, is_wrong) in [(true, true, false), (false, true, true), (true, false, true)] {
        let mut history = doubting("o3", "maybe_unseen");
        if has_turned {
            history.cut_both_ways(&[WITNESS], &["d2-s1-c1"], s(49)..s(56));
        }
        if is_broken {
            history.cut_both_ways(&["d2-s1-c2"], &["d2-s1"], s(49)..s(56));
        }
        let examples = &history.report().promises[&OnceInOrder].examples;
        let is_flagged = examples.iter().any(|it| it.contains("no restart to cause it"));
        assert_eq!(is_flagged, is_wrong, "{has_turned} {is_broken}");
    }
}
