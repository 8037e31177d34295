//! A quick proof of all that a new order's roll call needs, for a unit that gives one before it has caught up.
//!
//! Its receipts are younger than this start, so no disk can have lost any. What a disk may lack is who is where: moves, enrolments,
//! revocations and changes to the tree. It may also lack an earlier try of the same order. So the issuer asks its neighbours for
//! their word at once, with a digest of just those records. If its own digest is the same, it has all of them that the word vouches for,
//! however far the comparison has come. Otherwise the word counts for nothing until they have crossed.
//!
//! Such a word counts only for the orders of this start. No node passes it on.

mod moves;

use echelon_crdt::{CommandId, IdSet, Incarnation, Join, fingerprint};
use echelon_incident::NodeId;

use self::moves::{moved, radios_shared};
use super::heard::Heard;
use super::{Progress, Recovering};
use crate::change::Change;
use crate::peer::Peer;
use crate::peer::fence::Proof;
use crate::replica::{Interest, Nearness, Replica};
use crate::wire::{Advert, CaughtUp, EarlyWord, Muster, Word};

/// A digest looks at each of a division's cards. In a refill, the tries past these wait for the next tick.
const PROMPT_TRIES_MAX: u8 = 32;

pub struct Mustering {
    start: Incarnation,
    /// By either kind of word.
    heard: Heard,
    /// Likewise.
    caught_up: IdSet,
    /// Since the last tick.
    tries: u8,
}

/// Of what the two ends of a link share, the records that bear on the roll call of a new order of `issuer`.
fn digest(replica: &Replica, side: &Interest, issuer: NodeId) -> [u8; 8] {
    let tree = replica.tree();
    let radios = radios_shared(replica, side);
    let moves = moved(replica, &radios).map(|(radio, card)| fingerprint(&(radio, card.crew_rank())));
    let amendments = replica.amendments.records().iter().filter(|(id, amendment)| {
        amendment.retires().iter().chain([&id.device]).any(|radio| radios.contains(radio.0))
            || side.is_witness_of(replica, amendment)
    });
    let resting = radios.runs().flat_map(|run| replica.resting.enrolments(run));
    let around = side.surroundings(tree).with_visitors(replica);
    let changes =
        tree.changes().iter().filter(|held| around.nearness(&held.change).is_some_and(|it| it < Nearness::Far));
    let departures =
        tree.departures().iter().filter(|it| around.nearness_of_departure(it).is_some_and(|it| it < Nearness::Far));
    let tries = replica.commands().range(CommandId::all_of(issuer)).filter(|&(&id, entry)| {
        entry.body.as_ref().is_some_and(|body| body.token.is_some()) && side.wants_body(replica, id, entry)
    });
    let hashes = moves
        .chain(amendments.map(|(&id, _)| id).chain(resting).map(|id| fingerprint(&(id.device, id.tag))))
        .chain(changes.map(|held| fingerprint(&(held.change.id(), around.share_of(held)))))
        .chain(departures.map(|departure| fingerprint(&departure.key())))
        .chain(tries.map(|(id, _)| fingerprint(id)));
    hashes.fold(0, u64::wrapping_add).to_le_bytes()
}

impl Peer {
    fn muster(&self) -> Option<&Muster> {
        self.advert()?.word.muster.as_deref()
    }

    fn is_asking(&self) -> bool {
        self.muster().is_some_and(|muster| muster.is_asking)
    }

    fn differs_from_us(&self) -> bool {
        self.exchange.as_ref().and_then(|with| with.fence.muster.proof.as_ref()).is_some_and(|proof| proof.differs)
    }

    fn has_given_word(&self) -> bool {
        self.caught_up().is_some_and(|units| !units.is_empty())
            && self.advert().is_some_and(|advert| !advert.word.heard.is_empty())
    }

    /// A roll call also says who is present, so a side below must have reported that.
    fn may_answer(&self) -> bool {
        let has_reported = self.exchange.as_ref().is_some_and(|with| with.presence.has_reported);
        self.is_alive && (self.is_upstream || (self.is_attached() && has_reported))
    }
}

