//! That nothing entered an inbox which shouldn't have: once, in order, and cancel wins.

mod alerts;

use std::collections::HashMap;

use echelon_api::{CommandState, EntryType};
use echelon_incident::{NodeId, Tier};

use crate::facts::Read;
use crate::facts::commands::Id;
use crate::facts::inbox::Appearance;
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::{Promise, Repeats};
use crate::spans::{NEVER, Spans};
use crate::time::{GRACE, MILLISECOND, SETTLING, Secs};
use crate::truth::Truth;
use crate::truth::orders::Order;

pub fn judge(truth: &Truth, findings: &mut Findings) -> Repeats {
    let mut ready: HashMap<NodeId, Vec<Read>> = HashMap::new();
    for status in truth.facts.pictures.statuses.iter().filter(|status| status.ready) {
        ready.entry(status.read.node).or_default().push(status.read);
    }
    let mut repeats = Repeats::default();
    // A device's list of commands also shows that it has seen a cancellation.
    let mut listed_cancelled: HashMap<NodeId, HashMap<Id, Micros>> = HashMap::new();
    for list in &truth.facts.commands.lists {
        for &(id, _) in list.commands.iter().filter(|command| command.1 == CommandState::Cancelled) {
            listed_cancelled.entry(list.read.node).or_default().entry(id).or_insert(list.read.at);
        }
    }
    for device in truth.devices() {
        let listed_cancelled = listed_cancelled.remove(&device).unwrap_or_default();
        alerts::judge(truth, device, &listed_cancelled, findings);
        let mut replay = Replay {
            truth,
            device,
            listed_cancelled,
            ready: ready.remove(&device).unwrap_or_default(),
            repeats: &mut repeats,
            taken: HashMap::new(),
            cancelled: HashMap::new(),
            newest: HashMap::new(),
        };
        for entry in &truth.facts.inboxes[device.0 as usize].appearances {
            if let Some(order) = truth.orders.get(entry.id) {
                replay.entry(entry, order, findings);
            }
        }
        judge_doubts(truth, device, findings);
    }
    repeats
}

/// An entry can be late only if the radio has started since the issue. A cancellation's order may be unseen if the radio can't
/// prove it younger than its start.
fn judge_doubts(truth: &Truth, device: NodeId, findings: &mut Findings) {
    let faults = truth.facts.faults.of(device);
    for ((id, code), &at) in &truth.facts.inboxes[device.0 as usize].doubted {
        let Some(order) = truth.orders.get(*id) else { continue };
        let has_cause = match code.as_str() {
            "maybe_late" => faults.started_within(order.sent, at),
            "maybe_unseen" => {
                faults.started_within(order.sent.saturating_sub(SETTLING), at) || may_lack_age(truth, order, device, at)
            }
            _ => continue,
        };
        findings.check(Promise::OnceInOrder, has_cause, || {
            let (name, order) = (truth.name(device), truth.orders.describe(order));
            format!("{name} at {} had the doubt {code} about {order}, with no restart to cause it", Secs(at))
        });
    }
}

/// A command loses its age where a unit on its way restarts. It may also come without, if it follows a device that moves or
/// if another device brings it, round a break or into the team. A degraded link on its way can widen the bounds on its age past any start.
fn may_lack_age(truth: &Truth, order: &Order, device: NodeId, at: Micros) -> bool {
    let placement = truth.placements.of(device);
    let mut units = placement.units.iter().chain([&order.issuer]);
    let is_on_the_way =
        |node| node == device || (placement.units.contains(&node) && truth.tree.contains(order.issuer, node));
    placement.has_shifted(order.sent, at)
        || truth.facts.faults.degraded_among(is_on_the_way).touches(order.sent, at)
        || !truth.path(device, order.issuer).covers(order.sent, at)
        || units.any(|&unit| truth.facts.faults.of(unit).started_within(order.sent, at))
        || placement.crews_at(at).iter().any(|&crew| {
            was_carried_to(truth, order, crew, at)
                || hosts(truth, order, device, crew, at).into_iter().any(|it| was_carried_round(truth, order, it, at))
        })
}

/// The crews that may have served a device since the issue. One whose own link has been down turns to the others of its team.
fn hosts(truth: &Truth, order: &Order, device: NodeId, crew: NodeId, at: Micros) -> Vec<NodeId> {
    let tree = truth.tree_at(at);
    let has_turned = !truth.facts.faults.two_way(device, crew).covers(order.sent, at);
    let team = tree.parent(crew).filter(|_| has_turned).map(|team| tree.children(team));
    team.into_iter().flatten().chain([crew]).collect()
}

