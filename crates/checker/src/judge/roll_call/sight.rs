//! That a roll call passes for whole only if its node can see all that could add to it, and that it comes to be whole.

use echelon_api::CommandState;
use echelon_incident::{NodeId, Tier};

use super::Replay;
use crate::facts::commands::Roll;
use crate::findings::Findings;
use crate::history::{Micros, RollList};
use crate::judge::wholeness;
use crate::report::Promise;
use crate::spans::{NEVER, Spans};
use crate::time::{NOTICED_WITHIN, Secs};
use crate::truth::Truth;
use crate::truth::orders::Order;

/// All that a whole roll call of one command speaks for.
pub(super) struct Ground {
    /// When the command would surely bind a newcomer to each crew.
    crews: Vec<(NodeId, Spans)>,
    /// For those who have not always been there: when it surely bound each, in a crew that had heard it join.
    newcomers: Vec<(NodeId, Spans)>,
}

impl Ground {
    fn new(truth: &Truth, order: &Order) -> Self {
        let crews = truth.tree.ids(Tier::Crew).map(NodeId).map(|crew| (crew, truth.surely_bound(order, crew)));
        let visitors =
            truth.placements.visitors(&order.target).iter().filter(|&&it| !truth.placements.of(it).is_rooted());
        let newcomers = visitors.map(|&it| (it, truth.surely_bound(order, it).and(&truth.known_to_its_crew(it))));
        Self { crews: crews.filter(|(_, when)| when.first().is_some()).collect(), newcomers: newcomers.collect() }
    }
}

impl Replay<'_> {
    /// Any unit in the target may have a newcomer who lacks the command, unless that binds only those whom its issuer listed.
    pub(super) fn judge_sight(&self, roll: &Roll, findings: &mut Findings) {
        let (truth, order, read) = (self.truth, self.order, roll.read);
        if roll.stale || roll.partial.is_some() || order.is_reassign() || !truth.tree.is_unit(order.target) {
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

        let ground = self.ground.get_or_init(|| Ground::new(truth, order));
        // Each crew must also have answered the command, and its cancellation.
        let since =
            since.max(if roll.state == CommandState::Cancelled { order.cancel_sent.min(read.at) } else { order.sent });
        let unheard = ground.crews.iter().find(|&&(crew, ref bound)| {
            !truth.has_news(crew, read.node, since, read.at)
                && (bound.covers(0, read.at) || (bound.covers(read.sent, read.at) && truth.knows_place_of(crew, read)))
        });
        findings.check(Promise::TrueAcknowledgments, unheard.is_none(), || {
            let crew = unheard.map(|&(crew, _)| truth.name(crew)).unwrap_or_default();
            format!("{} passed for whole, with no answer from {crew} since {}", self.what(roll), Secs(since))
        });
        if let Some(age_ms) = roll.targets_age_ms {
            self.judge_age(roll, ground, truth.dated(read, age_ms), findings);
        }
    }

    /// It counts everyone whom a crew of the target had heard join by `as_of`, so it needs news of each from then.
    fn judge_age(&self, roll: &Roll, ground: &Ground, as_of: Micros, findings: &mut Findings) {
        let (truth, read) = (self.truth, roll.read);
        let what = |fault, node: Option<NodeId>| {
            format!(
                "{} was whole as of {}, {fault} {}",
                self.what(roll),
                Secs(as_of),
                truth.name(node.unwrap_or_default())
            )
        };
        let ever_since = |(node, when): &(NodeId, Spans)| when.covers(as_of, read.at).then_some(*node);
        let unheard =
            ground.crews.iter().filter_map(ever_since).find(|&it| !truth.has_news(it, read.node, as_of, read.at));
        findings.check(Promise::TrueAge, unheard.is_none(), || what("with no word since then of", unheard));
        if roll.named && roll.state == CommandState::Standing {
            let is_counted = |device| self.places(device)[..2] != [0; 2] || self.is_in(RollList::Outside, device);
            let missing = ground.newcomers.iter().filter_map(ever_since).find(|&device| !is_counted(device));
            findings.check(Promise::TrueAcknowledgments, missing.is_none(), || what("but left out", missing));
        }
    }

    /// The issuer, and each unit above it, holds all of the roll call.
    pub(super) fn judge_last_sight(&self, roll: &Roll, findings: &mut Findings) {
        let truth = self.truth;
        findings.check_settled(Promise::CaughtUp, !roll.stale, || format!("{} was still stale", self.what(roll)));
        let is_part = roll.partial.as_ref().is_some_and(|partial| partial.whole_on.is_some());
        findings.check_settled(
            Promise::Converged,
            !(is_part && truth.tree.commands(roll.read.node, self.order.issuer)),
            || format!("{} had only a part of the roll call", self.what(roll)),
        );
        let mut awaited = truth.facts.setup.unseen(roll.partial.as_ref());
        awaited.retain(|&unit| !self.was_kept_from(unit, roll));
        wholeness::judge_awaited(truth, &awaited, || self.what(roll), findings);
    }

    /// What a thief has signed or cancelled spreads no further. A crew that lacks it at the check can't answer it.
    fn was_kept_from(&self, unit: NodeId, roll: &Roll) -> bool {
        let (truth, order) = (self.truth, self.order);
        let is_there = |node| truth.tree.is_crew(node) && truth.tree.contains(unit, node);
        let mut lists = truth.facts.commands.lists.iter().filter(|list| list.read.is_final && is_there(list.read.node));
        (order.call.is_stolen || order.is_falsely_cancelled)
            && lists.any(|list| !list.commands.contains(&(order.id, roll.state)))
    }

    /// A unit above the issuer may be late with a receipt, but must then say so.
    pub(super) fn judge_copy(&self, issuers: &Self, findings: &mut Findings) {
        let (truth, issuer) = (self.truth, self.order.issuer);
        let is_copy = |roll: &&Roll| roll.read.node != issuer && truth.tree.commands(roll.read.node, issuer);
        let Some(roll) = self.last.filter(is_copy).filter(|roll| roll.named && !roll.stale && roll.partial.is_none())
        else {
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
