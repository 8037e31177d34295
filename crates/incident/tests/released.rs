//! These bytes of an enrolled key, and the signatures on amendments, are in released folders.

use std::sync::Arc;

use echelon_incident::{
    Act, Amendment, Authority, Cause, Departure, Edit, IdSet, Newcomer, NodeId, Tier, Topology, Tree, TreeChange,
    layout,
};

/// Signatures are deterministic, so each text also pins what was signed and how the keys are derived.
#[test]
fn amendments_and_an_enrolled_key_have_their_released_bytes() {
    let ic = Authority::from_seed([1; 32]).credentials(NodeId::IC);
    let newcomer = Newcomer {
        device: NodeId(400),
        name: "Engine 12".into(),
        kind: "engine".into(),
        capabilities: [(1, 1_900)].into_iter().collect(),
        replaces: vec![NodeId(9)],
        moves: vec![2],
    };
    let enrolled = ic.for_newcomer(Arc::new(Amendment::sign(Edit::Enrol(newcomer.into()), &ic)));
    let revocation = Amendment::sign(Edit::Revoke(NodeId(9)), &ic).signature;
    // As a disk holds it: the variant, the device and the signature.
    let revocation = [&[1, 9][..], &revocation.to_bytes()].concat();
    assert_eq!(format!("{}\n{}\n", enrolled.to_text(), hex::encode(revocation)), include_str!("released.txt"));
}

/// The key holds one change of each kind, as a disk does.
#[test]
fn changes_to_the_tree_and_an_added_relays_key_have_their_released_bytes() {
    let ic = Authority::from_seed([1; 32]).credentials(NodeId::IC);
    let mut tree = Topology::from(Arc::new(Tree::from_shape("2x1x1x1".parse().unwrap())));
    let unit = tree.free_unit_id(NodeId::IC, Tier::Strike, 7).unwrap();
    let (addition, relay) = ic.for_new_unit(unit, NodeId(1), "Engines", Some("192.0.2.7:1".into()));
    let acts: [&dyn Fn(&Topology) -> Act; 4] = [
        &|_| addition.clone(),
        &|tree| tree.act_to_move(unit, NodeId(2)),
        &|_| Act::Address("192.0.2.8:1".into()),
        &|tree| tree.act_to_retire(IdSet::of(unit.0), IdSet::of(7), true),
    ];
    for act in acts {
        tree = tree.with_changes([Arc::new(TreeChange::sign(&tree, unit, act(&tree), &ic, &[]))]);
    }
    let relay = relay.to_start_in(&tree);
    assert_eq!(
        (relay.tree_changes.len(), &blake3::hash(relay.to_text().as_bytes()).to_hex()[..16]),
        (4, "2009ae5b942f132e")
    );
}

#[test]
fn a_departure_has_its_released_bytes() {
    let authority = Authority::from_seed([1; 32]);
    let tree = Topology::from(Arc::new(Tree::from_shape("2x1x1x1".parse().unwrap())));
    let [crew, team] = ["d1-s1-c1", "d2-s1"].map(|name| tree.find(name).unwrap());
    let act = tree.act_to_move(crew, team);
    let change = Arc::new(TreeChange::sign(&tree, crew, act, &authority.credentials(NodeId::IC), &[]));
    let unsigned = tree.with_changes([change.clone()]).departure_by(crew, &change, Cause::Converted);
    let departure = Departure { radios: IdSet::of(7), elsewhere: IdSet::of(9), ..unsigned };
    let bytes = layout::to_bytes::<()>(&departure.signed_with(&authority.credentials(crew).signing_key()));
    assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "b4d644078813e57d");
}
