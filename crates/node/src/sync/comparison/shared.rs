//! The records that both ends of a link should hold, laid out on a line so that ranges of them can be compared.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::Range;

use echelon_crdt::{CommandId, Entry, EventId, IdSet, MessageId, Receipts, StreamId, fingerprint};
use echelon_incident::{AmendmentId, NodeId, Topology};

pub use crate::peer::comparison::Record;
use crate::peer::{Key, Part};
use crate::replica::{Filed, Interest, Nearness, Replica, hash_of_latest};
use crate::sync::maydays::ages::block_of;
use crate::sync::orders::dates::lacks_date;
use crate::sync::roll_calls::key_of_answer;
use crate::telemetry::Carriage;
use crate::wire::Section;

/// Room for a device's card, and for the ages that it lacks.
const OTHER_RECORDS: usize = 4;
/// With more, counting them for each probe would cost more than the list.
const FEW_COMMANDS: usize = 1_000;
const ISSUER_SHIFT: u32 = 42;
/// The ids that are kept for later units are many, so each has less room.
const LATER_ISSUER_SHIFT: u32 = 40;
/// Past all else.
const TREE: u64 = 0xffff << 48;
/// Past every card.
const AMENDMENTS: u64 = 1 << 32;
/// Past every amendment.
const MAYDAYS: u64 = 1 << 62;
/// From a mayday's place to that of its age. The ages lie together, as a restart changes them all.
const UNDATED_MAYDAYS: u64 = 1 << 62;
/// Past every amendment.
const ENDED_BODIES: u64 = 1 << 61;
/// Past every amendment, and before those.
const MESSAGES: u64 = 1 << 60;
/// Past every amendment, and before the messages.
const DETAILS: u64 = 1 << 59;
/// Past every command.
const UNDATED: u64 = 1 << 62;
const OWN_RECORDS: u64 = 1 << 63;
/// The digest of a device's records once a node takes no more of them. Two such nodes then agree, whichever each has.
const FULL: u64 = 1;

/// What is left of a command's places, past its rungs.
const ANSWER_PARTS: Range<u8> = 4 + Receipts::RUNGS..64;

fn command_place(tree: &Topology, id: CommandId, part: u8) -> u64 {
    let (epoch, number) = (u64::from(id.stream.epoch) & 0xfff, u64::from(id.number) & 0xff_ffff);
    let within = epoch << 30 | number << 6 | u64::from(part);
    match id.issuer().0.checked_sub(tree.deputy_id().0) {
        None => u64::from(id.issuer().0) << ISSUER_SHIFT | within,
        Some(later) => {
            past_founders(tree) + (u64::from(later) << LATER_ISSUER_SHIFT) + within % (1 << LATER_ISSUER_SHIFT)
        }
    }
}

fn past_founders(tree: &Topology) -> u64 {
    u64::from(tree.first_units()) << ISSUER_SHIFT
}

fn issuer_at(tree: &Topology, place: u64) -> NodeId {
    NodeId(match place.checked_sub(past_founders(tree)) {
        None => (place >> ISSUER_SHIFT) as u32,
        Some(later) => tree.deputy_id().0 + (later >> LATER_ISSUER_SHIFT) as u32,
    })
}

struct Listing<'a> {
    replica: &'a Replica,
    interest: &'a Interest,
    link: Option<Carriage<'a>>,
    places: Range<u64>,
    records: Vec<Record>,
}

/// Sorted by place. Without a `link`, no track has been carried. The radios that have gone home are part of a unit's history.
pub fn shared(
    replica: &Replica,
    interest: &Interest,
    link: Option<Carriage>,
    section: Section,
    places: Range<u64>,
) -> Vec<Record> {
    let (gone, mut records) = (interest.gone(replica), list(replica, interest, link, section, places.clone()));
    let has_gone = |record: &Record| match record.key {
        Key::Amendment(id) => gone.has_amendment(replica, id),
        Key::Card(radio) => gone.has_radio(radio),
        _ => false,
    };
    if gone.has_radios() && section != Section::History {
        records.retain(|record| !has_gone(record));
    } else if gone.has_radios() && !interest.is_device() {
        records.extend(list(replica, interest, link, Section::Roster, places).into_iter().filter(has_gone));
        records.sort_by_key(|record| record.place);
    }
    records
}

