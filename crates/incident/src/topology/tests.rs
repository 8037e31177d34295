use super::*;
use crate::{Act, Authority, Cause, Credentials, Departure, Incident, Settings, TreeChange};

fn post() -> Credentials {
    Authority::from_seed([1; 32]).credentials(NodeId::IC)
}

fn changed(tree: &Topology, unit: NodeId, act: Act) -> Option<Topology> {
    let change = TreeChange::sign(tree, unit, act, &post(), &[]);
    change.is_well_formed(tree).then(|| {
        let (awaited, change) = (change.awaited(), Arc::new(change));
        let (crews, units): (Vec<_>, Vec<_>) = awaited.iter().partition(|&node| tree.is_crew(NodeId(node)));
        let tree = tree.with_changes([Held { change: change.clone(), saved_by: units.into_iter().collect() }]);
        tree.with_departures(crews.iter().map(|&crew| tree.departure_by(NodeId(crew), &change, Cause::Saved).into()))
    })
}

fn moved(tree: &Topology, unit: NodeId, parent: NodeId) -> Option<Topology> {
    changed(tree, unit, tree.act_to_move(unit, parent))
}

fn grown(tree: &Topology, parent: NodeId) -> (NodeId, Topology) {
    let unit = tree.free_unit_id(NodeId::IC, tree.tier(parent).below().unwrap(), u64::MAX).unwrap();
    (unit, changed(tree, unit, post().for_new_unit(unit, parent, "New", None).0).unwrap())
}

/// The sets are worked out from the numbering, and `parent` is what they must agree with.
fn assert_sets_agree_with_parents(tree: &Topology) {
    let added = || tree.added_names().map(|(unit, _)| unit);
    let radios = || added().filter(|&unit| tree.is_crew(unit)).flat_map(|crew| tree.spares_of(crew.0..crew.0 + 1));
    let all = || (0..tree.founding.device_ids().end).chain(radios()).map(NodeId).chain(added());
    let known: IdSet = all().map(|node| node.0).collect();
    for unit in all().filter(|&node| tree.is_unit(node)) {
        let inside = |is_wanted: &dyn Fn(NodeId) -> bool| -> IdSet {
            let below = all().filter(|&node| tree.lineage(node).any(|above| above == unit));
            below.filter(|&node| is_wanted(node)).map(|node| node.0).collect()
        };
        assert_eq!(tree.units_in(unit), inside(&|node| tree.is_unit(node)));
        assert_eq!(tree.units_of_tier(unit, Tier::Crew), inside(&|node| tree.is_crew(node)));
        assert_eq!(tree.listed_in(unit), inside(&|node| tree.is_device(node) && tree.is_listed(node)));
        assert_eq!(tree.spares_in(unit).intersection(&known), inside(&|node| !tree.is_listed(node)));
        assert_eq!(tree.child_set(unit), inside(&|node| tree.is_listed(node) && tree.parent(node) == Some(unit)));
        let ring = std::iter::successors(tree.ring_next(unit), |&last| tree.ring_next(last));
        let others = tree.parent(unit).map(|parent| tree.child_set(parent).minus(&IdSet::of(unit.0)));
        let passed: IdSet = ring.take_while(|&other| other != unit).map(|other| other.0).collect();
        assert_eq!(passed, others.unwrap_or_default());
        assert!(tree.lineage(unit).map(|above| tree.rank(above)).is_sorted_by(|lower, higher| lower > higher));
    }
    let units = tree.units_in(tree.top());
    assert!(tree.are_units(&units) && !tree.are_devices(&units) && !tree.are_units(&tree.devices()));
    assert!(tree.are_nodes(&tree.devices()) && !tree.are_nodes(&IdSet::of(tree.repeater_ids().end)));
    let repeaters = IdSet::from(tree.repeater_ids());
    assert_eq!(tree.repeater_ids().start, tree.added_device_ids().end);
    assert!(tree.are_units(&repeaters) && !repeaters.meets(&IdSet::union([units, tree.devices()])));
}

