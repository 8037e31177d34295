//! What was so, worked out from the writes and faults with the whole history in hand.

pub mod areas;
pub mod backlog;
mod binding;
pub mod chains;
mod following;
mod hearsay;
pub mod latest;
mod mates;
pub mod members;
pub mod network;
pub mod orders;
pub mod placement;
mod posts;
pub mod register;
mod seeming;
mod stragglers;
mod thieves;
pub mod turns;

use std::sync::Arc;

use echelon_incident::{NodeId, Tier};
use rustc_hash::FxHashMap;

use crate::chart::Chart;
use crate::facts::commands::Id;
use crate::facts::{Call, Facts, Read};
use crate::history::Micros;
use crate::report::Direction;
use crate::spans::{NEVER, Spans};
use crate::time::{FAULT_LAG_MAX, GRACE};
use backlog::{Backlogs, Congestion};
use chains::Chains;
use network::{Certainty, Network};
use orders::{Order, Orders};
use placement::Placements;
use turns::Flow;

pub struct Truth<'a> {
    pub facts: &'a Facts,
    /// As it is at the check.
    pub tree: &'a Chart,
    pub orders: Orders<'a>,
    pub placements: Placements<'a>,
    pub backlogs: Backlogs,
    /// When any link was worse than usual.
    pub degraded: Spans,
    network: Network<'a>,
    /// By unit: the commands whose target is it, a unit below it, or a device that was ever in it.
    inside: Vec<Vec<Id>>,
    retired_may_know: FxHashMap<NodeId, Micros>,
    lags: stragglers::Lags,
}

impl<'a> Truth<'a> {
    pub fn new(facts: &'a Facts) -> Self {
        let (tree, orders) = (&facts.setup.tree, Orders::new(facts));
        let placements = Placements::new(facts, &orders);
        let inside = vec![Vec::new(); tree.unit_count() as usize];
        let (backlogs, degraded, network) = (Backlogs::default(), facts.faults.degraded(), Network::new(facts));
        let (retired_may_know, lags) = Default::default();
        let mut truth =
            Self { facts, tree, orders, placements, backlogs, degraded, network, inside, retired_may_know, lags };
        for order in truth.orders.iter() {
            for unit in truth.units_above(order.target) {
                truth.inside[unit.0 as usize].push(order.id);
            }
        }
        truth.retired_may_know = truth.date_retirements();
        truth.backlogs = backlog::backlogs(&truth);
        truth.lags = truth.date_lags();
        truth
    }

