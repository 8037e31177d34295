//! Crew-mates that hear no relay form a *huddle*. Each now and then sends a beacon, with the labels of what it can give. One that
//! lacks a record asks one of those for it, in a session between the two, and asks again until it has an answer. The answer is a
//! broadcast, so it serves every mate that has a session with the giver.
//!
//! No one gives out turns, so every wait is drawn at random, and grows with what is heard meanwhile. These sessions are apart from the
//! node's others, and end with the huddle.

mod offers;

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{IdSet, LONG_AGO, MILLISECOND, SECOND, Time};
use echelon_incident::{NodeId, RadioSignature};
use echelon_link::{Address, Ask, Endpoint, Frame, Incoming, RadioId};
use echelon_turns::Letter;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::offers::GREETED_WITHIN;
use crate::peer::Key;
use crate::wire::{Beacon, Kind, Label, Talk};

// These times suit 20 kbps. They are stretched for a slower radio.
/// The mean wait before a first question, and for an answer. The last grows by as much after each so many questions in vain.
const ASK_AFTER: Time = 400 * MILLISECOND;
const ASK_AGAIN_AFTER: Time = 500 * MILLISECOND;
const ASKS_BEFORE_SLOWING: u32 = 6;
/// While it wants nothing it opens sessions at this pace, so that they are there for a mayday. That slows likewise.
const DIAL_GAP: Time = 300 * MILLISECOND;
const IDLE_GAP: Time = 4 * SECOND;
/// A voice on the channel has mostly ended by then.
const FIRST_BEACON_AFTER: Time = 2 * SECOND;
const FORGOTTEN_AFTER: Time = 90 * SECOND;
/// A mate that leaves so many questions unanswered may have lost the session.
const REDIAL_EVERY: u32 = 5;
/// A radio hears about half of all frames, and hidden mates collide. So each that it hears puts it off for so many times as long.
const DEFERRAL: Time = 2;
/// A frame has room for the key to broadcasts.
const KEY_ROOM_BYTES: usize = 32;
const WANTS_MAX: usize = 3;
const MATES_MAX: usize = 64;
const LABELS_MAX: usize = 512;

/// What a radio holds of all that mates pass on.
#[derive(Default)]
pub struct Stock {
    pub held: BTreeSet<Label>,
    /// Those that it can give, and whether each is its own.
    pub offers: BTreeMap<Label, (Key, bool)>,
    /// The radios that those orders say are shut out.
    pub shuts_out: IdSet,
}

struct Mate {
    link_key: Option<[u8; 32]>,
    heard_at: Time,
    /// Each with when it was last in a beacon.
    offers: BTreeMap<Label, Time>,
    /// What it has answered for. It is not asked again, though the record may have been refused.
    given: BTreeSet<Label>,
    unanswered: u32,
}

/// What a letter has brought.
pub enum Word {
    Nothing,
    /// This enrolled radio has dialled, and is to be sent this unless it is shut out.
    Hello(NodeId, Letter),
    Opened(NodeId),
    Talk(NodeId, Frame, Talk),
}

pub struct Huddle {
    pub sessions: Endpoint<()>,
    me: NodeId,
    /// How long this radio takes for what takes a second at 20 kbps.
    second: Time,
    random: ChaCha8Rng,
    mates: BTreeMap<NodeId, Mate>,
    pub stock: Stock,
    pub stocked_at: Time,
    /// When each of its offers was first one, and the last that took its turn in a beacon.
    offered_at: BTreeMap<Label, Time>,
    last_offered: Option<Label>,
    /// For handing on its mates' own maydays and messages.
    pub proofs: BTreeMap<Label, RadioSignature>,
    beacon_at: Time,
    beacon_gap: Time,
    beacons: u32,
    /// What is to be broadcast, and when the first of it.
    asked_for: BTreeSet<Label>,
    give_at: Time,
    ask_at: Time,
    /// Whether it then has something to ask for, and how many questions in a row have had no answer.
    is_wanting: bool,
    asks: u32,
    /// Likewise of its tries to open a session for later.
    dials: u32,
}

impl Huddle {
    pub fn new(now: Time, sessions: Endpoint<()>, me: NodeId, second: Time, seed: [u8; 32]) -> Self {
        let mut huddle = Self {
            sessions,
            me,
            second,
            random: ChaCha8Rng::from_seed(seed),
            mates: BTreeMap::new(),
            stock: Stock::default(),
            stocked_at: LONG_AGO,
            offered_at: BTreeMap::new(),
            last_offered: None,
            proofs: BTreeMap::new(),
            beacon_at: now,
            beacon_gap: GREETED_WITHIN,
            beacons: 0,
            asked_for: BTreeSet::new(),
            give_at: Time::MAX,
            ask_at: now,
            is_wanting: false,
            asks: 0,
            dials: 0,
        };
        (huddle.beacon_at, huddle.ask_at) = (now + huddle.about(FIRST_BEACON_AFTER), now + huddle.about(IDLE_GAP));
        huddle
    }

