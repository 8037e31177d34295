//! Gives a node another tree, and checks its invariants.

use std::sync::Arc;

use echelon_crdt::{CommandId, Track, TrackId};
use echelon_incident::Topology;

use super::Node;
use crate::disk::{CommandRow, Row};
use crate::replica::{Breach, Checked, Invariant};

impl Node {
    pub fn tree(&self) -> &Topology {
        self.replica.tree()
    }

    /// Rebuilds all that is worked out from the tree, which must be of this incident. With the same tree it changes nothing.
    ///
    /// It sends nothing, and chooses no other neighbours.
    pub fn retree(&mut self, tree: Topology) {
        self.replica.retree(tree);
        self.share_tree();
        self.router().retree();
    }

    /// Lends the parts the replica's tree, if that has changed.
    pub(super) fn share_tree(&mut self) {
        if !Arc::ptr_eq(&self.incident, &self.replica.incident) {
            self.incident = self.replica.incident.clone();
            self.endpoint.set_directory(self.incident.clone());
        }
    }

    /// Checks each [`Invariant`], at a cost that grows with all that the node holds. It changes nothing. Call it when
    /// `poll_output` has given `None`.
    pub fn check(&self) -> Result<(), Breach> {
        self.check_again(&mut Checked::default())
    }

    /// The same check, but quicker for one who makes it often.
    pub fn check_again(&self, checked: &mut Checked) -> Result<(), Breach> {
        let is_shared = Arc::ptr_eq(&self.incident, &self.replica.incident);
        Invariant::OneTree.require(is_shared, || "the parts are lent another than the replica's".into())?;
        self.replica.check_again(checked)?;
        self.route.check(self.me, &self.replica, &self.peers)?;
        self.check_saved_first()
    }

    /// A row that the disk fails to give proves nothing.
    fn check_saved_first(&self) -> Result<(), Breach> {
        let is_issued_here = |id: &CommandId| id.stream.incarnation == self.incarnation;
        if let Some(id) = self.replica.own_commands().map(|(&id, _)| id).filter(is_issued_here).last() {
            let is_unsaved = matches!(self.saver.get::<CommandRow>(&Row::Command(id).key()), Ok(None));
            Invariant::SavedFirst.require(!is_unsaved, || format!("{id:?} is not on the disk"))?;
        }
        let id = TrackId { device: self.me, incarnation: self.incarnation };
        let (Some(held), Ok(saved)) = (self.replica.tracks().get(&id), self.saver.get(&Row::Track(id).key())) else {
            return Ok(());
        };
        let (held, saved) =
            (held.snapshot.events(), saved.map_or(0, |(_, track): (TrackId, Track)| track.snapshot.events()));
        Invariant::SavedFirst.require(held <= saved, || format!("it holds {held} of its events, and has saved {saved}"))
    }
}

#[cfg(test)]
mod tests {
    use echelon_crdt::{Entry, Header, IssuedAt, StreamId};
    use echelon_incident::{Amendment, Authority, Edit, Incident, NodeId, Settings, Tree, TreeChange};

    use super::*;
    use crate::peer::{Exchange, Peer};
    use crate::wire::{Advert, Attachment};
    use crate::{Disk, DiskError, Visit};

    struct EmptyDisk;

    impl Disk for EmptyDisk {
        fn scan(&self, _: &[u8], _: &[u8], _: Visit<'_>) -> Result<(), DiskError> {
            Ok(())
        }
    }

    fn authority() -> Authority {
        Authority::from_seed([1; 32])
    }

    fn id(node: &Node, name: &str) -> NodeId {
        node.tree().find(name).unwrap()
    }

    fn started(name: &str) -> Node {
        let tree = Tree::from_shape("2x2x2x2".parse().unwrap());
        let incident = Arc::new(Incident::new(tree, Settings::default(), &authority()).unwrap());
        let credentials = authority().credentials(incident.tree.find(name).unwrap());
        let mut node = Node::new(incident, credentials, Box::new(EmptyDisk), [2; 32], 0).unwrap();
        while node.poll_output(0).is_some() {}
        node.check().unwrap();
        node
    }

    fn attach(node: &mut Node, name: &str) {
        let child = id(node, name);
        let attachment = Attachment { below: node.tree().units_in(child), has_given_all: false };
        node.peers.insert(child, Peer { exchange: Some(Box::<Exchange>::default()), ..Peer::default() });
        node.router().receive_advert(child, 1, Advert { attachment: Some(attachment), ..Advert::default() });
    }

    fn keep_a_revoked_radio(node: &mut Node) {
        let (radio, post) = (id(node, "d1-s1-c1-u1"), authority().credentials(id(node, "ic")));
        node.replica.join_amendment(&Amendment::sign(Edit::Revoke(radio), &post).into());
        node.peers.insert(radio, Peer::default());
    }

    fn miss_a_move(node: &mut Node) {
        let device = id(node, "d1-s1-c1-u1");
        let mut card = node.replica.card(device);
        (card.crew.value, card.crew.version) = (id(node, "d1-s2-c1"), 1);
        node.replica.join_card(device, &card);
    }

    fn issue_unsaved(node: &mut Node) {
        let stream = StreamId { issuer: node.me, epoch: 1, incarnation: node.incarnation };
        let header = Header { target: node.me, expires_s: None, after: Box::default() };
        node.replica.join_entry(stream.command(1), &Entry::new(header, IssuedAt::Known(0)), 0);
    }

    fn count_an_unsaved_event(node: &mut Node) {
        let mut track = Track::default();
        track.snapshot.telemetry = 1;
        node.replica.join_track(TrackId { device: node.me, incarnation: node.incarnation }, &track);
    }

    #[test]
    fn a_fault_in_each_invariant_is_found() {
        type Plant = fn(&mut Node);
        let faults: [(Invariant, &str, Plant); 8] = [
            (Invariant::OneTree, "d1", |node| node.incident = Arc::new(Incident::clone(&node.incident))),
            (Invariant::Sides, "d1-s1", miss_a_move),
            (Invariant::Sides, "d1", |node| {
                attach(node, "d1-s1");
                miss_a_move(node)
            }),
            (Invariant::Neighbours, "d1", |node| node.peers.clear()),
            (Invariant::Neighbours, "d1-s1", |node| node.peers.values_mut().for_each(|peer| peer.is_upstream = true)),
            (Invariant::Neighbours, "d1-s1-c1", keep_a_revoked_radio),
            (Invariant::SavedFirst, "d1", issue_unsaved),
            (Invariant::SavedFirst, "d1-s1-c1-u1", count_an_unsaved_event),
        ];
        for (invariant, name, plant) in faults {
            let mut node = started(name);
            plant(&mut node);
            assert_eq!(node.check().unwrap_err().invariant, invariant, "on {name}");
        }
    }

    #[test]
    fn after_a_new_tree_every_side_has_the_members_that_it_gives() {
        let mut node = started("d1");
        attach(&mut node, "d1-s1");
        let team = id(&node, "d1-s1");
        let members = |node: &Node| {
            [&node.route.interest, &node.peers[&team].exchange.as_ref().unwrap().interest]
                .map(|side| side.members().len())
        };
        assert_eq!(members(&node), [8, 4]);
        let (tree, crew) = (node.tree(), id(&node, "d2-s1-c1"));
        let change = TreeChange::sign(tree, crew, tree.act_to_move(crew, team), &node.credentials, &[]);
        node.retree(tree.with_changes([Arc::new(change)]));
        assert_eq!(members(&node), [10, 6]);
        node.check().unwrap();
    }
}
