//! One id or one name that was given to two radios.
//!
//! An enrolment waits for no one, so its signer may not know of another: one from a disk that it has lost, or from a second signer.
//! Neither record wins. A clash follows from the set of amendments alone, so every node that has both sees the same.
//!
//! Two radios with one name have ids of their own, and so work as any others do. Two with one id can't be told apart, so their
//! receipts count for neither, and whatever shuts one out shuts out both.

use std::collections::BTreeSet;

use echelon_crdt::IdSet;
use echelon_incident::{Listing, NodeId, name};

use super::Amendments;
use crate::replica::Replica;

impl Amendments {
    /// The ids that were given to two radios, whether or not they have been retired since.
    pub fn contested(&self) -> IdSet {
        self.contested.clone()
    }

    /// Whether the signer of a radio's enrolment knew of the revocation that has this tag.
    pub fn came_after(&self, radio: NodeId, tag: [u8; 4]) -> bool {
        self.of(radio).filter_map(|enrolment| enrolment.heritage()).any(|heritage| heritage.overruled.contains(&tag))
    }

    /// The radios on the roster whose enrolment and whose name's revocation were each made without the other.
    pub fn maybe_revoked(&self) -> IdSet {
        let unordered =
            |(name, tag): &(String, _)| Vec::from_iter(self.named(name).filter(|&radio| !self.came_after(radio, *tag)));
        IdSet::from_iter(self.revoked_names.iter().flat_map(unordered).map(|radio| radio.0)).minus(&self.retired)
    }

    /// Whether a later radio has taken this name from that id.
    fn has_passed_on(&self, radio: NodeId, name: &str) -> bool {
        let mut later = self.named(name).filter_map(|other| self.newcomer(other));
        later.any(|newcomer| newcomer.replaces.contains(&radio))
    }
}

impl Replica {
    /// In order. Only a contested id has more than one.
    pub fn names(&self, node: NodeId) -> Vec<String> {
        if !self.amendments.contested.contains(node.0) {
            return vec![self.name(node)];
        }
        let newcomers = self.amendments.of(node).filter_map(|amendment| amendment.newcomer());
        let resting = self.listing_at_rest(node).map(|listing| listing.name.to_owned());
        BTreeSet::from_iter(newcomers.map(|newcomer| newcomer.name.clone()).chain(resting)).into_iter().collect()
    }

    /// Those that a roll call gives it. A name that has gone from a shared id to a radio on the roster is that radio's.
    pub fn names_on_roll(&self, radio: NodeId) -> Vec<String> {
        let mut names = self.names(radio);
        if self.amendments.contested.contains(radio.0) && !self.is_on_roster(radio) {
            names.retain(|name| !self.amendments.named(name).any(|other| self.is_on_roster(other)));
        }
        names
    }

    /// Whether no other radio has its id, and no other on the roster has its name.
    pub fn is_only_bearer(&self, radio: NodeId) -> bool {
        !self.amendments.contested.contains(radio.0)
            && self.amendments.named(&self.name(radio)).all(|other| other == radio || !self.is_on_roster(other))
    }

    /// The shared ids that have been shut out, and have left a name with no radio.
    pub fn shut_out_with_another(&self) -> IdSet {
        let retired = self.amendments.contested.intersection(&self.amendments.retired);
        retired.iter().filter(|&radio| !self.names_on_roll(NodeId(radio)).is_empty()).collect()
    }

    /// How many names these devices have in a roll call.
    pub fn head_count(&self, devices: &IdSet) -> u64 {
        let contested = devices.intersection(&self.amendments.contested);
        let names = contested.iter().map(|radio| self.names_on_roll(NodeId(radio)).len() as u64);
        devices.len() - contested.len() + names.sum::<u64>()
    }

    /// What a radio was listed with under one of its names.
    pub fn listing_as(&self, radio: NodeId, name: &str) -> Option<Listing<'_>> {
        let mut listings = self.amendments.of(radio).filter_map(|amendment| Some(amendment.newcomer()?.listing()));
        let is_contested = self.amendments.contested.contains(radio.0);
        listings.find(|listing| is_contested && name::fold(listing.name) == name::fold(name)).or(self.listing(radio))
    }

    /// The names of a contested id that no later radio has taken over.
    pub fn unsettled_names(&self, radio: NodeId) -> Vec<String> {
        self.names(radio).into_iter().filter(|name| !self.amendments.has_passed_on(radio, name)).collect()
    }

    /// For each name that several radios on the roster have, those radios.
    pub fn doubled_names(&self) -> impl Iterator<Item = IdSet> {
        let shared = self.amendments.by_name.values().filter(|radios| radios.len() > 1);
        shared.map(|radios| radios.minus(&self.amendments.retired)).filter(|radios| radios.len() > 1)
    }

    /// The other radios on the roster that have this one's name, or likewise for a unit.
    pub fn rivals(&self, radio: NodeId) -> IdSet {
        if self.tree().is_unit(radio) {
            return self.rival_units(radio).map(|unit| unit.0).collect();
        }
        let namesakes = self.doubled_names().filter(|radios| radios.contains(radio.0));
        IdSet::union(namesakes).minus(&IdSet::of(radio.0))
    }

    /// The devices that an order to this node's name is for beside its own.
    pub fn members_of_rivals(&self, node: NodeId) -> IdSet {
        IdSet::union(self.rivals(node).iter().map(|rival| self.members(NodeId(rival))))
    }

    /// The radios on the roster that share an id or a name.
    pub fn clashing(&self) -> IdSet {
        IdSet::union(self.doubled_names().chain([self.amendments.contested.minus(&self.amendments.retired)]))
    }
}
