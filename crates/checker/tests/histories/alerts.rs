use echelon_api::{EntryType, Reply};
use echelon_checker::Promise::*;
use echelon_checker::history::{Entry, Micros, Outcome, Record};

use crate::model::{HIDDEN, WITNESS, entry, inbox_page, s};
use crate::{History, with_inbox};

fn alert(at: Micros, device: &str, id: &str) -> Record {
    let mut page = inbox_page(at, device, false, Vec::new());
    let Entry::Read { outcome: Outcome::Reply(Reply::Inbox(inbox)), .. } = &mut page.entry else { unreachable!() };
    inbox.alerts.push(entry(EntryType::Alert, id));
    page
}

fn with_alert(at: Micros, device: &str, id: &str) -> History {
    let mut history = History::new();
    history.add([alert(at, device, id)]);
    history
}

#[test]
fn an_alert_just_ahead_of_its_entry_is_allowed() {
    assert!(with_alert(s(150) + 200_000, WITNESS, "o4").report().ok);
}

#[test]
fn a_holder_counts_as_alerted_by_an_alert_or_else_by_the_entry() {
    let mut history = with_inbox(WITNESS, |inbox| inbox.last_mut().unwrap().0 = s(150) + 500_000);
    let alerted = |history: &History| history.report().orders["all"].alerted_ms.max;
    assert_eq!(alerted(&history), Some(500.0));
    history.add([alert(s(150) + 400_000, WITNESS, "o4")]);
    assert_eq!(alerted(&history), Some(400.0));
}

#[test]
fn an_alert_outside_the_target() {
    with_alert(s(51), HIDDEN, "o3").breaks(&[OnceInOrder], "did not bind it");
}

#[test]
fn an_alert_after_a_seen_cancellation() {
    with_alert(s(57), WITNESS, "o3").breaks(&[CancelWins], "having shown its cancellation at 55.300 s");
}