fn uneven() -> Topology {
    let mut sizes = [2, 3, 1].into_iter().cycle();
    Arc::new(Tree::from_fan_outs(|_| sizes.next().unwrap())).into()
}

#[test]
fn every_set_agrees_with_the_parents_after_any_additions_and_moves() {
    let mut tree = uneven();
    assert_sets_agree_with_parents(&tree);
    for first in ["ic", "d1"] {
        let mut parent = tree.find(first).unwrap();
        while !tree.is_crew(parent) {
            (parent, tree) = grown(&tree, parent);
            assert_sets_agree_with_parents(&tree);
        }
    }
    let units = Vec::from_iter(tree.units_in(tree.top()).iter().map(NodeId));
    let count = units.len();
    // Strides that are prime to the number of units mix the tiers, and leave some units empty.
    for turn in 0..count * count {
        let (unit, parent) = (units[turn * 7 % count], units[turn * 11 / count % count]);
        let Some(moved) = moved(&tree, unit, parent) else { continue };
        assert_eq!((moved.parent(unit), moved.code(unit)), (Some(parent), tree.code(unit)));
        tree = moved;
        assert_sets_agree_with_parents(&tree);
    }
    let moves = |&unit: &NodeId| tree.changes_of(unit).filter(|change| change.is_move()).count();
    assert!(units.iter().map(moves).sum::<usize>() > 3 && units.iter().map(moves).max() == Some(1));
}

#[test]
fn a_unit_moves_only_within_its_tier_and_its_old_superior_keeps_only_its_signature() {
    let tree = uneven();
    let id = |name| tree.find(name).unwrap();
    for (unit, parent) in [("ic", "ic"), ("d1-s1", "ic"), ("d1-s1", "d1-s2"), ("d1-s1-c1-u1", "d1-s1-c2")] {
        assert_eq!(moved(&tree, id(unit), id(parent)), None, "{unit} under {parent}");
    }
    let (after, crew) = (moved(&tree, id("d1-s1"), id("d2")).unwrap(), id("d1-s1-c1"));
    assert!(after.may_command(id("d2"), crew) && !after.may_command(id("d1"), crew));
    assert!(after.has_ever_commanded(id("d1"), crew) && !after.has_ever_commanded(id("d1-s2"), crew));
    assert_eq!(moved(&after, id("d1-s1"), id("d1")).unwrap().units_in(id("d1")), tree.units_in(id("d1")));
}

#[test]
fn an_added_node_has_its_tier_code_and_home_before_the_news_of_it() {
    let tree = uneven();
    let (crew, after) = grown(&tree, tree.find("d1-s1").unwrap());
    let radio = NodeId(after.spares_in(crew).iter().last().unwrap());
    assert_eq!((tree.tier(crew), tree.tier(radio), tree.parent(radio)), (Tier::Crew, Tier::Device, Some(crew)));
    assert_eq!(tree.code(radio), "nc131072-x256");
    assert_eq!([crew, radio].map(|node| tree.find_code(&after.code(node))), [Some(crew), Some(radio)]);
    assert!(!tree.is_placed(radio) && after.is_placed(radio));
    for unknown in ["nc0", "nc01", "nc1-x257", "ns1-x1", "nd999999", "n"] {
        assert_eq!(tree.find_code(unknown), None, "{unknown}");
    }
}

#[test]
fn a_move_that_has_overtaken_the_addition_of_its_parent_waits_for_that() {
    let tree = uneven();
    let (crew, (team, grown)) = (tree.find("d1-s1-c1").unwrap(), grown(&tree, tree.find("d2").unwrap()));
    let whole = moved(&grown, crew, team).unwrap();
    let early = tree.with_changes(whole.changes_of(crew).cloned());
    assert_eq!((early.parent(crew), early.losers().count()), (tree.parent(crew), 0));
    assert_eq!(early.with_changes(whole.changes().to_vec()).with_departures(whole.departures().to_vec()), whole);
}

