//! The check: reads all that every node holds, a few nodes at a time.

use std::collections::{BTreeMap, VecDeque};

use echelon_api::{
    Command, CommandsQuery, CursorQuery, EventsQuery, RecordQuery, Reply, Request, RollCallQuery, UnitQuery,
};
use echelon_checker::may_be_cut_short;
use echelon_incident::{NodeId, Tier};

use super::{Conductor, Purpose, Task};
use crate::{Micros, Outcome, SECOND, Stage};

/// With no answer from any node for this long, the check ends, and the checker finds the missing reads.
const PATIENCE: Micros = 120 * SECOND;
/// Few, so that a small machine still has time for the radios while its nodes are read.
const SHARE_NODES_AT_ONCE: u32 = 2;
/// Of all the lists of units together. In a larger incident, only a share of the nodes give theirs.
const UNIT_ROWS_MAX: u64 = 5_000_000;
/// In a larger incident a unit's record has millions of lines, so only those of its first strike team are read.
const WHOLE_RECORDS_NODES_MAX: u32 = 1_000;

#[derive(Default)]
pub(super) struct Finals {
    /// The ids of the commands that each unit issued and did not cancel.
    issued: BTreeMap<NodeId, Vec<String>>,
    /// What is left to ask of each node that is being read. A node has one read out at a time.
    reading: BTreeMap<NodeId, VecDeque<Request>>,
    /// The nodes whose turn is still to come.
    waiting: VecDeque<NodeId>,
    nodes_begun: u32,
    last_outcome: Micros,
}

impl Finals {
    /// Says whether the command is new here.
    pub(super) fn note_issued(&mut self, issuer: NodeId, id: &str) -> bool {
        let issued = self.issued.entry(issuer).or_default();
        let is_new = issued.iter().all(|known| known != id);
        issued.extend(is_new.then(|| id.to_owned()));
        is_new
    }

    pub(super) fn last_issued(&self, issuer: NodeId) -> Option<String> {
        self.issued.get(&issuer)?.last().cloned()
    }

    pub(super) fn nodes_to_read(&self) -> u64 {
        u64::from(self.nodes_begun) + self.waiting.len() as u64
    }

    pub(super) fn nodes_read(&self) -> u64 {
        u64::from(self.nodes_begun) - self.reading.len() as u64
    }
}

fn roll_call(id: String, safety: bool) -> Request {
    Request::RollCall {
        id,
        query: RollCallQuery { names: Some(true), safety: Some(safety), ..RollCallQuery::default() },
    }
}

impl Conductor {
    /// A larger incident is read more nodes at a time, so that the check takes under a minute or so. More would
    /// hold gigabytes of replies at once.
    pub(super) fn begin_finals(&mut self) {
        let is_read = |&node: &NodeId| self.tree().exists(node) && !self.tree().is_repeater(node);
        self.finals.waiting = self.share().nodes().filter(is_read).collect();
        let least = if self.share().is_whole() { 32 } else { SHARE_NODES_AT_ONCE };
        (0..(self.own_nodes / 256).max(least)).for_each(|_| self.begin_next_node());
        self.finals.last_outcome = self.now;
        self.give_up_finals();
    }

    fn begin_next_node(&mut self) {
        if let Some(node) = self.finals.waiting.pop_front() {
            self.finals.nodes_begun += 1;
            let reads = self.final_reads(node);
            self.finals.reading.insert(node, reads);
            self.read_final(node);
        } else if self.finals.reading.is_empty() {
            self.stage = Stage::Done;
        }
    }

