//! The open maydays, and which of each device's have been cleared. The clearings themselves are on disk.

mod locations;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use echelon_crdt::{
    Card, Clearing, EventId, Fix, IdSet, SECOND, Sample, Seal, Sighting, SourceId, Time, Witness, fingerprint,
};
use echelon_incident::{NodeId, RadioSignature};
use locations::Locations;
use serde::{Deserialize, Serialize};

use super::{Interest, Replica};
use crate::signing::seal_in;
use echelon_api::TEXT_BYTES_MAX;
use echelon_incident::Incident;

/// Memory has each caller's newest event, and this many others. The rest are read from the disk, as each may be a kilobyte.
const EVENTS_HELD_MAX: usize = 64;
/// Of a device's cleared maydays, this many are known without the disk.
const CLEARED_HELD_MAX: usize = 64;
/// A device with more maydays open than this has raised the alarm, and copies of the rest would only slow its backlog.
const FEW_MAYDAYS: usize = 8;
/// A mayday is a new alarm for this long, however many earlier ones no one has cleared.
const NEW_FOR: Time = 30 * SECOND;

#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    pub event: Sample,
    /// On a crew, and on the caller's team-mates.
    pub witness: Option<Witness>,
}

pub struct Open {
    /// Higher for one that this node learned of later.
    pub order: u64,
    pub at: Option<Time>,
    pub seal: Option<Seal>,
    pub source: Option<SourceId>,
    /// `None` once it is on disk alone.
    pub call: Option<Box<Call>>,
    /// The issuer of a notice with which release 0.2 cleared it. That release could take such a clearing back.
    pub maybe_cleared_by: Option<NodeId>,
    /// On a device that was given it in a huddle, its caller's signature. Without that no one would take it from there.
    pub proof: Option<Box<RadioSignature>>,
}

/// One device's cleared maydays.
#[derive(Default)]
pub struct Cleared {
    /// Of them all.
    pub digest: u64,
    pub count: u64,
    /// Each with the seal that its clearing is for, so that one which comes again is known for what it is without the disk.
    latest: VecDeque<(EventId, Option<Seal>)>,
    /// Whether the disk has more than `latest`.
    pub has_more: bool,
    /// Once it has, the digest of each share, so that a neighbour that lacks one clearing is not sent them all.
    shares: BTreeMap<u8, u64>,
}

impl Cleared {
    pub fn share_of(id: EventId) -> u8 {
        fingerprint(&id) as u8
    }

    /// What a comparison takes: one digest of a few clearings, or one for each share of many.
    pub fn digests(&self) -> impl Iterator<Item = (Option<u8>, u64)> + '_ {
        let shares = self.shares.iter().map(|(&share, &digest)| (Some(share), digest));
        (!self.has_more).then_some((None, self.digest)).into_iter().chain(shares)
    }

    pub fn latest(&self) -> impl Iterator<Item = EventId> + '_ {
        self.latest.iter().map(|&(id, _)| id)
    }

    fn add(&mut self, id: EventId, seal: Option<Seal>) {
        self.count += 1;
        self.digest = self.digest.wrapping_add(fingerprint(&id));
        if self.has_more || self.latest.len() == CLEARED_HELD_MAX {
            let uncounted = if std::mem::replace(&mut self.has_more, true) { 0 } else { CLEARED_HELD_MAX };
            for &id in self.latest.iter().map(|(id, _)| id).take(uncounted).chain([&id]) {
                let digest = self.shares.entry(Self::share_of(id)).or_default();
                *digest = digest.wrapping_add(fingerprint(&id));
            }
        }
        self.latest.truncate(CLEARED_HELD_MAX - 1);
        // Most callers have one, and a post keeps a whole season's.
        self.latest.reserve_exact(1);
        self.latest.push_front((id, seal));
    }

    fn take_back(&mut self, id: EventId) {
        self.count = self.count.saturating_sub(1);
        self.digest = self.digest.wrapping_sub(fingerprint(&id));
        self.shares.entry(Self::share_of(id)).and_modify(|digest| *digest = digest.wrapping_sub(fingerprint(&id)));
        self.shares.retain(|_, digest| *digest != 0);
        self.latest.retain(|&(other, _)| other != id);
    }
}

#[derive(Default)]
pub struct Maydays {
    open: BTreeMap<EventId, Open>,
    next_order: u64,
    locations: Locations,
    /// On a device, the newest card of each caller that it has had to drop.
    dropped_cards: BTreeMap<NodeId, Card>,
    cleared: BTreeMap<NodeId, Cleared>,
    /// The clearings that may not be on disk yet.
    unsaved: BTreeMap<EventId, Clearing>,
    /// Those of which only the disk can say whether they were cleared before, and it has failed to. Each is open, or
    /// else has the clearing that has come meanwhile.
    pub undecided: BTreeMap<EventId, Option<Clearing>>,
}

