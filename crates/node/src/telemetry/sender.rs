//! The sending end of a link's readings: which devices have news, and whose goes next.
//!
//! The rotation goes round in order of id, in which naming each is cheap, and takes those of whom the peer's picture is
//! stalest. Three kinds go ahead of it: those whose last entry was lost, those that another track of their device keeps
//! passing, and those just back from a silence.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use echelon_crdt::{IdSet, MILLISECOND, SECOND, Sample, Time, Track, TrackId};
use echelon_incident::NodeId;
use rustc_hash::FxHashMap;

use super::codec::{Base, Coder, RUN_EVENTS_MAX};
use super::cursor::Cursor;
use super::owed::Owed;
use super::summaries::SummarySender;
use super::watermark::WatermarkClaim;
use super::{ENTRIES_MAX, Recent, Worst};
use crate::coding::Writer;
use crate::period::{Period, Timer};
use crate::replica::{Replica, Watermark};

/// News that has waited this long shows a link without room for whole events.
const PATIENCE: Timer = Timer::new(2_000 * MILLISECOND, 8);
/// Such a link rounds positions if it carries this many devices. The exact ones are then on several disks below it.
const CROWD: usize = 500;
/// On a crowded net a turn takes no more whole events than this, about twice the bytes of a leap. The rest wait for spare air.
const RUN_EVENTS_ON_CROWDED_NET_MAX: u32 = 8;
/// A device is back if this long lies between two of its reports. Its news then goes first, and exact, for a while and
/// once more, as the first of it may be what was held up on the way.
const SILENCE: Timer = Timer::new(20 * SECOND, 10);
const HURRIED_FOR: Time = 3 * SECOND;
/// A link takes one track of a device at a time, so a busy start could keep another waiting for ever. It may get this
/// far ahead. Changing tracks costs a full entry each way, so they don't simply take turns.
const LEAD_MAX: Time = 10 * SECOND;
/// The rotation takes one track in this many, or enough to fill an item. Fewer would cost more to name than they gain.
const STALEST_OF: usize = 12;
const STALEST_MIN: usize = 96;
/// One item in this many is the rotation's, however many devices are back.
const ROTATION_FLOOR: u8 = 4;
/// A shorter item is mostly overhead, and yet would count as the readings' turn on the link.
const CROWDED_ITEM_BYTES_MIN: usize = 64;

/// A track with news. It repeats what the rotation needs of the cursor, as each item looks at all of them.
#[derive(Clone, Copy)]
struct News {
    since: Time,
    /// Whether no entry of its device is in flight.
    is_free: bool,
    shown_at: Option<Time>,
}

impl News {
    fn new(since: Time, id: TrackId, cursors: &Cursors) -> Self {
        let cursor = cursors.get(&id.device);
        let is_free = cursor.is_none_or(|cursor| cursor.flight.is_none());
        Self { since, is_free, shown_at: cursor.and_then(|cursor| cursor.shown_at(id)) }
    }
}

type Cursors = FxHashMap<NodeId, Box<Cursor>>;

#[derive(Default)]
pub struct Sender {
    cursors: Cursors,
    news: BTreeMap<TrackId, News>,
    retries: BTreeSet<TrackId>,
    /// The tracks that are back, by when their news came.
    hurried: BTreeSet<(Time, TrackId)>,
    items: u8,
    /// The link's.
    pub period: Period,
    rotated_to: Option<TrackId>,
    /// Whether the rotation last came to news that had waited past `PATIENCE`.
    is_behind: bool,
    owed: Owed,
    pub summaries: SummarySender,
    claim: WatermarkClaim,
    /// Whether it is given only the telemetry that a unit below `ic` needs.
    pub is_confined: bool,
    pub is_on_crowded_net: bool,
    /// Whether readings leave the link to the first probes of a comparison.
    pub is_paused: bool,
    pub sent_at: Time,
    /// On a link down, when to give the peer what it may have missed before it attached. `Time::MAX` once that is done.
    pub fill_in_at: Option<Time>,
}

impl Sender {
    pub fn mark(&mut self, now: Time, id: TrackId) {
        self.news_since(now, id);
    }

    /// Since when a track has had news, which is `now` if it had none.
    fn news_since(&mut self, now: Time, id: TrackId) -> Time {
        self.news.entry(id).or_insert_with(|| News::new(now, id, &self.cursors)).since
    }

