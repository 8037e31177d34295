//! Which crew each device was in. While a move is under way or in doubt, there are several answers.

use echelon_api::EntryType;
use echelon_incident::NodeId;

use super::chains::{Chains, Paper};
use super::network::Certainty;
use super::orders::{Order, Orders};
use super::register::{Register, Version, versions};
use crate::chart::Chart;
use crate::facts::commands::Id;
use crate::facts::pictures::Status;
use crate::facts::{Change, Facts, Fate, Write};
use crate::history::Micros;
use crate::spans::{NEVER, Spans};
use crate::time::SECOND;

/// A client that was refused reads the inbox again within this long.
const UNREAD_MAX: Micros = 2 * SECOND;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// The device's holder asked.
    Own,
    Order(Id),
    /// A command that it may have taken while no one could read its inbox, on a disk that it then lost.
    Unwitnessed,
    /// Its name went to a radio that was enrolled there.
    NewRadio,
}

pub struct Move {
    pub version: Version<NodeId>,
    pub cause: Cause,
}

pub struct Placement {
    pub moves: Vec<Move>,
    /// When it may have been off the roster.
    pub revoked: Spans,
    /// From each call that may have changed its radio, until the next new one started.
    pub swaps: Spans,
    /// Whether no change to the tree touched it, or any unit that it has been in.
    pub is_fixed: bool,
    /// While such a change may have been under way.
    shifts: Spans,
    /// Each stretch's start and end, and the crews that the device may be in.
    pub timeline: Vec<(Micros, Micros, Vec<NodeId>)>,
    /// Every unit that it may ever have been in, from the top down.
    pub units: Vec<NodeId>,
    /// At the check. Where the history leaves a choice, the device's own status decides.
    pub crew: NodeId,
}

impl Placement {
    pub fn crews_at(&self, at: Micros) -> &[NodeId] {
        &self.timeline[self.timeline.partition_point(|stretch| stretch.0 <= at) - 1].2
    }

    /// May repeat a crew.
    pub fn crews_within(&self, from: Micros, to: Micros) -> impl Iterator<Item = NodeId> + '_ {
        self.timeline
            .iter()
            .filter(move |stretch| stretch.0 <= to && stretch.1 > from)
            .flat_map(|stretch| stretch.2.clone())
    }

    /// Whether anything but this command may have moved it in `from..=to`.
    pub fn moved_within(&self, from: Micros, to: Micros, but: Id) -> bool {
        let others = self.moves.iter().filter(|moved| moved.cause != Cause::Order(but));
        others.map(|moved| moved.version).any(|version| version.sent <= to && version.done >= from)
            || self.shifts.touches(from, to)
    }

    /// Whether it may itself have changed crews in `from..=to`.
    pub fn has_moved(&self, from: Micros, to: Micros) -> bool {
        self.moves.iter().any(|moved| moved.version.sent <= to && moved.version.done >= from)
    }

    /// Whether it may have come under other units in `from..=to`, by its own move or by a change to the tree.
    pub fn has_shifted(&self, from: Micros, to: Micros) -> bool {
        self.has_moved(from, to) || self.shifts.touches(from, to)
    }

    /// Whether it has had the same units above it from first to last.
    pub fn is_rooted(&self) -> bool {
        self.is_fixed && self.moves.is_empty()
    }

    pub fn was_replaced(&self) -> bool {
        self.swaps.first().is_some()
    }

    fn when(&self, holds: impl Fn(&[NodeId]) -> bool) -> Spans {
        self.timeline.iter().filter(|stretch| holds(&stretch.2)).map(|stretch| (stretch.0, stretch.1)).collect()
    }
}

pub struct Placements<'a> {
    tree: &'a Chart,
    pub chains: Chains<'a>,
    devices: Vec<Placement>,
    /// By unit: the devices that may ever have been in it, and those in it at the check.
    visitors: Vec<Vec<NodeId>>,
    members: Vec<Vec<NodeId>>,
}

