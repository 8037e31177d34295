//! What people are told of two radios that were given one id, or one name, and of one whose name was revoked without it.

use echelon_api::Doubt;
use echelon_crdt::IdSet;
use echelon_incident::NodeId;

use super::{Lookup, Outcome};

impl Lookup<'_> {
    /// Of several that share a name, the only one that is this node, or a unit above or below it.
    pub fn sole_near_namesake(&self, name: &str) -> Option<NodeId> {
        let tree = &self.incident.tree;
        let named = self.replica.find(name).filter(|&named| tree.find_code(name) != Some(named))?;
        let rivals = Some(self.replica.rivals(named)).filter(|rivals| !rivals.is_empty())?;
        let mut near = rivals.iter().map(NodeId).chain([named]).filter(|&node| {
            node == self.me
                || self.replica.units_above().any(|above| above == node)
                || (tree.is_unit(node) && tree.contains(self.me, node))
        });
        near.next().filter(|_| near.next().is_none())
    }

    /// For a read or a message, neither of which can be meant for a namesake elsewhere.
    pub fn find_near(&self, name: &str) -> Outcome<NodeId> {
        self.sole_near_namesake(name).map_or_else(|| self.find(name), Ok)
    }

    /// Of the clashes that concern any of these radios.
    pub fn clash_doubts(&self, radios: &IdSet) -> Vec<Doubt> {
        let contested = radios.intersection(&self.replica.amendments.contested());
        let doubled = self.replica.doubled_names().filter(|namesakes| namesakes.meets(radios));
        let of_ids = contested.iter().filter_map(|radio| self.doubt_of_id(NodeId(radio)));
        let revoked = radios.intersection(&self.replica.amendments.maybe_revoked());
        let of_revocations = revoked.iter().map(|radio| self.doubt_of_revocation(NodeId(radio)));
        of_ids.chain(doubled.filter_map(|namesakes| self.doubt_of_name(&namesakes))).chain(of_revocations).collect()
    }

    /// To shut out a radio that was given out later would leave its holder with no mayday.
    fn doubt_of_revocation(&self, radio: NodeId) -> Doubt {
        let name = self.name(radio);
        let text = format!(
            "{name} has been revoked, but on a disk that did not know of its present radio, and no node can tell which came \
             first. That radio works meanwhile. Revoke {name} again to shut it out, or replace it if {name} is to serve."
        );
        Doubt::new("maybe_revoked", text).about([name])
    }

    fn doubt_of_id(&self, radio: NodeId) -> Option<Doubt> {
        let names = Some(self.replica.unsettled_names(radio)).filter(|names| !names.is_empty())?;
        let who = names.join(" and ");
        let doubt = match self.replica.is_on_roster(radio) {
            true => Doubt::new(
                "one_id_two_radios",
                format!(
                    "Two radios were enrolled under one id, for {who}. What either says may be the other's, so neither counts as \
                     present or as having an order. Check on them by voice, and replace both radios."
                ),
            ),
            false => Doubt::new(
                "shut_out_with_another",
                format!(
                    "The radio of {who} shared its id with another, so whatever shut out one has shut out both. Give each name a \
                     new radio, or revoke it."
                ),
            ),
        };
        Some(doubt.about(names))
    }

    fn doubt_of_name(&self, radios: &IdSet) -> Option<Doubt> {
        let name = self.name(NodeId(radios.iter().next()?));
        let place = |radio| format!("{} in {}", self.incident.tree.code(radio), self.name(self.replica.crew_of(radio)));
        let places = Vec::from_iter(radios.iter().map(NodeId).map(place)).join(" and ");
        let text = format!(
            "The name {name} was given to more than one radio: {places}. Each is listed, and gets an order of its own when you \
             give one to that name. Replacing the radio of {name} shuts them all out, and leaves one."
        );
        Some(Doubt::new("one_name_two_radios", text).about([name]))
    }
}
