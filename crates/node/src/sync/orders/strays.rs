//! A move leaves commands on nodes that no longer need them, so no comparison covers those copies. After lost disks
//! they may be the only ones. Each such *stray* is therefore handed to any upstream that lacks it.

use std::borrow::Cow;
use std::collections::BTreeSet;

use echelon_crdt::{CommandId, Entry, IdSet, Join, Receipts, StreamId, TrackId};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::peer::comparison::probe::ANSWERS_MAX;
use crate::peer::{Class, Key, Part, Peer};
use crate::replica::{Interest, Replica};
use crate::router::Route;
use crate::sync::Replicating;
use crate::wire::{Item, Remark, Section, Stock};

/// With more streams than this, asking about them before the link is level would hold up the comparison.
const EARLY_STREAMS_MAX: usize = 32;

/// The most questions under way at once. Each takes a few bytes, and each batch a round trip.
const ASKED_MAX: usize = 48;

/// A unit's word does not wait for the comparison of those that it has only just begun to carry, so their commands are strays until then.
fn compared_side<'a>(replica: &Replica, route: &'a Route, me: NodeId, is_compared: bool) -> Cow<'a, Interest> {
    let side = &route.interest;
    match side.is_device() || side.places().eq([me]) || is_compared {
        true => Cow::Borrowed(side),
        false => Cow::Owned(Interest::of_units(replica, vec![me])),
    }
}