/// Each call that may have changed a device's radio, and when the next new one started.
fn changes(facts: &Facts, device: NodeId) -> impl Iterator<Item = (&Write<Change>, Micros)> {
    let calls =
        facts.changes.iter().filter(move |write| write.value.device == device && write.call.fate != Fate::Refused);
    calls.map(move |write| {
        let mut losses = facts.faults.of(device).losses.iter();
        let next = losses.find(|loss| loss.is_new_radio && loss.started >= write.call.sent);
        (write, next.map_or(NEVER, |loss| loss.started))
    })
}

/// All that may have moved a device.
fn moves(facts: &Facts, orders: &Orders, chains: &Chains, device: NodeId) -> Vec<Move> {
    let (tree, faults, index) = (&facts.setup.tree, facts.faults.of(device), device.0 as usize);
    let own = versions(&facts.moves[index], faults).map(|version| Move { version, cause: Cause::Own });
    let new_radios = changes(facts, device).filter_map(|(write, done)| {
        let (sent, certain) = (write.call.sent, write.call.fate == Fate::Saved);
        let version = Version { sent, done, certain, lost: NEVER, value: write.value.crew? };
        Some(Move { version, cause: Cause::NewRadio })
    });
    let destination = |order: &Order| {
        tree.find(order.issue.command.to.as_ref()?).filter(|&crew| order.is_reassign() && tree.is_crew(crew))
    };
    let mut moves: Vec<_> = own.chain(new_radios).collect();
    for entry in facts.inboxes[index].appearances.iter().filter(|entry| entry.kind != EntryType::Cancelled) {
        let Some(order) = orders.get(entry.id) else { continue };
        let Some(value) = destination(order) else { continue };
        let sent = entry.earliest.max(order.sent).min(entry.seen);
        // Whether it wins against anything else depends on what the issuers had heard, which is judged apart.
        // On a full disk the entry is shown first, and the move comes once it is saved.
        let saved = faults.entry_saved_by(entry.seen);
        let done = faults.over_by(entry.seen, saved);
        let certain = done == saved && !faults.lost_disk_within(0, done)
            && moves.iter().filter(|rival| rival.version.sent <= done).all(|rival| {
                matches!(rival.cause, Cause::Order(id) if orders.get(id).is_some_and(|rival| orders.follows(order, rival)))
            });
        let version = Version { sent, done, certain, lost: faults.lost_at(done), value };
        moves.push(Move { version, cause: Cause::Order(order.id) });
    }
    for loss in faults
        .losses
        .iter()
        .filter(|loss| faults.unreadable.touches(loss.killed.saturating_sub(UNREAD_MAX), loss.killed))
    {
        // Each radio of a name takes a reassignment afresh, so an earlier one's inbox says nothing of this one.
        let new_radio = faults.losses.iter().rfind(|other| other.is_new_radio && other.killed < loss.killed);
        let this_radio = new_radio.map_or(0, |other| other.started)..=loss.killed;
        for order in orders.iter().filter(|order| order.sent <= loss.killed) {
            let mut crews = moves.iter().map(|moved| moved.version.value).chain(tree.parent(device));
            let may_bind = order.target == device || crews.any(|crew| chains.ever_above(crew).contains(&order.target));
            let is_seen = moves
                .iter()
                .any(|moved| moved.cause == Cause::Order(order.id) && this_radio.contains(&moved.version.done));
            if let Some(value) = destination(order).filter(|_| may_bind && !is_seen) {
                let version = Version { sent: order.sent, done: loss.killed, certain: false, lost: loss.killed, value };
                moves.push(Move { version, cause: Cause::Unwitnessed });
            }
        }
    }
    moves
}

