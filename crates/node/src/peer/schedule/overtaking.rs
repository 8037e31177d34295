//! A link carries an issuer's commands in their order, so that each can enter an inbox as it comes. But no backlog holds up an evacuation.
//!
//! It goes first, and the radio alerts its holder while the entry waits for its turn. With a new one goes a gap for what it has passed,
//! which is all that most radios need. Those whom that gap may concern learn from headers, which go ahead of long bodies.

use std::collections::BTreeSet;

use echelon_crdt::{CommandId, Entry, Gap, IdSet, Join, SECOND, Time};
use echelon_incident::NodeId;

use crate::peer::{Class, Exchange, Key, Outbox, Part};
use crate::replica::Replica;
use crate::wire::Item;

/// What a body adds to its header, besides its text.
const BODY_BYTES: usize = 70;
/// Less crosses the usual link in about a second.
const PASSED_BYTES_MIN: usize = 2_000;
/// An evacuation waits behind no more than two frames.
const AHEAD_BYTES_MAX: usize = 540;
/// Roughly, a header or a gap, and a piece of a long command.
const HEADER_BYTES: usize = 24;
const PIECE_BYTES: usize = 200;
/// For this long an evacuation goes ahead of older ones, as do its receipts.
const NEW_FOR: Time = 10 * SECOND;
/// So many of its stream's last commands follow a new evacuation.
const JUST_BEFORE: u32 = 3;
/// A longer gap would make each copy of the evacuation slow.
const GAP_RUNS_MAX: usize = 24;

/// The commands whose headers have been queued on one link, and whose bodies wait there for those and for its evacuations.
pub type Overtaken = BTreeSet<CommandId>;

/// Each passes a backlog of those after it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    NewEvacuation,
    /// If a unit is only catching up, its radios lack these alone.
    JustBeforeNewEvacuation,
    Evacuation,
    /// Its evacuation may have gone ahead, and would enter the inbox as the backlog ends.
    CancelledEvacuation,
    Rest,
}

impl Rank {
    /// How many may be on their way at once. Six are all lost once in 1,400 times.
    fn copies_max(self) -> u8 {
        match self {
            Self::NewEvacuation => 6,
            Self::JustBeforeNewEvacuation => 2,
            _ => 1,
        }
    }
}

fn rank_and_bytes(replica: &Replica, now: Time, key: Key) -> (Rank, usize) {
    match key {
        Key::Command(id, part @ (Part::Body | Part::Cancel)) if let Some(entry) = replica.commands().get(&id) => {
            let mut next = replica.commands().range(id..=id.stream.command(id.number.saturating_add(JUST_BEFORE)));
            let rank = match part {
                Part::Cancel if entry.is_evacuation() => Rank::CancelledEvacuation,
                _ if is_new_evacuation(entry, now) => Rank::NewEvacuation,
                _ if next.any(|(_, it)| is_new_evacuation(it, now)) => Rank::JustBeforeNewEvacuation,
                _ if is_evacuation(entry) => Rank::Evacuation,
                _ => Rank::Rest,
            };
            (rank, HEADER_BYTES + BODY_BYTES + entry.standing().map_or(0, |body| body.text.len()))
        }
        Key::Remark(_) => (Rank::Rest, PIECE_BYTES),
        _ => (Rank::Rest, HEADER_BYTES),
    }
}

fn bodies(replica: &Replica, keys: impl Iterator<Item = Key>) -> impl Iterator<Item = (CommandId, &Entry)> {
    keys.filter_map(|key| match key {
        Key::Command(id, Part::Body) => Some((id, replica.commands().get(&id)?)),
        _ => None,
    })
}

fn queued_evacuations<'a>(replica: &'a Replica, outbox: &'a Outbox) -> impl Iterator<Item = (CommandId, &'a Entry)> {
    bodies(replica, outbox.pressing_orders()).filter(|(_, entry)| is_evacuation(entry))
}

fn is_evacuation(entry: &Entry) -> bool {
    entry.standing().is_some_and(|body| body.action.is_evacuation())
}

pub fn is_new_evacuation(entry: &Entry, now: Time) -> bool {
    entry.issued.earliest().is_some_and(|at| now - at < NEW_FOR) && is_evacuation(entry)
}