impl Maydays {
    pub fn open(&self) -> &BTreeMap<EventId, Open> {
        &self.open
    }

    pub fn next_order(&self) -> u64 {
        self.next_order
    }

    pub fn open_of(&self, device: NodeId) -> impl Iterator<Item = EventId> + '_ {
        self.open.range(EventId::all_of(device)).map(|(&id, _)| id)
    }

    /// The last that this node learned of.
    pub fn newest_of(&self, device: NodeId) -> Option<EventId> {
        self.open.range(EventId::all_of(device)).max_by_key(|(_, open)| open.order).map(|(&id, _)| id)
    }

    /// Whether it is one of many that its device has just raised, or an old one of many that are open.
    pub fn is_in_flood(&self, id: EventId, now: Time) -> bool {
        let is_new = |open: &Open| open.at.is_some_and(|at| now - at < NEW_FOR);
        let is_old = !self.open.get(&id).is_some_and(is_new);
        let others = self.open.range(EventId::all_of(id.device())).rev();
        others.filter(|(_, open)| is_old || is_new(open)).nth(FEW_MAYDAYS).is_some()
    }

    /// The devices that have any open.
    pub fn callers(&self) -> impl Iterator<Item = NodeId> + '_ {
        let first_from = |device| self.open.range(EventId::all_of(device).start()..).next().map(|(id, _)| id.device());
        std::iter::successors(first_from(NodeId::MIN), move |last| first_from(NodeId(last.0 + 1)))
    }

    /// For each device that has any.
    pub fn cleared(&self) -> &BTreeMap<NodeId, Cleared> {
        &self.cleared
    }

    /// `None` if only the disk can tell.
    pub fn is_cleared(&self, id: EventId) -> Option<bool> {
        let Some(cleared) = self.cleared.get(&id.device()) else { return Some(false) };
        let is_held = self.seal_of_clearing(id).is_some();
        let is_surely_open = self.open.contains_key(&id) && !self.undecided.contains_key(&id);
        (is_held || !cleared.has_more || is_surely_open).then_some(is_held)
    }

    /// `None` unless it is one of its device's latest clearings. A mayday of an earlier release has no seal.
    pub fn seal_of_clearing(&self, id: EventId) -> Option<Option<Seal>> {
        self.cleared.get(&id.device())?.latest.iter().find_map(|&(other, seal)| (other == id).then_some(seal))
    }

    /// Whether the device has any, open or cleared.
    pub fn has_any_of(&self, device: NodeId) -> bool {
        self.cleared.contains_key(&device) || self.open_of(device).next().is_some()
    }

    pub fn unsaved(&self) -> &BTreeMap<EventId, Clearing> {
        &self.unsaved
    }

    /// It must be neither open nor cleared.
    pub fn raise(&mut self, id: EventId, call: Call) {
        self.insert(id, self.next_order, call);
    }

    /// Returns whether it is open, and now has an age for the first time.
    pub fn date(&mut self, id: EventId, at: Option<Time>) -> bool {
        let Some(open) = self.open.get_mut(&id) else { return false };
        let is_first = open.at.is_none() && at.is_some();
        open.at = open.at.max(at);
        is_first
    }

    fn insert(&mut self, id: EventId, order: u64, call: Call) {
        self.next_order = self.next_order.max(order.saturating_add(1));
        let Sample { at, point, .. } = call.event;
        let source = call.event.source();
        self.open.insert(
            id,
            Open {
                order,
                at,
                source,
                seal: call.event.stamp().seal,
                call: Some(Box::new(call)),
                maybe_cleared_by: None,
                proof: None,
            },
        );
        // A source is at the point of its call until any other news of it comes.
        if let Some(fix) = source.and(point).map(|point| Fix { point, at }) {
            let (start, events) = (id.track.incarnation, u64::from(id.number.saturating_sub(1)));
            self.locate(Time::MAX, self.caller(id), Sighting { start, rank: 0, events, fix });
        }
    }

    /// Takes one from the disk.
    pub fn load(&mut self, id: EventId, order: u64, mut call: Call) {
        call.event.at = None;
        self.insert(id, order, call);
        if self.open.len().is_multiple_of(EVENTS_HELD_MAX) {
            self.page_out();
        }
    }

    /// Returns whether it is open, and had no such mark.
    pub fn note_old_notice(&mut self, id: EventId, issuer: NodeId) -> bool {
        let open = self.open.get_mut(&id).filter(|open| open.maybe_cleared_by.is_none());
        open.map(|open| open.maybe_cleared_by = Some(issuer)).is_some()
    }

    /// Returns whether it is open, and had none.
    pub fn note_proof(&mut self, id: EventId, proof: RadioSignature) -> bool {
        let open = self.open.get_mut(&id).filter(|open| open.proof.is_none());
        open.map(|open| open.proof = Some(Box::new(proof))).is_some()
    }

    /// The open ones that have their callers' signatures.
    pub fn proofs(&self) -> impl Iterator<Item = (EventId, &RadioSignature)> {
        self.open.iter().filter_map(|(&id, open)| Some((id, open.proof.as_deref()?)))
    }

    /// For one whose row is to be written again, and whose event may have been paged out.
    pub fn recall(&mut self, id: EventId, call: Call) {
        self.open.entry(id).and_modify(|open| open.call = Some(Box::new(call)));
    }

    /// Returns whether it was open.
    pub fn remove(&mut self, id: EventId) -> bool {
        let was_open = self.open.remove(&id).is_some();
        if self.open_of(id.device()).next().is_none() {
            self.locations.forget(id.device());
            self.dropped_cards.remove(&id.device());
        }
        was_open
    }

    /// Once for each cleared mayday.
    pub fn count_cleared(&mut self, id: EventId, clearing: &Clearing) {
        self.cleared.entry(id.device()).or_default().add(id, seal_in(id.device(), clearing));
    }

    /// Takes the first clearing of a mayday.
    pub fn add_clearing(&mut self, id: EventId, clearing: Clearing) {
        self.count_cleared(id, &clearing);
        self.unsaved.insert(id, clearing);
    }

    /// Forgets a clearing that has turned out to be for another seal than its mayday's.
    pub fn void_clearing(&mut self, id: EventId) {
        self.unsaved.remove(&id);
        self.cleared.entry(id.device()).and_modify(|cleared| cleared.take_back(id));
        self.cleared.retain(|_, cleared| cleared.count > 0);
    }

    /// Whether it is open, with another seal than this clearing is for.
    pub fn is_open_despite(&self, id: EventId, clearing: &Clearing) -> bool {
        self.open.get(&id).is_some_and(|open| open.seal != seal_in(id.device(), clearing))
    }

    /// The device's open maydays that have this seal. They are tries of one call.
    pub fn sealed_with(&self, device: NodeId, seal: Option<Seal>) -> impl Iterator<Item = (EventId, &Open)> {
        let open = seal.into_iter().flat_map(move |_| self.open.range(EventId::all_of(device)));
        open.filter(move |(_, open)| open.seal == seal).map(|(&id, open)| (id, open))
    }

    /// All of it must have been saved.
    pub fn page_out(&mut self) {
        self.unsaved.clear();
        let newest: BTreeSet<EventId> = self.callers().filter_map(|device| self.newest_of(device)).collect();
        let others = self.open.iter_mut().filter(|(id, open)| open.call.is_some() && !newest.contains(id));
        others.skip(EVENTS_HELD_MAX).for_each(|(_, open)| open.call = None);
    }
}

