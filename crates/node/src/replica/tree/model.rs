//! An exhaustive search of what two posts can do to one crew at once, and of an order that is in flight meanwhile. It runs the
//! real merge, and asks a real replica whom the order binds.
//!
//! Any node may get any record at any time, even one that has long been superseded. To see the counts of states:
//! `cargo test -p echelon-node tree::model -- --nocapture`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use echelon_crdt::{Action, Body, Entry, Header, IdSet, IssuedAt, StreamId};
use echelon_incident::{
    Authority, Cause, Credentials, Departure, Incident, NodeId, Settings, Topology, Tree, TreeChange, TreeChangeId,
};

use crate::replica::{Interest, Replica};

/// The two posts come first.
const CREW: usize = 2;

/// A change, or with `true` the crew's departure by that.
type Fact = (TreeChangeId, bool);

#[derive(Clone)]
struct Record {
    change: Arc<TreeChange>,
    departure: Option<Arc<Departure>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    /// A post signs as if it had seen no earlier move.
    ForgetsThePast,
    /// A move counts as saved as soon as it is signed.
    DoesNotWait,
}

#[derive(Clone)]
struct Party {
    tree: Topology,
    /// All that it has ever merged.
    facts: BTreeSet<Fact>,
}

#[derive(Clone)]
struct World {
    parties: [Party; 3],
    /// Each with the changes that came before it, as the search has seen them.
    facts: BTreeMap<Fact, (Record, BTreeSet<TreeChangeId>)>,
    acts_left: u32,
    losses_left: u32,
}

struct Search {
    incident: Incident,
    posts: [Credentials; 2],
    crew: NodeId,
    /// Its first parent, another in that division, and one in the other.
    teams: [NodeId; 3],
    bug: Option<Bug>,
}

impl World {
    fn tell(&mut self, party: usize, fact: Fact) {
        let party = &mut self.parties[party];
        let Record { change, departure } = self.facts[&fact].0.clone();
        party.tree = party.tree.with_changes([change]).with_departures(departure);
        party.facts.insert(fact);
    }

    fn came_before(&self, earlier: &TreeChange, later: &TreeChange) -> bool {
        self.facts[&(later.id(), false)].1.contains(&earlier.id())
    }
}

impl Search {
    fn new(bug: Option<Bug>) -> Self {
        let (authority, tree) = (Authority::from_seed([1; 32]), Tree::from_shape("2x2x1x1".parse().unwrap()));
        let incident = Incident::new(tree, Settings::default(), &authority).unwrap().founded_with_deputy(&authority);
        let id = |name| incident.tree.find(name).unwrap();
        let posts = ["ic", "ic2"].map(|post| authority.credentials(id(post)));
        Self { posts, crew: id("d1-s1-c1"), teams: ["d1-s1", "d1-s2", "d2-s1"].map(id), bug, incident }
    }

    fn newcomer(&self) -> Party {
        Party { tree: self.incident.tree.clone(), facts: BTreeSet::new() }
    }

    /// The tree goes by its id alone.
    fn departure_by(&self, change: &TreeChange) -> Arc<Departure> {
        self.incident.tree.departure_by(self.crew, change, Cause::Saved).into()
    }

    /// Those that a post would not refuse.
    fn changes_by(&self, post: usize, tree: &Topology) -> Vec<TreeChange> {
        let known = if self.bug == Some(Bug::ForgetsThePast) { &self.incident.tree } else { tree };
        let serving = || self.teams.into_iter().filter(|&team| !tree.is_retired(team));
        let parents = serving().filter(|&team| tree.parent(self.crew) != Some(team) || tree.losers().count() > 0);
        let moves =
            parents.filter(|_| !tree.is_retired(self.crew)).map(|team| (self.crew, tree.act_to_move(self.crew, team)));
        let retirements =
            serving().map(|team| (team, tree.act_to_retire(tree.units_in(team), tree.listed_in(team), false)));
        moves.chain(retirements).map(|(unit, act)| TreeChange::sign(known, unit, act, &self.posts[post], &[])).collect()
    }

