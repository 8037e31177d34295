//! The upper node's part in a comparison: verdicts, and the marks that follow early ones.

use echelon_incident::NodeId;

use super::early::may_have_ended;
use super::refill::{MANY_CARDS, pass_queued_roster};
use crate::peer::comparison::probe::{ANSWERS_MAX, Probe, mark_of};
use crate::peer::{Class, Exchange, Key, Part};
use crate::sync::Replicating;
use crate::sync::comparison::repair::MANY_STARTS;
use crate::sync::shared::{Record, shared};
use crate::wire::{Asker, Remark, Section};

impl Replicating<'_> {
    pub(super) fn receive_probe(&mut self, id: NodeId, serial: u32, asker: Asker, probe: Probe) {
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        let queued = exchange.outbox.count_remarks(|remark| matches!(remark, Remark::Verdict(_)));
        if exchange.resync.answers_waiting() + queued > ANSWERS_MAX {
            self.counters.items_unauthorised += 1;
            return;
        }
        if exchange.resync.is_peer_filled().is_none() && !asker.is_filled && self.incident.settings.net.is_some() {
            exchange.resync.owed_cards.note_empty_peer();
        }
        exchange.resync.take_probe(serial, asker, probe);
        self.answer_probes(id);
    }

    /// A device's history has the texts of its cancelled orders. Those wait for the cancellations, which standing orders follow.
    pub(super) fn answer_probes(&mut self, id: NodeId) {
        self.withdraw_answers_for_leavers(id);
        let is_cancel = |key| matches!(key, Key::Command(_, Part::Cancel));
        while let Some(exchange) = self.peers.exchange_mut(id) {
            let advert = exchange.theirs.as_ref().map_or(0, |&(version, _)| version);
            let is_held_up = || exchange.interest.is_device() && exchange.outbox.has_any(Class::Orders, is_cancel);
            let may_go = |section| section != Section::History || !is_held_up();
            let Some((serial, probe)) = exchange.resync.next_probe(advert, may_go) else { return };
            self.answer_probe(id, serial, &probe);
        }
    }

    /// A detour may last for seconds, and leave its unit's whole backlog queued for a carrier that no longer needs it.
    fn withdraw_answers_for_leavers(&mut self, id: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        let mut needless = exchange.resync.awaited_if_shrunk(exchange.interest.tops().len());
        needless.retain(|key| matches!(key, Key::Command(_, Part::Body) | Key::Receipts(..)));
        if needless.is_empty() {
            return;
        }
        self.shared_with(id, Section::Orders).iter().for_each(|record| match record.key {
            Key::Command(command, _) => _ = needless.remove(&Key::Command(command, Part::Body)),
            key => _ = needless.remove(&key),
        });
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        needless.into_iter().for_each(|key| exchange.outbox.forget(key));
    }

    fn answer_probe(&mut self, id: NodeId, serial: u32, probe: &Probe) {
        let is_refilling = self.is_refilling();
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        let records = shared(self.replica, &exchange.interest, Some(exchange.carriage()), probe.section, probe.span());
        let (mut verdict, mut owed) = probe.answer(serial, &records);
        if exchange.on_net.is_some() && exchange.interest.is_device() {
            // A head that is catching up passes on all that is new to it, though its standby has done so already.
            for record in probe
                .agreed(&records)
                .iter()
                .filter(|it| matches!(it.key, Key::Command(_, Part::Body) | Key::Mayday(_)))
            {
                // A list's match is in doubt until its sender has checked the verdict.
                match (probe.is_list(), record.key.event()) {
                    (false, _) => exchange.note_held(self.now, record.key),
                    (true, Some(mayday)) => _ = exchange.outbox.withdraw_mayday(mayday),
                    (true, None) => exchange.outbox.forget(record.key),
                }
            }
        }
        verdict.is_early = !self.progress.readiness.can_answer(probe.section);
        if verdict.is_early {
            let withheld = owed.extract_if(.., |record| may_have_ended(record.key));
            exchange.resync.marks.owe(probe.section, withheld.map(|record| record.key));
        }
        if verdict.differs != 0 && probe.section == Section::Orders && probe.span() == (0..u64::MAX) {
            // A peer that has been away must drop what is over before it takes in the rest, and its probes would find that last.
            let is_from_above = |key: &Key| matches!(key, Key::Sweep(stream) if exchange.interest.is_under(&self.incident.tree, stream.issuer));
            let sweeps = Vec::from_iter(records.iter().map(|record| record.key).filter(is_from_above));
            sweeps.into_iter().for_each(|key| exchange.outbox.mark(Class::Roster, key));
        }
        let is_of_many_cards = probe.section == Section::Roster && !probe.leaf;
        let asks_for_slice = is_of_many_cards && is_refilling && exchange.resync.is_peer_filled() == Some(true);
        if asks_for_slice {
            // It is to send its slice, and not to search for what the others have brought so far.
            verdict.detail = verdict.differs as u32;
        }
        let mut awaited = Vec::new();
        let cards = || exchange.outbox.owed(Class::Roster).filter(|key| matches!(key, Key::Card(_)));
        // Further probes would find little but the cards that are on their way.
        if probe.span().is_empty() || (is_of_many_cards && cards().nth(MANY_CARDS).is_some()) {
            awaited.extend(cards());
        }
        owed.retain(|record| !(matches!(record.key, Key::Mayday(_)) && exchange.was_just_given(self.now, record.key)));
        let are_many = owed.len() > MANY_CARDS;
        for record in owed.extract_if(.., |_| probe.section == Section::OtherTeams && are_many) {
            if let Key::Card(device) = record.key
                && !exchange.is_pending(record.key)
            {
                exchange.owe_card_last(device);
            }
            awaited.push(record.key);
        }
        self.offer_maydays_to_net(id, &owed);
        if asks_for_slice {
            self.await_slice();
        }
        for record in owed {
            let keys = self.spell_out(id, record.key);
            keys.iter().for_each(|&key| self.repair(id, key));
            // A verdict that waited for them all would hold up the device's orders.
            if keys.len() <= MANY_STARTS || probe.section == Section::Roster {
                awaited.extend(keys);
            }
        }
        if let Some(exchange) = self.peers.exchange_mut(id) {
            for &key in &awaited {
                if let Key::Track(track) = key {
                    exchange.telemetry.put_first(track);
                }
            }
            pass_queued_roster(&mut exchange.outbox, &awaited);
            exchange.resync.answer_after(probe.section, awaited, Remark::Verdict(verdict));
        }
    }

    /// Those who catch up together on a net mostly lack the same, and one broadcast serves them all.
    fn offer_maydays_to_net(&mut self, asker: NodeId, owed: &[Record]) {
        let radio = |with: &Exchange| with.on_net.as_ref().filter(|it| it.is_crowded && with.awaits_word())?.heard_on;
        let Some(net) = self.peers[&asker].exchange.as_deref().and_then(radio) else { return };
        for with in self.peers.exchanges_mut().filter(|with| radio(with) == Some(net)) {
            for record in owed {
                if let Key::Mayday(id) = record.key
                    && with.interest.wants_maydays_of(self.replica, id.device())
                    && !(with.outbox.has_held_mayday(id) || with.was_just_given(self.now, record.key))
                {
                    with.outbox.owe_mayday(id);
                }
            }
        }
    }

    /// All that a neighbour's side should hold of a section of the picture.
    fn shared_with(&self, id: NodeId, section: Section) -> Vec<Record> {
        let side = self.peers.get(&id).and_then(|peer| peer.exchange.as_ref()).map(|with| &with.interest);
        side.map_or_else(Vec::new, |side| shared(self.replica, side, None, section, 0..u64::MAX))
    }

    pub(super) fn send_marks(&mut self, id: NodeId) {
        while let Some(exchange) = self.peers.exchange_mut(id)
            && let Some((section, withheld)) = exchange.resync.marks.next_caught_up(self.progress.readiness)
        {
            let mut keys: Vec<Key> = self.shared_with(id, section).iter().map(|record| record.key).collect();
            keys.iter().filter(|key| withheld.contains(key)).for_each(|&key| self.repair(id, key));
            let Some(exchange) = self.peers.exchange_mut(id) else { return };
            keys.retain(|&key| exchange.is_pending(key));
            pass_queued_roster(&mut exchange.outbox, &keys);
            exchange.resync.marks.send_behind(section, keys);
        }
        while let Some(exchange) = self.peers.exchange_mut(id).filter(|with| with.resync.marks.are_waiting())
            && let Some(section) =
                exchange.with_resync(|resync, rest| resync.marks.next_due(|keys| rest.drop_delivered(keys)))
        {
            let mark = Remark::Mark(section, mark_of(&self.shared_with(id, section)));
            self.peers.post(self.now, id, Class::Roster, mark, |_| true);
        }
    }
}