/// Whether a crew's uplink has been down since the issue, and a device of its team that had the command could be heard by it.
fn was_carried_round(truth: &Truth, order: &Order, crew: NodeId, at: Micros) -> bool {
    let Some(team) = truth.tree_at(at).parent(crew) else { return false };
    let faults = &truth.facts.faults;
    let has_brought_it = |other: NodeId| {
        let inbox = &truth.facts.inboxes[other.0 as usize];
        let entry = inbox.appearances.iter().find(|entry| entry.id == order.id && entry.earliest <= at);
        let in_range = || faults.one_way(other, crew).and(&truth.placements.maybe_in(other, team));
        !inbox.doubted.contains_key(&(order.id, "maybe_unseen".to_owned()))
            && entry.is_some_and(|entry| in_range().touches(entry.earliest, at))
    };
    !faults.two_way(crew, team).covers(order.sent, at) && truth.devices().any(has_brought_it)
}

/// Whether a device that had the command has come to a crew's team, which is outside the target and so was not sent it.
fn was_carried_to(truth: &Truth, order: &Order, crew: NodeId, at: Micros) -> bool {
    let tree = truth.tree_at(at);
    let Some(team) = tree.parent(crew) else { return false };
    let has_brought_it = |&other: &NodeId| {
        let mut entries = truth.facts.inboxes[other.0 as usize].appearances.iter();
        entries.find(|entry| entry.id == order.id && entry.earliest <= at).is_some_and(|entry| {
            truth.placements.maybe_in(other, team).touches(entry.earliest, at)
                && !truth.placements.surely_in(other, team).covers(order.sent, at)
        })
    };
    !tree.contains(order.target, team) && truth.placements.visitors(&team).iter().any(has_brought_it)
}

/// Of one issuer's commands that a device has had, those issued last.
#[derive(Default)]
struct Newest<'a> {
    taken: Option<&'a Order<'a>>,
    applied: Option<&'a Order<'a>>,
}

