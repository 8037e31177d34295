//! What was done to nodes and links, over time.

use std::collections::BTreeMap;

use echelon_incident::NodeId;
use rustc_hash::FxHashMap;

use crate::chart::Chart;
use crate::history::{Disk, Header, LinkConditions, Micros};
use crate::spans::{NEVER, Spans};

/// A start from an old or empty disk.
#[derive(Debug, Clone, Copy)]
pub struct Loss {
    pub killed: Micros,
    pub started: Micros,
    /// What was saved before this is still there. Zero for an empty disk.
    pub as_of: Micros,
    pub is_new_radio: bool,
}

#[derive(Debug, Clone, Default)]
pub struct NodeFaults {
    pub dead: Spans,
    /// From its relay's first theft on. That relay runs on its links, whatever becomes of the new one.
    pub stolen: Spans,
    pub paused: Spans,
    pub disk_full: Spans,
    pub unreadable: Spans,
    pub losses: Vec<Loss>,
    pub starts: Vec<Micros>,
    /// When it was switched off for good.
    pub gone: Option<Micros>,
    /// Each unit that it has heard on its uplink's channel, with no link to it, and when.
    pub overheard: BTreeMap<NodeId, Spans>,
    /// The far end of each of its bridges, and when.
    pub bridges: BTreeMap<NodeId, Spans>,
    /// Each other device that a device has heard on its net's channel, and when.
    pub mates: BTreeMap<NodeId, Spans>,
    pub astray: Spans,
}

impl NodeFaults {
    /// When it could be counted on to do its work.
    pub fn running(&self) -> Spans {
        self.dead.clone().or(&self.paused).or(&self.unreadable).complement()
    }

    /// When nothing could pass through it.
    fn silent(&self) -> Spans {
        self.dead.clone().minus(&self.stolen)
    }

    /// The last start by `at`. The first, before the history, is not one.
    pub fn last_start(&self, at: Micros) -> Option<Micros> {
        self.starts[..self.starts.partition_point(|&start| start <= at)].last().copied()
    }

    pub fn started_within(&self, from: Micros, to: Micros) -> bool {
        self.last_start(to).is_some_and(|start| start >= from)
    }

    /// When the node lost what it had saved by `saved`, if it may have: or else [`NEVER`].
    pub fn lost_at(&self, saved: Micros) -> Micros {
        self.losses.iter().find(|loss| (loss.as_of..=loss.started).contains(&saved)).map_or(NEVER, |loss| loss.killed)
    }

    /// By when an inbox entry that was shown at `seen` is on the disk, if the process lives. A full disk puts that off.
    pub fn entry_saved_by(&self, seen: Micros) -> Micros {
        // A disk that has refused a batch is tried again each second.
        const LAG: Micros = 3 * crate::time::SECOND;
        if !self.disk_full.touches(seen.saturating_sub(LAG), seen) {
            return seen;
        }
        let with_room = self.running().minus(&self.disk_full).within(seen, NEVER);
        with_room.iter().find(|(from, to)| to - from >= LAG).map_or(NEVER, |(from, _)| from + LAG)
    }

    /// The start, or the switching off, that loses what a full disk had shown at `seen`, if it can't have been saved by then, or by the time of the
    /// copy that is put back: or else [`NEVER`].
    pub fn lost_unsaved_at(&self, seen: Micros) -> Micros {
        let next = self.starts.iter().copied().chain(self.gone).find(|&start| start > seen);
        let saved = self.entry_saved_by(seen);
        next.filter(|&start| saved > start).unwrap_or_else(|| self.lost_at(saved))
    }

    pub fn keeps(&self, saved: Micros) -> bool {
        self.lost_at(saved) == NEVER
    }

    pub fn lost_disk_within(&self, from: Micros, to: Micros) -> bool {
        self.losses.iter().any(|loss| (from..=to).contains(&loss.started))
    }

    /// By when a write has taken effect, if it ever does: one without an answer ends with its process.
    pub fn over_by(&self, sent: Micros, done: Micros) -> Micros {
        self.starts.iter().find(|&&start| start > sent).map_or(done, |&start| done.min(start))
    }
}

