//! Joins a device's [`Huddle`] to its radio and its records.

use echelon_crdt::{MILLISECOND, Time};
use echelon_incident::{NodeId, Role};
use echelon_link::{Directory, Endpoint, Frame};
use echelon_turns::Letter;
use rand::Rng;

use super::Node;
use crate::Output;
use crate::peer::{Huddle, WANTS_MAX, Word};
use crate::sync::{Origin, authorship};
use crate::wire::{Beacon, Gift, Label, Talk};

/// What it holds is listed no more often than this, unless a mate has just added to it.
const STOCKED_FOR: Time = 100 * MILLISECOND;
/// An answer takes further records until it is this long.
const GIFTS_BYTES: usize = 160;
/// One lost answer costs a wait, a question and another answer.
const ANSWER_COPIES: usize = 2;

impl Node {
    /// Takes this device's huddle, if it has one or is to begin one. One ends with the first sign of a caller.
    fn take_huddle(&mut self) -> Option<Box<Huddle>> {
        let (huddle, access) = (self.huddle.take(), &self.peers.nets.as_ref()?.get(Role::Child)?.access);
        if !access.is_without_caller(self.now) || self.replica.amendments.refuses(self.me) {
            return None;
        }
        huddle.or_else(|| {
            access.has_cause_to_huddle().then_some(())?;
            let sessions = Endpoint::new(self.incident.clone(), &self.credentials, self.endpoint.draw_seed());
            Some(Box::new(Huddle::new(self.now, sessions, self.me, access.second(), self.random.random())))
        })
    }

    fn in_huddle(&mut self, work: impl FnOnce(&mut Self, &mut Huddle)) {
        let Some(mut huddle) = self.take_huddle() else { return };
        if self.now >= huddle.stocked_at + STOCKED_FOR {
            huddle.sessions.set_directory(self.incident.clone());
            huddle.drop_mates(self.now, |id| self.replica.amendments.refuses(id));
            let stock = self.framer().stock(&huddle.proofs);
            huddle.set_stock(self.now, stock);
        }
        work(self, &mut huddle);
        self.huddle = Some(huddle);
    }

    pub(super) fn poll_huddle(&mut self) {
        self.in_huddle(|node, huddle| {
            if let Some(labels) = huddle.poll_beacon(node.now) {
                let link_key = node.signing_key.verifying_key().to_montgomery().0;
                let beacon = Beacon { link_key, certificate: node.credentials.certificate, labels };
                let bytes = postcard::to_stdvec(&beacon).expect("a beacon serialises");
                node.say_to_mates(Some(Letter { to: None, bytes }), 1);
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

    fn is_mate(&self, id: NodeId) -> bool {
        self.incident.tree.is_device(id) && id != self.me && !self.replica.amendments.refuses(id)
    }

    pub(super) fn receive_from_mate(&mut self, from: NodeId, Letter { to, bytes }: Letter) {
        self.in_huddle(|node, huddle| {
            if to.is_none() {
                let is_certified = |it: &Beacon| node.incident.certifies(from, &it.link_key, &it.certificate);
                match postcard::from_bytes(&bytes).ok().filter(|beacon| node.is_mate(from) && is_certified(beacon)) {
                    Some(beacon) => huddle.hear_beacon(node.now, from, beacon),
                    None => node.counters.handshakes_refused += 1,
                }
                return;
            }
            match huddle.hear_letter(node.now, from, &bytes) {
                Word::Hello(id, _) | Word::Opened(id) | Word::Talk(id, ..) if !node.is_mate(id) => {
                    node.counters.handshakes_refused += 1;
                    huddle.drop_mates(node.now, |other| other == id);
                }
                Word::Hello(_, welcome) => node.say_to_mates(Some(welcome), ANSWER_COPIES),
                Word::Opened(id) => node.say_to_mates(huddle.greet(node.now, id), ANSWER_COPIES),
                Word::Talk(id, _, Talk::Wants(labels)) if !labels.is_empty() => {
                    let gifts = Talk::Gives(node.gifts(huddle, id, &labels));
                    node.say_to_mates(huddle.seal(node.now, id, &gifts), ANSWER_COPIES);
                }
                Word::Talk(id, frame, Talk::Gives(gifts)) => node.take_gifts(huddle, id, &frame, gifts),
                Word::Talk(..) | Word::Nothing => {}
            }
        });
    }

    /// From the records as they are now, so an order that has ended since the beacon is not given.
    fn gifts(&mut self, huddle: &mut Huddle, mate: NodeId, labels: &[Label]) -> Vec<(Label, Option<Gift>)> {
        let stock = self.framer().stock(&huddle.proofs);
        huddle.set_stock(self.now, stock);
        let (mut all, mut bytes) = (Vec::new(), 0);
        for &label in labels.iter().take(WANTS_MAX) {
            let item = huddle.stock.offers.get(&label).and_then(|&(key, _)| self.framer().item_for_mate(mate, key));
            let gift = item.map(|item| {
                let own = authorship(&self.incident, &item).filter(|&(author, ..)| author == self.me);
                let own = own.map(|(.., statement)| statement.sign_as_radio(&self.credentials));
                Gift { item, proof: own.or_else(|| huddle.proofs.get(&label).cloned()) }
            });
            bytes += postcard::to_stdvec(&gift).expect("a gift serialises").len();
            all.push((label, gift));
            if bytes >= GIFTS_BYTES {
                break;
            }
        }
        all
    }

    fn take_gifts(&mut self, huddle: &mut Huddle, mate: NodeId, frame: &Frame, gifts: Vec<(Label, Option<Gift>)>) {
        let origin =
            Origin { peer: mate, built_at: frame.built_at, built_by: self.now, sharp: frame.sharp, frame: None };
        huddle.note_given(self.now, mate, gifts.iter().map(|&(label, _)| label));
        for gift in gifts.into_iter().take(WANTS_MAX).filter_map(|(_, gift)| gift) {
            huddle.proofs.extend(self.replicator().receive_gift(origin, &gift).zip(gift.proof));
            self.pass_on_changes();
        }
    }
}
