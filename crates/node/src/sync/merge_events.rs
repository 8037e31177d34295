//! Joins deltas of devices' tracks and their events, and passes on and saves what was new.

use echelon_crdt::{IdSet, SECOND, Sample, Snapshot, Time, Track, TrackId};
use echelon_incident::NodeId;

use super::onward::Links;
use super::{Class, Source};
use crate::Node;
use crate::disk::{Counts, Logged, Row, Table};
use crate::telemetry::Update;

/// Past this many gaps in a track's whole events, the oldest are no longer filled in.
const WHOLE_RUNS_MAX: usize = 64;
/// An older critical event is part of some outage's backlog, which must not hold up the picture or the next mayday.
const URGENT_FOR: Time = 15 * SECOND;

impl Node {
    pub(crate) fn merge_update(&mut self, Update { id, track, samples }: Update, source: Source) {
        self.ask_name(id.device, source);
        if (id == self.own_track() && source.is_some()) || !self.admit_start(id, Some(&track)) {
            return;
        }
        let before = self.replica.tracks().get(&id).map(|known| known.snapshot.clone());
        let logged = before.as_ref().map_or(0, |before| before.telemetry);
        let folded = track.snapshot.telemetry - samples.len() as u32;
        if folded > logged {
            self.counters.telemetry_coarsened += u64::from(folded - logged);
            let mut from = before.clone().unwrap_or_default();
            // In an earlier start's tally, a critical event may have been counted ahead of telemetry that came before it.
            let mut starts = self.replica.tracks().range(TrackId::all_of(id.device));
            if starts.any(|(&other, start)| other != id && start.rank >= track.rank) {
                from.criticals = 0;
            }
            self.saver.log(self.now, Logged::coarse(id, &from, &track));
        }
        // A sender that is behind on an earlier start has had a lost disk, or has heard from one that did.
        let tally = |snapshot: &Snapshot| (snapshot.events(), snapshot.telemetry);
        if before.as_ref().is_some_and(|before| tally(before) > tally(&track.snapshot))
            && let Some(peer) = source.and_then(|id| self.peers.get_mut(&id))
            && let Some(exchange) =
                peer.exchange.as_mut().filter(|to| peer.is_upstream || to.interest.members().contains(id.device.0))
        {
            exchange.telemetry.mark(self.now, id);
        }
        let links = self.links_for_telemetry(id.device, source);
        if self.replica.join_track(id, &track) {
            self.revisions.readings += 1;
            // A device's own events are saved, with their track, before they get here.
            if source.is_some() || samples.is_empty() {
                self.saver.mark(self.now, Row::Track(id));
            }
            let now = self.now;
            self.each_sender(&links, |sender| sender.advance(now, id, logged, &track));
            if id.device == self.me && source.is_some() {
                if before.is_none_or(|before| before.events() < track.snapshot.events()) {
                    self.doubt_own_disk();
                }
                self.counters.identity_clashes += u64::from(track.snapshot.at > Some(self.started_at));
                self.outrank_earlier_starts();
            }
        }
        self.merge_whole(id, (folded.saturating_add(1)..u32::MAX).zip(samples), logged, source, &links);
    }

    /// Takes whole events, numbered from `first`, that were counted as coarsened before.
    pub(crate) fn merge_backfill(&mut self, id: TrackId, first: u32, samples: Vec<Sample>, source: Source) {
        self.ask_name(id.device, source);
        if self.admit_start(id, None) {
            let links = self.links_for_telemetry(id.device, source);
            self.merge_whole(id, (first..u32::MAX).zip(samples), u32::MAX, source, &links);
        }
    }

    /// Those up to `logged` were counted as coarsened before.
    fn merge_whole(
        &mut self,
        id: TrackId,
        samples: impl Iterator<Item = (u32, Sample)>,
        logged: u32,
        source: Source,
        links: &Links,
    ) {
        // Any other node may yet get an upstream that lacks them.
        let is_last_stop = self.me == NodeId::IC && links.is_empty();
        for (number, sample) in samples {
            if !is_last_stop && self.recent.insert(self.now, id, number, &sample) {
                self.each_sender(links, |sender| sender.owe_whole(id, number..number + 1));
            }
            let (whole, _) = self.replica.holdings_mut(id);
            if whole.insert(number) && source.is_some() {
                whole.fill_gaps_beyond(WHOLE_RUNS_MAX);
                let counters = &mut self.counters;
                *if number <= logged { &mut counters.telemetry_filled_in } else { &mut counters.telemetry_whole } += 1;
                self.saver.mark(self.now, Row::Track(id));
                self.saver.log(self.now, Logged::whole(id, number, sample));
            }
        }
    }

