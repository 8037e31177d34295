//! How ended commands leave every node: their issuer signs a list of them, which stands in for them from then on.
//!
//! A command is swept an hour after it ends, and a cancelled one that has an expiry only an hour after that. A stream's
//! first command names the streams before it, so it stays while the order of two commands that do runs through it.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_crdt::{CommandId, Entry, IdSet, SECOND, StreamId, Sweep, Time};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::disk::Row;
use crate::peer::{Class, Key, Part, Source};
use crate::signing::Statement;
use crate::sync::Replicating;
use crate::sync::spread::Way;
use crate::wire::Item;

/// How long an ended command and its roll call can still be read. For a cancellation it counts from the last confirmation
/// that was awaited.
pub(in crate::sync) const KEPT_FOR: Time = 3_600 * SECOND;
/// The room for a sweep's numbers in its item.
const NUMBERS_BYTES_MAX: usize = Item::BYTES_MAX - 128;

/// The last sweep's numbers, with as many more as fit one item. Only a stream of an earlier release can be too long for all.
fn widened(last: &IdSet, over: &IdSet) -> Option<IdSet> {
    let all = IdSet::union([last, over]);
    if all.fitting(&mut { NUMBERS_BYTES_MAX }) == all {
        return Some(all);
    }
    let mut room = NUMBERS_BYTES_MAX;
    let fits = last.fitting(&mut room) == *last;
    let more = over.fitting(&mut room);
    (fits && !more.is_empty()).then(|| IdSet::union([last, &more]))
}