pub fn evacuating_issuers(replica: &Replica, outbox: &Outbox) -> BTreeSet<NodeId> {
    queued_evacuations(replica, outbox).map(|(id, _)| id.issuer()).collect()
}

impl Exchange {
    /// What is to go next, out of its turn. A new evacuation goes again until it is acknowledged.
    pub fn passing(&self, replica: &Replica, now: Time) -> Vec<(CommandId, Part)> {
        let (mut queued_bytes, mut passing) = ([0; Rank::Rest as usize + 1], Vec::new());
        for key in self.outbox.queued(Class::Orders).take_while(|_| self.on_net.is_none()) {
            let (rank, bytes) = rank_and_bytes(replica, now, key);
            queued_bytes[rank as usize] += bytes;
            if let Key::Command(id, part) = key
                && queued_bytes[rank as usize + 1..].iter().sum::<usize>() > AHEAD_BYTES_MAX
                && !self.outbox.is_in_pieces(key)
                && let copies = self.outbox.copies(Class::Orders, key)
                && copies < rank.copies_max()
            {
                passing.push((rank, copies, id, part));
            }
        }
        passing.sort_unstable();
        // Any other would make each try at the first longer.
        passing.iter().take_while(|it| it.0 == passing[0].0).map(|&(.., id, part)| (id, part)).collect()
    }

    /// The earlier commands of an evacuation's stream that have yet to cross, and have ended or don't bind all its targets.
    pub fn gap_passed_by(&self, replica: &Replica, evacuation: CommandId) -> Option<Item> {
        let (stream, target, mut gap) =
            (evacuation.stream, replica.commands()[&evacuation].header.target, Gap::default());
        for key in self.outbox.owed(Class::Orders) {
            // All need a stream's first header.
            if let Key::Command(id, _) = key
                && (stream.command(2)..evacuation).contains(&id)
                && let Some(entry) = replica.commands().get(&id)
            {
                if entry.cancel.is_some() {
                    gap.join(&Gap { numbers: IdSet::of(id.number), targets: IdSet::default() });
                } else if !replica.tree().contains(entry.header.target, target) {
                    gap.join(&Gap::of(id.number, entry.header.target));
                }
            }
        }
        let is_short = gap.numbers.runs().len() + gap.targets.runs().len() <= GAP_RUNS_MAX;
        (is_short && !gap.numbers.is_empty()).then_some(Item::Gap { stream, gap })
    }

    /// Before each frame of orders.
    pub fn send_headers_ahead(&mut self, replica: &Replica) {
        let evacuations = Vec::from_iter(queued_evacuations(replica, &self.outbox));
        if evacuations.is_empty() || self.interest.is_device() {
            // An evacuation that has passed them all still waits for their headers.
            let is_owed = |&id: &CommandId| self.outbox.is_queued(Class::Orders, Key::Command(id, Part::Header));
            if self.on_net.is_some() || !self.scheduler.overtaken.iter().any(is_owed) {
                self.scheduler.overtaken.clear();
            }
            return;
        }
        let can_be_passed = |(id, entry): &(CommandId, &Entry)| {
            let covers = |node| replica.tree().contains(entry.header.target, node);
            let mut later = evacuations.iter().filter(|(other, _)| other.issuer() == id.issuer() && other > id);
            !is_evacuation(entry)
                && !self.interest.tops().iter().copied().all(covers)
                && later.any(|(_, evacuation)| !covers(evacuation.header.target))
        };
        let passed = Vec::from_iter(bodies(replica, self.outbox.queued(Class::Orders)).filter(can_be_passed));
        let bodies = passed.iter().filter_map(|(_, entry)| entry.standing());
        if bodies.map(|body| BODY_BYTES + body.text.len()).sum::<usize>() < PASSED_BYTES_MIN {
            return;
        }
        let passed = Overtaken::from_iter(passed.into_iter().map(|(id, _)| id));
        for &id in passed.difference(&self.scheduler.overtaken) {
            self.outbox.mark(Class::Orders, Key::Command(id, Part::Header));
        }
        self.scheduler.overtaken = passed;
    }

    pub fn is_overtaken(&self, key: Key) -> bool {
        matches!(key, Key::Command(id, Part::Body) if self.scheduler.overtaken.contains(&id))
    }
}
