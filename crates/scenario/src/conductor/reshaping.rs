//! Does on the ground what people would when a post has changed the tree: brings radios, links them, and switches them off.

use echelon_api::{Reply, Request, Units};
use echelon_checker::chart::{Groundwork, TreeChange};
use echelon_checker::history::Entry;
use echelon_incident::{Credentials, NodeId, Tier};

use super::petitions::Petition;
use super::replacements::{ASK_AGAIN_AFTER, SWAP_TAKES, SWITCH_OFF};
use super::{Conductor, Purpose, Task};
use crate::load::Wish;
use crate::{Action, MILLISECOND, Micros, Outcome, SECOND, Stage};

const WATCH_EVERY: Micros = 250 * MILLISECOND;
/// How long a moved unit keeps its old uplink, once it has a path by the new.
const OLD_WAY_KEPT_FOR: Micros = 60 * SECOND;
const RESCUE_TAKES: Micros = 30 * SECOND;
/// From the heal until a post is asked what its lost disks have left undone.
pub(super) const LOSSES_CHECKED_AFTER: Micros = 55 * SECOND;
const REHOUSE_EVERY: Micros = 5 * SECOND;

/// A unit that a post has been asked to move. It is watched from then on, as a move by the other post may yet win.
#[derive(Default)]
pub(super) struct Transit {
    /// The parent in each move that was not refused.
    parents: Vec<NodeId>,
    /// A read of its status is out.
    is_asked: bool,
    /// Since when it has had a path by its new parent, while it has its old uplink too.
    has_path_since: Option<Micros>,
}

/// A retirement that a post has made.
pub(super) struct Farewell {
    pub(super) post: NodeId,
    /// How many disks the post had lost when it made it.
    pub(super) losses: u32,
    pub(super) unit: NodeId,
    pub(super) nodes: Vec<NodeId>,
}

pub(super) enum Chore {
    Change(NodeId, TreeChange),
    Ask(Petition),
    Arrive { node: NodeId, key: String },
    Watch(NodeId),
    WatchStraggler(NodeId),
    Relink { unit: NodeId, parent: NodeId },
    SwapRelay { unit: NodeId, stolen: bool, key: String },
    Dismiss(Farewell),
    SwitchOff(Farewell),
    CheckDeparture { post: NodeId, unit: NodeId },
    Rehouse { device: NodeId, is_again: bool },
}

impl Conductor {
    pub(super) fn expect_move(&mut self, unit: NodeId, parent: NodeId) {
        if !self.transits.contains_key(&unit) {
            self.plan_chore(self.now, Chore::Watch(unit));
        }
        self.transit(unit).parents.push(parent);
    }

    pub(super) fn forget_move(&mut self, unit: NodeId, parent: NodeId) {
        let parents = &mut self.transit(unit).parents;
        parents.remove(parents.iter().position(|&asked| asked == parent).expect("it was noted with the call"));
    }

    pub(super) fn plan_chore(&mut self, due: Micros, chore: Chore) {
        self.schedule(due, Task::Chore(chore));
    }

