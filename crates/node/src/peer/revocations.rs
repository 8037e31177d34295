//! What the two units of a link know of each other's revocations. While no radio has been revoked, there is none of this.

use std::collections::VecDeque;

use echelon_crdt::{CommandId, IdSet, Time};

use super::{Class, Exchange};
use crate::replica::Replica;
use crate::wire::{RadioList, RadiosDigest, Remark, Revocations};

/// A sender's lists differ only while revocations are on their way to it.
const LISTS_MAX: usize = 4;

#[derive(Default)]
pub struct RevocationsOnLink {
    ours: Revocations,
    /// With the serial of its remark, as frames can pass each other.
    theirs: (u32, Revocations),
    /// The radios whose revocations both ends have been found to hold.
    common: IdSet,
    /// The long lists that the peer has sent, the latest first.
    lists: VecDeque<(RadiosDigest, IdSet)>,
}

impl Exchange {
    /// What a copy of this order must list: the radios that we know or have been told to be revoked, and that the peer may not.
    pub fn list_for(&self, replica: &Replica, id: CommandId) -> Option<RadioList> {
        let (shut_out, told) = (replica.amendments.shut_out(), replica.amendments.bars.on(id));
        if (shut_out.is_empty() && told.is_none()) || replica.is_of_device() || replica.tree().is_device(self.peer) {
            return None;
        }
        let (all, link) = (IdSet::union([shut_out].into_iter().chain(told)), self.revocations.as_deref());
        let Revocations { held, last_list, .. } = link.map(|link| link.theirs.1).unwrap_or_default();
        let unknown = link.map(|link| all.minus(&link.common));
        let radios: IdSet = unknown.as_ref().unwrap_or(&all).runs().take(RadioList::RUNS_MAX).collect();
        if radios.is_empty() || held == RadiosDigest::from(&all) {
            return None;
        }
        let is_had = last_list == RadiosDigest::from(&radios);
        Some(if is_had { RadioList::Again(last_list) } else { RadioList::of(&radios) })
    }

    /// The radios of a list that the peer has sent. If we have dropped the one that it means, the later ones stand for that.
    pub fn read_list(&mut self, list: RadioList) -> IdSet {
        let lists = &mut self.revocations.get_or_insert_default().lists;
        match list {
            RadioList::Whole(dense) => {
                let radios = dense.expand().unwrap_or_default();
                if RadioList::is_long(&radios) {
                    let digest = RadiosDigest::from(&radios);
                    lists.retain(|&(other, _)| other != digest);
                    lists.truncate(LISTS_MAX - 1);
                    lists.push_front((digest, radios.clone()));
                }
                radios
            }
            RadioList::Again(digest) => match lists.iter().find(|&&(other, _)| other == digest) {
                Some((_, radios)) => radios.clone(),
                None => IdSet::union(lists.iter().map(|(_, radios)| radios)),
            },
        }
    }

    pub fn hear_revocations(&mut self, serial: u32, theirs: Revocations) {
        let link = self.revocations.get_or_insert_default();
        if serial >= link.theirs.0 {
            link.theirs = (serial, theirs);
        }
    }

    /// Whether the peer holds just these revocations, and waits for no others.
    pub fn has_only_revocations(&self, held: RadiosDigest) -> bool {
        let theirs = self.revocations.as_ref().map(|link| link.theirs.1).unwrap_or_default();
        theirs.held == held && !theirs.awaits_more
    }

    /// Tells the peer what has changed, once it has the last report. `held` is the digest of `shut_out`. Returns whether that is queued.
    pub fn tell_revocations(&mut self, now: Time, shut_out: &IdSet, held: RadiosDigest, awaits_more: bool) -> bool {
        if shut_out.is_empty() && !awaits_more && self.revocations.is_none() {
            return false;
        }
        let link = self.revocations.get_or_insert_default();
        if link.theirs.1.held == held && link.common != *shut_out {
            link.common = shut_out.clone();
        }
        let last_list = link.lists.front().map(|&(digest, _)| digest).unwrap_or_default();
        let ours = Revocations { held, awaits_more, last_list };
        let is_due = ours != link.ours && self.outbox.count_remarks(|it| matches!(it, Remark::Revocations(_))) == 0;
        if is_due {
            link.ours = ours;
            self.outbox.post(now, Class::Roster, Remark::Revocations(ours));
        }
        is_due
    }
}