    fn final_reads(&mut self, node: NodeId) -> VecDeque<Request> {
        let (issued, safety) = (self.finals.issued.remove(&node).unwrap_or_default(), self.watches_safety());
        let roll_call = |id| roll_call(id, safety);
        let messages = self.script().has_messages.then(|| Request::Messages(CursorQuery::default()));
        let (changes_tree, tree) = (self.script().changes_tree, self.tree());
        let of = |unit| UnitQuery { unit: Some(self.name(unit)), stale: None };
        let mut reads = VecDeque::from([
            Request::Status,
            Request::Roster(UnitQuery::default()),
            Request::Positions(UnitQuery::default()),
            Request::Commands(CommandsQuery::default()),
            self.all_maydays(node),
            Request::Summary(UnitQuery::default()),
        ]);
        reads.extend(messages);
        let stride = (u64::from(tree.node_count()) * u64::from(tree.unit_count())).div_ceil(UNIT_ROWS_MAX);
        if changes_tree && (tree.is_post(node) || u64::from(node.0).is_multiple_of(stride)) {
            reads.push_back(Request::Units);
        }
        let record = (tree.is_device(node) || tree.tier(node) <= Tier::Division).then(|| {
            let is_long = tree.is_unit(node) && tree.node_count() > WHOLE_RECORDS_NODES_MAX;
            let teams = if is_long { tree.below(tree.scope(node), Tier::Strike) } else { Vec::new() };
            Request::Record(RecordQuery { unit: teams.first().map(|&team| self.name(team)), ..RecordQuery::default() })
        });
        // While `ic` lives, the deputy is owed no telemetry, and only some critical events.
        if Some(node) == tree.deputy() {
            reads.retain(|read| !matches!(read, Request::Positions(_) | Request::Summary(_)));
            return reads.into_iter().chain(issued.into_iter().map(roll_call)).chain(record).collect();
        }
        let above = tree.lineage(self.whereabouts().unit(node)).skip(1);
        let below = tree.children(node).into_iter().filter(|&child| tree.is_unit(child));
        reads.extend(above.chain(below).map(|unit| Request::Summary(of(unit))));
        if tree.is_device(node) {
            reads.push_back(Request::Inbox(CursorQuery::default()));
        } else if let Some(division) = tree.ancestor(node, Tier::Division).filter(|&division| division != node) {
            reads.push_back(Request::Roster(of(division)));
        }
        reads.extend(issued.into_iter().map(roll_call));
        reads.push_back(Request::Events(EventsQuery::default()));
        reads.extend(record);
        reads
    }

    pub(super) fn read_final(&mut self, node: NodeId) {
        match self.finals.reading.get_mut(&node).and_then(VecDeque::pop_front) {
            Some(request) => self.read(node, request, Purpose::Final),
            None => {
                self.finals.reading.remove(&node);
                self.begin_next_node();
            }
        }
    }

    pub(super) fn follow_final(&mut self, at: Micros, node: NodeId, request: &Request, outcome: &Outcome) -> bool {
        let follow_ups = match (request, outcome) {
            // A cursor that doesn't advance would never reach the end.
            (Request::Events(query), Outcome::Reply(Reply::Events(page)))
                if page.more && query.after.as_ref() != Some(&page.next) =>
            {
                vec![Request::Events(EventsQuery { after: Some(page.next.clone()), ..query.clone() })]
            }
            (Request::Inbox(query), Outcome::Reply(Reply::Inbox(page)))
                if may_be_cut_short(page) && query.after.as_ref() != Some(&page.next) =>
            {
                vec![Request::Inbox(CursorQuery { after: Some(page.next.clone()), wait: None })]
            }
            (Request::Record(query), Outcome::Reply(Reply::Record(page)))
                if page.next.is_some() && page.next != query.after =>
            {
                vec![Request::Record(RecordQuery { after: page.next.clone(), ..query.clone() })]
            }
            (_, Outcome::Reply(Reply::Commands(list))) => {
                let others = list.commands.iter().filter(|command| self.has_second_opinion(node, command));
                others.map(|command| roll_call(command.id.clone(), self.watches_safety())).collect()
            }
            _ => Vec::new(),
        };
        let reads = self.finals.reading.entry(node).or_default();
        follow_ups.into_iter().for_each(|read| reads.push_front(read));
        self.finals.last_outcome = self.finals.last_outcome.max(at);
        self.schedule(at, Task::ReadFinal(node));
        true
    }

    /// Whether a command's reach lies within a unit that did not issue it.
    fn has_second_opinion(&self, node: NodeId, command: &Command) -> bool {
        let tree = self.tree();
        let Some((issuer, target)) = tree.find(&command.issuer).zip(tree.find(&command.target)) else { return false };
        node != issuer && tree.commands(node, if tree.is_unit(target) { target } else { issuer })
    }

    pub(super) fn give_up_finals(&mut self) {
        match self.finals.last_outcome + PATIENCE {
            deadline if deadline > self.now => self.schedule(deadline, Task::GiveUpFinals),
            _ => self.stage = Stage::Done,
        }
    }
}
