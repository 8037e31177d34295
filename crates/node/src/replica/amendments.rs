//! Who is on the roster, once devices have been enrolled, replaced and revoked.

mod bars;
mod clashes;
mod voided;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use echelon_crdt::{IdSet, Time, Visit};
use echelon_incident::{Amendment, AmendmentId, Ban, Heritage, Listing, Newcomer, NodeId, Topology, name};

use super::Replica;
use crate::period::Timer;
use echelon_crdt::SECOND;

/// How long clients are kept from a radio's events for want of its name. After that its code is better than silence.
pub const NAME_WAIT: Timer = Timer::new(20 * SECOND, 6);

#[derive(Default)]
pub struct Amendments {
    /// On `ic`: the revocations, of radios and of relays, that a neighbour has said are on its disk.
    pub saved_elsewhere: BTreeSet<AmendmentId>,
    /// Those that stand.
    records: BTreeMap<AmendmentId, Arc<Amendment>>,
    void: BTreeMap<AmendmentId, Arc<Amendment>>,
    /// The spare ids that have been given out, whether or not they have been retired since.
    enrolled: IdSet,
    /// The radios that are off the roster: revoked, replaced, or retired with their units.
    retired: IdSet,
    /// Those of them whose keys are dead. A radio that goes home is still heard.
    shut_out: IdSet,
    /// The radios that a post's order has shut out ahead of their amendment, each with since when.
    pub barred: BTreeMap<NodeId, Time>,
    pub bars: bars::Bars,
    contested: IdSet,
    /// The enrolled radios that have had each name, in small letters.
    by_name: BTreeMap<String, IdSet>,
    /// Each name that has been revoked, in small letters, with that revocation's tag.
    revoked_names: Vec<(String, [u8; 4])>,
    /// For each radio that was replaced, the latest one to have its name.
    successors: BTreeMap<NodeId, NodeId>,
    /// For each other radio whose enrolment is void, the one that has its name.
    bearers: BTreeMap<NodeId, NodeId>,
    /// When this start heard of each retirement that its disk did not have.
    retired_by: BTreeMap<NodeId, Time>,
    /// On `ic`, the radios that this start has enrolled, each with when.
    pub enrolled_here: Vec<(Time, NodeId)>,
    /// On a post, a time by which the other had enrolled a radio that [may be revoked](Self::maybe_revoked).
    pub enrolled_there_by: BTreeMap<NodeId, Time>,
    /// On a post, when this start saved each of its revocations of a name.
    pub revoked_at: BTreeMap<AmendmentId, Time>,
    /// On `ic`, the radios that this start has revoked.
    pub revoked_here: IdSet,
    /// The radios whose events came ahead of their enrolment: when first, and when we last asked for it.
    pub awaited: BTreeMap<NodeId, (Time, Time)>,
    /// The radios whose maydays or commands were on the disk without their enrolment. Their wait began at the start.
    unnamed_on_disk: IdSet,
}

fn under(all: &BTreeMap<AmendmentId, Arc<Amendment>>, device: NodeId) -> impl Iterator<Item = &Arc<Amendment>> {
    all.range(AmendmentId { device, tag: 0 }..=AmendmentId { device, tag: u32::MAX }).map(|(_, amendment)| amendment)
}

impl Amendments {
    pub fn records(&self) -> &BTreeMap<AmendmentId, Arc<Amendment>> {
        &self.records
    }

    pub fn enrolled(&self) -> &IdSet {
        &self.enrolled
    }

    pub fn retired(&self) -> &IdSet {
        &self.retired
    }

    pub fn shut_out(&self) -> &IdSet {
        &self.shut_out
    }

    pub(super) fn follow_tree(&mut self, tree: &Topology) {
        self.retired.insert_all(&tree.retired().intersection(&tree.devices()));
        self.find_bearers(tree);
    }

    /// Whether an amendment or an order says that this radio is to have no session.
    pub fn refuses(&self, radio: NodeId) -> bool {
        self.shut_out.contains(radio.0) || self.barred.contains_key(&radio)
    }

    /// Whether it is off the roster, and no later radio has its name.
    pub fn is_released(&self, radio: NodeId) -> bool {
        self.retired.contains(radio.0) && !self.successors.contains_key(&radio)
    }

    /// Those that enrol or revoke this very id.
    pub fn of(&self, device: NodeId) -> impl Iterator<Item = &Arc<Amendment>> {
        under(&self.records, device).filter(|amendment| amendment.ban().is_none())
    }