impl Replica {
    /// A device is believed only about itself.
    pub fn speaks_for(&self, device: NodeId) -> bool {
        !self.is_of_device() || device == self.me
    }

    /// A device's roster follows its crew's, which may have lost a move. That must not take a mayday off its list.
    pub fn drop_card(&mut self, device: NodeId) {
        if self.maydays.open_of(device).next().is_some() && self.dropped_crew(device).is_none() {
            self.maydays.dropped_cards.insert(device, self.card(device));
        }
        self.replace_card(device, None);
    }

    /// Where a caller was by a card that has been dropped, until one as new has come.
    pub fn dropped_crew(&self, device: NodeId) -> Option<NodeId> {
        self.dropped_card(device).map(|card| card.crew.value)
    }

    fn dropped_card(&self, device: NodeId) -> Option<&Card> {
        // A radio that has been retired can confirm no move, and stays where the units have it.
        let may_answer = || !self.amendments.retired().contains(device.0);
        self.maydays.dropped_cards.get(&device).filter(|card| card.crew > self.card(device).crew && may_answer())
    }

    /// Such a card, if it puts the caller in this device's strike team.
    pub fn lost_move(&self, device: NodeId) -> Option<&Card> {
        self.dropped_card(device).filter(|card| !self.has_left_team_of(card.crew.value))
    }
}

impl Interest {
    /// A device's maydays are held with its events, throughout its strike team, on the way to a radio that replaces it, and by
    /// whoever would otherwise show it as safe.
    pub fn wants_maydays_of(&self, replica: &Replica, device: NodeId) -> bool {
        self.keeps_events_of(replica, device)
            || self.holds_commands_of(replica.tree(), replica.crew_of(device))
            || self.serves(replica.amendments.current_radio(device))
            || self.counts_as_out(replica, device)
            || !self.keeps_for_ic(replica, &IdSet::of(device.0)).is_empty()
    }
}

pub fn is_sound_clearing(incident: &Incident, id: EventId, clearing: &Clearing) -> bool {
    id.fits(&incident.tree)
        && clearing.by_unit().is_none_or(|(unit, text)| incident.tree.is_unit(unit) && text.len() <= TEXT_BYTES_MAX)
}
