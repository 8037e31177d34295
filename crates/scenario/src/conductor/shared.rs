//! A conductor for one host's share of the nodes.
//!
//! Conductors say nothing to each other. Each plays the whole script from the seed, and acts and records only where a
//! node, or the lower end of a link, is its own. Their drivers need only agree on a clock, and on when the load begins.

use echelon_api::{CommandsQuery, Reply, Request};
use echelon_checker::history::{Disk, Record};
use echelon_incident::NodeId;

use super::recorder::Recorder;
use super::{Conductor, Purpose, Task};
use crate::{Deed, Error, HostId, Micros, Outcome, SECOND, Scenario, Share, Stage, Step};

const ADOPT_AGAIN_AFTER: Micros = SECOND;

impl Scenario {
    /// Fails if it needs one host, and the nodes are dealt to several.
    pub fn fits(&self, share: &Share) -> Result<(), Error> {
        const ONLY_FOUNDERS: &str = "needs one host, as hosts share out only the tree that init makes";
        let problem = |(step, number): (&Step, usize)| match &step.deed {
            Deed::Replace(_) => Some(
                "a replace step needs one host, as nothing carries a new key from ic's host to the device's".into(),
            ),
            Deed::Command(command) if command.cancel_by.is_some() => Some(
                "cancel_by needs one host, as nothing carries a command's id from its issuer's host to another".into(),
            ),
            Deed::Command(command) if !command.replace_by.is_empty() => Some(
                "replace_by needs one host, as nothing carries a command's id from its issuer's host to another".into(),
            ),
            Deed::Command(command) if command.by.is_some() => Some(
                "by needs one host, as nothing carries a command's id from its leader's host to its issuer's".into(),
            ),
            Deed::Account(account) if account.leader.is_some() => {
                Some("leader needs one host, as each host makes only its own units' calls".into())
            }
            Deed::Command(command) if command.watched_on.is_some() => Some(
                "watched_on needs one host, as nothing carries a command's id from its issuer's host to another".into(),
            ),
            Deed::Tree(step) => Some(format!("step {number} ({}) {ONLY_FOUNDERS}", step.verb.name())),
            _ => None,
        };
        let problem = self.steps.iter().zip(1..).find_map(problem);
        problem.filter(|_| !share.is_whole()).map_or(Ok(()), |problem| Err(Error::Scenario(problem)))
    }
}

impl Conductor {
    /// It has no judge: its driver saves what [`take_records`](Self::take_records) gives. It stays in start-up until
    /// [`load_at`](Self::load_at) or [`rejoin_at`](Self::rejoin_at), and its quiet part lasts for `quiet`.
    pub fn shared(scenario: &Scenario, share: Share, now: Micros, quiet: Micros) -> Result<Self, Error> {
        scenario.fits(&share)?;
        let mut conductor = Self::scripted(scenario, share, now, scenario.settings().telemetry_cap_kib)?;
        conductor.begin_recording(Recorder::unjudged(scenario));
        conductor.script().fixed_quiet = Some(quiet.max(conductor.script().quiet_min));
        Ok(conductor)
    }

    /// Whether all of its own nodes are ready for the load.
    pub fn is_ready(&self) -> bool {
        self.ready_nodes == self.own_nodes
    }

    /// The same time on every host. Later calls change nothing.
    pub fn load_at(&mut self, at: Micros) {
        self.schedule(at, Task::BeginLoad);
    }

    /// For a host that was away until `now`, in a load that began at `load_at`: runs the script up to then with its
    /// nodes dead, and starts them. Their driver has not. `disk` says what it found of their data.
    pub fn rejoin_at(&mut self, load_at: Micros, now: Micros, disk: Disk) {
        let nodes: Vec<_> = self.share().nodes().collect();
        nodes.iter().for_each(|&node| self.contact(node).health.killed = true);
        (self.is_away, self.ready_nodes) = (true, self.own_nodes);
        self.agenda.clear();
        self.load_at(load_at);
        while let Some((due, task)) = self.next_due(now) {
            self.now = due;
            self.perform(due, task);
        }
        (self.is_away, self.now) = (false, now);
        for &node in &nodes {
            self.contact(node).disks.found(disk);
            if self.tree().is_device(node) {
                let changes = self.graph.relocate(node, self.graph.planned().unit(node));
                self.change_links(now, changes);
            } else {
                self.schedule(now, Task::Adopt(node));
            }
        }
        self.settle(&nodes);
    }

    /// Cuts or restores every link to another host, as of `at`. The heal restores them all.
    pub fn set_silent(&mut self, at: Micros, host: HostId, silent: bool) {
        if self.stage <= Stage::Load {
            self.graph.set_silent(host, silent);
            let changes = self.graph.changes();
            self.change_links(at, changes);
        }
    }

    /// All records since the last call. Some may be stamped a little earlier than ones that it gave before. A write's
    /// record is here before its action is given out.
    pub fn take_records(&mut self) -> Vec<Record> {
        self.recorder.as_mut().map(Recorder::take).unwrap_or_default()
    }

    /// Asks a unit which commands it issued before this conductor's time, to watch their roll calls.
    pub(super) fn adopt(&mut self, unit: NodeId) {
        self.read(unit, Request::Commands(CommandsQuery::default()), Purpose::Adopt);
    }

    pub(super) fn follow_adoption(&mut self, at: Micros, unit: NodeId, outcome: &Outcome) -> bool {
        let Outcome::Reply(Reply::Commands(list)) = outcome else {
            self.schedule(at + ADOPT_AGAIN_AFTER, Task::Adopt(unit));
            return false;
        };
        let name = self.name(unit);
        for command in list.commands.iter().filter(|command| command.issuer == name) {
            if self.finals.note_issued(unit, &command.id) {
                self.watch_roll_call(at, unit, &command.id);
            }
        }
        false
    }
}
