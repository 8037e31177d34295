//! A state of the model, and every step that can follow it.
//!
//! There is no queue of messages. Any part that a node holds may reach its neighbour at any step, or wait for as long
//! as anything else can happen, and that covers loss, delay and reordering.

use echelon_crdt::{CommandId, CommandLog, Delivery, Entry, IssuedAt, Join, Time};
use echelon_incident::NodeId;
use serde::Serialize;

use crate::nodes::{Bug, Device, Issuer, Part, Relay, Store};
use crate::places::Order;
use crate::promises::{Broken, History};
use crate::search::Shared;

/// How often each thing may happen in one run.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Budget {
    pub commands: u8,
    /// Cancellations and expiries together.
    pub endings: u8,
    pub moves: u8,
    pub answers: u8,
    pub sweeps: u8,
    pub issuer_starts: u8,
    pub device_starts: u8,
    /// Parts that reach the device with no time of issue, or with one as early as it can be.
    pub misdated: u8,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Rules {
    pub budget: Budget,
    /// The time between one command and the next.
    pub gap: Time,
    pub orders: &'static [Order],
    pub crews: &'static [NodeId],
    /// What each may find at a start.
    pub issuer_disks: &'static [Disk],
    pub device_disks: &'static [Disk],
    /// Whether an issuer makes a claim as it starts. That multiplies the states by ten or so.
    pub claims: bool,
    pub bug: Option<Bug>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    Kept,
    /// As it was at any one earlier step.
    Old,
    Empty,
}

/// A command is named by its place in the true order of issue.
#[derive(Debug, Clone, Copy)]
pub enum Step {
    // The nodes' own work, which is all done in the end.
    IssuerToRelay(u8, Part),
    RelayToIssuer(u8, Part),
    RelayToDevice(u8, Part),
    Release(u8),
    SayWhichStartCameFirst,
    SweepToRelay,
    SweepToIssuer,
    SweepToDevice,
    CatchUp,
    Enter,
    ReportReceipts(u8),
    ReportPlace,
    // What people and faults may or may not do.
    Issue(Order),
    Cancel(u8),
    Expire(u8),
    /// An hour after they ended.
    Sweep,
    UndatedToDevice(u8, Part),
    BackdatedToDevice(u8, Part),
    Move(NodeId),
    Answer {
        command: u8,
        accepts: bool,
    },
    CopyIssuersDisk,
    CopyDevicesDisk,
    /// A start's name is random, so it may sort either side of the earlier ones.
    StartIssuer {
        disk: Disk,
        sorts_last: bool,
    },
    StartDevice(Disk),
}

#[derive(Clone, Serialize)]
pub struct World {
    pub issuer: Shared<Issuer>,
    pub relay: Shared<Relay>,
    pub device: Shared<Device>,
    pub history: Shared<History>,
    old_issuer: Option<Shared<Issuer>>,
    old_device: Option<Shared<Device>>,
    left: Budget,
}

const FIRST_START: u8 = 128;

/// The parts in `from` that would be news to `to`.
fn news(from: &Store, to: &Store) -> impl Iterator<Item = (CommandId, Part)> {
    from.log.iter().flat_map(move |(&id, entry)| {
        let is_new = move |part: &Part| part.of(entry).is_some_and(|delta| to.is_news(id, &delta));
        Part::ALL.into_iter().filter(is_new).map(move |part| (id, part))
    })
}

impl World {
    pub fn new(rules: &Rules) -> Self {
        let (mut issuer, mut device) = (Issuer::default(), Device::default());
        issuer.start(FIRST_START, false, rules.bug);
        device.catch_up(&Relay::default(), rules.bug);
        Self {
            issuer: Shared::new(issuer),
            relay: Shared::new(Relay::default()),
            device: Shared::new(device),
            history: Shared::new(History::default()),
            old_issuer: None,
            old_device: None,
            left: rules.budget,
        }
    }

    /// Times are only ever compared with a time of issue, so the clock need only move at each issue.
    fn now(&self, rules: &Rules) -> Time {
        rules.gap * self.history.commands.len() as Time
    }

