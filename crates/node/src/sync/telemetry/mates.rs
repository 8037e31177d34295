//! Where a device's crew-mates are. It asks its crew only when a client does, so a radio with no one looking spends no air on
//! them. They are no part of the replica: nothing saves or compares them, and each carries its age.

use echelon_crdt::{Fix, SECOND, Time};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::peer::{Class, Key};
use crate::period::Timer;
use crate::replica::{Interest, Replica};
use crate::sync::Replicating;
use crate::wire::{Item, MateFixes};

/// The least time between two questions. If all ten radios of a net ask, the answers take about a tenth of its air.
const ASK_PERIOD: Timer = Timer::new(8 * SECOND, 4);
/// How long a read waits for the answer.
const ANSWERED_WITHIN: Time = 3 * SECOND;
/// More than any crew has.
const MATES_MAX: usize = 256;

#[derive(Default)]
pub struct Mates {
    fixes: Vec<(NodeId, Fix)>,
    asked_at: Option<Time>,
    is_answered: bool,
}

impl Mates {
    pub fn fix_of(&self, device: NodeId) -> Option<Fix> {
        self.fixes.iter().find_map(|&(mate, fix)| (mate == device).then_some(fix))
    }

    /// How much longer an answer is worth waiting for.
    pub fn awaited_for(&self, now: Time) -> Option<Time> {
        Some(self.asked_at? + ANSWERED_WITHIN - now).filter(|&span| span > 0 && !self.is_answered)
    }
}

/// `None` unless that side is a device.
pub fn mates_item(replica: &Replica, now: Time, side: &Interest) -> Option<Item> {
    let mates = replica.members(*side.tops().first().filter(|_| side.is_device())?).minus(side.members());
    let fixes = mates.iter().map(NodeId).filter_map(|mate| Some((mate, replica.location(mate)?.fix)));
    Some(Item::Mates(MateFixes::new(now, fixes.take(MATES_MAX))))
}

impl Replicating<'_> {
    /// For a client's read that shows them.
    pub fn ask_for_mates(&mut self) {
        let upstream = self.peers.live_upstreams().find_map(|(id, peer)| Some((id, peer.exchange.as_ref()?.period)));
        let Some((crew, period)) = upstream.filter(|_| self.is_device) else { return };
        let mates = &mut self.state.telemetry.mates;
        if mates.asked_at.is_none_or(|at| self.now - at >= ASK_PERIOD.at(period)) {
            (mates.asked_at, mates.is_answered) = (Some(self.now), false);
            self.peers.queue(crew, Class::Roster, Key::AskForMates);
        }
    }

    /// A crew that only stands in for ours, or has restarted, may know less than we do.
    pub(in crate::sync) fn receive_mates(&mut self, told: impl Iterator<Item = (NodeId, Fix)>) {
        let (mates, crew) = (&mut self.state.telemetry.mates, self.replica.members(self.replica.unit_of(self.me)));
        if mates.asked_at.is_none() {
            return;
        }
        let told = Vec::from_iter(told.take(MATES_MAX));
        // A crew that hears a mate has its last fix, even if that has no date.
        let is_outdated =
            |mate, held: Fix| told.iter().any(|&(it, fix)| it == mate && fix.at.is_none() && fix.point != held.point);
        mates.fixes.retain(|&(mate, held)| !(self.replica.is_present(mate) && is_outdated(mate, held)));
        mates.fixes.splice(..0, told);
        mates.fixes.retain(|&(mate, _)| mate != self.me && crew.contains(mate.0));
        mates.fixes.sort_by_key(|&(mate, fix)| (mate, std::cmp::Reverse(fix.at)));
        mates.fixes.dedup_by_key(|&mut (mate, _)| mate);
        mates.is_answered = true;
        self.changes.push_back(Change::Readings);
    }
}
