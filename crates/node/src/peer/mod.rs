//! The table of neighbours, and what waits to go to each.
//!
//! All that lasts as long as a session is in its [`Exchange`]. The parts above keep their rules, and come here for a link's state.

mod backlog;
pub mod comparison;
mod cue;
mod faults;
pub mod fence;
mod held_back;
mod huddle;
mod key;
mod nets;
mod outbox;
mod pieces;
pub mod presence;
mod revocations;
mod roll_call;
pub mod schedule;
mod starts;
mod streams;
mod told;
mod unplaced;
mod vias;

pub use cue::Cue;
pub use held_back::{digest_of_open_maydays, says_held_back};
pub use huddle::{Huddle, Stock, Word};
pub use key::{Class, Key, Part};
pub use nets::{Net, Nets, OnNet, share_net};
pub use outbox::Outbox;
pub use pieces::Pieces;
pub use roll_call::{Awaited, Order, Round};
use std::collections::{BTreeMap, VecDeque};

use echelon_crdt::{CommandId, EventId, IdSet, Incarnation, MILLISECOND, Numbers, SECOND, Time};
use echelon_incident::{NodeId, Topology};

use crate::period::{Period, Timer};
use crate::replica::Interest;
use crate::telemetry::{Receiver, Sender};
use crate::wire::{Advert, Remark};
use comparison::machine::Resync;
use echelon_link::Endpoint;
use fence::Fence;
use presence::PresenceOnLink;
use schedule::Sent;
use schedule::turn::Scheduler;
use starts::OwedStarts;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Weak};
use streams::{GapsOwed, Strays};

/// A link is dead once nothing sent in this time has been acknowledged. By then over a dozen probes have failed.
pub const DEAD_AFTER: Timer = Timer::new(10 * SECOND, 8);
/// A link that was needed lately may soon be needed again.
pub const WATCHED_FOR: Timer = Timer::new(40 * SECOND, 16);
/// How often a spare link is checked, so that its session is there when an order needs it.
const SPARE_QUIET: Timer = Timer::new(25 * SECOND, 20);
/// How long a link that is in use may go unconfirmed before its lower end probes it, and before its upper end does.
const QUIET_UPWARD: Timer = Timer::new(3 * SECOND, 2);
const QUIET_DOWNWARD: Timer = Timer::new(4 * SECOND, 2);

#[derive(Default)]
pub struct Peer {
    /// Whether we dial it, rather than it us.
    pub is_dialled: bool,
    /// When to send the next hello, while a dial is unanswered, and how many have gone.
    pub hello: Option<(Time, u32)>,
    pub is_upstream: bool,
    /// Whether it is worth knowing at once if this link works: the parent's, or one that would be better than ours.
    pub is_watched: bool,
    pub watched_until: Time,
    /// When it last stopped being watched, if it was dead then.
    pub missed_at: Option<Time>,
    pub is_alive: bool,
    pub wake_at: Time,
    /// The last two of its starts that we have heard, the latest first.
    pub starts: [Option<Incarnation>; 2],
    pub exchange: Option<Box<Exchange>>,
    pub placing: unplaced::Placing,
}

/// All that lasts as long as one session.
#[derive(Default)]
pub struct Exchange {
    pub peer: NodeId,
    /// Each with its version.
    pub theirs: Option<(u32, Advert)>,
    pub ours: (u32, Advert),
    /// On a device, when its crew last changed in this session.
    pub moved_at: Option<Time>,
    /// The start of the peer's that the session is with.
    pub start: Incarnation,
    /// Since when the peer's relay has been one that a revoked post made, with no ruling on that.
    pub unruled_since: Option<Time>,
    /// Of the net that the link crosses.
    pub period: Period,
    /// What the peer's side needs from us.
    pub interest: Interest,
    pub outbox: Outbox,
    pub resync: Resync,
    pub fence: Fence,
    pub strays: Strays,
    pub starts: OwedStarts,
    pub gaps: GapsOwed,
    /// Until when the peer counts as waiting for commands that it has asked for.
    pub asked_until: Time,
    /// The hearsay that the peer has asked about, and that we can't yet vouch for either.
    pub doubted: Numbers,
    /// Whether the peer has asked for the ages of cancelled commands.
    pub wants_cancelled_dated: bool,
    pub presence: PresenceOnLink,
    pub telemetry: Sender,
    pub readings: Receiver,
    /// The devices of a readings item that went in pieces.
    pub readings_in_pieces: Vec<NodeId>,
    pub pieces: Pieces,
    /// What the last frame carried, until its fate is known.
    pub last_sent: Weak<Vec<Sent>>,
    pub messages_seen: IdSet,
    pub revocations: Option<Box<revocations::RevocationsOnLink>>,
    /// The highest number of a frame that has come.
    pub latest_frame: u64,
    /// On a spare link, when to stop sending the commands that were offered to it.
    pub spare_until: Option<Time>,
    /// The commands that were queued only because the peer stands by for their targets, each with until when.
    pub standby_copies: VecDeque<(Time, CommandId, Part)>,
    /// When each unit's summary was last queued, and a hash of its totals then.
    pub summaries_sent: BTreeMap<NodeId, (Time, u64)>,
    /// For a radio of another crew: the crew that has been told its address.
    pub address_told_to: Option<NodeId>,
    /// The radios whose addresses have gone this way, for each unit that they were for.
    pub addresses_told: BTreeMap<NodeId, IdSet>,
    pub faults: Option<Box<told::Told<crate::wire::Faults>>>,
    pub vias: Option<Box<vias::ViasOnLink>>,
    pub scheduler: Scheduler,
    pub on_net: Option<Box<nets::OnNet>>,
}

