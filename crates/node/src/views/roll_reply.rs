//! The reply that says who has a command, by name.

use std::collections::{BTreeMap, BTreeSet};

use echelon_api::{Answer, Doubt, LastSeen, Released, Reply, RollCall, RollCallQuery};
use echelon_crdt::{CommandId, Detail, Entry, IdSet, Join, Receipts, Said, Verdict, fingerprint};
use echelon_incident::NodeId;

use super::View;
use super::listing::{Lane, Read, Rows};
use super::safety::SafetyRows;
use super::vias::Carried;
use crate::client::{Lookup, Outcome, Roll, digest};

/// How many of a roll call's lists, from the first, name devices that someone may have to find.
const SOUGHT_LISTS: usize = 3;

const WITHDRAWN: &str = "The radio has withdrawn \"safe\", as it has since moved inside the area.";

/// By name and radio, as two radios may share either.
type Places = BTreeMap<(String, NodeId), usize>;

/// A roll call whose counts are set, and whose lists are being named.
struct RollRows {
    call: RollCall,
    /// The unable, left, pending, applied and accepted. Each name has its place in `sightings`, if it is there.
    lists: [(IdSet, Places); 5],
    /// Those who are to be named as outside, and their positions' ages by name.
    outside: (IdSet, BTreeMap<(String, NodeId), Option<u64>>),
    has_all_names: bool,
    off_shift: BTreeSet<String>,
    sightings: Option<Sightings>,
    safety: Option<SafetyRows>,
}

impl Rows for RollRows {
    fn add(&mut self, view: &View, device: NodeId) {
        if view.is_off_shift(device) {
            self.off_shift.extend(view.replica.names_on_roll(device));
        }
        self.safety.iter_mut().for_each(|rows| rows.add(view, device));
        if self.outside.0.contains(device.0) {
            self.outside.1.insert((view.name(device), device), view.last_position(device).1);
        }
        let lists = self.lists.iter_mut().enumerate().filter(|(_, (devices, _))| devices.contains(device.0));
        for (list, (_, names)) in lists {
            let sightings = self.sightings.as_mut().filter(|_| list < SOUGHT_LISTS);
            let place = sightings.map_or(0, |sightings| sightings.add(view, device));
            names.extend(view.replica.names_on_roll(device).into_iter().map(|name| ((name, device), place)));
        }
    }

    fn finish(self: Box<Self>) -> Reply {
        let sought = self.lists[..SOUGHT_LISTS].iter().flat_map(|(_, names)| names.values().copied());
        let last_seen = self.sightings.map(|sightings| Box::new(sightings.in_order(&Vec::from_iter(sought))));
        let [unable, left, pending, applied, accepted] =
            self.lists.map(|(_, names)| names.into_keys().map(|(name, _)| name).collect());
        let [applied_names, accepted_names] = [applied, accepted].map(|names| self.has_all_names.then_some(names));
        let outside = self.outside.1.into_iter().map(|((name, _), age_ms)| (name, age_ms));
        let (outside_names, outside_age_ms) =
            (self.has_all_names && self.call.outside.is_some()).then(|| outside.unzip()).unzip();
        let call = RollCall { outside_names, outside_age_ms, off_shift: Vec::from_iter(self.off_shift), ..self.call };
        let call = RollCall { unable, pending, left, applied_names, accepted_names, last_seen, ..call };
        Reply::RollCall(self.safety.into_iter().fold(call, |call, rows| rows.finish(call)))
    }
}

/// In the order of the devices' ids, in which a crew's come together.
#[derive(Default)]
struct Sightings {
    columns: LastSeen,
    last_crew: Option<NodeId>,
    carried: Carried,
}