    /// As it stood on the ground.
    pub fn tree_at(&self, at: Micros) -> &'a Chart {
        self.facts.tree.at(at)
    }

    pub fn chains(&self) -> &Chains<'a> {
        &self.placements.chains
    }

    pub fn name(&self, node: NodeId) -> String {
        self.tree.name(node)
    }

    pub fn shown(&self, read: Read) -> String {
        self.facts.setup.shown(read)
    }

    /// The earliest moment that what a read showed with this age may date from.
    pub fn dated(&self, read: Read, age_ms: u64) -> Micros {
        self.facts.setup.header.clocks.dated(read.sent, age_ms)
    }

    /// How many second radios of one name a read may count in a unit, or for a device.
    pub fn twins_in(&self, node: NodeId, read: Read) -> u64 {
        self.twins_among(self.placements.visitors(&node), read).len() as u64
    }

    /// A device for each enrolment whose post may still have lacked the one before. By the check, a person has left each name one radio.
    pub fn twins_among(&self, devices: &[NodeId], read: Read) -> Vec<NodeId> {
        let may_stand_twice = |&&(device, call): &&(NodeId, Call)| {
            let mut losses = self.facts.faults.of(call.node).losses.iter().map(|loss| loss.started);
            let lost = losses.rfind(|&at| at <= call.sent);
            (!read.is_final && call.sent <= read.at && devices.contains(&device))
                && lost.is_some_and(|lost| call.sent < self.heard_by(device, call.node, lost))
        };
        self.facts.pictures.twins.enrolments.iter().filter(may_stand_twice).map(|it| it.0).collect()
    }

    /// Those that never came, and those that have gone, too.
    pub fn devices(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.tree.devices()
    }

    /// Every unit that a node may ever have been in, itself included. For either post, that is the top.
    pub fn units_above(&self, node: NodeId) -> Vec<NodeId> {
        if self.tree.is_unit(node) {
            self.chains().ever_above(self.tree.scope(node))
        } else {
            self.placements.of(node).units.clone()
        }
    }

    /// When a node certainly had a path to a unit.
    pub fn path(&self, node: NodeId, unit: NodeId) -> Arc<Spans> {
        self.path_with(node, unit, Certainty::Surely)
    }

    /// When it may have had one.
    pub fn maybe_path(&self, node: NodeId, unit: NodeId) -> Arc<Spans> {
        self.path_with(node, unit, Certainty::Maybe)
    }

    fn path_with(&self, node: NodeId, unit: NodeId, certainty: Certainty) -> Arc<Spans> {
        if !self.tree.is_device(node) {
            self.network.unit_path(node, unit)
        } else {
            self.network.device_path(node, self.placements.of(node), unit, certainty)
        }
    }

    /// The latest moment of `from` that `to` can know of at `at`.
    pub fn news(&self, from: NodeId, to: NodeId, at: Micros) -> Micros {
        let carried = self.last_carried(from, to, at);
        let pause = self.facts.faults.of(from).paused.around(carried);
        pause.map_or(carried, |(paused, _)| paused.max(self.last_impersonated(from, carried).unwrap_or(0)))
    }

    /// Whether `to`, at `at`, can know anything of `from` that dates from `since` or later.
    pub fn has_news(&self, from: NodeId, to: NodeId, since: Micros, at: Micros) -> bool {
        since <= self.news(from, to, at).saturating_add(FAULT_LAG_MAX)
    }

    /// One crew-mate may carry it at each end.
    fn last_carried(&self, from: NodeId, to: NodeId, at: Micros) -> Micros {
        let contacts = |device| self.network.contacts(device, self.placements.of(device));
        let latest = if from == to {
            Some(at)
        } else if self.tree.is_device(to) {
            self.or_through_mates(to, at, |device, heard| {
                let by = heard.latest(at)?;
                let carried =
                    |(crew, linked): &(NodeId, Spans)| Some(self.last_carried(from, *crew, linked.latest(by)?));
                if device == from { Some(by) } else { contacts(device).iter().filter_map(carried).max() }
            })
        } else if self.tree.is_device(from) {
            self.or_through_mates(from, at, |device, heard| {
                let carried = |(crew, linked): &(NodeId, Spans)| linked.latest(self.last_carried(*crew, to, at));
                heard.latest(contacts(device).iter().filter_map(carried).max()?)
            })
        } else {
            Some(self.network.news_of_unit(from, to, at))
        };
        latest.unwrap_or(0)
    }

    /// See [`Network::departures`].
    pub fn departures(&self, to: NodeId, at: Micros) -> Vec<Micros> {
        self.network.departures(to, at)
    }

    /// The last moment at which a frame could have reached a device whose answer made one of these departures.
    pub fn last_answered(&self, device: NodeId, departures: &[Micros]) -> Option<Micros> {
        let faults = &self.facts.faults;
        let contacts = |device| self.network.contacts(device, self.placements.of(device));
        let answered = self.or_through_mates(device, NEVER, |sender, heard| {
            let departure = |(crew, linked): &(NodeId, Spans)| {
                faults.one_way(sender, *crew).and(linked).latest(departures[self.tree.relay_place(*crew)])
            };
            heard.minus(&faults.of(device).paused).latest(contacts(sender).iter().filter_map(departure).max()?)
        })?;
        let reached = self.or_through_mates(device, answered, |taker, heard| {
            let by = heard.latest(answered)?;
            contacts(taker)
                .iter()
                .filter_map(|(crew, linked)| faults.one_way(*crew, taker).and(linked).latest(by))
                .max()
        });
        // What waits in a paused device's socket reaches it when it wakes.
        reached.map(|at| faults.of(device).paused.around(at).map_or(at, |(_, woke)| woke.min(answered)))
    }

    /// Whether a node may have heard any other in `from..=to`.
    pub fn had_company(&self, node: NodeId, from: Micros, to: Micros) -> bool {
        let heard = |device: NodeId| {
            let contacts = self.network.contacts(device, self.placements.of(device));
            contacts.iter().any(|(crew, linked)| (node == device || node == *crew) && linked.touches(from, to))
        };
        let teams = || self.chains().parents(node).into_iter();
        match self.tree.tier(node) {
            Tier::Device => heard(node) || self.mates_in_earshot(node).any(|(_, when)| when.touches(from, to)),
            _ if self.facts.faults.of(node).bridges.values().any(|when| when.touches(from, to)) => true,
            Tier::Crew if teams().any(|team| self.placements.visitors(&team).iter().copied().any(heard)) => true,
            _ => self.network.in_earshot(node).touches(from, to),
        }
    }

    /// The commands whose target is this node or may ever have been in it.
    pub fn orders_inside(&self, node: NodeId) -> Box<dyn Iterator<Item = &Order<'a>> + '_> {
        match self.inside.get(node.0 as usize) {
            Some(ids) => Box::new(ids.iter().filter_map(|&id| self.orders.get(id))),
            None => Box::new(self.orders.addressed_to(node)),
        }
    }

    /// The node within which this one holds every command at the check: itself, or its strike team.
    pub fn view(&self, node: NodeId) -> NodeId {
        self.tree.ancestor(self.placements.unit(node), Tier::Strike).unwrap_or(self.tree.scope(node))
    }

    /// The commands that may ever have bound a unit, or anything that was ever in it.
    pub fn orders_about(&self, unit: NodeId) -> impl Iterator<Item = &Order<'a>> {
        let above = self.units_above(unit).into_iter().skip(1).flat_map(|above| self.orders.addressed_to(above));
        above.chain(self.orders_inside(unit))
    }

    pub fn orders_in_view(&self, node: NodeId) -> impl Iterator<Item = &Order<'a>> {
        self.orders_about(self.view(node))
    }

    /// The unit that a device must be in for a command to bind it.
    pub fn reach(&self, order: &Order) -> NodeId {
        if self.tree.is_unit(order.target) { order.target } else { self.tree.scope(order.within) }
    }

    /// Whether a command binds only those whom its issuer listed, and not whoever is in its target.
    pub fn is_one_act(&self, order: &Order) -> bool {
        order.is_reassign() && self.tree.is_unit(order.target)
    }

    /// Whether a command is surely owed to a device while that is in its reach.
    pub fn is_owed(&self, order: &Order, device: NodeId) -> bool {
        !order.call.is_stolen && (!self.is_one_act(order) || self.listed(order, device) == Some(true))
    }

    /// Whether a command binds a unit or anything in it at the check. `None` for one whose target has left its
    /// issuer's unit, or has gone: it binds no one, but still stands.
    pub fn binds(&self, order: &Order, unit: NodeId) -> Option<bool> {
        let placements = &self.placements;
        if !order.list.is_empty() && !placements.ends_in(order.target, unit) {
            // The strongest of `Some(false)`, `None` and `Some(true)`.
            return order
                .parts()
                .map(|part| self.binds(&part, unit))
                .max_by_key(|it| it.map_or(1, |it| 2 * u8::from(it)))?;
        }
        if !self.tree.exists(order.target) && self.units_above(order.target).contains(&unit) {
            return None;
        }
        let related = placements.ends_in(order.target, unit) || placements.ends_in(unit, order.target);
        let strayed = !placements.ends_in(order.target, order.within);
        // A unit that went home before it had saved a move stays under its new parent on paper.
        let is_over_issuer = self.tree.commands(unit, order.within)
            || (!self.tree.exists(order.within) && self.units_above(order.within).contains(&unit));
        (!strayed || !(related || is_over_issuer)).then_some(related)
    }

    /// The congestion on the uplinks between a node and a unit above it.
    pub fn congestions(&self, node: NodeId, unit: NodeId, direction: Direction) -> Vec<Congestion> {
        if self.backlogs.links.is_empty() {
            return Vec::new();
        }
        self.uplinks(node, unit)
            .filter_map(|below| self.backlogs.links.get(&(below, direction)))
            .flatten()
            .copied()
            .collect()
    }

    /// The nodes whose uplinks may lie between a node and a unit above it.
    fn uplinks(&self, node: NodeId, unit: NodeId) -> impl Iterator<Item = NodeId> {
        let device = self.tree.is_device(node).then_some(node);
        self.units_above(node).into_iter().chain(device).filter(move |&below| !self.tree.commands(below, unit))
    }

    /// By when something must have passed between a node and a unit, given the windows in which it had all it needed.
    /// `None` if no window was long enough before the check.
    pub fn deadline(&self, windows: &Spans, node: NodeId, unit: NodeId, direction: Direction) -> Option<Micros> {
        self.deadline_behind(windows, &self.congestions(node, unit, direction))
    }

    /// The same for a device's critical event, which waits only for its own turn.
    pub fn event_deadline(&self, windows: &Spans, flow: Flow, device: NodeId, unit: NodeId) -> Option<Micros> {
        let turns = self.uplinks(device, unit).filter_map(|below| self.backlogs.turns.get(&(below, flow)));
        self.deadline_behind(windows, &turns.flatten().copied().collect::<Vec<_>>())
    }

    fn deadline_behind(&self, windows: &Spans, congestions: &[Congestion]) -> Option<Micros> {
        windows.iter().find_map(|(start, end)| {
            let met = congestions.iter().filter(|congestion| congestion.from <= start + GRACE);
            let due = met.map(|congestion| congestion.until).fold(start + GRACE, Micros::max);
            (due <= end && due <= self.facts.check.min(self.facts.now)).then_some(due)
        })
    }

    pub fn quiet_until(&self) -> Micros {
        let quiet_from = if self.facts.heal == NEVER { self.facts.now } else { self.facts.heal };
        let extended = self.backlogs.links.values().flatten().map(|congestion| congestion.until);
        // With no more fixes, an order to an area comes to bind all of its target.
        let has_area = self.orders.iter().any(|order| order.issue.command.area.is_some());
        let last_change = quiet_from.max(self.facts.last_write) + if has_area { areas::FIX_LASTS } else { 0 };
        extended.fold(last_change + GRACE, Micros::max)
    }
}
