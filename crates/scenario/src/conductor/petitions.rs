//! Asks posts to change the tree. A change is one call in the history, however many requests it takes.
//!
//! An addition takes a request for each new node, from the top down. Each node starts as soon as it has its key.

use std::collections::VecDeque;

use echelon_api::{NewDevice, NewUnit, Reply, Request, Retirement, UnitChange};
use echelon_checker::chart::TreeChange;
use echelon_checker::history::{Entry, RETIRED_RUN_FOR, TreeOutcome};
use echelon_incident::NodeId;

use super::replacements::ASK_AGAIN_AFTER;
use super::reshaping::{Chore, Farewell};
use super::{Conductor, Errand};
use crate::{Action, CallId, Micros, Outcome};

pub(super) struct Petition {
    id: u64,
    post: NodeId,
    change: TreeChange<NodeId>,
    /// Those that a request has yet to be granted for.
    nodes: VecDeque<NodeId>,
    /// Some of it may have been made, so it is asked for until it all is.
    has_begun: bool,
    /// How many disks the post had lost when it was first asked.
    losses: u32,
}

impl Conductor {
    pub(super) fn change_tree(&mut self, post: NodeId, named: TreeChange) {
        let change = named.resolve(self.tree()).expect("the plan was validated");
        // An addition could never be finished once its first units were retired.
        if matches!(change, TreeChange::Retire { unit } if self.arriving.iter().any(|&new| self.tree().contains(unit, new)))
        {
            return self.plan_chore(self.now + ASK_AGAIN_AFTER, Chore::Change(post, named));
        }
        let id = self.next_id();
        self.record(self.now, Entry::TreeCall { id, node: self.name(post), change: named });
        let mut nodes = VecDeque::from([*change.unit()]);
        match change {
            TreeChange::AddUnit { unit } => {
                self.arriving.insert(unit);
                nodes = self.tree().newcomers(unit).collect();
            }
            TreeChange::MoveUnit { unit, parent } => self.expect_move(unit, parent),
            // What the post knows now decides what stands.
            TreeChange::ReplaceRelay { stolen: true, .. } => self.look_at_all_commands(post),
            TreeChange::ReplaceRelay { .. } | TreeChange::Retire { .. } | TreeChange::WriteOff { .. } => {}
        }
        let losses = self.contact(post).disks.losses;
        self.petition(Petition { id, post, change, nodes, has_begun: false, losses });
    }

    pub(super) fn petition(&mut self, petition: Petition) {
        let (id, node, request) = (CallId(self.next_id()), petition.post, self.request_for(&petition));
        self.errands.insert(id, (node, Errand::Petition(petition)));
        if self.contact(node).health.admits_write() {
            self.actions.push_back(Action::Call { id, node, request });
        } else {
            self.handle_outcome(self.now, id, Outcome::NotSent);
        }
    }

    fn request_for(&self, petition: &Petition) -> Request {
        let node = petition.nodes[0];
        let (name, key) = (self.name(node), Some(format!("{}-{}", petition.id, node.0)));
        let home = self.tree().home(node).map(|home| self.name(home));
        match petition.change {
            TreeChange::AddUnit { .. } if self.tree().is_device(node) => {
                Request::Enrol { device: NewDevice { device: name, crew: home, ..NewDevice::default() }, key }
            }
            TreeChange::AddUnit { .. } => {
                Request::AddUnit { unit: NewUnit { unit: name, parent: home, ..NewUnit::default() }, key }
            }
            TreeChange::MoveUnit { parent, .. } => {
                let change = UnitChange { parent: Some(self.name(parent)), ..UnitChange::default() };
                Request::ChangeUnit { name, change, key }
            }
            TreeChange::ReplaceRelay { stolen, .. } => {
                Request::AddUnit { unit: NewUnit { unit: name, replace: true, stolen, ..NewUnit::default() }, key }
            }
            TreeChange::Retire { .. } => Request::RetireUnit { name, retirement: Retirement::default(), key },
            TreeChange::WriteOff { .. } => Request::RetireUnit { name, retirement: Retirement { gone: true }, key },
        }
    }

    pub(super) fn follow_petition(&mut self, at: Micros, mut petition: Petition, outcome: Outcome) {
        let is_first = petition.nodes[0] == *petition.change.unit();
        let outcome = match outcome {
            Outcome::Reply(reply) => {
                let node = petition.nodes.pop_front().expect("it was asked for");
                let retired = self.follow_grant(at, &petition, node, reply);
                if !petition.nodes.is_empty() {
                    return self.plan_chore(at, Chore::Ask(Petition { has_begun: true, ..petition }));
                }
                TreeOutcome::Saved { retired }
            }
            Outcome::NotSent if !petition.has_begun => TreeOutcome::NotSent,
            Outcome::Refused(error) if !petition.has_begun => TreeOutcome::Refused(error),
            // An earlier request got no answer, and the post may have lost what it made of that.
            Outcome::Refused(error) if is_first && error.code.http_status() < 500 => TreeOutcome::Unknown,
            _ => return self.plan_chore(at + ASK_AGAIN_AFTER, Chore::Ask(Petition { has_begun: true, ..petition })),
        };
        if let (TreeChange::MoveUnit { unit, parent }, TreeOutcome::Refused(_) | TreeOutcome::NotSent) =
            (petition.change, &outcome)
        {
            self.forget_move(unit, parent);
        }
        if let TreeChange::AddUnit { unit } = petition.change {
            self.arriving.remove(&unit);
        }
        self.record(at, Entry::TreeReturn { id: petition.id, outcome });
    }

    /// Gives the names of those whom the reply retires.
    fn follow_grant(&mut self, at: Micros, petition: &Petition, node: NodeId, reply: Reply) -> Vec<String> {
        let &Petition { post, change, losses, .. } = petition;
        match (change, reply) {
            (TreeChange::ReplaceRelay { unit, stolen }, Reply::UnitAdded(added)) => {
                self.plan_chore(at, Chore::SwapRelay { unit, stolen, key: added.key });
            }
            (_, Reply::UnitAdded(added)) => self.plan_chore(at, Chore::Arrive { node, key: added.key }),
            (_, Reply::Enrolled(enrolled)) => self.plan_chore(at, Chore::Arrive { node, key: enrolled.key }),
            (TreeChange::Retire { .. }, Reply::UnitRetired(retired)) => {
                let names = [retired.units, retired.devices].concat();
                let nodes = Vec::from_iter(names.iter().filter_map(|name| self.tree().find(name)));
                nodes.iter().for_each(|&node| self.contact(node).is_retired = true);
                let farewell = Farewell { post, losses, unit: node, nodes };
                self.plan_chore(at + RETIRED_RUN_FOR, Chore::Dismiss(farewell));
                return names;
            }
            _ => {}
        }
        Vec::new()
    }
}
