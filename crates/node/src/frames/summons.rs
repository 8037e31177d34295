//! The lower end opens a link, so it must know whom to dial, where, and under which key. One that was out of reach during a
//! change, or has lost its disk since, may not. So a unit sends the signed changes that say so to a child that it does not hear.
//! No one knows where to dial a device, so a crew saves where it last heard each one that may need this.
//! A crew that serves another's radio passes that on.
//!
//! A repeater is often added after a team has been cut off. So it sends those changes to the units that are out of its reach.

use std::collections::BTreeMap;

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Role, TreeChange};
use echelon_link::{Address, RadioId};

use super::Framing;
use crate::peer::{Class, Net};
use crate::period::{Period, Timer};
use crate::wire::Remark;

const SUMMONS_PERIOD: Timer = Timer::new(5 * SECOND, 20);
const TOLD_OFTEN_FOR: Time = 15 * SECOND;
const TOLD_AGAIN_EVERY: Time = 120 * SECOND;

impl Framing<'_> {
    /// At every tick. Each child has its own second.
    pub fn summon_silent_units(&mut self) {
        if self.now - self.replica.started_at < SECOND && !self.saver.meta.filled {
            self.announce_new_relay();
        }
        let (tree, me) = (&self.incident.tree, self.me);
        if tree.changes().is_empty() || self.is_device {
            return;
        }
        if tree.is_repeater(me) {
            return self.summon_missing_units();
        }
        let own_period = self.own_net().map_or(Period::NONE, |net| Period::at_least(net.access.period()));
        let (second, period) = (self.now / SECOND, SUMMONS_PERIOD.at(self.replica.path_period + own_period) / SECOND);
        let has_turn = |child: &u32| (second + Time::from(*child)) % period == 0;
        for unit in Vec::from_iter(self.unseen_spares().filter(|unit| has_turn(&unit.0))) {
            self.summon(unit, [].into_iter());
        }
        if tree.is_crew(me) {
            self.tell_crews_of_guests();
            let lost = self.own_particulars().next().map(|_| self.replica.dependants_of(me)).unwrap_or_default();
            let due = lost.into_iter().filter(|radio| has_turn(&radio.0));
            return due.for_each(|radio| _ = self.summon_where_last_heard(radio));
        }
        let deputy = tree.deputy().filter(|_| tree.is_top(me)).map(|deputy| deputy.0);
        for child in tree.child_set(me).iter().chain(deputy).filter(has_turn).map(NodeId) {
            let may_be_on = !tree.is_retired(child) || tree.leaving().contains(child.0);
            let moves = tree.changes_of(child).filter(|change| change.is_move());
            // Its key has brought it what its first parent was added with.
            let may_be_lost = moves.clone().count() > 0 || self.own_particulars().any(|change| change.name().is_none());
            // A child that hears a net answers its calls, whatever it knows. So only one that is heard is worth the air.
            let is_heard = || self.own_net().is_some_and(|net| net.access.misses(child).is_some());
            let may_hear = !self.is_on_net(child) || is_heard();
            if may_be_on && may_be_lost && may_hear && !self.peers.get(&child).is_some_and(|peer| peer.is_alive) {
                self.summon(child, moves.map(|change| &**change));
            }
        }
    }

    /// On a repeater. Each tick takes one of those whose parent is in reach, and one of the rest.
    fn summon_missing_units(&mut self) {
        let (tree, reach) = (&self.incident.tree, self.replica.reach());
        if self.replica.new_repeaters().all(|repeater| repeater != self.me) {
            return;
        }
        let missing = tree.units_in(tree.top()).minus(reach).minus(tree.retired()).minus(&tree.posts());
        let missing = missing.iter().map(NodeId).filter(|&unit| !tree.is_hosted(unit) && !self.is_on_net(unit));
        let is_highest = |&unit: &NodeId| tree.named_parent(unit).is_some_and(|parent| reach.contains(parent.0));
        let (highest, rest): (Vec<_>, Vec<_>) = missing.partition(is_highest);
        for units in [highest, rest].into_iter().filter(|units| !units.is_empty()) {
            self.summon(units[(self.now / SECOND) as usize % units.len()], std::iter::empty());
        }
    }

    /// On a unit's new relay that heads a net. Its children would otherwise each spend a letter and a hello on finding that they have the wrong key.
    fn announce_new_relay(&mut self) {
        let replacement = self.incident.tree.changes_of(self.me).find(|change| change.is_replacement());
        let Some((replacement, nets)) = replacement.zip(self.peers.nets.as_mut()) else { return };
        let (radio, news) = (nets.radio, postcard::to_stdvec(&**replacement).expect("a change serialises"));
        let Some(net) = nets.get_mut(Role::Head) else { return };
        for child in net.children(self.replica) {
            net.answer(child, self.endpoint.summon_at(child, Address::on_net(radio, child), &news).bytes);
        }
    }

    /// Where a radio was last heard, if it could not dial that crew from its folder alone.
    pub(crate) fn address_for(&self, crew: NodeId, radio: NodeId) -> Option<String> {
        let tree = &self.incident.tree;
        let may_be_lost = tree.is_device(radio) && self.replica.may_be_unknown(crew);
        Some(self.endpoint.address_of(radio).filter(|address| may_be_lost && address.station().is_none())?.to_string())
    }

    /// A radio that sends up through this crew, or has left it, may never have been heard by its own.
    fn tell_crews_of_guests(&mut self) {
        let has_left = |radio| self.replica.card(radio).past.visits.0.iter().any(|visit| visit.crew == self.me);
        let others = self
            .peers
            .iter()
            .filter(|&(&id, _)| self.incident.tree.is_device(id) && self.replica.crew_of(id) != self.me);
        let with_address =
            others.filter_map(|(&id, peer)| Some((id, peer, self.address_for(self.replica.crew_of(id), id)?)));
        let guests = with_address.filter(|(id, peer, _)| peer.is_attached() || has_left(*id));
        for (radio, address) in Vec::from_iter(guests.map(|(id, _, address)| (id, address))) {
            let Some((session, with)) = self.endpoint.session(radio).zip(self.peers.exchange_mut(radio)) else {
                continue;
            };
            // The first report may have overtaken the radio's card, and gone to the wrong crew.
            let is_new = self.now - self.replica.last_move(radio).by < TOLD_OFTEN_FOR;
            let period = if is_new { SUMMONS_PERIOD.at(Period::NONE) } else { TOLD_AGAIN_EVERY };
            let has_turn = (self.now / SECOND + Time::from(radio.0)) % (period / SECOND) == 0
                && self.now - session.heard_at() < TOLD_AGAIN_EVERY;
            let crew = self.replica.crew_of(radio);
            let is_of_radio = |it: &Remark| matches!(it, Remark::HeardAt { radio: other, .. } if *other == radio);
            if with.address_told_to.replace(crew) != Some(crew) || has_turn {
                for upstream in Vec::from_iter(self.peers.live_upstreams().map(|(id, _)| id)) {
                    self.peers.post(
                        self.now,
                        upstream,
                        Class::Repair,
                        Remark::HeardAt { to: crew, radio, address: address.clone() },
                        |to| to.count_remarks(is_of_radio) == 0,
                    );
                }
            }
        }
    }

    fn own_net(&self) -> Option<&Net> {
        self.peers.nets.as_ref()?.get(Role::Head)
    }

    /// On an added unit, those that should have dialled it as a spare. It may be their only way to the news.
    fn unseen_spares(&self) -> impl Iterator<Item = NodeId> {
        let (tree, settings, me) = (&self.incident.tree, &self.incident.settings, self.me);
        let parent = tree.parent(me).filter(|_| tree.is_added(me) && settings.neighbours);
        let before = parent
            .into_iter()
            .flat_map(|parent| tree.children(parent))
            .find(|&it| tree.ring_next(it) == Some(me) && !tree.is_retired(it));
        let near = before.into_iter().flat_map(|unit| tree.children(unit).chain([unit]));
        near.filter(move |&unit| {
            tree.is_unit(unit)
                && self.endpoint.session(unit).is_none()
                && !tree.is_retired(unit)
                && !settings.allows_radio(tree.tier(unit), Role::Child)
                && tree.spare_neighbours(unit).any(|spare| spare == me)
        })
    }

    /// One that this start has had a session with is summoned when it resets that. But a hosted crew's resets go to its host.
    fn summon_where_last_heard(&mut self, device: NodeId) -> Option<()> {
        let is_silent =
            self.incident.tree.is_hosted(self.me) && self.peers.get(&device).is_none_or(|peer| !peer.is_alive);
        (is_silent || self.endpoint.session(device).is_none()).then_some(())?;
        let address = crate::sync::last_heard_at(self.replica, self.saver, device)?;
        let address = Address::udp(RadioId::FIRST, address.parse().ok()?);
        for news in Vec::from_iter(self.proofs().flat_map(postcard::to_stdvec)) {
            self.transmit(self.endpoint.summon_at(device, address, &news));
        }
        self.transmit(echelon_link::Transmit { heard_at: Some(address), ..self.endpoint.beckon(device) });
        Some(())
    }

    pub(super) fn summon<'a>(&mut self, node: NodeId, moves: impl Iterator<Item = &'a TreeChange>) {
        let encode = |change: &TreeChange| postcard::to_stdvec(change).expect("a change serialises");
        for news in Vec::from_iter(self.proofs().map(encode).chain(moves.map(encode))) {
            self.endpoint.summon(node, &news).into_iter().for_each(|piece| self.transmit(piece));
        }
    }

    /// Its particulars, after the warrants that are needed to check them.
    pub(super) fn proofs(&self) -> impl Iterator<Item = &TreeChange> {
        let warrants = self.own_particulars().flat_map(|change| self.incident.tree.keys_of_signer(change));
        let warrants = BTreeMap::from_iter(warrants.map(|warrant| (warrant.id(), warrant)));
        warrants.into_values().chain(self.own_particulars())
    }

    /// The changes that give this unit's key and address.
    fn own_particulars(&self) -> impl Iterator<Item = &TreeChange> {
        let tree = &self.incident.tree;
        let own = tree.up_to_host(self.me).flat_map(|unit| tree.changes_of(unit)).map(|change| &**change);
        own.filter(|change| {
            !change.is_move()
                && change.retirees().is_none()
                && change.gone().is_none()
                && !change.revokes_post(&self.incident.tree)
        })
    }
}
