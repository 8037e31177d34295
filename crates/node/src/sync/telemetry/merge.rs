//! Joins deltas of devices' tracks and their events, and passes on and saves what was new.

use echelon_crdt::{EventId, IdSet, SECOND, Sample, Snapshot, Time, Track, TrackId};

use super::onward::Links;
use super::parked::News;
use crate::change::Change;
use crate::change::Forgotten;
use crate::disk::record::Fact;
use crate::disk::{Logged, Row};
use crate::peer::{Class, Key, Source};
use crate::replica::is_mayday;
use crate::sync::Replicating;
use crate::telemetry::{Received, Update, Worst};

/// Past this many gaps in a track's whole events, the oldest are no longer filled in.
const WHOLE_RUNS_MAX: usize = 64;
/// An older critical event is part of some outage's backlog, which must not hold up the picture or the next one.
const URGENT_FOR: Time = 15 * SECOND;

impl Replicating<'_> {
    pub(crate) fn merge_update(&mut self, update: Update, source: Source) {
        if update.id != self.own_track || source.is_none() {
            self.merge_news(update.id, News::Update(update), source);
        }
    }

    /// For the entries of one item, before they are merged.
    pub fn learn_peaks(&mut self, readings: &mut Received) {
        readings.peaks.drain(..).for_each(|(id, peaks)| self.state.telemetry.recent.peaks.learn(self.now, id, peaks));
        self.state.telemetry.recent.peaks.exact_leaps = std::mem::take(&mut readings.exact_leaps);
    }

    /// Takes whole events, numbered from `first`, that were counted as coarsened before.
    pub(in crate::sync) fn merge_backfill(&mut self, id: TrackId, first: u32, samples: Vec<Sample>, source: Source) {
        self.merge_news(id, News::Backfill { first, samples, came_at: self.now }, source);
    }

    /// Its start has been admitted.
    pub(super) fn join_news(&mut self, id: TrackId, news: News, source: Source) {
        match news {
            News::Update(update) => self.join_update(update, source),
            News::Backfill { first, samples, .. } => {
                let links = self.links_for_telemetry(id.device, source);
                self.merge_whole(id, (first..u32::MAX).zip(samples), u32::MAX, source, &links);
            }
        }
    }

    fn join_update(&mut self, Update { id, mut track, samples }: Update, source: Source) {
        if source.is_some() && !self.is_device {
            track.rank = self.replica.rank_by_age(id, &track, self.now);
        }
        let before = self.replica.tracks().get(&id).map(|known| known.snapshot.clone());
        let logged = before.as_ref().map_or(0, |before| before.telemetry);
        let folded = track.snapshot.telemetry - samples.len() as u32;
        let links = self.links_for_telemetry(id.device, source);
        let mut worst = Worst::new(track.worst.clone(), 0);
        if track.snapshot.telemetry > logged && (folded > logged || !self.is_last_stop(&links)) {
            let (unknown, catalogue) = (Track::default(), &self.incident.settings.catalogue);
            let known = self.replica.tracks().get(&id).unwrap_or(&unknown);
            worst = self.state.telemetry.recent.peaks.advance(self.now, id, known, &track, &samples, catalogue);
            track.worst = worst.values.clone();
            if self.is_last_stop(&links) {
                self.state.telemetry.recent.peaks.forget(id.device);
            }
        }
        if folded > logged {
            self.counters.telemetry_coarsened += u64::from(folded - logged);
            let mut from = before.clone().unwrap_or_default();
            // In an earlier start's tally, a critical event may have been counted ahead of telemetry that came before it.
            let mut starts = self.replica.tracks().range(TrackId::all_of(id.device));
            if starts.any(|(&other, start)| other != id && start.rank >= track.rank) {
                from.criticals = 0;
            }
            self.saver
                .log(self.now, Logged { is_exact: worst.is_exact_after(logged), ..Logged::coarse(id, &from, &track) });
        }
        // A sender that is behind on an earlier start has had a lost disk, or has heard from one that did.
        if before.as_ref().is_some_and(|before| before.standing() > track.snapshot.standing())
            && let Some(peer) = source.and_then(|id| self.peers.get_mut(&id))
            && let Some(exchange) =
                peer.exchange.as_mut().filter(|to| peer.is_upstream || to.interest.serves(id.device))
        {
            exchange.telemetry.mark(self.now, id);
        }
        if self.replica.join_track(id, &track) {
            self.changes.push_back(Change::Readings);
            self.watch_for_clash(id, track.snapshot.at.filter(|_| source.is_some()));
            // A device's own events are saved, with their track, before they get here.
            if source.is_some() || samples.is_empty() {
                self.saver.mark(self.now, Row::Track(id));
            }
            let now = self.now;
            self.each_sender(&links, |sender| sender.advance(now, id, logged, &track, &worst));
            if id.device == self.me && source.is_some() {
                if before.as_ref().is_none_or(|before| before.events() < track.snapshot.events()) {
                    self.changes.push_back(Change::DiskWasOld(Forgotten::Events));
                }
                if track.snapshot.at > Some(self.started_at) {
                    self.raise_clash(self.me);
                }
                self.replica.starts_heard.are_own_in_doubt = true;
                self.outrank_earlier_starts();
            }
        }
        self.merge_whole(id, (folded.saturating_add(1)..u32::MAX).zip(samples), logged, source, &links);
        before.inspect(|before| self.complete_guess(id, before, &track.snapshot));
    }

    /// If the later of two copies is a guess, the earlier may have values that it lacks. That is news to both sides.
    fn complete_guess(&mut self, id: TrackId, one: &Snapshot, other: &Snapshot) {
        if let Some(snapshot) = one.completed_by(other).or_else(|| other.completed_by(one)) {
            self.join_update(Update { id, track: Track { snapshot, ..Track::default() }, samples: Vec::new() }, None);
        }
    }

    /// Any other node may yet get an upstream that lacks these events.
    fn is_last_stop(&self, links: &Links) -> bool {
        self.is_acting_post() && links.is_empty()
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
        let is_last_stop = self.is_last_stop(links);
        for (number, sample) in samples {
            if !is_last_stop && self.state.telemetry.recent.insert(self.now, id, number, &sample) {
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

    /// Returns whether it is new, and has been kept. The caller passes it on.
    pub(in crate::sync) fn keep_critical(&mut self, id: EventId, sample: Sample, source: Source) -> bool {
        self.ask_name(id.device(), source);
        if let Some(exchange) = source.and_then(|id| self.peers.exchange_mut(id)) {
            exchange.outbox.withdraw_critical(id);
        }
        if !self.admit_start(id.track) {
            self.counters.criticals_deferred += 1;
            // If only a read has failed, our holdings make the sender bring it again at once.
            if !self.saver.is_failing && !self.replica.is_full_of_records(id.device()) {
                self.answer_source(source, Key::Holdings(id.track, true), true);
            }
            return false;
        }
        if self.replica.tracks().get(&id.track).is_some_and(|track| track.criticals.contains(id.number)) {
            return false;
        }
        self.state.telemetry.tries_to_count.extend(sample.stamp().token.map(|_| id.device()));
        if source.is_some() {
            // A running start knows all of its own events.
            if id.track == self.own_track {
                self.counters.items_unauthorised += 1;
                return false;
            }
            if self.replica.is_full_of_records(id.device()) {
                self.counters.records_over_limit += 1;
                return false;
            }
            if id.device() == self.me {
                self.changes.push_back(Change::DiskWasOld(Forgotten::Events));
            }
            self.weigh_ward(id.device());
            // If it can't be taken now, our holdings differ from the sender's until a resync brings it again.
            if !self.saver.keep_critical(self.now, id, sample) {
                self.counters.criticals_deferred += 1;
                return false;
            }
        }
        self.replica.holdings_mut(id.track).1.insert(id.number)
    }

    pub(crate) fn merge_critical(&mut self, id: EventId, sample: Sample, source: Source) {
        if !self.keep_critical(id, sample.clone(), source) {
            return;
        }
        // One that was cleared before it came is never raised here.
        if is_mayday(&sample) && !self.replica.maydays.open().contains_key(&id) {
            self.note_of(id.device(), || Fact::Mayday(id, sample.text().to_owned()));
        }
        self.clear_by_event(id, &sample, source);
        let is_old = sample.at.is_some_and(|at| self.now - at > URGENT_FOR);
        let class = if is_old || self.state.telemetry.floods.count(self.now, id.device(), &sample) {
            Class::Repair
        } else {
            Class::Urgent
        };
        if class == Class::Urgent {
            self.guard_critical(id, sample, source);
        }
        self.spread(
            source,
            |replica, side| side.keeps_events_of(replica, id.device()),
            |outbox| outbox.owe_events(class, id.track, &IdSet::of(id.number)),
        );
    }

    /// At every tick.
    pub(in crate::sync) fn review_criticals(&mut self) {
        self.count_later_tries();
        self.show_events_of_former_wards();
        self.state.telemetry.floods.drop_old(self.now);
        self.state.telemetry.recent.peaks.drop_old(self.now);
        for peer in self.peers.values_mut() {
            let unread = peer.exchange.as_mut().map_or(0, |exchange| exchange.outbox.retry_unread());
            if unread > 0 {
                self.counters.disk_errors += unread as u64;
                peer.wake();
            }
        }
    }
}
