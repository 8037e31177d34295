//! The promises, checked against a history that no lost disk can touch.

use echelon_crdt::{CommandId, Doubt, Join, Receipts, SECOND, Said, Time};
use echelon_incident::NodeId;
use serde::Serialize;

use crate::device::Device;
use crate::places::{Cause, DEVICE, OUTSIDE, Order, Place, covers};
use crate::rules::Role;
use crate::store::{Delta, Store};
use crate::world::World;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Broken {
    // Delivered.
    NeverEntered,
    // Once, in order.
    AppliedTwice,
    AppliedAfterALaterOne,
    AppliedAfterItsExpiry,
    PassedAnEarlierOne,
    RepeatedWhatTheInboxHolds,
    NeedlessRepeat,
    NotATarget,
    // A reassignment is one act.
    UndidAnOwnMove,
    UndidALaterReassignment,
    DidNotMove,
    EndedInTheWrongCrew,
    // Cancel wins.
    EnteredAfterItsEnd,
    CancellationDidNotFollow,
    StandsAfterItsEnd,
    // True acknowledgments.
    FalseReceipt,
    ConfirmedAnEndUntold,
    FalseAnswer,
    RollCallIsBehind,
    // Caught up.
    IdUsedTwice,
    NotRecovered,
}

#[derive(Clone, Serialize)]
struct Command {
    id: CommandId,
    /// In the true order of issue.
    place: u8,
    order: Order,
    issued_at: Time,
    /// The places of the earlier commands that its issuer knew of.
    knew: Vec<usize>,
    /// For a reassignment that lists the device, the card that the issuer had of it.
    heard: Option<Place>,
    /// Nothing has happened that excuses a repeat.
    is_calm: bool,
    is_misdated: bool,
    /// What this start of the device has been told of it.
    is_lost: bool,
    was_out_of_reach: bool,
    ever_entered: bool,
    is_cancelled: bool,
    seen_cancelled: bool,
    /// The relay has held its cancellation since before the device's start, or since before it came into reach.
    is_barred: bool,
    /// Whether a person has ever said "unable", and "accepted".
    said: [bool; 2],
    /// The answer that the roll call must end on.
    last_word: Option<Said>,
}

impl Command {
    fn has_expired(&self, now: Time) -> bool {
        self.order.expires_s().is_some_and(|seconds| self.issued_at + Time::from(seconds) * SECOND <= now)
    }

    /// Whether it is for the device by its target. Later commands wait only for these.
    fn covers(&self, crew: NodeId) -> bool {
        covers(self.order.target(), crew) && (self.heard.is_some() || !matches!(self.order, Order::Reassign(..)))
    }

    /// A reassignment may follow a device that it lists, if only other reassignments have taken it from the target.
    fn may_bind(&self, Place { card, cause }: &Place) -> bool {
        let crew = &card.crew;
        let may_follow = |heard: &Place| crew.value != OUTSIDE && heard.cause.takes_in(*cause);
        self.covers(crew.value) || self.heard.as_ref().is_some_and(may_follow)
    }

    /// It must follow if those were earlier ones, and left the device elsewhere.
    fn binds(&self, place: &Place) -> bool {
        let would_move = matches!(self.order, Order::Reassign(_, to) if to != place.card.crew.value);
        self.covers(place.card.crew.value)
            || (self.may_bind(place) && would_move && place.cause.order < Some(self.place))
    }
}

#[derive(Clone, Default, Serialize)]
pub struct History {
    /// In the true order of issue.
    commands: Vec<Command>,
    own_moves: u8,
    moved_at: Time,
    /// The last of all that has moved the device, and its crew for as long as a running node knows of that.
    last_cause: Cause,
    last_crew: Option<NodeId>,
    unit_lost_a_disk: bool,
    repeated: bool,
}

fn require(holds: bool, otherwise: Broken) -> Result<(), Broken> {
    holds.then_some(()).ok_or(otherwise)
}

impl History {
    pub fn place_of(&self, id: CommandId) -> usize {
        self.commands.iter().position(|command| command.id == id).expect("no node makes up a command")
    }

    fn command(&mut self, id: CommandId) -> &mut Command {
        let place = self.place_of(id);
        &mut self.commands[place]
    }

    pub fn has_repeat(&self) -> bool {
        self.repeated
    }

    pub fn may_yet_expire(&self, now: Time) -> bool {
        self.commands.iter().any(|command| command.order.expires_s().is_some() && !command.has_expired(now))
    }

