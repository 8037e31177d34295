//! Messages, and their receipts.

use echelon_api::{CursorQuery, Message, Messages, NewMessage, Partial, Reply, Request};
use echelon_checker::Promise::{Converged, Critical, Saved, TrueAcknowledgments, TrueAge};
use echelon_checker::history::{Disk, Micros, Outcome};

use crate::History;
use crate::model::{CHECK, HIDDEN, MOVER, Plot, WITNESS, read, s, write};
use crate::reshaping::{moving, with_retired};

const SENDER: &str = "d2-s2-c1-u1";
const MATE: &str = "d2-s2-c2-u1";

fn said(at: Micros, from: &str, to: &str) -> (History, Message) {
    said_in(History::new(), at, from, to)
}

fn said_in(mut history: History, at: Micros, from: &str, to: &str) -> (History, Message) {
    let fields = serde_json::json!({"id": "m", "from": from, "to": to, "text": "Spot fire", "age_ms": null});
    let message = serde_json::from_value::<Message>(fields).unwrap();
    let request = Request::Say { message: NewMessage { to: to.into(), text: message.text.clone() }, key: None };
    history.add(write(at + 1, from, request, Outcome::Reply(Reply::Said(message.clone()))));
    (history, message)
}

fn warning() -> (History, Message) {
    said(s(80), SENDER, "d2-s2")
}

fn delivered(message: &Message) -> Message {
    Message { received: Some(true), pending: Some(Vec::new()), ..message.clone() }
}

impl History {
    fn listing(mut self, node: &str, at: Micros, messages: &[&Message]) -> Self {
        let messages = messages.iter().copied().cloned().collect();
        let page = Messages { messages, next: String::new(), more: false, rewound: false, doubts: Vec::new() };
        self.add([read(at, node, Request::Messages(CursorQuery::default()), Reply::Messages(page))]);
        self
    }
}

#[test]
fn a_message_comes_once_and_unchanged_with_its_age() {
    let (shown, message) = (|messages: &[&Message]| warning().0.listing("d2", s(90), messages), warning().1);
    let aged = |age_ms| Message { age_ms: Some(age_ms), ..message.clone() };
    shown(&[&aged(10_000)]).passes();
    shown(&[&aged(9_900)]).breaks(&[TrueAge], "too low an age");
    shown(&[&message, &message]).breaks(&[Critical], "twice listed");
    shown(&[&Message { text: "All clear".into(), ..message.clone() }]).breaks(&[Critical], "no one had sent");
}

#[test]
fn a_message_is_owed_to_the_units_above_and_to_each_mate() {
    for node in ["ic", "d2-s2-c1", MATE] {
        warning().0.listing(node, s(139), &[]).passes();
        warning().0.listing(node, s(141), &[]).is_late(Critical, "after 60 s with a path");
        warning().0.listing(node, CHECK + s(1), &[]).breaks(&[Critical], "ended without");
    }
    warning().0.listing("d1", CHECK + s(1), &[]).listing(WITNESS, CHECK + s(1), &[]).passes();
}

#[test]
fn a_kept_disk_keeps_a_message() {
    let restarted = |disk| {
        let (mut history, message) = warning();
        history.restart("d2-s2", s(85), s(86), disk);
        history.listing("d2-s2", s(81), &[&message]).listing("d2-s2", s(87), &[])
    };
    restarted(Disk::Empty).passes();
    restarted(Disk::Kept).breaks(&[Saved], "no longer had");
}

#[test]
fn a_receipt_is_false_if_the_unit_lacks_the_message_or_can_not_have_had_it() {
    let (history, message) = warning();
    let history = history.listing(SENDER, s(81), &[&delivered(&message)]);
    history.passes();
    history.listing("d2-s2", s(82), &[]).breaks(&[TrueAcknowledgments], "had a false receipt");

    let (history, message) = said(s(110), HIDDEN, "d1");
    history.listing(HIDDEN, s(111), &[&delivered(&message)]).breaks(&[TrueAcknowledgments], "had a false receipt");
}

