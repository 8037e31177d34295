//! Runs the units that a post has added to fill a tier, as the daemon does. They share their host's process, address and disk faults.

use echelon_incident::{NodeId, Topology};
use echelon_node::Envelope;
use echelon_scenario::{Micros, StartDisk};
use rand::Rng;

use super::{Effects, Event, Provision, Station};
use crate::air::Packet;
use crate::disk::SharedDisk;

impl Event {
    /// A copy, if it befalls the whole machine.
    fn of_machine(&self) -> Option<Self> {
        Some(match *self {
            Self::Kill => Self::Kill,
            Self::Pause => Self::Pause,
            Self::Resume => Self::Resume,
            Self::Snapshot(id) => Self::Snapshot(id),
            Self::DiskFull(full) => Self::DiskFull(full),
            Self::DiskUnreadable(share) => Self::DiskUnreadable(share),
            Self::DiskOnlyReserve(only) => Self::DiskOnlyReserve(only),
            Self::DiskStalled(stalled) => Self::DiskStalled(stalled),
            Self::Clock(error_s) => Self::Clock(error_s),
            _ => return None,
        })
    }
}

impl Effects {
    /// Sends a packet to `peer`, from a hosted unit or with `None` from a station's own node.
    pub(super) fn switch(&mut self, tree: &Topology, sender: Option<NodeId>, peer: NodeId, packet: Packet) {
        let hosted = |node| Some(node).filter(|&node| tree.is_added(node) && tree.is_hosted(node));
        let Packet { at, from, to, dialled, bytes } = packet;
        if to == from || hosted(to).is_some() {
            let datagram = Event::Datagram { from: sender.unwrap_or(from), bytes };
            return self.later.push((at, Event::Within(hosted(if dialled { peer } else { to }), Box::new(datagram))));
        }
        // An answer to a stranger names the sender as its peer.
        let bytes = match hosted(peer).filter(|&unit| Some(unit) != sender) {
            Some(unit) => Envelope::around(unit, &bytes),
            None => bytes,
        };
        self.sent.push(Packet { at, from, to, dialled, bytes });
    }
}

impl Station {
    /// Returns the event, unless it is for a hosted unit alone.
    pub(super) fn share_with_hosted(
        &mut self,
        now: Micros,
        event: Event,
        provision: &Provision,
        effects: &mut Effects,
    ) -> Option<Event> {
        let (unit, event) = match event {
            Event::Within(Some(unit), event) => (unit, *event),
            Event::Datagram { from, ref bytes }
                if let Some((unit, packet)) = Envelope::open(bytes)
                    && self.hosted.contains_key(&unit) =>
            {
                (unit, Event::Datagram { from, bytes: packet.to_vec() })
            }
            Event::Start(disk) => {
                self.hosted.values_mut().for_each(|unit| unit.put_back(disk));
                return Some(event);
            }
            event => {
                let copies = self.hosted.keys().filter_map(|&unit| Some((unit, event.of_machine()?)));
                for (unit, copy) in Vec::from_iter(copies) {
                    self.pass_to_hosted(now, unit, copy, provision, effects);
                }
                return Some(event);
            }
        };
        self.pass_to_hosted(now, unit, event, provision, effects);
        None
    }

    /// A backup may be older than the unit.
    fn put_back(&mut self, disk: StartDisk) {
        match disk {
            StartDisk::Kept => {}
            StartDisk::Empty => self.disk = SharedDisk::default(),
            StartDisk::Old(id) => self.disk = self.snapshots.remove(&id).map(SharedDisk::new).unwrap_or_default(),
        }
    }

    fn pass_to_hosted(
        &mut self,
        now: Micros,
        unit: NodeId,
        event: Event,
        provision: &Provision,
        effects: &mut Effects,
    ) {
        let Some(station) = self.hosted.get_mut(&unit) else { return };
        let before = effects.later.len();
        station.handle(now, event, provision, effects);
        let address = |(at, event)| match event {
            Event::Within(..) => (at, event),
            event => (at, Event::Within(Some(unit), Box::new(event))),
        };
        let its = effects.later.split_off(before);
        effects.later.extend(its.into_iter().map(address));
    }

    /// Starts each that this process's tree has gained.
    pub(super) fn start_hosted(&mut self, now: Micros, provision: &Provision, effects: &mut Effects) {
        let Some(process) = self.process.as_mut().filter(|_| self.hosted_unit.is_none()) else { return };
        let changes = process.node.tree().changes();
        if changes.is_empty() || process.searched.as_ref().is_some_and(|last| std::ptr::eq(last.changes(), changes)) {
            return;
        }
        let tree = process.searched.insert(process.node.tree().clone()).clone();
        let host = self.credentials(provision);
        for unit in tree.hosted_by(host.node).into_iter().filter(|&unit| tree.is_added(unit)) {
            let station = self.hosted.entry(unit).or_insert_with(|| Self {
                hosted_unit: Some(unit),
                disk_full: self.disk_full,
                has_only_reserve: self.has_only_reserve,
                disk_stalled: self.disk_stalled,
                wall_error_s: self.wall_error_s,
                ..Self::new(self.slot, self.rng.random())
            });
            if station.process.is_none() {
                station.credentials = Some(Box::new(host.for_hosted(&tree, unit)));
                self.pass_to_hosted(now, unit, Event::Start(StartDisk::Kept), provision, effects);
            }
        }
    }
}
