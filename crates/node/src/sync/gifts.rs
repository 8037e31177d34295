//! Takes what a crew-mate has given in a huddle. A mate is believed in its own maydays and messages, and otherwise only in what is
//! signed. So another's have no age here, and an order is hearsay.
//!
//! A caller may never reach a relay again. So a device saves the maydays that it is given with their signatures, and hands them in.

use std::collections::BTreeMap;

use echelon_crdt::{EventId, SECOND, Sample, Time};
use echelon_incident::{Incident, NodeId, RadioSignature};

use super::{Origin, Replicating};
use crate::peer::{Class, Cue, Key};
use crate::signing::Statement;
use crate::telemetry::{decode_marked, encode_marked};
use crate::wire::{Background, Gift, Item, Kind, Label, Remark, Signed, Whereabouts};

/// A caller that is back too has been heard by then.
const HANDED_IN_AFTER: Time = 20 * SECOND;
const HANDED_IN_AGAIN_AFTER: Time = 30 * SECOND;
/// They must leave room for a comparison's remarks.
const QUEUED_MAX: usize = 4;

/// On a device, when it last handed in each open mayday that came in a huddle.
#[derive(Default)]
pub struct Carried {
    handed_at: BTreeMap<EventId, Time>,
    alone_at: Time,
}

/// For a mayday or a message: whose own it is, its label, and what that radio signs.
pub fn authorship(incident: &Incident, item: &Item) -> Option<(NodeId, Label, Statement<'static>)> {
    match item {
        Item::Mayday { id, sample, .. } => {
            let event = decode_marked(&incident.settings.catalogue, 0, sample).ok()?.0.pop()?;
            Some((id.device(), Label::new(Kind::Mayday, id), Statement::Raised(*id, Sample { at: None, ..event })))
        }
        Item::Message { id, to, is_direct, text, .. } => {
            Some((id.from, Label::new(Kind::Message, id), Statement::Wrote(*id, *to, *is_direct, text.clone())))
        }
        _ => None,
    }
}

fn mayday(id: EventId, sample: Vec<u8>, whereabouts: Option<Whereabouts>) -> Item {
    let background = Background::default();
    Item::Mayday { id, sample, whereabouts, background, witness: None, moved: None, wants_confirmation: false }
}

/// With only what its caller has signed.
fn bare_mayday(incident: &Incident, now: Time, id: EventId, event: &Sample) -> Item {
    let event = Sample { at: None, ..event.clone() };
    mayday(id, encode_marked(&incident.settings.catalogue, now, &[&event], false), None)
}

