//! A command goes only to those that it may bind. All others under its issuer get a gap in its place, and the gaps that
//! wait on a link join into one. So no count of commands for others delays an order there.
//!
//! An order to a list goes to all under its issuer. But a side that it does not name gets a gap first, and so never waits for it.
//!
//! No link carries a gap whose targets concern the other side, as that would spoil those joined to it. A side that asks
//! a third time for numbers that a gap has covered is sent the commands themselves.

use std::collections::BTreeSet;

use echelon_crdt::{CommandId, Gap, IdSet, Join, SECOND, StreamId, Time};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::peer::Exchange;
use crate::peer::{Class, Key, Part, Source};
use crate::period::Timer;
use crate::replica::{Interest, Replica, gap_of_list};
use crate::sync::Replicating;
use crate::sync::spread::{FRESH_FOR, Way, backs_up};
use crate::wire::Item;

/// A gap may come before the header that names its stream. So many of those are kept, besides one for each command.
const UNNAMED_STREAMS_MAX: usize = 256;
/// Longer than a side takes to ask again.
const TOLD_KEPT_FOR: Timer = Timer::new(10 * SECOND, 6);

impl Exchange {
    /// A gap whose targets concern the peer's side is of no use there, and would spoil all that it was joined with. So it
    /// is not sent. Returns whether this one is.
    pub(super) fn owe_gap(&mut self, replica: &Replica, class: Class, stream: StreamId, gap: &Gap) -> bool {
        let concerns = self.interest.concerns(replica);
        if gap.numbers.is_empty() || !gap.is_apart_from(&concerns) {
            return false;
        }
        let owed = self.gaps.owed.entry(stream).or_default();
        if !self.outbox.is_pending(Key::Gap(stream)) || !owed.is_apart_from(&concerns) {
            *owed = Gap::default();
        }
        if owed.join(gap) {
            // An acknowledgment of what it was before must not settle it.
            self.outbox.forget(Key::Gap(stream));
        }
        if !self.outbox.is_queued(class, Key::Gap(stream)) {
            self.outbox.mark(class, Key::Gap(stream));
        }
        true
    }

    /// For a command on its way down.
    pub(in crate::sync) fn queue_order(&mut self, replica: &Replica, id: CommandId, part: Part) {
        let entry = &replica.commands()[&id];
        // Crew-mates get it at one time, so that a net says it once.
        let of_team = || Interest::of_units(replica, self.interest.tops().to_vec()).concerns(replica);
        let gap = gap_of_list(id, entry).filter(|gap| part == Part::Body && gap.is_apart_from(&of_team()));
        // Someone who must leave may be about to come to that side.
        let can_wait =
            gap.is_some_and(|gap| self.owe_gap(replica, Class::Roster, id.stream, &gap)) && !entry.is_evacuation();
        self.queue_command_in(if can_wait { Class::Roster } else { Class::Orders }, id, part);
    }

    /// For numbers that the peer asks for, and that a gap covers. Returns those for which it has had two gaps already, and
    /// so can't use one.
    pub(super) fn note_asked_past_gap(&mut self, now: Time, stream: StreamId, numbers: &IdSet) -> IdSet {
        let ([once, twice], asked_at) = self.gaps.told.entry(stream).or_default();
        *asked_at = now;
        let in_vain = numbers.intersection(twice);
        if !self.outbox.is_pending(Key::Gap(stream)) {
            twice.join(&numbers.intersection(once));
            once.join(numbers);
        }
        in_vain
    }

    pub fn gap_item(&self, replica: &Replica, stream: StreamId) -> Option<Item> {
        Some(Item::Gap { stream, gap: self.gaps.owed.get(&stream)?.shortened(|| self.interest.concerns(replica)) })
    }
}

impl Replicating<'_> {
    /// For a command that is new here.
    pub(super) fn spread_as_gap(&mut self, id: CommandId, source: Source) {
        let entry = self.replica.commands()[&id].clone();
        let gap = Gap::of(id.number, entry.header.target);
        self.spread_gap(id.stream, &gap, source, |replica, side| !side.wants_header(replica, id, &entry));
    }

    pub(in crate::sync) fn merge_gap(&mut self, stream: StreamId, gap: Gap, from: NodeId) {
        let concerns = self.route.interest.concerns(self.replica);
        if self.replica.gaps.add(stream, gap.clone(), &concerns) {
            self.changes.push_back(Change::Gap);
            self.spread_gap(stream, &gap, Some(from), |_, _| true);
        }
        let log = self.replica.commands();
        if self.replica.gaps.streams().len() > log.len() + UNNAMED_STREAMS_MAX {
            let named = log.iter().flat_map(|(id, entry)| entry.header.after.iter().chain([id]));
            let named: BTreeSet<StreamId> = named.map(|id| id.stream).collect();
            self.replica.gaps.retain(|stream| named.contains(&stream));
        }
    }

    /// At every tick.
    pub(super) fn forget_told_gaps(&mut self) {
        for Exchange { gaps, outbox, .. } in self.peers.exchanges_mut() {
            gaps.owed.retain(|&stream, _| outbox.is_pending(Key::Gap(stream)));
            gaps.told.retain(|_, &mut (_, asked_at)| self.now - asked_at < TOLD_KEPT_FOR.at(self.replica.path_period));
        }
    }

    fn spread_gap(&mut self, stream: StreamId, gap: &Gap, source: Source, needs: impl Fn(&Replica, &Interest) -> bool) {
        if self.is_device {
            return;
        }
        let (me, now) = (self.me, self.now);
        self.each_onward(source, |replica, peer, way, exchange| {
            let tree = replica.tree();
            let goes = (way == Way::Down || (way == Way::Spare && backs_up(tree, me, peer, exchange, false)))
                && exchange.interest.is_under(tree, stream.issuer)
                && needs(replica, &exchange.interest);
            let Some(first) = gap.numbers.iter().next().filter(|_| goes) else { return false };
            // An order may have come another way, and be waiting there for this.
            let mut later = replica.commands().range(stream.command(first)..=stream.command(u32::MAX));
            let is_awaited = later.any(|(&id, entry)| exchange.interest.wants_part(replica, id, entry, Part::Body));
            let is_owed =
                exchange.owe_gap(replica, if is_awaited { Class::Orders } else { Class::Roster }, stream, gap);
            if is_owed {
                exchange.spare_until = (way == Way::Spare).then_some(now + FRESH_FOR.at(exchange.period));
            }
            is_owed
        });
    }

    /// For a side that is new below us. Gaps are neither saved nor compared.
    pub(in crate::sync) fn introduce_gaps(&mut self, peer: NodeId) {
        let replica = &self.replica;
        let Some(exchange) = self.peers.exchange_mut(peer) else { return };
        for issuer in exchange.interest.issuers_above(replica.tree()).iter().map(NodeId) {
            for stream in replica.streams_of(issuer) {
                let gap = exchange.interest.gap_in(replica, stream);
                exchange.owe_gap(replica, Class::Roster, stream, &gap);
            }
        }
    }
}
