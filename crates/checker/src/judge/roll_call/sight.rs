//! That a roll call passes for whole only if its node can see all that could add to it.

use echelon_incident::NodeId;

use super::Replay;
use crate::facts::commands::Roll;
use crate::findings::Findings;
use crate::history::{Micros, RollList};
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::{SECOND, Secs};

/// How long a node may take to notice that it has lost a path, or that what comes by one is held up.
const NOTICED_WITHIN: Micros = 75 * SECOND;

impl Replay<'_> {
    /// Any unit in the target may have a newcomer who lacks the command, unless that binds only those whom its issuer listed.
    pub(super) fn judge_sight(&self, roll: &Roll, findings: &mut Findings) {
        let (truth, order, read) = (self.truth, self.order, roll.read);
        if roll.stale || roll.partial || order.is_reassign() || !truth.tree.is_unit(order.target) {
            return;
        }
        let since = read.at.saturating_sub(NOTICED_WITHIN);
        let mut units = truth
            .tree
            .units()
            .filter(|&unit| order.parts().any(|part| truth.tree_at(0).contains(part.target, unit)))
            .filter(|&unit| truth.chains().has_stayed(unit, read.at));
        // A post counts the other as heard once it has heard every division, as no device joins a post.
        let lost = units.find(|&unit| !truth.tree.is_post(unit) && !truth.has_news(unit, read.node, since, read.at));
        findings.check(Promise::TrueAcknowledgments, lost.is_none(), || {
            let lost = lost.map(|unit| truth.name(unit)).unwrap_or_default();
            format!("{} passed for whole, with no word of {lost} since {}", self.what(roll), Secs(since))
        });
    }

    /// A unit above the issuer may be late with a receipt, but must then say so.
    pub(super) fn judge_copy(&self, issuers: &Self, findings: &mut Findings) {
        let (truth, issuer) = (self.truth, self.order.issuer);
        let is_copy = |roll: &&Roll| roll.read.node != issuer && truth.tree.commands(roll.read.node, issuer);
        let Some(roll) = self.last.filter(is_copy).filter(|roll| roll.named && !roll.stale && !roll.partial) else {
            return;
        };
        let is_held_up = |&(&device, &at): &(&NodeId, &Micros)| {
            at + NOTICED_WITHIN < roll.read.at
                && !truth.facts.faults.of(issuer).started_within(at, NEVER)
                && issuers.is_in(RollList::Applied, device)
                && !self.is_in(RollList::Applied, device)
        };
        let lacking = issuers.applied_since.iter().find(is_held_up);
        findings.check(Promise::TrueAcknowledgments, lacking.is_none(), || {
            let (name, at) = lacking.map(|(&device, &at)| (truth.name(device), at)).unwrap_or_default();
            format!(
                "{} passed for whole without the receipt of {name}, which its issuer had at {}",
                self.what(roll),
                Secs(at)
            )
        });
    }
}
