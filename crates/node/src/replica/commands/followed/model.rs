//! An exhaustive search of whom an evacuation binds, on a real replica. It takes every history of a few moves of one crew and of its
//! team, every point at which the issuer was cut off, every kind of target, and every order in which the other records arrive.

mod newcomer;

use std::sync::Arc;

use echelon_crdt::{
    Action, Area, Audience, Body, CommandId, Entry, Header, IdSet, IssuedAt, Point, Receipts, StreamId,
};
use echelon_incident::{
    Authority, Cause, Departure, Held, Incident, NodeId, Settings, Tier, Topology, Tree, TreeChange,
};

use crate::replica::{Interest, Replica};

const CREW: &str = "d1-s1-c1";
const RADIO: &str = "d1-s1-c1-u1";
const MOVES: [(&str, &str); 5] = [(CREW, "d1-s1"), (CREW, "d1-s2"), (CREW, "d2-s1"), ("d1-s1", "d1"), ("d1-s1", "d2")];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    One,
    List,
    Area,
}

/// Each with its issuer, and the units and radios that it names.
const ORDERS: [(Kind, &str, &[&str]); 13] = [
    (Kind::One, "d1", &["d1"]),
    (Kind::One, "d1", &["d1-s1"]),
    (Kind::One, "d1", &[CREW]),
    (Kind::One, "d1", &[RADIO]),
    (Kind::One, "d1-s1", &["d1-s1"]),
    (Kind::One, "d2", &["d2"]),
    (Kind::One, "ic", &["d1-s2"]),
    (Kind::List, "d1", &["d1-s1"]),
    (Kind::List, "d1", &["d1-s1", "d1-s2"]),
    (Kind::List, "d1", &[RADIO, "d1-s2-c1-u1"]),
    (Kind::List, "ic", &["d1-s2", "d2"]),
    (Kind::Area, "d1", &["d1-s1"]),
    (Kind::Area, "ic", &["d1"]),
];

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    SignsNoDeparture,
    DepartureLeavesOutItsRadios,
}

#[derive(Clone)]
enum Record {
    /// A move, or a team's report that it has saved one.
    Move(Held),
    Departure(Arc<Departure>),
}

impl Record {
    fn merged_into(&self, tree: &Topology) -> Topology {
        match self {
            Self::Move(held) => tree.with_changes([held.clone()]),
            Self::Departure(departure) => tree.with_departures([departure.clone()]),
        }
    }
}

/// An order, and what the history says of it.
struct Given {
    id: CommandId,
    entry: Entry,
    /// How many of the first records its issuer held.
    known: usize,
    was_listed: bool,
    /// Whether it bound the radio at any time from then on, by all the records that there were.
    is_owed: bool,
    /// Whether the crew was then under both its issuer and a target, if only by two chains. No departure tells that apart.
    may_be_owed: bool,
}

struct Search {
    incident: Incident,
    authority: Authority,
    bug: Option<Bug>,
}

impl Search {
    fn new(bug: Option<Bug>) -> Self {
        let (authority, tree) = (Authority::from_seed([1; 32]), Tree::from_shape("2x2x1x2".parse().unwrap()));
        Self { incident: Incident::new(tree, Settings::default(), &authority).unwrap(), authority, bug }
    }

    fn id(&self, name: &str) -> NodeId {
        self.incident.tree.find(name).unwrap()
    }