    pub(crate) fn merge_critical(&mut self, id: TrackId, number: u32, sample: Sample, source: Source) {
        self.ask_name(id.device, source);
        if !self.admit_start(id, None) {
            return;
        }
        let known = self.replica.tracks().get(&id);
        if known.is_some_and(|track| track.criticals.contains(number)) {
            return;
        }
        let class = if sample.at.is_some_and(|at| self.now - at > URGENT_FOR) { Class::Repair } else { Class::Urgent };
        if source.is_some() {
            if id.device == self.me {
                self.doubt_own_disk();
            }
            // If it can't be taken now, our holdings differ from the sender's until a resync brings it again.
            if !self.saver.keep_critical(self.now, id, number, sample) {
                self.counters.criticals_deferred += 1;
                return;
            }
        }
        self.replica.holdings_mut(id).1.insert(number);
        let numbers = IdSet::of(number);
        self.spread_events(id.device, source, |exchange| exchange.outbox.owe_criticals(class, id, &numbers));
    }

    /// What only a device itself may put right after a lost disk, once it has caught up.
    pub(crate) fn mend_own_tracks(&mut self) {
        self.count_lost_criticals();
        self.outrank_lost_starts();
    }

    /// Once in each start, as the last may have ended before it had counted them.
    pub(crate) fn recall_uncounted_criticals(&mut self) {
        let mut has_any = false;
        let read = self.saver.each_track(Some(self.me), |_, track| has_any |= track.uncounted_critical().is_some());
        self.counters.disk_errors += u64::from(read.is_err());
        if has_any {
            self.unfold_tracks(self.me);
        }
    }

    /// A critical event travels ahead of its track, so a lost disk can leave it uncounted.
    fn count_lost_criticals(&mut self) {
        let mend = |(&id, track): (&TrackId, &Track)| {
            let last = track.uncounted_critical()?;
            let (mut track, at) = (track.clone(), track.snapshot.at);
            track.snapshot.observe(&self.saver.critical(id, last).ok()??);
            // Telemetry that turns up later is dated by this time, and came before the critical event.
            (track.snapshot.criticals, track.snapshot.at) = (last, at);
            Some(Update { id, track, samples: Vec::new() })
        };
        let mended: Vec<Update> = self.replica.tracks().range(TrackId::all_of(self.me)).filter_map(mend).collect();
        mended.into_iter().for_each(|update| self.merge_update(update, None));
    }

    /// Two starts share a rank if the device lost its disk between them, and stopped again before a neighbour had told it
    /// so. The one on the present disk is the later, so it and those after it are raised above all that were lost.
    fn outrank_lost_starts(&mut self) {
        let starts: Vec<(TrackId, u32)> =
            self.replica.tracks_in_order(self.me).into_iter().map(|(id, track)| (id, track.rank)).collect();
        if starts.is_sorted_by(|earlier, later| earlier.1 < later.1) {
            return;
        }
        let ran_here =
            |id: TrackId| matches!(self.saver.get::<Counts>(&Table::Starts.key(&id.incarnation)), Ok(Some(_)));
        let (mut kept, lost): (Vec<_>, Vec<_>) =
            starts.into_iter().partition(|&(id, _)| id == self.own_track() || ran_here(id));
        let Some(fork) = kept.iter().position(|kept| lost.iter().any(|lost| lost.1 == kept.1)) else { return };
        let above = self.rank_of_this_start();
        for (step, (id, _)) in (0..).zip(kept.drain(fork..)) {
            self.raise_rank(id, above.saturating_add(step));
        }
        self.outrank_earlier_starts();
    }

    fn raise_rank(&mut self, id: TrackId, rank: u32) {
        self.merge_update(Update { id, track: Track { rank, ..Track::default() }, samples: Vec::new() }, None);
    }

    /// Keeps this start's track above every earlier one, also those that the disk has forgotten.
    fn outrank_earlier_starts(&mut self) {
        let id = self.own_track();
        let rank = self.rank_of_this_start();
        if self.replica.tracks().get(&id).is_some_and(|own| own.rank < rank) {
            self.raise_rank(id, rank);
        }
    }

    pub(crate) fn rank_of_this_start(&self) -> u32 {
        let earlier = self.replica.tracks().range(TrackId::all_of(self.me)).filter(|&(&id, _)| id != self.own_track());
        earlier.map(|(_, track)| track.rank).max().unwrap_or(0).saturating_add(1)
    }
}
