//! The changes that posts were asked to make to the tree, and the tree on the ground at each time.

use std::collections::HashMap;

use echelon_incident::NodeId;

use super::{Call, Facts, Fate, Write};
use crate::HistoryError;
use crate::chart::{Chart, Groundwork, TreeChange};
use crate::history::{Micros, RETIRED_RUN_FOR, STOLEN_SUFFIX, TreeOutcome};
use crate::spans::NEVER;

pub struct Reshaping {
    pub change: TreeChange<NodeId>,
    /// Those whom a retirement's reply listed.
    pub listed: Vec<NodeId>,
    /// Whether no post asked for this move, and a retirement has sent the unit back.
    pub is_return: bool,
}

pub struct TreeLog {
    pub calls: Vec<Write<Reshaping>>,
    /// When which unit was seen to have saved a move to which parent.
    pub saved_moves: Vec<(Micros, NodeId, NodeId)>,
    /// Each call that a relay took before its theft, unknown to the post, with that theft.
    pub(super) before_thefts: Vec<(Call, Call)>,
    /// From time zero on, each chart with when it began to hold.
    eras: Vec<(Micros, Chart)>,
    pending: HashMap<u64, usize>,
}

impl TreeLog {
    pub fn new(first: Chart) -> Self {
        Self {
            calls: Vec::new(),
            saved_moves: Vec::new(),
            before_thefts: Vec::new(),
            eras: vec![(0, first)],
            pending: HashMap::new(),
        }
    }

    pub fn at(&self, at: Micros) -> &Chart {
        &self.eras[self.eras.partition_point(|era| era.0 <= at) - 1].1
    }

    /// Each chart, with its start and its end.
    pub fn eras(&self) -> impl Iterator<Item = (Micros, Micros, &Chart)> {
        let ends = self.eras.iter().skip(1).map(|next| next.0).chain([NEVER]);
        self.eras.iter().zip(ends).map(|((start, chart), end)| (*start, end, chart))
    }

    /// Those that may have happened.
    pub fn changes(&self) -> impl Iterator<Item = &Write<Reshaping>> {
        self.calls.iter().filter(|write| write.call.fate != Fate::Refused)
    }

    /// The retirement of a moved unit's new parent, if `parent` is the one that it had before that move.
    fn sent_back_by(&self, unit: NodeId, parent: NodeId) -> Option<Call> {
        let &(saved, _, to) = self.saved_moves.iter().rfind(|saved| saved.1 == unit)?;
        let retirement = self.changes().find(|write| write.value.listed.contains(&to))?;
        // It can send the unit back only once that is there.
        let call =
            Call { sent: retirement.call.sent.max(saved), done: retirement.call.done.max(saved), ..retirement.call };
        (self.at(saved.saturating_sub(1)).parent(unit) == Some(parent)).then_some(call)
    }

    /// The theft of the very relay that took this call.
    pub fn theft_of(&self, call: &Call) -> Option<Call> {
        let later = self.before_thefts.iter().find(|(it, _)| (it.node, it.sent) == (call.node, call.sent));
        later.map(|&(_, theft)| theft).or_else(|| self.theft(call.node, call.sent)).filter(|_| call.is_stolen)
    }

    /// The last call by `at` that replaced a unit's relay as stolen.
    pub fn theft(&self, unit: NodeId, at: Micros) -> Option<Call> {
        let thefts =
            self.changes().filter(|write| write.value.change == TreeChange::ReplaceRelay { unit, stolen: true });
        thefts.map(|write| write.call).filter(|call| call.sent <= at).last()
    }
}

impl Facts {
    /// A write that is sent now to a node, or to the relay that was stolen from it.
    pub(super) fn call_to(&self, name: &str) -> Result<Call, HistoryError> {
        let stolen = name.strip_suffix(STOLEN_SUFFIX);
        let (node, is_stolen) = (self.setup.node(stolen.unwrap_or(name))?, stolen.is_some());
        if is_stolen && self.tree.theft(node, self.now).is_none() {
            return Err(HistoryError(format!(
                "there is no {name}, as no relay of that unit has been replaced as stolen"
            )));
        }
        Ok(Call { node, sent: self.now, done: NEVER, fate: Fate::Unknown, is_stolen })
    }

    pub(super) fn tree_call(&mut self, id: u64, post: &str, change: &TreeChange) -> Result<(), HistoryError> {
        let (call, change) = (self.call_to(post)?, change.resolve(&self.setup.tree).map_err(HistoryError)?);
        if !self.setup.tree.is_post(call.node) {
            return Err(HistoryError(format!("call {id} asks {post} to change the tree, which only a post can")));
        }
        if self.tree.pending.insert(id, self.tree.calls.len()).is_some() {
            return Err(HistoryError(format!("two calls in flight have the id {id}")));
        }
        self.tree.calls.push(Write { call, value: Reshaping { change, listed: Vec::new(), is_return: false } });
        self.last_write = self.last_write.max(self.now);
        Ok(())
    }

    pub(super) fn end_tree_call(&mut self, id: u64, outcome: &TreeOutcome) -> Result<(), HistoryError> {
        let place = self.tree.pending.remove(&id).ok_or_else(|| HistoryError(format!("call {id} is not in flight")))?;
        let Write { call, value } = &mut self.tree.calls[place];
        match outcome {
            TreeOutcome::Unknown => {}
            TreeOutcome::Refused(_) | TreeOutcome::NotSent => (call.done, call.fate) = (self.now, Fate::Refused),
            TreeOutcome::Saved { retired } => {
                (call.done, call.fate) = (self.now, Fate::Saved);
                value.listed = retired.iter().map(|name| self.setup.node(name)).collect::<Result<_, _>>()?;
                let is_retirement = matches!(value.change, TreeChange::Retire { .. });
                self.last_write = self.last_write.max(self.now + if is_retirement { RETIRED_RUN_FOR } else { 0 });
            }
        }
        Ok(())
    }

    pub(super) fn do_groundwork(&mut self, work: &Groundwork) -> Result<(), HistoryError> {
        self.setup.tree.apply(work).map_err(HistoryError)?;
        self.tree.eras.pop_if(|last| last.0 == self.now);
        self.tree.eras.push((self.now, self.setup.tree.clone()));
        match work {
            Groundwork::Moved { unit: name, parent } => {
                let (unit, parent) = (self.setup.node(name)?, self.setup.node(parent)?);
                let change = TreeChange::MoveUnit { unit, parent };
                let is_asked = self.tree.changes().any(|write| write.value.change == change);
                if let Some(call) = self.tree.sent_back_by(unit, parent).filter(|_| !is_asked) {
                    // The retirement of its new parent has beaten its move, and so moves it back.
                    self.tree
                        .calls
                        .push(Write { call, value: Reshaping { change, listed: Vec::new(), is_return: true } });
                } else if !is_asked {
                    return Err(HistoryError(format!("{name} has moved where no post was asked to move it")));
                }
                self.tree.saved_moves.push((self.now, unit, parent));
                self.last_write = self.last_write.max(self.now);
            }
            Groundwork::Gone { nodes } => {
                for name in nodes {
                    self.faults.switch_off(self.setup.node(name)?, self.now);
                }
                self.last_write = self.last_write.max(self.now);
            }
            Groundwork::Numbered { .. } | Groundwork::Arrived { .. } | Groundwork::Settled { .. } => {}
        }
        Ok(())
    }
}
