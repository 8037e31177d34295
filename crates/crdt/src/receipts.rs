//! A command's roll call, as sets of devices that only grow.

use std::ops::Range;
use std::sync::Arc;

use echelon_incident::{NodeId, Topology};
use serde::{Deserialize, Serialize};

use crate::{Account, AccountId, Entry, IdSet, Join, Said, fingerprint};

/// Each set is a rung. Rung 0 is "applied", and the next two are first answers. Earlier releases went on up a ladder, whose odd
/// rungs are "accepted" and even ones "unable". A device's highest counts, unless it has [`Said`] more. The other rungs follow the ladder.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipts(Vec<(u8, IdSet)>, Vec<(NodeId, Said)>, Box<[Arc<Account>]>);

impl From<Vec<IdSet>> for Receipts {
    fn from(all: Vec<IdSet>) -> Self {
        Self((0..Self::RUNGS).zip(all).filter(|(_, devices)| !devices.is_empty()).collect(), Vec::new(), Box::default())
    }
}

impl From<Receipts> for Vec<IdSet> {
    fn from(receipts: Receipts) -> Self {
        let mut all = Self::new();
        for (rung, devices) in receipts.0 {
            all.resize(rung.into(), IdSet::default());
            all.push(devices);
        }
        all
    }
}

impl Receipts {
    pub const APPLIED: u8 = 0;
    pub const ACCEPTED: u8 = 1;
    /// One past the last answer.
    pub const LADDER: u8 = 32;
    /// Those whom the issuer has listed as targets. It alone adds to this, so nodes agree on who has left.
    pub const LISTED: u8 = 32;
    /// Those who have saved the command's cancellation.
    pub const ENDED: u8 = 33;
    /// Those who have found a reassignment to be earlier than what decided their crew.
    pub const OVERRULED: u8 = 34;
    /// Those who have obeyed a reassignment, or have been in its crew with it in their inbox.
    pub const MOVED: u8 = 35;
    /// The same rung of an order to an area: those whose holders have shown it on an earlier radio, so that no fix spares them.
    pub const UNSPARED: u8 = Self::MOVED;
    /// Those who are proved to have joined the target, or been enrolled, after the expiry. The issuer or `ic` adds to this.
    pub const LATE: u8 = 36;
    /// Those who have shown the command while their disk failed. That confirms nothing, but they are owed news of a cancellation.
    pub const SHOWN: u8 = 37;
    /// Those who could not tell whether an earlier release's reassignment moves them. They owe an outcome, though it asks for none.
    pub const DOUBTED: u8 = 38;
    /// Those whom the issuer would list, but that it has no proof that they were in the target while the command stood. It may
    /// yet list them, and they may be found late.
    pub const MAYBE: u8 = 39;
    /// The crews that have had the command, and whose newcomers' cards have come ahead.
    pub const CREWS: u8 = 40;
    /// The same for its cancellation.
    pub const CREWS_ENDED: u8 = 41;
    /// Those whom an earlier release enrolled, with no record of whether the command had expired by then.
    pub const UNDATED: u8 = 42;
    /// Those who had yet to confirm another cancellation of this issuer's when that was swept. This command stays for them.
    pub const IN_ARREARS: u8 = 43;
    /// Those who have found themselves outside an order's area. That ends when they show the order.
    pub const OUTSIDE: u8 = 44;
    /// Those who were still outside it when they saw it expire, or when a post released them.
    pub const STAYED_OUTSIDE: u8 = 45;
    /// Those whom an order binds wherever they are, beside the radios of the departures that it follows. A radio that it has
    /// followed adds itself as it confirms it, so the order goes on standing there.
    pub const CARRIED_OFF: u8 = 46;
    /// Those who were in a reassignment's target when it was given, unknown to its issuer. It does not move them.
    pub const LEFT_BEHIND: u8 = 47;
    /// The same rung of an evacuation: retired radios that left with a serving crew, and that a post knows to have gone home since.
    pub const WENT_HOME: u8 = Self::LEFT_BEHIND;
    /// Those whom an issuer on an old disk had named, and whose cards then took them out before their crews were heard.
    pub const POSSIBLE: u8 = 48;
    /// Those of them that it has since found not to have come back. Also those whom a post enrolled after a reassignment.
    pub const RULED_OUT: u8 = 49;
    /// The crews that an earlier release found to have been moved out of an evacuation before they had answered it.
    pub const CREWS_ASKED: u8 = 50;
    /// The [marks](Self::mark_of) of the departures that are proved to be earlier than an evacuation which does not name them.
    pub const EARLIER_DEPARTURES: u8 = 51;
    /// The same rung has the marks of what a post has found in cards that the issuer is not sent.
    pub const FINDINGS: u8 = Self::EARLIER_DEPARTURES;
    /// Those who have said "safe", knowing of no setback. Any later answer of theirs counts in its place.
    pub const SAFE: u8 = 52;
    pub const RUNGS: u8 = 53;
    /// No node has such an id.
    const MARKS: Range<u32> = 1 << 31..u32::MAX;
    /// The issuer's lists.
    pub const LISTS: [u8; 2] = [Self::LISTED, Self::MAYBE];
    /// The holder of a radio on one of these has seen the command.
    pub const HAVE_SHOWN: [u8; 2] = [Self::APPLIED, Self::SHOWN];
    /// Whoever is on one of these may have the command.
    pub const MAY_HAVE: [u8; 5] = [Self::APPLIED, Self::LISTED, Self::MAYBE, Self::SHOWN, Self::CARRIED_OFF];
    /// These are matters of the call sign, so a new radio inherits them.
    pub const INHERITED: [u8; 3] = [Self::OVERRULED, Self::MOVED, Self::CARRIED_OFF];

