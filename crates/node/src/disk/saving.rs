//! One fsync: clients' writes, a device's new inbox entries, and whatever of the replica is due.
//!
//! A node's own writes take effect only once they are saved. Until then no neighbour or client knows of them, so a
//! refused write leaves no trace, and no receipt comes before its fsync.

use echelon_api::ApiError;
use echelon_crdt::{SECOND, Time};

use super::catalogue::put_catalogue;
use super::commands::write_command;
use super::{Saver, Shown, put_track};
use crate::change::Change;
use crate::change::Changes;
use crate::counters::Counters;
use crate::disk::{
    Batch, Effect, FORMAT_VERSION, Ledger, Logged, OwnWrites, Row, Table, put, put_clearing, put_receipts, write_mayday,
};
use crate::replica::repack::repack;
use crate::replica::{Replica, Resting};
use crate::telemetry::AllPeaks;
use crate::{Output, Write};
use echelon_crdt::Incarnation;
use echelon_incident::{Incident, NodeId};
use std::collections::VecDeque;

/// The clock is saved at least this often, so that a restart forgets little of how old its commands are.
const CLOCK_PERIOD: Time = 60 * SECOND;
const RETRY_AFTER: Time = SECOND;
const CHUNK_ENTRIES_MAX: usize = 256;
const CHUNK_TEXT_BYTES_MAX: usize = 16 << 10;
/// How many chunks a batch drops, unless it adds much itself. A device has one for each event.
const TRIMMED_CHUNKS: usize = 32;
/// Room in a batch for the meta record and the like.
const OTHER_WRITES: usize = 6;

/// A page of events takes a chunk whole, so a chunk ends early if it has much text.
fn chunks_of(history: &[Logged]) -> impl Iterator<Item = &[Logged]> {
    let (mut entries, mut text_bytes) = (0, 0);
    history.chunk_by(move |last, _| {
        entries += 1;
        text_bytes += last.sample.text().len();
        let goes_on = entries < CHUNK_ENTRIES_MAX && text_bytes < CHUNK_TEXT_BYTES_MAX;
        if !goes_on {
            (entries, text_bytes) = (0, 0);
        }
        goes_on
    })
}

/// The saver at work, with all that it may touch.
pub struct Saving<'a> {
    pub saver: &'a mut Saver,
    pub counters: &'a mut Counters,
    pub changes: &'a mut Changes,
    pub outputs: &'a mut VecDeque<Output>,
    pub replica: &'a Replica,
    pub peaks: &'a AllPeaks,
    pub incident: &'a Incident,
    pub me: NodeId,
    pub incarnation: Incarnation,
    pub now: Time,
}

impl Saver {
    pub fn is_due(&self, now: Time) -> bool {
        self.due().is_some_and(|due| due <= now)
    }

    /// Whether the next batch is the one that records this start.
    pub fn is_first(&self) -> bool {
        !self.is_this_start(self.meta.ledger.incarnation)
    }

    /// Where the next batch's own writes go. The unsaved critical events and inbox entries have their places already.
    pub fn next_ledger(&self) -> Ledger {
        let mut ledger = self.meta.ledger;
        ledger.counts.criticals += self.criticals.len() as u64;
        ledger.counts.inbox = self.lines_shown();
        ledger
    }
}

