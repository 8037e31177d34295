//! Who has a command, by name.

use std::collections::BTreeMap;

use echelon_api::{LastSeen, Reply, RollCall, RollCallQuery};
use echelon_crdt::{CommandId, Entry, IdSet, Join, Receipts, fingerprint};
use echelon_incident::NodeId;
use serde::Serialize;

use super::View;
use super::listing::{Lane, Read, Rows};
use crate::client::Outcome;
use crate::client::digest;
use crate::sync::{Departure, Leavers};

#[derive(Default, Serialize)]
pub(super) struct Roll {
    pub applied: IdSet,
    pub accepted: IdSet,
    pub unable: IdSet,
    pub pending: IdSet,
    pub left: IdSet,
    /// All of them, and those who have saved its cancellation.
    pub targets: IdSet,
}

impl Roll {
    fn answered(&mut self, device: NodeId, is_unable: bool) {
        let (now, before) = match is_unable {
            true => (&mut self.unable, &mut self.accepted),
            false => (&mut self.accepted, &mut self.unable),
        };
        now.insert(device.0);
        before.remove(device.0);
    }
}

/// How many of a roll call's lists, from the first, name devices that someone may have to find.
const SOUGHT_LISTS: usize = 3;

/// A roll call whose counts are set, and whose lists are being named.
struct RollRows {
    call: RollCall,
    /// The unable, left, pending, applied and accepted. Each name has its place in `sightings`, if it is there.
    lists: [(IdSet, BTreeMap<String, usize>); 5],
    has_all_names: bool,
    sightings: Option<Sightings>,
}

impl Rows for RollRows {
    fn add(&mut self, view: &View, device: NodeId) {
        let lists = self.lists.iter_mut().enumerate().filter(|(_, (devices, _))| devices.contains(device.0));
        for (list, (_, names)) in lists {
            let sightings = self.sightings.as_mut().filter(|_| list < SOUGHT_LISTS);
            names.insert(view.name(device), sightings.map_or(0, |sightings| sightings.add(view, device)));
        }
    }

    fn finish(self: Box<Self>) -> Reply {
        let sought = self.lists[..SOUGHT_LISTS].iter().flat_map(|(_, names)| names.values().copied());
        let last_seen = self.sightings.map(|sightings| Box::new(sightings.in_order(&Vec::from_iter(sought))));
        let [unable, left, pending, applied, accepted] = self.lists.map(|(_, names)| names.into_keys().collect());
        let [applied_names, accepted_names] = [applied, accepted].map(|names| self.has_all_names.then_some(names));
        Reply::RollCall(RollCall { unable, pending, left, applied_names, accepted_names, last_seen, ..self.call })
    }
}

/// In the order of the devices' ids, in which a crew's come together.
#[derive(Default)]
struct Sightings {
    columns: LastSeen,
    last_crew: Option<NodeId>,
}

impl Sightings {
    /// Returns the device's place.
    fn add(&mut self, view: &View, device: NodeId) -> usize {
        let (columns, crew) = (&mut self.columns, view.replica.crew_of(device));
        let is_below = device == view.me || view.incident.tree.contains(view.me, crew);
        if is_below && self.last_crew.replace(crew) != Some(crew) {
            columns.crews.push(view.name(crew));
        }
        let (point, age_ms) = if is_below { view.last_position(device) } else { (None, None) };
        columns.crew.push(is_below.then(|| columns.crews.len() as u32 - 1));
        columns.present.push(is_below && view.replica.is_present(device));
        columns.lat.push(point.map(|point| point.lat));
        columns.lon.push(point.map(|point| point.lon));
        columns.age_ms.push(age_ms);
        columns.crew.len() - 1
    }

    fn in_order(self, places: &[usize]) -> LastSeen {
        fn pick<T: Copy>(column: Vec<T>, places: &[usize]) -> Vec<T> {
            places.iter().map(|&place| column[place]).collect()
        }
        let LastSeen { crews, crew, present, lat, lon, age_ms } = self.columns;
        let (crew, present, age_ms) = (pick(crew, places), pick(present, places), pick(age_ms, places));
        LastSeen { crews, crew, present, lat: pick(lat, places), lon: pick(lon, places), age_ms }
    }
}

