//! Faults as they begin and end. They overlap, so a node's health is worked out afresh from all that it has.

use echelon_checker::history::{Disk, Entry};
use echelon_incident::NodeId;

use super::disks::Snapshot;
use super::{Conductor, Contact, Task};
use crate::{Action, DiskFate, Fault, FaultId, Micros, TreeAction};

/// A paused node's clients hold a connection open for each call, so they give up beyond this many.
const PAUSED_WRITES_MAX: u32 = 64;

/// One round of a step's fault.
pub(super) struct Outage {
    pub(super) fault: Fault,
    pub(super) nodes: Vec<NodeId>,
}

/// What the driver has been told of a node.
#[derive(Default)]
pub(super) struct Health {
    /// So is one that has yet to be added, or has gone.
    pub(super) killed: bool,
    pub(super) paused: bool,
    /// It is one of an addition, and no post has given it a key yet.
    pub(super) lacks_key: bool,
    /// How often it has been killed.
    pub(super) boot: u32,
    /// Its next kill leaves its process running as a stolen relay, and whether one has.
    pub(super) is_being_stolen: bool,
    pub(super) was_stolen: bool,
    disk_full: bool,
    /// The share of its reads that fail.
    unreadable: f64,
    offset_s: i64,
    stays_beside: Option<NodeId>,
    is_stray: bool,
    paused_writes: u32,
}

impl Health {
    pub(super) fn is_running(&self) -> bool {
        !self.killed && !self.paused
    }

    pub(super) fn admits_write(&mut self) -> bool {
        self.paused_writes = if self.paused { self.paused_writes.saturating_add(1) } else { 0 };
        !self.killed && self.paused_writes <= PAUSED_WRITES_MAX
    }
}

impl Conductor {
    /// Sends a unit behind a ridge, or brings it back. For an endless run, which has no steps to do that.
    pub fn set_ridge(&mut self, unit: NodeId, behind: bool) {
        let is_ridge = |outage: &Outage| outage.fault == Fault::Cut {} && outage.nodes == [unit];
        let ridges: Vec<_> = self.outages.iter().filter(|(_, outage)| is_ridge(outage)).map(|(&id, _)| id).collect();
        if !behind {
            self.end_faults(ridges);
        } else if ridges.is_empty() {
            self.begin_fault(Fault::Cut {}, &[(unit, None)], None);
        }
    }

    /// For a kill with an old disk, each node comes with its snapshot.
    pub(super) fn begin_fault(
        &mut self,
        fault: Fault,
        victims: &[(NodeId, Option<Snapshot>)],
        ends: Option<Micros>,
    ) -> FaultId {
        let id = FaultId(self.next_id());
        for &(node, snapshot) in victims {
            match (snapshot, fault) {
                _ if !self.is_there(node) => {}
                (Some(snapshot), _) => self.contact(node).disks.restore(snapshot),
                (_, Fault::Kill { disk: DiskFate::Empty, .. }) => self.contact(node).disks.empty(),
                (_, Fault::Kill { disk: DiskFate::Swapped, .. }) => {
                    let put_away = self.snapshot(node);
                    self.contact(node).disks.swap(put_away);
                }
                _ => {}
            }
            self.graph.begin(node, id, fault);
        }
        let nodes: Vec<_> = victims.iter().map(|&(node, _)| node).collect();
        self.settle(&nodes);
        self.outages.insert(id, Outage { fault, nodes });
        if let Some(ends) = ends {
            self.schedule(ends, Task::EndFault(id));
        }
        id
    }

    /// Passes over any that the heal has ended already.
    pub(super) fn end_faults(&mut self, ids: Vec<FaultId>) {
        let mut relieved = Vec::new();
        for id in ids {
            let Some(Outage { fault, nodes }) = self.outages.remove(&id) else { continue };
            for node in nodes {
                self.graph.end(node, id);
                relieved.push(node);
                if matches!(
                    fault,
                    Fault::Cut {} | Fault::CutUplink { .. } | Fault::Side { .. } | Fault::Kill { .. } | Fault::Pause {}
                ) {
                    self.watch_return(node);
                }
            }
        }
        self.settle(&relieved);
    }

