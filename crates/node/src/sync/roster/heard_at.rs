//! Takes a radio's address to a crew that may have to summon it before it has ever heard it.
//!
//! The crews that know the address may all burn. So each also leaves its radios' with its *keeper*, the nearest unit above it on
//! another machine, which passes them to any crew of that team which the radios can't dial from their folders.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Topology};

use crate::disk::{Row, Saver};
use crate::peer::{Class, Outbox};
use crate::replica::Replica;
use crate::sync::Replicating;
use crate::sync::spread::Way;
use crate::wire::Remark;

/// On one link. The rest wait with their sender.
const QUEUED_MAX: usize = 32;
/// Those of one sender, so that a host has room to pass on those of several crews.
const OWN_QUEUED_MAX: usize = 10;
/// An address may overtake its radio's card, so a unit keeps up to this many in all without knowing why.
const UNEXPLAINED_MAX: usize = 256;
const PRUNED_EVERY: Time = 600 * SECOND;

fn keeper_of(tree: &Topology, crew: NodeId) -> Option<NodeId> {
    tree.chain_of_command(crew).find(|&unit| !tree.share_a_machine(unit, crew))
}

fn crews_kept_by(tree: &Topology, unit: NodeId) -> impl Iterator<Item = NodeId> {
    let hosts = tree.serving_children(unit).iter().map(NodeId).chain(tree.other_post(unit)).collect::<Vec<_>>();
    let below = hosts.into_iter().flat_map(|host| tree.hosted_by(host).into_iter().chain([host]));
    below.filter(move |&crew| tree.is_crew(crew) && keeper_of(tree, crew) == Some(unit))
}

fn count_queued(outbox: &Outbox) -> usize {
    outbox.count_remarks(|remark| matches!(remark, Remark::HeardAt { .. }))
}

fn is_of_use(replica: &Replica, unit: NodeId, radio: NodeId) -> bool {
    let (tree, crew) = (replica.tree(), replica.crew_of(radio));
    (tree.team_of(crew) == tree.team_of(unit) || keeper_of(tree, crew) == Some(unit))
        && !replica.amendments.shut_out().contains(radio.0)
}

/// A radio's address, as this start or an earlier one has noted it.
pub fn last_heard_at(replica: &Replica, saver: &Saver, radio: NodeId) -> Option<String> {
    let saved = || saver.get::<(NodeId, String)>(&Row::HeardAt(radio).key()).ok()?.map(|(_, address)| address);
    replica.notes.heard_at.get(&radio).cloned().or_else(saved)
}

impl Replicating<'_> {
    pub(crate) fn save_heard_at(&mut self, radio: NodeId, address: String) {
        if self.replica.notes.heard_at.insert(radio, address.clone()) != Some(address) {
            self.saver.mark(self.now, Row::HeardAt(radio));
            self.tell_address_again(radio);
        }
    }

    pub(crate) fn tell_address_again(&mut self, radio: NodeId) {
        let told = self.peers.exchanges_mut().flat_map(|with| with.addresses_told.values_mut());
        told.for_each(|radios| radios.remove(radio.0));
    }

    /// At every tick.
    pub(in crate::sync) fn share_addresses(&mut self) {
        let (replica, tree, me) = (&*self.replica, &self.incident.tree, self.me);
        let mut due = Vec::new();
        if let Some(keeper) = keeper_of(tree, me).filter(|_| tree.is_crew(me)) {
            let radios = self.peers.iter().filter(|&(&id, peer)| peer.is_alive && replica.parent_of(id) == Some(me));
            due.extend(radios.map(|(&radio, _)| (keeper, radio)));
        } else if !tree.changes().is_empty() {
            for crew in crews_kept_by(tree, me).filter(|&crew| replica.may_be_unknown(crew)) {
                due.extend(replica.dependants_of(crew).into_iter().map(|radio| (crew, radio)));
            }
        }
        // One that is out of reach may lose its disk, or what is on its way there.
        let is_in_reach = |unit: &NodeId| replica.reach().contains(unit.0);
        self.peers.exchanges_mut().for_each(|with| with.addresses_told.retain(|to, _| is_in_reach(to)));
        due.retain(|(to, _)| is_in_reach(to));
        due.into_iter().for_each(|(to, radio)| _ = self.tell_address(to, radio));
        if self.now % PRUNED_EVERY < SECOND && self.progress.ready {
            self.drop_needless_addresses();
        }
    }

    /// Once in a session. One that is only being put by waits until the link has nothing else to catch up on.
    fn tell_address(&mut self, to: NodeId, radio: NodeId) -> Option<()> {
        let (way, is_crew) = (self.way_to(to)?, self.incident.tree.is_crew(self.me));
        let peer = self.peers.get_mut(&way)?;
        let with = peer.exchange.as_mut()?;
        let may_go = with.addresses_told.get(&to).is_none_or(|radios| !radios.contains(radio.0))
            && count_queued(&with.outbox) < OWN_QUEUED_MAX
            // On a net a crew's addresses take half as much air as its first readings.
            && (with.on_net.is_none() || with.telemetry.unintroduced().next().is_none())
            && (!is_crew || (with.resync.is_current() && with.advert().is_some_and(|it| !it.word.heard.is_empty())));
        may_go.then_some(())?;
        with.addresses_told.entry(to).or_default().insert(radio.0);
        let address = match is_crew {
            true => self.endpoint.address_of(radio).filter(|address| address.station().is_none())?.to_string(),
            false => last_heard_at(self.replica, self.saver, radio)?,
        };
        let class = if is_crew { Class::Archive } else { Class::Repair };
        with.outbox.post(self.now, class, Remark::HeardAt { to, radio, address });
        peer.wake();
        Some(())
    }

    fn drop_needless_addresses(&mut self) {
        let radios = self.replica.notes.heard_at.keys().copied();
        for radio in Vec::from_iter(radios.filter(|&radio| !is_of_use(self.replica, self.me, radio))) {
            self.replica.notes.heard_at.remove(&radio);
            self.saver.mark(self.now, Row::HeardAt(radio));
        }
    }

    pub(in crate::sync) fn receive_heard_at(&mut self, to: NodeId, radio: NodeId, address: String, from: NodeId) {
        if to == self.me && !self.is_device {
            let has_room = self.replica.notes.heard_at.len() < UNEXPLAINED_MAX || is_of_use(self.replica, to, radio);
            if has_room && self.endpoint.session(radio).is_none() {
                self.save_heard_at(radio, address);
            }
            return;
        }
        let (is_below, now) = (self.is_device || self.route.below.contains(to.0), self.now);
        self.each_onward(Some(from), |replica, _, way, exchange| {
            let leads_there = match way {
                Way::Up => !is_below,
                Way::Down => exchange.interest.has_over(replica.tree(), to),
                Way::Spare => false,
            };
            let goes = leads_there && count_queued(&exchange.outbox) < QUEUED_MAX;
            if goes {
                exchange.outbox.post(now, Class::Repair, Remark::HeardAt { to, radio, address: address.clone() });
            }
            goes
        });
    }
}
