//! Joins a device's [`Huddle`] to its radio and its records.

use echelon_crdt::{MILLISECOND, Time};
use echelon_incident::{NodeId, Role};
use echelon_link::{Directory, Endpoint, Frame};
use echelon_turns::{Letter, Plight};

use super::Node;
use crate::Output;
use crate::peer::{Huddle, Word};
use crate::sync::{Origin, authorship};
use crate::wire::{Beacon, Gift, Kind, Label, Talk};

/// What it holds is listed no more often than this, unless a mate has just added to it.
const STOCKED_FOR: Time = 100 * MILLISECOND;
/// One lost answer costs a wait, a question and another answer.
const ANSWER_COPIES: usize = 2;
/// A gift is for several mates.
const GIFT_COPIES: usize = 3;

impl Node {
    /// Takes this device's huddle, if it has one or is to begin one.
    fn take_huddle(&mut self) -> Option<Box<Huddle>> {
        let (huddle, access) = (self.huddle.take(), &self.peers.nets.as_ref()?.get(Role::Child)?.access);
        if access.plight(self.now).is_none() || self.replica.amendments.refuses(self.me) {
            return None;
        }
        huddle.or_else(|| {
            let seed = self.endpoint.draw_seed();
            let sessions = Endpoint::new(self.incident.clone(), &self.credentials, seed);
            Some(Box::new(Huddle::new(
                self.now,
                sessions,
                self.me,
                access.second(),
                blake3::derive_key("echelon 1 timers", &seed),
            )))
        })
    }

    fn in_huddle(&mut self, work: impl FnOnce(&mut Self, &mut Huddle)) {
        let Some(mut huddle) = self.take_huddle() else { return };
        huddle.defer(self.peers.net_mut(Role::Child).map_or(0, |net| net.access.take_huddle_air()));
        if self.now >= huddle.stocked_at + STOCKED_FOR {
            self.take_stock(&mut huddle);
        }
        work(self, &mut huddle);
        self.huddle = Some(huddle);
    }

    fn plight(&self) -> Option<Plight> {
        self.peers.nets.as_ref()?.get(Role::Child)?.access.plight(self.now)
    }

    fn take_stock(&mut self, huddle: &mut Huddle) {
        let saved = self.replica.maydays.proofs();
        huddle.proofs.extend(saved.map(|(id, proof)| (Label::new(Kind::Mayday, &id), proof.clone())));
        let stock = self.framer().stock(&huddle.proofs);
        huddle.sessions.set_directory(self.incident.clone());
        huddle.drop_mates(self.now, |id| self.replica.amendments.refuses(id) || stock.shuts_out.contains(id.0));
        huddle.set_stock(self.now, stock);
    }

    pub(super) fn poll_huddle(&mut self) {
        if self.replica.is_of_device() && self.peers.nets.is_some() {
            let is_alone = matches!(self.plight(), Some(Plight::Alone | Plight::Stranded));
            self.replicator().hand_in_carried(is_alone);
        }
        self.in_huddle(|node, huddle| {
            if let Some(label) = huddle.poll_gift(node.now) {
                let gift = node.gift(huddle, label);
                node.say_to_mates(huddle.seal_for_all(node.now, &Talk::Gives(label, gift.map(Box::new))), GIFT_COPIES);
            }
            if let Some((labels, has_key)) = huddle.poll_beacon(node.now, node.plight() == Some(Plight::Stranded)) {
                let key = (node.signing_key.verifying_key().to_montgomery().0, node.credentials.certificate);
                let beacon = Beacon { key: has_key.then_some(key), labels };
                let bytes = postcard::to_stdvec(&beacon).expect("a beacon serialises");
                node.say_to_mates(Some(Letter { to: Some(node.me), bytes }), 1);
            }
            if let Some((letter, copies)) = huddle.poll_question(node.now) {
                node.say_to_mates(Some(letter), copies);
            }
        });
    }

    fn say_to_mates(&mut self, letter: Option<Letter>, copies: usize) {
        let Some((letter, net)) = letter.zip(self.peers.net_mut(Role::Child)) else { return };
        let frames = net.access.say_to_mates(self.now, letter, copies);
        self.counters.frames_sent += frames.len() as u64;
        self.outputs.extend(frames.into_iter().map(|bytes| Output::Frame { role: Role::Child, bytes }));
    }

    /// It may be of any division, as a device on a net is sent every revocation.
    fn is_mate(&self, huddle: &Huddle, id: NodeId) -> bool {
        let is_shut_out = self.replica.amendments.refuses(id) || huddle.stock.shuts_out.contains(id.0);
        self.incident.tree.is_device(id) && id != self.me && !is_shut_out
    }

    pub(super) fn receive_from_mate(&mut self, from: NodeId, letter: Letter) {
        if self.incident.tree.is_repeater(from) {
            return self.replicator().receive_summons(&letter.bytes);
        }
        self.in_huddle(|node, huddle| {
            if letter.to == Some(from) {
                let is_certified = |(key, certificate): (_, _)| node.incident.certifies(from, &key, &certificate);
                let is_sound = |beacon: &Beacon| node.is_mate(huddle, from) && beacon.key.is_none_or(is_certified);
                match postcard::from_bytes(&letter.bytes).ok().filter(is_sound) {
                    Some(beacon) => huddle.hear_beacon(node.now, from, beacon),
                    None => node.counters.handshakes_refused += 1,
                }
                return;
            }
            match huddle.hear_letter(node.now, from, &letter) {
                Word::Hello(id, _) | Word::Opened(id) | Word::Talk(id, ..) if !node.is_mate(huddle, id) => {
                    node.counters.handshakes_refused += 1;
                    huddle.drop_mates(node.now, |other| other == id);
                }
                Word::Hello(_, welcome) => node.say_to_mates(Some(welcome), ANSWER_COPIES),
                Word::Opened(id) => node.say_to_mates(huddle.greet(node.now, id), ANSWER_COPIES),
                Word::Talk(id, _, Talk::Wants(labels)) => {
                    node.say_to_mates(huddle.give_key(node.now, id), ANSWER_COPIES);
                    huddle.note_wanted(node.now, &labels);
                }
                Word::Talk(id, frame, Talk::Gives(label, gift)) => {
                    huddle.note_given(id, label);
                    gift.into_iter().for_each(|gift| node.take_gift(huddle, id, &frame, *gift));
                }
                Word::Nothing => {}
            }
        });
    }

    /// From the records as they are now, so an order that has ended since the beacon is not given.
    fn gift(&mut self, huddle: &mut Huddle, label: Label) -> Option<Gift> {
        self.take_stock(huddle);
        let item = self.framer().item_for_mates(huddle.stock.offers.get(&label)?.0)?;
        let own = authorship(&self.incident, &item).filter(|&(author, ..)| author == self.me);
        let own = own.map(|(.., statement)| statement.sign_as_radio(&self.credentials));
        Some(Gift { item, proof: own.or_else(|| huddle.proofs.get(&label).cloned()) })
    }

    fn take_gift(&mut self, huddle: &mut Huddle, mate: NodeId, frame: &Frame, gift: Gift) {
        let origin =
            Origin { peer: mate, built_at: frame.built_at, built_by: self.now, sharp: frame.sharp, frame: None };
        let has_caller = self.plight() == Some(Plight::Helping);
        huddle.proofs.extend(self.replicator().receive_gift(origin, &gift, has_caller).zip(gift.proof));
        self.pass_on_changes();
    }
}
