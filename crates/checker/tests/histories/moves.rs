//! Which move wins. `MOVER` joins `d2-s2-c1` at 70 s of its own accord, and is there at the check.

use echelon_api::EntryType::{self, Applied, Repeat};
use echelon_api::{CommandKind, Enrolled, InboxEntry, NewDevice, Reply, Request};
use echelon_checker::Promise::{Converged, Delivered, OnceInOrder, Saved};
use echelon_checker::history::{Disk, Entry, Micros, Outcome};

use crate::model::{CHECK, MOVER, WITNESS, entry, inbox_page, s, write};
use crate::roll_calls::roll_call;
use crate::{EVERY_NODE, History, alter};

const HERE: &str = "d2-s2-c1";
const THERE: &str = "d2-s2-c2";

fn reassign(kind: EntryType, id: &str, to: &str) -> InboxEntry {
    InboxEntry {
        zone: None,
        replaces: Vec::new(),
        kind: CommandKind::Reassign,
        issuer: "d2".into(),
        to: Some(to.into()),
        ..entry(kind, id)
    }
}

/// Each reassignment of `MOVER`: its issue, its entry into the inbox, and its crew.
fn reassigned(orders: &[(Micros, Micros, &str)]) -> History {
    let mut history = History::new();
    // After a lost disk in the division no repeat is needless.
    history.restart("d2-s1-c2", s(3), s(4), Disk::Empty);
    for (number, &(issued, entered, to)) in orders.iter().enumerate() {
        let entry = reassign(Repeat, &format!("r{number}"), to);
        history.issue(issued, &entry, MOVER, 20);
        history.deliver(MOVER, entered, entry);
    }
    history
}

#[test]
fn a_reassignment_wins_against_a_move_that_its_issuer_had_heard_of_even_as_a_repeat() {
    reassigned(&[(s(140), s(141), THERE)]).breaks(&[OnceInOrder], "the move that wins is to d2-s2-c2");
    reassigned(&[(s(69), s(71), THERE)]).passes();
    reassigned(&[(s(75), s(76), THERE)]).passes();
}

#[test]
fn a_move_that_the_issuer_had_not_heard_of_wins() {
    let cut_off = |until| {
        let mut history = reassigned(&[(s(80), s(86), HERE)]);
        let (Request::Place(placement), _) = history.write_at(s(70)) else { unreachable!() };
        placement.crew = THERE.into();
        history.cut_both_ways(&[MOVER], &["d2-s1-c1", "d2-s1-c2", HERE, THERE], s(65)..s(until));
        history
    };
    cut_off(85).breaks(&[OnceInOrder], "the move that wins is to d2-s2-c2");
    cut_off(75).passes();
}

#[test]
fn a_later_reassignment_wins_whichever_comes_first() {
    reassigned(&[(s(140), s(144), THERE), (s(142), s(143), HERE)]).passes();
    reassigned(&[(s(140), s(144), HERE), (s(142), s(143), THERE)]).breaks(&[OnceInOrder], "the move that wins");
}

#[test]
fn a_device_that_stayed_obeys_later_only_a_reassignment_that_it_asked_about() {
    let having_asked = |maybe_crew: Option<&str>| {
        let mut history = reassigned(&[(s(140), s(144), THERE), (s(142), s(143), HERE)]);
        history.read_again(MOVER, s(145), |reply| matches!(reply, Reply::Status(_)));
        alter!(history, MOVER, s(144)..s(146), Status(status) => {
            (status.parent, status.maybe_crew) = (Some(THERE.into()), maybe_crew.map(String::from));
        });
        history.read_again(MOVER, s(147), |reply| matches!(reply, Reply::Status(_)));
        history.report().promises[&OnceInOrder].examples.iter().all(|example| !example.contains("nothing had put it"))
    };
    assert!(having_asked(Some(HERE)));
    assert!(!having_asked(None) && !having_asked(Some("d2-s1-c1")));
}

#[test]
fn asking_about_an_earlier_move_does_not_let_a_device_go_back_to_it() {
    let goes_back = |orders: &[(Micros, Micros, &str)], stays: &str, asks: &str| {
        let mut history = reassigned(orders);
        for (at, parent, maybe_crew) in [(145, stays, asks), (147, asks, stays)] {
            history.read_again(MOVER, s(at), |reply| matches!(reply, Reply::Status(_)));
            alter!(history, MOVER, s(at - 1)..s(at + 1), Status(status) => {
                (status.parent, status.maybe_crew) = (Some(parent.into()), Some(maybe_crew.into()));
            });
        }
        let wrong = format!("gave its crew as {asks}, where nothing had put it");
        let examples = &history.report().promises[&OnceInOrder].examples;
        assert!(examples.iter().any(|example| example.contains(&wrong)), "{examples:?}");
    };
    goes_back(&[(s(140), s(144), THERE), (s(142), s(143), HERE)], HERE, THERE);
    // Only its holder can take it back to its own move.
    goes_back(&[(s(140), s(141), THERE)], THERE, HERE);
}