impl View<'_> {
    /// Below its target, a node answers for its own devices only.
    pub(super) fn roll(&self, id: CommandId, entry: &Entry) -> Roll {
        let (replica, tree, receipts) = (&self.replica, &self.incident.tree, self.replica.receipts.get(&id));
        let mut roll = Roll::default();
        for (rung, devices) in receipts.into_iter().flat_map(Receipts::ladder) {
            // Either of two radios with one id could have given its receipt.
            let devices = &replica.on_roster(devices).minus(&replica.amendments.contested());
            roll.applied.join(devices);
            match Receipts::answer_on(rung) {
                Some(false) => (_, roll.unable) = (roll.accepted.join(devices), roll.unable.minus(devices)),
                Some(true) => (_, roll.accepted) = (roll.unable.join(devices), roll.accepted.minus(devices)),
                None => {}
            }
        }
        for (device, said) in receipts.into_iter().flat_map(Receipts::later_answers) {
            if roll.applied.contains(device.0) {
                roll.answered(device, said.is_unable);
            }
        }
        let rung = |rung| receipts.and_then(|all| all.rung(rung)).cloned().unwrap_or_default();
        let target = replica.amendments.current_radio(entry.header.target);
        // A reassignment may follow a device out of its target, but only the nodes that hold that device's card can tell.
        let mut bound = replica.bound_by(id, entry).intersection(&replica.members(target));
        let listed = rung(Receipts::LISTED);
        let named = match tree.is_device(target) {
            true => replica.members(target),
            false => replica.on_roster(&IdSet::union([replica.amendments.successors_of(&listed), listed])),
        };
        // While it catches up, a device's old moves can reach the issuer before the latest, so it leaves no one out.
        if let Some(possible) = self.replicator.possible_targets(id).filter(|_| self.staleness(target).0) {
            bound.join(&replica.on_roster(possible).minus(&named));
        }
        // An earlier radio's receipt and answer stand for its call sign, unless the new one can give its own.
        let confirmed = rung(Receipts::APPLIED).minus(&replica.amendments.contested());
        let (heirs, late) = (replica.amendments.successors_of(&confirmed), rung(Receipts::LATE));
        // One who came after the expiry is awaited only for an earlier stay, or for a radio before it that was awaited.
        if entry.expired && entry.cancel.is_none() && !late.is_empty() {
            // One that has been outside the target came back for itself, and not in the last radio's place.
            let has_stayed = |&heir: &u32| {
                let visits = replica.card(NodeId(heir)).past.visits.0;
                visits.iter().all(|visit| replica.binds_in(id, entry, NodeId(heir), visit.crew))
            };
            let replacing = replica.amendments.successors_of(&replica.placed_in(target).minus(&late));
            let replacing: IdSet = replacing.iter().filter(has_stayed).collect();
            let is_paid = |&heir: &u32| {
                let radios = replica.amendments.with_predecessors(NodeId(heir));
                let last = radios.filter(|radio| !late.contains(radio.0)).last();
                last.is_some_and(|radio| confirmed.contains(radio.0) || !replica.binds_where_left(id, entry, radio))
            };
            let paid: IdSet = heirs.intersection(&late).iter().filter(is_paid).collect();
            bound = bound.minus(&late.minus(&IdSet::union([&named, &replacing]).minus(&paid)));
        }
        let inherited = replica.on_roster(&heirs).minus(&bound).minus(&roll.applied);
        for (heir, receipts) in inherited.iter().flat_map(|heir| Some(NodeId(heir)).zip(receipts)) {
            let answer = replica.amendments.with_predecessors(heir).filter_map(|radio| receipts.answer(radio)).last();
            answer.into_iter().for_each(|is_unable| roll.answered(heir, is_unable));
        }
        let own_targets = IdSet::union([&bound, &named, &roll.applied]);
        roll.applied.join(&inherited);
        roll.targets = IdSet::union([&own_targets, &inherited]);
        // To have a reassignment is not to have moved. A device that can't tell whether it should is still awaited.
        let asked = if entry.asks_outcome() {
            roll.applied.clone()
        } else {
            roll.applied.intersection(&rung(Receipts::DOUBTED))
        };
        let unmoved = asked.minus(&rung(Receipts::MOVED));
        let undecided = unmoved.minus(&rung(Receipts::OVERRULED)).minus(&inherited);
        if entry.cancel.is_some() {
            roll.pending = own_targets.minus(&rung(Receipts::ENDED));
        } else {
            // One whose disk fails moves before it can confirm.
            let gone = named.minus(&bound).minus(&roll.applied);
            let has_obeyed = |&device: &u32| {
                entry.is_reassignment() && replica.card_in_contest(NodeId(device)).past.order == Some(id.mark())
            };
            let obeyed: IdSet = gone.iter().filter(has_obeyed).collect();
            roll.pending = IdSet::union([&bound.minus(&roll.applied), &undecided, &obeyed]);
            roll.left = IdSet::union([gone.minus(&obeyed), unmoved.minus(&undecided)]);
        }
        roll.applied = roll.applied.minus(&unmoved);
        if !self.replica.own_interest().holds_roll_call(replica, id) {
            let own = replica.members(self.me);
            for devices in [
                &mut roll.applied,
                &mut roll.accepted,
                &mut roll.unable,
                &mut roll.pending,
                &mut roll.left,
                &mut roll.targets,
            ] {
                *devices = devices.intersection(&own);
            }
        }
        roll
    }

    /// Those who were in the target at a time that no node can place before or after the issue. An issuer that has kept the
    /// command knows which stays it had heard of, and so has listed the others, unless they are of a visitor.
    fn maybe_left(&self, id: CommandId, entry: &Entry, roll: &Roll) -> Vec<String> {
        if entry.expired {
            return Vec::new();
        }
        let leavers = Leavers { replica: self.replica, me: self.me, started_at: self.started_at, now: self.now };
        let is_kept = id.issuer() == self.me && self.replicator.has_kept(id, self.saver);
        let is_unknown = |&radio: &NodeId| !is_kept || !leavers.keeps_card_of(radio);
        let radios = leavers.all(id, Departure::MayHaveLeft);
        let current =
            radios.iter().map(NodeId).filter(is_unknown).map(|radio| self.replica.amendments.current_radio(radio).0);
        let devices = self.replica.on_roster(&current.collect()).minus(&roll.targets);
        let mut names: Vec<String> = devices.iter().map(|device| self.name(NodeId(device))).collect();
        names.sort();
        names
    }

    /// Changes whenever the roll call may have, and costs far less.
    pub(super) fn roll_call_trigger(&self, name: &str) -> u64 {
        let id = self.parse_command_id(name);
        let receipts = id.and_then(|id| self.replica.receipts.get(&id));
        let answers = receipts.into_iter().flat_map(Receipts::later_answers);
        // An answer can also lose to another of its own version.
        let answers: u64 = answers.map(|(_, said)| 2 * u64::from(said.version) + u64::from(said.is_unable)).sum();
        let receipts = receipts.into_iter().flat_map(Receipts::rungs);
        let entry = id.and_then(|id| self.replica.commands().get(&id));
        let state = entry.map_or(0, |entry| u64::from(entry.expired) + u64::from(entry.cancel.is_some()));
        self.replica.moves
            + self.revisions.status
            + state
            + answers
            + receipts.map(|(_, devices)| devices.len()).sum::<u64>()
    }

    /// With `may_wait`, gives `None` while it is the same as that of `query.after`, which it sets if there is none.
    pub(super) fn roll_call(&self, name: &str, query: &mut RollCallQuery, may_wait: bool) -> Outcome<Option<Read>> {
        self.require_ready(query.stale)?;
        let (id, entry, body) = self.find_command(name)?;
        let roll = self.roll(id, entry);
        let command = self.show_command((id, entry, body));
        let (stale, unheard) = self.staleness(self.replica.scope(id.issuer(), &entry.header).unwrap_or(id.issuer()));
        let maybe_left = self.maybe_left(id, entry, &roll);
        let partial = self.sight_of_roll_call(id, entry);
        let next = digest(fingerprint(&(&roll, &maybe_left, command.state, stale, &unheard, &partial)));
        if may_wait
            && (query.after.is_some() || !roll.pending.is_empty())
            && *query.after.get_or_insert(next.clone()) == next
        {
            return Ok(None);
        }
        let call = RollCall {
            command,
            targets: roll.targets.len(),
            applied: roll.applied.len(),
            accepted: roll.accepted.len(),
            unable: Vec::new(),
            pending: Vec::new(),
            left: Vec::new(),
            maybe_left,
            applied_names: None,
            accepted_names: None,
            last_seen: None,
            next,
            stale,
            unheard,
            partial,
        };
        let has_all_names = query.names.unwrap_or(false);
        let [applied, accepted] = if has_all_names { [roll.applied, roll.accepted] } else { Default::default() };
        let lists = [roll.unable, roll.left, roll.pending, applied, accepted].map(|devices| (devices, BTreeMap::new()));
        let mut named = IdSet::default();
        lists.iter().for_each(|(devices, _)| _ = named.join(devices));
        let sightings = (query.last_seen == Some(true)).then(Sightings::default);
        Ok(Some(Read::listing(Lane::RollCall, named, RollRows { call, lists, has_all_names, sightings })))
    }
}