    /// If the radio has just one amendment, which enrols it and replaces no one.
    pub fn lone_enrolment(&self, radio: NodeId) -> Option<(&Arc<Amendment>, &Newcomer)> {
        let mut all = self.of(radio);
        let amendment = all.next().filter(|first| all.next().is_none() && first.heritage().is_none())?;
        let is_plain = |newcomer: &&Newcomer| newcomer.replaces.is_empty() && !self.shut_out.contains(radio.0);
        Some((amendment, amendment.newcomer().filter(is_plain)?))
    }

    /// Those enrolments of resting radios are on the disk alone from now on.
    pub(super) fn leave_to_disk(&mut self, id: AmendmentId) {
        self.enrolled.insert(id.device.0);
        if let Some(name) = self.records.remove(&id).and_then(|it| Some(name::lower(&it.newcomer()?.name)))
            && let Entry::Occupied(mut radios) = self.by_name.entry(name)
        {
            radios.get_mut().remove(id.device.0);
            radios.get().is_empty().then(|| radios.remove());
        }
    }

    pub fn bans_by(&self, node: NodeId) -> impl Iterator<Item = (AmendmentId, &Ban)> {
        under(&self.records, node).filter_map(|amendment| Some((amendment.id(), amendment.ban()?)))
    }

    /// Every node keeps those with the lowest ids, so all agree.
    pub fn drop_excess_ban(&mut self, node: NodeId) -> Option<AmendmentId> {
        let (id, _) = self.bans_by(node).nth(Ban::PER_NODE_MAX)?;
        self.records.remove(&id).map(|_| id)
    }

    /// The enrolled radios that have had this very name.
    pub fn named(&self, name: &str) -> impl Iterator<Item = NodeId> + use<'_> {
        self.by_name.get(&name::lower(name)).into_iter().flat_map(IdSet::iter).map(NodeId)
    }

    pub(super) fn newcomer(&self, device: NodeId) -> Option<&Newcomer> {
        self.of(device).find_map(|amendment| amendment.newcomer())
    }

    pub(super) fn heritage(&self, device: NodeId) -> Option<&Heritage> {
        self.of(device).find(|amendment| amendment.newcomer().is_some())?.heritage()
    }

    /// The node itself, unless it is a radio that has been replaced, or a thief's radio whose name another has.
    pub fn current_radio(&self, node: NodeId) -> NodeId {
        self.successors.get(&node).or(self.bearers.get(&node)).copied().unwrap_or(node)
    }

    /// Whether a radio is that one, or has replaced it.
    pub fn speaks_for(&self, radio: NodeId, earlier: NodeId) -> bool {
        radio == earlier || self.newcomer(radio).is_some_and(|newcomer| newcomer.replaces.contains(&earlier))
    }

    /// The node, and the radios whose name it has now, a thief's too. It takes their orders.
    pub fn with_predecessors(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let void = self.bearers.iter().filter(move |&(_, &bearer)| bearer == node).map(|(&radio, _)| radio);
        void.chain(self.with_replaced(node))
    }

    /// The node, and the radios that it has replaced. What those have said counts as said by it.
    pub fn with_replaced(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let earlier = self.newcomer(node).into_iter().flat_map(|newcomer| newcomer.replaces.iter().copied());
        earlier.chain([node]).filter(move |&other| self.current_radio(other) == node)
    }

    /// The radios that now have the names of any of these that have been replaced.
    pub fn successors_of(&self, devices: &IdSet) -> IdSet {
        let replaced = devices.intersection(&self.retired);
        replaced.iter().filter_map(|radio| Some(self.successors.get(&NodeId(radio))?.0)).collect()
    }

    /// The radios whose names these devices have now.
    pub fn predecessors_of(&self, devices: &IdSet) -> IdSet {
        self.successors
            .iter()
            .chain(&self.bearers)
            .filter(|(_, successor)| devices.contains(successor.0))
            .map(|(radio, _)| radio.0)
            .collect()
    }

    /// Each replacement lists all before it, so the longest list is the latest in whatever order they come.
    fn generation(&self, device: NodeId) -> (usize, NodeId) {
        (self.newcomer(device).map_or(0, |newcomer| newcomer.replaces.len()), device)
    }

    fn insert(&mut self, amendment: Arc<Amendment>) {
        self.records.insert(amendment.id(), amendment.clone());
        for radios in [&mut self.retired, &mut self.shut_out] {
            amendment.retires().iter().for_each(|device| _ = radios.insert(device.0));
        }
        self.revoked_names
            .extend(amendment.revoked_name().map(|name| (name::lower(name), amendment.id().tag.to_be_bytes())));
        let Some(Newcomer { device, name, replaces, .. }) = amendment.newcomer() else { return };
        self.by_name.entry(name::lower(name)).or_default().insert(device.0);
        if !self.enrolled.insert(device.0) {
            self.contested.insert(device.0);
        }
        self.awaited.remove(device);
        for &earlier in replaces {
            if self.successors.get(&earlier).is_none_or(|&known| self.generation(known) < self.generation(*device)) {
                self.successors.insert(earlier, *device);
            }
        }
    }
}

