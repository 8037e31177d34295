//! The list of open maydays, with those of a device's own that a unit has cleared.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use echelon_api::{Apart, ClearedMayday, Doubt, Mayday, Maydays, MaydaysQuery, Unplaced, alert_tag, former_point};
use echelon_crdt::{Area, Clearing, EventId, Fix, SECOND, Sample, Time, TrackId, fingerprint};
use echelon_incident::{NodeId, Tier};
use geo::{Distance, Haversine};

use super::View;
use crate::client::{Outcome, bad_request, digest, position};
use crate::disk::may_be_plain;
use crate::sync::{cleared_by_old_notices, is_reopened};

const LISTED_MAX: usize = 1_000;
/// What a mayday takes beside its text, once deflated.
const BYTES_ON_AIR: usize = 30;
const CLEARED_MAX: usize = 8;
/// How many of a radio's calls, on each side of one, are searched for a later one of its alert.
const NEIGHBOURS_MAX: usize = 24;
/// How many other calls a doubt names.
const RIVALS_MAX: usize = 8;
/// A handset at rest reports every 20 s, and a team-mate hears of that within 10 s more.
const CALLER_SILENT_AFTER: Time = 45 * SECOND;

/// A salvage of an earlier release's store can't always tell such a plain event from a mayday, and lists it. No other node can tell that
/// it has, so all doubt them. Only an earlier release's have no seal.
fn doubt_of_kind(event: &Sample) -> Option<Doubt> {
    let text = "An earlier release saved this, and its kind may not have meant a mayday there. Treat it as one until you have checked.";
    (may_be_plain(event) && event.stamp().seal.is_none()).then(|| Doubt::new("maybe_plain", text))
}

