//! Asks posts to change the tree, and then does on the ground what people would: brings radios, links them, and switches them off.

use std::collections::{BTreeMap, HashMap};

use echelon_api::{Reply, Request};
use echelon_checker::chart::{Groundwork, TreeChange};
use echelon_checker::history::{Entry, RETIRED_RUN_FOR, TreeOutcome};
use echelon_incident::{NodeId, Tier};

use super::replacements::{ASK_AGAIN_AFTER, SWAP_TAKES, SWITCH_OFF};
use super::{Conductor, Purpose, Task};
use crate::load::Wish;
use crate::{Action, CallId, MILLISECOND, Micros, Outcome, SECOND, Stage, TreeAction};

const WATCH_EVERY: Micros = 250 * MILLISECOND;
/// How long a moved unit keeps its old uplink, once it has a path by the new.
const OLD_WAY_KEPT_FOR: Micros = 60 * SECOND;
const REHOUSE_EVERY: Micros = 5 * SECOND;

#[derive(Default)]
pub(super) struct Reshaping {
    petitions: HashMap<CallId, Petition>,
    transits: BTreeMap<NodeId, Transit>,
}

/// One change, however often it has to be asked for.
pub(super) struct Petition {
    key: u64,
    post: NodeId,
    change: TreeChange<NodeId>,
    /// A call got no answer, so only the post can say whether the change was made.
    is_in_doubt: bool,
}

/// A unit that a post has been asked to move. It is watched from then on, as a move by the other post may yet win.
#[derive(Default)]
struct Transit {
    /// The parent in each move that was not refused.
    parents: Vec<NodeId>,
    /// A read of its status is out.
    is_asked: bool,
    /// Since when it has had a path by its new parent, while it has its old uplink too.
    has_path_since: Option<Micros>,
}

pub(super) enum Chore {
    AskAgain(Petition),
    Arrive(NodeId),
    Watch(NodeId),
    Relink { unit: NodeId, parent: NodeId },
    SwapRelay { unit: NodeId, stolen: bool },
    SwitchOff(Vec<NodeId>),
    Rehouse(NodeId),
}

impl Conductor {
    /// As [`handle_outcome`](Self::handle_outcome), for a [`TreeAction::Change`].
    pub fn handle_tree_outcome(&mut self, at: Micros, id: CallId, outcome: TreeOutcome) {
        let petition = self.reshaping.petitions.remove(&id).expect("a call has one outcome");
        if outcome == TreeOutcome::Unknown || (outcome == TreeOutcome::NotSent && petition.is_in_doubt) {
            return self.plan_chore(at + ASK_AGAIN_AFTER, Chore::AskAgain(Petition { is_in_doubt: true, ..petition }));
        }
        match (petition.change, &outcome) {
            (TreeChange::AddUnit { unit }, TreeOutcome::Saved { .. }) => self.plan_chore(at, Chore::Arrive(unit)),
            (TreeChange::ReplaceRelay { unit, stolen }, TreeOutcome::Saved { .. }) => {
                self.plan_chore(at, Chore::SwapRelay { unit, stolen });
            }
            (TreeChange::Retire { .. }, TreeOutcome::Saved { retired }) => {
                let nodes = retired.iter().filter_map(|name| self.tree().find(name)).collect();
                self.plan_chore(at + RETIRED_RUN_FOR, Chore::SwitchOff(nodes));
            }
            (TreeChange::MoveUnit { unit, parent }, TreeOutcome::Refused(_) | TreeOutcome::NotSent) => {
                let parents = &mut self.transit(unit).parents;
                parents.remove(parents.iter().position(|&asked| asked == parent).expect("it was noted with the call"));
            }
            _ => {}
        }
        self.record(at, Entry::TreeReturn { id: petition.key, outcome });
    }

    pub(super) fn change_tree(&mut self, post: NodeId, named: TreeChange) {
        let (key, change) = (self.next_id(), named.resolve(self.tree()).expect("the plan was validated"));
        self.record(self.now, Entry::TreeCall { id: key, node: self.name(post), change: named });
        if let TreeChange::MoveUnit { unit, parent } = change {
            if !self.reshaping.transits.contains_key(&unit) {
                self.plan_chore(self.now, Chore::Watch(unit));
            }
            self.transit(unit).parents.push(parent);
        }
        self.petition(Petition { key, post, change, is_in_doubt: false });
    }

    fn petition(&mut self, petition: Petition) {
        let (id, &Petition { key, post, change, .. }) = (CallId(self.next_id()), &petition);
        self.reshaping.petitions.insert(id, petition);
        if self.contact(post).health.admits_write() {
            self.actions.push_back(Action::Tree(TreeAction::Change { id, post, key, change }));
        } else {
            self.handle_tree_outcome(self.now, id, TreeOutcome::NotSent);
        }
    }

    fn plan_chore(&mut self, due: Micros, chore: Chore) {
        self.schedule(due, Task::Chore(chore));
    }