#[derive(Debug, Default)]
struct OneWay {
    cut: Spans,
    /// While its conditions let nothing through.
    useless: Spans,
    /// While it carries less than the usual link.
    degraded: Spans,
    conditions: Vec<(Micros, LinkConditions)>,
}

pub struct Faults {
    nodes: Vec<NodeFaults>,
    links: FxHashMap<(NodeId, NodeId), OneWay>,
    usual: LinkConditions,
    /// The goodput of a link or a net that has no fault, whichever is less.
    least_usual: f64,
}

fn hear_only(heard: &mut BTreeMap<NodeId, Spans>, at: Micros, nodes: &[NodeId]) {
    heard.values_mut().for_each(|when| when.switch(at, false));
    nodes.iter().for_each(|&node| heard.entry(node).or_default().switch(at, true));
}

/// Bytes a second that get through, headers included.
pub fn goodput(link: LinkConditions) -> f64 {
    link.kbps * 125.0 * (1.0 - link.loss) * (1.0 - link.corrupt)
}

impl Faults {
    pub fn new(tree: &Chart, header: &Header) -> Self {
        let usual = header.link;
        let least_usual = header.nets.iter().map(|nets| goodput(nets.link)).fold(goodput(usual), f64::min);
        let dead = |node| Spans::of(if tree.exists(node) { NEVER } else { 0 }, NEVER);
        let nodes = tree.stations().map(|node| NodeFaults { dead: dead(node), ..NodeFaults::default() }).collect();
        Self { nodes, links: FxHashMap::default(), usual, least_usual }
    }

    pub fn of(&self, node: NodeId) -> &NodeFaults {
        &self.nodes[node.0 as usize]
    }

    pub fn kill(&mut self, node: NodeId, at: Micros) {
        self.nodes[node.0 as usize].dead.switch(at, true);
    }

    /// What it has not handed on by now is lost, as with a disk.
    pub fn switch_off(&mut self, node: NodeId, at: Micros) {
        self.kill(node, at);
        let node = &mut self.nodes[node.0 as usize];
        node.losses.push(Loss { killed: at, started: at, as_of: 0, is_new_radio: false });
        node.gone = Some(at);
    }

    pub fn start(&mut self, node: NodeId, at: Micros, disk: Disk) -> Option<Loss> {
        let node = &mut self.nodes[node.0 as usize];
        let killed = node.dead.around(at).map_or(at, |span| span.0);
        // Even the quickest restart breaks every path through the node.
        node.dead.switch(at, true);
        node.dead.switch(at.max(killed + 1), false);
        node.paused.switch(at, false);
        node.starts.push(at);
        let as_of = match disk {
            Disk::Kept => return None,
            Disk::Empty | Disk::NewRadio => 0,
            Disk::Old { as_of_us } => as_of_us,
        };
        node.losses.push(Loss { killed, started: at, as_of, is_new_radio: disk == Disk::NewRadio });
        node.losses.last().copied()
    }

    /// A node that is resumed and paused again at one moment runs in between, and what it sends then is news.
    pub fn pause(&mut self, node: NodeId, at: Micros, paused: bool) {
        let spans = &mut self.nodes[node.0 as usize].paused;
        let has_just_resumed = paused && spans.iter().any(|(_, resumed)| resumed == at);
        spans.switch(at + Micros::from(has_just_resumed), paused);
    }

    pub fn fill_disk(&mut self, node: NodeId, at: Micros, full: bool) {
        self.nodes[node.0 as usize].disk_full.switch(at, full);
    }

    pub fn fail_reads(&mut self, node: NodeId, at: Micros, failing: bool) {
        self.nodes[node.0 as usize].unreadable.switch(at, failing);
    }

    pub fn set_link(&mut self, from: NodeId, to: NodeId, at: Micros, up: bool) {
        self.links.entry((from, to)).or_default().cut.switch(at, !up);
    }

    pub fn set_conditions(&mut self, from: NodeId, to: NodeId, at: Micros, link: LinkConditions) {
        let way = self.links.entry((from, to)).or_default();
        way.useless.switch(at, goodput(link) <= 0.0);
        way.degraded.switch(at, goodput(link) < self.least_usual);
        way.conditions.push((at, link));
    }

