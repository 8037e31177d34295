//! Spreads the clearings of maydays, wherever the maydays go.
//!
//! Whatever tells people of a clearing also brings it: a unit's notice, and a device's own event. So neither can outlive it.
//!
//! A clearing holds only for the [seal](echelon_crdt::Stamp) that it names. A node that lacks the mayday can't check that, so it keeps
//! the clearing, and drops it if the mayday comes with another seal. One that was made ahead of its mayday therefore hides nothing.

use echelon_api::CLEAR_KIND;
use echelon_crdt::{Clearing, EventId, IdSet, Sample, TrackId, Witness};
use echelon_incident::{NodeId, Tier};

use crate::DiskError;
use crate::change::Change;
use crate::disk::Row;
use crate::disk::record::Fact;
use crate::peer::{Class, Key, Peer, Source};
use crate::replica::{Interest, Replica, clearing_in, parse_clearing};
use crate::signing::{Statement, seal_in};
use crate::sync::Replicating;
use crate::sync::spread::Way;

/// A bound on the clearings that wait for a disk that fails to write, and on those that wait for one that fails to read.
const WAITING_MAX: usize = 1_024;

/// Whether that side may have kept a mayday from a stay of its caller's, and so would list it again if the caller returned. A crew may
/// have been in other units during that stay. A node that has let the caller's card go can't tell where it stayed.
fn may_hold_stray(replica: &Replica, side: &Interest, caller: NodeId) -> bool {
    let (tree, card) = (replica.tree(), replica.cards().get(&caller));
    let visited = card.iter().flat_map(|card| &card.past.visits.0).map(|visit| visit.crew);
    let units = tree.with_all_ever_above(visited.chain([replica.crew_of(caller)]));
    let has_held =
        |unit| if tree.tier(unit) == Tier::Strike { side.touches(tree, unit) } else { side.has_over(tree, unit) };
    units.iter().map(NodeId).any(has_held)
        || (card.is_none() && !replica.own_interest().wants_maydays_of(replica, caller))
}

