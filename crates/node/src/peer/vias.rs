//! Tells those who show a roll call through whom its targets are reached, for `via`.
//!
//! A relay speaks for the last hop to itself: it names each neighbour that sends up through it though the tree puts that one elsewhere,
//! and the mate of each stray. That is [told](super::told) up the tree, and down it to any post or ancestor that the way passes by.
//! A unit reads its own way from its upstream's advert, and tells its devices. While all take their usual ways, nothing is sent.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Topology};

use super::told::Told;
use super::{Class, Key, Peer, Peers};
use crate::replica::Replica;
use crate::wire::{Edition, Item, Vias};

/// A radio that moves, or a unit that starts, may be on another relay for about this long. That is not worth the air.
const DETOUR_TOLD_AFTER: Time = 10 * SECOND;
/// Nor is a mate's help through a fade.
const MATE_TOLD_AFTER: Time = 2 * SECOND;

#[derive(Default)]
pub struct ViasOnLink {
    /// Both ends' reports.
    pages: Vec<Told<Vias>>,
    /// The peer's carrier, if that is this node or a mate, and from when that is told.
    carrier: Option<(NodeId, Time)>,
}

impl ViasOnLink {
    pub fn item(&self, page: u32) -> Option<Item> {
        let (version, vias) = &self.pages.get(page as usize)?.ours;
        Some(Item::Vias(Edition::new(page, *version), vias.clone()))
    }

    pub(super) fn owe_all(&mut self) {
        self.pages.iter_mut().for_each(|page| page.is_owed = page.ours.0 > 0);
    }

    fn theirs(&self) -> impl Iterator<Item = &Vias> {
        self.pages.iter().map(|page| &page.theirs.1)
    }

    fn page(&mut self, page: usize) -> &mut Told<Vias> {
        let count = self.pages.len().max(page + 1);
        self.pages.reserve_exact(count - self.pages.len());
        self.pages.resize_with(count, Told::default);
        &mut self.pages[page]
    }

    /// Returns the pages that are to be queued now.
    fn revise(&mut self, now: Time, report: Vias) -> Vec<u32> {
        let pages = (0..).zip(report.into_pages(self.pages.iter().map(|page| &page.ours.1)));
        pages
            .filter_map(|(place, vias)| self.page(place as usize).revise(now, vias.runs(), vias).then_some(place))
            .collect()
    }
}

/// Whether a hop up is the one that the tree gives a node with this parent. Either post will do for the other.
fn leads_home(tree: &Topology, parent: Option<NodeId>, upper: NodeId) -> bool {
    parent.is_some_and(|parent| tree.share_a_machine(parent, upper) || (tree.is_post(parent) && tree.is_post(upper)))
}

fn is_usual_hop(tree: &Topology, lower: NodeId, upper: NodeId) -> bool {
    leads_home(tree, tree.parent(lower), upper) || leads_home(tree, tree.parent_on_ground(lower), upper)
}

/// Whether only a search gives two units a link. A moved unit's old links look the same, and are not taken for such.
fn is_found_way(tree: &Topology, one: NodeId, other: NodeId) -> bool {
    let dials = |from, to| is_usual_hop(tree, from, to) || tree.spare_neighbours(from).any(|spare| spare == to);
    !(dials(one, other) || dials(other, one) || tree.has_moved(one) || tree.has_moved(other))
}

impl Peer {
    fn vias(&self) -> Option<&ViasOnLink> {
        self.exchange.as_ref()?.vias.as_deref()
    }
}

impl Peers {
    fn mate_of(&self, device: NodeId) -> Option<NodeId> {
        self.nets.iter().flat_map(|nets| &nets.all).find_map(|net| net.access.carrier_of(device))
    }

    /// Through whom this node reaches those above it.
    pub fn own_via(&self, replica: &Replica, me: NodeId) -> Option<NodeId> {
        let (tree, parent) = (replica.tree(), replica.parent());
        // A device stays with its own crew beside a better way.
        let root = |peer: &Peer| peer.advert().and_then(|advert| advert.path.first()).map(|&root| tree.rank(root));
        let ways = self.live_upstreams().filter(|(_, peer)| root(peer).is_some());
        let (upstream, peer) = ways.min_by_key(|&(id, peer)| (root(peer), Some(id) != parent))?;
        if tree.is_device(me) {
            let host = (!leads_home(tree, parent, upstream)).then_some(upstream);
            let beyond = peer.vias().and_then(|link| link.theirs().next()?.carrier_of_unit(upstream));
            return Vias::foremost(tree, [self.mate_of(me), host, beyond].into_iter().flatten());
        }
        let uppers = peer.advert()?.path.iter().rev().copied();
        let hops = [me].into_iter().chain(uppers.clone()).zip(uppers);
        Vias::foremost(tree, hops.filter(|&(lower, upper)| !is_usual_hop(tree, lower, upper)).map(|(_, upper)| upper))
    }

