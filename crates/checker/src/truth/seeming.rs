//! Where a device can seem to be though it never was there.
//!
//! A device's own move and its crew's are two pieces of news, and a node may have either without the other.

use echelon_incident::{NodeId, Tier};

use super::Truth;
use super::chains::Transfer;
use super::network::Certainty;
use crate::facts::Read;
use crate::history::Micros;
use crate::spans::{NEVER, Spans};

impl Truth<'_> {
    /// The moments at which a device can seem to come into a unit: its former crew is moved in, or it joins one that has been moved out.
    /// Likewise if its crew joins a team that has been moved out.
    pub fn seemed_in(&self, device: NodeId, unit: NodeId) -> Spans {
        let (chains, placement, mut all) = (self.chains(), self.placements.of(device), Spans::default());
        if placement.is_fixed {
            return all;
        }
        let holders = Vec::from_iter(self.units_above(unit).into_iter().chain(self.tree.deputy()));
        let losses = holders.iter().flat_map(|&node| &self.facts.faults.of(node).losses);
        let refills: Spans = losses.map(|loss| (loss.started, loss.started + 1)).collect();
        for &crew in placement.units.iter().filter(|&&unit| self.tree.is_crew(unit)) {
            let added = chains.addition(crew).zip(self.tree.home(crew));
            for (joined, team) in chains.transfers(crew).iter().map(|moved| (moved.call, moved.to)).chain(added) {
                for left in chains.transfers(team).iter().filter(|left| left.from == unit && left.saved < joined.sent) {
                    if holders.iter().any(|&node| self.heard_by(team, node, left.saved) > joined.sent) {
                        all.insert(joined.sent, joined.sent + 1);
                    }
                    all = all.or(&refills.within(joined.sent, NEVER));
                }
            }
        }
        let stays = placement.timeline.iter().filter(|_| !placement.moves.is_empty());
        for (came, left, crew) in stays.flat_map(|stay| stay.2.iter().map(|&crew| (stay.0, stay.1, crew))) {
            let inside = chains.under(crew, unit, Certainty::Maybe);
            for mover in chains.ever_above(crew) {
                for moved @ &Transfer { call, saved, .. } in chains.transfers(mover) {
                    let may_lack_card = || {
                        self.changes_division(moved)
                            || holders.iter().any(|&node| self.knew_since(device, node, call.sent) < left)
                    };
                    if came <= saved && may_lack_card() {
                        all = all.or(&inside.within(call.sent.max(came), saved.saturating_add(1)));
                    }
                    let may_lack_move = || holders.iter().any(|&node| self.heard_by(mover, node, saved) > came);
                    if saved < came && inside.touches(0, came) && may_lack_move() {
                        all.insert(came, came + 1);
                    }
                    // A lost disk gets both again, in either order.
                    all = all.or(&refills.within(came.max(call.sent).max(inside.first().unwrap_or(NEVER)), NEVER));
                }
            }
        }
        all.and(&chains.life(device, Certainty::Maybe))
    }

    /// A division holds no card of another's devices until then.
    fn changes_division(&self, moved: &Transfer) -> bool {
        let [from, to] = [moved.from, moved.to].map(|parent| self.units_above(parent));
        let mut divisions = from.into_iter().chain(to).filter(|&unit| self.tree.tier(unit) == Tier::Division);
        divisions.next().is_some_and(|first| divisions.any(|other| other != first))
    }

    /// Whether a read can have a device in a former crew, which has been moved out of `unit`.
    pub fn may_seem_gone(&self, device: NodeId, unit: NodeId, read: Read) -> bool {
        let placement = self.placements.of(device);
        if placement.is_fixed || !placement.has_moved(0, read.at) {
            return false;
        }
        // Any other node has its word from that unit.
        let since = match self.tree.is_unit(read.node) && self.tree_at(read.at).commands(read.node, unit) {
            true => self.knew_since(device, read.node, read.sent).max(self.shown_since(device, read)),
            false => self.knew_since(device, unit, self.knew_since(read.node, unit, read.sent)),
        };
        let has_stayed = |crew| self.chains().chain(crew, unit, Certainty::Surely, &|_| Vec::new()).covers(0, read.at);
        !placement.crews_within(since, read.at).all(has_stayed)
    }

    /// From when a device was first surely in the crew in which this start of the reader has last shown it.
    fn shown_since(&self, device: NodeId, read: Read) -> Micros {
        let started = self.facts.faults.of(read.node).last_start(read.at).unwrap_or(0);
        let rosters = self.facts.pictures.rosters.iter().rev();
        let mut earlier =
            rosters.filter(|it| it.read.node == read.node && it.read.sent > started && it.read.at < read.sent);
        let crew = earlier.find_map(|roster| roster.rows.iter().find(|row| row.device == device)).map(|row| row.crew);
        let mut stays = self.placements.of(device).timeline.iter();
        let first = stays.by_ref().find(|stay| crew.is_some_and(|crew| stay.2.contains(&crew)));
        let is_settled = |next: &&(_, _, Vec<NodeId>)| next.2[..] == *crew.as_slice();
        first.map_or(0, |first| stays.next().filter(is_settled).unwrap_or(first).0)
    }

    /// By when a reader had heard, on the disk that it has, of each move so far of the units between a device and `scope`.
    pub fn knew_way_to(&self, Read { node, at, .. }: Read, device: NodeId, scope: NodeId) -> Micros {
        let (chains, faults) = (self.chains(), &self.facts.faults);
        let refilled = faults.of(node).losses.iter().rfind(|loss| loss.started <= at).map_or(0, |loss| loss.started);
        let heard = |unit, &Transfer { call, saved, .. }: &Transfer| {
            let is_kept = !faults.of(call.node).lost_disk_within(call.sent, at);
            let from_post = if is_kept { self.heard_by(node, call.node, call.done.max(refilled)) } else { NEVER };
            from_post.min(self.heard_by(node, unit, saved.max(refilled)))
        };
        let units = self.placements.of(device).crews_at(at).iter().flat_map(|&crew| chains.ever_above(crew));
        // A move changes who is in a unit only if that is the new parent or above it. The top has everyone.
        let units = units.filter(|&unit| !self.tree.is_post(scope) && self.tree.tier(unit) > self.tree.tier(scope));
        let moves = units.flat_map(|unit| chains.transfers(unit).iter().map(move |moved| (unit, moved)));
        moves.filter(|(_, moved)| moved.call.sent <= at).map(|(unit, moved)| heard(unit, moved)).max().unwrap_or(0)
    }
}
