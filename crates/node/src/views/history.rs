//! Reads of the logs on disk: events, and a device's inbox. They show what is unsaved only while the disk fails.

use echelon_api::{
    CursorQuery, Doubt, Event, EventClass, Events, EventsQuery, Inbox, InboxEntry, PAGE_EVENTS_DEFAULT, PAGE_EVENTS_MAX,
};
use echelon_crdt::{Audience, IdSet, Incarnation, TrackId};
use echelon_incident::NodeId;

use super::View;
use super::alerts::place_and_alerts;
use super::given::Given;
use super::page::Page;
use crate::DiskError;
use crate::client::position;
use crate::client::show_area;
use crate::client::{Outcome, bad_request};
use crate::coding::{hex, parse_hex};
use crate::disk::{Counts, InboxLine, Logged, Table, Unread};
use crate::telemetry::badness;

const INBOX_PAGE_MAX: usize = 10_000;
/// A read that filters looks through no more entries than this, so that it can't hold up an order for long.
const LOOKED_AT_MAX: usize = 20_000;
const SCANNED_AT_ONCE: usize = 256;
/// How many entries of each table `after=recent` goes back. `after=recent:N` goes back N.
const RECENT: u64 = 100;

impl View<'_> {
    /// A cursor is the start that gave it, and a place in each of the tables that `places` picks. Also returns
    /// whether it was beyond what this disk shares with that start.
    fn parse_cursor<const N: usize>(
        &self,
        cursor: Option<&str>,
        places: impl Fn(Counts) -> [u64; N],
    ) -> Outcome<([u64; N], bool)> {
        let Some(cursor) = cursor else { return Ok(([0; N], false)) };
        let (inbox, criticals) = (self.saver.lines_shown(), self.saver.criticals_shown());
        let present = places(Counts { inbox, criticals, ..self.saver.meta.ledger.counts });
        if cursor == "now" {
            return Ok((present, false));
        }
        let given = cursor.strip_prefix("recent:").and_then(|count| count.parse().ok());
        if let Some(back) = given.or((cursor == "recent").then_some(RECENT)) {
            return Ok((present.map(|count| count.saturating_sub(back)), false));
        }
        let parsed = cursor.split_once('.').and_then(|(start, numbers)| {
            let numbers: Vec<u64> = numbers.split('.').map(|number| number.parse().ok()).collect::<Option<_>>()?;
            Some((parse_hex(start)?, <[u64; N]>::try_from(numbers).ok()?))
        });
        let unknown = || {
            bad_request(format!(
                "after={cursor:?} is not a cursor of this call; pass an earlier reply's `next`, `now` or `recent`"
            ))
        };
        let (start, numbers) = parsed.ok_or_else(unknown)?;
        let shared = places(self.saver.shared_with(start)?);
        let placed = std::array::from_fn(|index| numbers[index].min(shared[index]));
        Ok((placed, placed != numbers))
    }

    pub(super) fn inbox_entry(&self, line: InboxLine) -> InboxEntry {
        let (kind, to) = self.describe_action(&line.action);
        let (id, issuer) = (self.command_name(line.id), self.name(line.id.issuer()));
        let (entry_type, reason) = line.kind.shown();
        let (doubts, by) = (self.doubts_of_entry(&line), line.action.leader().map(|leader| self.name(leader)));
        let area = if let Some(Audience::Area(area)) = line.action.audience() { Some(show_area(area)) } else { None };
        let (zone, replaces) = (line.action.zone().map(position), self.names_replaced_by(line.id, &line.action));
        InboxEntry { entry_type, id, issuer, by, kind, text: line.text, to, area, zone, replaces, reason, doubts }
    }

    pub(super) fn inbox(&self, query: &CursorQuery) -> Outcome<Inbox> {
        self.require_device("has an inbox")?;
        let after = query.after.as_deref().map(|after| place_and_alerts(after).0);
        let ([first], rewound) = self.parse_cursor(after, |counts| [counts.inbox])?;
        let mut entries = self.page(INBOX_PAGE_MAX);
        let mut show = |line: InboxLine| {
            entries.push(self.inbox_entry(line));
            entries.has_room()
        };
        let (mut from, mut skipped) = (first, None);
        let next = loop {
            match self.saver.scan_inbox(from, &mut show) {
                Ok(next) => break next,
                Err(Unread(place, error)) => {
                    let Some(later) = self.saver.next_line_in_memory(place) else {
                        break Some(place).filter(|&it| it > first).ok_or(error)?;
                    };
                    (from, _) = (later, skipped.get_or_insert(Unread(place, error)));
                }
            }
        };
        // No other start may take it for a place among the entries that this one has shown unsaved.
        let ledger = &self.saver.meta.ledger;
        let start = if next > ledger.counts.inbox { self.incarnation } else { ledger.incarnation };
        let skipped = skipped.map(|Unread(place, DiskError(cause))| {
            let text = format!(
                "This radio's disk can't be read ({cause}), so entries of orders that ended over an hour ago are left out. \
                 To get them, check the disk and read again with after={}.",
                cursor(start, &[place])
            );
            Doubt::new("entries_unread", text)
        });
        Ok(Inbox {
            entries: entries.into_entries(),
            alerts: self.alerts(),
            next: cursor(start, &[next]) + &self.mark_of_alerts(),
            rewound,
            doubts: self.doubts_of_store().into_iter().chain(skipped).collect(),
        })
    }

    fn event(&self, class: EventClass, entry: Logged) -> Event {
        let bound = entry.is_bound().then(|| Doubt::new(Doubt::WORST_IS_BOUND, "The true worst may be milder."));
        let Logged { track, last, folded, sample, .. } = entry;
        let log = self.log_name(track, class);
        let note = sample.note.unwrap_or_default();
        let worst = folded.as_ref().map(|(_, worst)| self.readings(&badness(&self.incident.settings.catalogue, worst)));
        let first = folded.map(|(first, _)| first);
        Event {
            id: first.map_or_else(|| format!("{log}.{last}"), |first| format!("{log}.{first}-{last}")),
            origin: self.name(track.device),
            class,
            log,
            first: first.unwrap_or(last).into(),
            last: last.into(),
            whole: first.is_none(),
            age_ms: self.age_ms(sample.at),
            position: sample.point.map(position),
            readings: self.readings(&sample.readings),
            worst: worst.unwrap_or_default(),
            kind: note.kind,
            text: note.text,
            revoked: self.replica.is_revoked(track.device),
            doubts: Vec::from_iter(bound),
        }
    }

    /// Critical events come first, so that no backlog of telemetry hides one.
    pub(super) fn events(&self, query: &EventsQuery) -> Outcome<Events> {
        let limit = query.limit.unwrap_or(PAGE_EVENTS_DEFAULT);
        if !(1..=PAGE_EVENTS_MAX).contains(&limit) {
            return Err(bad_request(format!("limit is {limit}; give 1 to {PAGE_EVENTS_MAX}")));
        }
        let origin = query.origin.as_deref().map(|name| self.find_near(name)).transpose()?;
        if origin.is_some_and(|origin| !self.incident.tree.is_device(origin)) {
            return Err(bad_request("origin must name a device, not a unit"));
        }
        let (after, given) = Given::split_from(query.after.as_deref());
        let (after, mut tracks_from) = split_cursor(after);
        let ([mut critical, mut chunk], rewound) =
            self.parse_cursor(after, |counts| [counts.criticals, counts.chunks])?;
        let mut search = Search { view: self, origin, given, page: self.page(limit as usize), looked_at: 0 };
        let mut more = query.class != Some(EventClass::Telemetry) && search.add_criticals(&mut critical)?;
        if query.class != Some(EventClass::Critical) && !more {
            let first_chunk = self.saver.meta.ledger.first_chunk;
            if chunk < first_chunk && tracks_from.is_none() {
                (chunk, tracks_from) = (first_chunk, Some(*TrackId::all_of(NodeId::default()).start()));
            }
            tracks_from = tracks_from.map(|from| search.add_tracks(from)).transpose()?.flatten();
            more = tracks_from.is_some() || chunk < first_chunk || search.add_telemetry(&mut chunk)?;
        }
        let (critical, given) = search.name_unsaved(critical)?;
        // No other start may take it for a place among the events that this one has shown unsaved.
        let ledger = &self.saver.meta.ledger;
        let start = if critical > ledger.counts.criticals { self.incarnation } else { ledger.incarnation };
        let rest = tracks_from.map(|id| format!("-{}-{}", id.device.0, hex(id.incarnation))).unwrap_or_default();
        Ok(Events {
            events: search.page.into_entries(),
            next: cursor(start, &[critical, chunk]) + &rest + &given,
            more,
            rewound,
            partial: self.sight_of_events(),
            doubts: self.doubts_of_store(),
        })
    }
}