    /// Call once a device's cursor has turned, or its entry has left or settled.
    fn follow_cursor(&mut self, device: NodeId) {
        for (&id, news) in self.news.range_mut(TrackId::all_of(device)) {
            *news = News::new(news.since, id, &self.cursors);
        }
    }

    /// A marked track goes ahead of the others, of which a link takes only one for each device in a round trip.
    pub fn put_first(&mut self, id: TrackId) {
        self.retries.extend(self.news.contains_key(&id).then_some(id));
    }

    /// `delta` takes the track on from event `from`.
    pub fn advance(&mut self, now: Time, id: TrackId, from: u32, delta: &Track, worst: &Worst) {
        let since = self.news_since(now, id);
        let Some(cursor) = self.cursors.get_mut(&id.device).filter(|cursor| cursor.incarnation == id.incarnation)
        else {
            return;
        };
        cursor.advance(from, delta, worst);
        let Some(at) = delta.snapshot.fix.and_then(|fix| fix.at) else { return };
        if cursor.located_at.replace(at).is_some_and(|before| at - before > SILENCE.at(self.period)) {
            cursor.hurried_until = Some(now + HURRIED_FOR);
        }
        if cursor.hurried_until.is_some() {
            cursor.hurried_until.take_if(|until| *until <= now);
            self.hurried.insert((since, id));
        }
    }

    /// Call after any `advance` for the same events.
    pub fn owe_whole(&mut self, id: TrackId, numbers: Range<u32>) {
        self.owed.add(id, numbers, self.is_pending(id));
    }

    pub fn is_pending(&self, id: TrackId) -> bool {
        self.news.contains_key(&id) || self.is_in_flight(id)
    }

    /// The last state of any of a device's tracks that the peer has acknowledged.
    pub(super) fn acknowledged(&self, device: NodeId) -> Option<&Base> {
        self.cursors.get(&device)?.base.as_ref()
    }

    pub fn is_in_flight(&self, id: TrackId) -> bool {
        self.cursors
            .get(&id.device)
            .is_some_and(|cursor| cursor.incarnation == id.incarnation && cursor.flight.is_some())
    }

    /// The tracks with news, of those devices that have more than `few` such.
    pub fn queued_starts(&self, few: usize) -> Vec<TrackId> {
        let ids: Vec<TrackId> = self.news.keys().copied().collect();
        ids.chunk_by(|one, other| one.device == other.device)
            .filter(|starts| starts.len() > few)
            .flatten()
            .copied()
            .collect()
    }

    /// Its state will go another way. Returns whether it had news.
    pub fn withdraw(&mut self, id: TrackId) -> bool {
        let Some(news) = self.news.remove(&id) else { return false };
        self.retries.remove(&id);
        self.hurried.remove(&(news.since, id));
        self.owed.pass(id, 0..0, u32::MAX);
        true
    }

    /// Returns whether the peer has reached a new watermark. `ours` is what this node has reached.
    pub fn raise_watermark(&mut self, now: Time, ours: impl Fn() -> Watermark) -> bool {
        if self.is_confined {
            self.claim = WatermarkClaim::default();
            return false;
        }
        let owes_from = |time| {
            let in_flight = self.cursors.values().filter(|cursor| cursor.flight.is_some()).map(|cursor| &cursor.since);
            self.news.values().map(|news| &news.since).chain(in_flight).any(|&since| since <= time)
        };
        self.claim.advance(now, self.period, owes_from, ours)
    }

    pub fn watermark(&self) -> Option<&Watermark> {
        self.claim.reached.as_ref()
    }

    /// The peer could not read an item. Each track and summary next goes from nothing, which needs no base.
    pub fn forget_bases(&mut self) {
        self.cursors.values_mut().for_each(|cursor| cursor.base = None);
        self.summaries.forget_bases();
    }

    /// If it has far more cursors than `served` calls for, drops the other devices' that are idle, and returns those devices.
    pub fn forget_all_but(&mut self, served: &IdSet) -> IdSet {
        if self.cursors.len() <= 2 * served.len() as usize + 16 {
            return IdSet::default();
        }
        let has_news = |device| self.news.range(TrackId::all_of(device)).next().is_some();
        let is_idle = |device, cursor: &Cursor| cursor.flight.is_none() && !has_news(device);
        let gone = self.cursors.extract_if(|&device, cursor| !served.contains(device.0) && is_idle(device, cursor));
        let gone = gone.map(|(device, _)| device.0).collect();
        self.cursors.shrink_to_fit();
        gone
    }

