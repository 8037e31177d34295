//! A cancelled command is not swept while a device may still obey it. So its roll call goes on naming that device, and the
//! device gets the cancellation itself when it returns. Past the bound on guesses, the issuer keeps only a count for each radio.
//! That is on one disk, so it also marks the radio in the receipts of one command, which it keeps until the radio confirms.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{CommandId, Entry, IdSet, Receipts, SECOND, Time};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::disk::Row;
use crate::sync::Replicating;
use crate::sync::contacts::Contacts;

/// A radio that is lost never confirms. It can hold only the commands that stood when it was last heard, but where that is unknown
/// an issuer waits with no more than these. The sweep of any other still puts its cancellation in the inbox of a radio that returns.
const GUESSED_MAX: usize = 64;
/// A device can get a command for this long after the last time that it is known to have been heard.
const UNSEEN_CONTACT: Time = 120 * SECOND;

/// A radio that has been in contact for this long has had the sweeps that it missed.
const CATCHING_UP_TAKES: Time = 60 * SECOND;

#[derive(Default)]
pub struct Outstanding {
    /// On an issuer, the last time that each of its cancellations was found to be outstanding.
    last_at: BTreeMap<CommandId, Time>,
    /// Of the radios whose cancellations were swept unconfirmed.
    contacts: Contacts,
}

impl Outstanding {
    pub fn last_at(&self, id: CommandId) -> Option<Time> {
        self.last_at.get(&id).copied()
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    /// Nothing says when the device could last be reached, so this may go on for any number of commands.
    Guess,
    /// The command may have reached a device, or its team, shortly before they fell silent.
    InReach,
    Receipt,
}

impl Replicating<'_> {
    /// Before each sweep.
    pub(super) fn review_outstanding(&mut self) {
        if !self.is_device && self.replica.review_silences() {
            self.saver.mark(self.now, Row::Silences);
        }
        let rank = |(&id, entry): (&CommandId, &Entry)| {
            let is_evacuation = entry.body.as_ref()?.action.is_evacuation();
            let is_marked = !self.replica.in_arrears_on(id).is_empty();
            let evidence = self.may_be_obeyed(id, entry).or(is_marked.then_some(Evidence::Guess))?;
            Some(Reverse((is_marked, !entry.expired, is_evacuation, evidence, id)))
        };
        let cancelled = self.replica.own_commands().filter(|(_, entry)| entry.cancel.is_some());
        let ranked: BTreeSet<_> = cancelled.filter_map(rank).collect();
        let (shown, guessed): (Vec<_>, Vec<_>) =
            ranked.into_iter().partition(|Reverse((.., evidence, _))| *evidence != Evidence::Guess);
        let all = &mut self.state.orders.outstanding.last_at;
        let marked = guessed.iter().take_while(|Reverse((is_marked, ..))| *is_marked).count();
        let kept = shown.into_iter().chain(guessed.into_iter().take(GUESSED_MAX.max(marked)));
        all.extend(kept.map(|Reverse((.., id))| (id, self.now)));
        all.retain(|id, _| self.replica.commands().contains_key(id));
        self.save_when_settled();
    }

    fn save_when_settled(&mut self) {
        let saved = std::mem::take(&mut self.replica.notes.settled_at);
        for id in Vec::from_iter(self.replica.cancelled().filter(|id| id.issuer() == self.me)) {
            let before = saved.get(&id).copied();
            let at = before.or(self.replica.cancelled_at(id)).max(self.state.orders.outstanding.last_at(id));
            self.replica.notes.settled_at.extend(at.map(|at| (id, at)));
            if at != before {
                self.saver.mark(self.now, Row::Command(id));
            }
        }
    }

    /// For a command that is about to be swept. One that has an expiry has ended by then, wherever it is.
    fn left_unconfirmed(&self, id: CommandId) -> IdSet {
        let is_cancelled = |entry: &&Entry| entry.cancel.is_some() && entry.header.expires_s.is_none();
        let entry = self.replica.commands().get(&id).filter(is_cancelled);
        let entry = entry.filter(|entry| self.may_be_obeyed(id, entry).is_some());
        entry.map(|entry| self.yet_to_confirm(id, entry)).unwrap_or_default()
    }