    fn stretched(&self, time: Time) -> Time {
        time / MILLISECOND * self.second / (SECOND / MILLISECOND)
    }

    /// From a half to one and a half times as long.
    fn about(&mut self, time: Time) -> Time {
        let time = self.stretched(time);
        self.random.random_range(time / 2..=3 * time / 2)
    }

    pub fn due(&self) -> Time {
        self.beacon_at.min(self.ask_at).min(self.give_at)
    }

    /// For the time that frames have been on the air. Answers wait least, as each ends several questions.
    pub fn defer(&mut self, air: Time) {
        (self.beacon_at, self.ask_at) = (self.beacon_at + DEFERRAL * air, self.ask_at + DEFERRAL * air);
        self.give_at = self.give_at.saturating_add(air);
    }

    /// Whether a frame has shown that the mate has its keys.
    fn has_session(&self, id: NodeId) -> bool {
        self.sessions.session(id).is_some_and(|session| session.has_heard())
    }

    /// Ends the sessions of radios that have long been silent, or are known to be revoked.
    pub fn drop_mates(&mut self, now: Time, is_shut_out: impl Fn(NodeId) -> bool) {
        let since = now - self.stretched(FORGOTTEN_AFTER);
        for (id, _) in self.mates.extract_if(.., |&id, mate| mate.heard_at < since || is_shut_out(id)) {
            self.sessions.forget(id);
        }
        self.mates.values_mut().for_each(|mate| mate.offers.retain(|_, at| *at >= since));
    }

    /// Any key in it has been checked against its certificate. Without one, it counts only from a mate that is known.
    pub fn hear_beacon(&mut self, now: Time, from: NodeId, Beacon { key, labels }: Beacon) {
        if !self.has_session(from) {
            self.beacon_within(now, GREETED_WITHIN);
            if !self.is_wanting && self.dials < ASKS_BEFORE_SLOWING {
                self.ask_at = self.ask_at.min(now + self.about(DIAL_GAP));
            }
        }
        let is_known = key.is_some() || self.mates.contains_key(&from);
        let Some(mate) = is_known.then(|| self.mate(now, from)).flatten() else { return };
        mate.link_key = key.map(|(key, _)| key).or(mate.link_key);
        let room = LABELS_MAX.saturating_sub(mate.offers.len());
        mate.offers.extend(labels.into_iter().take(room).map(|label| (label, now)));
        if !self.is_wanting && self.next_wants().is_some() {
            (self.is_wanting, self.ask_at) = (true, now + self.about(2 * ASK_AFTER) - self.stretched(ASK_AFTER));
        }
    }

    fn mate(&mut self, now: Time, id: NodeId) -> Option<&mut Mate> {
        if self.mates.len() >= MATES_MAX && !self.mates.contains_key(&id) {
            return None;
        }
        let (offers, given) = Default::default();
        let mate = self.mates.entry(id).or_insert(Mate { link_key: None, heard_at: now, offers, given, unanswered: 0 });
        mate.heard_at = now;
        Some(mate)
    }

    fn is_offered(&self, label: Label) -> bool {
        self.mates.values().any(|mate| mate.offers.contains_key(&label) && !mate.given.contains(&label))
    }

    /// A cancellation matters only if its order is here, or could come.
    fn wants(&self, label: Label) -> bool {
        let is_known = |kind| self.stock.held.contains(&label.of_kind(kind)) || self.is_offered(label.of_kind(kind));
        !self.stock.held.contains(&label)
            && match () {
                () if label.is_end() => is_known(Kind::Evacuation) || is_known(Kind::Replacement),
                () if label.is(Kind::Evacuation) => !self.stock.held.contains(&label.of_kind(Kind::Cancellation)),
                () => true,
            }
    }

    /// Whom to ask next, and for what. A mate that does not answer holds up no other for long.
    fn next_wants(&self) -> Option<(NodeId, Vec<Label>)> {
        let of_mate = |(&id, mate): (&NodeId, &Mate)| {
            let wanted = mate.offers.keys().filter(|&label| !mate.given.contains(label) && self.wants(*label));
            let labels = Vec::from_iter(wanted.copied().take(WANTS_MAX));
            self.sessions.session(id).map(drop).or(mate.link_key.map(drop))?;
            let cost = mate.unanswered + 2 * u32::from(self.sessions.session(id).is_none());
            let is_end = labels.first()?.is_end() || labels[0].is(Kind::Replacement);
            Some(((mate.unanswered >= REDIAL_EVERY, !is_end, cost, -mate.heard_at), id, labels))
        };
        self.mates.iter().filter_map(of_mate).min().map(|(_, id, labels)| (id, labels))
    }

