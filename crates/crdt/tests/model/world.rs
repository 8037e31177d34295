//! A state of the model, and every step that can follow it.

use std::ops::Deref;

use echelon_crdt::{CommandId, Doubt, IssuedAt, Next, Receipts, Time};
use echelon_incident::NodeId;
use serde::Serialize;

use crate::bugs::Bug;
use crate::device::Device;
use crate::issuer::Issuer;
use crate::links::{Dating, Link};
use crate::places::Order;
use crate::promises::{Broken, History};
use crate::rules::{Budget, Disk, Role, Rules};
use crate::search::Shared;
use crate::store::{Delta, Store};

#[derive(Clone)]
pub enum Step {
    // The nodes' own work, which is all done in the end.
    Send(Link, Delta),
    /// The device compares with its crew.
    CatchUp,
    /// The issuer answers that it has not got what the device awaits.
    Lost(CommandId),
    Regain,
    Enter(CommandId, Option<Doubt>),
    /// A reassignment in the inbox moves the device, now that its age is known.
    MoveLate(CommandId),
    // What people and faults may or may not do.
    Issue(Order),
    Cancel(CommandId),
    Wait,
    /// An hour after they ended.
    Sweep,
    Misdate(Dating, Delta),
    OutOfReach(CommandId),
    Move(NodeId),
    Answer(CommandId, bool),
    CopyDisk(Role),
    /// A start's name is random, so it may sort either side of the earlier ones.
    Start {
        role: Role,
        disk: Disk,
        sorts_last: bool,
    },
}

/// A node, and a spare disk that it may one day start from.
#[derive(Clone, Serialize)]
pub struct Machine<T> {
    running: Shared<T>,
    spare: Option<Shared<T>>,
}

impl<T> Deref for Machine<T> {
    type Target = Shared<T>;

    fn deref(&self) -> &Shared<T> {
        &self.running
    }
}

impl<T: Clone + Default + Serialize> Machine<T> {
    fn edit<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R {
        self.running.edit(change)
    }

    /// With no disk, it only makes the copy. `start` leaves nothing of the last start but what a disk holds.
    fn restart(&mut self, disk: Option<Disk>, is_last: bool, now: Time, start: impl Fn(&mut T, Option<Time>)) {
        let mut copy = self.running.clone();
        copy.edit(|node| start(node, None));
        self.running = match disk {
            None => return self.spare = Some(copy),
            Some(Disk::Kept) => copy,
            Some(Disk::Old) => self.spare.clone().expect("the disk was copied"),
            Some(Disk::Swapped) => self.spare.replace(copy).expect("the disk was copied"),
            Some(Disk::Empty) => Shared::new(T::default()),
        };
        self.edit(|node| start(node, Some(now)));
        // A copy that can no longer be used would only tell equal worlds apart.
        self.spare.take_if(|_| is_last);
    }
}

#[derive(Clone, Serialize)]
pub struct World {
    pub issuer: Machine<Issuer>,
    /// All the nodes between the issuer and the device, as one.
    pub relay: Machine<Store>,
    pub device: Machine<Device>,
    pub history: Shared<History>,
    pub now: Time,
    left: Budget,
}

const FIRST_START: u8 = 128;

impl World {
    pub fn new(rules: &Rules) -> Self {
        let (mut issuer, mut device) = (Issuer::default(), Device::default());
        issuer.start(FIRST_START, 0, rules.bug);
        device.start(0, rules.bug);
        device.catch_up(0, rules.bug);
        Self {
            issuer: Machine { running: Shared::new(issuer), spare: None },
            relay: Machine { running: Shared::new(Store::default()), spare: None },
            device: Machine { running: Shared::new(device), spare: None },
            history: Shared::new(History::default()),
            now: rules.gap / 2,
            left: rules.budget,
        }
    }