    pub fn issued(&mut self, id: CommandId, order: Order, issued_at: Time, before: &World) -> Result<(), Broken> {
        require(self.commands.iter().all(|command| command.id != id), Broken::IdUsedTwice)?;
        let held = &before.issuer.store;
        let is_listed = matches!(order, Order::Reassign(target, _) if covers(target, held.place.card.crew.value));
        self.commands.push(Command {
            id,
            place: self.commands.len() as u8,
            order,
            issued_at,
            knew: (0..self.commands.len()).filter(|&place| held.log.contains_key(&self.commands[place].id)).collect(),
            heard: is_listed.then(|| held.place.clone()),
            is_calm: before.device.is_caught_up
                && covers(order.target(), before.device.crew())
                && !before.device.has_given_up
                && !self.unit_lost_a_disk,
            is_misdated: false,
            is_lost: false,
            was_out_of_reach: false,
            ever_entered: false,
            is_cancelled: false,
            seen_cancelled: false,
            is_barred: false,
            said: [false; 2],
            last_word: None,
        });
        Ok(())
    }

    pub fn cancelled(&mut self, id: CommandId) {
        self.command(id).is_cancelled = true;
    }

    pub fn saw_cancellation(&mut self, id: CommandId) {
        self.command(id).seen_cancelled = true;
    }

    /// Only a restart on the way, or a link too slow for any deadline, spoils an age.
    pub fn misdated(&mut self, delta: &Delta) {
        if let &Delta::Command { id, .. } = delta {
            self.command(id).is_misdated = true;
            self.end_calm();
        }
    }

    pub fn given_up(&mut self, id: CommandId, is_lost: bool) {
        if is_lost {
            self.command(id).is_lost = true;
        } else {
            self.command(id).was_out_of_reach = true;
            self.end_calm();
        }
    }

    fn end_calm(&mut self) {
        self.commands.iter_mut().for_each(|command| command.is_calm = false);
    }

    /// Returns what has now decided the device's crew.
    pub fn entered(
        &mut self,
        id: CommandId,
        doubt: Option<Doubt>,
        before: &World,
        after: &Device,
    ) -> Result<Cause, Broken> {
        let (place, device, now) = (self.place_of(id), &before.device, before.now);
        let command = &self.commands[place];
        require(!device.store.log[&id].is_dead() && !command.is_barred, Broken::EnteredAfterItsEnd)?;
        require(command.may_bind(&device.store.place), Broken::NotATarget)?;
        let is_owed = |earlier: &&Command| {
            earlier.covers(device.crew())
                && !(earlier.is_cancelled || earlier.has_expired(now) || device.lines.contains(&earlier.id))
        };
        let mut passed = command.knew.iter().map(|&place| &self.commands[place]).filter(is_owed);
        if doubt.is_none() {
            require(!command.ever_entered, Broken::AppliedTwice)?;
            require(!command.seen_cancelled, Broken::EnteredAfterItsEnd)?;
            require(!command.has_expired(now), Broken::AppliedAfterItsExpiry)?;
            require(self.commands[place + 1..].iter().all(|later| !later.ever_entered), Broken::AppliedAfterALaterOne)?;
            let is_gone = |earlier: &Command| earlier.is_lost && earlier.id.stream.incarnation != id.stream.incarnation;
            require(passed.all(is_gone), Broken::PassedAnEarlierOne)?;
        } else {
            require(!device.lines.contains(&id), Broken::RepeatedWhatTheInboxHolds)?;
            // No later command waits for one that is swept, so a relay that missed its end may hand it on late.
            require(!command.is_calm || before.issuer.store.is_swept(id), Broken::NeedlessRepeat)?;
            require(!command.has_expired(now) || doubt == Some(Doubt::AgeUnknown), Broken::EnteredAfterItsEnd)?;
            // A stream's first command names those before it, so their order goes with it.
            let is_beyond = |earlier: &Command| {
                let given_up = self.commands[..place].iter().filter(|other| other.is_lost || other.was_out_of_reach);
                given_up.map(|other| other.id).any(|other| other == earlier.id || other.number == 1)
            };
            require(passed.all(is_beyond), Broken::PassedAnEarlierOne)?;
            self.repeated = true;
        }
        (self.commands[place].ever_entered, self.commands[place].is_calm) = (true, false);
        self.reassigned(place, device, after, now)
    }

    pub fn moved_late(&mut self, id: CommandId, before: &Device, after: &Device, now: Time) -> Result<Cause, Broken> {
        self.reassigned(self.place_of(id), before, after, now)
    }

