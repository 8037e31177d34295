//! Catching up. Any start may be from an old or empty disk, so every start goes through it.
//!
//! A node is `ready` once it is level with its upstream and has all that its live children hold. It waits only so long
//! for a neighbour that it doesn't hear, counted afresh after a pause or an outage of all its links, and longer if it
//! is alone on an empty disk. Being ready does not make its picture current: see `heard.rs`. The roll call of a new order
//! waits for less: see `muster.rs`.

mod caught_up;
mod heard;
mod late_copies;
mod muster;
mod other_teams;
mod own_card;
mod silence;
#[cfg(test)]
mod tests;
mod word;

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::NodeId;

use heard::Heard;
use late_copies::LateCopies;
use muster::Mustering;
use silence::Silence;

use crate::change::{Change, Changes};
use crate::disk::Saver;
use crate::peer::Peers;
use crate::period::{Period, Timer};
use crate::replica::Replica;
use crate::router::Route;
use crate::wire::Readiness;
use crate::wire::Section;
use echelon_incident::Incident;
use echelon_incident::Topology;

/// How long a node waits for a neighbour that it has not heard, before it counts it as out of reach, and for a child
/// that it hears to attach, before it takes it to be on a detour.
const GRACE: Timer = Timer::new(15 * SECOND, 6);
/// How long a unit keeps the commands that it has from those below, while it waits for the rest from above. Its way up may be
/// busy with others' commands, or keep restarting. This leaves half of an order's deadline.
const ORDERS_HELD_FOR: Timer = Timer::new(30 * SECOND, 8);
/// A node on an empty disk has nothing to show until someone helps it, so it waits this many times as long.
const GRACES_IF_EMPTY: Time = 3;
/// Progress is reviewed every second, so a longer gap means that the node itself was not running.
const PAUSE_MIN: Time = 3 * SECOND;

/// Each step, once reached, holds until the next start, but for `gathered`, `caught_up`, `late_copies` and a muster.
pub struct Progress {
    /// Which comparisons it can answer for those below. That comes before `ready`, and clients never see it.
    pub readiness: Readiness,
    /// It has what the nodes below it hold. Until it is ready, one that comes into reach undoes this.
    pub gathered: bool,
    /// An upstream has informed it. One that keeps changing may never have done so at the moment when the rest is gathered.
    has_been_informed: bool,
    /// It has caught up, and answers clients' reads.
    pub ready: bool,
    /// A comparison has brought it the changes to the tree of other divisions.
    pub has_whole_tree: bool,
    /// One has brought it the cards of the other strike teams, which go last where there are nets.
    has_had_other_teams: bool,
    pub heard: Heard,
    /// The units from which all has come that an outage held back.
    pub caught_up: IdSet,
    pub late_copies: LateCopies,
    /// From when it gives an order until it has caught up.
    mustering: Option<Box<Mustering>>,
    /// Whether a neighbour wants our digest for a muster, or has given one that ours has yet to match.
    is_in_muster: bool,
    /// On a device: it has compared commands with a neighbour that has its card, and so knows its own crew.
    pub may_apply: bool,
    /// Since when it has compared them with any, and had a way to `ic`.
    host_awaited_since: Option<Time>,
    watch: Watch,
    silence: Silence,
}

/// Times the waits of a node that is catching up. Silence counts against a neighbour only while others could be heard.
#[derive(Default)]
struct Watch {
    /// The start, or the end of the last pause or spell with no one in reach.
    since: Time,
    /// The last review, and whether anyone was in reach then.
    last: Option<(Time, bool)>,
    /// Since when each live child has been sending up another way, or none.
    unattached: BTreeMap<NodeId, Time>,
    /// Those that have sent up through us before the wait was over. Others' detours may never stop coming.
    carried: IdSet,
}

impl Watch {
    fn review(&mut self, now: Time, has_company: bool, unattached: impl Iterator<Item = NodeId>) {
        if self.last.is_none_or(|(at, had_company)| now - at > PAUSE_MIN || (has_company && !had_company)) {
            *self = Self { since: now, ..Self::default() };
        }
        self.last = Some((now, has_company));
        self.unattached = unattached.map(|id| (id, self.unattached.get(&id).copied().unwrap_or(now))).collect();
    }

    fn is_over(&self, now: Time, path: Period) -> bool {
        now - self.since > GRACE.at(path)
    }

    fn may_yet_attach(&self, now: Time, path: Period, id: NodeId) -> bool {
        self.unattached.get(&id).is_some_and(|since| now - since <= GRACE.at(path))
    }
}

impl Progress {
    pub fn new(tree: &Topology, me: NodeId) -> Self {
        Self {
            readiness: Readiness { informed: [tree.is_top(me); 2] },
            heard: Heard::new(me),
            caught_up: IdSet::of(me.0),
            late_copies: LateCopies::default(),
            mustering: None,
            is_in_muster: false,
            gathered: false,
            has_been_informed: false,
            ready: false,
            has_whole_tree: false,
            has_had_other_teams: false,
            may_apply: false,
            host_awaited_since: None,
            watch: Watch::default(),
            silence: Silence::default(),
        }
    }
}

/// Recovery at work, with all that it may touch.
pub struct Recovering<'a> {
    pub progress: &'a mut Progress,
    /// Of this it changes only the mark of having caught up.
    pub saver: &'a mut Saver,
    pub changes: &'a mut Changes,
    /// Of these it changes only each link's [`Fence`], and queues the cards that a muster waits for.
    pub peers: &'a mut Peers,
    pub route: &'a Route,
    pub replica: &'a Replica,
    pub incident: &'a Incident,
    pub me: NodeId,
    pub is_device: bool,
    pub started_at: Time,
    pub now: Time,
}

