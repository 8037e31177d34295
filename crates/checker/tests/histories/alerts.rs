use echelon_api::{EntryType, Reply};
use echelon_checker::Promise::*;
use echelon_checker::history::{Entry, Micros, Outcome};

use crate::History;
use crate::model::{HIDDEN, WITNESS, entry, inbox_page, s};

fn with_alert(at: Micros, device: &str, id: &str) -> History {
    let (mut history, mut page) = (History::new(), inbox_page(at, device, false, Vec::new()));
    let Entry::Read { outcome: Outcome::Reply(Reply::Inbox(inbox)), .. } = &mut page.entry else { unreachable!() };
    inbox.alerts.push(entry(EntryType::Alert, id));
    history.add([page]);
    history
}

#[test]
fn an_alert_just_ahead_of_its_entry_is_allowed() {
    assert!(with_alert(s(150) + 200_000, WITNESS, "o4").report().ok);
}

#[test]
fn an_alert_outside_the_target() {
    with_alert(s(51), HIDDEN, "o3").breaks(&[OnceInOrder], "did not bind it");
}

#[test]
fn an_alert_after_a_seen_cancellation() {
    with_alert(s(57), WITNESS, "o3").breaks(&[CancelWins], "having shown its cancellation at 55.300 s");
}