/// `MOVER` joins the team at 70 s.
#[test]
fn no_one_is_pending_only_if_each_mate_whom_its_crew_had_heard_has_it() {
    let lacked_by = |mate, at| {
        let (history, message) = said(at, SENDER, "d2-s2");
        history.listing(SENDER, at + s(1), &[&delivered(&message)]).listing(mate, at + s(2), &[])
    };
    lacked_by(MATE, s(71)).breaks(&[TrueAcknowledgments], "which d2-s2-c2-u1 lacked");
    lacked_by(MOVER, s(71)).passes();
    lacked_by(MOVER, s(131)).breaks(&[TrueAcknowledgments], "which d2-s1-c1-u2 lacked");
}

#[test]
fn a_mate_whose_crew_is_moved_after_the_message_must_have_it_too() {
    let is_wrong = |moved_at| {
        let plot = Plot { changes: vec![(moved_at, moving("d2-s2-c2", "d1-s2"))], ..Plot::default() };
        let (history, message) = said_in(History::of(plot), s(80), SENDER, "d2-s2");
        let history = history.listing(SENDER, s(90), &[&delivered(&message)]).listing(MATE, s(91), &[]);
        history.report().to_string().contains("which d2-s2-c2-u1 lacked")
    };
    assert_eq!([s(85), s(75)].map(is_wrong), [true, false]);
}

#[test]
fn the_senders_wait_has_ended_at_the_check() {
    let (ending, all) = (|shown| warning().0.listing(SENDER, CHECK + s(1), &[&shown]), delivered(&warning().1));
    ending(all.clone()).passes();
    ending(Message { stale: true, ..all.clone() }).breaks(&[Converged], "still waited");
    ending(Message { pending: Some(vec![MATE.into()]), ..all }).breaks(&[Converged], "still waited");
}

/// Bug 2381.
#[test]
fn a_message_must_outlive_its_senders_disk_only_if_a_unit_has_it() {
    let is_owed = |holder| {
        let (mut history, message) = warning();
        history.restart(SENDER, s(85), s(86), Disk::Empty);
        let history = history.listing(holder, s(81), &[&message]).listing("ic", CHECK + s(1), &[]);
        history.report().to_string().contains("ended without the message")
    };
    assert_eq!(["d2-s2-c1", MATE].map(is_owed), [true, false]);
}

/// Bug 2381. `d1-s1-c1` is behind the ridge from before its retirement until it has gone.
#[test]
fn a_sender_may_wait_for_good_only_for_those_who_went_home_unheard() {
    let is_wrong = |team: &str, is_crew_awaited| {
        let (sender, crew) = (format!("{team}-c2-u1"), format!("{team}-c1"));
        let (history, message) = said_in(with_retired(&crew, s(110)), s(250), &sender, team);
        let partial = Some(Partial { out_of_reach: vec![crew.clone()], ..Partial::default() });
        let shown = match is_crew_awaited {
            true => Message { stale: true, partial, ..delivered(&message) },
            false => Message { pending: Some(vec![format!("{crew}-u1")]), ..delivered(&message) },
        };
        history.listing(&sender, CHECK + s(1), &[&shown]).report().to_string().contains("still waited")
    };
    for is_crew_awaited in [false, true] {
        assert_eq!(["d1-s1", "d1-s2"].map(|team| is_wrong(team, is_crew_awaited)), [false, true]);
    }
}

#[test]
fn a_thiefs_receipt_is_false_once_the_reader_has_the_news() {
    let sender = "d2-s1-c1-u1";
    let read_at = |at| {
        let (history, message) = said_in(crate::thefts::with_theft(), at, sender, "d2-s1");
        history.listing(sender, at + s(1), &[&Message { received: Some(true), ..message }]).listing(
            "d2-s1",
            at + s(2),
            &[],
        )
    };
    read_at(s(70)).passes();
    read_at(s(150)).breaks(&[TrueAcknowledgments], "had a false receipt");
}