    pub(super) fn do_chore(&mut self, due: Micros, chore: Chore) {
        match chore {
            _ if self.stage > Stage::Quiet => {}
            Chore::AskAgain(petition) => self.petition(petition),
            Chore::Arrive(unit) => self.arrive_with(unit),
            Chore::Watch(unit) => self.watch_transit(unit),
            Chore::Relink { unit, parent } => self.relink(unit, parent),
            Chore::SwapRelay { unit, stolen } => self.swap_relay(unit, stolen),
            Chore::SwitchOff(nodes) => self.switch_off(&nodes),
            Chore::Rehouse(device) => self.rehouse(due, device),
        }
    }

    fn do_groundwork(&mut self, work: Groundwork) {
        let changes = self.graph.do_groundwork(&work).expect("the plan was validated");
        self.record(self.now, Entry::Groundwork(work));
        // The pair may get a link again, the other way round.
        for &(ends, _) in changes.iter().filter(|(_, state)| state.is_none()) {
            self.recorder.iter_mut().for_each(|recorder| recorder.forget_link(self.now, self.graph.tree(), ends));
        }
        self.change_links(self.now, changes);
    }

    fn arrive_with(&mut self, unit: NodeId) {
        self.do_groundwork(Groundwork::Arrived { unit: self.name(unit) });
        let nodes: Vec<_> = self.tree().newcomers(unit).collect();
        for &node in &nodes {
            self.contact(node).disks.first();
            self.watch_readiness(node);
            if self.tree().is_device(node) {
                self.schedule(self.now + SWAP_TAKES, Task::Equip(node));
            }
        }
        self.watch_picture_of(unit);
        self.settle(&nodes);
    }

    fn transit(&mut self, unit: NodeId) -> &mut Transit {
        self.reshaping.transits.entry(unit).or_default()
    }

    fn watch_transit(&mut self, unit: NodeId) {
        if self.contact(unit).health.is_running() && !std::mem::replace(&mut self.transit(unit).is_asked, true) {
            self.read(unit, Request::Status, Purpose::Transit);
        }
        let is_running = |node: NodeId| self.contacts[node.0 as usize].health.is_running();
        let has_path = is_running(unit) && self.graph.new_ways_up(unit).any(is_running);
        let (now, has_old_way) = (self.now, !self.tree().old_parents(unit).is_empty());
        let since = &mut self.transit(unit).has_path_since;
        *since = since.or(Some(now)).filter(|_| has_path && has_old_way);
        if since.is_some_and(|since| since + OLD_WAY_KEPT_FOR <= now) {
            self.do_groundwork(Groundwork::Settled { unit: self.name(unit) });
        }
        self.plan_chore(now + WATCH_EVERY, Chore::Watch(unit));
    }

    /// A unit that has lost its disk may name the parent that it was born under, and has not gone back for that.
    pub(super) fn follow_transit(&mut self, at: Micros, unit: NodeId, outcome: &Outcome) -> bool {
        self.transit(unit).is_asked = false;
        if let Outcome::Reply(Reply::Status(status)) = outcome
            && let Some(parent) = status.parent.as_ref().and_then(|name| self.tree().find(name))
            && self.transit(unit).parents.contains(&parent)
        {
            self.plan_chore(at, Chore::Relink { unit, parent });
        }
        self.stage <= Stage::Quiet
    }

    fn relink(&mut self, unit: NodeId, parent: NodeId) {
        if self.tree().parent(unit) != Some(parent) {
            self.transit(unit).has_path_since = None;
            self.do_groundwork(Groundwork::Moved { unit: self.name(unit), parent: self.name(parent) });
            // It has one radio for the way up.
            if self.graph.is_child_on_net(unit) {
                self.do_groundwork(Groundwork::Settled { unit: self.name(unit) });
            }
        }
    }

    fn swap_relay(&mut self, unit: NodeId, stolen: bool) {
        let health = &mut self.contact(unit).health;
        health.is_being_stolen = stolen && !health.killed;
        self.begin_fault(SWITCH_OFF, &[(unit, None)], Some(self.now + SWAP_TAKES));
        self.actions.push_back(Action::Tree(TreeAction::NewRelay { node: unit }));
        self.contact(unit).disks.replace_radio();
    }

    fn switch_off(&mut self, nodes: &[NodeId]) {
        let nodes: Vec<_> = nodes.iter().copied().filter(|&node| self.tree().exists(node)).collect();
        self.do_groundwork(Groundwork::Gone { nodes: nodes.iter().map(|&node| self.name(node)).collect() });
        self.settle(&nodes);
        self.tree().devices().for_each(|device| self.look_for_crew(device));
    }

    /// The holder of a radio that is left in a crew that has gone joins the nearest that is still there.
    pub(super) fn look_for_crew(&mut self, device: NodeId) {
        if self.is_stranded(device) {
            self.plan_chore(self.now, Chore::Rehouse(device));
        }
    }

    fn is_stranded(&self, device: NodeId) -> bool {
        self.tree().exists(device) && !self.tree().exists(self.whereabouts().unit(device))
    }

    fn rehouse(&mut self, due: Micros, device: NodeId) {
        let nearest = self.whereabouts().lineage(device).find_map(|unit| self.tree().below(unit, Tier::Crew).pop());
        if let Some(crew) = nearest.filter(|_| self.is_stranded(device)) {
            self.grant(due, device, Wish::Move { crew }, None);
            self.plan_chore(due + REHOUSE_EVERY, Chore::Rehouse(device));
        }
    }
}