#[test]
fn at_first_the_rings_are_those_that_the_links_are_laid_by() {
    let tree = uneven();
    for node in tree.founding.nodes() {
        assert!(tree.spare_neighbours(node).eq(tree.founding.spare_neighbours(node)));
    }
}

#[test]
fn a_move_that_overtakes_the_addition_of_a_division_has_not_lost() {
    let tree = uneven();
    let (division, with_division) = grown(&tree, NodeId::IC);
    let (team, with_team) = grown(&with_division, division);
    for (tier, parent) in [(Tier::Strike, division), (Tier::Crew, team)] {
        let unit = NodeId(tree.units_of_tier(tree.top(), tier).iter().next().unwrap());
        let all = moved(&with_team, unit, parent).unwrap();
        let early = tree.with_changes(all.changes().iter().filter(|it| it.change.unit != division).cloned());
        assert_eq!((early.parent(unit), early.losers().count()), (tree.parent(unit), 0));
    }
}

fn signed(tree: &Topology, unit: NodeId, act: Act) -> Arc<TreeChange> {
    TreeChange::sign(tree, unit, act, &post(), &[]).into()
}

#[test]
fn a_retirement_that_overtakes_its_units_last_move_makes_no_earlier_one_a_loser() {
    let tree = uneven();
    let [crew, home, other] = ["d1-s1-c1", "d1-s1", "d1-s2"].map(|name| tree.find(name).unwrap());
    let away = moved(&tree, crew, other).unwrap();
    let back = moved(&away, crew, home).unwrap();
    let retirement =
        |tree: &Topology| signed(tree, crew, tree.act_to_retire(IdSet::of(crew.0), IdSet::default(), true));
    assert_eq!(away.with_changes([retirement(&back)]).losers().count(), 0);
    assert_eq!(back.with_changes([retirement(&away)]).losers().count(), 1);
}

#[test]
fn a_crew_that_has_saved_one_move_has_left_though_a_rival_move_has_lost_to_a_retirement() {
    let tree = uneven();
    let [crew, home, other] = ["d1-s1-c1", "d1-s1", "d1-s2"].map(|name| tree.find(name).unwrap());
    let (closed, tree) = grown(&tree, tree.parent(home).unwrap());
    let rival = signed(&tree, crew, tree.act_to_move(crew, closed));
    let retirement = signed(&tree, closed, tree.act_to_retire(IdSet::of(closed.0), IdSet::default(), true));
    let unsaved = tree.with_changes([signed(&tree, crew, tree.act_to_move(crew, other))]);
    for (tree, is_saved) in [(unsaved, false), (moved(&tree, crew, other).unwrap(), true)] {
        let tree = tree.with_changes([rival.clone(), retirement.clone()]);
        assert_eq!((tree.parent(crew), tree.may_contain(closed, crew)), (Some(other), true));
        assert_eq!(tree.may_contain(home, crew), !is_saved, "bug 3541");
    }
}

#[test]
fn a_unit_leaves_a_retired_parent_once_each_of_its_crews_has_given_the_move_up() {
    let tree = Topology::from(Arc::new(Tree::from_shape("2x1x2x1".parse().unwrap())));
    for (unit, closed, crews) in [("d1-s1-c1", "d2-s1", &["d1-s1-c1"][..]), ("d1-s1", "d2", &["d1-s1-c1", "d1-s1-c2"])]
    {
        let [unit, closed] = [unit, closed].map(|name| tree.find(name).unwrap());
        let retirement = signed(&tree, closed, tree.act_to_retire(tree.units_in(closed), IdSet::default(), true));
        let mut tree = moved(&tree, unit, closed).unwrap().with_changes([retirement]);
        let lost = tree.changes_of(unit).next().unwrap().clone();
        for crew in Vec::from_iter(crews.iter().map(|name| tree.find(name).unwrap())) {
            assert!(tree.may_contain(closed, crew) && tree.moves_to_give_up(crew).eq([lost.id()]));
            let departure = tree.departure_by(crew, &lost, Cause::Lost);
            assert!(departure.left.contains(closed.0) && tree.departures().iter().all(|it| it.id() != departure.id()));
            tree = tree.with_departures([departure.into()]);
        }
        assert_eq!(tree.unsaved_moves().count(), 0, "bug 3541");
    }
}