impl Progress {
    /// A later try of an order has the receipts of the earlier ones too, which may be from before the start.
    fn mustering_for(&self, replica: &Replica, id: CommandId) -> Option<&Mustering> {
        let is_new = |of: &&Mustering| id.issuer() == of.heard.me && id.stream.incarnation == of.start;
        let is_first_try = || replica.commands().contains_key(&id) && replica.twins(id).next().is_none();
        self.mustering.as_deref().filter(|of| is_new(of) && is_first_try())
    }

    /// The units that have been heard, as far as one command's roll call goes.
    pub fn heard_for(&self, replica: &Replica, id: CommandId) -> &Heard {
        self.mustering_for(replica, id).map_or(&self.heard, |mustering| &mustering.heard)
    }

    /// Likewise for those that have caught up.
    pub fn caught_up_for(&self, replica: &Replica, id: CommandId) -> &IdSet {
        self.mustering_for(replica, id).map_or(&self.caught_up, |mustering| &mustering.caught_up)
    }

    /// Whether it has what a roll call in `unit` needs of the neighbours in reach.
    pub fn is_ready_for(&self, replica: &Replica, id: CommandId, unit: NodeId) -> bool {
        let has_mustered = |Mustering { heard, .. }: &Mustering| {
            let tree = replica.tree();
            let is_neighbour = |other| {
                tree.parent(other) == Some(tree.place(heard.me))
                    || [replica.parent(), tree.other_post(heard.me)].contains(&Some(other))
            };
            let has_waited = self.watch.last.is_some_and(|(at, _)| self.watch.is_over(at, replica.path_period));
            let is_given_up = |other: NodeId| has_waited && heard.nodes.len() > 1 && !replica.reach().contains(other.0);
            heard.unheard(replica, unit).into_iter().all(|other| !is_neighbour(other) || is_given_up(other))
        };
        self.ready || self.mustering_for(replica, id).is_some_and(has_mustered)
    }
}