    fn steps(&self, world: &World) -> Vec<World> {
        let mut worlds = Vec::new();
        let mut step = |change: &mut dyn FnMut(&mut World)| change(worlds.push_mut(world.clone()));
        for (index, party) in world.parties.iter().enumerate() {
            let has_change = |&&(id, is_word): &&Fact| !is_word || party.facts.contains(&(id, false));
            for &fact in world.facts.keys().filter(|fact| !party.facts.contains(fact)).filter(has_change) {
                step(&mut |next| {
                    next.tell(index, fact);
                    // The crew's own view counts from when it has saved that.
                    let change = next.facts[&fact].0.change.clone();
                    if index == CREW && change.is_move() && !next.parties[CREW].tree.is_superseded(fact.0) {
                        let departure = Some(self.departure_by(&change));
                        next.facts.insert((fact.0, true), (Record { change, departure }, [].into()));
                        next.tell(CREW, (fact.0, true));
                    }
                });
            }
            if index != CREW && world.losses_left > 0 && world.acts_left > 0 {
                step(&mut |next| (next.parties[index], next.losses_left) = (self.newcomer(), world.losses_left - 1));
            }
            let changes =
                if index != CREW && world.acts_left > 0 { self.changes_by(index, &party.tree) } else { Vec::new() };
            for change in changes.into_iter().filter(|change| !world.facts.contains_key(&(change.id(), false))) {
                // Only a move says which moves came before it.
                let moves = party.facts.iter().filter(|fact| world.facts[fact].0.change.is_move());
                let earlier = moves.flat_map(|fact| world.facts[fact].1.iter().chain([&fact.0]));
                let is_early = self.bug == Some(Bug::DoesNotWait) && change.is_move();
                let (fact, departure) = ((change.id(), false), is_early.then(|| self.departure_by(&change)));
                let record =
                    (Record { change: Arc::new(change), departure }, earlier.copied().collect::<BTreeSet<_>>());
                step(&mut |next| {
                    next.facts.insert(fact, record.clone());
                    next.tell(index, fact);
                    next.acts_left -= 1;
                });
            }
        }
        worlds
    }

    /// What must hold of any node's tree at any moment.
    fn check_tree(&self, world: &World, Party { tree, facts }: &Party) -> Result<(), &'static str> {
        let changes = || facts.iter().filter(|fact| !fact.1).map(|fact| &world.facts[fact].0.change);
        let listed = changes().filter_map(|change| change.retirees()).flat_map(|it| [&it.units, &it.devices]);
        require(*tree.retired() == IdSet::union(listed), "a retirement takes all whom it lists, and no others")?;
        let counted: u64 = tree.children(tree.top()).map(|division| tree.listed_in(division).len()).sum();
        require(counted == 4 && tree.listed_in(tree.top()).len() == 4, "each device is counted once")?;