    fn blocked(&self, from: NodeId, to: NodeId) -> Spans {
        self.links.get(&(from, to)).map(|way| way.cut.clone().or(&way.useless)).unwrap_or_default()
    }

    pub(super) fn overhear(&mut self, node: NodeId, at: Micros, units: &[NodeId]) {
        hear_only(&mut self.nodes[node.0 as usize].overheard, at, units);
    }

    pub(super) fn set_mates(&mut self, device: NodeId, at: Micros, mates: &[NodeId]) {
        hear_only(&mut self.nodes[device.0 as usize].mates, at, mates);
    }

    pub(super) fn stray(&mut self, device: NodeId, at: Micros, astray: bool) {
        self.nodes[device.0 as usize].astray.switch(at, astray);
    }

    pub(super) fn bridge(&mut self, [a, b]: [NodeId; 2], at: Micros, up: bool) {
        for (near, far) in [(a, b), (b, a)] {
            self.nodes[near.0 as usize].bridges.entry(far).or_default().switch(at, up);
        }
    }

    /// When both ran and a bridge joined them.
    pub fn bridged(&self, a: NodeId, b: NodeId) -> Spans {
        let both_ran = |when: &Spans| self.of(a).running().and(&self.of(b).running()).and(when);
        self.of(a).bridges.get(&b).map(both_ran).unwrap_or_default()
    }

    /// When nothing could pass, by a link, a bridge or a shared channel.
    fn sealed(&self, from: NodeId, to: NodeId) -> Spans {
        let shared = self.of(from).overheard.get(&to).or(self.of(to).overheard.get(&from));
        shared
            .into_iter()
            .chain(self.of(from).bridges.get(&to))
            .fold(self.blocked(from, to), |blocked, shared| blocked.minus(shared))
    }

    pub(super) fn steal(&mut self, unit: NodeId, at: Micros) {
        let stolen = &mut self.nodes[unit.0 as usize].stolen;
        *stolen = Spans::of(at, NEVER).or(stolen);
    }

    /// When both nodes ran and their link passed packets both ways.
    pub fn two_way(&self, a: NodeId, b: NodeId) -> Spans {
        self.of(a).running().and(&self.of(b).running()).minus(&self.blocked(a, b).or(&self.blocked(b, a)))
    }

    /// When neither node was dead and packets passed at least one way. A paused node's socket keeps what it is sent.
    pub fn any_way(&self, a: NodeId, b: NodeId) -> Spans {
        self.sealed(a, b).and(&self.sealed(b, a)).or(&self.of(a).silent()).or(&self.of(b).silent()).complement()
    }

    /// When something that one node sent could get to another. A paused node's socket keeps what it is sent.
    pub fn one_way(&self, from: NodeId, to: NodeId) -> Spans {
        let paused = self.of(from).paused.clone().minus(&self.of(from).stolen);
        self.sealed(from, to).or(&self.of(from).silent()).or(&paused).or(&self.of(to).silent()).complement()
    }

    /// When any link carried less than the usual one, so that what was due may have been late by chance.
    pub fn degraded(&self) -> Spans {
        self.degraded_among(|_| true)
    }

    /// The same for the links that have both ends among some nodes.
    pub fn degraded_among(&self, is_one: impl Fn(NodeId) -> bool) -> Spans {
        let links = self.links.iter().filter(|&(&(from, to), _)| is_one(from) && is_one(to));
        links.fold(Spans::default(), |all, (_, way)| all.or(&way.degraded))
    }

    fn conditions(&self, from: NodeId, to: NodeId) -> &[(Micros, LinkConditions)] {
        self.links.get(&(from, to)).map_or(&[], |way| &way.conditions)
    }

    pub fn condition_changes(&self, a: NodeId, b: NodeId) -> impl Iterator<Item = Micros> + '_ {
        self.conditions(a, b).iter().chain(self.conditions(b, a)).map(|change| change.0)
    }

    /// Of the worse direction, whether or not the link is up.
    pub fn goodput(&self, a: NodeId, b: NodeId, at: Micros) -> f64 {
        let way = |from, to| {
            goodput(
                self.conditions(from, to).iter().rfind(|change| change.0 <= at).map_or(self.usual, |change| change.1),
            )
        };
        way(a, b).min(way(b, a))
    }
}