    /// The nodes' work, and then what may or may not happen. Also returns how many of the steps are work.
    pub fn steps(&self, rules: &Rules) -> (Vec<Step>, usize) {
        let (mut work, mut choices) = (Vec::new(), self.choices(rules));
        for link in Link::ALL {
            for delta in self.news(rules, link) {
                if link == Link::RelayToDevice && self.left.misdated > 0 {
                    let spoilt =
                        |dating: Dating| Some(Step::Misdate(dating, dating.spoil(&delta, self.now, rules.bug)?));
                    choices.extend(Dating::ALL.into_iter().filter_map(spoilt));
                }
                work.push(Step::Send(link, delta));
            }
        }
        work.extend((!self.device.is_caught_up || self.device.owes_an_answer()).then_some(Step::CatchUp));
        match self.device.next(self.now, rules.issuer_is_top(), rules.bug) {
            Next::Enters(id, doubt) => work.push(Step::Enter(id, doubt)),
            Next::Waits(numbers) => {
                let awaited = numbers.iter().flat_map(|(stream, all)| all.iter().map(|number| stream.command(number)));
                for id in awaited.filter(|&id| !self.relay.can_bring(id) || rules.bug == Some(Bug::NeverWaits)) {
                    let is_lost = !self.issuer.store.can_bring(id) && rules.bug != Some(Bug::NeverSaysLost);
                    work.extend((is_lost || rules.bug == Some(Bug::NeverWaits)).then_some(Step::Lost(id)));
                    choices.extend((self.left.outages > 0).then_some(Step::OutOfReach(id)));
                }
            }
            Next::Nothing => {}
        }
        work.extend(self.device.late_move(self.now, rules.bug).map(Step::MoveLate));
        work.extend(self.device.has_given_up.then_some(Step::Regain));
        let count = work.len();
        work.append(&mut choices);
        (work, count)
    }

    fn choices(&self, rules: &Rules) -> Vec<Step> {
        let Self { issuer, relay, device, left, .. } = self;
        let mut steps = Vec::new();
        if left.commands > 0 {
            let next = usize::from(rules.budget.commands - self.left.commands);
            let orders = if rules.in_turn { &rules.orders[next..=next] } else { rules.orders };
            steps.extend(orders.iter().map(|&order| Step::Issue(order)));
        }
        if left.cancellations > 0 {
            let standing = issuer.store.log.iter().filter(|(_, entry)| entry.standing().is_some());
            steps.extend(standing.map(|(&id, _)| Step::Cancel(id)));
        }
        if left.waits > 0 && self.history.may_yet_expire(self.now) {
            steps.push(Step::Wait);
        }
        if left.sweeps > 0 && !issuer.sweepable(rules.bug).is_empty() {
            steps.push(Step::Sweep);
        }
        if left.moves > 0 {
            steps.extend(rules.crews.iter().filter(|&&crew| crew != device.crew()).map(|&to| Step::Move(to)));
        }
        if left.answers > 0 {
            steps.extend(device.lines.iter().flat_map(|&id| [true, false].map(|accepts| Step::Answer(id, accepts))));
        }
        let spares = [issuer.spare.is_some(), relay.spare.is_some(), device.spare.is_some()];
        for (role, has_spare) in [Role::Issuer, Role::Relay, Role::Device].into_iter().zip(spares) {
            let starts = left.starts[role as usize];
            steps
                .extend((starts > 0 && !has_spare && rules.disks.contains(&Disk::Old)).then_some(Step::CopyDisk(role)));
            let is_there = |disk: &&Disk| match disk {
                Disk::Kept | Disk::Empty => starts > 0,
                Disk::Old => has_spare,
                Disk::Swapped => has_spare && starts > 1,
            };
            // A name is seen only in the commands of its start.
            let sorts: &[bool] = if role == Role::Issuer && left.commands > 0 { &[true, false] } else { &[true] };
            for &disk in rules.disks.iter().filter(is_there) {
                steps.extend(sorts.iter().map(|&sorts_last| Step::Start { role, disk, sorts_last }));
            }
        }
        steps
    }

