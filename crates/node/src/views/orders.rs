//! What every list of commands says of their order, and what a device tells its holder of one.

mod doubts;

use std::collections::{BTreeMap, BTreeSet};

use echelon_api::{Command, CommandState, Unmoved};
use echelon_crdt::{Body, CommandId, Entry, Fate, turns};

use super::View;

pub(super) type Listed<'a> = (CommandId, &'a Entry, &'a Body);

impl View<'_> {
    /// Puts each issuer's together, oldest first. Returns the standing ones whose place is a guess.
    pub(super) fn sort_by_issuer(&self, commands: &mut [Listed]) -> BTreeSet<CommandId> {
        let turns = turns(self.replica.commands(), self.now, |id| self.replica.issued_by(id, self.now));
        commands.sort_unstable_by_key(|&(id, ..)| (turns[&id.stream].place, id));
        let mut first_places = BTreeMap::new();
        let standing = commands.iter().filter(|(_, entry, _)| !entry.is_dead()).map(|&(id, ..)| id);
        let is_unordered = |id: &CommandId| {
            let turn = turns[&id.stream];
            *first_places.entry(id.issuer()).or_insert(turn.place) < turn.proved_from
        };
        standing.filter(is_unordered).collect()
    }

    /// Times are only bounds, and a restart loses them, so they decide only between issuers. Returns the same.
    pub(super) fn sort_newest_first(&self, commands: &mut [Listed]) -> BTreeSet<CommandId> {
        let unordered = self.sort_by_issuer(commands);
        commands.reverse();
        let (mut times, mut next_of_issuer) = (BTreeMap::new(), BTreeMap::new());
        for &(id, entry, _) in commands.iter() {
            let time = next_of_issuer.entry(id.issuer()).or_insert(entry.issued.time());
            *time = entry.issued.time().min(*time);
            times.insert(id, *time);
        }
        commands.sort_by_key(|(id, ..)| std::cmp::Reverse(times[id]));
        unordered
    }

    fn shows_old_route(&self, id: CommandId) -> bool {
        self.is_device && self.own.inbox.has(id) && self.own.holds_back_end(self.replica, self.me, id)
    }

    /// Its holder has been told of its cancellation, and is shown a rival. That holds even if the rival is then cancelled in its favour.
    fn is_withdrawn_here(&self, id: CommandId) -> bool {
        self.own.has_cancellation(id) && self.replica.routes().fate(id) == Fate::LostRivals
    }

    fn has_missed_last_route(&self, id: CommandId) -> bool {
        self.is_device
            && self.own.inbox.has(id)
            && !self.own.has_cancellation(id)
            && !self.own.has_replacement(self.replica, id)
            && self.replica.routes().has_run_out(id)
    }

    /// Whether lists have it as standing.
    pub(super) fn is_in_force(&self, id: CommandId) -> bool {
        (self.replica.routes().fate(id).is_in_force() && !self.is_withdrawn_here(id)) || self.shows_old_route(id)
    }

    pub(super) fn show_command(&self, (id, entry, body): Listed) -> Command {
        let command = Command { doubts: self.doubts_of_order(id, entry), ..self.describe(id, entry, body) };
        if self.shows_old_route(id) {
            return Command { state: CommandState::Standing, note: None, ..command };
        } else if self.is_withdrawn_here(id) {
            return Command { state: CommandState::Cancelled, ..command };
        } else if self.has_missed_last_route(id) {
            let note =
                "This route was changed, and the new one expired before it reached this radio. Ask your crew boss.";
            return Command { state: CommandState::Expired, note: Some(note.to_owned()), ..command };
        }
        if self.is_device && entry.standing().is_some_and(|body| body.action.audience().is_some()) {
            let note = match self.own.is_spared(id, entry) {
                _ if self.own.inbox.has(id) => None,
                _ if !self.replica.binds(id, entry, self.me) => Some("It is not for this radio."),
                true => {
                    Some("This radio is outside its area. It will show the order if it comes near, or loses its fix.")
                }
                false => None,
            };
            return Command { spared: note.is_some(), note: note.map(str::to_owned), ..command };
        }
        let Some((unmoved, to)) = self.unmoved(id, entry).zip(command.to.as_ref()) else { return command };
        let crew = self.name(self.replica.crew_of(self.me));
        let note = match unmoved {
            Unmoved::Overruled => format!("Another move holds, so do not go to {to}. This radio's crew is {crew}."),
            Unmoved::Undecided => format!(
                "This radio is still with {crew}, as it can't tell whether another move came later. Ask your crew boss before you go."
            ),
            Unmoved::NotForIt => {
                format!("It is not for this radio, so do not go to {to}. This radio's crew is {crew}.")
            }
        };
        Command { unmoved: Some(unmoved), note: Some(note), ..command }
    }

    /// Of a standing reassignment that names this device or a unit of its, and leads to a crew that it is not in.
    fn unmoved(&self, id: CommandId, entry: &Entry) -> Option<Unmoved> {
        let to = entry.standing().filter(|_| self.is_device)?.action.destination()?;
        let (replica, target) = (self.replica, entry.header.target);
        let crew = replica.crew_of(self.me);
        let is_named = replica.amendments.current_radio(target) == self.me || self.incident.tree.contains(target, crew);
        if to == crew {
            None
        } else if self.own.inbox.has(id) || replica.move_for(id, entry, self.me).is_some() {
            let is_over = self.own.is_done_with(replica, self.me, id, &replica.card_in_contest(self.me));
            Some(if is_over { Unmoved::Overruled } else { Unmoved::Undecided })
        } else {
            is_named.then_some(Unmoved::NotForIt)
        }
    }
}
