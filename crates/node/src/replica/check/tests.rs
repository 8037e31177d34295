use std::sync::Arc;

use echelon_crdt::{Action, Body, CommandId, Entry, Header, IssuedAt, SECOND, StreamId};
use echelon_incident::{Authority, Incident, NodeId, Settings, Tier, Topology, Tree, TreeChange};
use ed25519_dalek::Signature;

use super::Invariant;
use crate::replica::Replica;

const MOVER: &str = "d1-s1-c1-u1";

fn incident() -> Incident {
    let tree = Tree::from_shape("2x2x2x2".parse().unwrap());
    Incident::new(tree, Settings::default(), &Authority::from_seed([1; 32])).unwrap()
}

fn id(name: &str) -> NodeId {
    incident().tree.find(name).unwrap()
}

fn order(number: u32) -> CommandId {
    StreamId { issuer: id("d1"), epoch: 1, incarnation: [1; 4] }.command(number)
}

/// It holds a move to another division, and an order from `d1` to a team and to a device of it.
fn replica(me: &str, tree: Topology) -> Replica {
    let mut replica = Replica::new(Arc::new(incident().with_tree(tree)), id(me), 0);
    let mut card = replica.card(id(MOVER));
    (card.crew.value, card.crew.version) = (id("d2-s1-c1"), 1);
    replica.join_card(id(MOVER), &card);
    for (number, target) in [(1, "d1-s1"), (2, "d1-s1-c2-u1")] {
        let header = Header { target: id(target), expires_s: Some(60), after: Box::default() };
        let body = Body {
            action: Action::Evacuate,
            text: String::new(),
            token: None,
            shuts_out: [].into(),
            departures: [].into(),
            signature: Signature::from_bytes(&[0; 64]),
        };
        replica.join_entry(
            order(number),
            &Entry { body: Some(body.into()), ..Entry::new(header, IssuedAt::Known(0)) },
            0,
        );
    }
    replica
}

#[test]
fn a_fault_in_each_invariant_is_found() {
    type Plant = fn(&mut Replica);
    let faults: [(Invariant, Plant); 9] = [
        (Invariant::Whereabouts, |replica| replica.away.clear()),
        (Invariant::Whereabouts, |replica| _ = replica.travelled.insert(id(MOVER).0)),
        (Invariant::Standing, |replica| _ = replica.standing.pop_first()),
        (Invariant::Standing, |replica| _ = replica.cancelled.insert(order(1), 0)),
        (Invariant::Expiries, |replica| _ = replica.expiries.pop_first()),
        (Invariant::Totals, |replica| _ = replica.present.insert(id(MOVER).0)),
        (Invariant::Totals, |replica| replica.rollup.get_mut().remove(&incident().tree, id(MOVER))),
        (Invariant::Totals, |replica| replica.rollup.get_mut().add_command(&incident().tree, id("d2"), 1)),
        (Invariant::Borders, |replica| replica.borders = Default::default()),
    ];
    for (invariant, plant) in faults {
        let mut replica = replica("ic", incident().tree);
        replica.check().unwrap();
        plant(&mut replica);
        assert_eq!(replica.check().unwrap_err().invariant, invariant);
    }
}

#[test]
fn a_post_counts_a_device_whose_card_has_overtaken_the_addition_of_its_crew() {
    let (mut replica, device) = (replica("ic", incident().tree), id("d2-s2-c2-u2"));
    let mut card = replica.card(device);
    card.crew.value = replica.tree().free_unit_id(id("ic"), Tier::Crew, 0).unwrap();
    replica.replace_card(device, Some(card));
    replica.check().unwrap();
    assert_eq!(
        (replica.members(id("ic")).len(), replica.summarise(id("ic"), SECOND).unwrap().totals.devices),
        (16, 16)
    );
}

#[test]
fn a_new_tree_gives_the_totals_of_a_replica_that_began_with_it() {
    let founding = incident().tree;
    let (team, post) = (id("d1-s1"), Authority::from_seed([1; 32]).credentials(id("ic")));
    let change = TreeChange::sign(&founding, team, founding.act_to_move(team, id("d2")), &post, &[]);
    let moved = founding.with_changes([Arc::new(change)]);
    for (me, devices) in [("ic", 16), ("d1", 4), ("d2", 12), ("d1-s1", 3)] {
        let (mut changed, born) = (replica(me, founding.clone()), replica(me, moved.clone()));
        changed.retree(moved.clone());
        changed.check().unwrap();
        assert_eq!(changed.summarise(id(me), SECOND).unwrap().totals.devices, devices, "{me}");
        for unit in moved.units_in(id("ic")).iter().map(NodeId) {
            assert_eq!(changed.summarise(unit, SECOND), born.summarise(unit, SECOND), "{unit:?} on {me}");
        }
    }
}

/// Bug 2348.
#[test]
fn one_id_that_is_signed_for_two_targets_is_counted_once() {
    let mut replica = replica("d1", incident().tree);
    let mut other = replica.commands()[&order(1)].clone();
    other.header.target = id("d1-s2");
    replica.join_entry(order(1), &other, 0);
    assert_eq!(replica.commands()[&order(1)].header, other.header);
    assert!(replica.check().is_ok());
}