    fn reassigned(&mut self, place: usize, before: &Device, after: &Device, now: Time) -> Result<Cause, Broken> {
        let (command, cause) = (&self.commands[place], before.store.place.cause);
        let (Order::Reassign(_, to), Some(heard)) = (command.order, &command.heard) else {
            return Ok(cause);
        };
        let heard_moves = heard.cause.own_moves;
        let (stays, own) =
            (after.crew() == before.crew(), Cause { own_moves: heard_moves, order: Some(command.place) });
        // If the later of two was issued in ignorance of the earlier, only their ages can tell them apart.
        let is_dated = |place: usize| {
            let Command { id, is_misdated, .. } = self.commands[place];
            !is_misdated && before.store.log.get(&id).is_some_and(|entry| entry.issued.known().is_some())
        };
        let is_ordered = |rival: usize| {
            rival == place
                || self.commands[place.max(rival)].knew.contains(&place.min(rival))
                || (is_dated(place) && is_dated(rival))
        };
        let is_open = if cause.own_moves > heard_moves {
            // A move that was made again after a lost disk leaves the very crew and version that the issuer had.
            heard.card.crew == before.store.place.card.crew && command.issued_at > self.moved_at
        } else {
            !own.takes_in(cause)
        };
        if is_open {
            self.last_crew = None;
            Ok(if stays { cause } else { Cause { own_moves: cause.own_moves.max(heard_moves), ..own } })
        } else if cause.own_moves > heard_moves {
            require(stays, Broken::UndidAnOwnMove).map(|()| cause)
        } else if cause.order >= own.order {
            require(stays, Broken::UndidALaterReassignment).map(|()| cause)
        } else if after.asks_of(command.id, now) {
            // It may wait for a lost move that the issuer had heard of, or for an age.
            let is_known = cause.own_moves == heard_moves && cause.order.map(usize::from).is_none_or(is_ordered);
            require(!is_known, Broken::DidNotMove)?;
            self.last_crew = None;
            Ok(cause)
        } else {
            require(after.crew() == to, Broken::DidNotMove)?;
            self.last_crew = (own >= self.last_cause).then_some(to);
            self.last_cause = own.max(self.last_cause);
            Ok(own)
        }
    }

    pub fn moved(&mut self, crew: NodeId, from: Cause, at: Time) -> Cause {
        self.moved_at = at;
        self.last_cause = Cause { own_moves: from.own_moves | 1 << self.own_moves, order: None };
        (self.own_moves, self.last_crew) = (self.own_moves + 1, Some(crew));
        self.last_cause
    }

    pub fn changed_crew(&mut self, before: &World) {
        self.end_calm();
        for command in self.commands.iter_mut().filter(|command| !command.may_bind(&before.device.store.place)) {
            command.is_barred |= before.relay.is_cancelled(command.id);
        }
    }

    pub fn answered(&mut self, id: CommandId, accepts: bool, receipts: &Receipts) {
        self.command(id).said[usize::from(accepts)] = true;
        let said = receipts.said(DEVICE).expect("a device keeps its own answer");
        assert_eq!(said.is_unable, !accepts, "the device has recorded what its holder did not say");
        self.command(id).last_word = Some(said.clone());
    }

    pub fn started(&mut self, role: Role, lost_its_disk: bool, before: &World, after: &World) {
        self.end_calm();
        self.unit_lost_a_disk |= lost_its_disk && role != Role::Device;
        // Nothing can order the moves of two disks that never heard of each other's, once both have been put aside.
        // If a unit has lost its disk too, the earlier may never have reached the later one's.
        let is_beside = |store: &&Store| !self.last_cause.takes_in(store.place.cause);
        let is_forked = role == Role::Device
            && (is_beside(&&after.device.store) || (self.unit_lost_a_disk && after.stores().iter().any(is_beside)));
        if lost_its_disk && (is_forked || after.stores().iter().all(|store| store.place.cause != self.last_cause)) {
            self.last_crew = None;
        }
        for command in &mut self.commands {
            let is_over = after.relay.is_cancelled(command.id) || after.relay.is_swept(command.id);
            command.is_barred = is_over && (command.is_barred || role == Role::Device);
            if role == Role::Device {
                (command.is_lost, command.was_out_of_reach) = (false, false);
                command.last_word.take_if(|last| lost_its_disk && !outlives_its_disk(command.id, last, before, after));
            }
        }
    }
}