impl Replica {
    /// In memory, or on the disk alone.
    pub fn holds_amendment(&self, id: AmendmentId) -> bool {
        self.amendments.records.contains_key(&id) || self.amendment_ids(id.device).any(|held| held == id)
    }

    /// Likewise, those that enrol or revoke this very id.
    pub fn amendment_ids(&self, device: NodeId) -> impl Iterator<Item = AmendmentId> {
        let resting = self.resting.get(device).and_then(|rest| rest.enrolment_id());
        self.amendments.of(device).map(|amendment| amendment.id()).chain(resting)
    }

    /// Returns whether it is news that stands. It has been found genuine, if only before a warrant came.
    pub fn join_amendment(&mut self, amendment: &Arc<Amendment>) -> bool {
        if self.holds_amendment(amendment.id()) {
            return false;
        }
        if amendment.is_by_thief(&self.incident) {
            self.amendments.void.insert(amendment.id(), amendment.clone());
            self.follow_void_radios();
            return false;
        }
        self.amendments.void.remove(&amendment.id());
        if amendment.ban().is_some() {
            self.amendments.records.insert(amendment.id(), amendment.clone());
            return true;
        }
        for &device in amendment.retires().iter().filter(|device| !self.amendments.retired.contains(device.0)) {
            // To its division's summary it is one more that has left.
            self.borders.follow_move(&self.incident.tree, device, [self.crew_of(device), self.incident.tree.top()]);
        }
        self.amendments.insert(amendment.clone());
        self.follow_void_radios();
        self.moves += 1;
        for &device in amendment.retires().iter().chain([&amendment.id().device]) {
            self.recount_commands_for(self.amendments.current_radio(device));
            self.recount(device);
        }
        true
    }

    /// Before they leave the roster.
    pub fn date_retirements(&mut self, radios: &[NodeId], now: Time) {
        let Amendments { retired, retired_by, .. } = &mut self.amendments;
        retired_by.extend(radios.iter().filter(|radio| !retired.contains(radio.0)).map(|&radio| (radio, now)));
    }

    /// A time by which one of a device's stays had ended. None outlasts its radio's place on the roster, however late the card comes.
    pub fn stay_ended_by(&self, device: NodeId, visit: &Visit) -> Time {
        let ended_by = visit.ended_by(self.last_move(device).by);
        match self.amendments.retired.contains(device.0) {
            true => ended_by.min(self.amendments.retired_by.get(&device).copied().unwrap_or(self.started_at)),
            false => ended_by,
        }
    }

    /// The devices now in a unit. A device is its own only member.
    pub fn members(&self, node: NodeId) -> IdSet {
        if node == self.me && !self.tree().is_unit(node) {
            IdSet::of(node.0)
        } else {
            self.on_roster(&self.placed_in(node))
        }
    }

    pub fn is_on_roster(&self, device: NodeId) -> bool {
        let Amendments { enrolled, retired, .. } = &self.amendments;
        !retired.contains(device.0) && (self.tree().is_listed(device) || enrolled.contains(device.0))
    }

    pub fn lacks_enrolment(&self, device: NodeId) -> bool {
        !self.tree().is_listed(device) && !self.amendments.enrolled.contains(device.0)
    }

    /// Whether this node has no enrolment of that radio, not even a void one.
    pub fn lacks_name(&self, device: NodeId) -> bool {
        self.lacks_enrolment(device) && self.amendments.void_enrolment(device).is_none()
    }

    /// Leaves out those that have been retired, and those of whose enrolment this node has yet to hear.
    pub fn on_roster(&self, devices: &IdSet) -> IdSet {
        let Amendments { enrolled, retired, .. } = &self.amendments;
        let unknown = self.tree().spares_in(self.incident.tree.top()).intersection(devices).minus(enrolled);
        devices.minus(&unknown).minus(retired)
    }

