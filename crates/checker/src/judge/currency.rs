//! That a node gives its picture as current only once it has heard its neighbours, and then has what they held.

use echelon_incident::NodeId;

use crate::facts::pictures::Roster;
use crate::facts::{Call, Read};
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::Promise;
use crate::spans::{NEVER, Spans};
use crate::time::{FAULT_LAG_MAX, GRACE, SECOND, Secs};
use crate::truth::Truth;

/// What a neighbour held at a start is known from a read that was answered this close to it.
const WITNESS_GAP_MAX: Micros = SECOND;

/// `unit` is what the read was about, if not the node's default.
pub fn judge(
    truth: &Truth,
    what: &str,
    (read, unit): (Read, Option<NodeId>),
    is_current: bool,
    findings: &mut Findings,
) {
    let shown = || truth.shown(read);
    if read.is_final {
        findings.check_settled(Promise::CaughtUp, is_current, || {
            format!("{} was still catching up, by its {what}", shown())
        });
    }
    if !is_current && !read.is_final {
        let since = read.sent.saturating_sub(GRACE);
        let is_in_touch = |node| truth.steady(node, truth.post_in_charge(read.at)).covers(since, read.at);
        let has_moved = || {
            is_near_a_move(truth, read, since)
                || (truth.tree.is_device(read.node) && truth.placements.of(read.node).has_shifted(since, read.at))
        };
        // The other post keeps no picture stale, nor does a unit that is new or has gone.
        let is_needed = |&unit: &NodeId| {
            !truth.tree.is_post(unit) && [since, read.at].iter().all(|&at| truth.tree_at(at).exists(unit))
        };
        let is_due = since >= truth.facts.load
            && truth.chains().retirement(read.node).is_none_or(|call| call.sent > read.at)
            && [read.node].into_iter().chain(truth.tree.units().filter(is_needed)).all(is_in_touch)
            && !has_moved();
        findings.check_as(Breach::Late, Promise::CaughtUp, !is_due, || {
            format!("{} gave its {what} as stale, after 60 s with every unit in reach", shown())
        });
    } else if let Some(start) = truth.facts.faults.of(read.node).last_start(read.sent).filter(|_| is_current) {
        let unheard = Hearing { truth, read }.unheard(unit.unwrap_or(read.node), start);
        findings.check(Promise::CaughtUp, unheard.is_none(), || {
            let (name, start) = (unheard.map(|unit| truth.name(unit)).unwrap_or_default(), Secs(start));
            format!("{} gave its {what} as current, with no word of {name} since its start at {start}", shown())
        });
    }
}

/// Whether a unit may have been moving, since a time, within, into or out of the reader's division. That brings new units to
/// hear from. A post is near every move.
fn is_near_a_move(truth: &Truth, read: Read, since: Micros) -> bool {
    let (chains, own) = (truth.chains(), truth.units_above(read.node));
    let is_near = |unit| {
        truth.tree.is_post(read.node)
            || chains.ever_above(unit).iter().any(|above| !truth.tree.is_post(*above) && own.contains(above))
    };
    let heard = |call: Call, node| {
        truth.heard_by(node, call.node, truth.facts.faults.of(call.node).over_by(call.sent, call.done))
    };
    truth.tree.units().any(|unit| {
        chains.transfers(unit).iter().any(|moved| {
            // One that is never saved has lost by when its unit has heard of it, or the reader of that unit's retirement.
            let ended = match moved.saved {
                NEVER => {
                    heard(moved.call, unit).min(chains.retirement(unit).map_or(NEVER, |call| heard(call, read.node)))
                }
                saved => saved,
            };
            moved.call.sent <= read.at
                && ended >= since
                && (own.contains(&unit) || is_near(moved.from) || is_near(moved.to))
        })
    })
}

/// Whether a team or division may have had no one in it at a read. It then keeps no one stale.
fn is_deserted(truth: &Truth, unit: NodeId, read: Read) -> bool {
    let is_there = |&device: &NodeId| truth.placements.surely_in(device, unit).covers(read.sent, read.at);
    !truth.tree.is_crew(unit) && !truth.placements.visitors(&unit).iter().any(is_there)
}