/// Whether the relay has it and nothing that its disk had not heard of, and the next disk has no answer that it did not follow.
fn outlives_its_disk(id: CommandId, last: &Said, before: &World, after: &World) -> bool {
    let (Some(relayed), Some(mut held)) =
        (before.relay.receipts.get(&id), before.device.store.receipts.get(&id).cloned())
    else {
        return false;
    };
    let is_level = !relayed.clone().join(&held) && !held.join(relayed) && !before.device.owes_an_answer();
    let next = after.device.store.receipts.get(&id).and_then(|next| next.said(DEVICE));
    let is_followed =
        |next: &Said| next.version < last.version && next.by.starts.iter().all(|start| last.by.starts.contains(start));
    is_level && next.is_none_or(is_followed)
}

impl World {
    fn stores(&self) -> [&Store; 3] {
        [&self.issuer.store, &self.relay, &self.device.store]
    }

    pub fn check_receipts(&self) -> Result<(), Broken> {
        for &Command { id, ever_entered, seen_cancelled, said, .. } in &self.history.commands {
            let rung = self.relay.rung(id);
            require(rung.is_none() || ever_entered, Broken::FalseReceipt)?;
            require(!self.relay.has_receipt(id, Receipts::ENDED) || seen_cancelled, Broken::FalseReceipt)?;
            require(self.relay.answer(id).is_none_or(|accepts| said[usize::from(accepts)]), Broken::FalseAnswer)?;
        }
        Ok(())
    }

    /// As the device confirms a cancellation.
    pub fn check_holder_is_told(&self, id: CommandId, is_told: bool) -> Result<(), Broken> {
        let has_seen_it = self.history.commands.iter().any(|command| command.id == id && command.ever_entered);
        require(is_told || !has_seen_it, Broken::ConfirmedAnEndUntold)
    }

    /// What must hold once the nodes have nothing left to do.
    pub fn check_settled(&self) -> Result<(), Broken> {
        let (stores @ [issuer, relay, held], device) = (self.stores(), &self.device);
        require(relay.place.card.crew == held.place.card.crew, Broken::NotRecovered)?;
        require(self.history.last_crew.is_none_or(|crew| crew == device.crew()), Broken::EndedInTheWrongCrew)?;
        for command @ &Command { id, ref last_word, .. } in &self.history.commands {
            let stands_in = |store: &Store| store.log.get(&id).is_some_and(|entry| entry.standing().is_some());
            if stores.iter().any(|store| store.is_swept(id)) {
                require(stores.iter().all(|store| !store.log.contains_key(&id)), Broken::StandsAfterItsEnd)?;
                continue;
            }
            let is_cancelled = stores.iter().any(|store| store.is_cancelled(id));
            let (is_in_inbox, is_bound) = (device.lines.contains(&id), command.binds(&device.store.place));
            let is_held = stores.iter().any(|store| store.log.get(&id).is_some_and(|entry| entry.body.is_some()));
            let stands = is_held && !is_cancelled && !command.has_expired(self.now);
            require(is_in_inbox || !(stands && is_bound), Broken::NeverEntered)?;
            require(!stands || stands_in(issuer) && stands_in(relay), Broken::NotRecovered)?;
            let is_listed = relay.has_receipt(id, Receipts::LISTED);
            let is_untold = is_cancelled && (is_in_inbox || is_listed) && !held.is_cancelled(id);
            require(!is_untold, Broken::CancellationDidNotFollow)?;
            let has_ended = is_cancelled || relay.log.get(&id).is_some_and(|entry| entry.expired);
            require(!(has_ended && is_bound && stands_in(held)), Broken::StandsAfterItsEnd)?;
            require(!is_in_inbox || relay.rung(id).is_some(), Broken::RollCallIsBehind)?;
            require(!(is_cancelled && is_listed) || relay.has_receipt(id, Receipts::ENDED), Broken::RollCallIsBehind)?;
            require(relay.answer(id) == held.answer(id), Broken::NotRecovered)?;
            // An answer that follows one whose start is unknown may have followed this one too. Then "unable" stands,
            // though never against an answer of the present start.
            let is_unordered = |last: &Said| {
                let won = relay.receipts.get(&id).and_then(|receipts| receipts.said(DEVICE));
                last.by.last() != Some(device.start)
                    && won.is_some_and(|won| won.is_unable && won.by.forgotten > 0 && won.by.last() != last.by.last())
            };
            let stands = |last: &Said| relay.answer(id) == Some(!last.is_unable) || is_unordered(last);
            require(last_word.as_ref().is_none_or(stands), Broken::RollCallIsBehind)?;
        }
        Ok(())
    }
}
