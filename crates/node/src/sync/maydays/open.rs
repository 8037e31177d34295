//! Spreads maydays, to every unit above the device and throughout its strike team.
//!
//! They and their clearings are compared with the roster, so two nodes that are level have the same ones open and the same ones cleared.
//! Only this record opens a mayday. The critical event alone, as history brings it back, does not.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use echelon_crdt::{Caller, Clearing, EventId, IdSet, SECOND, Sample, Sighting, Time, TrackId, Witness};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::disk::Row;
use crate::disk::record::Fact;
use crate::peer::{Class, Cue, DEAD_AFTER, Key, Source};
use crate::period::{Period, Timer};
use crate::replica::Call;
use crate::signing::{Statement, seal_in};
use crate::sync::Replicating;
use crate::sync::spread::Way;
use crate::wire::{Background, Section};

/// How often a caller's position goes to the rest of its strike team, which gets none of its telemetry. It goes
/// even if it has not changed, so no comparison need cover it.
const FOLLOW_PERIOD: Timer = Timer::new(10 * SECOND, 3);
/// Among more callers than this, a source's position goes up only that often, so that the roster and readings keep their air.
const FEW_CALLERS: usize = 32;
/// How many of the maydays that follow one source have its position in their rows.
const ROWS_WITH_LOCATION_MAX: usize = 8;
/// How many open maydays a link takes that no comparison has asked for.
const UNASKED_MAX: usize = 16;
/// How often a node looks at the maydays that it holds for devices that have left.
const STRAYS_PERIOD: Time = 600 * SECOND;
/// A bound on one device's open maydays that wait for a failing disk.
const UNSAVED_OPEN_MAX: usize = 256;
const ENDED_MAX: usize = 8;

#[derive(Default)]
pub struct MaydayWatch {
    follow_at: Time,
    /// When callers that have moved may next be followed, and each caller's count of events when that was last done.
    moves_at: Time,
    followed: Vec<(NodeId, u64)>,
    strays_at: Time,
    /// When this unit last saved a move.
    pub(super) moved_at: Time,
    /// Whether this start has signed the clearings of release 0.2 that it had.
    has_signed: bool,
    /// The last of this device's own maydays that a clearing has closed, each with when.
    ended: VecDeque<(Time, EventId, Clearing)>,
    /// Open maydays that there was no room for. A later comparison brings them again.
    deferred: BTreeMap<TrackId, IdSet>,
}

impl MaydayWatch {
    pub fn note_move(&mut self, now: Time) {
        self.moved_at = now;
    }

    /// Newest first.
    pub fn ended(&self) -> impl Iterator<Item = &(Time, EventId, Clearing)> {
        self.ended.iter()
    }

    /// Whether any of these devices has an open mayday that this node knows of and does not hold.
    pub fn lacks_any_of(&self, devices: &IdSet) -> bool {
        self.deferred.keys().any(|track| devices.contains(track.device.0))
    }

    pub(super) fn note_ended(&mut self, now: Time, id: EventId, clearing: &Clearing) {
        self.ended.truncate(ENDED_MAX - 1);
        self.ended.push_front((now, id, clearing.clone()));
    }

    pub(super) fn no_longer_lacks(&mut self, id: EventId) {
        self.deferred.entry(id.track).and_modify(|numbers| numbers.remove(id.number));
        self.deferred.retain(|_, numbers| !numbers.is_empty());
    }
}

fn raised(id: EventId, event: &Sample) -> Statement<'static> {
    Statement::Raised(id, Sample { at: None, ..event.clone() })
}