/// Whether, by `at`, it had a reassignment to `other` that may have been issued after every move to `crew`.
fn may_be_proved_later(orders: &Orders, moves: &[Move], at: Micros, crew: NodeId, other: NodeId) -> bool {
    let to = |crew| moves.iter().filter(move |moved| moved.version.value == crew && moved.version.sent <= at);
    let order = |moved: &Move| if let Cause::Order(id) = moved.cause { orders.get(id) } else { None };
    let decided = to(crew).map(|moved| order(moved).map_or(moved.version.sent, |order| order.sent)).max();
    to(other).filter_map(order).any(|order| Some(order.done) >= decided)
}

/// Where moves leave a choice, the device's own status settles it. After a lost disk it may yet learn better.
fn register(facts: &Facts, orders: &Orders, device: NodeId, moves: &[Move], statuses: &[&Status]) -> Register<NodeId> {
    let (home, faults) = (facts.setup.tree.parent(device).expect("a device has a home crew"), facts.faults.of(device));
    let mut register = Register::new(home, moves.iter().map(|moved| moved.version));
    for &&Status { read, parent, maybe_crew, .. } in
        statuses.iter().filter(|status| !faults.lost_disk_within(0, status.read.at))
    {
        // The read was sent after all else that has the same time.
        let (sent, done) = (read.sent + 1, read.at + 1);
        let crews = register.candidates(sent, done);
        if let Some(value) = parent.filter(|crew| crews.len() > 1 && crews.contains(crew)) {
            let lost = faults.lost_at(done).min(faults.lost_unsaved_at(done));
            let settled = Version { sent, done, certain: true, lost, value };
            // Proof may yet come for the move that it asks about.
            let open = maybe_crew
                .filter(|&other| crews.contains(&other) && may_be_proved_later(orders, moves, done, value, other));
            register.versions.push(settled);
            // A start may have lost a move that a full disk had shown, and a neighbour may bring that back.
            let ordered =
                moves.iter().filter(|moved| matches!(moved.cause, Cause::Order(_))).map(|moved| moved.version);
            let unsaved = ordered.filter(|lost| faults.starts.contains(&lost.done) && lost.done <= read.at);
            let may_return = unsaved.map(|lost| lost.value).filter(|&crew| crew != value && crews.contains(&crew));
            register.versions.extend(may_return.map(|value| Version { sent: done, certain: false, value, ..settled }));
            register.versions.extend(open.map(|value| Version { sent: done, certain: false, value, ..settled }));
        }
    }
    register
}

/// While a device was being added, a unit that it has been in was being moved, and from its retirement on.
fn shifts(chains: &Chains, device: NodeId, units: &[NodeId]) -> Spans {
    let moves = units.iter().flat_map(|&unit| chains.transfers(unit)).map(|moved| (moved.call.sent, moved.saved));
    let added = chains.addition(device).map(|call| (call.sent, call.done));
    let retired = chains.retirement(device).map(|call| (call.sent, NEVER));
    moves.chain(added).chain(retired).map(|(first, last)| (first, last.saturating_add(1))).collect()
}

