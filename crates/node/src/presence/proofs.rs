//! Which of a neighbour's proofs hold for this node too.

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::NodeId;

use super::{Presence, Report, VOUCHES_FOR};
use crate::Node;
use crate::peer::Exchange;

/// How long a new neighbour's reports may be too old to use before the picture is given without them.
const AWAITED_FOR: Time = 15 * SECOND;
/// A proof is seldom older than this unless its device has lost its path.
const LIVELY_WITHIN: Time = 10 * SECOND;
/// The most proofs that wait on one link. Later reports make up for those that are dropped.
const WAITING_MAX: usize = 16;

/// A proof that counts once the link has been confirmed after it came.
struct Waiting {
    came_at: Time,
    at: Time,
    devices: IdSet,
}

/// What a link keeps to judge the proofs that fall near a gap in its confirmations.
#[derive(Default)]
pub struct Doubts {
    waiting: Vec<Waiting>,
    /// Those of whom the peer had fresh proof at the end of the link's last steady spell, and in this one, and when.
    lively: [(Time, IdSet); 2],
}

impl Doubts {
    fn note_lively(&mut self, steady_since: Time, confirmed_at: Time, proofs: &[(Time, IdSet)]) {
        let fresh = proofs.iter().filter(|(at, _)| at + LIVELY_WITHIN > confirmed_at);
        let lively = IdSet::union(fresh.map(|(_, devices)| devices));
        let last = std::mem::replace(&mut self.lively[1], (confirmed_at.max(steady_since), lively));
        if last.0 < steady_since {
            self.lively[0] = last;
        }
    }
}

impl Node {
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
            roll.doubts.note_lively(since, confirmed_at, &proofs);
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
            let is_long_wait = !holds(*at) || session.is_weak();
            if let Some(worked) = session.last_worked(*at).filter(|_| is_long_wait && !doubtful.is_empty()) {
                let there = match &roll.doubts.lively[0] {
                    _ if steady_since <= Some(worked) => self.presence.all.since(worked - blind_spot),
                    (until, lively) if until + LIVELY_WITHIN > worked => lively.clone(),
                    _ => IdSet::default(),
                };
                backdated.push((worked, doubtful.intersection(&there)));
            }
            if holds(*at) && !doubtful.is_empty() && roll.doubts.waiting.len() < WAITING_MAX {
                roll.doubts.waiting.push(Waiting { came_at: now, at: *at, devices: doubtful });
            }
        }
        let waited = now - *roll.first_heard_at.get_or_insert(now) > AWAITED_FOR;
        roll.is_called |= waited || (is_told && roll.doubts.waiting.is_empty());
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
        let Some(session) = self.endpoint.session(id).filter(|_| !roll.doubts.waiting.is_empty()) else { return };
        let confirmed = roll.doubts.waiting.extract_if(.., |proof| proof.came_at <= session.confirmed_at());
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
}
