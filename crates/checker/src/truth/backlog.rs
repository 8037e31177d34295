//! The extension of deadlines.
//!
//! A backlog above 30 s of a link's goodput extends the 60 s by the time that the excess needs at half the goodput,
//! which comes to this: the deadline is when all of it has crossed at half the goodput. So each uplink is modelled as a
//! queue that drains at that rate. If it ever holds more than 30 s of goodput, what waits there is due when it is empty.
//! A critical event is due sooner, when its own [turn](super::turns) is over. A net is one more queue, for all of its children.

mod channels;

use std::collections::BTreeMap;

use echelon_api::EventClass;
use echelon_incident::{Duplex, NodeId, Tier};

use super::Truth;

use super::orders::Order;
use super::turns::{Arrival, Flow, Turn, turns};
use crate::facts::Fate;
use crate::facts::events::Sample;
use crate::history::Micros;
use crate::report::Direction;
use crate::spans::{NEVER, Spans};
use crate::time::{GRACE, SECOND};
use channels::{Channels, is_on_net};

const CRITICAL_BYTES: u64 = 60;
const COMMAND_BYTES: u64 = 130;
/// What each point of an area, and each name of a list, adds to that.
const POINT_BYTES: usize = 6;
const NAME_BYTES: usize = 3;
/// A roster row, or a device's newest reading.
const ROW_BYTES: u64 = 10;
const ALLOWANCE_S: f64 = 30.0;

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Congestion {
    pub from: Micros,
    pub until: Micros,
    pub peak_bytes: u64,
}

/// By the node whose uplink it is.
#[derive(Default)]
pub struct Backlogs {
    pub links: BTreeMap<(NodeId, Direction), Vec<Congestion>>,
    /// The parts of an upward congestion that hold a device's critical events up for longer than usual.
    pub turns: BTreeMap<(NodeId, Flow), Vec<Congestion>>,
}

/// Something that must cross a link.
#[derive(Debug, Clone, Copy)]
struct Load {
    at: Micros,
    bytes: u64,
    flow: Flow,
    /// False if it has already gone round this node.
    is_queued: bool,
    /// Until then, a node that loses its disk needs it again.
    needed_until: Micros,
}

pub fn backlogs(truth: &Truth) -> Backlogs {
    let (mut backlogs, mut channels) = (Backlogs::default(), Channels::default());
    for (node, upward) in truth.tree.nodes().zip(upward_loads(truth)).skip(truth.tree.posts().count()) {
        let open = open(truth, node);
        let [mut up, mut down] = arrivals(truth, node, &open, [upward, downward_loads(truth, node)]);
        channels.add(truth, node, &open, &up, &down);
        if truth.facts.setup.header.link.duplex == Duplex::Half || is_on_net(truth, node) {
            up.append(&mut down);
            down = up.clone();
        }
        for (direction, mut arrivals) in [(Direction::Up, up), (Direction::Down, down)] {
            let parents = parents(truth, node);
            let changes = parents.iter().flat_map(|&parent| truth.facts.faults.condition_changes(node, parent));
            arrivals.extend(open.edges().chain(changes).map(|at| (at, 0, Flow::Shared)));
            let (congestions, turns) =
                queue(arrivals, |at| if open.contains(at) { goodput(truth, node, at) } else { 0.0 });
            for (flow, turn) in turns.into_iter().filter(|_| direction == Direction::Up) {
                backlogs.turns.entry((node, flow)).or_default().push(turn);
            }
            if !congestions.is_empty() {
                backlogs.links.insert((node, direction), congestions);
            }
        }
    }
    channels.extend(truth, &mut backlogs);
    backlogs
}

/// The congestions of one queue, and the parts of them that hold a flow up for longer than usual.
fn queue(mut arrivals: Vec<Arrival>, goodput: impl Fn(Micros) -> f64) -> (Vec<Congestion>, Vec<(Flow, Congestion)>) {
    arrivals.sort_unstable();
    let congestions = drain(&arrivals, &goodput);
    if congestions.is_empty() {
        return Default::default();
    }
    let long =
        turns(&arrivals, |at| bytes_per_us(goodput(at))).into_iter().filter(|turn| turn.until - turn.from > GRACE);
    let part = |Turn { flow, from, until }| {
        let whole = congestions.iter().find(|whole| (whole.from..whole.until).contains(&from))?;
        Some((flow, Congestion { from, until: until.min(whole.until), ..*whole }))
    };
    let parts = long.filter_map(part).collect();
    (congestions, parts)
}