fn cursor(start: Incarnation, places: &[u64]) -> String {
    places.iter().fold(hex(start), |cursor, place| format!("{cursor}.{place}"))
}

/// A reader that has been overtaken by the cap on telemetry gets one range for each track, which may take many pages.
/// Meanwhile its cursor ends in the next of those tracks.
fn split_cursor(cursor: Option<&str>) -> (Option<&str>, Option<TrackId>) {
    let split = || {
        let (places, track) = cursor?.split_once('-')?;
        let (device, incarnation) = track.split_once('-')?;
        Some((places, TrackId { device: NodeId(device.parse().ok()?), incarnation: parse_hex(incarnation)? }))
    };
    split().map_or((cursor, None), |(places, track)| (Some(places), Some(track)))
}

/// Fills one page of events.
struct Search<'a> {
    view: &'a View<'a>,
    origin: Option<NodeId>,
    given: Given,
    page: Page<Event>,
    looked_at: usize,
}

impl Search<'_> {
    /// For telemetry.
    fn is_wanted(&self, id: TrackId) -> bool {
        self.is_asked_for(id) && !self.view.replica.has_only_witnessed(id.device)
    }

    fn is_asked_for(&self, id: TrackId) -> bool {
        self.view.incident.tree.is_device(id.device)
            && self.origin.is_none_or(|origin| origin == self.view.replica.amendments.current_radio(id.device))
    }

    /// A page ends before an event whose origin has no name yet, as a client is never given it again.
    fn is_held(&self, id: TrackId) -> bool {
        self.view.replica.awaits_name(id.device, self.view.now)
    }

    fn has_room(&self) -> bool {
        self.page.has_room() && self.looked_at < LOOKED_AT_MAX
    }

    /// Moves `place` on, and returns whether there are more.
    fn add_criticals(&mut self, place: &mut u64) -> Outcome<bool> {
        let (view, mut ids) = (self.view, Vec::new());
        while self.has_room() {
            // The disk can't be read from inside a scan.
            view.saver.scan_criticals(*place, |id| {
                ids.push(id);
                ids.len() < SCANNED_AT_ONCE
            })?;
            if ids.is_empty() {
                return Ok(false);
            }
            for id in ids.drain(..) {
                if self.is_held(id.track) {
                    return Ok(false);
                } else if !self.has_room() {
                    break;
                } else if self.given.has(id) {
                    // Its place speaks for it from here on.
                    self.given.remove(id);
                } else if self.is_asked_for(id.track)
                    && !view.replica.hides_place(id.device(), *place)
                    && let Some(sample) = view.saver.critical(id)?
                    && !view.saver.is_later_try(id, &sample)?
                {
                    self.page.push(view.event(EventClass::Critical, Logged::whole(id.track, id.number, sample)));
                }
                (*place, self.looked_at) = (*place + 1, self.looked_at + 1);
            }
        }
        Ok(*place < view.saver.criticals_shown())
    }

    /// The place and the suffix of the next cursor. It is a place beyond what is saved only if too many lie there to name.
    fn name_unsaved(&self, place: u64) -> Outcome<(u64, String)> {
        let (saver, mut given) = (self.view.saver, self.given.clone());
        let saved = saver.meta.ledger.counts.criticals;
        let mut unsaved = saved..place;
        if !unsaved.is_empty() {
            saver.scan_criticals(saved, |id| {
                given.insert(id);
                unsaved.next();
                !unsaved.is_empty()
            })?;
        }
        let named = given.suffix().map(|suffix| (place.min(saved), suffix));
        Ok(named.unwrap_or_else(|| (place, self.given.suffix().unwrap_or_default())))
    }

    /// One range for all of each track. Returns the first track that there was no room for.
    fn add_tracks(&mut self, from: TrackId) -> Outcome<Option<TrackId>> {
        let Some(origin) = self.origin else { return self.add_tracks_of(None, from) };
        let mut radios = self.view.replica.amendments.predecessors_of(&IdSet::of(origin.0));
        radios.insert(origin.0);
        for radio in radios.iter().map(NodeId).filter(|&radio| radio >= from.device) {
            if let Some(rest) = self.add_tracks_of(Some(radio), from.max(*TrackId::all_of(radio).start()))? {
                return Ok(Some(rest));
            }
        }
        Ok(None)
    }

    fn add_tracks_of(&mut self, radio: Option<NodeId>, from: TrackId) -> Outcome<Option<TrackId>> {
        let (view, mut rest) = (self.view, None);
        view.saver.scan_tracks(from, |id, mut track| {
            if radio.is_some_and(|radio| radio != id.device) {
                return false;
            }
            if !self.page.has_bytes() {
                rest = Some(id);
                return false;
            }
            // The track in memory has times that are known, if there is one.
            track.snapshot.forget_times();
            let all = Logged::all_of(id, view.replica.tracks().get(&id).unwrap_or(&track));
            all.into_iter().for_each(|all| self.page.push(view.event(EventClass::Telemetry, all)));
            true
        })?;
        Ok(rest)
    }

    /// Moves `chunk` on, and returns whether there are more.
    fn add_telemetry(&mut self, chunk: &mut u64) -> Outcome<bool> {
        let (view, mut stopped) = (self.view, false);
        let end = view.saver.meta.ledger.counts.chunks;
        *chunk = view.saver.scan(Table::History, *chunk, end, |(by, entries): (Incarnation, Vec<Logged>)| {
            self.looked_at += entries.len();
            stopped = entries.iter().any(|entry| self.is_held(entry.track));
            for mut entry in entries {
                if !stopped && self.is_wanted(entry.track) {
                    entry.sample.at = entry.sample.at.filter(|_| view.saver.is_this_start(by));
                    self.page.push(view.event(EventClass::Telemetry, entry));
                }
            }
            !stopped && self.has_room()
        })?;
        *chunk -= u64::from(stopped);
        Ok(!stopped && *chunk < end)
    }
}