    pub fn work(&self, rules: &Rules) -> Vec<Step> {
        let Self { issuer, relay, device, history, .. } = self;
        let mut steps = Vec::new();
        steps.extend(
            news(&issuer.store, &relay.store).map(|(id, part)| Step::IssuerToRelay(history.place_of(id), part)),
        );
        // An issuer takes no unsigned word of a command that it does not know.
        let trusted = news(&relay.store, &issuer.store)
            .filter(|(id, part)| *part != Part::Header || issuer.store.log.contains_key(id));
        steps.extend(trusted.map(|(id, part)| Step::RelayToIssuer(history.place_of(id), part)));
        let offers = relay.offers(device.reports.crew(), rules.bug);
        let offers = offers.filter(|(id, _, delta)| device.store.is_news(*id, delta));
        steps.extend(offers.map(|(id, part, _)| Step::RelayToDevice(history.place_of(id), part)));
        if rules.bug != Some(Bug::NeverReleases) {
            steps.extend(issuer.issuing().lost(&issuer.store.sweeps).map(|id| Step::Release(history.place_of(id))));
        }
        steps.extend((!device.is_caught_up).then_some(Step::CatchUp));
        if issuer.issuing().owed_succession().is_some() && rules.bug != Some(Bug::NeverSaysWhichStartCameFirst) {
            steps.push(Step::SayWhichStartCameFirst);
        }
        steps.extend(issuer.store.sweep_for(&relay.store).map(|_| Step::SweepToRelay));
        steps.extend(relay.store.sweep_for(&issuer.store).map(|_| Step::SweepToIssuer));
        steps.extend(relay.store.sweep_for(&device.store).map(|_| Step::SweepToDevice));
        let unreported = device.reports.receipts.keys().filter(|&&id| device.reports.rung(id) > relay.reports.rung(id));
        let unreported = unreported.filter(|&&id| !relay.store.is_swept(id));
        steps.extend(unreported.map(|&id| Step::ReportReceipts(history.place_of(id))));
        steps.extend((device.reports.place > relay.reports.place).then_some(Step::ReportPlace));
        // The wait for proof is taken to be long enough for all that is on its way.
        let due = device.due(rules.bug).filter(|&(_, delivery)| delivery != Delivery::Unproven || steps.is_empty());
        steps.extend(due.map(|_| Step::Enter));
        steps
    }

    pub fn choices(&self, rules: &Rules) -> Vec<Step> {
        let Self { issuer, relay, device, history, left, .. } = self;
        let standing = |log: &CommandLog| -> Vec<u8> {
            log.iter().filter(|(_, entry)| entry.standing().is_some()).map(|(&id, _)| history.place_of(id)).collect()
        };
        let mut steps = Vec::new();
        if left.commands > 0 {
            steps.extend(rules.orders.iter().map(|&order| Step::Issue(order)));
        }
        if left.endings > 0 {
            steps.extend(standing(&issuer.store.log).into_iter().map(Step::Cancel));
            steps.extend(standing(&relay.store.log).into_iter().map(Step::Expire));
        }
        // In that hour the issuer has heard all that the relay knew, and the relay all that the issuer did.
        let is_level =
            || issuer.store.log.keys().eq(relay.store.log.keys()) && issuer.issuing().owed_succession().is_none();
        if left.sweeps > 0 && is_level() && !issuer.sweepable(rules.bug).is_empty() {
            steps.push(Step::Sweep);
        }
        if left.misdated > 0 {
            for (id, part, _) in relay.offers(device.reports.crew(), rules.bug) {
                let command = history.place_of(id);
                steps.extend([Step::UndatedToDevice(command, part), Step::BackdatedToDevice(command, part)]);
            }
        }
        if left.moves > 0 && device.is_caught_up {
            steps.extend(rules.crews.iter().filter(|&&crew| crew != device.reports.crew()).map(|&to| Step::Move(to)));
        }
        if left.answers > 0 {
            let commands = device.inbox.entered.keys().map(|&id| history.place_of(id));
            steps.extend(commands.flat_map(|command| [true, false].map(|accepts| Step::Answer { command, accepts })));
        }
        if left.issuer_starts > 0 {
            let may_copy = self.old_issuer.is_none() && rules.issuer_disks.contains(&Disk::Old);
            steps.extend(may_copy.then_some(Step::CopyIssuersDisk));
            let disks = rules.issuer_disks.iter().filter(|&&disk| (disk == Disk::Old) <= self.old_issuer.is_some());
            steps
                .extend(disks.flat_map(|&disk| [true, false].map(|sorts_last| Step::StartIssuer { disk, sorts_last })));
        }
        if left.device_starts > 0 {
            let may_copy = self.old_device.is_none() && rules.device_disks.contains(&Disk::Old);
            steps.extend(may_copy.then_some(Step::CopyDevicesDisk));
            let disks = rules.device_disks.iter().filter(|&&disk| (disk == Disk::Old) <= self.old_device.is_some());
            steps.extend(disks.map(|&disk| Step::StartDevice(disk)));
        }
        steps
    }