impl Replicating<'_> {
    /// Whether a device hands over a mayday that is not its own.
    pub(super) fn is_from_bystander(&self, id: EventId, from: NodeId) -> bool {
        from != id.device() && self.incident.tree.is_device(from)
    }

    pub(super) fn is_witnessed(&mut self, statement: &Statement, witness: Option<&Witness>) -> bool {
        // A relay's claim that a mayday was raised outlasts its theft. No post knows of it, and a radio's copy may be the last.
        let outlasts = |by: &Witness| {
            matches!(statement, Statement::Raised(..)) && statement.is_by_thief(self.incident, by.unit, &by.signature)
        };
        let holds = witness.is_some_and(|by| statement.is_by(self.incident, by.unit, &by.signature) || outlasts(by));
        self.counters.signatures_refused += u64::from(witness.is_some() && !holds);
        holds
    }

    /// `None` except on a crew.
    pub(super) fn witness(&self, statement: &Statement) -> Option<Witness> {
        let is_crew = self.incident.tree.is_crew(self.me);
        is_crew.then(|| Witness { unit: self.me, signature: statement.sign(self.signing_key) })
    }

    pub(crate) fn witnessed(&self, id: EventId, call: Call) -> Call {
        Call { witness: self.witness(&raised(id, &call.event)).or(call.witness), ..call }
    }

    pub(crate) fn receive_mayday(
        &mut self,
        id: EventId,
        mut call: Call,
        mut location: Option<Sighting>,
        mut background: Background,
        from: NodeId,
    ) {
        if self.is_from_bystander(id, from) {
            if !self.is_witnessed(&raised(id, &call.event), call.witness.as_ref()) {
                return;
            }
            // No signature covers these.
            (call.event.at, location, background) = (None, None, Background::default());
        }
        // If neither memory nor the disk can say, it is listed, and the list is stale until the disk has answered.
        let verdict = self.weigh_clearing(id, &call.event).ok();
        let waiting = self.replica.maydays.undecided.get(&id).and_then(Option::as_ref);
        let is_cleared = verdict == Some(true)
            || waiting.is_some_and(|clearing| seal_in(id.device(), clearing) == call.event.stamp().seal);
        if is_cleared {
            self.answer_source(Some(from), Key::Clearing(id), true);
        } else if id.track == self.own_track && !self.replica.maydays.open().contains_key(&id) {
            // A running start knows all of its own, and this one would take the id of the next.
            return self.counters.items_unauthorised += u64::from(verdict.is_some());
        }
        self.ask_name(id.device(), Some(from));
        self.peers.exchange_mut(from).into_iter().for_each(|exchange| exchange.outbox.note_held_mayday(id));
        let event = call.event.clone();
        let has_spread = !is_cleared && self.raise_mayday(id, call, Some(from));
        if has_spread && verdict.is_none() {
            self.replica.maydays.undecided.insert(id, None);
        }
        if self.replica.maydays.note_rank(id, background.rank, Some(self.now)) && !has_spread {
            self.save_mayday_again(id);
        }
        let caller = Caller { device: id.device(), source: event.source() };
        let of_call =
            event.fix().filter(|_| caller.source.is_none()).and_then(|fix| self.replica.location_of_call(id, fix));
        of_call.into_iter().chain(location).for_each(|seen| _ = self.replica.maydays.locate(self.now, caller, seen));
        background.maybe_cleared_by.into_iter().for_each(|issuer| self.note_old_notice(id, issuer));
        if !self.is_from_above(Some(from)) || self.route.interest.keeps_events_of(self.replica, id.device()) {
            if has_spread {
                self.keep_critical(id, event, Some(from));
            } else {
                self.merge_critical(id, event, Some(from));
            }
        }
    }

    pub(crate) fn own_mayday_was_saved(&mut self, id: EventId, event: Sample) {
        // An earlier try of this call may have been cleared.
        if self.weigh_clearing(id, &event).unwrap_or(false) {
            self.saver.mark(self.now, Row::Mayday(id));
        } else {
            self.raise_mayday(id, Call { event: event.clone(), witness: None }, None);
        }
        self.keep_critical(id, event, None);
    }

    /// Returns whether it is new here, and so has been passed on.
    pub(in crate::sync) fn raise_mayday(&mut self, id: EventId, call: Call, source: Source) -> bool {
        if self.replica.maydays.open().contains_key(&id) {
            self.date_mayday(id, call.event.at, source);
            return false;
        }
        let (maydays, is_unsaved) = (&self.replica.maydays, source.is_some());
        if is_unsaved && self.saver.is_failing && maydays.open_of(id.device()).nth(UNSAVED_OPEN_MAX).is_some() {
            self.counters.criticals_deferred += 1;
            self.changes.push_back(Change::Maydays);
            self.state.maydays.deferred.entry(id.track).or_default().insert(id.number);
            return false;
        }
        let last_of_full_list = source.and_then(|_| self.replica.last_of_full_list(id.device()));
        if last_of_full_list.is_some_and(|last| !self.make_room_for(id, last)) {
            return false;
        }
        let call = self.witnessed(id, call);
        self.state.maydays.no_longer_lacks(id);
        let is_new = call.event.at.is_some_and(|at| at > self.started_at - DEAD_AFTER.at(self.replica.path_period));
        self.note_of(id.device(), || Fact::Mayday(id, call.event.text().to_owned()));
        self.replica.maydays.raise(id, call);
        if is_unsaved {
            self.save_mayday_row(Row::Mayday(id));
        }
        self.changes.push_back(Change::Maydays);
        // Those below a node that is fetching a flood back mostly have it, unless they are empty too. They lack what was raised
        // since about its start, as they had found no other way by then. A node whose list was full is fetching nothing back:
        // those below have at best the same list, without this one.
        let is_left_to_comparisons = !is_new
            && last_of_full_list.is_none()
            && !self.progress.readiness.can_answer(Section::Roster)
            && self.replica.maydays.is_in_flood(id, self.now);
        self.each_onward(source, |replica, _, way, to| {
            let may_have_it = is_left_to_comparisons && to.resync.is_peer_filled() != Some(false);
            let goes = way == Way::Up
                || (way == Way::Down && !may_have_it && to.interest.wants_maydays_of(replica, id.device()));
            if goes {
                to.outbox.owe_mayday(id);
            }
            goes
        });
        self.compare_with_other_parts(source);
        // Another's is taken into custody only if the sender asks, as one that a comparison finds is seldom urgent.
        if source.is_none() {
            self.guard(Key::Mayday(id), source);
        }
        true
    }

    /// A mayday or a clearing has come to a device. If it sends up to a part of the incident that is apart from the sender's, only it can tell that part.
    pub(super) fn compare_with_other_parts(&mut self, source: Source) {
        let Some(sender) = source.and_then(|id| self.peers.exchange_mut(id)).filter(|_| self.is_device) else { return };
        let root = sender.root();
        let upstreams = self.peers.values_mut().filter(|peer| peer.is_upstream).flat_map(|peer| &mut peer.exchange);
        upstreams.filter(|with| with.root() != root).for_each(|with| with.resync.note(self.now, Cue::SideChanged));
    }

    /// A full list keeps a device's lowest ids, so that all nodes come to the same one. The rest stay with the device, and come
    /// with a comparison once there is room.
    fn make_room_for(&mut self, id: EventId, last: EventId) -> bool {
        self.counters.records_over_limit += 1;
        let gives_way = id < last && id.device() != self.me;
        if gives_way {
            self.replica.maydays.undecided.remove(&last);
            self.unlist_mayday(last);
        }
        gives_way
    }

    pub(crate) fn save_mayday_row(&mut self, row: Row) {
        self.saver.mark(self.now, row);
        self.saver.save_soon(self.now);
    }

    /// More is known of an open one. If its event can't be read back, its row stays as it is.
    pub(in crate::sync) fn save_mayday_again(&mut self, id: EventId) {
        self.changes.push_back(Change::Maydays);
        if let Ok(Some(call)) = self.saver.mayday(&self.replica.maydays, id) {
            self.replica.maydays.recall(id, call);
            self.saver.mark(self.now, Row::Mayday(id));
        }
    }

    /// The strike team that a device joins, and the units above that, get its maydays without waiting for a comparison.
    pub(in crate::sync) fn send_maydays_after(&mut self, device: NodeId, from: NodeId) {
        let clearings = self.clearing_keys(device).unwrap_or_default();
        let open: Vec<EventId> = self.replica.maydays.open_of(device).collect();
        if clearings.is_empty() && open.is_empty() {
            return;
        }
        self.mark_old_notices();
        self.changes.push_back(Change::Maydays);
        self.each_onward(None, |replica, _, way, exchange| {
            let side = &exchange.interest;
            let goes = way == Way::Down
                && side.wants_maydays_of(replica, device)
                && !side.holds_commands_of(replica.tree(), from);
            clearings.iter().filter(|_| goes).for_each(|&key| exchange.outbox.mark(Class::Roster, key));
            for &id in open.iter().filter(|_| goes) {
                if exchange.interest.is_device() || !exchange.outbox.has_held_mayday(id) {
                    exchange.outbox.owe_mayday(id);
                }
            }
            goes
        });
    }

    pub(crate) fn merge_location(&mut self, caller: Caller, location: Sighting, source: Source) {
        let point = |sync: &Self| sync.replica.location(caller).map(|seen| seen.fix.point);
        let before = point(self);
        if !self.replica.maydays.locate(self.now, caller, location) {
            return;
        }
        self.changes.push_back(Change::Readings);
        if caller.source.is_none() || self.is_from_above(source) {
            self.spread_location(caller, source, &[Way::Up, Way::Down]);
        } else if (source.is_some() || point(self) != before) && self.replica.maydays.located_callers() <= FEW_CALLERS {
            self.spread_location(caller, source, &[Way::Up]);
        }
        if caller.source.is_some() && point(self) != before {
            let maydays = &self.replica.maydays;
            let following = maydays.open_of(caller.device).filter(|&id| maydays.caller(id) == caller);
            Vec::from_iter(following.take(ROWS_WITH_LOCATION_MAX))
                .into_iter()
                .for_each(|id| self.save_mayday_again(id));
        }
    }

    fn spread_location(&mut self, caller: Caller, source: Source, ways: &[Way]) {
        let device = caller.device;
        // The deputy learns where radios are from the divisions' telemetry, which has no source's position.
        let is_for_deputy = caller.source.is_some() && !self.is_device && !self.is_from_above(source);
        // It is news from above only to a side that has lost it.
        let is_for_own_side = caller.source.is_some() && source.is_some() && self.is_from_above(source);
        self.each_onward(source, |replica, peer, way, exchange| {
            let side = &exchange.interest;
            let goes = match way {
                _ if is_for_deputy && replica.tree().is_deputy(peer) => true,
                _ if !ways.contains(&way) => false,
                Way::Up if caller.source.is_some() => replica.speaks_for(device),
                Way::Up => !replica.is_of_device() && replica.is_located_beyond_tracks(device),
                Way::Down => {
                    side.wants_maydays_of(replica, device) && (is_for_own_side || !side.members().contains(device.0))
                }
                Way::Spare => false,
            };
            if goes {
                exchange.outbox.mark(Class::Roster, Key::MaydayFix(caller));
            }
            goes
        });
    }

    /// A side that has just attached may be on an old disk, and no track brings back the position of its callers' sources.
    pub(in crate::sync) fn return_locations_to(&mut self, peer: NodeId) {
        let (maydays, Some(exchange)) = (&self.replica.maydays, self.peers.exchange_mut(peer)) else { return };
        let devices = maydays.callers().filter(|device| exchange.interest.members().contains(device.0));
        let callers = devices.flat_map(|device| maydays.callers_on(device)).filter(|caller| caller.source.is_some());
        for caller in Vec::from_iter(callers.take(FEW_CALLERS)) {
            exchange.outbox.mark(Class::Roster, Key::MaydayFix(caller));
        }
    }

    /// The newest mayday of each of the last few callers on our side.
    pub(in crate::sync) fn introduce_maydays(&mut self, upstream: NodeId) {
        let (maydays, side) = (&self.replica.maydays, &self.route.interest);
        let newest = |device| maydays.newest_of(device);
        let ids = self.newest_maydays(maydays.callers().filter(|&device| side.serves(device)).filter_map(newest));
        if let Some(exchange) = self.peers.exchange_mut(upstream) {
            ids.into_iter().for_each(|id| exchange.outbox.owe_mayday(id));
        }
    }

    pub(super) fn newest_maydays(&self, open: impl Iterator<Item = EventId>) -> Vec<EventId> {
        let mut ids: Vec<EventId> = open.collect();
        ids.sort_unstable_by_key(|id| Reverse(self.replica.maydays.open()[id].order));
        ids.truncate(UNASKED_MAX);
        ids
    }

    /// A device's crew has changed. If that has brought its maydays into a comparison half way through, they are neither
    /// compared nor offered as strays, so the comparison starts again.
    pub(in crate::sync) fn compare_maydays_of(&mut self, device: NodeId) {
        if self.replica.maydays.has_any_of(device) && !self.is_stray(device) {
            let upstreams = self.peers.values_mut().filter(|peer| peer.is_upstream).flat_map(|peer| &mut peer.exchange);
            upstreams
                .filter(|with| !with.strays.has_offered_maydays)
                .for_each(|with| with.resync.note(self.now, Cue::SideGrew));
        }
    }

    pub(super) fn is_stray(&self, device: NodeId) -> bool {
        !self.route.interest.wants_maydays_of(self.replica, device)
    }

    fn stray_maydays(&self) -> Vec<EventId> {
        self.replica.maydays.open().keys().copied().filter(|id| self.is_stray(id.device())).collect()
    }

    /// No comparison covers the maydays and clearings of a device that has left, yet ours may be the only copies.
    pub(in crate::sync) fn offer_stray_maydays(&mut self, upstream: NodeId) {
        let devices = self.replica.maydays.cleared().keys().copied().filter(|&device| self.is_stray(device));
        let Some(exchange) = self.peers.get(&upstream).and_then(|peer| peer.exchange.as_ref()) else { return };
        let lacked = self.stray_maydays().into_iter().filter(|&id| !exchange.outbox.has_held_mayday(id));
        let mut keys: Vec<Key> = lacked.map(Key::Mayday).collect();
        devices.collect::<Vec<_>>().into_iter().for_each(|device| keys.extend(self.clearings_for(upstream, device)));
        keys.into_iter().for_each(|key| self.repair(upstream, key));
    }

    /// A unit keeps a stray until it is cleared, and offers it now and then to learn whether it has been. A device lets
    /// go of one that it has handed over.
    fn review_stray_maydays(&mut self) {
        let upstreams: Vec<NodeId> = self.peers.live_upstreams().map(|(id, _)| id).collect();
        let has_offered = self
            .peers
            .live_upstreams()
            .flat_map(|(_, peer)| &peer.exchange)
            .any(|with| with.strays.has_offered_maydays);
        for id in self.stray_maydays() {
            if !self.is_device {
                upstreams.iter().for_each(|&upstream| self.repair(upstream, Key::Mayday(id)));
            } else if has_offered
                && !self.is_in_doubt(id.device())
                && !self.is_being_moved(id.device())
                && !self.peers.is_pending(Key::Mayday(id))
            {
                self.replica.maydays.remove(id);
                self.saver.mark(self.now, Row::Mayday(id));
            }
        }
    }

    /// Across slow nets, the period for repeats would take most of a position's minute. So one that has changed goes as often as on links.
    fn follow_moving_callers(&mut self) {
        let (period, watch) = (FOLLOW_PERIOD.at(Period::NONE), &mut self.state.maydays);
        if self.is_device || self.now < watch.moves_at || FOLLOW_PERIOD.at(self.replica.path_period) == period {
            return;
        }
        let seen = |device: NodeId| Some((device, self.replica.location(device)?.events));
        let before = std::mem::replace(&mut watch.followed, self.replica.maydays.callers().filter_map(seen).collect());
        let moved = Vec::from_iter(watch.followed.iter().filter(|it| before.binary_search(it).is_err()).map(|it| it.0));
        watch.moves_at = if moved.is_empty() { self.now } else { self.now + period };
        moved.into_iter().for_each(|device| self.spread_location(device.into(), None, &[Way::Up, Way::Down]));
    }

    /// At every tick.
    pub(crate) fn review_maydays(&mut self) {
        self.review_clearings();
        self.add_heard_callers();
        self.follow_moving_callers();
        if self.now < self.state.maydays.follow_at {
            return;
        }
        self.state.maydays.follow_at = self.now + FOLLOW_PERIOD.at(self.replica.path_period);
        self.mark_old_notices();
        if self.saver.has_saved(Row::is_of_mayday) {
            self.replica.maydays.page_out();
        }
        self.ask_after_moving_callers();
        if self.is_device {
            self.ask_after_lost_moves();
        }
        for device in Vec::from_iter(self.replica.maydays.callers().filter(|&it| !self.is_device || it == self.me)) {
            let sources = self.replica.maydays.callers_on(device).filter(|caller| caller.source.is_some());
            for caller in Vec::from_iter(sources.chain((!self.is_device).then_some(device.into()))) {
                self.spread_location(caller, None, &[Way::Up, Way::Down]);
            }
        }
        let MaydayWatch { strays_at, has_signed, .. } = self.state.maydays;
        if self.progress.ready && (!has_signed || self.now >= strays_at) {
            self.state.maydays.has_signed = self.sign_old_clearings();
        }
        if self.progress.ready && self.now >= strays_at {
            self.state.maydays.strays_at = self.now + STRAYS_PERIOD;
            self.clear_by_notices();
            self.review_stray_maydays();
            let is_open = |id: EventId| self.replica.maydays.open().contains_key(&id);
            self.peers.exchanges_mut().for_each(|with| with.outbox.forget_held_maydays(is_open));
        }
    }
}