fn list(
    replica: &Replica,
    interest: &Interest,
    link: Option<Carriage>,
    section: Section,
    places: Range<u64>,
) -> Vec<Record> {
    let mut listing = Listing { replica, interest, link, places, records: Vec::new() };
    match section {
        Section::Orders => {
            // A small node shares nearly all that it holds, and a list that doubles as it grows would set its peak of memory.
            // A part of the section is listed while many probes are out, and needs far less.
            if replica.commands().len() <= FEW_COMMANDS && listing.places == (0..u64::MAX) {
                let rungs: usize = replica.receipts.values().map(|receipts| receipts.rungs().count()).sum();
                listing
                    .records
                    .reserve_exact(replica.commands().len() + rungs + replica.sweeps().len() + OTHER_RECORDS);
            }
            listing.commands();
            listing.undated();
            listing.own_card();
        }
        Section::Roster => {
            listing.cards(section);
            listing.void_enrolments();
            listing.maydays();
        }
        Section::History => {
            listing.details();
            listing.messages();
            listing.ended_bodies();
            listing.tracks(true);
        }
        Section::Tracks => listing.tracks(false),
        Section::OtherTeams => listing.cards(section),
    }
    listing.amendments(section);
    listing.tree(section);
    listing.records.sort_by_key(|record| record.place);
    listing.records
}