impl View<'_> {
    /// The node whose devices a query is about.
    fn mayday_scope(&self, name: Option<&str>) -> Outcome<NodeId> {
        let tree = &self.incident.tree;
        let widest = tree.ancestor(self.replica.unit_of(self.me), Tier::Strike).unwrap_or(self.me);
        match name {
            None => Ok(if self.is_device { widest } else { self.me }),
            Some(name) if self.replica.find(name) == Some(self.me) || name == self.name(self.me) => Ok(self.me),
            name => {
                let what = "only its descendants' and its own strike team's maydays";
                self.unit_in_view(name, what, |unit| tree.contains(widest, unit))
            }
        }
    }

    /// With `may_wait`, gives `None` while the list is the same as that of `query.after`.
    pub(super) fn maydays(&self, query: &MaydaysQuery, may_wait: bool) -> Outcome<Option<Maydays>> {
        let scope = self.mayday_scope(query.unit.as_deref())?;
        let (members, noticed) = (self.replica.placed_in(scope), cleared_by_old_notices(self.replica));
        let only = query.id.as_deref().map(|name| {
            self.parse_mayday_name(name).ok_or_else(|| bad_request(format!("id={name:?} is not the id of a mayday")))
        });
        let only = only.transpose()?;
        let is_cleared =
            only.map(|id| self.holds_clearing(id).map(|holds| holds || noticed.contains(&id))).transpose()?;
        let open = self.replica.maydays.open().iter().filter(|&(&id, _)| only.is_none_or(|only| only == id));
        // Its own card can overtake the addition of its crew, and any caller may then be a team-mate.
        let is_team_unknown = query.unit.is_none() && !self.incident.tree.is_placed(self.replica.unit_of(self.me));
        let may_have_stayed =
            |device| self.replica.may_have_stayed_in(device).any(|unit| self.incident.tree.contains(scope, unit));
        // A radio lists the maydays of those that it has replaced, wherever they were last.
        let is_inherited = |device| {
            self.replica.amendments.current_radio(device) == self.me
                && self.incident.tree.contains(scope, self.replica.crew_of(self.me))
        };
        // The caller's enrolment may have yet to come.
        let is_in_scope = |device| {
            let earlier = self.replica.dropped_crew(device).into_iter().chain(self.last_known_crew(device));
            let mut crews = earlier.chain([self.replica.crew_of(device)]);
            let heir = self.replica.amendments.current_radio(device);
            is_team_unknown
                || [device, heir].contains(&scope)
                || is_inherited(device)
                || crews.any(|crew| self.replica.may_have_caller(scope, device, crew))
                || may_have_stayed(device)
        };
        let open = open.filter(|(id, _)| is_in_scope(id.device()) && !noticed.contains(id));
        // Of the tries of one call, the first to come here is listed.
        let mut open = Vec::from_iter(open);
        let mut firsts = BTreeMap::new();
        for (id, call) in &open {
            let first = firsts.entry((id.device(), call.seal)).or_insert(call.order);
            *first = call.order.min(*first);
        }
        open.retain(|(id, call)| call.seal.is_none() || firsts[&(id.device(), call.seal)] == call.order);
        let (unnamed, open): (Vec<_>, Vec<_>) = open
            .into_iter()
            .map(|(&id, open)| (id, open.order))
            .partition(|(id, _)| self.replica.awaits_name(id.device(), self.now));
        let (stale, unheard) = self.staleness(scope);
        let is_in_doubt = |&(id, _): &(EventId, u64)| {
            let is_by_roster =
                id.device() == scope || self.incident.tree.contains(scope, self.replica.crew_of(id.device()));
            let may_be_here = |device| {
                self.replica.lost_move(device).is_some()
                    || self.last_known_crew(device).is_some()
                    || self.replica.may_have_caller(scope, device, self.replica.crew_of(device))
                    || may_have_stayed(device)
            };
            self.is_undecided(id) || (!is_by_roster && !is_inherited(id.device()) && may_be_here(id.device()))
        };
        let is_cut_short =
            |caller| self.replica.is_on_roster(caller) && self.replica.last_of_full_list(caller).is_some();
        let lacks_any = !unnamed.is_empty()
            || self.replicator.maydays.lacks_any_of(&members)
            || self.replica.maydays.callers().any(|caller| is_in_scope(caller) && is_cut_short(caller));
        let stale = stale || is_team_unknown || lacks_any || open.iter().any(is_in_doubt);
        let (partial, cleared) = (self.sight_of_maydays(scope), self.own_cleared_maydays());
        let is_any_undated = open.iter().any(|(id, _)| self.replica.maydays.open()[id].at.is_none());
        let shown = Vec::from_iter(open.iter().map(|&(id, _)| {
            let (device, is_dated) = (id.device(), self.replica.maydays.open()[&id].at.is_some());
            let point = (self.fix_of_caller(id).map(|fix| fix.point), self.is_radio_elsewhere(id));
            (
                id,
                is_dated,
                self.rank_of_start(id).filter(|_| is_any_undated),
                (self.maybe_cleared_by(id), self.is_undecided(id)),
                self.crew_of_caller(device),
                point,
                self.replica.is_on_roster(device),
            )
        }));
        let cleared_ids = Vec::from_iter(cleared.iter().map(|mayday| &mayday.id));
        let next = digest(fingerprint(&(
            shown,
            stale,
            &unheard,
            partial.as_ref().map(|it| it.fields()),
            cleared_ids,
            is_cleared,
        )));
        if may_wait && query.after.as_ref() == Some(&next) {
            return Ok(None);
        }
        let from = query.from.as_deref().map(|from| {
            self.parse_mayday_name(from)
                .ok_or_else(|| bad_request(format!("from={from:?} is not the `rest` of an earlier reply")))
        });
        let ahead = &open[from.transpose()?.map_or(0, |from| open.partition_point(|&(id, _)| id < from))..];
        let (mut listed, has_unread) = self.describe_maydays(ahead, query);
        // A later page passes over those that the disk fails to give, or it would never end. It is stale then.
        let passed = if query.from.is_some() { listed.keys().next_back().copied() } else { None };
        let rest = ahead.iter().find(|(id, _)| Some(*id) > passed && !listed.contains_key(id));
        let rest = rest.filter(|_| query.from.is_none() || passed.is_some()).map(|&(id, _)| self.mayday_name(id));
        let newest_first = self.newest_first(listed.keys().copied());
        let unordered = self.unordered_starts(&Vec::from_iter(open.iter().map(|&(id, _)| id)));
        for (id, mayday) in &mut listed {
            mayday.doubts.extend(unordered.get(&id.track).map(|rivals| self.doubt_of_order(rivals)));
        }
        let maydays = newest_first.iter().filter_map(|id| listed.remove(id)).collect();
        let (total, stale) = (open.len() as u64, stale || has_unread);
        Ok(Some(Maydays {
            unit: self.name(self.incident.tree.place(scope)),
            maydays,
            total,
            next,
            stale,
            unheard,
            cleared,
            is_cleared,
            partial,
            rest,
            doubts: self.doubts_of_store(),
        }))
    }

    fn holds_clearing(&self, id: EventId) -> Outcome<bool> {
        let maydays = &self.replica.maydays;
        let is_in_memory = maydays.is_cleared(id) == Some(true) || matches!(maydays.undecided.get(&id), Some(Some(_)));
        Ok(is_in_memory || self.saver.clearing(maydays, id)?.is_some())
    }

    /// `open` is in the order of the ids, and each comes with its order of arrival. The devices take turns to fill the first
    /// page, so that no flood hides another's, and each one's last is there however long the texts are, unless it goes by air. Later pages go by id,
    /// which no change between two reads can upset. Also returns whether the disk has failed to give any.
    fn describe_maydays(&self, open: &[(EventId, u64)], query: &MaydaysQuery) -> (BTreeMap<EventId, Mayday>, bool) {
        let (mut turns, is_first, mut air_bytes) = (Vec::new(), query.from.is_none(), query.air_bytes);
        for of_device in open.chunk_by(|one, other| one.0.device() == other.0.device()) {
            let mut of_device = of_device.to_vec();
            of_device.sort_unstable_by_key(|&(_, order)| Reverse(order));
            turns.extend(of_device.into_iter().enumerate());
        }
        match is_first {
            true => turns.sort_unstable_by_key(|&(turn, (_, order))| (turn, Reverse(order))),
            false => turns.sort_unstable_by_key(|&(_, (id, _))| id),
        }
        let (mut page, mut has_unread) = (self.page(LISTED_MAX), false);
        for (place, (turn, (id, _))) in turns.into_iter().enumerate() {
            if air_bytes == Some(0) || !(page.has_room() || (is_first && turn == 0 && place < LISTED_MAX)) {
                break;
            }
            // A failing disk is slow, so it is asked only once.
            let is_skipped = has_unread && self.replica.maydays.open()[&id].call.is_none();
            match (!is_skipped).then(|| self.describe_mayday(id)) {
                Some(Ok(mayday)) => {
                    air_bytes = air_bytes.map(|left| left.saturating_sub(BYTES_ON_AIR + mayday.text.len()));
                    page.push((id, mayday));
                }
                _ => has_unread = true,
            }
        }
        (page.into_entries().into_iter().collect(), has_unread)
    }

    /// `ids` are in order. One whose age is unknown keeps its place in the order of arrival, among those of other radios.
    fn newest_first(&self, ids: impl Iterator<Item = EventId>) -> Vec<EventId> {
        let (mut arrivals, mut dated) = (Vec::new(), Vec::<(Time, EventId)>::new());
        for id in ids {
            let open = &self.replica.maydays.open()[&id];
            arrivals.push((open.order, id, open.at.is_some()));
            // An age is only a bound, but the order within a track is certain.
            let earlier = dated.last().filter(|(_, last)| last.track == id.track).map(|&(at, _)| at);
            dated.extend(open.at.map(|at| (earlier.map_or(at, |earlier| earlier.max(at)), id)));
        }
        arrivals.sort_unstable();
        dated.sort_unstable();
        let pick = |(_, id, is_dated)| if is_dated { dated.pop().map_or(id, |(_, newest)| newest) } else { id };
        let mut list = Vec::from_iter(arrivals.into_iter().rev().map(pick));
        self.order_undated_by_start(&mut list);
        list
    }

    /// A radio's calls may arrive in any order. If one has no age, they share out their places by start and number.
    fn order_undated_by_start(&self, list: &mut [EventId]) {
        let mut places = BTreeMap::<NodeId, Vec<usize>>::new();
        list.iter().enumerate().for_each(|(place, id)| places.entry(id.device()).or_default().push(place));
        for places in places.into_values() {
            let mut calls = Vec::from_iter(places.iter().map(|&place| list[place]));
            if calls.iter().all(|id| self.replica.maydays.open()[id].at.is_some()) {
                continue;
            }
            // Starts that their ranks don't tell apart stay as they are.
            let is_ranked = calls.iter().all(|id| self.rank_of_start(*id).is_some());
            let firsts = BTreeMap::from_iter(calls.iter().enumerate().rev().map(|(place, id)| (id.track, place)));
            calls.sort_unstable_by_key(|&id| {
                (Reverse(self.rank_of_start(id).filter(|_| is_ranked)), firsts[&id.track], Reverse(id.number))
            });
            places.into_iter().zip(calls).for_each(|(place, id)| list[place] = id);
        }
    }

    fn rank_of_start(&self, id: EventId) -> Option<u32> {
        self.replica.rank_of_start(id.track)
    }

    /// For each start of a radio that has an undated call, one call of each other start that no rank puts before or after it.
    fn unordered_starts(&self, ids: &[EventId]) -> BTreeMap<TrackId, Vec<EventId>> {
        let mut unordered = BTreeMap::new();
        for calls in ids.chunk_by(|one, other| one.device() == other.device()) {
            if calls.iter().all(|id| self.replica.maydays.open()[id].at.is_some()) {
                continue;
            }
            let lasts =
                calls.chunk_by(|one, other| one.track == other.track).map(|of_start| of_start[of_start.len() - 1]);
            let lasts = Vec::from_iter(lasts.map(|id| (id, self.rank_of_start(id))));
            let is_ranked = lasts.iter().all(|(_, rank)| rank.is_some());
            for &(id, rank) in &lasts {
                let rivals = lasts.iter().filter(|&&(other, theirs)| other != id && (!is_ranked || theirs == rank));
                unordered.insert(id.track, Vec::from_iter(rivals.map(|&(other, _)| other).take(RIVALS_MAX)));
            }
        }
        unordered.retain(|_, rivals| !rivals.is_empty());
        unordered
    }

    fn doubt_of_order(&self, rivals: &[EventId]) -> Doubt {
        let text = "This radio has called from more than one start, and which call came last is not known here. Read them all.";
        Doubt::new("unordered", text).about(rivals.iter().map(|&id| self.mayday_name(id)))
    }

    fn maybe_cleared_by(&self, id: EventId) -> Option<NodeId> {
        self.replica.maydays.open()[&id].maybe_cleared_by.filter(|&issuer| !is_reopened(self.replica, id, issuer))
    }

    fn is_undecided(&self, id: EventId) -> bool {
        self.replica.maydays.undecided.contains_key(&id)
    }

    fn doubt_of_clearing(&self, id: EventId) -> Option<Doubt> {
        if self.is_undecided(id) {
            let text = "This may be an old call that has been cleared. Only this node's disk can tell, and it can't be read. \
                        Treat the call as open, and check on another node.";
            return Some(Doubt::new("clearing_unread", text));
        }
        let unit = self.name(self.maybe_cleared_by(id)?);
        let text = format!("{unit} cleared this before the upgrade, and may have reopened it. Check, then clear it.");
        Some(Doubt::new("maybe_cleared", text).about([unit]))
    }

    /// For a caller whose card has overtaken the addition of its crew, which may be in the same unit as this one.
    fn last_known_crew(&self, device: NodeId) -> Option<NodeId> {
        let tree = &self.incident.tree;
        if tree.is_placed(self.replica.crew_of(device)) || tree.is_retired(device) {
            return None;
        }
        let visits = self.replica.card(device).past.visits.0;
        visits.iter().map(|visit| visit.crew).chain(tree.parent(device)).find(|&crew| tree.is_placed(crew))
    }

    fn crew_of_caller(&self, device: NodeId) -> NodeId {
        self.replica.dropped_crew(device).unwrap_or(self.replica.crew_of(device))
    }

    /// A source that has given no point is looked for at its radio.
    pub(super) fn fix_of_caller(&self, id: EventId) -> Option<Fix> {
        Some(self.replica.location(self.replica.maydays.caller(id)).or_else(|| self.replica.location(id.device()))?.fix)
    }

    /// Whether the radio has gone on without the source that a mayday follows.
    fn is_radio_elsewhere(&self, id: EventId) -> bool {
        self.fix_of_caller(id).zip(self.replica.location(id.device())).is_some_and(|(caller, radio)| {
            radio.fix.at > caller.at.map(|at| at + CALLER_SILENT_AFTER)
                && Haversine.distance(caller.point.into(), radio.fix.point.into()) > Area::MARGIN_M
        })
    }

    fn doubt_of_radio(&self, id: EventId) -> Option<Doubt> {
        let text = "The caller has given no new position, and the radio's own GPS is now elsewhere. The caller may be here, or with the \
                    radio. Search both places.";
        self.is_radio_elsewhere(id).then(|| Doubt::new("maybe_with_radio", text))
    }

    /// A source's old point is better than a `fix` that another has given since the call.
    fn point_in_text(&self, id: EventId, event: &Sample, fix: Option<Fix>) -> Option<(Apart, Option<Time>)> {
        if event.source().is_none() {
            return self.parting(id, event.text());
        }
        let is_anothers = self.replica.location(self.replica.maydays.caller(id)).is_none() && fix?.at > event.at;
        Some((
            Apart { point: former_point(event.text()).filter(|_| is_anothers)?, is_current: false, has_left: true },
            None,
        ))
    }

    /// For a call of an earlier release: where its caller was, if the newest news of its alert is that the radio has left.
    fn parting(&self, id: EventId, text: &str) -> Option<(Apart, Option<Time>)> {
        let (tag, maydays) = (alert_tag(text)?, &self.replica.maydays);
        let is_own = |other: &&EventId| other.device() == id.device();
        let before = maydays.open().range(..id).rev().map(|(id, _)| id).take_while(is_own).take(NEIGHBOURS_MAX);
        let after = maydays.open().range(id..).map(|(id, _)| id).take_while(is_own).take(NEIGHBOURS_MAX);
        let mut near = Vec::from_iter(before.chain(after).copied());
        near.sort_unstable();
        let later = self.newest_first(near.into_iter()).into_iter().take_while(|&other| other != id);
        let events = later.filter_map(|other| Some(self.saver.mayday(maydays, other).ok()??.event));
        let of_alert = events.filter(|event| alert_tag(event.text()) == Some(tag));
        let mut words = of_alert.map(|event| (Apart::in_text(event.text()), event.at));
        let (apart, at) = words.find(|(apart, _)| apart.is_none_or(|apart| apart.has_left))?;
        Some((apart?, at))
    }

    fn describe_mayday(&self, id: EventId) -> Outcome<Mayday> {
        let (event, device) =
            (self.saver.mayday(&self.replica.maydays, id)?.map(|call| call.event).unwrap_or_default(), id.device());
        let fix = self.fix_of_caller(id);
        let unplaced = Unplaced::in_text(event.text()).filter(|_| event.point.is_none());
        let fix = fix.filter(|fix| {
            unplaced.is_none_or(|caller| caller.is_at(position(fix.point), self.age_ms(fix.at), self.age_ms(event.at)))
        });
        let apart = Apart::in_text(event.text()).filter(|_| event.point.is_none()).map(|apart| (apart, event.at));
        let (last_position, at) = match apart.or_else(|| self.point_in_text(id, &event, fix)) {
            Some((apart, at)) => (Some(apart.point), at.filter(|_| apart.is_current)),
            None => (fix.map(|fix| position(fix.point)), fix.and_then(|fix| fix.at)),
        };
        let elsewhere = fix.and_then(|fix| self.doubt_of_position(device, fix));
        let doubts = [self.doubt_of_clearing(id), doubt_of_kind(&event), elsewhere, self.doubt_of_radio(id)];
        Ok(Mayday {
            id: self.mayday_name(id),
            device: self.name(device),
            crew: self.name(self.crew_of_caller(device)),
            text: event.text().to_owned(),
            age_ms: self.age_ms(event.at),
            position: event.point.map(position),
            last_position,
            last_position_age_ms: self.age_ms(at),
            revoked: self.replica.is_revoked(device),
            doubts: doubts.into_iter().flatten().collect(),
        })
    }

    /// Those that this start has seen end come first.
    fn own_cleared_maydays(&self) -> Vec<ClearedMayday> {
        let ended = self.replicator.maydays.ended().map(|(at, id, clearing)| (Some(*at), *id, clearing.clone()));
        // One whose clearing was a thief's opens again, and may then be cleared a second time.
        let mut seen = std::collections::BTreeSet::new();
        let mut last = Vec::from_iter(ended.filter(|&(_, id, _)| seen.insert(id)));
        if self.is_device && last.len() < CLEARED_MAX {
            let maydays = &self.replica.maydays;
            let mut earlier = self.saver.cleared_of(maydays, self.me).unwrap_or_default();
            earlier.retain(|id| last.iter().all(|(_, seen, _)| seen != id));
            // A clearing is saved with no time, so the others go by when they were raised.
            earlier.sort_unstable_by_key(|id| Reverse((self.rank_of_start(*id), *id)));
            earlier.dedup();
            let read = |id| Some((None, id, self.saver.clearing(maydays, id).ok()??));
            last.extend(earlier.into_iter().take(CLEARED_MAX - last.len()).map_while(read));
        }
        let describe = |(at, id, clearing): (_, _, Clearing)| {
            let (unit, text) = clearing.by_unit().map(|(unit, text)| (unit, text.to_owned()))?;
            Some(ClearedMayday { id: self.mayday_name(id), by: self.name(unit), text, learned_ms: self.age_ms(at) })
        };
        last.retain(|(_, id, _)| !self.replica.maydays.open().contains_key(id));
        last.into_iter().filter_map(describe).collect()
    }
}