    /// Drops all that is owed. The cursors stay, as the receiver's do.
    pub fn clear(&mut self) {
        self.is_paused = false;
        *self = Self {
            cursors: std::mem::take(&mut self.cursors),
            summaries: std::mem::take(&mut self.summaries),
            ..Self::default()
        };
    }

    /// Whether it carries many devices, and can't keep up with them.
    pub fn is_crowded(&self) -> bool {
        self.news.len() >= CROWD || (self.is_behind && self.cursors.len() >= CROWD)
    }

    /// Whether many tracks have yet to cross for the first time.
    pub fn is_introducing(&self) -> bool {
        self.unintroduced().nth(STALEST_MIN).is_some()
    }

    /// The tracks that have yet to cross for the first time.
    pub fn unintroduced(&self) -> impl Iterator<Item = &TrackId> {
        let is_known =
            |id: &TrackId| self.cursors.get(&id.device).is_some_and(|cursor| cursor.incarnation == id.incarnation);
        self.news.keys().filter(move |id| !is_known(id))
    }

    /// Whether a device that is back from a silence has news that could go now.
    pub fn has_returns(&self) -> bool {
        self.hurried.iter().any(|(_, id)| self.is_free(id))
    }

    fn is_free(&self, id: &TrackId) -> bool {
        self.cursors.get(&id.device).is_none_or(|cursor| cursor.flight.is_none())
    }

    /// How many tracks could go now, counting no further than `enough`.
    pub fn ready(&self, enough: usize) -> usize {
        if self.is_paused {
            return 0;
        }
        self.news.values().filter(|news| news.is_free).take(enough).count() + self.summaries.due().count()
    }

    /// The stalest of the tracks that could go now, in order of id from where the rotation left off.
    fn rotation(&self) -> impl Iterator<Item = TrackId> {
        let resume = self.rotated_to.unwrap_or(*TrackId::all_of(NodeId::MIN).start());
        let dated = |(&id, news): (&TrackId, &News)| news.is_free.then_some((id, news.shown_at));
        let mut free = Vec::with_capacity(self.news.len());
        free.extend(self.news.range(resume..).chain(self.news.range(..resume)).filter_map(dated));
        let count = (free.len() / STALEST_OF).max(STALEST_MIN);
        let limit = (count < free.len())
            .then(|| *free.iter().map(|&(_, at)| at).collect::<Vec<_>>().select_nth_unstable(count).1);
        free.into_iter().filter(move |&(_, at)| limit.is_none_or(|limit| at <= limit)).map(|(id, _)| id)
    }

    /// The tracks to try, in order, each with whether it is the rotation's.
    fn turn(&self, count: usize) -> Vec<(TrackId, bool)> {
        let hurried = self.hurried.iter().map(|(_, id)| id).filter(|_| !self.items.is_multiple_of(ROTATION_FLOOR));
        let first = self.retries.iter().chain(hurried).filter(|id| self.is_free(id)).map(|&id| (id, false));
        first.chain(self.rotation().map(|id| (id, true))).take(count).collect()
    }

