//! Finds out why a handshake fails, so that both ends can say so.
//!
//! Two nodes that differ share no key, so none of this is authenticated. It is for logs, and changes nothing.

use std::fmt;

use echelon_incident::{Incident, NodeId};
use serde::{Deserialize, Serialize};

use crate::packet::{Digest, WIRE_VERSION, digest};
use crate::radios::Address;

/// What a node would need of a peer. Every later wire must begin its terms in the same way.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Terms {
    wire: u8,
    pub is_answer: bool,
    pub node: NodeId,
    /// The unit that the dialler wants, if it was the one to ask.
    dialled: Option<NodeId>,
    keys: Digest,
    catalogue: Digest,
    /// Of the keys, the catalogue and the tree together.
    whole: Digest,
}

/// A node that this one can't talk to, by its own account.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mismatch {
    pub peer: NodeId,
    pub from: Address,
    pub cause: Cause,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// `None` for wires 1 and 2, which don't say which they are.
    Wire(Option<u8>),
    Incident,
    Catalogue,
    Tree,
    /// The dialler has the wrong address for this unit.
    Address(NodeId),
}

impl Terms {
    pub fn of(incident: &Incident, node: NodeId) -> Self {
        Self {
            wire: WIRE_VERSION,
            is_answer: false,
            node,
            dialled: None,
            keys: digest(
                &incident
                    .keys
                    .unit_link_key(&incident.founding.clone().into(), incident.tree.top())
                    .unwrap_or_default(),
            ),
            catalogue: digest(&postcard::to_stdvec(&incident.settings.catalogue).expect("a catalogue serialises")),
            whole: digest(&incident.fingerprint()),
        }
    }

    pub fn for_dial(self, unit: NodeId) -> Self {
        Self { dialled: Some(unit), ..self }
    }

    pub fn in_answer_to(self, theirs: &Self) -> Self {
        Self { is_answer: true, dialled: theirs.dialled, ..self }
    }

    pub fn differ_from(&self, theirs: &Self) -> Option<Cause> {
        let reached = if theirs.is_answer { theirs.node } else { self.node };
        match () {
            () if self.wire != theirs.wire => Some(Cause::Wire(Some(theirs.wire))),
            () if self.keys != theirs.keys => Some(Cause::Incident),
            () if self.catalogue != theirs.catalogue => Some(Cause::Catalogue),
            () if self.whole != theirs.whole => Some(Cause::Tree),
            () => theirs.dialled.filter(|&unit| unit != reached).map(Cause::Address),
        }
    }

    /// It ends in a checksum, so that a damaged packet raises no false alarm.
    pub fn to_bytes(self) -> Vec<u8> {
        let body = postcard::to_stdvec(&self).expect("terms serialise");
        [body.as_slice(), &digest(&body)].concat()
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (body, _) = bytes.split_last_chunk().filter(|&(body, sum)| digest(body) == *sum)?;
        postcard::from_bytes(body).ok()
    }
}

/// Says what is wrong with the link, and what mends it.
impl fmt::Display for Cause {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Wire(theirs) => {
                let theirs = theirs.map_or("1 or 2".to_owned(), |version| version.to_string());
                write!(
                    out,
                    "it speaks wire version {theirs} and this node speaks {WIRE_VERSION}; run one release on both"
                )
            }
            Self::Incident => out.write_str("it is of another incident; take both folders from one `echelon init`"),
            Self::Catalogue => out.write_str("it has another catalogue; give both the same settings.toml"),
            Self::Tree => out.write_str("it has another tree of units; give both the same directory.bin"),
            Self::Address(_) => out.write_str("another unit was dialled at this address; correct addresses.txt"),
        }
    }
}

#[cfg(test)]
mod tests {
    use echelon_incident::{Authority, Settings, Tree};

    use super::*;

    #[test]
    fn a_later_wire_is_named_even_if_its_terms_are_longer() {
        let tree = Tree::from_shape("1x1x1x1".parse().unwrap());
        let ours =
            Terms::of(&Incident::new(tree, Settings::default(), &Authority::from_seed([1; 32])).unwrap(), NodeId(1));
        let body = postcard::to_stdvec(&(Terms { wire: WIRE_VERSION + 1, whole: [0; 4], ..ours }, "more")).unwrap();
        let theirs = Terms::parse(&[body.as_slice(), &digest(&body)].concat()).unwrap();
        assert_eq!(ours.differ_from(&theirs), Some(Cause::Wire(Some(WIRE_VERSION + 1))));
    }
}
