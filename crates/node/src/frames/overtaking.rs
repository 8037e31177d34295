//! An issuer's commands keep their order for each device, and not for each link. So an evacuation need not wait behind a backlog.
//!
//! It goes first, and after it the headers of the earlier commands, which tell the units below whom those are for. Everyone else then
//! gets a gap, and can apply the evacuation. So can those who hold the backlog already, below a relay that has lost its disk.

use echelon_crdt::{CommandId, Entry, Numbers, SECOND, Time};
use echelon_incident::NodeId;

use crate::peer::{Class, Exchange, Key, Outbox, Part};
use crate::period::Timer;
use crate::replica::{Interest, Replica};

/// Less than this crosses in about the time that it takes to overtake it.
const BACKLOG_BYTES_MIN: usize = 600;
/// What a command takes beside its text.
const COMMAND_BYTES: usize = 80;
/// An older evacuation has waited for a path, so its targets most likely lack the commands before it too.
const NEW_FOR: Timer = Timer::new(4 * SECOND, 3);
/// More than a link has on its way at once.
const PLANNED_MAX: usize = 16;

#[derive(Default)]
pub struct Overtaking {
    /// The commands whose headers have been sent ahead of them.
    announced: Numbers,
}

#[derive(Default)]
pub struct Plan {
    /// The evacuations and the headers. Nothing passes them until they are acknowledged.
    pub first: Vec<Key>,
    /// The first of the earlier commands that some of their targets must have.
    pub next: Vec<Key>,
}

struct Queued<'a> {
    key: Key,
    id: CommandId,
    entry: &'a Entry,
}

impl Queued<'_> {
    fn is_before(&self, other: &Self) -> bool {
        self.id.issuer() == other.id.issuer() && self.id < other.id
    }

    fn covers(&self, replica: &Replica, node: NodeId) -> bool {
        let [target, node] = [self.entry.header.target, node].map(|node| replica.amendments.current_radio(node));
        target == node || replica.tree().contains(target, replica.unit_of(node))
    }

    fn is_for_all(&self, replica: &Replica, side: &Interest) -> bool {
        side.places().all(|place| self.covers(replica, place))
    }
}

fn queued<'a>(replica: &'a Replica, outbox: &Outbox) -> impl Iterator<Item = Queued<'a>> {
    outbox.queued(Class::Orders).filter_map(|key| match key {
        Key::Command(id, Part::Body) => Some(Queued { key, id, entry: replica.commands().get(&id)? }),
        _ => None,
    })
}

/// Those that are behind routine commands for a part of the side, and the new ones that are behind anything but their like.
fn held_up_evacuations<'a>(replica: &'a Replica, link: &Exchange, now: Time) -> Vec<Queued<'a>> {
    let (mut issuer, mut bytes_for_some, mut bytes_for_any) = (None, 0, 0);
    let is_held_up = |command: &Queued| {
        if issuer.replace(command.id.issuer()) != Some(command.id.issuer()) {
            (bytes_for_some, bytes_for_any) = (0, 0);
        }
        let Some(body) = command.entry.standing() else { return false };
        let (is_evacuation, bytes) = (body.action.is_evacuation(), COMMAND_BYTES + body.text.len());
        let is_new = is_evacuation && command.entry.issued.known() > Some(now - NEW_FOR.at(replica.path_period));
        let ahead = if is_new { bytes_for_any } else { bytes_for_some };
        bytes_for_any += if is_new { 0 } else { bytes };
        bytes_for_some += if is_evacuation || command.is_for_all(replica, &link.interest) { 0 } else { bytes };
        is_evacuation && ahead >= BACKLOG_BYTES_MIN
    };
    queued(replica, &link.outbox).filter(is_held_up).take(PLANNED_MAX).collect()
}

impl Exchange {
    /// It queues the headers that the plan needs.
    pub(super) fn plan_overtaking(&mut self, replica: &Replica, now: Time) -> Plan {
        let evacuations = if self.interest.is_device() { Vec::new() } else { held_up_evacuations(replica, self, now) };
        let announced = &mut self.scheduler.overtaking.announced;
        if evacuations.is_empty() {
            if !self.outbox.has_any(Class::Orders, |key| matches!(key, Key::Command(id, _) if announced.contains_key(&id.stream))) {
                announced.clear();
            }
            return Plan::default();
        }
        let earlier = queued(replica, &self.outbox).filter(|it| evacuations.iter().any(|later| it.is_before(later)));
        let earlier = Vec::from_iter(earlier.filter(|it| evacuations.iter().all(|other| other.id != it.id)));
        for &Queued { id, .. } in earlier.iter().filter(|it| !it.is_for_all(replica, &self.interest)) {
            if announced.entry(id.stream).or_default().insert(id.number) {
                self.outbox.mark(Class::Orders, Key::Command(id, Part::Header));
            }
        }
        let is_needed = |it: &&Queued| {
            let meets = |other: &Queued| {
                it.covers(replica, other.entry.header.target) || other.covers(replica, it.entry.header.target)
            };
            evacuations.iter().any(|later| it.is_before(later) && meets(later))
        };
        let is_short = |key: &Key| matches!(key, Key::Gap(_) | Key::Command(_, Part::Header));
        Plan {
            first: evacuations.iter().map(|it| it.key).chain(self.outbox.queued(Class::Orders).filter(is_short)).collect(),
            next: earlier.iter().filter(is_needed).map(|it| it.key).take(PLANNED_MAX).collect(),
        }
    }
}