    fn id(&self, command: u8) -> CommandId {
        self.history.commands[usize::from(command)].id
    }

    fn delta(&self, log: &CommandLog, command: u8, part: Part) -> (CommandId, Entry) {
        (self.id(command), part.of(&log[&self.id(command)]).expect("only parts that are held are sent"))
    }

    pub fn take(&mut self, rules: &Rules, step: Step) -> Result<(), Broken> {
        let (now, bug) = (self.now(rules), rules.bug);
        match step {
            Step::IssuerToRelay(command, part) => {
                let (id, delta) = self.delta(&self.issuer.store.log, command, part);
                self.relay.edit(|relay| relay.store.merge(id, &delta));
            }
            Step::RelayToIssuer(command, part) => {
                let (id, delta) = self.delta(&self.relay.store.log, command, part);
                self.issuer.edit(|issuer| issuer.store.merge(id, &delta));
            }
            Step::RelayToDevice(command, part) => {
                let (id, delta) = self.delta(&self.relay.store.log, command, part);
                self.device.edit(|device| device.receive(id, &delta, bug));
            }
            Step::UndatedToDevice(command, part) | Step::BackdatedToDevice(command, part) => {
                self.left.misdated -= 1;
                let (id, delta) = self.delta(&self.relay.store.log, command, part);
                let issued = match (step, delta.issued) {
                    (Step::BackdatedToDevice(..), IssuedAt::Known(at)) => IssuedAt::Known(at - IssuedAt::ERROR_MAX),
                    _ => IssuedAt::Before(now),
                };
                self.device.edit(|device| device.receive(id, &Entry { issued, ..delta }, bug));
            }
            Step::Release(command) => {
                let id = self.id(command);
                self.issuer.edit(|issuer| issuer.release(id, now));
            }
            Step::SayWhichStartCameFirst => {
                let id = self.issuer.edit(|issuer| issuer.issue(None, 0, now, bug));
                // Like any release, it may stand for a command of a lost disk.
                _ = self.history.edit(|history| history.issued(id, now));
            }
            Step::Sweep => {
                self.left.sweeps -= 1;
                self.issuer.edit(|issuer| issuer.sweep(bug));
                self.history.edit(|history| history.swept(&self.issuer.store, &self.device));
            }
            Step::SweepToRelay => self.sweep_relay(),
            Step::SweepToIssuer => {
                let (stream, sweep) = self.relay.store.sweep_for(&self.issuer.store).expect("a sweep is owed");
                self.issuer.edit(|issuer| issuer.store.merge_sweep(stream, &sweep));
            }
            Step::SweepToDevice => _ = self.device.edit(|device| device.take_sweep(&self.relay)),
            Step::CatchUp => self.device.edit(|device| device.catch_up(&self.relay, bug)),
            Step::Enter => {
                let (before, (id, delivery)) = (self.device.clone(), self.device.due(bug).expect("a command is due"));
                self.device.edit(|device| device.enter(id, delivery, now, bug));
                self.history.edit(|history| history.entered(id, delivery, &before, &self.device))?;
            }
            Step::ReportReceipts(command) => {
                let id = self.id(command);
                self.relay.edit(|relay| relay.reports.join_receipts(id, &self.device.reports));
                self.history.check_receipt(id, &self.relay)?;
            }
            Step::ReportPlace => _ = self.relay.edit(|relay| relay.reports.place.join(&self.device.reports.place)),
            Step::Issue(order) => {
                self.left.commands -= 1;
                let (moves, at) = (self.relay.reports.place.version, now + rules.gap / 2);
                let id = self.issuer.edit(|issuer| issuer.issue(Some(order), moves, at, bug));
                self.history.edit(|history| history.issued(id, at))?;
            }
            Step::Cancel(command) => {
                self.left.endings -= 1;
                let id = self.id(command);
                self.issuer.edit(|issuer| issuer.cancel(id));
            }
            Step::Expire(command) => {
                self.left.endings -= 1;
                let id = self.id(command);
                self.relay.edit(|relay| relay.store.log.get_mut(&id).unwrap().expired = true);
            }
            Step::Move(crew) => {
                self.left.moves -= 1;
                self.device.edit(|device| device.move_to(crew, now, bug));
            }
            Step::Answer { command, accepts } => {
                self.left.answers -= 1;
                let id = self.id(command);
                self.device.edit(|device| device.answer(id, accepts));
                self.history.edit(|history| history.answered(id, accepts, &self.device));
            }
            Step::CopyIssuersDisk => self.old_issuer = Some(self.issuer.clone()),
            Step::CopyDevicesDisk => self.old_device = Some(self.device.clone()),
            Step::StartIssuer { disk, sorts_last } => {
                let starts = self.left.issuer_starts;
                self.left.issuer_starts -= 1;
                let offset = rules.budget.issuer_starts - self.left.issuer_starts;
                let name = if sorts_last { FIRST_START + offset } else { FIRST_START - offset };
                swap_disk(&mut self.issuer, &mut self.old_issuer, disk, starts);
                self.issuer.edit(|issuer| issuer.start(name, disk == Disk::Kept, bug));
                self.history.edit(|history| history.issuer_started(disk != Disk::Kept));
                if rules.claims
                    && let Some(id) = self.issuer.edit(|issuer| issuer.claim(now, bug))
                {
                    self.history.edit(|history| history.issued(id, now))?;
                }
            }
            Step::StartDevice(disk) => {
                let before = self.device.clone();
                swap_disk(&mut self.device, &mut self.old_device, disk, self.left.device_starts);
                self.left.device_starts -= 1;
                self.device.edit(|device| device.start(now));
                if disk != Disk::Kept {
                    self.history.edit(|history| history.device_lost_a_disk(&before, &self.device, &self.relay));
                }
            }
        }
        self.skip_hop_to_relay(rules);
        Ok(())
    }