    /// An item of at most `room` bytes and the devices and units in it, or one entry of any size if `must`.
    pub fn encode(
        &mut self,
        replica: &Replica,
        recent: &Recent,
        is_unnamed: impl Fn(TrackId) -> bool,
        now: Time,
        room: usize,
        must: bool,
    ) -> Option<(Vec<u8>, Vec<NodeId>)> {
        if self.ready(1) == 0 || (room < CROWDED_ITEM_BYTES_MIN && !must && self.is_crowded()) {
            return None;
        }
        let mut coder = Coder::for_entries(Writer::default(), &replica.incident.settings.catalogue, now).ok()?;
        let (mut devices, mut longest_wait) = (Vec::new(), None);
        let is_crowded = self.is_crowded();
        for unit in self.summaries.due().take(ENTRIES_MAX).collect::<Vec<_>>() {
            let goes = |coder: &Coder<Writer>| coder.can_end_within(room) || (must && devices.is_empty());
            if self.summaries.write(&mut coder, unit, replica.summaries.get(&unit), goes) {
                devices.push(unit);
            }
        }
        for (id, is_in_rotation) in self.turn(ENTRIES_MAX.saturating_sub(devices.len())) {
            let Some(&News { since, is_free: true, .. }) = self.news.get(&id) else { continue };
            let Some(track) = replica.tracks().get(&id) else {
                // It has left memory, and a comparison brings it from the disk.
                self.withdraw(id);
                continue;
            };
            longest_wait = longest_wait.max(is_in_rotation.then_some(now - since));
            let is_behind = self.is_behind || is_crowded || longest_wait >= Some(PATIENCE.at(self.period));
            let cursor = self.cursors.entry(id.device).or_default();
            if cursor.turn_to(id, track, recent) {
                self.owed.pass(id, 0..0, u32::MAX);
            } else {
                let may_round = is_crowded && !self.hurried.contains(&(since, id));
                // One event costs little more than a leap over it, unless it has a first position.
                let most = match () {
                    () if is_behind => u32::from(!may_round || cursor.is_located()),
                    () if self.is_on_crowded_net => RUN_EVENTS_ON_CROWDED_NET_MAX,
                    () => RUN_EVENTS_MAX,
                };
                let run = cursor.whole_run(id, track, recent, most);
                let written = |run: &[Sample]| {
                    let mut coder = coder.clone();
                    let peaks = || recent.peaks.get(id, track);
                    let flight = cursor.write(&mut coder, id, track, run, may_round, peaks).ok()?;
                    if cursor.base.is_none() {
                        coder.is_unnamed(is_unnamed(id)).ok()?;
                    }
                    Some((coder, flight))
                };
                let fitting = written(&run).filter(|(coder, _)| coder.can_end_within(room));
                let Some((longer, flight)) = fitting.or_else(|| (must && devices.is_empty()).then(|| written(&[]))?)
                else {
                    self.follow_cursor(id.device);
                    break;
                };
                (coder, cursor.flight, cursor.since) = (longer, Some(Box::new(flight)), since);
                devices.push(id.device);
                let waiting = self.news.range(TrackId::all_of(id.device));
                self.retries.extend(waiting.filter(|(_, news)| since - news.since > LEAD_MAX).map(|(&id, _)| id));
            }
            self.news.remove(&id);
            self.follow_cursor(id.device);
            self.retries.remove(&id);
            self.hurried.remove(&(since, id));
            if is_in_rotation {
                self.rotated_to = Some(TrackId { device: NodeId(id.device.0 + 1), incarnation: [0; 4] });
            }
        }
        self.is_behind = longest_wait.map_or(self.is_behind, |wait| wait >= PATIENCE.at(self.period));
        coder.head(None).ok().filter(|_| !devices.is_empty())?;
        self.items = self.items.wrapping_add(1);
        Some((coder.channel.into_bytes(), devices))
    }

    pub fn settle(&mut self, now: Time, device: NodeId, delivered: bool) {
        let Some(cursor) = self.cursors.get_mut(&device) else { return self.summaries.settle(device, delivered) };
        let Some(flight) = cursor.flight.take() else { return };
        let id = TrackId { device, incarnation: cursor.incarnation };
        if delivered {
            let (is_rounded, whole) = (flight.is_rounded, cursor.land(*flight));
            // With no more news to go, the peer has the rest of the state from elsewhere.
            let end = if self.news.contains_key(&id) { whole.end } else { u32::MAX };
            self.owed.pass(id, whole, end);
            if is_rounded {
                self.mark(now, id);
            }
        } else {
            let later = self.news.insert(id, News { since: cursor.since, is_free: true, shown_at: None });
            if later.is_some_and(|later| self.hurried.remove(&(later.since, id))) || cursor.hurried_until.is_some() {
                self.hurried.insert((cursor.since, id));
            }
            self.retries.insert(id);
        }
        self.follow_cursor(device);
    }

    pub fn has_backfill(&self) -> bool {
        self.owed.has_backfill()
    }

    /// Takes some consecutive events to fill in, and the number of the first. Give back what is not sent.
    pub fn take_backfill(&mut self, recent: &Recent) -> Option<(TrackId, u32, Vec<Sample>)> {
        self.owed.take_backfill(recent)
    }

    pub fn give_back(&mut self, id: TrackId, numbers: Range<u32>) {
        self.owed.add(id, numbers, false);
    }
}
