//! What neighbours tell each other of whom they have heard, and how far each can be believed.
//!
//! A word is given once all that was queued on the link has crossed. It counts only while the link is level, which
//! covers all that was never queued. An upstream's word vouches only for what comes down, so for that it is enough that
//! the comparison has informed us.

use echelon_crdt::IdSet;
use echelon_incident::{NodeId, Tier};

use super::Recovering;
use super::heard::view_of;
use crate::peer::Peer;
use crate::replica::Interest;
use crate::wire::Advert;
use crate::wire::Challenge;
use crate::wire::Word;

/// A neighbour itself, and those that have responded through it.
fn proved_by(id: NodeId, advert: &Advert) -> IdSet {
    IdSet::union([IdSet::of(id.0), advert.word.responders(Challenge::OWN)])
}

impl Peer {
    /// Its advert, if we have all that it holds for our own unit.
    pub(super) fn own_level_advert(&self) -> Option<&Advert> {
        let is_level = self.has_given_all() || (self.is_upstream && self.exchange.as_ref()?.resync.is_informed());
        self.advert().filter(|_| self.is_alive && is_level)
    }

    /// Its advert, if that is so for all that we carry as well.
    pub(super) fn level_advert(&self) -> Option<&Advert> {
        let is_current = self.has_given_all() || self.exchange.as_ref()?.resync.is_informed_for_side();
        self.own_level_advert().filter(|_| is_current)
    }
}