impl Exchange {
    pub fn advert(&self) -> Option<&Advert> {
        self.theirs.as_ref().map(|(_, advert)| advert)
    }

    /// The top of what the peer reaches.
    pub fn root(&self) -> Option<NodeId> {
        self.advert()?.path.first().copied()
    }

    /// Whether the peer saved this event itself, in its present start.
    pub fn is_origin_of(&self, id: EventId) -> bool {
        self.interest.is_device()
            && self.interest.members().contains(id.device().0)
            && self.start == id.track.incarnation
    }

    /// On a half-duplex link, backfill would take the air from the records that a comparison is bringing.
    pub fn may_backfill(&self, is_upstream: bool) -> bool {
        !self.scheduler.spares_telemetry
            && if is_upstream { self.resync.is_level() } else { !self.resync.is_answering() }
    }

    pub fn is_pending(&self, key: Key) -> bool {
        if let Key::Track(id) = key { self.telemetry.is_pending(id) } else { self.outbox.is_pending(key) }
    }

    /// Empties a list once all of it is delivered, at a cost that doesn't grow with its length.
    pub fn drop_delivered(&self, keys: &mut Vec<Key>) {
        while keys.pop_if(|key| !self.is_pending(*key)).is_some() {}
    }

    /// Going up, a command is mostly a copy for the ancestors.
    pub fn queue_command(&mut self, upward: bool, id: CommandId, part: Part) {
        self.queue_command_in(if upward { Class::Roster } else { Class::Orders }, id, part);
    }

    pub fn queue_command_in(&mut self, class: Class, id: CommandId, part: Part) {
        let is_pending = |part| self.outbox.is_pending(Key::Command(id, part));
        if is_pending(part) || (part == Part::Header && (is_pending(Part::Body) || is_pending(Part::Cancel))) {
            return;
        }
        // A unit still needs the body for the roll call, though no one waits for it now.
        let is_body_owed = part == Part::Cancel && is_pending(Part::Body) && !self.interest.is_device();
        // Each of these makes those after it needless.
        let parts = [Part::Cancel, Part::Body, Part::Header];
        for needless in parts.into_iter().skip_while(|&other| other != part).skip(1) {
            self.outbox.forget(Key::Command(id, needless));
        }
        self.outbox.mark(class, Key::Command(id, part));
        if is_body_owed {
            self.outbox.mark(Class::Archive, Key::Command(id, Part::Body));
        }
    }

    pub fn drop_records(&mut self) {
        self.outbox.drop_records();
        self.faults.iter_mut().for_each(|link| link.is_owed = true);
        self.vias.iter_mut().for_each(|link| link.owe_all());
        self.fence = Fence::default();
        self.telemetry.clear();
        self.starts = OwedStarts::default();
        self.summaries_sent.clear();
    }
}

impl Peer {
    /// Whether the root of its way up is a command post.
    pub fn leads_to_post(&self, tree: &Topology) -> bool {
        self.exchange.as_ref().and_then(|with| with.root()).is_some_and(|root| tree.is_post(root))
    }

    pub fn advert(&self) -> Option<&Advert> {
        self.exchange.as_ref()?.advert()
    }

    /// The start that it has a session with.
    pub fn start(&self) -> Option<Incarnation> {
        Some(self.exchange.as_ref()?.start)
    }

    pub fn period(&self) -> Period {
        self.exchange.as_ref().map_or(Period::NONE, |with| with.period)
    }

    /// Whether it has chosen us as its upstream.
    pub fn is_attached(&self) -> bool {
        self.advert().is_some_and(|advert| advert.attachment.is_some())
    }

    /// Whether that unit sends up through it to us.
    pub fn carries(&self, unit: NodeId) -> bool {
        self.advert().and_then(|advert| advert.attachment.as_ref()).is_some_and(|side| side.below.contains(unit.0))
    }

    pub fn has_given_all(&self) -> bool {
        let Some(exchange) = &self.exchange else { return false };
        let attachment = exchange.advert().and_then(|advert| advert.attachment.as_ref());
        attachment.is_some_and(|side| side.has_given_all && (exchange.presence.has_reported || side.below.is_empty()))
    }

    pub fn is_spare(&self) -> bool {
        !self.is_upstream && !self.is_watched && !self.is_attached()
    }