impl<'a> Placements<'a> {
    pub fn new(facts: &'a Facts, orders: &Orders) -> Self {
        let tree = &facts.setup.tree;
        let mut statuses = vec![Vec::new(); tree.node_count() as usize];
        facts.pictures.statuses.iter().for_each(|status| statuses[status.read.node.0 as usize].push(status));
        let by_unit = vec![Vec::new(); tree.unit_count() as usize];
        let mut all =
            Self { tree, chains: Chains::new(facts), devices: Vec::new(), visitors: by_unit.clone(), members: by_unit };
        for device in tree.devices() {
            let chains = &all.chains;
            let (moves, statuses) = (moves(facts, orders, chains, device), &statuses[device.0 as usize]);
            let timeline = register(facts, orders, device, &moves, statuses).timeline();
            let crews = timeline.iter().flat_map(|stretch| &stretch.2);
            let mut units: Vec<_> = crews.flat_map(|&crew| chains.ever_above(crew)).collect();
            units.sort_unstable();
            units.dedup();
            let last = &timeline[timeline.len() - 1].2;
            let testimony = statuses.last().filter(|status| status.read.is_final).and_then(|status| status.parent);
            let crew = testimony.filter(|crew| last.contains(crew)).unwrap_or(last[last.len() - 1]);
            units.iter().for_each(|unit| all.visitors[unit.0 as usize].push(device));
            tree.lineage(crew)
                .filter(|_| tree.exists(device))
                .for_each(|unit| all.members[unit.0 as usize].push(device));
            let revocations = changes(facts, device).filter(|(write, _)| write.value.is_revocation);
            let revoked = revocations.map(|(write, until)| (write.call.sent, until)).collect();
            let swaps = changes(facts, device).map(|(write, until)| (write.call.sent, until)).collect();
            let is_fixed = units.iter().chain([&device]).all(|&node| chains.is_fixed(node, NEVER));
            let shifts = shifts(chains, device, &units);
            all.devices.push(Placement { moves, revoked, swaps, is_fixed, shifts, timeline, units, crew });
        }
        all
    }

    pub fn of(&self, device: NodeId) -> &Placement {
        &self.devices[(device.0 - self.tree.unit_count()) as usize]
    }

    /// The devices that may ever have been in a unit, in order. A device is its own.
    pub fn visitors<'s>(&'s self, node: &'s NodeId) -> &'s [NodeId] {
        self.visitors.get(node.0 as usize).map_or(std::slice::from_ref(node), Vec::as_slice)
    }

    /// The devices in a unit at the check, in order. A device is its own.
    pub fn members<'s>(&'s self, node: &'s NodeId) -> &'s [NodeId] {
        self.members.get(node.0 as usize).map_or(std::slice::from_ref(node), Vec::as_slice)
    }

    /// A unit itself, or a device's crew at the check.
    pub fn unit(&self, node: NodeId) -> NodeId {
        if self.tree.is_unit(node) { node } else { self.of(node).crew }
    }

    /// A node and the units above it, at the check.
    pub fn lineage(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        self.tree.is_device(node).then_some(node).into_iter().chain(self.tree.lineage(self.unit(node)))
    }

    /// Whether `node` is `above`, or in its scope at the check. A crew that has gone still is, as a device may be left in it.
    pub fn ends_in(&self, node: NodeId, above: NodeId) -> bool {
        let has_gone = self.tree.is_device(node) && !self.tree.exists(node);
        node == above || (!has_gone && self.tree.commands(above, self.unit(node)))
    }

    pub fn surely_in(&self, device: NodeId, unit: NodeId) -> Spans {
        self.inside(device, unit, Certainty::Surely, &|_| Vec::new()).and(&self.chains.life(device, Certainty::Surely))
    }

    pub fn maybe_in(&self, device: NodeId, unit: NodeId) -> Spans {
        self.inside(device, unit, Certainty::Maybe, &|_| Vec::new()).and(&self.chains.life(device, Certainty::Maybe))
    }

    /// Whether or not it had yet to be added, or had been retired.
    pub(super) fn inside(&self, device: NodeId, unit: NodeId, certainty: Certainty, paper: Paper) -> Spans {
        let (placement, unit) = (self.of(device), self.tree.scope(unit));
        let is_in = |&crew: &NodeId| device == unit || self.tree.contains(unit, crew);
        let inside = match certainty {
            _ if !placement.is_fixed && device != unit => {
                certainty.over(&placement.timeline, |crew| self.chains.chain(crew, unit, certainty, paper))
            }
            Certainty::Surely => placement.when(|crews| crews.iter().all(is_in)),
            Certainty::Maybe => placement.when(|crews| crews.iter().any(is_in)),
        };
        let may_be_revoked = certainty == Certainty::Surely && placement.revoked.first().is_some();
        if may_be_revoked { inside.minus(&placement.revoked) } else { inside }
    }
}