#[test]
fn a_lost_disk_undoes_no_move_that_had_been_heard_of() {
    let losing_it_at = |killed| {
        let mut history = reassigned(&[(s(140), s(141), THERE)]);
        history.restart(MOVER, s(killed), s(killed + 1), Disk::Old { as_of_us: s(139) });
        history.0.retain(|record| {
            !(s(92)..s(205)).contains(&record.at_us)
                || !matches!(record.entry, Entry::Read { request: Request::Roster(_), .. })
        });
        history.report().promises[&OnceInOrder].examples.iter().any(|example| example.contains("the move that wins"))
    };
    assert!(losing_it_at(251));
    assert!(!losing_it_at(190));
}

#[test]
fn a_copy_of_a_disk_lacks_an_earlier_move_only_if_that_disk_had_no_room_for_it() {
    let may_go_back = |full_until| {
        let mut history = reassigned(&[(s(140), s(141), THERE)]);
        history.note(s(139), Entry::DiskFull { node: MOVER.into(), full: true });
        history.note(s(full_until), Entry::DiskFull { node: MOVER.into(), full: false });
        history.read_again(MOVER, s(142), |reply| matches!(reply, Reply::Status(_)));
        alter!(history, MOVER, s(141)..s(143), Status(status) => status.parent = Some(THERE.into()));
        history.restart(MOVER, s(160), s(161), Disk::Old { as_of_us: s(150) });
        history.read_again(MOVER, s(162), |reply| matches!(reply, Reply::Status(_)));
        !history.report().promises[&OnceInOrder].examples.iter().any(|example| example.contains("nothing had put it"))
    };
    assert_eq!([151, 143].map(may_go_back), [true, false]);
}

#[test]
fn nothing_else_moves_a_device() {
    let mut history = History::new();
    history.read_again(MOVER, s(71), |reply| matches!(reply, Reply::Status(_)));
    history.passes();
    history.read_again(MOVER, s(69), |reply| matches!(reply, Reply::Status(_)));
    history.breaks(&[OnceInOrder], "where nothing had put it");
}

#[test]
fn a_reassignment_of_a_unit_binds_those_listed_and_no_newcomer() {
    let reaching = |devices: &[&str]| {
        let (mut history, entry) = (History::new(), reassign(Applied, "r", HERE));
        history.issue(s(10), &entry, HERE, 150);
        for &device in devices {
            history.deliver(device, s(if device == MOVER { 71 } else { 11 }), entry.clone());
        }
        history
    };
    reaching(&["d2-s2-c1-u1", "d2-s2-c1-u2"]).passes();
    reaching(&["d2-s2-c1-u1"]).breaks(&[Delivered], "inbox of d2-s2-c1-u2");
    reaching(&["d2-s2-c1-u1", "d2-s2-c1-u2", MOVER]).breaks(&[OnceInOrder], "did not bind it");
}

#[test]
fn a_new_radio_is_where_it_was_enrolled_and_takes_each_order_afresh() {
    let enrolled_in = |crew: &str| {
        let mut history = History::new();
        let device = NewDevice { device: WITNESS.into(), replace: true, ..NewDevice::default() };
        let enrolled = Enrolled { device: WITNESS.into(), crew: crew.into(), replaced: true, ..Enrolled::default() };
        history.add(write(
            s(252),
            "ic",
            Request::Enrol { device, key: None },
            Outcome::Reply(Reply::Enrolled(enrolled)),
        ));
        history.restart(WITNESS, s(251), s(253), Disk::NewRadio);
        let repeats = ["o1", "o2", "o4"].map(|id| entry(Repeat, id)).to_vec();
        history.add([inbox_page(s(254), WITNESS, true, repeats.clone())]);
        alter!(history, WITNESS, CHECK.., Inbox(inbox) => inbox.entries = repeats.clone());
        alter!(history, EVERY_NODE, CHECK.., Summary(summary) => if summary.unit == "ic" || WITNESS.starts_with(&summary.unit) {
            summary.events -= 51
        });
        history
    };
    enrolled_in("d2-s1-c1").passes();
    assert!(enrolled_in("d2-s1-c2").report().promises[&Saved].examples[0].contains("gave its parent as"));
}