impl Replicating<'_> {
    pub(crate) fn is_cleared(&mut self, id: EventId) -> Result<bool, DiskError> {
        let maydays = &self.replica.maydays;
        let on_disk = || self.saver.clearing(maydays, id).map(|clearing| clearing.is_some());
        maydays.is_cleared(id).map_or_else(on_disk, Ok).inspect_err(|_| self.counters.disk_errors += 1)
    }

    /// As [`Self::is_cleared`], for a mayday that has just come. It voids a clearing for another seal, and takes that of another try.
    pub(super) fn weigh_clearing(&mut self, id: EventId, event: &Sample) -> Result<bool, DiskError> {
        let (stamp, maydays) = (event.stamp(), &self.replica.maydays);
        if maydays.open().contains_key(&id) {
            return self.is_cleared(id);
        }
        let on_disk = || Ok(self.saver.clearing(maydays, id)?.map(|clearing| seal_in(id.device(), &clearing)));
        let cleared = maydays.seal_of_clearing(id).map_or_else(on_disk, |seal| Ok(Some(seal)));
        match cleared.inspect_err(|_: &DiskError| self.counters.disk_errors += 1)? {
            Some(seal) if seal == stamp.seal => return Ok(true),
            Some(_) => self.void_clearing(id),
            None => {}
        }
        let tries = stamp.token.and_then(|token| self.saver.tries(id.device(), token).ok()).unwrap_or_default();
        let covers = |clearing: &Clearing| seal_in(id.device(), clearing) == stamp.seal;
        let clearing_of = |other| Some(self.saver.clearing(&self.replica.maydays, other).ok()??.copy_of(other));
        if let Some(clearing) = tries.into_iter().filter_map(clearing_of).find(covers) {
            self.merge_clearing(id, clearing, None);
        }
        Ok(self.replica.maydays.unsaved().contains_key(&id))
    }

    pub(in crate::sync) fn void_clearing(&mut self, id: EventId) {
        self.counters.signatures_refused += 1;
        self.replica.maydays.void_clearing(id);
        self.save_mayday_row(Row::Clearing(id));
    }

    pub(crate) fn receive_clearing(&mut self, id: EventId, clearing: Clearing, source: Source) {
        // A radio also speaks for those that it replaces.
        let heir = self.replica.amendments.current_radio(id.device());
        let is_told = !source.is_some_and(|from| from != heir && self.is_from_bystander(id, from));
        // Any other radio must show that there was such a mayday, or it could use up the caller's limit.
        let (maydays, signed_id) = (&self.replica.maydays, clearing.copied_from().unwrap_or(id));
        let is_real = is_told || (maydays.open().contains_key(&id) && !maydays.is_open_despite(id, &clearing));
        let may_be_copy = signed_id == id || (is_real && signed_id.device() == id.device());
        let holds = match &clearing {
            Clearing::Own(witness) => is_told || self.is_witnessed(&Statement::ClearedOwn(id), witness.as_ref()),
            Clearing::ByUnit { unit, text, signature } => {
                self.is_witnessed(&Statement::Clear(id, text), Some(&Witness { unit: *unit, signature: *signature }))
            }
            // A false proof is one of a seal that no mayday has. So a witness serves even if it has been stolen.
            Clearing::ByCaller(_, witness) => {
                let statement = Statement::ClearedOwn(id);
                let is_by_thief = |by: &Witness| statement.is_by_thief(self.incident, by.unit, &by.signature);
                is_real || witness.as_ref().is_some_and(is_by_thief) || self.is_witnessed(&statement, witness.as_ref())
            }
            Clearing::ByRadio { seal, signature, .. } => {
                let is_signed = Statement::ClearSealed(signed_id, *seal, "").is_by_radio(self.incident, signature);
                self.counters.signatures_refused += u64::from(!is_signed);
                may_be_copy && is_signed && self.replica.amendments.speaks_for(signature.radio, id.device())
            }
            Clearing::SealedByUnit { unit, text, seal, signature, .. } => {
                let signer = Witness { unit: *unit, signature: *signature };
                may_be_copy && self.is_witnessed(&Statement::ClearSealed(signed_id, *seal, text), Some(&signer))
            }
        };
        if holds {
            self.merge_clearing(id, clearing, source);
        } else {
            self.answer_refused_clearing(id, clearing, source);
        }
    }

    /// A disk that was failing may have saved a notice without its clearing.
    pub(crate) fn clear_by_notices(&mut self) {
        let carried = self.replica.commands().iter().filter_map(|(&id, entry)| clearing_in(id, entry));
        let lacked: Vec<_> = carried.filter(|&(id, _)| self.replica.maydays.is_cleared(id) != Some(true)).collect();
        lacked.into_iter().for_each(|(id, clearing)| self.receive_clearing(id, clearing, None));
    }

    /// For any critical event that is new here. None clears a mayday that was raised after it.
    pub(in crate::sync) fn clear_by_event(&mut self, id: EventId, event: &Sample, source: Source) {
        if event.note.as_ref().is_some_and(|note| note.kind.as_deref() == Some(CLEAR_KIND))
            && let Some((mayday, reason)) = parse_clearing(id.device(), event.text())
            && (mayday.track != id.track || mayday.number < id.number)
        {
            // The text names only a start, which may be that of a radio that this one replaces.
            let of = |device| TrackId { device, ..mayday.track }.event(mayday.number);
            let maydays = &self.replica.maydays;
            let is_known = |id: &EventId| maydays.open().contains_key(id) || maydays.is_cleared(*id) == Some(true);
            let known = self.replica.amendments.with_predecessors(id.device()).map(of).find(is_known);
            let clearing = event.stamp().proof.map_or(Clearing::Own(None), |proof| Clearing::ByCaller(proof, None));
            let (mayday, by) = (known.unwrap_or(mayday), id.device());
            self.merge_clearing(mayday, clearing, source);
            // Only the event has the reason, and the clearing may have come ahead of it.
            if !reason.is_empty() && self.replica.maydays.is_cleared(mayday) != Some(false) {
                self.note_of(mayday.device(), || Fact::Cleared { id: mayday, by, text: reason.to_owned() });
            }
        }
    }

    /// One that can't be taken now leaves our digest unlike the sender's, until a comparison brings it again.
    pub(crate) fn merge_clearing(&mut self, id: EventId, clearing: Clearing, source: Source) {
        if self.replica.maydays.is_open_despite(id, &clearing) {
            return;
        }
        let has_room = !self.saver.is_failing || self.replica.maydays.unsaved().len() < WAITING_MAX;
        let is_by_unit = clearing.by_unit().is_some() && clearing.copied_from().is_none();
        let is_over_limit = !is_by_unit && self.replica.is_full_of_clearings(id.device());
        match self.is_cleared(id) {
            Ok(true) if has_room && self.outlasts_held_clearing(id, &clearing) => {
                self.replica.maydays.void_clearing(id);
                self.take_clearing(id, clearing, source);
            }
            Ok(true) => self.close_mayday(id, &clearing),
            _ if is_over_limit => self.counters.records_over_limit += 1,
            Ok(false) if has_room => self.take_clearing(id, clearing, source),
            Ok(false) => self.counters.criticals_deferred += 1,
            // It is over, though only the disk can say whether the digest has counted it.
            Err(_) => {
                let undecided = &self.replica.maydays.undecided;
                if undecided.contains_key(&id) || undecided.len() < WAITING_MAX {
                    self.close_mayday(id, &clearing);
                    self.replica.maydays.undecided.insert(id, Some(clearing));
                }
            }
        }
    }

    /// A unit's clearing is undone if its relay turns out to be stolen, and the caller's own never is.
    fn outlasts_held_clearing(&self, id: EventId, clearing: &Clearing) -> bool {
        let seal = seal_in(id.device(), clearing).filter(|_| clearing.by_unit().is_none());
        let is_units = |held: Clearing| held.by_unit().is_some() && seal_in(id.device(), &held) == seal;
        seal.is_some() && self.saver.clearing(&self.replica.maydays, id).is_ok_and(|held| held.is_some_and(is_units))
    }

    /// At every tick, asks the disk again what it could not answer.
    pub(super) fn review_clearings(&mut self) {
        while let Some((&id, _)) = self.replica.maydays.undecided.first_key_value()
            && let Ok(saved) = self.saver.clearing(&self.replica.maydays, id)
        {
            match (saved, self.replica.maydays.undecided.remove(&id).flatten()) {
                (Some(saved), _) if self.replica.maydays.is_open_despite(id, &saved) => self.void_clearing(id),
                (Some(saved), _) => self.close_mayday(id, &saved),
                (None, Some(clearing)) => self.take_clearing(id, clearing, None),
                (None, None) => {}
            }
            self.changes.push_back(Change::Maydays);
        }
        self.offer_unlisted_clearings();
    }

    fn take_clearing(&mut self, id: EventId, clearing: Clearing, source: Source) {
        self.save_mayday_row(Row::Clearing(id));
        self.add_clearing(id, clearing.clone(), source);
        self.clear_other_tries(id, &clearing);
    }

    fn clear_other_tries(&mut self, cleared: EventId, clearing: &Clearing) {
        let (maydays, caller) = (&self.replica.maydays, cleared.device());
        let tries = maydays.sealed_with(caller, seal_in(caller, clearing)).map(|(id, _)| id);
        for id in Vec::from_iter(tries.filter(|id| !maydays.undecided.contains_key(id))) {
            self.save_mayday_row(Row::Clearing(id));
            self.add_clearing(id, clearing.copy_of(cleared), None);
        }
    }

    /// The mayday had no clearing when this one was drafted.
    pub(crate) fn own_clearing_was_saved(&mut self, id: EventId, clearing: Clearing) {
        if !self.replica.maydays.unsaved().contains_key(&id) {
            self.add_clearing(id, clearing.clone(), None);
            self.clear_other_tries(id, &clearing);
        }
    }

    fn add_clearing(&mut self, id: EventId, mut clearing: Clearing, source: Source) {
        if let Clearing::Own(witness) | Clearing::ByCaller(_, witness) = &mut clearing {
            *witness = self.witness(&Statement::ClearedOwn(id)).or(witness.take());
        }
        let was_open = self.replica.maydays.open().contains_key(&id);
        self.close_mayday(id, &clearing);
        self.note_of(id.device(), || Fact::of_clearing(id, &clearing));
        self.replica.maydays.add_clearing(id, clearing);
        self.guard(Key::Clearing(id), source);
        self.compare_with_other_parts(source);
        self.each_onward(source, |replica, _, way, exchange| {
            // It may have crossed for a guest or a detour, of which no card tells.
            let may_hold =
                || exchange.outbox.has_held_mayday(id) || may_hold_stray(replica, &exchange.interest, id.device());
            let class = match way {
                Way::Up => Class::Urgent,
                Way::Down if was_open && may_hold() => Class::Roster,
                Way::Down if exchange.interest.wants_maydays_of(replica, id.device()) => Class::Roster,
                _ => return false,
            };
            exchange.outbox.mark(class, Key::Clearing(id));
            true
        });
    }

    fn close_mayday(&mut self, id: EventId, clearing: &Clearing) {
        self.state.maydays.no_longer_lacks(id);
        if self.unlist_mayday(id) && id.device() == self.me {
            self.state.maydays.note_ended(self.now, id, clearing);
        }
    }

    /// Returns whether it was open.
    pub(super) fn unlist_mayday(&mut self, id: EventId) -> bool {
        if !self.replica.maydays.remove(id) {
            return false;
        }
        self.changes.push_back(Change::Maydays);
        self.saver.mark(self.now, Row::Mayday(id));
        self.release_mayday(id, Key::Clearing(id));
        // The ancestors that it has yet to reach still need the event.
        self.each_onward(None, |replica, _, way, exchange| {
            let needs_event = way == Way::Up || exchange.interest.keeps_events_of(replica, id.device());
            let goes = exchange.outbox.withdraw_mayday(id) && needs_event;
            if goes {
                exchange.outbox.owe_events(Class::Urgent, id.track, &IdSet::of(id.number));
            }
            goes
        });
        true
    }

    /// The keys of a device's clearings.
    pub(super) fn clearing_keys(&mut self, device: NodeId) -> Result<Vec<Key>, DiskError> {
        let cleared = self.saver.cleared_of(&self.replica.maydays, device);
        Ok(cleared.inspect_err(|_| self.counters.disk_errors += 1)?.into_iter().map(Key::Clearing).collect())
    }

    /// For a neighbour that may lack some. If the disk can't list them, the link is not level until it has, and they have crossed.
    pub(in crate::sync) fn clearings_for(&mut self, peer: NodeId, device: NodeId) -> Vec<Key> {
        self.clearing_keys(device).unwrap_or_else(|_| {
            self.peers.exchange_mut(peer).into_iter().for_each(|with| _ = with.resync.await_listing(device));
            Vec::new()
        })
    }

    fn offer_unlisted_clearings(&mut self) {
        let first = |(&id, peer): (&NodeId, &Peer)| Some((id, peer.exchange.as_ref()?.resync.next_unlisted()?));
        for (peer, device) in self.peers.iter().filter_map(first).collect::<Vec<_>>() {
            let Ok(keys) = self.clearing_keys(device) else { continue };
            keys.iter().for_each(|&key| self.repair(peer, key));
            self.peers.exchange_mut(peer).into_iter().for_each(|with| with.resync.have_been_listed(device, &keys));
        }
    }
}
