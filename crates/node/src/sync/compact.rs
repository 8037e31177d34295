//! Keeps memory to the size of the node's view: what has ended, and what belongs elsewhere now, leaves it.
//!
//! Three things stay. A device keeps each cancellation that it has seen, until its sweep. A unit keeps a higher unit's
//! standing commands to single devices, until they end. And a unit's disk keeps the critical events of others' devices,
//! which it offers to each new upstream.

use std::collections::BTreeSet;

use echelon_crdt::{CommandId, Gap, IdSet, Receipts, SECOND, Time, TrackId};
use echelon_incident::NodeId;

use super::Replicating;
use crate::disk::Row;
use crate::peer::{Class, Key, Part};
use crate::wire::Remark;

pub const PERIOD: Time = 600 * SECOND;

impl Replicating<'_> {
    /// At every tick, and after every batch, as a slow disk is never idle at a tick.
    pub(crate) fn compact(&mut self) {
        // Only what is saved, and has been passed on, may go.
        if self.now < self.state.compact_at || !self.progress.ready || !self.saver.is_idle() {
            return;
        }
        self.state.compact_at = self.now + PERIOD;
        let is_level = self.is_acting_post() || self.peers.is_level_with_upstream();
        self.fold_tracks(is_level);
        self.saver.attic.gone = self.replica.ready_to_rest();
        if is_level {
            self.drop_foreign_roster();
            self.drop_foreign_commands();
        }
        self.drop_swept_receipts();
        let idle = self.replica.sweeps().keys().copied().filter(|&stream| !self.replica.is_live(stream, |_, _| true));
        for stream in idle.filter(|&stream| self.is_at_rest(Row::Sweep(stream), Key::Sweep(stream))).collect::<Vec<_>>()
        {
            self.replica.drop_sweep(stream);
        }
        self.sweep_own_commands();
        self.look_for_gone_again();
        self.state.roll_calls.recount_unfounded(self.replica);
        self.replica.repack_commands();
        self.peers.exchanges_mut().for_each(|exchange| exchange.outbox.repack());
        self.forget_bases_of_leavers();
        if is_level {
            self.drop_history_of_tree();
        }
    }

    fn is_at_rest(&self, row: Row, key: Key) -> bool {
        !self.saver.is_dirty(row) && !self.peers.is_pending(key)
    }

    fn fold_tracks(&mut self, may_drop: bool) {
        let devices: BTreeSet<NodeId> = self.replica.tracks().keys().map(|id| id.device).collect();
        for device in devices {
            let mut tracks: Vec<TrackId> = self.replica.tracks_in_order(device).into_iter().map(|(id, _)| id).collect();
            let is_foreign = may_drop && !self.route.interest.keeps_events_of(self.replica, device);
            let is_ours =
                tracks.pop_if(|_| !is_foreign).is_none_or(|latest| device != self.me || latest == self.own_track);
            if is_ours && tracks.iter().all(|&id| self.is_at_rest(Row::Track(id), Key::Track(id))) {
                self.replica.fold_past(device);
                if !tracks.is_empty() && self.replica.has_long_past(device) {
                    self.saver.attic.restarted.insert(device.0);
                }
                if is_foreign {
                    self.replica.drop_tracks(device);
                }
            }
        }
    }

    /// The rows of visitors who have left, and of units that we carried on a detour.
    fn drop_foreign_roster(&mut self) {
        let (replica, interest) = (&*self.replica, &self.route.interest);
        let cards =
            replica.cards().iter().filter(|(device, card)| !interest.wants_card(replica, *device, card.crew.value));
        let foreign = cards.map(|(id, _)| id).filter(|&id| self.is_at_rest(Row::Card(id), Key::Card(id)));
        let foreign = foreign.filter(|&id| !replica.is_caller_from_moved_crew(id));
        foreign.collect::<Vec<_>>().into_iter().for_each(|device| self.disown(device));
        let (me, tree, interest) = (self.me, &self.incident.tree, &self.route.interest);
        self.replica.summaries.retain(|&unit, _| unit == me || interest.touches(tree, unit));
    }

    /// A command stays while anyone here has been its target, as its cancellation may yet come.
    fn drop_foreign_commands(&mut self) {
        let (replica, interest) = (&self.replica, &self.route.interest);
        let has_share = |id: CommandId| {
            let mut rungs = replica.receipts.get(&id).into_iter().flat_map(|receipts| receipts.rungs());
            rungs.any(|(rung, devices)| !interest.share_of_receipts(replica, id, rung, devices).is_empty())
        };
        let is_foreign = |&id: &CommandId| {
            let is_kept = |entry| interest.wants_header(replica, id, entry) || interest.is_home_for(replica, id, entry);
            !replica.commands().get(&id).is_some_and(is_kept)
                && !interest.keeps_for_visitor(replica, id)
                && !has_share(id)
                && !self.saver.has_unsaved_line(id)
                && !self.peers.values().flat_map(|peer| &peer.exchange).any(|link| link.strays.awaits(id.stream))
                && [Part::Body, Part::Cancel]
                    .iter()
                    .all(|&part| self.is_at_rest(Row::Command(id), Key::Command(id, part)))
                && self.is_at_rest(Row::Receipts(id), Key::Receipts(id, 0))
        };
        let foreign: BTreeSet<CommandId> =
            replica.commands().keys().chain(replica.receipts.keys()).copied().filter(is_foreign).collect();
        let concerns = interest.concerns(replica);
        for id in foreign {
            // A device must never apply what it has seen cancelled. Its receipt keeps the cancellation, and draws the sweep to it.
            if self.is_device && self.replica.cancelled_at(id).is_some() {
                self.merge_receipts(id, Receipts::ENDED, &IdSet::of(self.me.0), None);
                continue;
            }
            if let Some(entry) = self.replica.remove_command(id) {
                self.replica.gaps.add(id.stream, Gap::of(id.number, entry.header.target), &concerns);
            }
            self.saver.mark(self.now, Row::Command(id));
            self.saver.mark(self.now, Row::Receipts(id));
        }
        self.replica.gaps.retain(|stream| self.route.interest.is_under(&self.incident.tree, stream.issuer));
    }

    /// Both ends of a session keep a base for the readings of every device that has crossed it.
    fn forget_bases_of_leavers(&mut self) {
        let served = IdSet::union(self.route.interest.served());
        for (&id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_alive) {
            let Some((with, session)) = peer.exchange.as_mut().zip(self.endpoint.session(id)) else { continue };
            let gone = with.telemetry.forget_all_but(&served);
            if !gone.is_empty() {
                with.outbox.post(self.now, Class::Archive, Remark::BasesForgotten(gone, session.next_number()));
                peer.wake();
            }
        }
    }
}
