//! What must cross each net. All of it counts against the one channel, whichever child it is for and whichever way it goes.

use std::collections::{BTreeMap, BTreeSet};

use echelon_incident::NodeId;

use super::{Backlogs, parents, queue};
use crate::facts::faults::goodput;
use crate::history::Micros;
use crate::report::Direction;
use crate::spans::{NEVER, Spans};
use crate::truth::Truth;

use crate::truth::turns::{Arrival, Flow};

#[derive(Default)]
struct Channel {
    children: BTreeSet<NodeId>,
    up: Vec<Arrival>,
    /// How often each comes to the child that it comes to most. One broadcast serves all who lack something at one moment.
    down: BTreeMap<Arrival, usize>,
}

/// By head.
#[derive(Default)]
pub(super) struct Channels(BTreeMap<NodeId, Channel>);

/// Whether a node's uplink is a net.
pub(super) fn is_on_net(truth: &Truth, node: NodeId) -> bool {
    truth.tree.parent(node).is_some_and(|parent| truth.facts.setup.header.runs_net(truth.tree.tier(parent)))
}

fn head_at(truth: &Truth, child: NodeId, at: Micros) -> NodeId {
    if truth.tree.is_device(child) {
        return truth.placements.of(child).crews_at(at)[0];
    }
    truth.tree_at(at).parent(child).expect("a post is on no net")
}

impl Channels {
    /// What waits at a node's uplink takes the channel only once that uplink is `open`.
    pub(super) fn add(&mut self, truth: &Truth, node: NodeId, open: &Spans, up: &[Arrival], down: &[Arrival]) {
        let when_open = |&(at, bytes, flow): &Arrival| Some((open.within(at, NEVER).first()?, bytes, flow));
        if truth.tree.is_crew(node) && truth.facts.setup.header.runs_net(truth.tree.tier(node)) {
            // A mayday also goes down to each other crew of its team.
            for mayday in up.iter().filter(|(.., flow)| matches!(flow, Flow::Maydays(_))).filter_map(when_open) {
                truth
                    .tree_at(mayday.0)
                    .team(node)
                    .into_iter()
                    .filter(|&crew| crew != node)
                    .for_each(|crew| self.of(crew).up.push(mayday));
            }
        }
        if !is_on_net(truth, node) {
            return;
        }
        for head in parents(truth, node) {
            self.of(head).children.insert(node);
        }
        for arrival in up.iter().filter_map(when_open) {
            self.of(head_at(truth, node, arrival.0)).up.push(arrival);
        }
        let mut down = Vec::from_iter(down.iter().filter_map(when_open));
        down.sort_unstable();
        for alike in down.chunk_by(PartialEq::eq) {
            let most = self.of(head_at(truth, node, alike[0].0)).down.entry(alike[0]).or_default();
            *most = alike.len().max(*most);
        }
    }

    /// A channel's congestion holds up each of its children, both ways.
    pub(super) fn extend(self, truth: &Truth, backlogs: &mut Backlogs) {
        let (faults, Some(nets)) = (&truth.facts.faults, &truth.facts.setup.header.nets) else { return };
        for (head, Channel { children, up: mut arrivals, down }) in self.0 {
            arrivals.extend(down.into_iter().flat_map(|(arrival, times)| std::iter::repeat_n(arrival, times)));
            let changes = children.iter().flat_map(|&child| faults.condition_changes(child, head));
            arrivals.extend(changes.map(|at| (at, 0, Flow::Shared)));
            // Voice slows every child alike. What slows one alone is in that one's own queue.
            let (congestions, turns) = queue(arrivals, |at| {
                let present = children.iter().filter(|&&child| head_at(truth, child, at) == head);
                present.map(|&child| faults.goodput(child, head, at)).reduce(f64::max).unwrap_or(goodput(nets.link))
            });
            for &child in children.iter().filter(|_| !congestions.is_empty()) {
                for direction in [Direction::Up, Direction::Down] {
                    backlogs.links.entry((child, direction)).or_default().extend(&congestions);
                }
                turns.iter().for_each(|&(flow, turn)| backlogs.turns.entry((child, flow)).or_default().push(turn));
            }
        }
    }

    fn of(&mut self, head: NodeId) -> &mut Channel {
        self.0.entry(head).or_default()
    }
}