    pub fn take(&mut self, rules: &Rules, step: &Step) -> Result<(), Broken> {
        let (now, bug, before) = (self.now, rules.bug, self.clone());
        match *step {
            Step::Send(link, ref delta) => self.send(rules, link, delta),
            Step::Misdate(_, ref delta) => {
                self.left.misdated -= 1;
                self.send(rules, Link::RelayToDevice, delta);
                self.history.edit(|history| history.misdated(delta));
            }
            Step::CatchUp => {
                // Gaps are not compared.
                let compared = |delta: &Delta| !matches!(delta, Delta::Gap(..));
                while let Some(delta) = self.news(rules, Link::RelayToDevice).into_iter().find(compared) {
                    self.send(rules, Link::RelayToDevice, &delta);
                }
                self.device.edit(|device| device.catch_up(now, bug));
            }
            Step::Lost(id) => {
                self.device.edit(|device| device.give_up(id, true));
                self.history.edit(|history| history.given_up(id, true));
            }
            Step::OutOfReach(id) => {
                self.left.outages -= 1;
                self.device.edit(|device| device.give_up(id, bug == Some(Bug::TakesOutOfReachForLost)));
                self.history.edit(|history| history.given_up(id, false));
            }
            Step::Regain => self.device.edit(Device::regain),
            Step::Enter(id, doubt) => {
                self.device.edit(|device| device.enter(id, doubt, now, bug));
                let cause = self.history.edit(|history| history.entered(id, doubt, &before, &self.device))?;
                self.device.edit(|device| device.store.place.cause = cause);
            }
            Step::MoveLate(id) => {
                self.device.edit(|device| device.obey(id, now, bug));
                let cause = self.history.edit(|history| history.moved_late(id, &before.device, &self.device, now))?;
                self.device.edit(|device| device.store.place.cause = cause);
            }
            Step::Issue(order) => {
                self.left.commands -= 1;
                let at = self.tick(rules);
                let id = self.issuer.edit(|issuer| issuer.issue(order, at, bug));
                self.history.edit(|history| history.issued(id, order, at, &before))?;
            }
            Step::Cancel(id) => {
                self.left.cancellations -= 1;
                self.issuer.edit(|issuer| issuer.cancel(id));
                self.history.edit(|history| history.cancelled(id));
            }
            Step::Wait => {
                self.left.waits -= 1;
                self.tick(rules);
            }
            Step::Sweep => {
                self.left.sweeps -= 1;
                self.issuer.edit(|issuer| issuer.sweep(now, bug));
            }
            Step::Move(crew) => {
                self.left.moves -= 1;
                let at = self.tick(rules);
                let cause = self.history.edit(|history| history.moved(crew, before.device.store.place.cause, at));
                self.device.edit(|device| device.move_to(crew, cause, at, bug));
            }
            Step::Answer(id, accepts) => {
                self.left.answers -= 1;
                self.device.edit(|device| device.answer(id, accepts));
                self.history.edit(|history| history.answered(id, accepts, &self.device.store.receipts[&id]));
            }
            Step::CopyDisk(role) => self.restart(rules, role, None, true),
            Step::Start { role, disk, sorts_last } => {
                self.left.starts[role as usize] -= 1;
                self.restart(rules, role, Some(disk), sorts_last);
                let after = self.clone();
                self.history.edit(|history| history.started(role, disk != Disk::Kept, &before, &after));
            }
        }
        self.follow_at_once(rules)?;
        if self.device.crew() != before.device.crew() {
            self.history.edit(|history| history.changed_crew(&before));
        }
        self.check_receipts()
    }

    /// Moves the clock on, and returns the time of what happens meanwhile.
    fn tick(&mut self, rules: &Rules) -> Time {
        self.now += rules.gap;
        let now = self.now;
        if rules.orders.contains(&Order::Brief) {
            self.issuer.edit(|issuer| issuer.store.expire(now));
            self.relay.edit(|relay| relay.expire(now));
            self.device.edit(|device| device.store.expire(now));
        }
        now - rules.gap / 2
    }

    fn send(&mut self, rules: &Rules, link: Link, delta: &Delta) {
        let now = self.now;
        match link {
            Link::IssuerToRelay | Link::DeviceToRelay => self.relay.edit(|relay| relay.merge(delta, now)),
            Link::RelayToIssuer => self.issuer.edit(|issuer| issuer.store.merge(delta, now)),
            Link::RelayToDevice => {
                self.device.edit(|device| device.receive(delta, now, rules.bug));
                if let &Delta::Command { id, .. } = delta
                    && self.device.store.is_cancelled(id)
                {
                    self.history.edit(|history| history.saw_cancellation(id));
                }
            }
        }
    }