impl Replicating<'_> {
    fn sweepable(&self) -> BTreeMap<StreamId, IdSet> {
        // A command with an expiry stays until then, even if cancelled. So a device that finds one swept without
        // having seen it end knows what to show: if it had no expiry, it was cancelled.
        let ended_at = |id, entry: &Entry| {
            entry
                .expires_at()
                .or(self.replica.notes.settled_at.get(&id).copied())
                .max(self.state.orders.outstanding.last_at(id))
        };
        let is_long_over = |id, entry: &Entry| {
            ended_at(id, entry).is_some_and(|at| self.now - at > KEPT_FOR) && !self.replica.routes().must_keep(id)
        };
        self.state.orders.issuing(self.replica, self.me, self.incarnation).sweepable(is_long_over)
    }

    pub(in crate::sync) fn sweep_own_commands(&mut self) {
        self.review_outstanding();
        for (stream, over) in self.sweepable() {
            over.iter().for_each(|number| self.mark_arrears(stream.command(number)));
        }
        for (stream, over) in self.sweepable() {
            self.recall_sweep(stream);
            let last = self.replica.sweeps().get(&stream).map(|last| last.numbers.clone()).unwrap_or_default();
            let has_lapsed = |id| self.replica.commands().get(&id).is_some_and(|entry| entry.has_lapsed(id));
            let lapses = over.iter().filter(|&number| has_lapsed(stream.command(number))).map(Sweep::mark_of_lapse);
            let Some(numbers) = widened(&last, &IdSet::union([&over, &lapses.collect()])) else { continue };
            over.intersection(&numbers).iter().for_each(|number| self.count_unconfirmed(stream.command(number)));
            let signature = Statement::Sweep(stream, &numbers).sign(self.signing_key);
            self.merge_sweep(stream, Arc::new(Sweep { numbers, signature }), None);
        }
    }

    /// A body has come that is new here. If its command has ended, the units below need it only for the roll call.
    pub(in crate::sync) fn spread_ended(&mut self, id: CommandId, from: NodeId) {
        self.each_onward(Some(from), |replica, _, way, exchange| {
            let goes = way == Way::Down && exchange.interest.wants_ended_body(replica, id);
            if goes {
                exchange.queue_command_in(Class::Archive, id, Part::Body);
            }
            goes
        });
    }

    /// The sweep of a stream that has nothing left is kept on disk alone.
    pub(in crate::sync) fn recall_sweep(&mut self, stream: StreamId) {
        if self.replica.sweeps().contains_key(&stream) {
            return;
        }
        match self.saver.get::<(StreamId, Arc<Sweep>)>(&Row::Sweep(stream).key()) {
            Ok(saved) => saved.into_iter().for_each(|(_, sweep)| _ = self.replica.join_sweep(stream, sweep)),
            Err(_) => self.counters.disk_errors += 1,
        }
    }

    /// If the command is swept, says so to the neighbour that still speaks of it.
    pub(in crate::sync) fn refuses_as_swept(&mut self, id: CommandId, source: Source) -> bool {
        if !self.replica.commands().contains_key(&id) && !self.replica.receipts.contains_key(&id) {
            self.recall_sweep(id.stream);
        }
        let is_swept = self.replica.is_swept(id);
        if is_swept {
            self.answer_source(source, Key::Sweep(id.stream), true);
        }
        is_swept
    }

    /// The same for its receipts, answers and accounts. Those of a route are needed for as long as its evacuation goes on.
    pub(in crate::sync) fn refuses_receipts_as_swept(&mut self, id: CommandId, source: Source) -> bool {
        (self.replica.commands().contains_key(&id) || !self.replica.routes().goes_on(id))
            && self.refuses_as_swept(id, source)
    }

    /// At each compaction, for those that were kept past their routes' sweeps.
    pub(in crate::sync) fn drop_swept_receipts(&mut self) {
        let replica = &*self.replica;
        let is_bare = |id: &CommandId| !replica.commands().contains_key(id) && !replica.routes().goes_on(*id);
        for id in Vec::from_iter(replica.receipts.keys().copied().filter(is_bare)) {
            self.recall_sweep(id.stream);
            if self.replica.is_swept(id) {
                self.replica.receipts.remove(&id);
                self.saver.mark(self.now, Row::Receipts(id));
            }
        }
    }

    /// The signature has been checked.
    pub(in crate::sync) fn merge_sweep(&mut self, stream: StreamId, sweep: Arc<Sweep>, source: Source) {
        self.recall_sweep(stream);
        let rolls = self.replica.receipts.range(stream.commands()).filter(|(id, _)| sweep.numbers.contains(id.number));
        let targets = IdSet::union(rolls.flat_map(|(_, receipts)| receipts.rungs()).map(|(_, devices)| devices));
        let ended = self.replica.join_sweep(stream, sweep.clone());
        self.answer_source(source, Key::Sweep(stream), self.replica.sweeps()[&stream] != sweep);
        let Some(ended) = ended else { return };
        for &(id, _) in &ended {
            self.saver.mark(self.now, Row::Command(id));
            self.saver.mark(self.now, Row::Receipts(id));
            for exchange in self.peers.exchanges_mut() {
                exchange.outbox.forget_command(id);
            }
        }
        self.replica.gaps.forget(stream, &sweep.numbers);
        self.saver.mark(self.now, Row::Sweep(stream));
        self.changes.push_back(Change::Swept(sweep, ended));
        self.spread(
            source,
            |replica, side| {
                // Like a cancellation, it follows those who have left.
                side.holds_commands_of(replica.tree(), stream.issuer)
                    || side.is_under(replica.tree(), stream.issuer)
                    || side.members().meets(&targets)
                    || !side.share_of_departures(replica, &targets).is_empty()
            },
            |outbox| outbox.mark(Class::Roster, Key::Sweep(stream)),
        );
    }
}

#[cfg(test)]
mod tests {
    use echelon_incident::NodeId;
    use ed25519_dalek::Signature;

    use super::*;

    #[test]
    fn a_sweep_of_any_stream_keeps_all_of_the_last_and_fits_one_item() {
        let stream = StreamId { issuer: NodeId(u32::MAX), epoch: u32::MAX, incarnation: [1; 4] };
        for runs in [17_000, 170_000] {
            let last: IdSet = (1..1_000).map(|run| 4 * run).collect();
            let over: IdSet = (1..runs).map(|run| 4 * run + 2).collect();
            let numbers = widened(&last, &over).unwrap();
            assert!(last.minus(&numbers).is_empty() && numbers.len() > 16_000);
            assert!(numbers.minus(&last).minus(&over).is_empty());
            assert_eq!(widened(&numbers, &over.minus(&numbers)), None);
            let sweep = Arc::new(Sweep { numbers, signature: Signature::from_bytes(&[0; 64]) });
            assert!(postcard::to_stdvec(&Item::Sweep { stream, sweep }).unwrap().len() <= Item::BYTES_MAX);
        }
    }
}
