//! An evacuation whose route is changed.

use echelon_api::{EntryType, Reply, Request};
use echelon_checker::Promise;
use echelon_checker::history::Outcome;

use crate::History;
use crate::model::{HIDDEN, entry, s, write};

/// Bug 3570. `HIDDEN` gets the old route, and is behind its ridge while that is replaced.
#[test]
fn a_radio_that_has_only_the_old_route_must_be_told_when_the_replacement_is_cancelled() {
    let is_wrong = |is_cancelled: bool, ended: Option<&str>| {
        let mut history = History::new();
        history.issue(s(81), &entry(EntryType::Applied, "old"), "ic", 3600);
        history.deliver(HIDDEN, s(82), entry(EntryType::Applied, "old"));
        let mut new = history.issue(s(121), &entry(EntryType::Applied, "new"), "ic", 3600);
        if let (Request::Issue { command, .. }, _) = history.write_at(s(121)) {
            command.replaces = vec!["old".into()];
        }
        if is_cancelled {
            new.state = echelon_api::CommandState::Cancelled;
            let request = Request::Cancel { id: "new".into(), key: None };
            history.add(write(s(131), "ic", request, Outcome::Reply(Reply::Cancelled(new))));
        }
        ended.into_iter().for_each(|id| history.deliver(HIDDEN, s(202), entry(EntryType::Cancelled, id)));
        let examples = &history.report().promises[&Promise::CancelWins].examples;
        examples.iter().any(|it| it.contains("though its replacement was cancelled"))
    };
    assert!(is_wrong(true, None));
    assert!(!is_wrong(true, Some("old")) && !is_wrong(true, Some("new")) && !is_wrong(false, None));
}
