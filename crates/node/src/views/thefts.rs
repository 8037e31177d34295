//! A post's alarms for what a stolen relay has done.

use echelon_api::Doubt;

use super::View;
use crate::wire::Forgery;

impl View<'_> {
    pub(super) fn doubts_of_thefts(&self) -> impl Iterator<Item = Doubt> {
        self.replicator.forgeries.all().filter_map(|forgery| self.doubt_of(forgery))
    }

    fn doubt_of(&self, forgery: &Forgery) -> Option<Doubt> {
        let thief = format!("The relay that was stolen from {}", self.name(forgery.thief(self.incident)?));
        let (code, id, text) = match forgery {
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
