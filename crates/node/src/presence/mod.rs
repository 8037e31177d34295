//! A device is present while the latest proof of a path to it is recent. A crew has such proof whenever the device
//! acknowledges a frame. It is passed on with its age, so no run of faults on the way can make it last longer.

mod dating;
mod report;
mod sightings;

use echelon_crdt::{IdSet, Join, MILLISECOND, SECOND, Time};
use echelon_incident::{NodeId, Tier};
pub use report::{Ago, Report};
use report::{Listener, Teller};
use sightings::Sightings;

use crate::Node;
use crate::peer::{Exchange, Peer};
use crate::replica::Replica;

/// The promise allows 60 s. The rest is for an outage too short for a link to notice.
const PRESENT_FOR: Time = 53 * SECOND;
/// A device is no one's ancestor, and its news of others has come the longest way.
const PRESENT_ON_DEVICE_FOR: Time = 75 * SECOND;
/// How long a new neighbour's reports may be too old to use before the picture is given without them.
const AWAITED_FOR: Time = 15 * SECOND;

/// A proof is seldom older than this unless its device has lost its path.
const LIVELY_WITHIN: Time = 10 * SECOND;

/// The most proofs that wait on one link. Later reports make up for those that are dropped.
const WAITING_MAX: usize = 16;

/// How soon a report may ride on a frame after the last, and how soon it is worth a frame of its own.
const PERIODS_UP: (Time, Time) = (SECOND, 3 * SECOND);
const PERIODS_DOWN: (Time, Time) = (SECOND, 2 * SECOND);
const PERIODS_TO_DEVICE: (Time, Time) = (4 * SECOND, 7 * SECOND);

/// This keeps reports to about a tenth of a link, while every team of a division is returning at once.
const REST_PER_RUN: Time = 12 * MILLISECOND;
/// A neighbour's list vouches for its devices for this long after each report.
const VOUCHES_FOR: Time = 12 * SECOND;

#[derive(Default)]
pub struct Presence {
    all: Sightings,
    /// What did not come from an upstream.
    below: Sightings,
    /// The devices of which more proofs can be expected: in all, and from below.
    vouched: (IdSet, IdSet),
    /// The date of the latest proof that was taken from above although the link may not have worked at the time.
    hearsay_until: Option<Time>,
}

/// A proof that counts once the link has been confirmed after it came.
struct Waiting {
    came_at: Time,
    at: Time,
    devices: IdSet,
}

/// One link's part in it.
#[derive(Default)]
pub struct Roll {
    teller: Teller,
    listener: Listener,
    waiting: Vec<Waiting>,
    /// Those of whom the peer had fresh proof at the end of the link's last steady spell, and in this one, and when.
    lively: [(Time, IdSet); 2],
    rides_at: Time,
    /// However much news there is, the next report waits until then.
    rested_at: Time,
    pub due_at: Time,
    first_heard_at: Option<Time>,
    last_heard_at: Time,
    /// Whether the peer has said who is present on its side.
    pub is_called: bool,
}

impl Roll {
    pub fn settle(&mut self, now: Time, sent_at: Time, report: &Report, delivered: bool) {
        if delivered {
            self.teller.delivered(sent_at, report);
        }
        if !delivered || self.teller.is_behind {
            self.hurry(now);
        }
    }

    /// The report has found room in a frame. Returns whether we must learn its fate: those to a device are too few to
    /// lose.
    pub fn sent(&mut self, now: Time, is_upstream: bool, is_device: bool, report: &Report) -> bool {
        let (ride, own) = match (is_device, is_upstream) {
            (true, _) => PERIODS_TO_DEVICE,
            (false, true) => PERIODS_UP,
            (false, false) => PERIODS_DOWN,
        };
        (self.rides_at, self.due_at) = (now + ride, now + if report.has_news() { ride } else { own });
        self.rested_at = now + REST_PER_RUN * report.sets().map(|set| set.runs().len() as Time).sum::<Time>();
        is_device || report.has_news()
    }

    fn note_lively(&mut self, steady_since: Time, confirmed_at: Time, proofs: &[(Time, IdSet)]) {
        let mut lively = IdSet::default();
        for (_, devices) in proofs.iter().filter(|(at, _)| at + LIVELY_WITHIN > confirmed_at) {
            lively.join(devices);
        }
        let last = std::mem::replace(&mut self.lively[1], (confirmed_at.max(steady_since), lively));
        if last.0 < steady_since {
            self.lively[0] = last;
        }
    }