impl Sightings {
    /// Returns the device's place.
    fn add(&mut self, view: &View, device: NodeId) -> usize {
        let (columns, crew) = (&mut self.columns, view.replica.crew_of(device));
        let is_below = view.is_below(device);
        if is_below && self.last_crew.replace(crew) != Some(crew) {
            columns.crews.push(view.name(crew));
        }
        let (point, age_ms) = if is_below { view.last_position(device) } else { (None, None) };
        let is_told_apart = !view.replica.amendments.contested().contains(device.0);
        columns.crew.push(is_below.then(|| columns.crews.len() as u32 - 1));
        columns.present.push(is_below && is_told_apart && view.replica.is_present(device));
        columns.lat.push(point.map(|point| point.lat));
        columns.lon.push(point.map(|point| point.lon));
        columns.age_ms.push(age_ms);
        if !self.carried.is_empty() {
            columns.via.push(self.carried.get(&device).map(|&carrier| view.name(carrier)));
        }
        columns.crew.len() - 1
    }

    fn in_order(self, places: &[usize]) -> LastSeen {
        fn pick<T: Clone>(column: Vec<T>, places: &[usize]) -> Vec<T> {
            places.iter().map(|&place| column[place].clone()).collect()
        }
        let LastSeen { crews, crew, present, lat, lon, age_ms, via } = self.columns;
        let via = if via.is_empty() { via } else { pick(via, places) };
        let (crew, present, age_ms) = (pick(crew, places), pick(present, places), pick(age_ms, places));
        LastSeen { crews, crew, present, lat: pick(lat, places), lon: pick(lon, places), age_ms, via }
    }
}

impl View<'_> {
    fn show_released(&self, id: CommandId, roll: &Roll, safe: &IdSet) -> Vec<Released> {
        let answers = [(safe, Answer::Safe), (&roll.accepted, Answer::Accepted), (&roll.unable, Answer::Unable)];
        let show = |(radio, device): (NodeId, String)| {
            let is_told_apart = !self.replica.amendments.contested().contains(radio.0);
            let has = |rung| is_told_apart && self.replica.has_receipt(id, rung, radio);
            Released {
                device,
                had_order: roll.applied.contains(radio.0) || has(Receipts::APPLIED),
                reply: answers.iter().find_map(|(devices, answer)| devices.contains(radio.0).then_some(*answer)),
                had_cancellation: has(Receipts::ENDED),
                was_outside: roll.were_outside.contains(radio.0),
            }
        };
        let named = |radio| self.replica.names_on_roll(radio).into_iter().map(move |name| (radio, name));
        let radios = IdSet::union([&roll.released, &roll.were_outside]);
        let mut released = Vec::from_iter(radios.iter().map(NodeId).flat_map(named).map(show));
        released.sort_by(|a, b| a.device.cmp(&b.device));
        released
    }
}

impl Lookup<'_> {
    /// The radio whose answer counts for this one: itself, or the last before it to have answered.
    fn answering_radio(&self, receipts: &Receipts, device: NodeId) -> Option<NodeId> {
        self.replica.amendments.with_replaced(device).filter(|&radio| receipts.answer(radio).is_some()).last()
    }

    /// A reason goes with the answer that counts, which may be that of an earlier radio.
    pub fn reasons(&self, id: CommandId, roll: &Roll) -> BTreeMap<String, String> {
        let (answers, amendments) = (self.replica.answers_of(id), &self.replica.amendments);
        let receipts = &*answers.own;
        let reason = |(radio, said): (NodeId, &Said)| {
            let text = if said.detail == Detail::Withdrawn { WITHDRAWN } else { &said.reason };
            let current = amendments.current_radio(radio);
            let counts = || {
                self.answering_radio(receipts, current) == Some(radio)
                    && [&roll.accepted, &roll.unable].iter().any(|list| list.contains(current.0))
                    && (said.safe().is_none()
                        || (radio == current
                            && matches!(answers.verdict(radio), Some(Verdict::Safe | Verdict::SafeButCalling))))
            };
            (!text.is_empty() && counts()).then(|| (self.name(radio), text.to_owned()))
        };
        let mut reasons = BTreeMap::from_iter(receipts.later_answers().filter_map(reason));
        for (device, text) in self.replica.unable_elsewhere(&answers).filter(|(it, _)| roll.unable.contains(it.0)) {
            reasons.remove(&self.name(device));
            reasons.extend((!text.is_empty()).then(|| (self.name(device), text.to_owned())));
        }
        reasons
    }
}