impl Recovering<'_> {
    /// Those in touch by one link.
    fn in_touch_by(&self, id: NodeId, advert: &Advert) -> IdSet {
        let is_detoured = advert.crew.is_some_and(|crew| crew != self.me) && self.incident.tree.is_device(id);
        if is_detoured { IdSet::of(id.0) } else { advert.word.in_touch.clone() }
    }

    fn level_adverts(&self, except: Option<NodeId>) -> impl Iterator<Item = (NodeId, &Advert)> {
        let others = self.peers.iter().filter(move |&(&id, _)| Some(id) != except);
        others.filter_map(|(&id, peer)| Some((id, peer.level_advert()?)))
    }

    /// By our own links and our neighbours' word, but for that of `except`.
    fn in_touch(&self, except: NodeId) -> IdSet {
        let told = self.level_adverts(Some(except)).map(|(id, advert)| self.in_touch_by(id, advert));
        IdSet::union(told.chain([IdSet::of(self.me.0)]))
    }

    pub(super) fn has_detoured_device(&self) -> bool {
        let devices = self.incident.tree.devices();
        self.level_adverts(None).any(|(_, advert)| advert.word.in_touch.meets(&devices))
    }

    /// Those in touch that have shown it since our start.
    pub(super) fn proved_in_touch(&self) -> IdSet {
        let proved =
            |(id, advert): (NodeId, &Advert)| self.in_touch_by(id, advert).intersection(&proved_by(id, advert));
        IdSet::union(self.level_adverts(None).map(proved))
    }

    /// For each neighbour, in order.
    pub fn words(&self) -> Vec<Word> {
        let mut words: Vec<Word> = self.peers.iter().map(|(&id, peer)| self.word_for(id, peer)).collect();
        let mut passed_on = Vec::new();
        for ((&id, peer), word) in self.peers.iter().zip(&mut words) {
            let challenge = peer.advert().and_then(|advert| advert.word.challenge.as_ref());
            let Some((challenge, received)) =
                challenge.zip(peer.exchange.as_ref().and_then(|with| with.fence.challenged))
            else {
                continue;
            };
            let asked = challenge.nodes.intersection(&word.in_touch);
            let responders = self.level_adverts(Some(id)).map(|(_, advert)| advert.word.responders(received.at));
            let nodes = IdSet::union(responders.chain([IdSet::of(self.me.0)])).intersection(&asked);
            word.response = (!nodes.is_empty()).then_some(Challenge { since: received.since, nodes });
            passed_on.push((id, Challenge { since: received.at, nodes: asked }));
        }
        for ((&id, peer), word) in self.peers.iter().zip(&mut words) {
            let Some(advert) = peer.own_level_advert() else { continue };
            let in_touch = self.in_touch_by(id, advert);
            let others = passed_on.iter().filter(|(from, _)| *from != id).map(|(_, challenge)| Challenge {
                since: challenge.since,
                nodes: challenge.nodes.intersection(&in_touch),
            });
            let own = Challenge { since: Challenge::OWN, nodes: self.unproved(id, peer.is_upstream, advert) };
            word.challenge = Challenge::merged(others.chain([own]));
        }
        words
    }

    fn word_for(&self, id: NodeId, peer: &Peer) -> Word {
        let is_level = peer.exchange.as_ref().is_some_and(|with| with.resync.is_level());
        self.with_muster(id, peer, self.word_if(id, peer, is_level))
    }

    pub(super) fn word_if(&self, id: NodeId, peer: &Peer, is_level: bool) -> Word {
        match &peer.exchange {
            Some(with) if peer.is_attached() && self.may_vouch_for(&with.interest) => {
                let late_copies = self.late_copies_for(peer);
                Word { late_copies, ..self.with_caught_up(id, peer, self.word_down(id, peer, &with.interest)) }
            }
            Some(with) if peer.is_upstream && is_level && self.progress.gathered => {
                let late_copies = self.progress.late_copies.told.clone();
                Word { late_copies, ..self.with_caught_up(id, peer, self.word_up(id, with.resync.is_current())) }
            }
            // Its comparison of those cards need not wait for the rest of our word.
            Some(with) if peer.is_attached() => {
                Word { has_cards_to_come: self.has_cards_to_come(with, &IdSet::default()), ..Word::default() }
            }
            _ => Word::default(),
        }
    }

    /// Those that we only carry may have been heard long before they turned to us, so their own word goes instead.
    fn word_up(&self, id: NodeId, is_all_compared: bool) -> Word {
        if self.is_device {
            return Word { in_touch: IdSet::of(self.me.0), ..Word::default() };
        }
        let ours = self.incident.tree.units_in(self.me);
        let own = self.progress.heard.nodes.intersection(&ours);
        if !is_all_compared {
            return Word { heard: own, in_touch: self.in_touch(id).intersection(&ours), ..Word::default() };
        }
        let carried = self.peers.values().filter(|peer| peer.is_attached()).filter_map(Peer::level_advert);
        let heard = IdSet::union(carried.map(|advert| &advert.word.heard).chain([&own]));
        Word { heard, in_touch: self.in_touch(id), ..Word::default() }
    }

    /// Of those in touch, a side needs only its own that have turned elsewhere, and their mates if its crew is dead.
    /// A unit on a detour, or a guest, takes no one's word for a dead crew of its division, so it needs that crew's devices too.
    fn word_down(&self, id: NodeId, peer: &Peer, side: &Interest) -> Word {
        let tree = &self.incident.tree;
        let view = IdSet::union(side.places().map(|place| view_of(tree, place)));
        let mut wanted =
            IdSet::union(side.tops().iter().map(|&top| tree.units_in(top)).chain([side.members().clone()]));
        let crew = peer.advert().and_then(|advert| advert.crew);
        if crew.map_or(tree.tier(self.me) == Tier::Strike, |crew| crew != self.me) {
            wanted.insert_all(&tree.devices());
        }
        let detoured = side.places().filter(|&place| !side.is_device() && tree.parent(place) != Some(self.me));
        for division in detoured.map(|place| tree.division_of(place).0).collect::<IdSet>().iter() {
            wanted.insert_all(&self.replica.placed_in(NodeId(division)));
        }
        let in_touch = if crew == Some(self.me) { IdSet::default() } else { self.in_touch(id).intersection(&wanted) };
        // We hold another division's records only while we serve someone from there, so what we once heard of it may be gone.
        let told = IdSet::union(self.level_adverts(Some(id)).map(|(_, advert)| &advert.word.heard));
        // The deputy lets a division speak for its units, as we do. So it is told only what the divisions say now.
        let lapsed = match tree.other_post(self.me) == Some(id) {
            true => view.minus(&tree.posts()).minus(&told),
            false => view.minus(&view_of(tree, self.replica.unit_of(self.me))).minus(&self.route.below).minus(&told),
        };
        let heard = self.progress.heard.nodes.intersection(&view).minus(&lapsed);
        let has_cards_to_come = peer.exchange.as_ref().is_some_and(|with| self.has_cards_to_come(with, &heard));
        Word { heard, has_cards_to_come, in_touch, ..Word::default() }
    }

    /// It waits for our own catching up, so that all below are told once. A side on a detour needs what its own parent
    /// holds, so it also waits for the comparisons that its coming has set off on the way there.
    fn may_vouch_for(&self, side: &Interest) -> bool {
        let is_ours = side.tops().iter().all(|&top| self.incident.tree.contains(self.me, top));
        let is_told = |peer: &Peer| match is_ours {
            true => self.progress.heard.is_told,
            false => peer.level_advert().is_some_and(|advert| !advert.word.heard.is_empty()),
        };
        self.progress.ready && self.peers.live_upstreams().all(|(_, peer)| is_told(peer))
    }

    /// Takes the word of each neighbour that we are level with.
    pub fn hear_neighbours(&mut self) {
        self.review_caught_up();
        self.hear_of_late_copies();
        let now = self.now;
        self.peers.exchanges_mut().for_each(|exchange| exchange.note_challenge(now));
        let level = self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.is_upstream, peer.own_level_advert()?)));
        let vouched = IdSet::union(level.map(|(id, is_above, advert)| self.vouched_by(id, is_above, advert)));
        // Even if none of it can be taken, as when a division has only another above it.
        let has_told = |peer: &Peer| peer.own_level_advert().is_some_and(|advert| !advert.word.heard.is_empty());
        self.progress.heard.is_told |= self.peers.live_upstreams().any(|(_, peer)| has_told(peer));
        self.hear_of(&vouched);
        self.take_early_words();
        self.hear_of_cards();
    }

    /// Only an upstream's word on the rest of the incident needs no proof.
    pub(super) fn vouched_by(&self, id: NodeId, is_above: bool, advert: &Advert) -> IdSet {
        let (tree, claimed) = (&self.incident.tree, self.claimed_by(id, is_above, advert));
        let proved = proved_by(id, advert);
        let covered = proved.iter().map(NodeId).filter(|&node| tree.is_unit(node)).map(|unit| self.spoken_for_by(unit));
        let outside = if is_above { claimed.minus(&self.units_to_prove()) } else { IdSet::default() };
        claimed.intersection(&IdSet::union(covered.chain([outside])))
    }

    /// Those whose records this disk may have lost, and no upstream need have.
    fn units_to_prove(&self) -> IdSet {
        self.incident.tree.units_in(self.me).minus(&self.progress.heard.arrived)
    }

    /// A unit speaks for those in it, but not for ours: their records come to it through us.
    fn spoken_for_by(&self, unit: NodeId) -> IdSet {
        let tree = &self.incident.tree;
        let units = tree.units_in(unit);
        if tree.contains(unit, self.me) { units.minus(&tree.units_in(self.me)) } else { units }
    }

    /// Those that a neighbour says are in touch, and whose response would let us hear more.
    fn unproved(&self, id: NodeId, is_above: bool, advert: &Advert) -> IdSet {
        let (tree, heard, in_touch) = (&self.incident.tree, &self.progress.heard, &advert.word.in_touch);
        let speaker = |unit: NodeId| {
            let is_speaker = |&above: &NodeId| in_touch.contains(above.0) && self.spoken_for_by(above).contains(unit.0);
            tree.lineage(unit).filter(is_speaker).last()
        };
        let units = match advert.word.heard.minus(&heard.nodes).is_empty() {
            true => IdSet::default(),
            false => self.claimed_by(id, is_above, advert).minus(&heard.nodes),
        };
        let devices = in_touch.intersection(&tree.devices());
        let is_awaited = |&device: &NodeId| heard.lacking(self.replica).contains(self.replica.crew_of(device).0);
        let devices = devices.iter().map(NodeId).filter(is_awaited);
        units.iter().map(NodeId).filter_map(speaker).chain(devices).map(|node| node.0).collect()
    }

    /// A neighbour may have last heard a unit long ago. That will do only if it is the way that the unit's records take.
    fn claimed_by(&self, id: NodeId, is_above: bool, advert: &Advert) -> IdSet {
        let (tree, Word { heard, in_touch, .. }) = (&self.incident.tree, &advert.word);
        let (own, ours) = (self.replica.unit_of(self.me), self.units_to_prove());
        let doubtful = match &advert.attachment {
            Some(side) if !is_above && side.below.iter().all(|unit| !tree.contains(NodeId(unit), self.me)) => {
                IdSet::default()
            }
            _ if is_above && tree.other_post(self.me) == Some(id) => IdSet::default(),
            _ if !is_above || self.replica.parent() == Some(id) => ours.minus(in_touch),
            _ => {
                let division = tree.ancestor(own, Tier::Division).filter(|_| advert.reach.meets(&tree.posts()));
                let out_of_reach = tree.units_in(division.unwrap_or(tree.top())).minus(&advert.reach);
                IdSet::union([out_of_reach, ours.minus(in_touch)])
            }
        };
        heard.minus(&doubtful)
    }
}