    fn hurry(&mut self, by: Time) {
        (self.rides_at, self.due_at) = (self.rested_at, self.due_at.min(by.max(self.rested_at)));
    }
}

impl Presence {
    /// `None` if the last went too lately. A faint link loses most, so it takes every one. A link that leads up gives
    /// since when it has been steady, if it can tell.
    pub fn report(
        &self,
        replica: &Replica,
        now: Time,
        link: &mut Exchange,
        up: Option<Option<Time>>,
        is_faint: bool,
    ) -> Option<Report> {
        if now < link.roll.rides_at && !is_faint {
            return None;
        }
        if let Some(steady_since) = up {
            return Some(link.roll.teller.report(now, &self.below, &self.vouched.1, steady_since));
        }
        let tree = replica.tree();
        let mut view = IdSet::default();
        for &top in link.interest.tops() {
            // Below a division, a node knows little but its own division.
            view.join(&match tree.tier(top) {
                Tier::Division => link.interest.members().clone(),
                Tier::Strike => replica.members(tree.parent(top).expect("a strike team has a division")),
                _ => tree.device_ids().into(),
            });
        }
        let view = view.minus(&link.roll.listener.list().intersection(link.interest.members()));
        let seen = self.all.filtered(|devices| devices.intersection(&view));
        Some(link.roll.teller.report(now, &seen, &self.vouched.0, Some(Time::MIN)))
    }
}

impl Node {
    /// At every tick.
    pub(crate) fn review_presence(&mut self) {
        self.review_vouched();
        let ours = self.peers.iter().filter(|&(&id, peer)| self.is_our_device(id, peer));
        let proofs = ours.filter_map(|(&id, _)| Some((self.endpoint.session(id)?.confirmed_at(), IdSet::of(id.0))));
        self.sight(proofs.collect(), false);

        self.presence.below.drop_before(self.now - PRESENT_FOR);
        let lasts = if self.is_device() { PRESENT_ON_DEVICE_FOR } else { PRESENT_FOR };
        let gone = self.presence.all.drop_before(self.now - lasts);
        self.revisions.roster += u64::from(self.replica.drop_present(self.now, &gone));
    }

    fn is_our_device(&self, id: NodeId, peer: &Peer) -> bool {
        self.incident.tree.is_device(id) && (peer.is_attached() || self.replica.parent_of(id) == Some(self.me))
    }

    /// A device that leaves a neighbour's list leaves ours at once. Were each hop to wait for news that never comes, it
    /// would hold back the date of the rest, and the next hop would take them all for gone.
    fn review_vouched(&mut self) {
        if self.is_device() {
            return;
        }
        let (mut all, mut below) = (IdSet::default(), IdSet::default());
        for (&id, peer) in self.peers.iter().filter(|(_, peer)| peer.is_alive) {
            if self.is_our_device(id, peer) {
                below.insert(id.0);
            } else if let Some(with) =
                peer.exchange.as_ref().filter(|with| self.now - with.roll.last_heard_at < VOUCHES_FOR)
            {
                if peer.is_upstream { &mut all } else { &mut below }.join(with.roll.listener.list());
            }
        }
        all.join(&below);
        self.presence.vouched = (all, below);
    }