#[derive(Clone)]
enum Record {
    Change(Held),
    Departure(Arc<Departure>),
}

/// Merges each set of the records by every way that it can be reached from a smaller one, which covers every order.
fn merged_in_every_order(tree: &Topology, records: &[Record]) -> Topology {
    let mut trees = vec![tree.clone()];
    for set in 1..1usize << records.len() {
        let members = records.iter().enumerate().filter(|(place, _)| set >> place & 1 == 1);
        let mut ways = members.map(|(place, record)| match record.clone() {
            Record::Change(held) => trees[set ^ 1 << place].with_changes([held]),
            Record::Departure(departure) => trees[set ^ 1 << place].with_departures([departure]),
        });
        let first = ways.next().unwrap();
        assert!(ways.all(|other| other == first), "the set {set:b}");
        // A start reads the departures, and then all the changes at once.
        assert_eq!(tree.with_departures(first.departures().to_vec()).with_changes(first.all_changes().cloned()), first);
        trees.push(first);
    }
    trees.pop().unwrap()
}

#[test]
fn the_tree_and_the_departures_are_the_same_for_every_order_of_arrival() {
    let tree = Topology::from(Arc::new(Tree::from_shape("2x2x2x1".parse().unwrap())));
    let id = |name| tree.find(name).unwrap();
    let [crew, home, second, third] = ["d1-s1-c1", "d1-s1", "d1-s2", "d2-s1"].map(id);
    let move_to = |tree: &Topology, unit, parent| signed(tree, unit, tree.act_to_move(unit, parent));
    let key = Authority::from_seed([1; 32]).credentials(crew).signing_key();
    let departure = |tree: &Topology, change: &TreeChange, cause, radio| Departure {
        radios: IdSet::of(id(radio).0),
        ..tree.departure_by(crew, change, cause)
    };
    // Two posts move the crew at once, and a later move settles that. One of them has also moved its first team.
    let [first, rival] = [second, third].map(|team| move_to(&tree, crew, team));
    let both = tree.with_changes([first.clone(), rival.clone()]);
    let (last, of_team) = (move_to(&both, crew, third), move_to(&tree, home, id("d2")));
    let (after_first, after_last) = (tree.with_changes([first.clone()]), both.with_changes([last.clone()]));
    let converted = departure(&after_first, &first, Cause::Converted, "d1-s1-c1-u1");
    let twice = ["d1-s1-c1-u1", "d1-s2-c1-u1"].map(|radio| departure(&after_last, &last, Cause::Saved, radio));
    let saved = |change: &Arc<TreeChange>, unit: NodeId| Held { change: change.clone(), saved_by: IdSet::of(unit.0) };
    let changes = [
        first.clone().into(),
        saved(&first, second),
        rival.into(),
        last.into(),
        of_team.clone().into(),
        saved(&of_team, home),
    ];
    let departures = twice.into_iter().chain([converted.clone()]).map(|it| it.signed_with(&key)).chain([converted]);
    let records = changes.into_iter().map(Record::Change).chain(departures.map(|it| Record::Departure(it.into())));

    let all = merged_in_every_order(&tree, &Vec::from_iter(records));
    assert_eq!((all.parent(crew), all.also_under(crew).count(), all.moves_of(crew).count()), (Some(third), 0, 3));
    assert_eq!(all.change(first.id()).unwrap().saved_by, IdSet::of(second.0));
    assert_eq!(Vec::from_iter(all.departures().iter().map(|it| it.signature.is_some())), [true; 3]);
    assert_eq!(all.last_departures_of(crew).len(), 1);
    assert!(all.may_contain(id("d1"), id("d1-s1-c2")), "the team's other crew has written no departure");
}

