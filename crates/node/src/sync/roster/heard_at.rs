//! Takes a radio's address to a crew that may have to summon it before it has ever heard it.
//!
//! The crews that know the address may all burn. So each also leaves its radios' with its *keeper*, the nearest unit above it on
//! another machine, which passes them to any crew of that team which the radios can't dial from their folders.
//!
//! A new repeater may have to summon any radio. So while there is one, keepers give the posts the addresses of those that are absent,
//! and a post hands those to the repeater in turn.

use echelon_crdt::{IdSet, SECOND, Time};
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
/// How many addresses a post hands a repeater in a tick, and among how many absent radios it looks for them. Their summonses take
/// about a third of the repeater's air.
const HANDED_MAX: usize = 4;
const SOUGHT_AMONG: usize = 64;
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
    let is_for_repeaters = || tree.is_post(unit) && replica.new_repeaters().next().is_some();
    (tree.team_of(crew) == tree.team_of(unit) || keeper_of(tree, crew) == Some(unit) || is_for_repeaters())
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
        if !self.is_device && !tree.is_post(me) && self.progress.ready && replica.new_repeaters().next().is_some() {
            let absent = IdSet::union(crews_kept_by(tree, me).map(|crew| replica.absent_in(crew)));
            due.extend(tree.posts().iter().flat_map(|post| absent.iter().map(move |it| (NodeId(post), NodeId(it)))));
        }
        // One that is out of reach may lose its disk, or what is on its way there.
        let is_in_reach = |unit: &NodeId| replica.reach().contains(unit.0);
        self.peers.exchanges_mut().for_each(|with| with.addresses_told.retain(|to, _| is_in_reach(to)));
        due.retain(|(to, _)| is_in_reach(to));
        due.into_iter().for_each(|(to, radio)| _ = self.tell_address(to, radio));
        if self.incident.tree.is_post(me) && self.progress.ready {
            Vec::from_iter(self.replica.new_repeaters()).into_iter().for_each(|it| _ = self.hand_addresses_to(it));
        }
        if self.now % PRUNED_EVERY < SECOND && self.progress.ready {
            self.drop_needless_addresses();
        }
    }

    /// On a post. It goes round the absent radios, and the repeater keeps nothing.
    fn hand_addresses_to(&mut self, repeater: NodeId) -> Option<()> {
        let peer = self.peers.get_mut(&repeater).filter(|peer| peer.is_alive && peer.is_attached())?;
        let with = peer.exchange.as_mut().filter(|with| count_queued(&with.outbox) < HANDED_MAX)?;
        let (absent, told) =
            (self.replica.absent_in(self.incident.tree.top()), with.addresses_told.entry(repeater).or_default());
        if absent.minus(told).is_empty() {
            *told = IdSet::default();
        }
        let rest = absent.minus(told);
        let tried = rest.iter().take(SOUGHT_AMONG).map(NodeId).inspect(|radio| _ = told.insert(radio.0));
        let found = tried.filter_map(|radio| Some((radio, last_heard_at(self.replica, self.saver, radio)?)));
        for (radio, address) in Vec::from_iter(found.take(HANDED_MAX)) {
            with.outbox.post(self.now, Class::Repair, Remark::HeardAt { to: repeater, radio, address });
        }
        peer.wake();
        Some(())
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