    pub fn listing(&self, node: NodeId) -> Option<Listing<'_>> {
        self.tree()
            .listing(node)
            .or_else(|| Some(self.amendments.newcomer(node)?.listing()))
            .or_else(|| self.listing_at_rest(node))
    }

    pub fn name(&self, node: NodeId) -> String {
        if self.amendments.contested.contains(node.0) {
            return self.names(node).join(" or ");
        }
        // A replaced radio's own enrolment may have been lost.
        let void = || Some(self.amendments.void_enrolment(node)?.newcomer()?.listing());
        let listing = self.listing(node).or_else(|| self.listing(self.amendments.current_radio(node))).or_else(void);
        listing.map_or_else(|| self.tree().code(self.tree().host_of(node)), |listing| listing.name.to_owned())
    }

    /// Every node that has had this name, from the first to the latest.
    pub fn namesakes(&self, name: &str) -> Vec<NodeId> {
        let listed = self.tree().find(&name::lower(name)).map(|node| (node, self.name(node)));
        let listed = listed.iter().map(|(node, name)| (*node, name.as_str()));
        let newcomers = self.amendments.records.values().filter_map(|amendment| amendment.newcomer());
        let enrolled = newcomers.map(|newcomer| (newcomer.device, newcomer.name.as_str()));
        let resting =
            self.resting.within(0..u32::MAX).filter_map(|rest| Some((NodeId(rest.device), rest.enrolment?.1)));
        let mut nodes = name::matching(name, listed.chain(enrolled).chain(resting).chain(self.tree().added_names()));
        nodes.sort_by_key(|&node| (self.is_serving(node), self.amendments.generation(node)));
        nodes
    }

    /// Before a code, it says that a retired unit is meant, and no node that has that code as its name.
    pub const RETIRED: &str = "retired:";

    /// The node that has this name, or else the last that had it, or else the unit that has this code.
    pub fn find(&self, name: &str) -> Option<NodeId> {
        let is_it = |&node: &NodeId| self.is_serving(node) && name::lower(&self.name(node)) == name::lower(name);
        let tree = self.tree();
        let by_code = || match name.strip_prefix(Self::RETIRED) {
            Some(code) => tree.find_code(code).filter(|&unit| tree.is_unit(unit) && tree.is_retired(unit)),
            None => tree.find_code(name).filter(|&unit| {
                tree.is_unit(unit) && (tree.is_retired(unit) || (tree.is_added(unit) && tree.listing(unit).is_some()))
            }),
        };
        tree.find(name)
            .filter(is_it)
            .or_else(|| self.namesakes(name).pop())
            .or_else(by_code)
            .filter(|&it| !tree.is_hosted(it))
    }

    /// For a unit or a device.
    pub fn is_serving(&self, node: NodeId) -> bool {
        self.is_on_roster(node) && !self.tree().is_retired(node)
    }

    /// Once the disk has been read.
    pub fn note_unnamed_on_disk(&mut self) {
        let targets = self.commands().values().filter(|entry| entry.body.is_some()).map(|entry| entry.header.target);
        let unnamed = self.maydays.callers().chain(targets).filter(|&device| self.lacks_enrolment(device));
        self.amendments.unnamed_on_disk = unnamed.map(|device| device.0).collect();
    }

    /// A wait never begins again, as that would hide what has been listed. Returns when we last asked for the name.
    pub fn await_name(&mut self, device: NodeId, now: Time) -> &mut Time {
        let since = if self.amendments.unnamed_on_disk.contains(device.0) { self.started_at } else { now };
        &mut self.amendments.awaited.entry(device).or_insert((since, Time::MIN)).1
    }

    pub fn awaits_name(&self, device: NodeId, now: Time) -> bool {
        self.lacks_name(device) && {
            let awaited = self.amendments.awaited.get(&device);
            now - awaited.map_or(self.started_at, |&(since, _)| since) < NAME_WAIT.at(self.path_period)
        }
    }
}

#[cfg(test)]
mod tests {
    use echelon_incident::{Authority, Edit, Incident, Settings, Tree};

    use super::*;

    #[test]
    fn a_replaced_radio_whose_enrolment_is_lost_has_the_name_of_its_replacement() {
        let (tree, authority) = (Tree::from_shape("1x1x1x1".parse().unwrap()), Authority::from_seed([1; 32]));
        let incident = Arc::new(Incident::new(tree, Settings::default(), &authority).unwrap());
        let (command, first) = (incident.tree.top(), incident.tree.find("d1-s1-c1-u1").unwrap());
        let [lost, latest] = [1, 2].map(|later| NodeId(first.0 + later));
        let newcomer = Newcomer {
            device: latest,
            name: "d1-s1-c1-u1".to_owned(),
            kind: String::new(),
            capabilities: Default::default(),
            replaces: vec![first, lost],
            moves: vec![0, 0],
        };
        let mut replica = Replica::new(incident, command, 0);
        let amendment = Amendment::sign(Edit::Enrol(newcomer.into()), &authority.credentials(command));
        replica.join_amendment(&Arc::new(amendment));
        assert_eq!(replica.name(lost), "d1-s1-c1-u1");
    }
}