impl Saving<'_> {
    pub fn start_batch(&mut self, mut draft: OwnWrites) {
        let (is_due, is_first) = (self.saver.is_due(self.now), self.saver.is_first());
        // A request that changes nothing is answered after a batch, like any other.
        draft.needs_meta |= draft.writes.is_empty() && !draft.acknowledgments.is_empty();
        if draft.writes.is_empty() && !draft.needs_meta && !is_due {
            return;
        }
        let criticals = self.saver.criticals.len();
        // An event alone is written with as little else as can be: it is most of a device's flash wear.
        let cap = u64::from(self.incident.settings.telemetry_cap_kib) << 10;
        draft.needs_meta |= !self.saver.lines.is_empty();
        let is_full = is_due || is_first || criticals > 0 || draft.needs_meta || draft.ledger.history_bytes > cap;
        let mut batch = Batch { criticals, ..Batch::default() };
        if is_full {
            self.saver.due = self.now + CLOCK_PERIOD;
            self.saver.note_heard_capabilities(self.replica, self.me);
            (batch.rows, batch.history) = self.saver.take_unsaved(self.now, &draft.writes);
            repack(&mut batch.rows);
            batch.history.shrink_to_fit();
        }
        let mut told = self.write_lines(&mut batch);
        if is_full || !self.replica.is_of_device() {
            told.extend(self.write_record(&draft));
        }
        told.shrink_to_fit();
        // A large batch is a node's peak of memory, so its list is made once, with room for all of it.
        let mut writes = if is_full { self.write_replica(&mut batch, &mut draft, cap, told) } else { told };
        let OwnWrites { ledger, effects, acknowledgments, unsettled, .. } = &mut draft;
        if is_first {
            let Ledger { incarnation, counts, .. } = self.saver.meta.ledger;
            writes.push(put(Table::Format.key(&[]), &FORMAT_VERSION));
            writes.push(put(Table::Starts.key(&incarnation), &counts));
            ledger.incarnation = self.incarnation;
        }
        if is_full {
            let mut meta = self.saver.meta.clone();
            (meta.clock, meta.ledger) = (self.now, *ledger);
            meta.unsettled = *unsettled;
            writes.push(put(Table::Meta.key(&[]), &meta));
        }
        (batch.ledger, batch.effects, batch.acknowledgments) =
            (*ledger, std::mem::take(effects), std::mem::take(acknowledgments));
        // The draft's rows are newer than the replica's, so they go last.
        writes.append(&mut draft.writes);
        batch.is_vital = writes.iter().any(Write::is_vital);
        self.saver.out = Some(batch);
        self.outputs.push_back(Output::Persist(writes));
    }

    /// The replica's rows, and then `others`.
    fn write_replica(
        &mut self,
        batch: &mut Batch,
        draft: &mut OwnWrites,
        history_cap: u64,
        others: Vec<Write>,
    ) -> Vec<Write> {
        let saver = &mut self.saver;
        batch.replies = std::mem::take(&mut saver.replies);
        if !saver.has_held_back && std::mem::take(&mut saver.has_hole) {
            self.counters.history_trims += 1;
            batch.history.extend(self.replica.tracks().iter().filter_map(|(&id, track)| Logged::all_of(id, track)));
        }
        // Deleting takes room too, and what is left of a full disk is for the vital rows.
        let cap = if saver.has_held_back { u64::MAX } else { history_cap };
        let added =
            draft.ledger.counts.chunks - saver.meta.ledger.counts.chunks + chunks_of(&batch.history).count() as u64;
        let mut writes = self.trim_history(&mut draft.ledger, cap, added as usize);
        let events = batch.history.len().div_ceil(CHUNK_ENTRIES_MAX) + 2 * self.saver.criticals.len();
        writes.reserve_exact(batch.rows.len() + events + draft.writes.len() + others.len() + OTHER_WRITES);
        // Their own list is freed before the rows are made.
        let (first, count) = (writes.len(), others.len());
        writes.extend(others);
        writes.extend(batch.rows.iter().map(|&row| self.write_row(row)));
        let stand_ins = self.saver.stand_ins(&batch.rows, self.replica);
        for chunk in chunks_of(&batch.history).chain(chunks_of(&stand_ins)) {
            writes.push(draft.ledger.append_history(self.incarnation, chunk));
        }
        let mut ledger = self.saver.meta.ledger;
        for (id, sample) in self.saver.criticals.iter() {
            writes.extend(ledger.append_critical(self.incarnation, id, sample));
        }
        writes.append(&mut self.saver.sort_out_plain_events(&batch.rows, &self.replica.maydays));
        if draft.acknowledgments.is_empty() && !(self.saver.is_failing || self.saver.has_held_back) {
            writes.append(&mut self.move_to_attic(&batch.rows));
        }
        writes[first..].rotate_left(count);
        writes
    }

    fn write_row(&self, row: Row) -> Write {
        let (replica, key) = (&self.replica, row.key());
        let write = match row {
            Row::Amendment(id) => replica.amendments.record(id).map(|amendment| put(key, amendment)),
            Row::TreeChange(id) => replica.tree().record(id).map(|held| put(key, &(&held.change, &held.saved_by))),
            Row::Departure(id) => replica.tree().departure(id).map(|departure| put(key, departure)),
            Row::Card(id) => replica.cards().get(&id).map(|card| put(key, &(id, card))),
            Row::Command(id) => write_command(replica, id),
            Row::Summary(id) => replica.summaries.get(&id).map(|summary| put(key, &(id, &summary.totals))),
            Row::Track(id) => replica.tracks().get(&id).map(|track| put_track(id, track, &self.peaks.get(id, track))),
            Row::Resting(radio) => Some(Write::Put { key, value: replica.resting.pack(Resting::block_of(radio), &[]) }),
            Row::OldEnrolment(_) => None,
            Row::Past(device) => Some(super::attic::put_past(device, None)),
            Row::Mayday(id) => write_mayday(replica, id),
            Row::Clearing(id) => replica.maydays.unsaved().get(&id).map(|clearing| put_clearing(id, clearing)),
            Row::Catalogue => {
                self.saver.accepted.as_ref().map(|part| put_catalogue(&self.incident.settings.catalogue, part))
            }
            Row::HiddenPlaces => Some(put(key, &replica.notes.hidden_places)),
            Row::JustShutOut => Some(put(key, &replica.notes.just_shut_out)),
            Row::Bars => Some(replica.amendments.bars.to_saved()).filter(|it| !it.is_empty()).map(|it| put(key, &it)),
            Row::Silences => Some(put(key, &replica.silences)),
            Row::Retirement(id) => replica.notes.newest_at_retirement.get(&id).map(|newest| put(key, &(id, newest))),
            Row::Unconfirmed(id) => replica.notes.unconfirmed.get(&id).map(|count| put(key, &(id, count))),
            Row::PostStart(start) => {
                replica.notes.post_starts.iter().find(|it| it.0 == start).map(|(_, at)| put(key, at))
            }
            Row::HeardAt(id) => replica.notes.heard_at.get(&id).map(|address| put(key, &(id, address))),
            Row::Message(id, row) => super::messages::write_message(&replica.messages, id, row),
            Row::MaydaysAdopted => Some(put(key, &true)),
            Row::PredatesDepartures => replica.predates_departures.then(|| put(key, &true)),
            Row::Sweep(id) => replica.sweeps().get(&id).map(|sweep| put(key, &(id, sweep))),
            Row::Receipts(id) => replica.receipts.get(&id).map(|receipts| put_receipts(id, receipts)),
        };
        write.unwrap_or_else(|| Write::Delete { key: row.key() })
    }

    /// Drops the oldest history, somewhat past the cap so that it is not done at every batch. It goes by what the batch adds,
    /// so that a cap which has been lowered is reached over many batches, and makes none too large to save.
    fn trim_history(&mut self, ledger: &mut Ledger, cap: u64, added: usize) -> Vec<Write> {
        let mut writes = Vec::new();
        if ledger.history_bytes <= cap {
            return writes;
        }
        self.counters.history_trims += 1;
        let (target, saved) = (cap - cap / 8, self.saver.meta.ledger.counts.chunks);
        let from = Table::History.nth(ledger.first_chunk);
        let trimmed = Table::History.scan(&*self.saver.disk, &from, |(): (), bytes| {
            writes.push(Write::Delete { key: Table::History.nth(ledger.first_chunk) });
            ledger.first_chunk += 1;
            ledger.history_bytes = ledger.history_bytes.saturating_sub(bytes as u64);
            let enough = if writes.len() < TRIMMED_CHUNKS { target } else { cap };
            ledger.history_bytes > enough && ledger.first_chunk < saved && writes.len() < TRIMMED_CHUNKS + added
        });
        if ledger.history_bytes > cap && writes.len() >= TRIMMED_CHUNKS {
            self.saver.save_soon(self.now);
        }
        self.counters.disk_errors += u64::from(trimmed.is_err());
        writes
    }

    /// Returns the inbox entries that are now shown unsaved, and what the writes that are now saved are to do.
    pub fn finish_batch(&mut self, result: Result<(), ApiError>) -> Vec<Effect> {
        let mut effects = if result.is_err() || self.is_overtaken() { self.show_lines_of_batch() } else { Vec::new() };
        let mut batch = self.saver.out.take().expect("a batch is out");
        self.saver.recorder.iter_mut().for_each(|recorder| recorder.finish_batch(result.is_ok()));
        self.outputs.extend(batch.replies.drain(..).map(|held| held.release(self.now)));
        self.saver.is_failing = result.is_err();
        self.saver.has_refused_vital = result.is_err() && batch.is_vital;
        // What was left out of the entries that were shown from memory is drafted again.
        if self.saver.shows_lines_unsaved() {
            self.changes.push_back(Change::DiskRefused { has_criticals: false });
        }
        self.saver.cannot_save = result.is_err() && (self.saver.cannot_save || batch.is_vital);
        if let Err(refusal) = result {
            let has_criticals = self.saver.criticals.show_first(batch.criticals);
            self.changes.push_back(Change::DiskRefused { has_criticals });
            self.counters.disk_errors += 1;
            self.outputs
                .extend(batch.acknowledgments.into_iter().map(|(id, _)| Output::Reply(id, Err(refusal.clone()))));
            let saver = &mut self.saver;
            // A row that has changed since is yet to be tried.
            saver.refused.extend(batch.rows.difference(&saver.dirty).filter(|&&row| Shown::any_has(row)));
            saver.dirty.extend(batch.rows);
            saver.history.splice(..0, batch.history);
            saver.bound_history();
            (saver.due, saver.retry_at) = (self.now, self.now + RETRY_AFTER);
            return effects;
        }

        let (before, after) = (self.saver.meta.ledger.counts, batch.ledger.counts);
        let own =
            batch.effects.iter().filter_map(|effect| if let Effect::Inbox(line) = effect { Some(line) } else { None });
        let lines = (before.inbox..).zip(self.saver.lines.drain(..batch.lines).chain(own.cloned())).collect();
        self.saver.hold_lines(self.replica.commands(), lines);
        self.saver.lines.shrink_to_fit();
        let events = (after.criticals - before.criticals) + (after.chunks - before.chunks);
        self.changes.push_back(Change::Saved { inbox: after.inbox - before.inbox - batch.lines as u64, events });
        (self.saver.meta.ledger, self.saver.retry_at) = (batch.ledger, self.now);
        self.saver.refused.retain(|row| !batch.rows.contains(row));
        self.saver.criticals.drop_first(batch.criticals);
        self.outputs.extend(batch.acknowledgments.into_iter().map(|(id, reply)| Output::Reply(id, Ok(reply))));
        effects.append(&mut batch.effects);
        effects
    }
}