        let moves = || changes().filter(|change| change.is_move());
        let last = || moves().filter(|moved| !moves().any(|later| world.came_before(moved, later)));
        let is_in_force = |moved: &&Arc<TreeChange>| !tree.is_superseded(moved.id());
        require(moves().all(|moved| tree.change(moved.id()).is_some()), "every move is kept")?;
        require(last().eq(moves().filter(is_in_force)), "only the moves that no other had seen are in force")?;
        let has_lost = |moved: &&Arc<TreeChange>| moved.parents().next() != tree.parent(self.crew);
        if !tree.is_retired(self.crew) {
            require(last().filter(has_lost).eq(tree.losers()), "each loser is an alarm")?;
            let is_open = |moved: &&Arc<TreeChange>| moved.parents().next().is_some_and(|team| !tree.is_retired(team));
            require(last().filter(is_open).count() == 0 || !last().all(|moved| has_lost(&moved)), "one move wins")?;
            let is_stranded = tree.parent(self.crew).is_some_and(|team| tree.is_retired(team));
            require(is_stranded == tree.stranded().any(|unit| unit == self.crew), "a stranded unit is an alarm")?;
        }
        let mut superiors = moves().filter_map(|moved| moved.parents().next()).chain([self.teams[0]]);
        require(superiors.all(|team| tree.has_ever_commanded(team, self.crew)), "no signature loses its validity")
    }

    /// For a node that knows all that the crew has saved, and perhaps more. Both the chain that the crew believes in and the one
    /// on paper must be able to evacuate it.
    fn check_orders(&self, tree: &Topology, believed: &Topology) -> Result<(), &'static str> {
        let replica = Replica::new(Arc::new(self.incident.with_tree(tree.clone())), tree.top(), 0);
        let device = tree.children(self.crew).next().unwrap();
        for issuer in believed.lineage(self.crew).chain(tree.lineage(self.crew)) {
            let id = StreamId { issuer, epoch: 1, incarnation: [0; 4] }.command(1);
            let order = |action| Entry {
                body: Some(Arc::new(Body {
                    action,
                    text: String::new(),
                    token: None,
                    shuts_out: [].into(),
                    departures: [].into(),
                    signature: [0; 64].into(),
                })),
                ..Entry::new(Header { target: issuer, expires_s: None, after: [].into() }, IssuedAt::Known(0))
            };
            let (evacuation, side) = (order(Action::Evacuate), Interest::of_device(device, self.crew));
            let is_carried = side.wants_body(&replica, id, &evacuation) && side.issuers(tree).contains(issuer.0);
            let awaited = [replica.bound_by(id, &evacuation), replica.leaving_under(id, &evacuation)];
            let is_awaited = IdSet::union(awaited).contains(device.0);
            require(is_carried && is_awaited && replica.binds(id, &evacuation, device), "both chains bind")?;
            let is_bound = replica.binds(id, &order(Action::Notice), device);
            require(is_bound == tree.contains(issuer, self.crew), "other orders go by the present tree")?;
        }
        Ok(())
    }

    /// Returns how many worlds there are, and how many sets of records some node has held.
    fn run(&self, acts_left: u32, losses_left: u32) -> Result<(usize, usize), &'static str> {
        let parties = std::array::from_fn(|_| self.newcomer());
        let mut queue = VecDeque::from([World { parties, facts: BTreeMap::new(), acts_left, losses_left }]);
        let (mut seen, mut trees, mut pairs) = (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
        while let Some(world) = queue.pop_back() {
            let crew = &world.parties[CREW];
            for party in &world.parties {
                match trees.insert(party.facts.clone(), party.tree.clone()) {
                    Some(tree) => require(tree == party.tree, "the same records give the same tree")?,
                    None => self.check_tree(&world, party)?,
                }
                if party.facts.is_superset(&crew.facts)
                    && pairs.insert(echelon_crdt::fingerprint(&(&party.facts, &crew.facts)))
                {
                    self.check_orders(&party.tree, &crew.tree)?;
                }
            }
            queue.extend(self.steps(&world).into_iter().filter(|next| {
                let (known, all) =
                    (next.parties.each_ref().map(|party| &party.facts), Vec::from_iter(next.facts.keys()));
                seen.insert(echelon_crdt::fingerprint(&(known, all, next.losses_left)))
            }));
        }
        Ok((seen.len(), trees.len()))
    }
}

fn require(holds: bool, promise: &'static str) -> Result<(), &'static str> {
    if holds { Ok(()) } else { Err(promise) }
}

fn assert_kept(changes: u32, lost_disks: u32) {
    let (worlds, trees) = Search::new(None).run(changes, lost_disks).unwrap();
    println!("{changes} changes and {lost_disks} lost disks: {worlds} worlds, {trees} sets of records");
    assert!(trees > 100);
}

#[test]
fn every_promise_holds_whatever_two_posts_do() {
    assert_kept(3, 0);
    assert_kept(2, 1);
}

#[test]
#[ignore = "slow"]
fn every_promise_holds_through_three_changes_and_a_lost_disk() {
    assert_kept(3, 1);
}

#[test]
fn planted_bugs_are_found() {
    assert_eq!(
        Search::new(Some(Bug::ForgetsThePast)).run(2, 0),
        Err("only the moves that no other had seen are in force")
    );
    assert_eq!(Search::new(Some(Bug::DoesNotWait)).run(2, 0), Err("both chains bind"));
}