    /// A path to the peer was a path to us only if this link worked at the time.
    pub(crate) fn receive_presence(&mut self, id: NodeId, built_at: Time, report: Report) {
        let now = self.now;
        let Some(session) = self.endpoint.session(id) else { return };
        let (steady_since, confirmed_at) = (session.steady_since(now), session.confirmed_at());
        let blind_spot = session.blind_spot();
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (from_above, Some(Exchange { roll, .. })) = (peer.is_upstream, peer.exchange.as_deref_mut()) else {
            return;
        };
        let has_changes =
            now - std::mem::replace(&mut roll.last_heard_at, now) >= VOUCHES_FOR || !report.toggled.is_empty();
        let mut proofs = roll.listener.read(built_at, report);
        let holds = |at: Time| steady_since.is_some_and(|since| at >= since);
        let is_told = proofs.first().is_some_and(|(at, list)| holds(*at) || list.is_empty());
        if let Some(since) = steady_since {
            roll.note_lively(since, confirmed_at, &proofs);
        }
        let mut backdated = Vec::new();
        for (at, devices) in &mut proofs {
            let doubtful = match () {
                // Of those that are not under us we show what the nodes above us show.
                () if from_above && holds(*at) && *at <= confirmed_at => continue,
                () if from_above => {
                    let hearsay = Some(*at).filter(|&at| !holds(at));
                    self.presence.hearsay_until = self.presence.hearsay_until.max(hearsay);
                    devices.intersection(&self.replica.members(self.me))
                }
                // The link may have just failed one way, and a device that was away may have come back at any time since.
                () if holds(*at) && *at <= confirmed_at => devices.minus(&self.presence.all.since(*at - blind_spot)),
                () => devices.clone(),
            };
            *devices = devices.minus(&doubtful);
            // One that was there as the link last worked, and again after, is taken to have stayed.
            let is_long_wait = !holds(*at) || session.is_faint() || session.is_poor();
            if let Some(worked) = session.last_worked(*at).filter(|_| is_long_wait && !doubtful.is_empty()) {
                let there = match &roll.lively[0] {
                    _ if steady_since <= Some(worked) => self.presence.all.since(worked - blind_spot),
                    (until, lively) if until + LIVELY_WITHIN > worked => lively.clone(),
                    _ => IdSet::default(),
                };
                backdated.push((worked, doubtful.intersection(&there)));
            }
            if holds(*at) && !doubtful.is_empty() && roll.waiting.len() < WAITING_MAX {
                roll.waiting.push(Waiting { came_at: now, at: *at, devices: doubtful });
            }
        }
        let waited = now - *roll.first_heard_at.get_or_insert(now) > AWAITED_FOR;
        roll.is_called |= waited || (is_told && roll.waiting.is_empty());
        proofs.extend(backdated);
        self.sight(proofs, from_above);
        if has_changes {
            self.review_vouched();
        }
    }

    /// After each frame. Takes the proofs that came before the link was last confirmed.
    pub(crate) fn confirm_presence(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (from_above, Some(Exchange { roll, .. })) = (peer.is_upstream, peer.exchange.as_deref_mut()) else {
            return;
        };
        let Some(session) = self.endpoint.session(id).filter(|_| !roll.waiting.is_empty()) else { return };
        let confirmed = roll.waiting.extract_if(.., |proof| proof.came_at <= session.confirmed_at());
        let held = confirmed.filter(|proof| session.steady_since(self.now).is_some_and(|since| proof.at >= since));
        let proofs = held.map(|proof| (proof.at, proof.devices)).collect();
        self.sight(proofs, from_above);
    }

    /// The device has come under us, so its path to the nodes above us is no longer enough.
    pub(crate) fn drop_hearsay(&mut self, device: NodeId) {
        let (Presence { all, below, hearsay_until, .. }, device) = (&mut self.presence, IdSet::of(device.0));
        if all.oldest_of(&device).is_none_or(|at| Some(at) > *hearsay_until) {
            return;
        }
        *all = all.filtered(|devices| devices.minus(&device));
        match below.oldest_of(&device) {
            Some(at) => all.record(self.now, at, &device),
            None => _ = self.replica.drop_present(self.now, &device),
        }
    }

    fn sight(&mut self, proofs: Vec<(Time, IdSet)>, from_above: bool) {
        let (now, mut anyone_new) = (self.now, false);
        for (at, devices) in proofs.iter().filter(|(at, _)| now - at < PRESENT_FOR) {
            self.presence.all.record(now, *at, devices);
            if !from_above {
                self.presence.below.record(now, *at, devices);
            }
            anyone_new |= self.replica.add_present(devices);
        }
        if !anyone_new {
            return;
        }
        self.revisions.roster += 1;
        for peer in self.peers.values_mut().filter(|peer| !(peer.is_upstream && from_above)) {
            let by = if peer.is_upstream { now } else { now + PERIODS_DOWN.1 };
            peer.exchange.iter_mut().for_each(|exchange| exchange.roll.hurry(by));
            peer.wake_at = peer.wake_at.min(by);
        }
    }
}