    /// For a command that is due to be swept. It stays itself if no other that is kept awaits one of its radios.
    pub(super) fn mark_arrears(&mut self, id: CommandId) {
        let mut radios = self.left_unconfirmed(id);
        if radios.is_empty() {
            return;
        }
        radios = radios.minus(&self.replica.in_arrears());
        let kept = self.state.orders.outstanding.last_at.iter().filter(|&(_, &at)| at == self.now);
        for bearer in Vec::from_iter(kept.rev().map(|(&id, _)| id).chain([id])) {
            if radios.is_empty() {
                break;
            }
            let awaited = self.yet_to_confirm(bearer, &self.replica.commands()[&bearer]).intersection(&radios);
            self.merge_receipts(bearer, Receipts::IN_ARREARS, &awaited, None);
            self.state.orders.outstanding.last_at.insert(bearer, self.now);
            radios = radios.minus(&awaited);
        }
    }

    /// For a command that is about to be swept.
    pub(super) fn count_unconfirmed(&mut self, id: CommandId) {
        for radio in self.left_unconfirmed(id).iter().map(NodeId) {
            let count = self.replica.notes.unconfirmed.entry(radio).or_default();
            *count = count.saturating_add(1);
            self.saver.mark(self.now, Row::Unconfirmed(radio));
        }
    }

    /// At every tick. A count ends when its radio has caught up, or has been retired.
    pub(in crate::sync) fn review_unconfirmed(&mut self) {
        let awaited: IdSet = self.replica.notes.unconfirmed.keys().map(|radio| radio.0).collect();
        let caught_up =
            self.state.orders.outstanding.contacts.review(&awaited, CATCHING_UP_TAKES, self.replica, self.now);
        for radio in IdSet::union([
            caught_up,
            awaited.intersection(self.replica.amendments.retired()).minus(&self.replica.leaving()),
        ])
        .iter()
        {
            self.replica.notes.unconfirmed.remove(&NodeId(radio));
            self.saver.mark(self.now, Row::Unconfirmed(NodeId(radio)));
            self.changes.push_back(Change::Command);
        }
    }

    fn yet_to_confirm(&self, id: CommandId, entry: &Entry) -> IdSet {
        let replica = &self.replica;
        let rung = |rung| replica.receipts.get(&id).and_then(|all| all.rung(rung)).cloned().unwrap_or_default();
        let targets = IdSet::union(Receipts::MAY_HAVE.map(rung).into_iter().chain([replica.bound_by(id, entry)]));
        IdSet::union([replica.on_roster(&targets), targets.intersection(&replica.leaving())])
            .minus(&rung(Receipts::ENDED))
    }

    /// Why a target that has not confirmed the cancellation may have the command.
    fn may_be_obeyed(&self, id: CommandId, entry: &Entry) -> Option<Evidence> {
        let (replica, tree) = (&self.replica, &self.incident.tree);
        let rung = |rung| replica.receipts.get(&id).and_then(|all| all.rung(rung)).cloned().unwrap_or_default();
        let pending = self.yet_to_confirm(id, entry);
        if pending.meets(&rung(Receipts::APPLIED)) || pending.meets(&rung(Receipts::SHOWN)) {
            return Some(Evidence::Receipt);
        }
        let since = entry.issued.earliest().filter(|&at| at >= self.started_at).map(|at| at - UNSEEN_CONTACT);
        // Any command from before the start may have gone anywhere while this node was off. These had the chance before that.
        let were_near = replica.fell_silent_since(since.unwrap_or(entry.issued.time() - UNSEEN_CONTACT));
        // One that has been heard well after the cancellation may come and go all season.
        let until = replica.cancelled_at(id).map(|at| at + UNSEEN_CONTACT);
        let evidence = |device: NodeId| match replica.heard_at(device) {
            heard if replica.is_present(device) || heard > until => Some(Evidence::Guess),
            _ if since.is_none() && !were_near.contains(device.0) => Some(Evidence::Guess),
            heard => (heard >= since).then_some(Evidence::InReach),
        };
        // A team that got it may have passed it on after it was cut off.
        let crews = pending.iter().map(|device| replica.crew_of(NodeId(device)));
        let cut_off = crews.filter(|crew| !replica.reach().contains(crew.0));
        let teams: BTreeSet<NodeId> = cut_off.map(|crew| tree.team_of(crew)).collect();
        // Its radios may all have been off until then.
        let carriers = IdSet::union(teams.iter().map(|&team| tree.units_in(team))).intersection(&were_near);
        let heard_late = until.map(|at| replica.fell_silent_since(at)).unwrap_or_default();
        let of_crew = |crew| if heard_late.contains(crew) { Evidence::Guess } else { Evidence::InReach };
        let mates = teams.into_iter().map(|team| replica.placed_in(team));
        let devices = IdSet::union(mates.chain([pending]));
        devices.iter().map(NodeId).filter_map(evidence).chain(carriers.iter().map(of_crew)).max()
    }
}