impl View<'_> {
    /// The pending who are targets only by where they were last heard. One that is cut off looks like one whose move is held up.
    fn may_have_moved(&self, entry: &Entry, roll: &Roll) -> IdSet {
        let (replica, tree) = (self.replica, &self.incident.tree);
        if entry.cancel.is_some() || replica.units_named_by(entry).all(|unit| tree.is_top(unit)) {
            return IdSet::default();
        }
        roll.pending.intersection(&replica.absent_in(self.me)).minus(&replica.devices_named_by(entry))
    }

    /// Only a post is sent every card.
    fn ahead_of_their_cards(&self, id: CommandId, entry: &Entry, roll: &Roll) -> IdSet {
        let replica = self.replica;
        let is_ahead = |radio| {
            let crew = replica.card(radio).crew;
            replica
                .move_for(id, entry, radio)
                .is_some_and(|order| crew.version < order.version && crew.value != order.value)
        };
        let can_tell = entry.asks_outcome() && self.incident.tree.is_post(self.me);
        roll.applied.iter().take_while(|_| can_tell).filter(|&radio| is_ahead(NodeId(radio))).collect()
    }

    /// Changes whenever the roll call may have, and costs far less.
    pub(super) fn roll_call_trigger(&self, name: &str) -> u64 {
        let id = self.parse_command_id(name);
        let receipts = id.and_then(|id| self.replica.receipts_of(id));
        let receipts = receipts.as_deref();
        let answers = (self.replica.answers_heard, self.revisions.maydays);
        let receipts = receipts.into_iter().flat_map(Receipts::rungs);
        let entry = id.and_then(|id| self.replica.commands().get(&id));
        // A changed route also depends on the other orders of its evacuation.
        let is_changed = id.is_some_and(|id| self.replica.routes().evacuations.has(id));
        let others = is_changed.then_some((self.revisions.commands, self.revisions.roll_calls));
        let state = entry.map(|entry| (entry.expired, entry.cancel.is_some(), others));
        let receipts: u64 = receipts.map(|(_, devices)| devices.len()).sum();
        let doubted = entry.filter(|entry| entry.area().is_some());
        let doubted = doubted.map(|entry| (self.replica.doubted_outsiders(), self.replica.takes_first_word(entry)));
        let counts = (self.replica.moves, self.revisions.status, self.revisions.roster, state, answers, receipts);
        fingerprint(&(counts, doubted, self.horizon()))
    }

    /// With `may_wait`, gives `None` while it is the same as that of `query.after`, which it sets if there is none.
    pub(super) fn roll_call(&self, name: &str, query: &mut RollCallQuery, may_wait: bool) -> Outcome<Option<Read>> {
        let (id, entry, body) = self.find_command(name)?;
        if !self.is_ready_for(id, entry) {
            self.require_ready(query.stale)?;
        }
        let roll = self.roll(id, entry);
        let mut command = self.show_command((id, entry, body));
        let earlier_radios = self.replica.amendments.predecessors_of(&roll.targets);
        command.doubts.extend(self.clash_doubts(&IdSet::union([&roll.targets, &earlier_radios])));
        command.doubts.extend(entry.is_evacuation().then(|| self.doubt_of_spares(&earlier_radios)).flatten());
        let (stale, unheard) = self.staleness_of_order(id, entry);
        let has_all_names = query.names.unwrap_or(false);
        let safety = (query.safety != Some(false)).then(|| self.safety(id, entry, &roll)).flatten();
        let safe = safety.as_ref().map(|safety| safety.safe.clone()).unwrap_or_default();
        let (released, reasons) = (self.show_released(id, &roll, &safe), self.reasons(id, &roll));
        let details = safety.as_ref().and_then(|_| self.replica.receipts_of(id)).map(|all| {
            let accounts = Vec::from_iter(all.accounts().iter().map(|account| account.id()));
            (
                accounts,
                all.later_answers()
                    .filter(|(_, said)| said.safe().is_some())
                    .map(|it| fingerprint(&it) >> 32)
                    .sum::<u64>(),
            )
        });
        let partial = self.sight_of_roll_call(id, entry);
        let (silent, moving) = (self.may_have_moved(entry, &roll), self.ahead_of_their_cards(id, entry, &roll));
        let state = fingerprint(&(
            (&silent, &moving),
            &roll,
            &released,
            (&reasons, &safety, details),
            command.state,
            &command.doubts,
            stale,
            &unheard,
            partial.as_ref().map(|it| it.fields()),
        ));
        let off_shift =
            self.replica.off_shift().intersection(&IdSet::union([&roll.targets, &roll.left, &roll.outside]));
        let off_shift: IdSet = off_shift.iter().filter(|&device| self.is_off_shift(NodeId(device))).collect();
        let state = if off_shift.is_empty() { state } else { fingerprint(&(state, off_shift)) };
        let carried = self.carried_among(&IdSet::union([&roll.targets, &roll.left]));
        let next = digest(if carried.is_empty() { state } else { fingerprint(&(state, &carried)) });
        if may_wait
            && (query.after.is_some() || !roll.pending.is_empty())
            && *query.after.get_or_insert(next.clone()) == next
        {
            return Ok(None);
        }
        if !silent.is_empty() {
            let text = "Radios that are out of contact are awaited where they were last heard. They may have left the target, even \
                        before this order. Count them in until you have reached them.";
            command.doubts.push(Doubt::new("maybe_moved", text).about(self.sorted_names(&silent)));
        }
        let call = RollCall {
            command,
            targets: self.replica.head_count(&roll.targets),
            targets_age_ms: self.targets_age_ms(id, entry).filter(|_| !stale && partial.is_none()),
            applied: roll.applied.len(),
            accepted: roll.accepted.len(),
            unable: Vec::new(),
            safe: None,
            accounted: None,
            not_safe: None,
            reasons,
            off_shift: Vec::new(),
            pending: Vec::new(),
            left: Vec::new(),
            outside: entry.area().map(|_| roll.outside.len()),
            released,
            shown_unsaved: self.sorted_names(&roll.shown_unsaved),
            moving: self.sorted_names(&moving),
            maybe_left: self.sorted_names(&roll.maybe_left),
            maybe_targets: self.sorted_names(&roll.maybe_targets),
            applied_names: None,
            accepted_names: None,
            safe_answers: None,
            outside_names: None,
            outside_age_ms: None,
            last_seen: None,
            via: self.by_carrier(&carried),
            next,
            stale,
            unheard,
            partial,
        };
        let shows = [has_all_names, query.last_seen == Some(true)];
        let safety = safety.map(|safety| self.safety_rows((id, entry), &roll, safety, shows));
        let [applied, accepted, outside] =
            if has_all_names { [roll.applied, roll.accepted, roll.outside] } else { Default::default() };
        let lists = [roll.unable, roll.left, roll.pending, applied, accepted].map(|devices| (devices, BTreeMap::new()));
        let (mut named, outside) = (outside.clone(), (outside, BTreeMap::new()));
        lists.iter().for_each(|(devices, _)| _ = named.join(devices));
        safety.iter().for_each(|rows| _ = named.join(&rows.devices()));
        let sightings = (query.last_seen == Some(true)).then(|| Sightings { carried, ..Sightings::default() });
        Ok(Some(Read::listing(
            Lane::RollCall,
            named,
            RollRows { call, lists, outside, has_all_names, off_shift: BTreeSet::new(), sightings, safety },
        )))
    }
}
