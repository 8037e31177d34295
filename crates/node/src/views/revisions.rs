//! Counts the changes to each part of the node's picture, so that whatever changes a reply wakes those who wait for it.

use echelon_api::Revisions;
use echelon_crdt::{Receipts, SECOND, Time, fingerprint};
use echelon_incident::NodeId;

use super::Sources;
use crate::change::Change;
use crate::peer::Peer;

#[derive(Default)]
pub(super) struct Revising {
    pub counts: Revisions,
    /// Digests, as of the last review, of the units in reach and of what is known of those who have called mayday or could.
    reach: u64,
    callers: u64,
    /// Of the links, their roles and the doubts of channels. These change with time alone.
    links: u64,
    /// Of who is reached through whom, this node too.
    vias: u64,
    cannot_save: bool,
    /// Of a leader's requests.
    requests: u64,
    /// Of the evacuations that a device keeps out of its inbox.
    withheld: u64,
    alerts: Option<u64>,
    /// Of those who may have gone into an area unheard, and of whether this device can tell that it is outside one.
    outsiders: u64,
    review_at: Time,
}

impl Revising {
    /// Raises the revision of each view that the change may show in.
    pub fn note(&mut self, change: &Change) {
        let Revisions { status, roster, readings, commands, roll_calls, events, inbox, maydays, messages, .. } =
            &mut self.counts;
        let changed: &mut [&mut u64] = match *change {
            Change::Link | Change::Clashes | Change::Upstream(_) | Change::Side(_) => &mut [status],
            Change::Card | Change::Presence => &mut [roster, roll_calls, maydays],
            Change::Duty => &mut [status, roll_calls],
            Change::Messages => &mut [messages],
            Change::Readings => &mut [readings],
            // A team-mate's mayday is no event of a device's, and a client that knows no `maydays` part goes by `commands`.
            Change::Maydays => &mut [events, commands, roll_calls, maydays],
            Change::DiskRefused { has_criticals: true } => &mut [events, maydays],
            Change::Receipts { rung: Receipts::OVERRULED } => &mut [commands, roll_calls],
            Change::Vouched => &mut [status, commands, roll_calls],
            Change::Departure(_) | Change::RetirementSaved => {
                &mut [status, roster, commands, roll_calls, maydays, messages]
            }
            Change::Receipts { .. } => &mut [roll_calls],
            Change::Placed(_) => &mut [roster, readings, commands, roll_calls, maydays, messages],
            Change::Command | Change::Swept(..) => &mut [commands, roll_calls, maydays],
            Change::NameWaitEnded => &mut [events, commands, maydays],
            Change::Heard | Change::Ready | Change::OwnMove { .. } => {
                &mut [status, roster, readings, commands, roll_calls, maydays, messages]
            }
            Change::Amendment(_) | Change::Tree(_) => {
                &mut [status, roster, readings, commands, roll_calls, events, maydays, messages]
            }
            Change::Saved { inbox: lines, events: logged } => {
                (*inbox, *events) = (*inbox + lines, *events + logged);
                // A device's tallies are of what has entered its inbox.
                *commands += lines;
                return;
            }
            _ => return,
        };
        changed.iter_mut().for_each(|revision| **revision += 1);
    }

    /// It is not left to the next review, as its holder must not wait for that.
    fn review_alerts(&mut self, sources: &Sources) {
        let alerts = sources.digest_of_alerts();
        let has_changed = u64::from(std::mem::replace(&mut self.alerts, alerts) != alerts);
        (self.counts.inbox, self.counts.commands) =
            (self.counts.inbox + has_changed, self.counts.commands + has_changed);
    }

    pub fn review_if_due(&mut self, sources: &Sources) {
        self.review_alerts(sources);
        if sources.now >= self.review_at {
            self.review_at = sources.now + SECOND / 2;
            self.review(sources);
        }
    }

    /// Looks for what no change names. Readings change all the time, but seldom a caller's position.
    pub fn review(&mut self, sources: &Sources) {
        let replica = sources.replica;
        let reach = sources.horizon();
        let points = replica.maydays.callers().map(|caller| replica.location(caller).map(|at| at.fix.point));
        let own_cleared = replica.maydays.cleared().get(&sources.me).map(|cleared| cleared.digest);
        let callers = fingerprint(&(
            Vec::from_iter(points),
            replica.maydays.undecided.len(),
            sources.presence.vouched(),
            own_cleared,
        ));
        let has_new_reach = std::mem::replace(&mut self.reach, reach) != reach;
        let has_moved = std::mem::replace(&mut self.callers, callers) != callers;
        let confirmed_at = |id| sources.endpoint.session(id).filter(|it| it.has_heard()).map(|it| it.confirmed_at());
        let link =
            |(&id, peer): (&NodeId, &Peer)| (id, replica.parent_of(id), peer.is_up(sources.now, confirmed_at(id)));
        let channels = Vec::from_iter(sources.doubts_of_channels().map(|doubt| doubt.text));
        let links = fingerprint(&(Vec::from_iter(sources.peers.iter().map(link)), channels));
        self.counts.status += u64::from(std::mem::replace(&mut self.links, links) != links);
        let vias = (sources.peers.vias(sources.now), sources.peers.own_via(replica, sources.me));
        let vias = if vias == Default::default() { 0 } else { fingerprint(&vias) };
        let has_new_vias = u64::from(std::mem::replace(&mut self.vias, vias) != vias);
        (self.counts.status, self.counts.roll_calls) =
            (self.counts.status + has_new_vias, self.counts.roll_calls + has_new_vias);
        let requests = sources.asking.revision;
        self.counts.status += u64::from(std::mem::replace(&mut self.requests, requests) != requests);
        let cannot_save = sources.saver.cannot_save;
        self.counts.status += u64::from(std::mem::replace(&mut self.cannot_save, cannot_save) != cannot_save);
        let withheld = sources.withheld_evacuations().map(|(id, ..)| fingerprint(&id)).fold(0, u64::wrapping_add);
        self.counts.status += u64::from(std::mem::replace(&mut self.withheld, withheld) != withheld);
        if replica.orders_to_areas().next().is_some() {
            let standing = replica.orders_to_areas().filter(|(_, entry, _)| replica.takes_first_word(entry)).count();
            let outsiders =
                fingerprint(&(replica.doubted_outsiders(), standing, sources.own.has_recent_fix(sources.now)));
            let has_changed = std::mem::replace(&mut self.outsiders, outsiders) != outsiders;
            self.counts.roll_calls += u64::from(has_changed);
            self.counts.commands += u64::from(has_changed && sources.is_device);
        }
        self.counts.maydays += u64::from(has_moved);
        let Revisions { status, roster, commands, roll_calls, maydays, messages, .. } = &mut self.counts;
        for revision in [status, roster, commands, roll_calls, maydays, messages] {
            *revision += u64::from(has_new_reach);
        }
    }
}
