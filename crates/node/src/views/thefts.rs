//! A post's alarms for what a stolen relay has done, and the doubts of those who took it.

use echelon_api::Doubt;
use echelon_crdt::{CommandId, Entry};
use echelon_incident::NodeId;

use super::View;
use crate::signing::Statement;
use crate::wire::{Evidence, Forgery};

impl View<'_> {
    pub(super) fn doubts_of_thefts(&self) -> impl Iterator<Item = Doubt> {
        self.replicator.roster.forgeries.all().filter_map(|evidence| self.doubt_of(evidence))
    }

    /// The alarms for the orders that a post's list about this node lacks, though others have taken them.
    pub(super) fn doubts_of_refused_orders(&self, node: NodeId) -> impl Iterator<Item = Doubt> {
        let (tree, unit) = (&self.incident.tree, self.replica.unit_of(node));
        let is_lacking = move |evidence: &&Evidence| {
            let Forgery::Command(id, ..) = &evidence.forgery else { return false };
            (tree.contains(unit, id.issuer()) || tree.may_command(id.issuer(), unit))
                && self.replica.commands().get(id).is_none_or(|entry| entry.body.is_none())
        };
        self.replicator.roster.forgeries.all().filter(is_lacking).filter_map(|evidence| self.doubt_of(evidence))
    }

    /// On a post, an order's alarm. On a node that believed the thief before it had the news, a warning.
    pub(super) fn doubt_of_theft(&self, id: CommandId, entry: &Entry) -> Option<Doubt> {
        if let Some(evidence) = self.replicator.roster.forgeries.of(id).filter(|_| !entry.is_dead()) {
            return self.doubt_of(evidence);
        }
        let (statement, unit, signature, code, deed) = match (&entry.cancel, entry.body.as_deref()) {
            _ if entry.expired => return None,
            (Some(cancel), _) => {
                let deed = "cancelled this order, which may still hold";
                (
                    Statement::of_cancel(id, &entry.header, cancel),
                    cancel.by,
                    &cancel.signature,
                    "stolen_cancellation",
                    deed,
                )
            }
            (None, body) => {
                let deed = "gave this order, and command has not confirmed it";
                (Statement::of_command(id, &entry.header, body?), id.issuer(), &body?.signature, "stolen_order", deed)
            }
        };
        let is_stolen = statement.is_by_thief(self.incident, unit, signature);
        is_stolen.then(|| {
            Doubt::new(code, format!("A relay that was stolen from {} {deed}. Ask your crew boss.", self.name(unit)))
        })
    }

    fn doubt_of(&self, evidence: &Evidence) -> Option<Doubt> {
        let thief = format!("The relay that was stolen from {}", self.name(evidence.thief(self.incident)?));
        let (code, id, text) = match &evidence.forgery {
            Forgery::Clearing(id, _) => {
                let caller = self.name(id.device());
                let text =
                    format!("{thief} cleared a mayday of {caller}'s. It is open again. Clear it only if it is over.");
                ("stolen_clearing", self.mayday_name(*id), text)
            }
            Forgery::Command(id, header, signed) => {
                let (id, target) = (self.command_name(*id), self.name(header.target));
                let (code, deed) = match signed.body().filter(|_| signed.cancel().is_none()) {
                    Some(body) => {
                        let (kind, to) = self.describe_action(&body.action);
                        let kind =
                            format!("{kind:?}").to_lowercase() + &to.map(|to| format!(" to {to}")).unwrap_or_default();
                        (
                            "stolen_order",
                            format!(
                                "gave {target} the order {id} ({kind}: {:?}), and some may be obeying it",
                                body.text
                            ),
                        )
                    }
                    None => (
                        "stolen_cancellation",
                        format!("cancelled the order {id} to {target}, and some may have stopped obeying it"),
                    ),
                };
                let text = format!(
                    "{thief} {deed}. If that order should hold, issue it again. Either way, cancel {id} on this post."
                );
                (code, id, text)
            }
        };
        Some(Doubt::new(code, text).about([id]))
    }
}