    /// All that this node knows of.
    pub fn vias(&self, now: Time) -> Vias {
        self.vias_apart_from(now, None)
    }

    fn vias_apart_from(&self, now: Time, other: Option<NodeId>) -> Vias {
        let mut all = Vias::default();
        let sides = self.iter().filter(|&(&id, peer)| Some(id) != other && peer.is_on_tree());
        for (id, link) in sides.filter_map(|(&id, peer)| Some((id, peer.vias()?))) {
            link.theirs().for_each(|page| all.add_all(page));
            link.carrier.filter(|&(_, from)| from <= now).into_iter().for_each(|(carrier, _)| all.add(carrier, id));
        }
        all
    }

    pub fn receive_vias(&mut self, from: NodeId, edition: Edition, vias: Vias) {
        let Some(with) = self.exchange_mut(from) else { return };
        with.vias.get_or_insert_default().page(edition.page() as usize).hear(edition.version(), vias);
    }

    /// With how long it must have carried a neighbour before that is told.
    fn carrier_of(&self, tree: &Topology, me: NodeId, (id, peer): (NodeId, &Peer)) -> Option<(NodeId, Time)> {
        let advert = peer.advert().filter(|_| peer.is_alive && peer.is_attached())?;
        let is_usual = if tree.is_device(id) { leads_home(tree, advert.crew, me) } else { is_usual_hop(tree, id, me) };
        // A found way is never a calm day's, and may not last as long as the wait.
        let is_found = || {
            let above = self.live_upstreams().find_map(|(_, peer)| peer.advert()).into_iter();
            let way = Vec::from_iter(above.flat_map(|it| &it.path).chain([&me, &id]).filter(|&&it| tree.is_unit(it)));
            tree.is_repeater(me) || way.windows(2).any(|hop| is_found_way(tree, *hop[0], *hop[1]))
        };
        let own = (!is_usual).then(|| (me, if is_found() { 0 } else { DETOUR_TOLD_AFTER }));
        self.mate_of(id).filter(|&mate| tree.is_device(mate)).map(|mate| (mate, MATE_TOLD_AFTER)).or(own)
    }

    fn review_carriers(&mut self, now: Time, tree: &Topology, me: NodeId) {
        let found = self.iter().map(|(&id, peer)| (id, self.carrier_of(tree, me, (id, peer)), peer.vias()));
        let changed = found.filter(|(_, new, link)| new.map(|it| it.0) != link.and_then(|link| Some(link.carrier?.0)));
        for (id, carrier) in Vec::from_iter(changed.map(|(id, carrier, _)| (id, carrier))) {
            let Some(link) = self.exchange_mut(id).map(|with| with.vias.get_or_insert_default()) else { continue };
            // One that takes another's place is news at once.
            let earlier = link.carrier.map_or(Time::MAX, |(_, from)| from);
            link.carrier = carrier.map(|(carrier, wait)| (carrier, earlier.min(now + wait)));
        }
    }

    /// At every tick.
    pub fn report_vias(&mut self, now: Time, replica: &Replica, me: NodeId) {
        let tree = replica.tree();
        if tree.is_device(me) {
            return;
        }
        self.review_carriers(now, tree, me);
        let (own, has_any) = (self.own_via(replica, me), self.values().any(|peer| peer.vias().is_some()));
        if own.is_none() && !has_any {
            return;
        }
        let mut for_devices = Vias::default();
        own.into_iter().for_each(|carrier| for_devices.add(carrier, me));
        let all = self.vias(now);
        let report = |(&id, peer): (&NodeId, &Peer)| {
            let has_post = || tree.posts().iter().any(|post| peer.carries(NodeId(post)));
            let has_ancestor = |node| tree.lineage(replica.unit_of(node)).any(|unit| peer.carries(unit));
            let is_wanted = |node| peer.is_upstream || (!peer.carries(node) && (has_ancestor(node) || has_post()));
            let vias = match () {
                () if !peer.is_on_tree() => Vias::default(),
                () if tree.is_device(id) => for_devices.clone(),
                // An echo would keep a way alive.
                () if peer.vias().is_some() => self.vias_apart_from(now, Some(id)).select(is_wanted),
                () => all.select(is_wanted),
            };
            (!vias.is_empty() || peer.vias().is_some_and(|link| link.pages.iter().any(|page| page.ours.0 > 0)))
                .then_some((id, vias))
        };
        for (id, vias) in Vec::from_iter(self.iter().filter(|(_, peer)| peer.is_alive).filter_map(report)) {
            let Some(link) = self.exchange_mut(id).map(|with| with.vias.get_or_insert_default()) else { continue };
            link.revise(now, vias).into_iter().for_each(|page| self.queue(id, Class::Roster, Key::Vias(page)));
        }
    }
}
