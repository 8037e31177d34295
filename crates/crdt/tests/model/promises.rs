//! The promises, checked against a history that no lost disk can touch.

use echelon_crdt::{CommandId, Delivery, Entry, Time};
use serde::Serialize;

use crate::nodes::{Device, Relay, Store, answer_of};
use crate::places::{DEVICE, binds};
use crate::world::World;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Broken {
    // Delivered.
    NeverEntered,
    // Once, in order.
    EnteredTwice,
    OutOfOrder,
    NotATarget,
    NeedlessRepeat,
    RepeatUndidAMove,
    // Cancel wins.
    EnteredAfterItsEnd,
    CancellationDidNotFollow,
    StandsAfterItsEnd,
    // True acknowledgments.
    FalseReceipt,
    FalseAnswer,
    RollCallIsBehind,
    // Caught up.
    IdUsedTwice,
    NotRecovered,
}

#[derive(Clone, Serialize)]
pub struct Command {
    pub id: CommandId,
    issued_at: Time,
    /// Whether its issuer has lost a disk since.
    predates_a_loss: bool,
    is_swept: bool,
    ever_entered: bool,
    /// It has entered, and some disk has said so ever since. If none does, no design could know.
    traceable: bool,
    /// The device had seen its cancellation when it lost a disk.
    seen_cancelled: bool,
    /// Whether a person has ever said "unable", and "accepted".
    said: [bool; 2],
    /// The answer that the roll call must end on.
    last_word: Option<bool>,
}

#[derive(Clone, Default, Serialize)]
pub struct History {
    /// In the true order of issue.
    pub commands: Vec<Command>,
    device_lost_a_disk: bool,
    repeated: bool,
}

fn require(holds: bool, otherwise: Broken) -> Result<(), Broken> {
    holds.then_some(()).ok_or(otherwise)
}

impl History {
    pub fn place_of(&self, id: CommandId) -> u8 {
        self.commands.iter().position(|command| command.id == id).expect("no node makes up a command") as u8
    }

    pub fn has_repeat(&self) -> bool {
        self.repeated
    }

    pub fn issued(&mut self, id: CommandId, issued_at: Time) -> Result<(), Broken> {
        require(self.commands.iter().all(|command| command.id != id), Broken::IdUsedTwice)?;
        self.commands.push(Command {
            id,
            issued_at,
            predates_a_loss: false,
            is_swept: false,
            ever_entered: false,
            traceable: false,
            seen_cancelled: false,
            said: [false; 2],
            last_word: None,
        });
        Ok(())
    }

    pub fn entered(
        &mut self,
        id: CommandId,
        delivery: Delivery,
        before: &Device,
        after: &Device,
    ) -> Result<(), Broken> {
        let place = usize::from(self.place_of(id));
        let (command, entry) = (&self.commands[place], &before.store.log[&id]);
        let is_overtaken = self.commands[place + 1..].iter().any(|later| later.traceable);
        require(!entry.is_dead() && !command.seen_cancelled, Broken::EnteredAfterItsEnd)?;
        require(binds(&entry.header, before.reports.crew()), Broken::NotATarget)?;
        require(!before.inbox.entered.contains_key(&id), Broken::EnteredTwice)?;
        if delivery == Delivery::Applied {
            require(!command.traceable, Broken::EnteredTwice)?;
            require(!is_overtaken, Broken::OutOfOrder)?;
        } else {
            let has_moved_since = before.reports.place.value.1 > command.issued_at;
            let is_newcomer = is_overtaken && has_moved_since && entry.header.target != DEVICE;
            let may_be_older_than_the_loss =
                entry.issued.known() != Some(command.issued_at) || command.issued_at < before.started_at;
            let is_in_doubt = self.device_lost_a_disk && may_be_older_than_the_loss;
            // While the issuer has the disk that it was issued on, it can say that it came after every other start's.
            let is_unordered = command.predates_a_loss;
            // No later command waits for one that is swept, so a node that missed its end may hand it on late.
            require(is_newcomer || is_in_doubt || is_unordered || command.is_swept, Broken::NeedlessRepeat)?;
            require(!has_moved_since || after.reports.place == before.reports.place, Broken::RepeatUndidAMove)?;
            self.repeated = true;
        }
        (self.commands[place].ever_entered, self.commands[place].traceable) = (true, true);
        Ok(())
    }