    /// A question or a hello, if one is due, and how many copies of it go.
    pub fn poll_question(&mut self, now: Time) -> Option<(Letter, usize)> {
        if now < self.ask_at {
            return None;
        }
        let wanted = self.next_wants();
        self.is_wanting = wanted.is_some();
        let Some((id, labels)) = wanted else {
            (self.ask_at, self.asks) = (now + self.about(IDLE_GAP), 0);
            let is_unopened =
                |(id, mate): &(&NodeId, &Mate)| **id > self.me && mate.link_key.is_some() && !self.has_session(**id);
            let unopened = Vec::from_iter(self.mates.iter().filter(is_unopened).map(|(&id, _)| id));
            let id = *unopened.choose(&mut self.random)?;
            self.ask_at = now + self.about(DIAL_GAP << (self.dials / ASKS_BEFORE_SLOWING).min(6));
            self.dials = self.dials.saturating_add(1);
            return match self.sessions.session(id) {
                Some(_) if self.random.random_ratio(3, 4) => Some((self.seal(now, id, &Talk::Wants(Vec::new()))?, 2)),
                _ => Some((self.dial(now, id)?, 1)),
            };
        };
        self.ask_at = now + self.about(ASK_AGAIN_AFTER * Time::from(1 + (self.asks / ASKS_BEFORE_SLOWING).min(7)));
        self.asks = self.asks.saturating_add(1);
        let mate = self.mates.get_mut(&id)?;
        mate.unanswered = mate.unanswered.saturating_add(1);
        let is_in_doubt = mate.unanswered > REDIAL_EVERY && mate.unanswered % 2 == 0;
        match self.sessions.session(id) {
            Some(_) if !is_in_doubt => Some((self.seal(now, id, &Talk::Wants(labels))?, 2)),
            _ => Some((self.dial(now, id)?, 1)),
        }
    }

    fn dial(&mut self, now: Time, id: NodeId) -> Option<Letter> {
        Some(Letter { to: Some(id), bytes: self.sessions.dial_key(now, id, self.mates.get(&id)?.link_key?)? })
    }

    fn seal(&mut self, now: Time, id: NodeId, talk: &Talk) -> Option<Letter> {
        let session = self.sessions.session_mut(id)?;
        while session.poll_fate(now).is_some() {}
        let bytes =
            self.sessions.seal_letter(now, id, (&postcard::to_stdvec(talk).ok()?, Ask::Later, ()), KEY_ROOM_BYTES)?;
        Some(Letter { to: Some(id), bytes })
    }

    /// After a mate's letter, the key to this radio's broadcasts, unless it has acknowledged that.
    pub fn give_key(&mut self, now: Time, id: NodeId) -> Option<Letter> {
        self.sessions.owes_net_key(now, id).then(|| self.seal(now, id, &Talk::Wants(Vec::new())))?
    }

    /// The first frame of a session that this radio has dialled.
    pub fn greet(&mut self, now: Time, id: NodeId) -> Option<Letter> {
        (self.mates.get_mut(&id)?.unanswered, self.dials) = (0, 0);
        let labels = self.next_wants().filter(|(mate, _)| *mate == id).map(|(_, labels)| labels);
        if labels.is_some() {
            self.ask_at = now + self.about(ASK_AGAIN_AFTER);
        }
        self.seal(now, id, &Talk::Wants(labels.unwrap_or_default()))
    }

    pub fn hear_letter(&mut self, now: Time, from: NodeId, Letter { to, bytes }: &Letter) -> Word {
        let incoming = match to {
            Some(_) => self.sessions.receive_letter(now, Address::on_net(RadioId::FIRST, from), bytes),
            None => self.sessions.receive_broadcast(now, from, bytes),
        };
        let (peer, word) = match incoming {
            Incoming::Answer(welcome) if welcome.peer != self.me => {
                (welcome.peer, Word::Hello(welcome.peer, Letter { to: Some(from), bytes: welcome.bytes }))
            }
            Incoming::Opened(peer) => (peer, Word::Opened(peer)),
            Incoming::Frame { peer, frame, .. } => match postcard::from_bytes(&frame.payload) {
                Ok(talk) => (peer, Word::Talk(peer, frame, talk)),
                Err(_) => return Word::Nothing,
            },
            _ => return Word::Nothing,
        };
        if self.mate(now, peer).is_none() {
            self.sessions.forget(peer);
            return Word::Nothing;
        }
        word
    }

    /// For what a mate has given, whoever asked for it.
    pub fn note_given(&mut self, id: NodeId, label: Label) {
        let Some(mate) = self.mates.get_mut(&id) else { return };
        mate.given.insert(label);
        mate.given.retain(|label| mate.offers.contains_key(label));
        (mate.unanswered, self.asks, self.stocked_at) = (0, 0, LONG_AGO);
    }
}
