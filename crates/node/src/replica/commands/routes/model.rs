//! Plays every short history in which two units change and cancel one evacuation, in and out of touch. A third node is then given every
//! subset of its records, with each of them last, which covers every order of arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use echelon_crdt::{
    Action, Body, Cancel, CommandId, Entry, Fate, Header, IdSet, IssuedAt, Replacements, Route, SECOND, StreamId, Sweep,
};
use echelon_incident::{Authority, Incident, NodeId, Settings, Tree};

use crate::replica::Replica;

/// The acts after the first order. Catching up with the other unit is not counted.
const ACTS_MAX: usize = 4;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Record {
    Order(CommandId, Vec<CommandId>),
    Cancel(CommandId, Vec<CommandId>),
    Expiry(CommandId),
}

impl Record {
    fn id(&self) -> CommandId {
        let (Self::Order(id, _) | Self::Cancel(id, _) | Self::Expiry(id)) = self;
        *id
    }

    /// Whether it says that people need no longer leave, as far as its writer knew.
    fn is_an_end(&self) -> bool {
        matches!(self, Self::Expiry(_)) || matches!(self, Self::Cancel(_, rivals) if rivals.is_empty())
    }
}

type Records = BTreeSet<Record>;

struct World {
    incident: Arc<Incident>,
    units: [NodeId; 2],
}

impl World {
    fn new() -> Self {
        let tree = Tree::from_shape("1x1x1x1".parse().unwrap());
        let incident = Arc::new(Incident::new(tree, Settings::default(), &Authority::from_seed([1; 32])).unwrap());
        Self { units: ["d1", "ic"].map(|name| incident.tree.find(name).unwrap()), incident }
    }

    fn id(&self, unit: usize, number: usize) -> CommandId {
        StreamId { issuer: self.units[unit], epoch: 1, incarnation: [1; 4] }.command(number as u32 + 1)
    }

    fn replica<'a>(&self, records: impl IntoIterator<Item = &'a Record>) -> Replica {
        let mut replica = Replica::new(self.incident.clone(), self.units[0], 0);
        for record in records {
            let header = Header { target: self.units[0], expires_s: Some(60), after: Box::default() };
            let (mut entry, signature) = (Entry::new(header, IssuedAt::Before(0)), [0; 64].into());
            match record.clone() {
                Record::Order(_, replaces) => {
                    let action = Action::Routed(Arc::new(Route {
                        audience: None,
                        zone: None,
                        replaces: replaces.into(),
                        leader: None,
                    }));
                    let (text, token, shuts_out, departures) = Default::default();
                    entry.body = Some(Arc::new(Body { action, text, token, shuts_out, departures, signature }));
                }
                Record::Cancel(_, rivals) => {
                    // Two cancellations of one order are joined by their signatures.
                    let signature = [echelon_crdt::fingerprint(&rivals) as u8; 64].into();
                    entry.cancel = Some(Arc::new(Cancel { by: self.units[1], rivals: rivals.into(), signature }));
                }
                Record::Expiry(_) => entry.issued = IssuedAt::Before(-61 * SECOND),
            }
            replica.join_entry(record.id(), &entry, 0);
        }
        replica
    }

    /// What a unit that holds these can write next. `number` is one that no order has.
    fn acts(&self, unit: usize, known: &Records, number: usize) -> Vec<Records> {
        let replica = self.replica(known);
        let in_force = in_force(&replica);
        let replace = |olds: &[CommandId]| {
            let mut all = Vec::new();
            let named = olds.iter().flat_map(|old| replica.commands[old].replaces().iter().chain([old]));
            named.for_each(|old| all.extend((!all.contains(old)).then_some(*old)));
            Records::from([Record::Order(self.id(unit, number), all)])
        };
        let cancel = |&id: &CommandId| {
            let rivals = replica.rivals_of(id);
            let earlier = Vec::from_iter(replica.routes().left_open(id).filter(|_| rivals.is_empty()));
            let earlier = earlier.into_iter().map(|old| Record::Cancel(old, Vec::new()));
            let is_new = replica.commands[&id].cancel.is_none() || replica.routes().fate(id) == Fate::LostRivals;
            earlier.chain(is_new.then_some(Record::Cancel(id, rivals))).collect()
        };
        let each = in_force.iter().flat_map(|id| [replace(&[*id]), cancel(id), [Record::Expiry(*id)].into()]);
        each.chain((in_force.len() > 1).then(|| replace(&in_force))).collect()
    }

    /// Each history's records.
    fn histories(&self) -> BTreeSet<Records> {
        let first = Records::from([Record::Order(self.id(0, 0), Vec::new())]);
        let (mut all, mut states) = (BTreeSet::new(), BTreeSet::from([[first.clone(), first]]));
        for number in 1..=ACTS_MAX {
            let mut next = BTreeSet::new();
            for (before, unit, meeting) in states.iter().flat_map(|it| (0..6).map(move |way| (it, way % 2, way / 2))) {
                // It hears nothing, or it hears the other, or each hears the other.
                let mut state = before.clone();
                [unit, 1 - unit].into_iter().take(meeting).for_each(|it| state[it] = &before[0] | &before[1]);
                let known = state[unit].clone();
                for act in self.acts(unit, &known, number) {
                    let mut state = state.clone();
                    state[unit] = &known | &act;
                    all.insert(&state[0] | &state[1]);
                    next.insert(state);
                }
            }
            states = next;
        }
        all
    }
}