impl Recovering<'_> {
    pub fn tick(&mut self) {
        self.review_progress();
        self.hear_past_dead_relays();
        self.review_late_copies();
        self.review_muster();
    }

    pub fn note(&mut self, change: &Change) {
        if let Change::Tree(reshaping) = change {
            self.follow_tree(reshaping);
        }
        self.note_for_muster(change);
        if let Change::Compared(section, upstream) = *change {
            self.progress.has_whole_tree |= section == Section::History;
            self.progress.has_had_other_teams |= section == Section::OtherTeams;
            let mut readiness = self.progress.readiness;
            if let Some(informed) = readiness.informed.get_mut(section as usize) {
                *informed = true;
            }
            self.set_readiness(readiness);
            if section == Section::Orders && self.is_device {
                self.note_orders_compared(upstream);
            }
            self.review_progress();
        }
    }

    fn set_readiness(&mut self, readiness: Readiness) {
        if std::mem::replace(&mut self.progress.readiness, readiness) != readiness {
            self.changes.push_back(Change::Readiness);
        }
    }

    pub fn review_progress(&mut self) {
        self.review_own_card();
        if self.progress.ready {
            return self.mark_if_filled();
        }
        let (now, path) = (self.now, self.replica.path_period);
        let has_upstream = self.peers.live_upstreams().next().is_some();
        // The divisions come to the deputy only when `ic` is gone. Until then `ic` gathers what they hold, and says when it has.
        let stands_by = has_upstream && self.incident.tree.is_deputy(self.me);
        let children = if stands_by { IdSet::default() } else { self.replica.children() };
        let live = || self.peers.iter().filter(|(_, peer)| peer.is_alive);
        let unattached = live().filter(|(id, peer)| children.contains(id.0) && !peer.is_attached());
        self.progress.watch.review(now, live().next().is_some(), unattached.map(|(&id, _)| id));
        let waited = self.progress.watch.is_over(now, path);
        for (id, _) in live().filter(|(_, peer)| peer.is_attached() && !waited) {
            self.progress.watch.carried.insert(id.0);
        }
        let watch = &self.progress.watch;
        // Movers may never stop coming. One that comes after the wait is like one that comes just after we are ready.
        let has_just_moved = |id: NodeId| {
            let moved = self.replica.last_move(id);
            moved.is_exact && watch.is_over(moved.by, path)
        };
        // A radio that has gone to another crew's net is called no more, but its link would count as alive for a minute.
        let has_left = |id: NodeId| {
            let is_on_net = self.peers[&id].exchange.as_ref().is_some_and(|with| with.on_net.is_some());
            let is_called =
                self.peers.nets.iter().flat_map(|nets| &nets.all).any(|net| net.access.misses(id).is_some());
            is_on_net && !is_called && self.incident.tree.is_device(id) && !children.contains(id.0)
        };
        let is_awaited = |id: NodeId| match self.peers.get(&id).filter(|peer| peer.is_alive) {
            Some(_) if has_just_moved(id) || has_left(id) => false,
            Some(peer) => !peer.has_given_all() && (peer.is_attached() || watch.may_yet_attach(now, path, id)),
            None => !waited,
        };
        let carried = live().filter(|(id, peer)| peer.is_attached() && watch.carried.contains(id.0)).map(|(&id, _)| id);
        let gathered = !children.iter().map(NodeId).chain(carried).any(is_awaited);
        if std::mem::replace(&mut self.progress.gathered, gathered) != gathered {
            self.changes.push_back(Change::Readiness);
        }

        // Orders for those below wait on this, so an outage does not put it off.
        let alone_after = if self.peers.is_joining_net(now) { ORDERS_HELD_FOR } else { GRACE };
        if now - self.started_at > alone_after.at(path) && !has_upstream {
            self.set_readiness(Readiness { informed: [true; 2] });
        } else if now - self.started_at > ORDERS_HELD_FOR.at(path) {
            self.set_readiness(Readiness { informed: [true, self.progress.readiness.can_answer(Section::Roster)] });
        }
        let is_root = !has_upstream && (self.incident.tree.is_top(self.me) || (waited && !self.route.wants_detour()));
        let may_show = self.saver.meta.filled
            || self.is_helped()
            || now - self.progress.watch.since > GRACES_IF_EMPTY * GRACE.at(path);
        // A comparison can end before the advert comes that says what is in reach.
        let is_in_reach = |unit: NodeId| {
            self.replica.reach().contains(unit.0) || self.peers.live_upstreams().any(|(id, _)| id == unit)
        };
        let has_summaries =
            self.replica.units_above().all(|unit| self.replica.summaries.contains_key(&unit) || !is_in_reach(unit));
        // A net sends summaries last. A read of one that has yet to come says so.
        let is_on_net = self.peers.live_upstreams().flat_map(|(_, peer)| &peer.exchange).any(|it| it.on_net.is_some());
        let is_told = if stands_by { self.progress.heard.is_told } else { has_summaries || waited || is_on_net };
        self.progress.has_been_informed |= self.is_informed() && is_told;
        if (self.progress.has_been_informed || (is_root && is_told)) && gathered && may_show {
            self.progress.ready = true;
            self.changes.push_back(Change::Ready);
            self.mark_if_filled();
        }
    }

    fn is_informed(&self) -> bool {
        self.peers.live_upstreams().flat_map(|(_, peer)| &peer.exchange).any(|with| with.resync.is_informed())
    }

    fn is_helped(&self) -> bool {
        self.is_informed() || self.peers.values().any(|peer| peer.is_alive && peer.has_given_all())
    }

    /// A disk has caught up only once a neighbour has given it what it had.
    fn mark_if_filled(&mut self) {
        if !self.saver.meta.filled && self.is_helped() {
            self.saver.meta.filled = true;
            self.saver.save_soon(self.now);
        }
    }
}