impl Recovering<'_> {
    pub(super) fn note_for_muster(&mut self, change: &Change) {
        match *change {
            // A crew hears of its devices by comparisons alone.
            Change::Issued(id) if !self.incident.tree.is_crew(self.me) && !self.has_heard_all() => {
                let (start, heard) = (id.stream.incarnation, Heard::new(self.me));
                self.progress.mustering.get_or_insert(Box::new(Mustering {
                    start,
                    heard,
                    caught_up: IdSet::default(),
                    tries: 0,
                }));
                self.take_early_words();
                self.changes.push_back(Change::Readiness);
            }
            Change::Tree(_) | Change::Departure(_) => {
                self.progress.mustering.iter_mut().for_each(|it| it.heard.nodes = self.progress.heard.nodes.clone());
                self.peers.exchanges_mut().for_each(|with| with.fence.muster.proof = None);
                self.take_early_words();
            }
            Change::Placed(_) | Change::Amendment(_) | Change::RetirementSaved | Change::Command
                if self.progress.mustering.as_ref().is_none_or(|mustering| mustering.tries < PROMPT_TRIES_MAX) =>
            {
                self.changes.extend(self.progress.is_in_muster.then_some(Change::Readiness));
            }
            _ => {}
        }
    }

    fn has_heard_all(&self) -> bool {
        self.progress.ready && self.progress.heard.lacking(self.replica).is_empty()
    }

    /// At every tick.
    pub(super) fn review_muster(&mut self) {
        self.changes.extend(self.progress.is_in_muster.then_some(Change::Readiness));
        let Some(mustering) = &mut self.progress.mustering else { return };
        mustering.tries = 0;
        if let Some(post) = mustering.heard.bypassed_post(self.replica) {
            mustering.heard.nodes.insert(post.0);
            self.changes.push_back(Change::Heard);
        }
        let mut in_use = self.peers.values().filter(|peer| peer.is_alive && (peer.is_upstream || peer.is_attached()));
        if self.has_heard_all() && in_use.all(Peer::has_given_word) {
            self.progress.mustering = None;
            self.peers.exchanges_mut().for_each(|with| with.fence.muster.proof = None);
            self.changes.push_back(Change::Readiness);
        }
    }

    fn side_of<'a>(&'a self, peer: &'a Peer) -> Option<&'a Interest> {
        if peer.is_upstream { Some(&self.route.interest) } else { peer.exchange.as_ref().map(|with| &with.interest) }
    }

    fn digest_with(&self, peer: &Peer, issuer: NodeId) -> Option<[u8; 8]> {
        Some(digest(self.replica, self.side_of(peer)?, issuer))
    }

    /// Our question to a neighbour, and our answer to its own. A child is asked before it has attached, which saves a round trip.
    pub(super) fn with_muster(&self, id: NodeId, peer: &Peer, word: Word) -> Word {
        let is_in_use = || peer.is_upstream || peer.is_attached() || self.replica.parent_of(id) == Some(self.me);
        let is_asking = self.progress.mustering.is_some() && is_in_use() && !peer.has_given_word();
        let early = peer.is_asking().then(|| self.word_if(id, peer, true)).filter(|early| !early.heard.is_empty());
        let answer = early.and_then(|Word { heard, caught_up, .. }| {
            Some(EarlyWord { heard, caught_up, digest: self.digest_with(peer, id)? })
        });
        let muster = Muster { is_asking, differs: peer.differs_from_us(), answer };
        Word { muster: (is_asking || muster.answer.is_some()).then(|| Box::new(muster)), ..word }
    }

    /// Whenever an advert or a record may have come.
    pub(super) fn take_early_words(&mut self) {
        if let Some(mut mustering) = self.progress.mustering.take() {
            mustering.tries = mustering.tries.saturating_add(1);
            let (mut heard, mut caught_up) = (self.progress.heard.nodes.clone(), self.progress.caught_up.clone());
            for id in Vec::from_iter(self.peers.keys().copied()) {
                let (units, proof) = self.weigh_early_word(id, &mustering.heard.nodes).unwrap_or_default();
                heard.insert_all(&units);
                caught_up.insert_all(&proof.caught_up.units);
                self.peers
                    .exchange_mut(id)
                    .into_iter()
                    .for_each(|with| with.fence.muster.proof = Some(Box::new(proof.clone())));
            }
            let has_changed = mustering.heard.nodes.join(&heard) || mustering.caught_up != caught_up;
            self.changes.extend(has_changed.then_some(Change::Heard));
            mustering.caught_up = caught_up;
            self.progress.mustering = Some(mustering);
        }
        let is_in_muster = |peer: &Peer| peer.is_alive && (peer.is_asking() || peer.differs_from_us());
        let neighbours = Vec::from_iter(self.peers.iter().filter(|(_, peer)| is_in_muster(peer)).map(|(&id, _)| id));
        self.progress.is_in_muster = !neighbours.is_empty();
        neighbours.into_iter().for_each(|id| self.offer_moves(id));
    }

    /// With the units that it lets us hear. What it takes back needs no proof.
    fn weigh_early_word(&self, id: NodeId, known: &IdSet) -> Option<(IdSet, Proof)> {
        let peer = &self.peers[&id];
        let early = peer.muster()?.answer.as_ref().filter(|_| peer.may_answer())?;
        let fence = &peer.exchange.as_ref()?.fence;
        let advert = Advert { word: Word { heard: early.heard.clone(), ..Word::default() }, ..peer.advert()?.clone() };
        let news = self.vouched_by(id, peer.is_upstream, &advert).minus(known);
        let as_of = fence.returns.count;
        let current = |said: &CaughtUp| if said.as_of == as_of { said.units.clone() } else { IdSet::default() };
        let offered = current(&early.caught_up);
        let proved =
            fence.muster.proof.as_ref().map(|last| current(&last.caught_up)).unwrap_or_default().intersection(&offered);
        let holds = (news.is_empty() && proved == offered) || self.digest_with(peer, self.me) == Some(early.digest);
        let (news, units) = if holds { (news, offered) } else { (IdSet::default(), proved) };
        Some((news, Proof { caught_up: CaughtUp { units, as_of }, differs: !holds }))
    }
}
