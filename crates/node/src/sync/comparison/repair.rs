//! Queues what a neighbour turns out to lack: when it becomes the upstream, or when a comparison says so.

use echelon_crdt::{IdSet, TrackId};
use echelon_incident::{NodeId, Tier};

use crate::peer::{Class, Cue, Key, Part};
use crate::replica::Cleared;
use crate::replica::signed_part;
use crate::sync::Replicating;
use crate::sync::roster::tree::class_for;
use crate::wire::Item;

/// A link takes one start of a device in each round trip, so more than these take long to cross.
pub(super) const MANY_STARTS: usize = 16;

impl Replicating<'_> {
    /// Gives a new upstream every device's newest state, and then the recent events behind it.
    pub(in crate::sync) fn introduce_to(&mut self, id: NodeId) {
        self.drop_inherited_roster(id);
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        // A move must not wait for a comparison, or the device would seem to have vanished from its old crew.
        if self.incident.tree.tier(self.me) > Tier::Division {
            let members = self.route.interest.members().iter().map(NodeId);
            let moved =
                members.filter(|device| self.replica.cards().get(device).is_some_and(|card| card.crew.version > 0));
            moved.for_each(|device| exchange.outbox.mark(Class::Roster, Key::Card(device)));
        }
        self.replica.tracks().keys().for_each(|&id| exchange.telemetry.mark(self.now, id));
        for (id, number) in self.state.telemetry.recent().all() {
            exchange.telemetry.owe_whole(id, number..number + 1);
            if !self.replica.tracks().contains_key(&id) {
                exchange.starts.owe(id);
            }
        }
        exchange.strays.has_offered_criticals = false;
        self.introduce_maydays(id);
        self.hand_over_custody(id);
        self.ask_about_hearsay_afresh();
    }

    /// The deputy is told watermarks as an upstream is, and those hold only once each device's newest state has crossed.
    pub(in crate::sync) fn introduce_to_deputy(&mut self, id: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(id).filter(|_| self.incident.tree.is_post(id)) else { return };
        self.replica.tracks().keys().for_each(|&id| exchange.telemetry.mark(self.now, id));
    }

    /// The keys that a comparison's record stands for.
    pub(super) fn spell_out(&mut self, peer: NodeId, key: Key) -> Vec<Key> {
        if let Key::Cleared(device, share) = key {
            return self.share_of_clearings(peer, device, share);
        }
        // An upstream that lacks even the header may be an issuer that has lost the command, and ours the only copy.
        if let Key::Command(id, Part::Header) = key
            && self.peers.get(&peer).is_some_and(|peer| peer.is_upstream)
            && let Some(part) = signed_part(&self.replica.commands()[&id])
        {
            return vec![Key::Command(id, part)];
        }
        let Key::Past(device, is_holdings) = key else { return vec![key] };
        // Queueing many starts again before they have crossed would keep sending the first few.
        let Some(exchange) = self.peers.exchange_mut(peer) else { return Vec::new() };
        let is_pending = |&(&id, _): &(&TrackId, _)| exchange.is_pending(Key::Track(id));
        if self.replica.tracks().range(TrackId::all_of(device)).filter(is_pending).count() > MANY_STARTS
            || exchange.starts.owes_all(device, is_holdings)
        {
            return Vec::new();
        }
        if !is_holdings && !self.replica.past_differs(device, self.now) {
            exchange.resync.note(self.now, Cue::MayDiffer);
        } else if !self.unfold_tracks(device) || self.replica.has_past(device) {
            self.peers.exchange_mut(peer).into_iter().for_each(|exchange| exchange.starts.owe_all(device, is_holdings));
        }
        let tracks = self.replica.tracks_in_order(device).into_iter();
        let wanted = tracks.filter(|(_, track)| !is_holdings || !track.criticals.is_empty());
        wanted.map(|(id, _)| if is_holdings { Key::Holdings(id, false) } else { Key::Track(id) }).collect()
    }

    /// One probe may find every share to differ, and the disk is read once for them all.
    fn share_of_clearings(&mut self, peer: NodeId, device: NodeId, share: Option<u8>) -> Vec<Key> {
        let version = (device, self.replica.maydays.cleared().get(&device).map_or(0, |cleared| cleared.digest));
        let listed = self.state.comparisons.listed_clearings.take().filter(|&(of, _)| of == version);
        let all = listed.map_or_else(|| self.clearings_for(peer, device), |(_, all)| all);
        let is_in_share = |id| share.is_none_or(|share| Cleared::share_of(id) == share);
        let keys = all.iter().copied().filter(|&key| matches!(key, Key::Clearing(id) if is_in_share(id))).collect();
        self.state.comparisons.listed_clearings = (!all.is_empty()).then_some((version, all));
        keys
    }

    /// Queues a record that a comparison found the peer to lack.
    pub(in crate::sync) fn repair(&mut self, to: NodeId, key: Key) {
        // The link is not level until they have crossed.
        let class_up = if let Key::Receipts(id, _) = key { self.class_of_receipts_up(id) } else { Class::Roster };
        let class_up = class_up.min(Class::Roster);
        let below = self.peers.get(&to).filter(|peer| !peer.is_upstream).and_then(|peer| peer.exchange.as_ref());
        let is_history = self.is_history(key, below.map_or(&self.route.interest, |link| &link.interest));
        let Some(peer) = self.peers.get_mut(&to) else { return };
        peer.wake();
        let Some(exchange) = &mut peer.exchange else { return };
        self.counters.resync_records += 1;
        match key {
            Key::Command(id, Part::Header)
                if peer.is_upstream && !self.route.interest.has_over(self.replica.tree(), id.issuer()) =>
            {
                // Until it has expired, a signed part goes in its place. An issuer that has lost its disk takes no unsigned
                // copy of a command, yet must name it and sweep it. So an expired body goes back too.
                let entry = &self.replica.commands()[&id];
                if entry.expired && entry.cancel.is_none() && entry.body.is_some() {
                    exchange.outbox.mark(Class::Backfill, Key::Command(id, Part::Body));
                }
            }
            Key::Command(id, Part::Body) if self.replica.commands()[&id].is_dead() => {
                // A device's standing orders wait for the rest of its comparison.
                let class = if self.incident.tree.is_device(to) { Class::Archive } else { Class::Roster };
                exchange.queue_command_in(class, id, Part::Body);
            }
            Key::Command(..) if !peer.is_upstream && exchange.was_just_given(self.now, key) => {}
            Key::Command(id, part) if peer.is_upstream => exchange.queue_command(true, id, part),
            Key::Command(id, part) => exchange.queue_order(self.replica, id, part),
            Key::Receipts(id, rung) => {
                let (class, interest) = if peer.is_upstream {
                    (class_up, &self.route.interest)
                } else {
                    (Class::Roster, &exchange.interest)
                };
                let all = self.replica.receipts[&id].rung(rung).expect("a shared rung is held");
                let share = interest.share_of_receipts(self.replica, id, rung, all);
                exchange.outbox.owe_receipts(class, id, rung, &share);
            }
            Key::Track(id) => exchange.telemetry.mark(self.now, id),
            Key::Mayday(id) => exchange.outbox.owe_mayday(id),
            key if exchange.outbox.is_pending(key) => {}
            key if is_history => exchange.outbox.mark(Class::Archive, key),
            Key::TreeChange(id) | Key::TreeSaved(id) if let Some(held) = self.replica.tree().change(id) => {
                let side = if peer.is_upstream { &self.route.interest } else { &exchange.interest };
                exchange.outbox.mark(class_for(side.surroundings(self.replica.tree()).nearness(&held.change)), key);
            }
            Key::Departure(id) if let Some(departure) = self.replica.tree().departure(id) => {
                let side = if peer.is_upstream { &self.route.interest } else { &exchange.interest };
                let nearness = side.surroundings(self.replica.tree()).nearness_of_departure(departure);
                exchange.outbox.mark(class_for(nearness), key);
            }
            Key::Details(..) => exchange.outbox.mark(Class::Repair, key),
            key => exchange.outbox.mark(Class::Roster, key),
        }
    }

    /// A peer has said which of a track's critical events it holds.
    pub(in crate::sync) fn receive_holdings(&mut self, from: NodeId, track: TrackId, theirs: &IdSet, is_answer: bool) {
        let Ok(ours) = self.saver.track(self.replica, track).map(|track| track.unwrap_or_default().criticals) else {
            // Our own list is tried until it can be read, and brings theirs again.
            self.counters.disk_errors += 1;
            return self.answer_source(Some(from), Key::Holdings(track, false), true);
        };
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let Some(exchange) = &mut peer.exchange else { return };
        if peer.is_upstream || exchange.interest.keeps_events_of(self.replica, track.device) {
            // The rest are compared once the first gaps have closed.
            let told = theirs.runs().nth(Item::RUNS_MAX - 1).map_or(u32::MAX, |last| last.end);
            exchange.outbox.owe_history(track, &ours.intersection(&(0..told).into()).minus(theirs));
        }
        if !is_answer && !theirs.minus(&ours).is_empty() {
            exchange.outbox.mark(Class::Roster, Key::Holdings(track, true));
        }
    }
}