#[test]
fn a_new_radio_ends_where_the_last_word_on_its_call_sign_leads() {
    const HOME: &str = "d2-s1-c1";
    const AWAY: &str = "d2-s1-c2";
    // `WITNESS` is at home at the check, whatever its new radio was told.
    let is_wrong = |orders: &[(u64, &str)], named: Option<&str>| {
        let mut history = History::new();
        let device =
            NewDevice { device: WITNESS.into(), replace: true, crew: named.map(String::from), ..NewDevice::default() };
        let enrolled = Enrolled {
            device: WITNESS.into(),
            crew: named.unwrap_or(HOME).into(),
            replaced: true,
            ..Enrolled::default()
        };
        history.add(write(
            s(200),
            "ic",
            Request::Enrol { device, key: None },
            Outcome::Reply(Reply::Enrolled(enrolled)),
        ));
        history.restart(WITNESS, s(150), s(253), Disk::NewRadio);
        for &(issued, to) in orders {
            let entry = reassign(Repeat, &format!("r{issued}"), to);
            history.issue(s(issued), &entry, WITNESS, 1);
            let (Request::Issue { command, .. }, _) = history.write_at(s(issued)) else { unreachable!() };
            command.expires_s = None;
            history.deliver(WITNESS, s(254), entry);
        }
        history.report().promises[&OnceInOrder]
            .examples
            .iter()
            .any(|example| example.contains("the move that wins is to d2-s1-c2"))
    };
    assert!(is_wrong(&[(160, HOME), (180, AWAY)], None));
    assert!(!is_wrong(&[(160, AWAY), (180, HOME)], None));
    assert!(is_wrong(&[(220, AWAY)], Some(HOME)));
    assert!(!is_wrong(&[(180, AWAY)], Some(HOME)));
    assert!(is_wrong(&[(180, HOME)], Some(AWAY)));
}

#[test]
fn a_reassignment_may_have_moved_a_device_whose_inbox_went_unread_with_its_disk() {
    let may_be_there = |failing| {
        let mut history = History::new();
        history.issue(s(50) + 1, &reassign(Applied, "r", HERE), MOVER, 10);
        history.note(s(49), Entry::DiskUnreadable { node: MOVER.into(), failing });
        history.read_again(MOVER, s(51), |reply| matches!(reply, Reply::Status(_)));
        history.restart(MOVER, s(52), s(53), Disk::Old { as_of_us: s(49) });
        !history.report().promises[&OnceInOrder].examples.iter().any(|example| example.contains("nothing had put it"))
    };
    assert!(may_be_there(true) && !may_be_there(false));
}

#[test]
fn a_roll_call_awaits_a_device_that_still_asks_whether_to_obey() {
    let complains = |lists: [&[&str]; 3]| {
        let mut history = reassigned(&[]);
        let entry = reassign(Repeat, "r0", THERE);
        let command = history.issue(s(69), &entry, MOVER, 3600);
        history.deliver(MOVER, s(71), entry);
        alter!(history, MOVER, CHECK.., Status(status) => status.maybe_crew = Some(THERE.into()));
        history.add([roll_call(CHECK + s(1), "d2", &command, lists)]);
        history.report().promises[&Converged].examples.iter().any(|example| example.contains("as pending"))
    };
    assert!(!complains([&[], &[MOVER], &[]]));
    assert!(complains([&[MOVER], &[], &[]]) && complains([&[], &[], &[MOVER]]));
}

#[test]
fn a_roll_call_has_as_applied_a_device_that_obeyed_and_moved_on_and_none_that_never_moved() {
    let complains = |issued, entered, lists: [&[&str]; 3]| {
        let mut history = reassigned(&[]);
        let entry = reassign(Repeat, "r0", THERE);
        let command = history.issue(issued, &entry, MOVER, 3600);
        history.deliver(MOVER, entered, entry);
        history.cut_both_ways(&[MOVER], &["d2-s1-c1", "d2-s1-c2", HERE, THERE], s(65)..s(85));
        history.add([roll_call(CHECK + s(1), "d2", &command, lists)]);
        history.report().promises[&Converged].examples.iter().any(|example| example.contains("should name"))
    };
    let (applied, left): ([&[&str]; 3], [&[&str]; 3]) = ([&[MOVER], &[], &[]], [&[], &[], &[MOVER]]);
    assert!(!complains(s(60), s(61), applied) && complains(s(60), s(61), left));
    assert!(complains(s(80), s(86), applied) && !complains(s(80), s(86), left));
}