fn in_force(replica: &Replica) -> Vec<CommandId> {
    let held = replica.commands.iter().filter(|(_, entry)| entry.body.is_some()).map(|(&id, _)| id);
    held.filter(|&id| replica.routes().fate(id).is_in_force()).collect()
}

/// All that a later record's effect can depend on.
fn state(replica: &Replica) -> (BTreeMap<CommandId, (Fate, bool)>, Replacements, Vec<CommandId>) {
    let fates = replica.commands.iter().map(|(&id, entry)| (id, (replica.routes().fate(id), entry.replaced)));
    (fates.collect(), replica.replacements.clone(), replica.standing().collect())
}

fn subsets(histories: &BTreeSet<Records>) -> BTreeSet<Records> {
    let of = |records: &Records, mask: u32| {
        (0..).zip(records).filter(|(place, _)| mask >> place & 1 == 1).map(|(_, record)| record.clone()).collect()
    };
    histories.iter().flat_map(|records| (1..1 << records.len()).map(move |mask| of(records, mask))).collect()
}

#[test]
fn every_order_of_arrival_gives_one_answer_and_none_leaves_a_node_with_no_route_or_the_old_one() {
    let world = World::new();
    let all = subsets(&world.histories());
    let mut fates = Vec::new();
    for held in &all {
        let replica = world.replica(held);
        for last in held {
            let other = world.replica(held.iter().filter(|&record| record != last).chain([last]));
            assert_eq!(state(&other), state(&replica), "{last:?} last of {held:#?}");
        }
        let orders =
            || held.iter().filter_map(|it| if let Record::Order(id, old) = it { Some((*id, old)) } else { None });
        for (id, _) in orders() {
            let fate = replica.routes().fate(id);
            let is_named = orders().any(|(_, replaces)| replaces.contains(&id));
            let has_own_end = held.iter().any(|record| record.id() == id && !matches!(record, Record::Order(..)));
            assert_eq!(fate == Fate::Replaced, is_named, "{id:?} of {held:#?}");
            assert_eq!(fate == Fate::Standing, !is_named && !has_own_end, "{id:?} of {held:#?}");
            fates.extend((!fates.contains(&fate)).then_some(fate));
        }
        let must_leave = orders().next().is_some() && !held.iter().any(Record::is_an_end);
        assert!(!must_leave || !in_force(&replica).is_empty(), "no order is in force with {held:#?}");
    }
    assert_eq!(fates.len(), 6, "the histories reach only {fates:?}");
}

#[test]
fn a_unit_that_knows_all_can_call_any_evacuation_off_and_no_sweep_brings_an_order_back() {
    let world = World::new();
    for mut held in world.histories() {
        for _ in 0..=ACTS_MAX {
            let is_cancel = |act: &Records| act.iter().all(|record| matches!(record, Record::Cancel(..)));
            held.extend(world.acts(1, &held, ACTS_MAX + 1).into_iter().find(is_cancel).unwrap_or_default());
            assert_sweeps_change_nothing(&world, &held);
        }
        assert_eq!(in_force(&world.replica(&held)), [], "{held:#?}");
    }
}

/// Each order that may be swept is, by itself, and the node then restarts.
fn assert_sweeps_change_nothing(world: &World, held: &Records) {
    let replica = world.replica(held);
    let may_go = |(id, entry): &(&CommandId, &Entry)| {
        (entry.expired || entry.cancel.is_some()) && !replica.routes().must_keep(**id)
    };
    for (&id, _) in replica.commands.iter().filter(may_go) {
        let mut restarted = world.replica(held.iter().filter(|record| record.id() != id));
        restarted.join_sweep(id.stream, Arc::new(Sweep { numbers: IdSet::of(id.number), signature: [0; 64].into() }));
        assert_eq!(in_force(&restarted), in_force(&replica), "{id:?} swept from {held:#?}");
    }
}