    fn follow_at_once(&mut self, rules: &Rules) -> Result<(), Broken> {
        if rules.lists {
            for id in self.device.unconfirmed_ends(rules.bug).collect::<Vec<_>>() {
                self.check_holder_is_told(id, self.device.tells_of_end(id, self.now, rules.bug))?;
                self.device.edit(|device| device.store.confirm(id, Receipts::ENDED));
            }
        }
        for link in [Link::DeviceToRelay, Link::RelayToIssuer, Link::IssuerToRelay] {
            if rules.lists && link == Link::IssuerToRelay {
                for id in self.issuer.unlisted().collect::<Vec<_>>() {
                    self.issuer.edit(|issuer| issuer.store.confirm(id, Receipts::LISTED));
                }
            }
            if rules.has_instants(link) {
                for delta in self.news(rules, link).iter().filter(|delta| rules.is_instant(link, delta)) {
                    self.send(rules, link, delta);
                }
            }
        }
        Ok(())
    }

    fn restart(&mut self, rules: &Rules, role: Role, disk: Option<Disk>, sorts_last: bool) {
        let (bug, left) = (rules.bug, self.left.starts[role as usize]);
        let now = if role == Role::Device && disk.is_some() { self.tick(rules) } else { self.now };
        match role {
            Role::Issuer => {
                let count = rules.budget.starts[role as usize] - left;
                let name = if sorts_last { FIRST_START + count } else { FIRST_START - count };
                let start =
                    |issuer: &mut Issuer, at: Option<Time>| issuer.start(at.map_or(0, |_| name), at.unwrap_or(0), bug);
                self.issuer.restart(disk, left == 0, now, start);
            }
            Role::Relay => {
                let dating = if bug == Some(Bug::TrustsTimesOnItsDisk) { IssuedAt::Known } else { IssuedAt::Before };
                self.relay.restart(disk, left == 0, now, |relay, at| relay.start(at.unwrap_or(0), dating));
            }
            Role::Device => self.device.restart(disk, left == 0, now, |device, at| device.start(at.unwrap_or(0), bug)),
        }
    }

    /// A command is named by its place in the true order of issue.
    pub fn describe(&self, step: &Step) -> String {
        let place = |id| self.history.place_of(id);
        let name = |delta: &Delta| match *delta {
            Delta::Command { id, part, .. } => format!("{part:?}({})", place(id)),
            Delta::Gap(stream, ref gap) => {
                format!("Gap{:?}", gap.numbers.iter().map(|number| place(stream.command(number))).collect::<Vec<_>>())
            }
            Delta::Sweep(..) => "Sweep".to_owned(),
            Delta::Receipts(id, _) => format!("Receipts({})", place(id)),
            Delta::Place(ref place) => format!("{:?}", place.card.crew),
        };
        match *step {
            Step::Send(link, ref delta) => format!("{link:?} {}", name(delta)),
            Step::Misdate(dating, ref delta) => format!("RelayToDevice {} {dating:?}", name(delta)),
            Step::CatchUp => "CatchUp".to_owned(),
            Step::Lost(id) => format!("Lost({})", place(id)),
            Step::OutOfReach(id) => format!("OutOfReach({})", place(id)),
            Step::Regain => "Regain".to_owned(),
            Step::Enter(id, doubt) => format!("Enter({}, {doubt:?})", place(id)),
            Step::MoveLate(id) => format!("MoveLate({})", place(id)),
            Step::Issue(order) => format!("Issue {order:?}"),
            Step::Cancel(id) => format!("Cancel({})", place(id)),
            Step::Wait => "Wait".to_owned(),
            Step::Sweep => "Sweep".to_owned(),
            Step::Move(crew) => format!("Move {crew:?}"),
            Step::Answer(id, accepts) => format!("Answer({}, {accepts})", place(id)),
            Step::CopyDisk(role) => format!("Copy {role:?}"),
            Step::Start { role, disk, .. } => format!("Start {role:?} {disk:?}"),
        }
    }
}
