//! That nothing entered an inbox which shouldn't have: once, in order, and cancel wins.

use std::collections::HashMap;

use echelon_api::{CommandState, EntryType};
use echelon_incident::NodeId;

use crate::facts::commands::Id;
use crate::facts::inbox::Appearance;
use crate::findings::Findings;
use crate::history::Micros;
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::{GRACE, SECOND, Secs};
use crate::truth::Truth;
use crate::truth::orders::Order;

/// The time that a node needs to open a session and hear from its neighbour.
const MEETING: Micros = 2 * SECOND;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    // A device's list of commands also shows that it has seen a cancellation.
    let mut listed_cancelled: HashMap<NodeId, HashMap<Id, Micros>> = HashMap::new();
    for list in &truth.facts.commands.lists {
        for &(id, _) in list.commands.iter().filter(|command| command.1 == CommandState::Cancelled) {
            listed_cancelled.entry(list.read.node).or_default().entry(id).or_insert(list.read.at);
        }
    }
    for device in truth.devices() {
        let listed_cancelled = listed_cancelled.remove(&device).unwrap_or_default();
        let mut replay = Replay {
            truth,
            device,
            listed_cancelled,
            taken: HashMap::new(),
            cancelled: HashMap::new(),
            newest: HashMap::new(),
        };
        for entry in &truth.facts.inboxes[device.0 as usize].appearances {
            if let Some(order) = truth.orders.get(entry.id) {
                replay.entry(entry, order, findings);
            }
        }
    }
}

/// One device's inbox, up to some entry.
struct Replay<'a> {
    truth: &'a Truth<'a>,
    device: NodeId,
    listed_cancelled: HashMap<Id, Micros>,
    /// The last entry that applied or repeated each command, and the last that cancelled it.
    taken: HashMap<Id, &'a Appearance>,
    cancelled: HashMap<Id, &'a Appearance>,
    /// By issuer, the applied command that was issued last.
    newest: HashMap<NodeId, &'a Order<'a>>,
}

impl<'a> Replay<'a> {
    fn entry(&mut self, entry: &'a Appearance, order: &'a Order, findings: &mut Findings) {
        let truth = self.truth;
        let (device, verb) = (self.device, ["applied", "repeated", "showed as cancelled"][entry.kind as usize]);
        let what = || format!("{} at {} {verb} {}", truth.name(device), Secs(entry.seen), truth.orders.describe(order));
        if entry.kind == EntryType::Cancelled {
            findings.check(Promise::CancelWins, order.cancel_sent <= entry.seen, || {
                format!("{}, which no one had cancelled", what())
            });
            self.cancelled.insert(entry.id, entry);
            return;
        }

        let cancellation = self.cancellation_seen(entry, order);
        findings.check(Promise::CancelWins, cancellation.is_none(), || {
            format!("{}, having shown its cancellation at {}", what(), Secs(cancellation.unwrap_or_default()))
        });
        let in_reach =
            truth.placements.maybe_in(device, truth.reach(order)).touches(entry.earliest.max(order.sent), entry.seen);
        let is_bound = in_reach && (truth.tree.is_unit(order.target) || order.target == device);
        findings.check(Promise::OnceInOrder, is_bound, || format!("{}, which did not bind it then", what()));
        findings.check(Promise::OnceInOrder, entry.earliest <= order.expiry.1, || {
            format!("{}, long after it expired", what())
        });

        let before = self.taken.insert(entry.id, entry);
        // A repeat may follow an entry that went with a lost disk, even if a later restore brings that entry back.
        let twice =
            if entry.kind == EntryType::Applied { before.map(|before| before.seen) } else { entry.already_there };
        findings.check(Promise::OnceInOrder, twice.is_none(), || {
            format!("{}, which was in its inbox at {}", what(), Secs(twice.unwrap_or_default()))
        });
        if entry.kind == EntryType::Repeat {
            findings.check(Promise::OnceInOrder, self.may_repeat(entry, order), || {
                format!("{}, though it is no newcomer that had a later one, and no disk was lost", what())
            });
            return;
        }
        let newest = self.newest.entry(order.issuer).or_insert(order);
        findings.check(Promise::OnceInOrder, newest.sent <= order.done, || {
            format!("{} after the later {}", what(), truth.orders.describe(newest))
        });
        if order.sent > newest.sent {
            *newest = order;
        }
    }

    /// When the device showed a cancellation that it, or a neighbour in its reach, must still have held at `entry`.
    fn cancellation_seen(&self, entry: &Appearance, order: &Order) -> Option<Micros> {
        let (truth, faults) = (self.truth, self.truth.facts.faults.of(self.device));
        let in_inbox = self.cancelled.get(&entry.id).map(|cancelled| cancelled.seen);
        let listed = self.listed_cancelled.get(&entry.id).copied().filter(|&at| at < entry.earliest);
        let seen = in_inbox.or(listed)?;
        // After a lost disk the device must ask a neighbour. Each has it, if the whole team was in touch with the
        // unit that cancelled, and kept its disks.
        let neighbours_know = order.cancel.is_some_and(|cancel| {
            let team = truth.view(self.device);
            let knows = |crew| truth.path(crew, cancel.node).covers(cancel.done, entry.seen);
            cancel.done + GRACE <= entry.earliest
                && truth.placements.surely_in(self.device, team).covers(order.sent, entry.seen)
                && truth.tree.children(team).all(knows)
        });
        (faults.lost_at(seen) > entry.seen || neighbours_know).then_some(seen)
    }

    /// The three cases in which a standing command can't be applied in order.
    fn may_repeat(&self, entry: &Appearance, order: &Order) -> bool {
        let (truth, faults) = (self.truth, &self.truth.facts.faults);
        let path = truth.path(self.device, order.issuer);
        // Whether the device may still have been out of step with the issuer at the issue, after something at `since`.
        let unsettled = |since: Micros| !path.within(since, order.sent).iter().any(|(start, end)| end - start >= GRACE);

        let joined =
            truth.placements.surely_in(self.device, truth.reach(order)).around(entry.seen).map_or(NEVER, |span| span.0);
        let taken = self.taken.keys().filter(|&&id| id != order.id).filter_map(|&id| truth.orders.get(id));
        let taken = taken.filter(|other| other.issuer == order.issuer);
        let has_later = taken.clone().any(|other| other.done >= order.sent);
        let newcomer = joined > 0 && unsettled(joined) && has_later;
        let in_doubt =
            faults.of(self.device).losses.iter().any(|loss| loss.started <= entry.seen && unsettled(loss.started));
        // The issuer lost a command that the device has, issued this one, and stopped before it had met anyone.
        // Its disk is then just what a restored copy from before the other would be.
        let issuer = faults.of(order.issuer);
        let stopped = issuer.dead.within(order.sent, entry.seen).first();
        let unordered = issuer.losses.iter().filter(|loss| loss.started <= order.sent).any(|loss| {
            let met_by = stopped.map(|stopped| stopped.saturating_sub(MEETING));
            met_by.is_some_and(|by| by < loss.started || !truth.had_company(order.issuer, loss.started, by))
                && taken.clone().any(|other| other.lost == loss.killed)
        });
        newcomer || in_doubt || unordered || issuer.lost_disk_within(order.sent, entry.seen)
    }
}