    pub fn answered(&mut self, id: CommandId, accepts: bool, device: &Device) {
        let place = usize::from(self.place_of(id));
        self.commands[place].said[usize::from(accepts)] = true;
        // Until it has caught up, the device can't know how high on the ladder a lost disk had climbed.
        self.commands[place].last_word = (device.is_caught_up || !self.device_lost_a_disk).then_some(accepts);
    }

    /// A sweep takes a command's receipts with it. The node has the device's tracks to go by as well.
    pub fn swept(&mut self, store: &Store, device: &Device) {
        for command in self.commands.iter_mut().filter(|command| store.is_swept(command.id)) {
            command.is_swept = true;
            command.traceable &= device.inbox.entered.contains_key(&command.id);
        }
    }

    pub fn issuer_started(&mut self, lost_its_disk: bool) {
        self.commands.iter_mut().for_each(|command| command.predates_a_loss |= lost_its_disk);
    }

    pub fn device_lost_a_disk(&mut self, before: &Device, after: &Device, relay: &Relay) {
        self.device_lost_a_disk = true;
        for command in &mut self.commands {
            let id = command.id;
            command.traceable &= after.inbox.entered.contains_key(&id) || relay.reports.rung(id).is_some();
            command.seen_cancelled |= before.store.log.get(&id).is_some_and(|entry| entry.cancel.is_some());
            command.last_word = None;
        }
    }

    pub fn check_receipt(&self, id: CommandId, relay: &Relay) -> Result<(), Broken> {
        let command = &self.commands[usize::from(self.place_of(id))];
        require(command.ever_entered, Broken::FalseReceipt)?;
        let answer = relay.reports.rung(id).and_then(answer_of);
        require(answer.is_none_or(|accepts| command.said[usize::from(accepts)]), Broken::FalseAnswer)
    }
}

impl World {
    /// What must hold once the nodes have nothing left to do.
    pub fn check_settled(&self) -> Result<(), Broken> {
        let Self { issuer, relay, device, history, .. } = self;
        for &Command { id, last_word, .. } in &history.commands {
            let is_swept = relay.store.is_swept(id);
            require(!(is_swept && device.store.log.contains_key(&id)), Broken::StandsAfterItsEnd)?;
            // Otherwise it is swept, or was lost with the issuer's disk before anyone else had it.
            let Some(entry) = relay.store.log.get(&id) else { continue };
            let is_in_inbox = device.inbox.entered.contains_key(&id);
            let is_bound = binds(&entry.header, device.reports.crew());
            let is_owed = entry.standing().is_some() && is_bound;
            require(is_in_inbox || !is_owed, Broken::NeverEntered)?;
            let is_untold = is_in_inbox && entry.cancel.is_some() && device.store.log[&id].cancel.is_none();
            require(!is_untold, Broken::CancellationDidNotFollow)?;
            let stands_there = device.store.log.get(&id).is_some_and(|held| held.standing().is_some());
            require(!(entry.is_dead() && is_bound && stands_there), Broken::StandsAfterItsEnd)?;
            let rung = relay.reports.rung(id);
            require(!is_in_inbox || rung.is_some(), Broken::RollCallIsBehind)?;
            require(last_word.is_none() || last_word == rung.and_then(answer_of), Broken::RollCallIsBehind)?;
            require(issuer.store.log.get(&id).and_then(Entry::standing) == entry.standing(), Broken::NotRecovered)?;
        }
        Ok(())
    }
}