    /// For people. `confirmed_at` is when we sent the last frame that the peer has shown that it heard. A spare link is
    /// confirmed only now and then, and counts as up in between, unless it was dead when last it was watched.
    pub fn is_up(&self, now: Time, confirmed_at: Option<Time>) -> bool {
        // The end that is dialled learns only from the next probe that its answer to the last was heard.
        let lasts = if self.is_dialled { 3 } else { 4 } * SPARE_QUIET.at(self.period());
        let is_recent = |at: Time| now - at < lasts && Some(at) > self.missed_at;
        confirmed_at.is_some_and(|at| self.is_alive || (self.is_spare() && is_recent(at)))
    }

    /// Whether a unit that dials us has missed the probe that even a spare link gets.
    pub fn has_missed_probe(&self, silence: Time) -> bool {
        silence > SPARE_QUIET.at(self.period()) + DEAD_AFTER.at(self.period())
    }

    pub fn watch(&mut self, now: Time) {
        (self.is_watched, self.watched_until) = (true, now + WATCHED_FOR.at(self.period()));
        self.wake();
    }

    pub fn wake(&mut self) {
        self.wake_at = Time::MIN;
    }

    /// How long the link may go unconfirmed before it is probed, and how long between probes.
    pub fn vigilance(&self, silence: Time) -> Option<(Time, Time)> {
        let period = self.period();
        let times = if self.is_upstream || self.is_watched {
            Some((QUIET_UPWARD, if self.is_alive { 300 } else { 200 } * MILLISECOND))
        } else if self.is_attached() {
            Some((QUIET_DOWNWARD, if silence < WATCHED_FOR.at(period) { 300 * MILLISECOND } else { 2 * SECOND }))
        } else {
            self.is_dialled.then_some((SPARE_QUIET, 3 * SECOND))
        };
        times.map(|(quiet, between)| (quiet.at(period), Timer::new(between, 1).at(period)))
    }
}

#[derive(Default)]
pub struct Peers {
    all: BTreeMap<NodeId, Peer>,
    /// `None` for a node with no radio on a net.
    pub nets: Option<Box<Nets>>,
    /// The faults of equipment that this node's machine has found.
    pub own_faults: crate::wire::Faults,
    /// Those whose latest frame said that old maydays are still to come.
    holding_back: IdSet,
    /// The units below whose last session ended so, each with when. A new start can't know what its callers had yet to send.
    held_back_before: BTreeMap<NodeId, Time>,
}

impl Peers {
    /// `None` unless there is a session with it.
    pub fn exchange_mut(&mut self, id: NodeId) -> Option<&mut Exchange> {
        self.all.get_mut(&id)?.exchange.as_deref_mut()
    }

    /// Queues a record for a neighbour, and wakes the link. Without a session it does nothing, as a new one compares.
    pub fn queue(&mut self, to: NodeId, class: Class, key: Key) {
        self.woken(to).into_iter().for_each(|outbox| outbox.mark(class, key));
    }

    /// Likewise for a remark. Unlike a record's key, each takes room, so the caller gives its cap. Returns whether it was queued.
    pub fn post(
        &mut self,
        now: Time,
        to: NodeId,
        class: Class,
        remark: Remark,
        has_room: impl FnOnce(&Outbox) -> bool,
    ) -> bool {
        self.woken(to).filter(|outbox| has_room(outbox)).map(|outbox| outbox.post(now, class, remark)).is_some()
    }

    fn woken(&mut self, id: NodeId) -> Option<&mut Outbox> {
        let peer = self.all.get_mut(&id)?;
        peer.wake();
        Some(&mut peer.exchange.as_mut()?.outbox)
    }

    pub fn exchanges_mut(&mut self) -> impl Iterator<Item = &mut Exchange> {
        self.all.values_mut().filter_map(|peer| peer.exchange.as_deref_mut())
    }

    /// Whether any neighbour has yet to acknowledge this record.
    pub fn is_pending(&self, key: Key) -> bool {
        self.all.values().filter_map(|peer| peer.exchange.as_deref()).any(|exchange| exchange.is_pending(key))
    }

    pub fn live_upstreams(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.all.iter().filter(|(_, peer)| peer.is_upstream && peer.is_alive).map(|(&id, peer)| (id, peer))
    }

    pub fn is_level_with_upstream(&self) -> bool {
        self.live_upstreams().any(|(_, peer)| peer.exchange.as_ref().is_some_and(|with| with.resync.is_level()))
    }

    /// When a link next has something to do.
    pub fn due(&self) -> Option<Time> {
        self.all.values().map(|peer| peer.wake_at).chain(self.nets.as_ref().and_then(|nets| nets.due())).min()
    }
}

impl Deref for Peers {
    type Target = BTreeMap<NodeId, Peer>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl DerefMut for Peers {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.all
    }
}

/// The link layer's sessions, each with what its frames under way have carried.
pub type Sessions = Endpoint<Arc<Vec<Sent>>>;

/// The neighbour that a delta came from, or `None` for this node itself.
pub type Source = Option<NodeId>;