#[test]
fn an_old_disks_last_move_takes_a_crew_out_of_its_first_division() {
    let tree = Topology::from(Arc::new(Tree::from_shape("2x2x2x1".parse().unwrap())));
    let [division, crew, second, third] = ["d1", "d1-s1-c1", "d2-s1", "d2-s2"].map(|name| tree.find(name).unwrap());
    let away = moved(&tree, crew, second).unwrap();
    let last = signed(&away, crew, away.act_to_move(crew, third));
    // An earlier release kept only this move.
    let stored = tree.with_changes([Held { change: last.clone(), saved_by: IdSet::of(third.0) }]);
    let converted = stored.with_departures([stored.departure_by(crew, &last, Cause::Converted).into()]);
    let to = Addressed { issuer: division, named: &IdSet::of(division.0) };
    assert!(!converted.may_contain(division, crew));
    assert_eq!(converted.followed_among(converted.departures(), to, |_| false).count(), 1);
}

#[test]
fn an_evacuation_does_not_grow_with_every_move_of_a_crew() {
    let mut tree = Topology::from(Arc::new(Tree::from_shape("2x2x2x1".parse().unwrap())));
    let [division, crew, home, other] = ["d1", "d1-s1-c1", "d1-s1", "d2-s1"].map(|name| tree.find(name).unwrap());
    let [early, late] = [(); 2].map(|()| {
        for team in [other, home].repeat(40) {
            tree = moved(&tree, crew, team).unwrap();
        }
        tree.departures_to_sign(Addressed { issuer: division, named: &IdSet::of(division.0) }, |_| None).len()
    });
    assert!(late <= early, "bug 3282: it names {early} departures, and later {late}");
}

#[test]
fn a_list_keeps_the_ids_of_those_who_have_gone_and_has_only_its_posts_own_retirements() {
    let (authority, founding) = (Authority::from_seed([1; 32]), Tree::from_shape("1x1x1x1".parse().unwrap()));
    let first = Incident::new(founding, Settings::default(), &authority).unwrap().tree;
    let (post, team, mut tree) = (authority.credentials(NodeId::IC), first.find("d1-s1").unwrap(), first.clone());
    let mut crews = IdSet::default();
    while crews.len() < 128 {
        assert_eq!(tree.list_of_gone(&IdSet::default(), |_| true), None);
        let crew = tree.free_unit_id(NodeId::IC, Tier::Crew, 0).unwrap();
        let acts = [
            post.for_new_unit(crew, team, "crew", None).0,
            tree.act_to_retire(IdSet::of(crew.0), IdSet::default(), true),
        ];
        tree = tree.with_changes(acts.map(|act| Arc::new(TreeChange::sign(&tree, crew, act, &post, &[]))));
        crews.insert(crew.0);
    }
    let one = crews.iter().next().unwrap();
    assert_eq!(tree.list_of_gone(&IdSet::of(one), |_| true), None);
    assert_eq!(tree.list_of_gone(&IdSet::default(), |change| change.unit.0 != one), None);

    let (division, act) = tree.list_of_gone(&IdSet::default(), |_| true).unwrap();
    let list = Arc::new(TreeChange::sign_unmarked(division, NodeId::IC, act, &post.signing_key()));
    assert!(list.is_well_formed(&first));
    assert_eq!(tree.with_changes([list.clone()]).list_of_gone(&IdSet::default(), |_| true), None);
    let emptied = first.with_changes([list]);
    assert_eq!((emptied.retired(), emptied.leaving().len()), (&crews, 0));
    assert_eq!(emptied.free_unit_id(NodeId::IC, Tier::Crew, 0), tree.free_unit_id(NodeId::IC, Tier::Crew, 0));
}
