//! Right runs that the checker once called wrong, and wrong ones that it still excuses.

use echelon_api::EntryType::Applied;
use echelon_api::{CommandKind, Enrolled, InboxEntry, NewDevice, Reply, Request};
use echelon_checker::Promise::{Delivered, OnceInOrder};
use echelon_checker::history::{Disk, Entry, Outcome};

use crate::model::{CHECK, MOVER, WITNESS, entry, s, write};
use crate::{History, alter, with_inbox};

const HOME: &str = "d2-s1-c1";
const AWAY: &str = "d2-s1-c2";

/// `ic` enrols a new radio for `WITNESS` at home.
fn replace(history: &mut History, at: u64) {
    let device = NewDevice { device: WITNESS.into(), replace: true, ..NewDevice::default() };
    let enrolled = Enrolled { device: WITNESS.into(), crew: HOME.into(), replaced: true, ..Enrolled::default() };
    history.add(write(s(at), "ic", Request::Enrol { device, key: None }, Outcome::Reply(Reply::Enrolled(enrolled))));
    history.restart(WITNESS, s(at), s(at + 1), Disk::NewRadio);
}

#[test]
fn a_second_radio_may_have_obeyed_unread_the_reassignment_that_the_first_had_shown() {
    let may_be_away = |failing| {
        let mut history = History::new();
        let order = InboxEntry { kind: CommandKind::Reassign, to: Some(AWAY.into()), ..entry(Applied, "r") };
        history.issue(s(210) + 1, &order, WITNESS, 3600);
        history.deliver(WITNESS, s(211), order);
        alter!(history, WITNESS, CHECK.., Inbox(inbox) => inbox.entries.retain(|entry| entry.id != "r"));
        replace(&mut history, 212);
        history.note(s(213), Entry::DiskUnreadable { node: WITNESS.into(), failing });
        history.read_again(WITNESS, s(220), |reply| matches!(reply, Reply::Status(_)));
        alter!(history, WITNESS, s(220)..s(221), Status(status) => status.parent = Some(AWAY.into()));
        replace(&mut history, 230);
        !history.report().promises[&OnceInOrder].examples.iter().any(|example| example.contains("nothing had put it"))
    };
    assert!(may_be_away(true));
    assert!(!may_be_away(false));
}

/// It had a path for the whole three minutes that it stood, and is lost for good.
#[test]
fn an_order_that_never_arrives_is_wrong_though_it_has_expired() {
    let mut history = History::new();
    history.issue(s(60) + 1, &entry(Applied, "x"), WITNESS, 180);
    let report = history.report();
    let verdict = &report.promises[&Delivered];
    assert!(verdict.examples.iter().any(|example| example.contains("came never")), "{report}");
    assert!(verdict.late < verdict.violations, "{report}");
}

/// `MOVER` can't hear its new team.
#[test]
fn a_mover_is_owed_an_order_through_the_crew_that_it_still_hears() {
    let mut history = with_inbox(MOVER, |inbox| inbox.last_mut().unwrap().0 = s(251));
    let is_late = |history: &History| {
        let examples = &history.report().promises[&Delivered].examples;
        examples.iter().any(|example| example.contains(&format!("due in the inbox of {MOVER}")))
    };
    assert!(is_late(&history));
    history.cut_both_ways(&[MOVER], &["d2-s2-c1", "d2-s2-c2"], s(60)..s(250));
    assert!(!is_late(&history));
    for (at, beside) in [(s(60), Some("d2-s1-c1".to_owned())), (s(250), None)] {
        history.note(at, Entry::Stays { node: MOVER.into(), beside });
    }
    assert!(is_late(&history));
}

/// Bug 1583.
#[test]
fn a_name_may_be_listed_twice_only_after_a_post_has_lost_an_enrolment_and_not_at_the_check() {
    let is_wrong = |disk, at| {
        let mut history = History::new();
        replace(&mut history, 212);
        history.restart("ic", s(215), s(216), disk);
        replace(&mut history, 222);
        history.read_again("ic", at, |reply| matches!(reply, Reply::Roster(_)));
        alter!(history, "ic", at..at + s(1), Roster(roster) => {
            roster.members.extend(roster.members.iter().find(|member| member.device == WITNESS).cloned())
        });
        history.report().to_string().contains("twice in one reply")
    };
    let cases = [(Disk::Empty, s(230)), (Disk::Kept, s(230)), (Disk::Empty, s(220)), (Disk::Empty, CHECK + s(1))];
    assert_eq!(cases.map(|(disk, at)| is_wrong(disk, at)), [false, true, true, true]);
}

/// Bug 2411.
#[test]
fn a_name_may_not_be_listed_twice_if_the_post_had_got_the_lost_enrolment_back() {
    let is_wrong = |again| {
        let mut history = History::new();
        replace(&mut history, 212);
        history.restart("ic", s(215), s(216), Disk::Empty);
        replace(&mut history, again);
        history.read_again("ic", s(285), |reply| matches!(reply, Reply::Roster(_)));
        alter!(history, "ic", s(285)..s(286), Roster(roster) => {
            roster.members.extend(roster.members.iter().find(|member| member.device == WITNESS).cloned())
        });
        history.report().to_string().contains("twice in one reply")
    };
    assert_eq!([270, 280].map(is_wrong), [false, true]);
}