    /// If the issuer never restarts, no one can tell a delay on its way to the relay from one beyond it.
    fn skip_hop_to_relay(&mut self, rules: &Rules) {
        if rules.budget.issuer_starts == 0 && self.issuer.store != self.relay.store {
            self.sweep_relay();
            self.relay.edit(|relay| self.issuer.store.log.iter().for_each(|(&id, entry)| relay.store.merge(id, entry)));
            self.issuer.edit(|issuer| issuer.store.clone_from(&self.relay.store));
        }
    }

    fn sweep_relay(&mut self) {
        if let Some((stream, sweep)) = self.issuer.store.sweep_for(&self.relay.store) {
            self.relay.edit(|relay| {
                relay.store.merge_sweep(stream, &sweep);
                relay.reports.forget_swept(&relay.store);
            });
        }
    }
}

fn swap_disk<T: Clone + Default + Serialize>(
    node: &mut Shared<T>,
    old: &mut Option<Shared<T>>,
    disk: Disk,
    starts: u8,
) {
    match disk {
        Disk::Kept => {}
        Disk::Old => *node = old.take().expect("the disk was copied"),
        Disk::Empty => *node = Shared::new(T::default()),
    }
    // A copy that can no longer be used would only tell equal worlds apart.
    old.take_if(|_| starts == 1);
}
