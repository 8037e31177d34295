//! When the alarm sounds.
//!
//! An evacuation sounds until it is answered. What can't be answered sounds for a minute from when this start first has it.

use std::collections::BTreeMap;

use echelon_api::{CommandKind, InboxEntry, Mayday, Status, Tally};
use echelon_node::Micros;

const NEW_FOR: Micros = 60_000_000;

/// What one run of the program is for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Cause {
    /// `evacuate` or `mayday`.
    pub kind: &'static str,
    pub id: String,
    pub from: String,
    pub text: String,
}

#[derive(Default)]
pub struct Causes {
    /// By id, when each of those that can't be answered was first seen.
    first_seen: BTreeMap<String, Micros>,
}

impl Causes {
    /// The newest evacuation and the newest mayday that must be heard. `orders` are those that stand, and only `alerts` are oldest first.
    pub fn at(
        &mut self,
        now: Micros,
        status: &Status,
        alerts: &[InboxEntry],
        orders: &[Tally],
        maydays: &[Mayday],
    ) -> Vec<Cause> {
        let before = std::mem::take(&mut self.first_seen);
        let mut is_new = |cause: &Cause| {
            let since = before.get(&cause.id).copied().unwrap_or(now);
            self.first_seen.insert(cause.id.clone(), since);
            now < since + NEW_FOR
        };
        let cause = |kind, id: &str, from: &str, text: &str| Cause {
            kind,
            id: id.into(),
            from: from.into(),
            text: text.into(),
        };

        let is_unanswered =
            |order: &&Tally| order.command.kind == CommandKind::Evacuate && order.answer_version.is_none();
        let unanswered = orders.iter().filter(is_unanswered).map(|Tally { command, .. }| command);
        let unanswered = unanswered.map(|order| cause("evacuate", &order.id, &order.issuer, &order.text));
        let early = alerts.iter().rev().map(|alert| cause("evacuate", &alert.id, &alert.issuer, &alert.text));
        let unanswered = early.chain(unanswered);
        let takes_answers = !status.revoked && !status.cannot_save;
        let mut evacuations = Vec::from_iter(unanswered.filter(|cause| takes_answers || is_new(cause)));
        let withheld = status.doubts.iter().filter(|doubt| doubt.code == "withheld_evacuation");
        let withheld = withheld.map(|doubt| cause("evacuate", &doubt.names.concat(), "", &doubt.text));
        evacuations.extend(withheld.filter(&mut is_new));

        let of_others = maydays.iter().filter(|call| call.device != status.node);
        let calls = of_others.map(|call| cause("mayday", &call.id, &call.device, &call.text));
        let calls = Vec::from_iter(calls.filter(is_new));
        [evacuations, calls].into_iter().filter_map(|all| all.into_iter().next()).collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    fn status() -> Status {
        from_value(json!({"node": "Ortiz", "tier": "device", "state": "ready", "links": [], "counters": {}})).unwrap()
    }

    fn order(id: &str, kind: &str, answer_version: Option<u32>) -> Tally {
        let order = json!({
            "id": id, "issuer": "ic", "kind": kind, "target": "ic", "text": "", "state": "standing", "answer_version": answer_version,
            "applied": 1, "accepted": 0, "unable": 0, "pending": 0, "left": 0,
        });
        from_value(order).unwrap()
    }

    fn call(id: &str, device: &str) -> Mayday {
        Mayday { id: id.into(), device: device.into(), ..Mayday::default() }
    }

    fn ids(causes: Vec<Cause>) -> Vec<String> {
        causes.into_iter().map(|cause| cause.id).collect()
    }

    #[test]
    fn an_evacuation_sounds_until_it_is_answered_and_a_notice_never_does() {
        let orders =
            [order("answered", "evacuate", Some(2)), order("open", "evacuate", None), order("n", "notice", None)];
        let mut causes = Causes::default();
        for now in [0, 100 * NEW_FOR] {
            assert_eq!(ids(causes.at(now, &status(), &[], &orders, &[])), ["open"]);
        }
        assert!(causes.at(0, &status(), &[], &[orders[0].clone(), orders[2].clone()], &[]).is_empty());
    }

    #[test]
    fn an_evacuation_sounds_while_its_entry_waits_for_its_turn() {
        let alert = json!({"type": "alert", "id": "early", "issuer": "ic", "kind": "evacuate", "text": "Go"});
        assert_eq!(ids(Causes::default().at(0, &status(), &[from_value(alert).unwrap()], &[], &[])), ["early"]);
    }

    #[test]
    fn each_mayday_of_another_sounds_for_a_minute() {
        let (mut causes, status) = (Causes::default(), status());
        let calls = [call("own", "Ortiz"), call("second", "Baker"), call("first", "Baker")];
        assert_eq!(ids(causes.at(0, &status, &[], &[], &calls[2..])), ["first"]);
        assert!(causes.at(NEW_FOR, &status, &[], &[], &calls[2..]).is_empty());
        assert_eq!(ids(causes.at(NEW_FOR, &status, &[], &[order("e", "evacuate", None)], &calls)), ["e", "second"]);
        assert!(causes.at(2 * NEW_FOR, &status, &[], &[], &calls).is_empty());
    }

    #[test]
    fn an_evacuation_that_cannot_be_answered_sounds_for_a_minute() {
        let withheld = echelon_api::Doubt::new("withheld_evacuation", "Go east.").about(["e".to_owned()]);
        let (revoked, doubting) = (Status { revoked: true, ..status() }, Status { doubts: vec![withheld], ..status() });
        let (failing, open) = (Status { cannot_save: true, ..status() }, vec![order("e", "evacuate", None)]);
        for (status, orders) in [(revoked, open.clone()), (failing, open), (doubting, vec![])] {
            let mut causes = Causes::default();
            assert_eq!(ids(causes.at(5, &status, &[], &orders, &[])), ["e"]);
            assert!(causes.at(5 + NEW_FOR, &status, &[], &orders, &[]).is_empty());
        }
    }
}