impl Replicating<'_> {
    /// Likewise for the critical events of devices that have left. It waits for the end of the first comparison, as a
    /// move or the end of a detour may take a device out of that before its turn.
    pub(in crate::sync) fn survey_stray_criticals(&mut self, id: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        if std::mem::replace(&mut exchange.strays.has_offered_criticals, true) {
            return;
        }
        for device in self.replica.dropped_devices().minus(self.route.interest.members()).iter() {
            exchange.starts.owe_all(NodeId(device), true);
        }
        let heard: IdSet = self.replica.tracks().keys().map(|track| track.device.0).collect();
        for device in heard.minus(self.route.interest.members()).iter().map(NodeId) {
            let Some(exchange) = self.peers.exchange_mut(id) else { return };
            if self.replica.has_past(device) && self.replica.past(device).digests[1] != 0 {
                exchange.starts.owe_all(device, true);
            }
            let tracks = self.replica.tracks().range(TrackId::all_of(device));
            for (&track, _) in tracks.filter(|(_, track)| !track.criticals.is_empty()) {
                exchange.outbox.mark(Class::Roster, Key::Holdings(track, false));
            }
        }
        if !self.is_device {
            self.offer_stray_receipts(id);
            self.offer_stray_messages(id);
        }
    }

    /// And for their messages, and their receipts of others'.
    fn offer_stray_messages(&mut self, upstream: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(upstream) else { return };
        let (replica, interest) = (&self.replica, &self.route.interest);
        for message in replica.messages.open.values().map(|filed| &filed.message) {
            if !interest.wants_message(replica, message) {
                exchange.outbox.mark(Class::Repair, Key::Message(message.id));
            }
            if interest.share_of_message(replica, message, &message.received) != message.received {
                exchange.outbox.mark(Class::Roster, Key::MessageReceipts(message.id));
            }
        }
    }

    /// And for their receipts and answers, as such a device may never be heard again.
    fn offer_stray_receipts(&mut self, upstream: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(upstream) else { return };
        let (replica, interest) = (&self.replica, &self.route.interest);
        for (&id, receipts) in replica.receipts.iter().filter(|&(&id, _)| !interest.holds_roll_call(replica, id)) {
            for (rung, devices) in receipts.rungs().filter(|(rung, _)| !Receipts::LISTS.contains(rung)) {
                let strays = devices.minus(&interest.share_of_receipts(replica, id, rung, devices));
                exchange.outbox.owe_receipts(Class::Archive, id, rung, &strays);
            }
            for (device, _) in receipts.later_answers().filter(|&(device, _)| !interest.serves(device)) {
                exchange.outbox.mark(Class::Archive, Key::Answer(id, device));
            }
            for account in receipts.accounts().iter().filter(|account| !interest.wants_account(replica, id, account)) {
                exchange.outbox.mark(Class::Archive, Key::Account(id, account.id()));
            }
        }
    }

    pub(crate) fn offer_strays(&mut self, id: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        let is_current = exchange.resync.is_current();
        if !std::mem::replace(&mut exchange.strays.has_offered_maydays, is_current) && is_current {
            self.offer_stray_maydays(id);
        }
        let replica = &self.replica;
        let Some(Peer { is_upstream, exchange: Some(exchange), .. }) = self.peers.get_mut(&id) else { return };
        // On a net they take many turns, and would go ahead of the few records that a device needs to be level.
        let must_be_level = self.is_device && exchange.on_net.is_some();
        let has_taken_all = if must_be_level { exchange.resync.is_level() } else { exchange.resync.has_taken_all() };
        let is_side_compared = exchange.resync.is_informed_for_side();
        let strays = &mut exchange.strays;
        let found = || {
            let interest = compared_side(replica, self.route, self.me, is_side_compared);
            let is_stray = |&(&id, entry): &(&CommandId, &Entry)| {
                interest.stray_part(replica, id, entry).is_some() || interest.has_stray_ended_body(replica, id, entry)
            };
            BTreeSet::from_iter(replica.commands().iter().filter(is_stray).map(|(id, _)| id.stream))
        };
        if !std::mem::replace(&mut strays.is_surveyed, has_taken_all) && has_taken_all {
            strays.unasked.extend(found());
            self.changes.push_back(Change::Level);
        }
        // The way up is mostly idle until then. It takes only those of issuers beside the upstream, which may be about to
        // get the others, or their cancellations, from where they belong.
        if *is_upstream && !has_taken_all && !self.is_device && strays.previewed_for != self.route.interest.tops() {
            strays.previewed_for = self.route.interest.tops().to_vec();
            let tree = replica.tree();
            let is_foreign = |issuer| !tree.contains(issuer, id) && !tree.contains(id, issuer);
            let streams: BTreeSet<_> = found().into_iter().filter(|stream| is_foreign(stream.issuer)).collect();
            if streams.len() <= EARLY_STREAMS_MAX {
                strays.unasked.extend(streams);
            }
        }
        while strays.asked.len() < ASKED_MAX
            && let Some(stream) = strays.unasked.pop_first()
        {
            if strays.asked.insert(stream) {
                exchange.outbox.post(self.now, Class::Roster, Remark::AskStock(stream));
            }
        }
    }

    pub(in crate::sync) fn tell_stock(&mut self, id: NodeId, stream: StreamId) {
        self.recall_sweep(stream);
        let numbers = |that: fn(&Entry) -> bool| {
            let held = self.replica.commands().range(stream.commands());
            let held = held.filter(|&(&id, entry)| that(entry) && !self.replica.is_only_said_expired(id));
            let mut numbers: IdSet = held.map(|(id, _)| id.number..id.number + 1).collect();
            self.replica.sweeps().get(&stream).into_iter().for_each(|sweep| _ = numbers.join(&sweep.numbers));
            numbers
        };
        // Whatever is left out, the peer sends.
        let mut room = Item::BYTES_MAX - 128;
        let stock = Stock {
            bodies: numbers(|entry| entry.body.is_some()).fitting(&mut room),
            cancels: numbers(|entry| entry.cancel.is_some()).fitting(&mut room),
        };
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        if exchange.outbox.count_remarks(|remark| matches!(remark, Remark::Stock(..)))
            + exchange.resync.answers_waiting()
            > ANSWERS_MAX
        {
            self.counters.items_unauthorised += 1;
            return;
        }
        // The asker may hold commands that were swept while it was off, and must drop them before it vouches for them.
        if self.replica.sweeps().contains_key(&stream) {
            exchange.outbox.mark(Class::Roster, Key::Sweep(stream));
            exchange.resync.answer_after(Section::Orders, vec![Key::Sweep(stream)], Remark::Stock(stream, stock));
        } else {
            exchange.outbox.post(self.now, Class::Roster, Remark::Stock(stream, stock));
        }
    }

    pub(in crate::sync) fn receive_stock(&mut self, from: NodeId, stream: StreamId, stock: &Stock) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let Some(exchange) = &mut peer.exchange else { return };
        if !exchange.strays.asked.remove(&stream) {
            return;
        }
        self.changes.push_back(Change::Level);
        if !peer.is_upstream {
            return;
        }
        let side = compared_side(self.replica, self.route, self.me, exchange.resync.is_informed_for_side());
        for (&id, entry) in self.replica.commands().range(stream.commands()) {
            let held = |part| if part == Part::Cancel { &stock.cancels } else { &stock.bodies };
            let stray = side.stray_part(self.replica, id, entry);
            if let Some(part) = stray.filter(|&part| !held(part).contains(id.number)) {
                exchange.queue_command(true, id, part);
            }
            if self.route.interest.has_stray_ended_body(self.replica, id, entry) && !stock.bodies.contains(id.number) {
                exchange.queue_command_in(Class::Archive, id, Part::Body);
            }
        }
    }
}