/// By node: the critical events and commands that start at it or below it. Each waits there from when it has a path
/// there, so teams that return together share their division's uplink.
fn upward_loads(truth: &Truth) -> Vec<Vec<Load>> {
    let mut loads = vec![Vec::new(); truth.tree.node_count() as usize];
    let mut add = |origin: NodeId, first_unit: NodeId, load: Load, expired: Micros, at_ic: Micros| {
        // If it has to wait, it goes by whichever units are above when it can.
        let leaves = truth.path_to_command(origin).within(load.at, NEVER).first().unwrap_or(load.at);
        let units = truth.tree_at(leaves).lineage(first_unit).filter(|&unit| unit != origin);
        let reached =
            units.map(|unit| (unit, truth.path(origin, unit).within(load.at, NEVER).first().unwrap_or(load.at)));
        let chain: Vec<_> = [(origin, load.at)].into_iter().chain(reached.filter(|&(_, at)| at < expired)).collect();
        for (place, &(node, at)) in chain.iter().enumerate() {
            let went_round = at_ic < at;
            loads[node.0 as usize].push(Load { at, is_queued: !went_round, ..load });
            // A unit that it went round is still owed it, by the nearest node below that has it. After a lost disk,
            // all that it should hold is counted again anyway.
            let is_owed = went_round && !truth.facts.faults.of(node).lost_disk_within(load.at, at);
            if let Some((holder, _)) = chain[..place].iter().rfind(|below| is_owed && below.1 <= at) {
                loads[holder.0 as usize].push(Load { at, needed_until: at, ..load });
            }
        }
    };
    for device in truth.devices() {
        let (emissions, shown_at_ic) = (truth.facts.events.of(device), shown_at_ic(truth, device));
        for (&index, detail) in &emissions.details {
            let sample = emissions.sample(index);
            if sample.class == EventClass::Critical
                && sample.fate != Fate::Refused
                && !is_lost_unheard(truth, device, &sample)
            {
                let bytes = CRITICAL_BYTES + detail.text.as_ref().map_or(0, String::len) as u64;
                // If it has to wait, it goes by whichever crew the device is in when it can.
                let path = truth.path_to_command(device).within(sample.sent, NEVER);
                let crew = truth.placements.of(device).crews_at(path.first().unwrap_or(sample.sent))[0];
                let flow = Flow::of(device, detail.is_mayday());
                let load = Load { at: sample.sent, bytes, flow, is_queued: true, needed_until: NEVER };
                add(device, crew, load, NEVER, shown_at_ic.get(&index).copied().unwrap_or(NEVER));
            }
        }
    }
    // A history doesn't say when `ic` got its copy of a command.
    truth.orders.iter().for_each(|order| add(order.issuer, order.issuer, command_load(order), order.expiry.1, NEVER));
    loads
}

/// By sample: when the post in charge first showed each of a device's critical events.
fn shown_at_ic(truth: &Truth, device: NodeId) -> BTreeMap<usize, Micros> {
    let logs = truth.facts.events.of(device).logs.iter().enumerate();
    let logs = logs.filter(|(_, log)| log.class == EventClass::Critical);
    let events =
        logs.flat_map(|(place, log)| log.numbered().map(move |(number, index)| (index, (device, place, number))));
    events.map(|(index, key)| (index, truth.seen_in_command(key))).collect()
}

/// Whether an event went with its device's disk before any other node could have had it.
fn is_lost_unheard(truth: &Truth, device: NodeId, sample: &Sample) -> bool {
    let faults = truth.facts.faults.of(device);
    let lost = faults.lost_at(faults.over_by(sample.sent, sample.done()));
    lost != NEVER && !truth.had_company(device, sample.sent, lost)
}

fn command_load(order: &Order) -> Load {
    let command = &order.issue.command;
    let points = command.area.iter().flat_map(|area| &area.coordinates).flatten().count();
    let bytes = COMMAND_BYTES + (command.text.len() + POINT_BYTES * points + NAME_BYTES * order.list.len()) as u64;
    Load { at: order.sent, bytes, flow: Flow::Shared, is_queued: true, needed_until: order.stands_until() }
}

/// The commands in a node's view that were issued outside it. Each change to the tree counts as one.
fn downward_loads(truth: &Truth, node: NodeId) -> Vec<Load> {
    let outside = truth.orders_in_view(node).filter(|order| !truth.tree.contains(node, order.issuer));
    let change = |at| Load { at, bytes: COMMAND_BYTES, flow: Flow::Shared, is_queued: true, needed_until: NEVER };
    outside.map(command_load).chain(truth.facts.tree.changes().map(|write| change(write.call.sent))).collect()
}

/// Each parent that a unit may have had, or each crew that a device has been in.
fn parents(truth: &Truth, node: NodeId) -> Vec<NodeId> {
    if truth.tree.is_unit(node) {
        return truth.chains().parents(node);
    }
    truth.placements.of(node).units.iter().copied().filter(|&unit| truth.tree.is_crew(unit)).collect()
}

/// When a node could hand anything upward.
fn open(truth: &Truth, node: NodeId) -> Spans {
    parents(truth, node)
        .into_iter()
        .chain(truth.tree.posts())
        .fold(Spans::default(), |all, above| all.or(&truth.path(node, above)))
}