/// Whether all who are surely in a unit lost their path to the reader as they joined it. A mover's old links end up to
/// [`FAULT_LAG_MAX`] after its move, and news is allowed as much again.
fn seems_empty(truth: &Truth, unit: NodeId, read: Read) -> bool {
    truth.placements.visitors(&unit).iter().all(|&device| {
        let stay = truth.placements.surely_in(device, unit).around(read.at).filter(|&(since, _)| since <= read.sent);
        stay.is_none_or(|(since, _)| {
            since > 0 && !truth.has_news(device, read.node, since + 2 * FAULT_LAG_MAX, read.at)
        })
    })
}

/// A deserted unit may still hold commands and maydays. So a current list that has had no word of it has it among the
/// `unseen` of its `partial`.
pub fn judge_deserted(
    truth: &Truth,
    what: &str,
    (read, unit): (Read, Option<NodeId>),
    unseen: &[NodeId],
    findings: &mut Findings,
) {
    let start = truth.facts.faults.of(read.node).last_start(read.sent);
    let Some((start, unit)) = start.zip(unit).filter(|_| truth.tree.is_unit(read.node)) else { return };
    let hearing = Hearing { truth, read };
    for child in hearing.child_units(read.node).filter(|&child| truth.tree.contains(unit, child)) {
        if is_deserted(truth, child, read) && !hearing.has_news(child, start) {
            findings.check(Promise::CaughtUp, unseen.contains(&child), || {
                let (who, name) = (truth.shown(read), truth.name(child));
                format!("{who} gave its {what} as whole, with no word of the deserted {name} since its start")
            });
        }
    }
}

/// Someone may have joined an empty crew behind a ridge. So a current roster that has had no word of one says so.
pub fn judge_empty_crews(truth: &Truth, roster: &Roster, findings: &mut Findings) {
    let read = roster.read;
    let start = truth.facts.faults.of(read.node).last_start(read.sent);
    let Some(start) = start.filter(|_| !roster.stale && truth.tree.is_unit(read.node)) else { return };
    let hearing = Hearing { truth, read };
    let mut below = Vec::from_iter(hearing.child_units(read.node));
    while let Some(unit) = below.pop() {
        if hearing.has_news(unit, start) {
            continue;
        }
        below.extend(hearing.child_units(unit));
        let is_empty = || roster.rows.iter().all(|row| row.crew != unit);
        if truth.tree.is_crew(unit) && truth.tree.contains(roster.unit, unit) && is_empty() {
            findings.check(Promise::CaughtUp, roster.doubted.contains(&unit), || {
                let (who, name) = (truth.shown(read), truth.name(unit));
                format!("{who} gave {name} as surely empty, with no word of it since its start")
            });
        }
    }
}

/// Whom a node can have heard by one read.
struct Hearing<'a> {
    truth: &'a Truth<'a>,
    read: Read,
}

impl Hearing<'_> {
    /// A unit that a read about `unit` needs word of, and can't have had it from.
    fn unheard(&self, unit: NodeId, start: Micros) -> Option<NodeId> {
        let (tree, node) = (self.truth.tree_at(self.read.at), self.read.node);
        if tree.is_device(node) {
            let crew = self.truth.placements.of(node).crews_at(start)[0];
            return (!self.truth.had_company(node, start, self.read.at)).then_some(crew);
        }
        // Which units a change to the tree makes it wait for depends on whether it has heard of that.
        if ![unit, node].iter().all(|&unit| self.truth.chains().has_stayed(unit, self.read.at)) {
            return None;
        }
        if !tree.commands(unit, node) {
            let mut holders = tree.lineage(unit).take_while(|&above| above != node);
            return (!holders.any(|holder| self.has_news(holder, start)) && !self.is_heard(unit, start))
                .then_some(unit);
        }
        // With no other child to wait for, a dead parent counts as heard.
        let parent = tree.parent(node).filter(|&parent| {
            let mut outside = tree
                .units()
                .filter(|&other| !tree.contains(node, other) || !self.truth.chains().has_stayed(other, self.read.at));
            self.child_units(parent).count() > 1 && !outside.any(|other| self.has_news(other, start))
        });
        parent.or_else(|| self.child_units(tree.scope(node)).find(|&child| !self.is_heard(child, start)))
    }

    fn has_news(&self, from: NodeId, since: Micros) -> bool {
        self.truth.has_news(from, self.read.node, since, self.read.at)
    }

    /// Only those that have been its children all along.
    fn child_units(&self, unit: NodeId) -> impl Iterator<Item = NodeId> {
        let is_fixed = |child| self.truth.chains().is_fixed(child, self.read.at);
        self.truth.tree.natives(unit).filter(move |&child| self.truth.tree.is_unit(child) && is_fixed(child))
    }

    /// A unit is heard if it has spoken, having heard its own children since its own start, or if all its children are.
    fn is_heard(&self, unit: NodeId, since: Micros) -> bool {
        let truth = self.truth;
        let has_heard_below = |since| self.child_units(unit).all(|child| self.is_heard(child, since));
        if self.has_news(unit, since) && truth.facts.faults.of(unit).last_start(since).is_none_or(has_heard_below) {
            return true;
        }
        if !truth.tree.is_crew(unit) {
            return has_heard_below(since);
        }
        let stayed = |&device: &NodeId| truth.placements.surely_in(device, unit).covers(0, self.read.at);
        truth.tree.natives(unit).filter(stayed).all(|device| self.has_news(device, since))
    }
}