impl<'a> Newest<'a> {
    fn note(&mut self, order: &'a Order<'a>, is_applied: bool) {
        let newer = |known: Option<&'a Order<'a>>| known.filter(|known| known.sent > order.sent).or(Some(order));
        self.taken = newer(self.taken);
        if is_applied {
            self.applied = newer(self.applied);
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
    /// By issuer, and the time of its theft. A stolen relay's commands are in no order with those of its unit's other relays.
    newest: HashMap<(NodeId, Option<Micros>), Newest<'a>>,
    /// The reads of its status that said so.
    ready: Vec<Read>,
    repeats: &'a mut Repeats,
}

impl<'a> Replay<'a> {
    fn entry(&mut self, entry: &'a Appearance, order: &'a Order, findings: &mut Findings) {
        let truth = self.truth;
        let (device, verb) =
            (self.device, ["applied", "repeated", "showed as cancelled", "entered as an alert"][entry.kind as usize]);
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
        let is_now = |when: Spans| when.touches(entry.earliest.max(order.sent), entry.seen);
        let is_bound = if truth.is_one_act(order) {
            is_now(truth.placements.maybe_in(device, order.issuer)) && truth.listed(order, device) != Some(false)
        } else {
            is_now(truth.may_take(order, device)) && (truth.tree.is_unit(order.target) || order.target == device)
        };
        findings.check(Promise::OnceInOrder, is_bound, || format!("{}, which did not bind it then", what()));
        let may_be_in = truth.in_area(order, device).maybe.touches(order.sent, entry.seen);
        findings.check(Promise::OnceInOrder, may_be_in, || format!("{}, though it was clearly outside", what()));
        // A repeat may come from a node that can't know the command's age. What is applied must be proved.
        let is_applied = entry.kind == EntryType::Applied;
        let last_chance = if is_applied { order.expired } else { order.expiry.1 };
        let doubt = truth.facts.setup.header.clocks.doubt(entry.seen.saturating_sub(order.sent) / MILLISECOND);
        findings.check(Promise::OnceInOrder, entry.earliest <= last_chance.saturating_add(doubt), || {
            format!("{}, after it expired at {}", what(), Secs(order.expired))
        });

        let before = self.taken.insert(entry.id, entry);
        // A repeat may follow an entry that went with a lost disk, even if a later restore brings that entry back.
        let twice = if is_applied { before.map(|before| before.seen) } else { entry.already_there };
        let stands_again = !is_applied && before.is_some_and(|before| self.has_thiefs_route_since(order, before));
        let twice = twice.filter(|_| !stands_again);
        findings.check(Promise::OnceInOrder, twice.is_none(), || {
            format!("{}, which was in its inbox at {}", what(), Secs(twice.unwrap_or_default()))
        });

        let theft = self.truth.facts.tree.theft_of(&order.call).map(|theft| theft.sent);
        let newest = self.newest.entry((order.issuer, theft)).or_default();
        let later = if is_applied { newest.taken } else { newest.applied.filter(|_| before.is_none()) };
        let later = later.filter(|later| later.sent > order.done);
        newest.note(order, is_applied);
        let later = later.filter(|later| is_applied || self.had_to_wait(later, order, entry));
        findings.check(Promise::OnceInOrder, later.is_none(), || {
            format!(
                "{} after the later {}",
                what(),
                later.map(|later| truth.orders.describe(later)).unwrap_or_default()
            )
        });

        if !is_applied {
            let is_needless = !stands_again && self.is_needless(entry, order);
            self.repeats.all += 1;
            self.repeats.needless += u64::from(is_needless);
            findings.check_as(Breach::Late, Promise::OnceInOrder, !is_needless, || {
                format!("{}, needlessly: it had been ready and in touch, and no one had started or moved", what())
            });
        }
    }

    /// A route that a thief's had replaced in the inbox enters it once more when the theft is known.
    fn has_thiefs_route_since(&self, order: &Order, shown: &Appearance) -> bool {
        let routes = self.truth.orders.other_routes(order);
        let mut thiefs = routes.filter(|other| other.call.is_stolen && other.issue.replaces.contains(&order.id));
        thiefs.any(|thiefs| self.taken.get(&thiefs.id).is_some_and(|entry| entry.seen >= shown.seen))
    }

    /// Whether `later` could not be applied without `earlier`, which had bound the device all along. Once a repeat
    /// has passed over a command, nothing need wait for it.
    fn had_to_wait(&self, later: &Order, earlier: &Order, entry: &Appearance) -> bool {
        let (truth, faults) = (self.truth, &self.truth.facts.faults);
        let mut repeats = self.taken.values().filter(|taken| taken.kind == EntryType::Repeat && taken.id != earlier.id);
        let passed_over = repeats.any(|repeat| {
            let order = truth.orders.get(repeat.id).expect("only known commands are taken");
            order.issuer == earlier.issuer && order.done >= earlier.sent && order.sent <= later.done
        });
        !passed_over
            && entry.seen < earlier.stands_until()
            && truth.surely_bound(earlier, self.device).covers(0, entry.seen)
            && truth.in_area(earlier, self.device).surely.covers(earlier.sent, entry.seen)
            && !faults.of(self.device).lost_disk_within(0, entry.seen)
            && !faults.of(later.issuer).lost_disk_within(earlier.sent, later.done)
    }

    /// When the device showed a cancellation that it, or a neighbour in its reach, must still have held at `entry`.
    fn cancellation_seen(&self, entry: &Appearance, order: &Order) -> Option<Micros> {
        let (truth, faults) = (self.truth, self.truth.facts.faults.of(self.device));
        let in_inbox = self.cancelled.get(&entry.id).map(|cancelled| cancelled.seen);
        let listed = self.listed_cancelled.get(&entry.id).copied().filter(|&at| at < entry.earliest);
        let seen = in_inbox.or(listed).filter(|_| !order.is_falsely_cancelled)?;
        // After a lost disk the device must ask a neighbour. Each has it, if the whole team was in touch with the
        // unit that cancelled, and kept its disks.
        let neighbours_know = order.cancel.is_some_and(|cancel| {
            let team = truth.view(self.device);
            let knows = |crew| truth.path(crew, cancel.node).covers(cancel.done, entry.seen);
            cancel.done + GRACE <= entry.earliest
                && truth.placements.surely_in(self.device, team).covers(order.sent, entry.seen)
                && truth.tree_at(entry.seen).children(team).into_iter().all(knows)
        });
        (faults.lost_at(seen) > entry.seen || neighbours_know).then_some(seen)
    }

    /// Whether the device had every means to prove a command new, in order and unexpired.
    fn is_needless(&self, entry: &Appearance, order: &Order) -> bool {
        let (truth, faults, device) = (self.truth, &self.truth.facts.faults, self.device);
        let path = truth.path(device, order.issuer);
        let settled = path
            .within(self.ready_since(entry.seen), order.sent)
            .iter()
            .filter(|(start, end)| end - start >= SETTLING)
            .last();
        let Some(since) = settled.map(|(_, end)| end - SETTLING) else { return false };
        let placement = truth.placements.of(device);
        let tree = truth.tree_at(since);
        let division = tree.ancestor(placement.crews_at(since)[0], Tier::Division).expect("a crew has a division");
        let is_calm = |unit| {
            !faults.of(unit).started_within(since, entry.seen) && !faults.of(unit).lost_disk_within(0, entry.seen)
        };
        let mut units =
            [Tier::Division, Tier::Strike, Tier::Crew].into_iter().flat_map(|tier| tree.below(division, tier));
        path.contains(entry.seen)
            && !placement.moved_within(since, entry.seen, order.id)
            && truth.in_area(order, device).surely.covers(order.sent, entry.seen)
            && is_calm(order.issuer)
            && units.all(is_calm)
    }

    /// By when the device was ready, in the start that it was in at `at`. Or else [`NEVER`].
    fn ready_since(&self, at: Micros) -> Micros {
        let started = self.truth.facts.faults.of(self.device).last_start(at);
        let ready = self.ready.iter().find(|read| read.sent >= started.unwrap_or(0)).map_or(NEVER, |read| read.at);
        if started.is_some() { ready } else { ready.min(self.truth.facts.load) }
    }
}
