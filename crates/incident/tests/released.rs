//! These bytes of an enrolled key, and the signatures on amendments, are in released folders.

use std::sync::Arc;

use echelon_incident::{Amendment, Authority, Edit, Newcomer, NodeId};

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