    pub(super) fn settle(&mut self, nodes: &[NodeId]) {
        let changes = self.graph.changes();
        self.change_links(self.now, changes);
        let share = self.share().clone();
        nodes.iter().filter(|&&node| share.has(node)).for_each(|&node| self.settle_health(node));
    }

    /// Whether it has come, and has not gone.
    pub(super) fn is_there(&self, node: NodeId) -> bool {
        self.tree().exists(node) && !self.contacts[node.0 as usize].health.lacks_key
    }

    fn settle_health(&mut self, node: NodeId) {
        let (mut killed, mut paused, mut full, mut offset_s) = (self.is_away || !self.is_there(node), false, false, 0);
        let mut unreadable = 0.0;
        for fault in self.graph.faults(node) {
            match fault {
                Fault::Kill { .. } => killed = true,
                Fault::Pause {} => paused = true,
                Fault::DiskFull {} => full = true,
                Fault::DiskUnreadable { share } => unreadable = share.max(unreadable),
                Fault::Clock { offset_s: more } => offset_s += more,
                Fault::Cut {} | Fault::CutUplink { .. } | Fault::Link(_) | Fault::Stay {} => {}
                Fault::Side { .. }
                | Fault::ShareChannel {}
                | Fault::Busy(_)
                | Fault::Stray {}
                | Fault::Bridge { .. } => {}
            }
        }
        let paused = paused && !killed;
        let stays_beside = self.graph.stays_beside(node);
        let is_stray = self.graph.is_stray(node);
        let beside = stays_beside.map(|crew| self.name(crew));
        let Contact { name, health, disks, .. } = &mut self.contacts[node.0 as usize];
        let name = || name.clone();
        let mut changes = Vec::new();
        if stays_beside != health.stays_beside {
            changes.push((Entry::Stays { node: name(), beside }, None));
        }
        if is_stray != health.is_stray {
            changes.push((Entry::Strays { node: name(), astray: is_stray }, None));
        }
        if full != health.disk_full {
            changes.push((Entry::DiskFull { node: name(), full }, Some(Action::DiskFull { node, full })));
        }
        if unreadable != health.unreadable {
            let entry = Entry::DiskUnreadable { node: name(), failing: unreadable > 0.0 };
            changes.push((entry, Some(Action::DiskUnreadable { node, share: unreadable })));
        }
        if offset_s != health.offset_s {
            changes.push((Entry::Clock { node: name(), offset_s }, Some(Action::Clock { node, offset_s })));
        }
        let (dies, starts) = (killed && !health.killed, !killed && health.killed);
        let mut lost_disk = false;
        if dies {
            let is_stolen = std::mem::take(&mut health.is_being_stolen);
            health.was_stolen |= is_stolen;
            let action = if is_stolen { Action::Tree(TreeAction::Steal { node }) } else { Action::Kill { node } };
            changes.push((Entry::Killed { node: name() }, Some(action)));
        } else if starts {
            let (disk, recorded) = disks.take_for_start(self.now);
            lost_disk = !matches!(recorded, Disk::Kept | Disk::NewRadio);
            changes.push((Entry::Started { node: name(), disk: recorded }, Some(Action::Start { node, disk })));
        }
        if paused && !health.paused {
            changes.push((Entry::Paused { node: name() }, Some(Action::Pause { node })));
        } else if health.paused && !paused {
            // A kill ends a pause with no help from the driver.
            changes.push((Entry::Resumed { node: name() }, (!dies).then_some(Action::Resume { node })));
        }
        for (entry, action) in changes {
            self.record(self.now, entry);
            self.actions.extend(action);
        }
        let health = &mut self.contact(node).health;
        *health = Health {
            killed,
            paused,
            disk_full: full,
            unreadable,
            offset_s,
            stays_beside,
            is_stray,
            boot: health.boot + u32::from(dies),
            ..*health
        };
        if starts {
            self.follow_start(node, lost_disk);
        }
    }

    fn follow_start(&mut self, node: NodeId, lost_disk: bool) {
        if self.tree().is_device(node) {
            if lost_disk {
                self.follow_lost_disk(node);
            }
            self.locate(self.now, node);
        }
        for poll in std::mem::take(&mut self.contact(node).parked) {
            self.schedule(self.now, Task::Poll(Box::new(poll)));
        }
    }
}
