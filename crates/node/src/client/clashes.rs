//! What people are told of two radios that were given one id, or one name, and of one whose name was revoked without it.

use echelon_api::Doubt;
use echelon_crdt::IdSet;
use echelon_incident::NodeId;

use super::Lookup;

impl Lookup<'_> {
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