impl Replicating<'_> {
    /// Returns the label of a mayday or a message whose proof holds. A radio that `has_caller` asks that about an order.
    pub fn receive_gift(&mut self, origin: Origin, Gift { item, proof }: &Gift, has_caller: bool) -> Option<Label> {
        if !item.is_well_formed(self.incident) {
            self.counters.items_malformed += 1;
            return None;
        }
        if let Item::Command { id, signed, .. } = item {
            let is_evacuation = signed.body().map(|body| body.action.is_evacuation());
            if *signed == Signed::Nothing || matches!(signed, Signed::SaidExpired(_)) || is_evacuation == Some(false) {
                self.counters.items_unauthorised += 1;
                return None;
            }
            let refused = self.counters.signatures_refused;
            self.counters.items_malformed += u64::from(self.receive_item(origin, item.clone()).is_err());
            if self.counters.signatures_refused == refused && is_evacuation.is_some() && !has_caller {
                self.take_mates_word(*id, true);
            }
            return None;
        }
        let Some((author, label, statement)) = authorship(self.incident, item) else {
            self.counters.items_unauthorised += 1;
            return None;
        };
        let amendments = &self.replica.amendments;
        let is_enrolled = self.incident.tree.is_device(author) && !amendments.refuses(author) && author != self.me;
        if !proof
            .as_ref()
            .is_some_and(|it| is_enrolled && it.radio == author && statement.is_by_radio(self.incident, it))
        {
            self.counters.signatures_refused += 1;
            return None;
        }
        // The caller may have joined this crew since any relay was heard.
        for card in item.card_within(self.incident, origin.peer).into_iter().filter(|_| origin.peer == author) {
            self.counters.items_malformed += u64::from(self.receive_item(origin, card).is_err());
        }
        let carried = if let (&Item::Mayday { id, .. }, true) = (item, self.is_device) { Some(id) } else { None };
        (carried.is_none() || self.route.interest.wants_maydays_of(self.replica, author)).then_some(())?;
        let item = self.believed(item.clone(), &statement, origin.peer == author)?;
        self.counters.items_malformed += u64::from(self.receive_item(Origin { peer: author, ..origin }, item).is_err());
        if let Some((id, proof)) = carried.zip(proof.clone()) {
            self.carry(id, proof);
        }
        Some(label)
    }

    fn carry(&mut self, id: EventId, proof: RadioSignature) {
        if self.replica.maydays.note_proof(id, proof) {
            self.save_mayday_again(id);
            self.saver.save_soon(self.now);
        }
        self.peers.exchanges_mut().for_each(|with| with.resync.note(self.now, Cue::MayDiffer));
    }

    /// Hands in each whose caller is absent, once in a start, and each that a comparison has found the relay to lack.
    pub fn hand_in_carried(&mut self, is_alone: bool) {
        let (Carried { handed_at, alone_at }, now) = (&mut self.state.carried, self.now);
        *alone_at = if is_alone { now } else { *alone_at };
        handed_at.retain(|id, _| self.replica.maydays.open().contains_key(id));
        let upstream = self.peers.live_upstreams().find_map(|(id, peer)| Some((id, &peer.exchange.as_ref()?.outbox)));
        let Some((upstream, outbox)) = upstream.filter(|_| !is_alone) else { return };
        let has_waited = now - self.started_at.max(*alone_at) > HANDED_IN_AFTER;
        let is_due = |&(id, _): &(EventId, _)| {
            let is_absent = has_waited && !self.replica.is_present(id.device());
            let is_lacked = self.peers.is_pending(Key::Mayday(id));
            handed_at.get(&id).map_or(is_absent || is_lacked, |at| is_lacked && now - at > HANDED_IN_AGAIN_AFTER)
        };
        // To offer more than there is room for would wake the link, and so this again, without end.
        let room = || QUEUED_MAX.saturating_sub(outbox.count_remarks(|remark| matches!(remark, Remark::Carried(_))));
        let due = self.replica.maydays.proofs().filter(is_due).enumerate().take_while(|&(place, _)| place < room());
        for (_, (id, proof)) in Vec::from_iter(due) {
            handed_at.insert(id, now);
            let Ok(Some(call)) = self.saver.mayday(&self.replica.maydays, id) else { continue };
            let gift = Gift { item: bare_mayday(self.incident, now, id, &call.event), proof: Some(proof.clone()) };
            self.peers.post(now, upstream, Class::Urgent, Remark::Carried(gift.into()), |_| true);
        }
    }

    /// On a relay.
    pub(super) fn receive_carried(&mut self, origin: Origin, gift: &Gift) {
        match gift.item {
            Item::Mayday { .. } if !self.is_device => _ = self.receive_gift(origin, gift, true),
            _ => self.counters.items_unauthorised += 1,
        }
    }

    /// Without what no signature covers, unless it comes from its author.
    fn believed(&self, item: Item, statement: &Statement, is_first_hand: bool) -> Option<Item> {
        Some(match (item, statement) {
            (Item::Mayday { id, sample, whereabouts, .. }, _) if is_first_hand => mayday(id, sample, whereabouts),
            (Item::Mayday { id, .. }, Statement::Raised(_, event)) => bare_mayday(self.incident, self.now, id, event),
            (Item::Message { id, to, is_direct, text, age, .. }, _) => {
                let age = age.filter(|_| is_first_hand);
                Item::Message { id, to, is_direct, text, age, rulings: Default::default() }
            }
            _ => return None,
        })
    }
}