    /// A number that stands for a departure or a finding in a set.
    pub fn mark_of(fact: impl Serialize) -> u32 {
        Self::MARKS.start + (fingerprint(&fact) % Self::MARKS.len() as u64) as u32
    }

    pub fn is_of_devices(rung: u8) -> bool {
        rung < Self::RUNGS && rung != Self::EARLIER_DEPARTURES && !Self::is_of_crews(rung)
    }

    pub fn is_of_crews(rung: u8) -> bool {
        matches!(rung, Self::CREWS | Self::CREWS_ENDED | Self::CREWS_ASKED)
    }

    /// Whether all of these are of the kind that the rung holds.
    pub fn fits(tree: &Topology, rung: u8, nodes: &IdSet) -> bool {
        match rung {
            Self::EARLIER_DEPARTURES => nodes.is_within(Self::MARKS),
            _ if Self::is_of_crews(rung) => tree.are_units(nodes),
            _ => Self::is_of_devices(rung) && tree.are_devices(nodes),
        }
    }

    /// Where a crew gives its final answer to a command.
    pub fn crews_rung(entry: &Entry) -> u8 {
        if entry.cancel.is_some() { Self::CREWS_ENDED } else { Self::CREWS }
    }

    pub fn rung(&self, rung: u8) -> Option<&IdSet> {
        self.rungs().find_map(|(other, devices)| (other == rung).then_some(devices))
    }

    pub fn has(&self, rung: u8, device: NodeId) -> bool {
        self.rung(rung).is_some_and(|devices| devices.contains(device.0))
    }

    /// Those that are not empty, from the lowest.
    pub fn rungs(&self) -> impl DoubleEndedIterator<Item = (u8, &IdSet)> {
        self.0.iter().map(|(rung, devices)| (*rung, devices))
    }

    /// "Applied", and the answers.
    pub fn ladder(&self) -> impl DoubleEndedIterator<Item = (u8, &IdSet)> {
        self.rungs().filter(|&(rung, _)| rung < Self::LADDER)
    }

    pub fn highest(&self, device: NodeId) -> Option<u8> {
        self.ladder().rev().find_map(|(rung, devices)| devices.contains(device.0).then_some(rung))
    }

    pub fn said(&self, device: NodeId) -> Option<&Said> {
        self.1.binary_search_by_key(&device, |&(other, _)| other).ok().map(|place| &self.1[place].1)
    }

    /// On a device, this has its own first answer too.
    pub fn all_said(&self) -> &[(NodeId, Said)] {
        &self.1
    }

    /// The answers that are replicated apart from the rungs.
    pub fn later_answers(&self) -> impl Iterator<Item = (NodeId, &Said)> {
        self.1.iter().filter(|(_, said)| !said.is_first()).map(|(device, said)| (*device, said))
    }

    /// Takes the place of whatever the device had said.
    pub fn record(&mut self, device: NodeId, said: Said) {
        let said = said.knowing(&Default::default());
        match self.1.binary_search_by_key(&device, |&(other, _)| other) {
            Ok(place) => self.1[place].1 = said,
            Err(place) => {
                self.1.reserve_exact(if self.1.len() < self.1.capacity() { 0 } else { 1 + self.1.len() / 8 });
                self.1.insert(place, (device, said));
            }
        }
    }

    /// Returns whether it is news.
    pub fn hear(&mut self, device: NodeId, said: &Said) -> bool {
        let joined = self.said(device).unwrap_or(said).joined(said);
        let is_news = Some(&joined) != self.said(device);
        if is_news {
            self.record(device, joined);
        }
        is_news
    }

    /// With the removals, by id.
    pub fn accounts(&self) -> &[Arc<Account>] {
        &self.2
    }

    pub fn account(&self, id: AccountId) -> Option<&Arc<Account>> {
        self.2.binary_search_by_key(&id, |account| account.id()).ok().map(|place| &self.2[place])
    }

    /// Returns whether it is news.
    pub fn add_account(&mut self, account: &Arc<Account>) -> bool {
        let Err(place) = self.2.binary_search_by_key(&account.id(), |account| account.id()) else { return false };
        self.2 = [&self.2[..place], std::slice::from_ref(account), &self.2[place..]].concat().into();
        true
    }

    /// Whether any of these devices may have the command, and so must hear of its cancellation.
    pub fn concerns(&self, devices: &IdSet) -> bool {
        Self::MAY_HAVE.iter().filter_map(|&rung| self.rung(rung)).any(|all| all.meets(devices))
    }

    /// Returns the devices that are new on that rung.
    pub fn add(&mut self, rung: u8, devices: &IdSet) -> IdSet {
        match self.0.binary_search_by_key(&rung, |&(rung, _)| rung) {
            Ok(place) => {
                let new = devices.minus(&self.0[place].1);
                self.0[place].1.join(&new);
                new
            }
            Err(_) if devices.is_empty() => IdSet::default(),
            Err(place) => {
                self.0.reserve_exact(1);
                self.0.insert(place, (rung, devices.clone()));
                devices.clone()
            }
        }
    }
}

impl Join for Receipts {
    fn join(&mut self, other: &Self) -> bool {
        let has_heard = other.later_answers().fold(false, |grew, (device, said)| self.hear(device, said) | grew);
        let has_heard = other.accounts().iter().fold(has_heard, |grew, account| self.add_account(account) | grew);
        other.rungs().fold(has_heard, |grew, (rung, devices)| !self.add(rung, devices).is_empty() | grew)
    }
}