    fn tree_of<'a>(&self, records: impl IntoIterator<Item = &'a Record>) -> Topology {
        records.into_iter().fold(self.incident.tree.clone(), |tree, record| record.merged_into(&tree))
    }

    fn replica(&self, tree: &Topology, me: NodeId) -> Replica {
        Replica::new(Arc::new(self.incident.with_tree(tree.clone())), me, 0)
    }

    /// The team and then the crew save the moves that are in force.
    fn saved(&self, mut records: Vec<Record>) -> Vec<Record> {
        let (crew, tree) = (self.id(CREW), self.tree_of(&records));
        let moves = Vec::from_iter(tree.changes().iter().map(|held| held.change.clone()));
        for change in moves.iter().filter(|it| it.unit != crew && !tree.has_saved(it.unit, it.id())) {
            records.push(Record::Move(Held { change: change.clone(), saved_by: IdSet::of(change.unit.0) }));
        }
        for change in moves.iter().filter(|it| it.unit == crew || tree.takes_along(it, crew)) {
            let tree = self.tree_of(&records);
            let has_radios = self.bug != Some(Bug::DepartureLeavesOutItsRadios);
            let radios = if has_radios { tree.units_of_tier(crew, Tier::Device) } else { IdSet::default() };
            let departure = Departure { radios, ..tree.departure_by(crew, change, Cause::Saved) };
            records.extend((!tree.has_saved(crew, change.id())).then(|| Record::Departure(departure.into())));
        }
        records
    }

    /// Each goes on from `records`, with up to so many more moves. A post that `is_deaf` never hears that a move was saved.
    fn histories(&self, records: Vec<Record>, moves: u32, is_deaf: bool) -> Vec<Vec<Record>> {
        let is_heard = |it: &&Record| !is_deaf || matches!(it, Record::Move(held) if held.saved_by.is_empty());
        let (known, post) = (self.tree_of(records.iter().filter(is_heard)), self.authority.credentials(self.id("ic")));
        let mut all = vec![self.saved(records.clone())];
        for [unit, parent] in MOVES.map(|(unit, parent)| [unit, parent].map(|name| self.id(name))) {
            // A crew that joins a team in the middle of that team's move was never in the old division.
            let is_settled = self.tree_of(&records).also_under(parent).next().is_none();
            if moves > 0 && known.parent(unit) != Some(parent) && is_settled {
                let change = TreeChange::sign(&known, unit, known.act_to_move(unit, parent), &post, &[]);
                let unsaved = [records.clone(), vec![Record::Move(Arc::new(change).into())]].concat();
                all.extend(self.histories(self.saved(unsaved.clone()), moves - 1, is_deaf));
                all.extend(self.histories(unsaved, moves - 1, is_deaf).into_iter().skip(1));
            }
        }
        all
    }

    /// `None` if the issuer would refuse it.
    fn order(&self, (kind, issuer, named): (Kind, &str, &[&str]), tree: &Topology) -> Option<Entry> {
        let (issuer, named) = (self.id(issuer), IdSet::from_iter(named.iter().map(|name| self.id(name).0)));
        let narrowed = |audience| Action::Narrowed { is_evacuation: true, audience: Arc::new(audience) };
        let first = NodeId(named.iter().next()?);
        let (target, action) = match kind {
            Kind::One => (first, Action::Evacuate),
            Kind::List => (issuer, narrowed(Audience::List(named.clone()))),
            Kind::Area => (first, narrowed(Audience::Area(Area::new(&[vec![Point::default(); 3]])))),
        };
        let departures = match self.bug {
            Some(Bug::SignsNoDeparture) => Box::default(),
            _ => self.replica(tree, issuer).departures_to_sign(target, &action),
        };
        let (text, token, shuts_out) = Default::default();
        let body = Body { action, text, token, shuts_out, departures, signature: [0; 64].into() };
        let entry = Entry::new(Header { target, expires_s: None, after: [].into() }, IssuedAt::Before(0));
        let is_allowed = named.iter().all(|node| tree.may_contain(issuer, NodeId(node)));
        is_allowed.then(|| Entry { body: Some(body.into()), ..entry })
    }

    fn orders(&self, records: &[Record]) -> Vec<Given> {
        let trees = Vec::from_iter((0..=records.len()).map(|known| self.tree_of(&records[..known])));
        // These hold no order, so they follow no one.
        let replicas = Vec::from_iter(trees.iter().map(|tree| self.replica(tree, self.id("ic"))));
        let all = (0..trees.len()).flat_map(|known| ORDERS.map(|order| (known, order))).zip(1..);
        let given = all.filter_map(|((known, order), number)| {
            let id = StreamId { issuer: self.id(order.1), epoch: 1, incarnation: [0; 4] }.command(number);
            let entry = self.order(order, &trees[known])?;
            let binds = |replica: &Replica| replica.binds(id, &entry, self.id(RADIO));
            let (was_listed, is_owed) = (binds(&replicas[known]), replicas[known..].iter().any(binds));
            let is_near = |tree: &Topology| {
                let holds = |node| tree.may_contain(node, self.id(RADIO));
                holds(id.issuer()) && entry.targets().any(holds)
            };
            let may_be_owed = trees[known..].iter().any(is_near);
            Some(Given { id, entry, known, was_listed, is_owed, may_be_owed })
        });
        given.collect()
    }

    /// For a node that holds the records whose bits are set in `held`.
    fn check(&self, tree: &Topology, held: usize, is_all: bool, orders: &[Given]) -> Result<(), &'static str> {
        let (mut replica, radio) = (self.replica(tree, self.id("ic")), self.id(RADIO));
        for Given { id, entry, was_listed, is_owed, may_be_owed, .. } in
            orders.iter().filter(|it| held.trailing_ones() as usize >= it.known)
        {
            replica.join_entry(*id, entry, 0);
            if *was_listed {
                replica.receipts.entry(*id).or_default().add(Receipts::LISTED, &IdSet::of(radio.0));
            }
            let binds = replica.binds(*id, entry, radio);
            let is_sent = Interest::of_device(radio, self.id(CREW)).wants_body(&replica, *id, entry);
            require(!binds || is_sent, "an order goes to each radio that it binds")?;
            let is_awaited = replica.bound_by(*id, entry).contains(radio.0);
            // A team's move may say that the crew had left that team, before the crew's own records have come.
            let had_left = tree.crews_not_brought_into(id.issuer()).any(|crew| crew == self.id(CREW));
            require(!binds || is_awaited || had_left, "a roll call awaits each radio that is bound")?;
            let is_missed = !is_awaited && !replica.gone_without_departure(*id, entry).contains(radio.0);
            require(!(*was_listed && is_missed), "no move ends the wait for a listed radio")?;
            require(!is_all || binds || !is_owed, "no move unbinds a radio")?;
            require(!is_all || *may_be_owed || !binds, "a radio that had left is not followed")?;
        }
        Ok(())
    }

    /// Returns how many sets of records it has judged.
    fn run(&self, moves: u32) -> Result<usize, &'static str> {
        let mut count = 0;
        for records in [false, true].into_iter().flat_map(|is_deaf| self.histories(Vec::new(), moves, is_deaf)) {
            let (orders, mut trees) = (self.orders(&records), vec![self.incident.tree.clone()]);
            for held in 1..1 << records.len() {
                // Whichever record came last, so by induction in whichever order they all came.
                let lasts = records.iter().enumerate().filter(|(place, _)| held & 1 << place != 0);
                let merged = Vec::from_iter(lasts.map(|(place, last)| last.merged_into(&trees[held ^ 1 << place])));
                require(merged.iter().all(|tree| *tree == merged[0]), "the same records give the same tree")?;
                self.check(&merged[0], held, held + 1 == 1 << records.len(), &orders)?;
                trees.push(merged[0].clone());
            }
            count += trees.len();
        }
        Ok(count)
    }
}

fn require(holds: bool, promise: &'static str) -> Result<(), &'static str> {
    if holds { Ok(()) } else { Err(promise) }
}

#[test]
fn an_evacuation_binds_exactly_those_who_may_have_been_in_its_target() {
    let sets = Search::new(None).run(3).unwrap();
    println!("{sets} sets of records");
    assert!(sets > 5_000);
}

#[test]
fn planted_bugs_are_found() {
    assert_eq!(Search::new(Some(Bug::SignsNoDeparture)).run(2), Err("a radio that had left is not followed"));
    assert_eq!(Search::new(Some(Bug::DepartureLeavesOutItsRadios)).run(2), Err("no move unbinds a radio"));
}