    pub(super) fn do_chore(&mut self, due: Micros, chore: Chore) {
        match chore {
            _ if self.stage > Stage::Quiet => {}
            Chore::Change(post, change) => self.change_tree(post, change),
            Chore::Ask(petition) => self.petition(petition),
            Chore::Arrive { node, key } => self.bring(node, key),
            Chore::Watch(unit) => self.watch_transit(unit),
            Chore::WatchStraggler(crew) => self.read(crew, Request::Units, Purpose::Straggler),
            Chore::Relink { unit, parent } => self.relink(unit, parent),
            Chore::SwapRelay { unit, stolen, key } => self.swap_relay(unit, stolen, key),
            Chore::Dismiss(farewell) => self.dismiss(farewell),
            Chore::SwitchOff(farewell) => self.switch_off(farewell),
            Chore::CheckDeparture { post, unit } => self.read(post, Request::Units, Purpose::Departure(unit)),
            Chore::Rehouse { device, is_again } => self.rehouse(due, device, is_again),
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

    /// The first node of an addition brings the links of all.
    fn bring(&mut self, node: NodeId, key: String) {
        if let Some(credentials) = Credentials::from_text(&key).filter(|_| self.tree().is_unit(node)) {
            let (id, code) = (credentials.node.0, self.script().founding.code(credentials.node));
            self.do_groundwork(Groundwork::Numbered { unit: self.name(node), id, code });
        }
        if self.tree().added_with(node) == Some(node) {
            self.do_groundwork(Groundwork::Arrived { unit: self.name(node) });
            self.watch_picture_of(node);
        }
        self.actions.push_back(Action::NewKey { node, key });
        self.contact(node).health.lacks_key = false;
        self.contact(node).disks.first();
        self.watch_readiness(node);
        if self.tree().is_device(node) {
            self.schedule(self.now + SWAP_TAKES, Task::Equip(node));
        }
        self.settle(&[node]);
    }

    fn transit(&mut self, unit: NodeId) -> &mut Transit {
        self.transits.entry(unit).or_default()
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
            && (self.transit(unit).parents.contains(&parent) || self.is_under_the_retired(unit))
        {
            self.plan_chore(at, Chore::Relink { unit, parent });
        }
        self.stage <= Stage::Quiet
    }

    /// The crew of a team that has saved a move is watched until it has saved that too.
    pub(super) fn follow_straggler(&mut self, at: Micros, crew: NodeId, outcome: &Outcome) -> bool {
        let tree = self.tree();
        let is_in_place = |list: &Units, unit| {
            let row = list.units.iter().find(|row| row.name == tree.name(unit));
            row.is_none_or(|row| row.also_under.is_empty() && row.parent == tree.parent(unit).map(|it| tree.name(it)))
        };
        let has_saved = |list| tree.lineage(crew).all(|unit| is_in_place(list, unit));
        if tree.exists(crew) && !matches!(outcome, Outcome::Reply(Reply::Units(list)) if has_saved(list)) {
            self.plan_chore(at + SECOND, Chore::WatchStraggler(crew));
        }
        self.stage <= Stage::Quiet
    }

    /// Its move has then lost, and it goes back.
    fn is_under_the_retired(&self, unit: NodeId) -> bool {
        self.serves(unit) && self.tree().parent(unit).is_some_and(|parent| !self.serves(parent))
    }

    pub(super) fn serves(&self, node: NodeId) -> bool {
        !self.contacts[node.0 as usize].is_retired
    }

    /// Of the same tier.
    pub(super) fn nearest_serving(&self, unit: NodeId) -> Option<NodeId> {
        let tree = self.tree();
        tree.lineage(unit).find_map(|above| tree.below(above, tree.tier(unit)).into_iter().rfind(|&it| self.serves(it)))
    }

    fn relink(&mut self, unit: NodeId, parent: NodeId) {
        if self.tree().parent(unit) != Some(parent) {
            self.transit(unit).has_path_since = None;
            self.do_groundwork(Groundwork::Moved { unit: self.name(unit), parent: self.name(parent) });
            for crew in self.tree().below(unit, Tier::Crew).into_iter().filter(|&crew| crew != unit) {
                self.plan_chore(self.now + SECOND, Chore::WatchStraggler(crew));
            }
            // It has one radio for the way up.
            if self.graph.is_child_on_net(unit) {
                self.do_groundwork(Groundwork::Settled { unit: self.name(unit) });
            }
        }
    }

    fn swap_relay(&mut self, unit: NodeId, stolen: bool, key: String) {
        let health = &mut self.contact(unit).health;
        health.is_being_stolen = stolen && !health.killed;
        self.begin_fault(SWITCH_OFF, &[(unit, None)], Some(self.now + SWAP_TAKES));
        self.actions.push_back(Action::NewKey { node: unit, key });
        self.contact(unit).disks.replace_radio();
    }

    /// If the post has lost its disk since, no one goes home until it shows the retirement again. Nor does anyone while a unit
    /// that stays would be left with no link. The post moves that, as its alarm asks.
    fn dismiss(&mut self, farewell: Farewell) {
        let tree = self.tree();
        let children =
            farewell.nodes.iter().filter(|&&node| tree.tier(node) < Tier::Crew).flat_map(|&it| tree.children(it));
        let rescue = |unit| {
            let parent = self.nearest_serving(tree.parent(unit)?)?;
            Some(TreeChange::MoveUnit { unit: tree.name(unit), parent: tree.name(parent) })
        };
        let rescues = Vec::from_iter(children.filter(|&unit| self.serves(unit)).filter_map(rescue));
        if !rescues.is_empty() {
            rescues.into_iter().for_each(|change| self.change_tree(farewell.post, change));
            self.plan_chore(self.now + RESCUE_TAKES, Chore::Dismiss(farewell));
        } else if self.contact(farewell.post).disks.losses == farewell.losses {
            self.switch_off(farewell);
        } else {
            self.read(farewell.post, Request::Units, Purpose::Farewell(farewell));
        }
    }

    pub(super) fn follow_farewell(&mut self, at: Micros, farewell: Farewell, outcome: &Outcome) -> bool {
        let name = self.name(farewell.unit);
        match outcome {
            Outcome::Reply(Reply::Units(list)) if !list.stale && list.units.iter().all(|unit| unit.name != name) => {
                self.plan_chore(at, Chore::SwitchOff(farewell));
            }
            _ => self.plan_chore(at + ASK_AGAIN_AFTER, Chore::Dismiss(farewell)),
        }
        false
    }

    fn switch_off(&mut self, farewell: Farewell) {
        let nodes: Vec<_> = farewell.nodes.iter().copied().filter(|&node| self.tree().exists(node)).collect();
        self.do_groundwork(Groundwork::Gone { nodes: nodes.iter().map(|&node| self.name(node)).collect() });
        self.settle(&nodes);
        self.tree().devices().for_each(|device| self.look_for_crew(device));
        if self.write_offs.remove(&(farewell.post, farewell.unit)) {
            self.change_tree(farewell.post, TreeChange::WriteOff { unit: self.name(farewell.unit) });
        }
        self.departures.push(farewell);
    }

    /// A post that was cut off may have lost the only copy of a retirement with its disk, after the unit had gone home.
    pub(super) fn check_departures(&mut self) {
        for Farewell { post, losses, unit, .. } in std::mem::take(&mut self.departures) {
            if self.contact(post).disks.losses != losses {
                self.plan_chore(self.now + LOSSES_CHECKED_AFTER, Chore::CheckDeparture { post, unit });
            }
        }
    }

    pub(super) fn follow_departure(&mut self, at: Micros, post: NodeId, unit: NodeId, outcome: &Outcome) -> bool {
        let unit = self.name(unit);
        if matches!(outcome, Outcome::Reply(Reply::Units(list)) if !list.stale && list.units.iter().any(|it| it.name == unit))
        {
            self.plan_chore(at, Chore::Change(post, TreeChange::WriteOff { unit }));
        }
        self.stage <= Stage::Quiet
    }

    /// The holder of a radio that is left in a crew that has gone joins the nearest that is still there.
    pub(super) fn look_for_crew(&mut self, device: NodeId) {
        if self.is_stranded(device) {
            self.plan_chore(self.now, Chore::Rehouse { device, is_again: false });
        }
    }

    fn is_stranded(&self, device: NodeId) -> bool {
        self.tree().exists(device) && !self.tree().exists(self.whereabouts().unit(device))
    }

    pub(super) fn nearest_crew(&self, device: NodeId, must_be_founder: bool) -> Option<NodeId> {
        let will_do = |&crew: &NodeId| !must_be_founder || self.tree().added_with(crew).is_none();
        let last_in = |unit| self.tree().below(unit, Tier::Crew).into_iter().rfind(will_do);
        self.whereabouts().lineage(device).find_map(last_in)
    }

    /// A radio refuses a crew that was added while it was out of touch, so its holder then tries one of the founders.
    fn rehouse(&mut self, due: Micros, device: NodeId, is_again: bool) {
        if let Some(crew) = self.nearest_crew(device, is_again).filter(|_| self.is_stranded(device)) {
            self.grant(due, device, Wish::Move { crew }, None);
            self.plan_chore(due + REHOUSE_EVERY, Chore::Rehouse { device, is_again: true });
        }
    }
}