/// The replies, of some in time order, that show what a node's neighbours held at its last start before `read`. If
/// `read` is not stale, the node must have had all that from them. `unseen` is what its `partial` names, if it can have one.
pub fn held_at_start<'a, T>(
    truth: &Truth,
    (read, unseen): (Read, Option<&[NodeId]>),
    replies: &'a [T],
    of: impl Fn(&T) -> Read,
) -> Vec<&'a T> {
    let Some(start) = truth.facts.faults.of(read.node).last_start(read.sent) else { return Vec::new() };
    let from = replies.partition_point(|reply| of(reply).at + WITNESS_GAP_MAX < start);
    let near = replies[from..].iter().take_while(|reply| of(reply).at <= start + WITNESS_GAP_MAX);
    near.filter(|reply| of(reply).sent <= start && is_witness(truth, of(reply), start, (read, unseen))).collect()
}

/// Whether a current reply about `unit` speaks for what `neighbour` held. A child that the read does not cover may
/// still be unheard, until the node has said that it has heard everyone.
pub fn speaks_for(truth: &Truth, read: Read, unit: NodeId, neighbour: NodeId) -> bool {
    let (tree, start) = (truth.tree_at(read.at), truth.facts.faults.of(read.node).last_start(read.sent).unwrap_or(0));
    let is_covered = tree.contains(unit, neighbour) || tree.contains(neighbour, unit);
    let mut statuses = truth.facts.pictures.statuses.iter().filter(|status| status.read.node == read.node);
    is_covered
        || tree.parent(neighbour) != Some(read.node)
        || statuses.any(|status| status.current && start < status.read.sent && status.read.at <= read.sent)
}

/// Whether `earlier` was read on a neighbour that has run ever since, and for which no other node can have stood in.
fn is_witness(truth: &Truth, earlier: Read, start: Micros, (read, unseen): (Read, Option<&[NodeId]>)) -> bool {
    let (tree, node, witness) = (truth.tree_at(read.at), read.node, earlier.node);
    let is_neighbour = if tree.is_device(node) {
        tree.is_crew(witness) && truth.placements.surely_in(node, witness).covers(0, read.at)
    } else {
        tree.is_unit(witness) && (tree.parent(node) == Some(witness) || tree.parent(witness) == Some(node))
    };
    let has_stayed = |unit| truth.chains().has_stayed(unit, read.at);
    if !is_neighbour
        || !has_stayed(node)
        || !has_stayed(witness)
        || truth.last_deceived(node, witness, read.sent) == Some(read.sent)
        || !truth.facts.faults.of(witness).running().covers(earlier.sent, read.at)
    {
        return false;
    }
    let in_reach = if tree.is_device(node) {
        truth.facts.faults.two_way(node, witness)
    } else {
        Spans::clone(&truth.path(node, witness))
    };
    let alone = in_reach.complement().within(start + 1, read.at);
    let below = if tree.is_crew(witness) {
        truth.placements.visitors(&witness).to_vec()
    } else {
        tree.natives(witness).chain(tree.children(witness)).collect()
    };
    let stand_ins = below.into_iter().chain(tree.parent(witness)).chain(tree.deputy()).filter(|&other| other != node);
    let is_only_child = tree.contains(witness, node)
        && tree.children(witness).into_iter().all(|child| child == node || !has_stayed(child));
    let is_excused = tree.parent(witness) == Some(node)
        && match unseen {
            Some(unseen) => unseen.contains(&witness) && seems_empty(truth, witness, read),
            None => is_deserted(truth, witness, read),
        };
    alone.iter().all(|(from, until)| {
        !is_only_child
            && !is_excused
            && tree.is_unit(node)
            && stand_ins.clone().all(|other| !truth.has_news(other, node, from, until))
    })
}