/// Upward and downward.
fn arrivals(truth: &Truth, node: NodeId, open: &Spans, loads: [Vec<Load>; 2]) -> [Vec<Arrival>; 2] {
    let (faults, placements) = (&truth.facts.faults, &truth.placements);
    let rows = |unit: NodeId| ROW_BYTES * placements.members(&unit).len() as u64;
    let again = |loads: &[Load], at| {
        let needed = loads.iter().filter(|load| (load.at..load.needed_until).contains(&at));
        needed.map(|load| (at, load.bytes, load.flow)).collect::<Vec<_>>()
    };
    let [mut up, mut down] = loads.each_ref().map(|loads| {
        loads.iter().filter(|load| load.is_queued).map(|load| (load.at, load.bytes, load.flow)).collect::<Vec<_>>()
    });

    // Rows and newest readings cross after each outage, after each start of a node above, and when the load stops.
    let above: Vec<_> = placements.lineage(node).skip(1).collect();
    let starts = above.iter().flat_map(|&unit| faults.of(unit).starts.iter().copied());
    let returns = open.iter().map(|span| span.0).filter(|&at| at > truth.facts.load);
    let moments: Spans =
        starts.chain(returns).chain([truth.facts.heal]).map(|at| (at, at.saturating_add(SECOND))).collect();
    up.extend(moments.iter().map(|(at, _)| (at, 2 * rows(node), Flow::Shared)));

    let lost = |unit: NodeId| faults.of(unit).losses.iter().map(|loss| loss.started);
    up.extend(above.iter().flat_map(|&unit| lost(unit)).flat_map(|at| again(&loads[0], at)));
    let division = placements.lineage(node).find(|&unit| truth.tree.tier(unit) == Tier::Division).unwrap_or(node);
    down.extend(lost(node).flat_map(|at| again(&loads[1], at).into_iter().chain([(at, rows(division), Flow::Shared)])));
    [up, down]
}

/// Of the best way up that a node has.
fn goodput(truth: &Truth, node: NodeId, at: Micros) -> f64 {
    let (tree, faults) = (truth.tree_at(at), &truth.facts.faults);
    let running = |other: &NodeId| !faults.of(*other).dead.contains(at) && !faults.of(*other).paused.contains(at);
    let direct = |other: NodeId| faults.goodput(node, other, at);
    if tree.is_device(node) {
        let crew = truth.placements.of(node).crews_at(at)[0];
        return tree.team(crew).into_iter().filter(running).map(direct).fold(direct(crew), f64::max);
    }
    let parent = tree.parent(node).expect("a post has no uplink");
    let standby = tree.standby(node).filter(running).map(direct);
    let ring = tree.ring_next(node).filter(running).map(|next| direct(next).min(faults.goodput(next, parent, at)));
    standby.into_iter().chain(ring).filter(|_| truth.facts.setup.header.neighbours).fold(direct(parent), f64::max)
}

/// How fast a backlog must shrink.
fn bytes_per_us(goodput: f64) -> f64 {
    goodput / 2.0 / SECOND as f64
}

/// `arrivals` are in time order, and include each moment at which the goodput changes.
fn drain(arrivals: &[Arrival], goodput: impl Fn(Micros) -> f64) -> Vec<Congestion> {
    let mut congestions = Vec::new();
    let (mut waiting, mut peak, mut from, mut congested) = (0.0, 0.0f64, 0, false);
    for (index, &(at, bytes, _)) in arrivals.iter().enumerate() {
        if waiting == 0.0 {
            (peak, from, congested) = (0.0, at, false);
        }
        waiting += bytes as f64;
        peak = peak.max(waiting);
        let goodput = goodput(at);
        if goodput <= 0.0 {
            continue;
        }
        congested |= waiting > ALLOWANCE_S * goodput;
        let bytes_per_us = bytes_per_us(goodput);
        let until = at.saturating_add((waiting / bytes_per_us) as Micros);
        match arrivals.get(index + 1) {
            Some(&(next, ..)) if next < until => waiting -= (next - at) as f64 * bytes_per_us,
            _ => {
                congestions.extend(congested.then_some(Congestion { from, until, peak_bytes: peak as u64 }));
                waiting = 0.0;
            }
        }
    }
    congestions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thirty_seconds_of_goodput_extend_nothing() {
        assert_eq!(drain(&[0, 100 * SECOND].map(|at| (at, 30_000, Flow::Shared)), |_| 1000.0), []);
    }

    #[test]
    fn the_excess_crosses_at_half_the_goodput_once_the_link_is_back() {
        let arrivals = [(5 * SECOND, 25_000), (6 * SECOND, 15_000), (100 * SECOND, 0)]
            .map(|(at, bytes)| (at, bytes, Flow::Shared));
        let congestions = drain(&arrivals, |at| if at < 100 * SECOND { 0.0 } else { 1000.0 });
        assert_eq!(congestions, [Congestion { from: 5 * SECOND, until: (100 + 60 + 20) * SECOND, peak_bytes: 40_000 }]);
    }
}