impl Listing<'_> {
    /// `hash` is `None` for a record that is not shared.
    fn add(&mut self, place: u64, key: Key, hash: impl FnOnce() -> Option<u64>) {
        if self.places.contains(&place) {
            // This list is a small node's peak of memory, which would jump by a fifth each time that it doubled.
            if self.records.len() == self.records.capacity() {
                self.records.reserve_exact(16 + self.records.len() / 8);
            }
            self.records.extend(hash().map(|hash| Record { place, hash, key }));
        }
    }

    fn commands(&mut self) {
        let Self { replica, interest, .. } = *self;
        let issuer = |place: u64| CommandId::all_of(issuer_at(replica.tree(), place));
        let ids = *issuer(self.places.start).start()..=*issuer(self.places.end).end();
        // At `ic`, nineteen commands in twenty are of other divisions.
        let asked = ids.start().issuer().0..ids.end().issuer().0.saturating_add(1);
        let near = interest.issuers(replica.tree()).intersection(&asked.into());
        // The cancellation or expiry of a command from elsewhere must follow a device that has come from there.
        let has_come = |receipts: &Receipts| {
            receipts.rungs().any(|(rung, all)| match rung {
                Receipts::EARLIER_DEPARTURES => !interest.share_of_departures(replica, all).is_empty(),
                _ => interest.served().any(|served| all.meets(served)),
            })
        };
        let is_near = |id: CommandId| {
            near.contains(id.issuer().0)
                || (replica.routes().evacuations.has(id) && interest.holds_roll_call(replica, id))
        };
        for (&id, entry) in replica.commands().range(ids.clone()) {
            if is_near(id)
                || replica.receipts.get(&id).is_some_and(has_come)
                || (entry.is_evacuation() && interest.wants_body(replica, id, entry))
            {
                self.command(id, entry);
            }
        }
        for (&stream, sweep) in replica.sweeps().range(ids.start().stream..=ids.end().stream) {
            self.add(command_place(replica.tree(), stream.command(0), 0), Key::Sweep(stream), || {
                replica
                    .is_live(stream, |id, entry| interest.wants_header(replica, id, entry))
                    .then(|| fingerprint(&(stream, &sweep.numbers)))
            });
        }
        for (&id, receipts) in replica.receipts.range(ids) {
            if is_near(id) || has_come(receipts) {
                self.receipts(id, receipts);
            }
        }
    }

    /// Each open one, and its receipts.
    fn messages(&mut self) {
        let Self { replica, interest, .. } = *self;
        let sender = |place: u64| MessageId::all_of(NodeId((place.saturating_sub(MESSAGES) >> 32) as u32));
        let ids = *sender(self.places.start).start()..=*sender(self.places.end.max(self.places.start)).end();
        for (&id, Filed { message, .. }) in replica.messages.open.range(ids) {
            let place = MESSAGES + (u64::from(id.from.0) << 32) + u64::from(id.number << 1);
            if interest.wants_message(replica, message) {
                self.add(place, Key::Message(id), || Some(fingerprint(&id)));
                self.add(place + 1, Key::MessageReceipts(id), || {
                    let share = interest.share_of_message(replica, message, &message.received);
                    let rulings = interest.rulings_of(replica, message);
                    (!share.is_empty() || rulings != Default::default()).then(|| fingerprint(&(id, share, rulings)))
                });
            }
        }
    }

    /// They come last, as no order waits for them.
    fn ended_bodies(&mut self) {
        let Self { replica, interest, .. } = *self;
        for (&id, _) in replica.commands().iter().filter(|(_, entry)| entry.is_dead()) {
            self.add(ENDED_BODIES + command_place(replica.tree(), id, 0), Key::Command(id, Part::Body), || {
                interest.wants_ended_body(replica, id).then(|| fingerprint(&id))
            });
        }
    }

    /// Each part says all that a lesser one would.
    fn command(&mut self, id: CommandId, entry: &Entry) {
        let Some(part) = self.interest.fullest_part(self.replica, id, entry) else { return };
        let detail = (part == Part::Header).then_some((&entry.header, entry.expired));
        self.add(command_place(self.replica.tree(), id, 0), Key::Command(id, part), || {
            let rivals = Some(entry.rivals_left()).filter(|all| part == Part::Cancel && !all.is_empty());
            Some(fingerprint(&(id, part as u8, detail)) ^ rivals.map_or(0, |all| fingerprint(&all)))
        });
    }

    fn receipts(&mut self, id: CommandId, receipts: &Receipts) {
        let Self { replica, interest, .. } = *self;
        for (rung, devices) in receipts.rungs() {
            self.add(command_place(replica.tree(), id, 4 + rung), Key::Receipts(id, rung), || {
                let share = interest.share_of_receipts(replica, id, rung, devices);
                (!share.is_empty()).then(|| fingerprint(&(id, 4 + rung, share)))
            });
        }
        let place = |hash: u32| {
            command_place(replica.tree(), id, ANSWER_PARTS.start + (hash % ANSWER_PARTS.len() as u32) as u8)
        };
        self.answers(id, receipts, |device, key| matches!(key, Key::Answer(..)).then(|| place(device.0)));
        for account in receipts.accounts() {
            self.add(place(account.id()[0].into()), Key::Account(id, account.id()), || {
                let is_shared = interest.wants_account(replica, id, account) && !replica.is_account_void(id, account);
                is_shared.then(|| fingerprint(&(id, account.id())))
            });
        }
    }

    /// Those of a command's later answers that `place` puts in this section.
    fn answers(&mut self, id: CommandId, receipts: &Receipts, place: impl Fn(NodeId, Key) -> Option<u64>) {
        let Self { replica, interest, .. } = *self;
        let applied = receipts.rung(Receipts::APPLIED);
        let wanted =
            LazyCell::new(|| applied.map(|all| interest.share_of_receipts(replica, id, Receipts::APPLIED, all)));
        for (device, said) in receipts.later_answers() {
            let key = key_of_answer(id, device, said);
            let Some(place) = place(device, key) else { continue };
            self.add(place, key, || wanted.as_ref()?.contains(device.0).then(|| fingerprint(&(id, device, said))));
        }
    }

    /// What came with each plain "safe". No roll call waits for it, and there may be thousands.
    fn details(&mut self) {
        let replica = self.replica;
        for (&id, receipts) in replica.receipts.iter().filter(|(_, all)| all.rung(Receipts::SAFE).is_some()) {
            let first = DETAILS + (fingerprint(&id) >> 40 << 32);
            self.answers(id, receipts, |device, key| {
                matches!(key, Key::Details(..)).then(|| first + u64::from(device.0))
            });
        }
    }

    /// For each stream, the commands that lack their ages. These lie together, as a restart changes them all.
    fn undated(&mut self) {
        let Self { replica, interest, .. } = *self;
        let mut undated: BTreeMap<StreamId, IdSet> = BTreeMap::new();
        let place = |issuer: u32| UNDATED + u64::from(issuer);
        for issuer in interest.issuers(replica.tree()).iter().filter(|&issuer| self.places.contains(&place(issuer))) {
            for (&id, entry) in replica.commands().range(CommandId::all_of(NodeId(issuer))) {
                if lacks_date(entry) && interest.wants_header(replica, id, entry) {
                    undated.entry(id.stream).or_default().insert(id.number);
                }
            }
        }
        for (stream, numbers) in undated {
            self.add(place(stream.issuer.0), Key::Dates(stream, true), || Some(fingerprint(&(stream, numbers))));
        }
    }

    fn amendments(&mut self, section: Section) {
        let Self { replica, interest, .. } = *self;
        let named = LazyCell::new(|| interest.enrolled_in_roll_calls(replica));
        let id_at = |place: u64| place.saturating_sub(AMENDMENTS).min(u32::MAX.into()) as u32;
        let ids = id_at(self.places.start)..id_at(self.places.end.max(self.places.start));
        for id in replica.resting.enrolments(ids.clone()).take_while(|_| section == Section::Roster) {
            self.add(AMENDMENTS + u64::from(id.device.0), Key::Amendment(id), || {
                interest
                    .is_near(replica.tree(), id.device, replica.crew_of(id.device))
                    .then(|| fingerprint(&(id.device, id.tag)))
            });
        }
        let [first, end] = [ids.start, ids.end].map(|device| AmendmentId { device: NodeId(device), tag: 0 });
        let held = replica.amendments.records().range(first..end);
        for (&id, amendment) in held.take_while(|_| matches!(section, Section::Roster | Section::History)) {
            self.add(AMENDMENTS + u64::from(id.device.0), Key::Amendment(id), || {
                let is_named = || section == Section::History && named.contains(id.device.0);
                let is_shared = interest.section_of(replica, amendment).map_or_else(is_named, |of| of == section);
                is_shared.then(|| fingerprint(&(id.device, id.tag)))
            });
        }
    }

    /// Each node keeps one for each id, which need not be the same one.
    fn void_enrolments(&mut self) {
        let Self { replica, interest, .. } = *self;
        for &id in replica.amendments.void().keys() {
            self.add(AMENDMENTS + u64::from(id.device.0), Key::Amendment(id), || {
                let is_kept = replica.amendments.void_enrolment(id.device).is_some_and(|it| it.id() == id);
                (is_kept && interest.wants_void_enrolment_of(replica, id.device)).then(|| fingerprint(&id.device))
            });
        }
    }

    fn tree(&mut self, section: Section) {
        let Self { replica, interest, .. } = *self;
        let around = LazyCell::new(|| interest.surroundings(replica.tree()).with_visitors(replica));
        let nearness = match section {
            Section::Orders => Nearness::Chain,
            Section::Roster => Nearness::Division,
            Section::History => Nearness::Far,
            Section::Tracks | Section::OtherTeams => return,
        };
        let is_due = |of: Option<Nearness>| of.map(|it| it.min(Nearness::Far)) == Some(nearness);
        let place_of = |unit: NodeId, tag: [u8; 4]| TREE + (u64::from(unit.0) << 10 | u64::from(tag[0]) << 2);
        for departure in replica.tree().departures() {
            let key @ (id, _) = departure.key();
            let place = place_of(id.crew, id.tag) + 2;
            if self.places.contains(&place) && is_due(around.nearness_of_departure(departure)) {
                self.add(place, Key::Departure(key), || Some(fingerprint(&key)));
            }
        }
        for held in replica.tree().all_changes() {
            let id = held.change.id();
            let place = place_of(id.unit, id.tag);
            if self.places.start <= place + 1 && place < self.places.end && is_due(around.nearness(&held.change)) {
                self.add(place, Key::TreeChange(id), || Some(fingerprint(&id)));
                let share = Some(around.share_of(held)).filter(|share| !share.is_empty());
                self.add(place + 1, Key::TreeSaved(id), || share.map(|share| fingerprint(&(id, share))));
            }
        }
    }

    fn own_card(&mut self) {
        let Self { replica, interest, .. } = *self;
        for device in interest.members().iter().map(NodeId).filter(|_| interest.is_device()) {
            self.add(OWN_RECORDS, Key::Card(device), || replica.cards().get(&device).as_ref().map(fingerprint));
        }
    }

    fn cards(&mut self, section: Section) {
        let Self { replica, interest, .. } = *self;
        let tree = replica.tree();
        let id = |place: u64| NodeId(place.min(u32::MAX.into()) as u32);
        let ids = id(self.places.start)..id(self.places.end);
        // Nearly every card is of a device whose home division is wanted, and need not be looked into.
        let divisions = tree.children(tree.top()).filter(|&division| interest.wants_roster_of(tree, division));
        let at_home = IdSet::union(divisions.map(|division| tree.listed_in(division)));
        let others = interest.crews_of_other_teams(replica);
        for card in replica.cards().range(ids) {
            let goes_last = !others.is_empty() && replica.has_stayed_in(&others, card.id, &card.unpack());
            if goes_last != (section == Section::OtherTeams) {
                continue;
            }
            let wanted = at_home.contains(card.id.0) || interest.wants_card(replica, card.id, card.unpack().crew.value);
            self.add(card.id.0.into(), Key::Card(card.id), || wanted.then(|| card.fingerprint()));
        }
    }

    /// Each open one; for each device, the digests of its cleared ones; and for each block, those that lack their ages.
    fn maydays(&mut self) {
        let Self { replica, interest, .. } = *self;
        let place = |device: NodeId| MAYDAYS + (u64::from(device.0) << 32);
        for (&device, cleared) in replica.maydays.cleared() {
            let is_wanted = LazyCell::new(|| interest.wants_maydays_of(replica, device));
            if replica.is_full_of_clearings(device) {
                self.add(place(device), Key::Cleared(device, None), || is_wanted.then_some(FULL));
                continue;
            }
            for (share, digest) in cleared.digests() {
                let place = place(device) + share.map_or(0, u64::from);
                self.add(place, Key::Cleared(device, share), || is_wanted.then_some(digest));
            }
        }
        let place_of = |id: EventId| place(id.device()) + u64::from((fingerprint(&id) as u32).max(1));
        let mut undated: BTreeMap<EventId, IdSet> = BTreeMap::new();
        for (&id, open) in replica.maydays.open() {
            self.add(place_of(id), Key::Mayday(id), || {
                // Its bare id is what it adds to the digest once it is cleared.
                interest
                    .wants_maydays_of(replica, id.device())
                    .then(|| fingerprint(&(id, "open", open.maybe_cleared_by.is_some())))
            });
            if open.at.is_none() {
                undated.entry(block_of(id)).or_default().insert(id.number);
            }
        }
        for (first, numbers) in undated {
            self.add(place_of(first) + UNDATED_MAYDAYS, Key::MaydayAges(first, true), || {
                interest.wants_maydays_of(replica, first.device()).then(|| fingerprint(&(first, numbers)))
            });
        }
    }

    /// For each device served, its latest track and the digest of its earlier ones; or with `is_holdings`, their critical events,
    /// and those of its wards.
    /// A new start moves the one into the other, maybe in the middle of a round, so they share a place and are never split.
    fn tracks(&mut self, is_holdings: bool) {
        let Self { replica, interest, .. } = *self;
        let wards = is_holdings.then(|| interest.wards(replica));
        for device in IdSet::union(interest.served().chain(&wards)).iter().map(NodeId) {
            let place = OWN_RECORDS + 1 + u64::from(device.0);
            if self.places.contains(&place) && replica.is_full_of_records(device) {
                self.add(place, Key::Past(device, is_holdings), || Some(FULL));
                continue;
            }
            let is_carried = |id, snapshot: &_| self.link.is_some_and(|link| link.sees_to(id, snapshot));
            if let Some(hashes) =
                self.places.contains(&place).then(|| replica.hashes_asleep(device, is_holdings, is_carried)).flatten()
            {
                hashes
                    .into_iter()
                    .for_each(|hash| self.add(place, Key::Past(device, is_holdings), || (hash != 0).then_some(hash)));
                continue;
            }
            let past = || Some(replica.past(device).digests[usize::from(is_holdings)]).filter(|&digest| digest != 0);
            self.add(place, Key::Past(device, is_holdings), past);
            if self.places.contains(&place)
                && let Some((id, track)) = replica.tracks_in_order(device).pop()
            {
                if !is_holdings {
                    let is_carried = self.link.is_some_and(|link| link.sees_to(id, &track.snapshot));
                    self.add(place, Key::Track(id), || Some(hash_of_latest(id, track, is_carried)));
                } else if !track.criticals.is_empty() {
                    self.add(place, Key::Holdings(id, false), || Some(fingerprint(&(id, &track.criticals))));
                }
            }
        }
    }
}
