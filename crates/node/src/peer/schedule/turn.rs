//! When a link sends, and what leads the frame.

use std::sync::Arc;

use echelon_crdt::{LONG_AGO, MILLISECOND, SECOND, Time};
use echelon_link::{Ask, Grant};

use super::Sent;
use super::behind_cards::BehindCards;
use super::copies::is_question_or_answer;
use super::deadlines::{Deadlines, Due};
use super::overtaking::Overtaken;
use super::shares::Shares;
use super::{has_urgent_cards, is_for_roll_call};
use crate::peer::Exchange;
use crate::peer::{Class, Key, Part};

type Session = echelon_link::Session<Arc<Vec<Sent>>>;

/// A link is silent once acknowledgments are this overdue and nothing else comes either. It then sends only probes.
const SILENT_AFTER: Time = 1_500 * MILLISECOND;
/// How often a waiting order probes a silent link, and so how soon it crosses once the link is back.
const URGENT_PROBE_PERIOD: Time = 200 * MILLISECOND;
const PROBE_PERIOD: Time = 500 * MILLISECOND;
/// A link that passes only the odd packet is worth many tries, until it has passed none for this long.
const LOSSY_FOR: Time = 50 * SECOND;
const LOSSY_PROBE_PERIOD: Time = 40 * MILLISECOND;
/// Roster frames that someone waits for go again this often. A timeout can take seconds, as each later frame puts it off.
const REPEAT_PERIOD: Time = 400 * MILLISECOND;
/// While copies would take the air from a side that is catching up, each class sends a frame of them this often at most.
const SPARING_PERIOD: Time = SECOND;
const SPARED_ARCHIVE_PERIOD: Time = 4 * SECOND;
/// A link is as sparing while more critical events than this have yet to go at all.
const CRITICALS_BEHIND_MAX: usize = 16;
/// For this long a new order disregards the channel's caution. A backlog must not, or a queue would never drain.
const PRESSING_FOR: Time = SECOND;
/// For this long it is repeated back to back, however long the round trip.
const EAGER_FOR: Time = 300 * MILLISECOND;
/// An order that no one waits for goes again only when its acknowledgment is overdue, after this many times the usual spacing.
const UNHURRIED_SPACINGS: Time = 4;
/// For this long a backlog goes strictly in order.
const HEAD_FOR: Time = 700 * MILLISECOND;
/// On a link with a longer round trip, several frames are on their way at once.
const LONG_TRIP: Time = 600 * MILLISECOND;
/// The most frames of copies that go in the time of one, on such a link.
const HURRIED_FRAMES_MAX: usize = 6;
/// How long roster news going down waits for a frame to ride on, unless it would fill one.
const LAZY_FOR: Time = 2 * SECOND;
const FULL_FRAME_ITEMS: usize = 12;

type ByClass<T> = [T; Class::ALL.len()];

/// What a link is to this node.
#[derive(Clone, Copy)]
pub struct Role {
    pub is_upstream: bool,
    /// Whether it is the way up for either end, or may be about to say so.
    pub is_in_tree: bool,
    pub tells_presence: bool,
    pub is_alive: bool,
    /// How long it may go unconfirmed before it is probed, and how long between probes.
    pub vigilance: Option<(Time, Time)>,
    pub readings_period: Time,
    /// How many copies of something urgent may go in each round trip.
    pub copies: Time,
    /// Whether someone is likely to be waiting for one of the orders that it is owed.
    pub is_order_awaited: bool,
    /// Whether one of those is an evacuation.
    pub is_evacuating: bool,
    /// Whether it is owed a mayday that has just been called.
    pub has_new_mayday: bool,
}

/// What a link has sent lately.
pub struct Scheduler {
    /// When a frame last asked for a prompt acknowledgment.
    asked_at: Time,
    /// When the peer was last heard, as of the last turn.
    heard_at: Time,
    /// When a frame last carried each class.
    sent_at: ByClass<Time>,
    /// Since when roster news has waited for a frame to ride on.
    lazy_since: Option<Time>,
    /// Since when there have been orders to send that someone waits for.
    orders_since: Option<Time>,
    /// When the roster class goes next, or again, without waiting for a ride or a timeout.
    pub repeat_at: Option<Time>,
    /// While the peer needs the air to catch up, the highest class that sends few copies for its sake.
    pub yields_from: Option<Class>,
    /// Whether readings and the classes below them ride on no higher one's frames, and no range is filled in.
    pub spares_telemetry: bool,
    /// When a frame last said that maydays are held back.
    pub marked_at: Time,
    pub shares: Shares,
    pub deadlines: Deadlines,
    pub behind_cards: BehindCards,
    pub overtaken: Overtaken,
}

impl Default for Scheduler {
    fn default() -> Self {
        Self {
            behind_cards: BehindCards::default(),
            overtaken: Overtaken::new(),
            asked_at: LONG_AGO,
            marked_at: LONG_AGO,
            heard_at: LONG_AGO,
            sent_at: [LONG_AGO; _],
            lazy_since: None,
            orders_since: None,
            repeat_at: None,
            yields_from: None,
            spares_telemetry: false,
            shares: Shares::default(),
            deadlines: Deadlines::default(),
        }
    }
}

impl Scheduler {
    pub fn is_at_head(&self, now: Time) -> bool {
        self.orders_since.is_some_and(|since| now - since < HEAD_FOR)
    }

    pub fn sent(&mut self, now: Time, ask: Ask, carried: ByClass<bool>) {
        if ask >= Ask::Soon {
            self.asked_at = now;
        }
        self.sent_at.iter_mut().zip(carried).filter(|(_, carried)| *carried).for_each(|(at, _)| *at = now);
    }
}

#[derive(Default)]
pub enum Carries {
    #[default]
    Nothing,
    /// What is worth trying on a silent link.
    Probe,
    /// What has a deadline, on a lossy link.
    Deadlines,
    /// With the class that leads, if any is due.
    Records(Option<Class>),
    /// These keys, as far as they fit. This and the rest are for nets, where nothing goes again until it is known to be lost.
    Keys(Vec<(Class, Key)>),
    /// Orders, maydays, receipts and critical events.
    Urgent,
    /// Every class, as a turn is too dear to leave half empty.
    All(Option<Class>),
}

/// A frame that is to go now. By default it is a bare acknowledgment.
#[derive(Default)]
pub struct Turn {
    pub carries: Carries,
    /// Whether the leading class may send again what is still on its way.
    pub may_repeat: bool,
    /// Whether copies would take the air from a side that is catching up.
    pub is_sparing: bool,
    /// Whether critical events may, as riders.
    pub repeats_criticals: bool,
    /// Whether the roster class was due at once, rather than riding along.
    pub is_bulk: bool,
    /// Whether most frames are being lost.
    pub is_lossy: bool,
    pub has_presence: bool,
    pub is_probe: bool,
    /// Whether it is worth sending with nothing in it.
    pub goes_empty: bool,
    /// The room for items, if a net's turn has fixed it.
    pub fill_bytes: Option<usize>,
}

impl Turn {
    /// If no frame is to go now, the error says when to look again.
    pub fn take(
        now: Time,
        role: Role,
        exchange: &mut Exchange,
        session: &Session,
        grant: Grant,
    ) -> Result<Self, Option<Time>> {
        let has_orders = exchange.outbox.has_any(Class::Orders, |_| true);
        let scheduler = &mut exchange.scheduler;
        let lasts = |since: &Time| has_orders && (role.is_order_awaited || now - since < PRESSING_FOR);
        scheduler.orders_since = scheduler.orders_since.filter(lasts).or(role.is_order_awaited.then_some(now));
        let silence = now - session.heard_at();
        let is_silent = session.overdue(now) > SILENT_AFTER && silence > SILENT_AFTER;
        let is_lossy = session.estimate().is_lossy() && silence < LOSSY_FOR;
        // To a link that comes back, its backlog is new. A poor link is often silent for that long.
        let heard_before = std::mem::replace(&mut scheduler.heard_at, session.heard_at());
        if session.heard_at() - heard_before > 4 * SILENT_AFTER && has_orders && !session.estimate().is_poor() {
            scheduler.orders_since = Some(now);
        }
        let is_pressing = scheduler.orders_since.is_some_and(|since| now - since < PRESSING_FOR);
        let free_at = if is_pressing { grant.urgent_free_at } else { grant.free_at };
        let ack_at = session.ack_due().map_or(Time::MAX, |due| due.max(grant.ack_free_at));
        if free_at > now && ack_at <= now {
            return Ok(Self {
                goes_empty: true,
                has_presence: role.tells_presence && session.estimate().is_poor(),
                ..Self::default()
            });
        }

        let is_silent = is_silent && !(is_lossy && role.is_in_tree);
        let is_catching_up = !is_lossy && exchange.is_catching_up(role.is_upstream);
        exchange.scheduler.spares_telemetry = is_catching_up && !exchange.telemetry.is_crowded();
        let fresh = exchange.fresh_work(now, role);
        // Until a trip has been timed, it may be as long as the session is old.
        let trip = session.estimate().round_trip().unwrap_or(now - session.confirmed_at());
        let spacing = if is_lossy { 0 } else { trip / role.copies };
        let repeats = exchange.repeats(now, spacing, is_lossy, &fresh);
        let repeats =
            if trip >= LONG_TRIP && !is_lossy { exchange.hurry(now, spacing, &fresh, repeats) } else { repeats };
        let not_before = exchange.scheduler.sent_at.map(|at| at + grant.copy_gap);
        let repeats: ByClass<_> = std::array::from_fn(|class| repeats[class].map(|at| at.max(not_before[class])));
        let has_first_copies = fresh[..=Class::Repair as usize].iter().flatten().any(|&at| at <= now);
        // On a long link, a lost answer would cost the peer more than its copies do.
        let is_peer_busy = grant.others_busy_at > now - SPARING_PERIOD - trip;
        let is_air_wanted = has_first_copies || (trip < LONG_TRIP && is_peer_busy);
        let is_sparing = is_air_wanted && (is_catching_up || (!is_lossy && exchange.is_behind_on_criticals()));
        let repeats = if is_sparing { exchange.spare(role, trip, repeats) } else { repeats };
        let yields_from = if role.has_new_mayday { Class::Urgent } else { Class::Maydays };
        exchange.scheduler.yields_from = (is_catching_up && is_peer_busy).then_some(yields_from);
        let has_copies = |class| is_lossy || exchange.outbox.has_any(class, |key| exchange.is_worth_a_copy(class, key));
        let repeats = Class::ALL.map(|class| repeats[class as usize].filter(|_| has_copies(class)));
        let mut agenda: ByClass<_> = std::array::from_fn(|class| fresh[class].into_iter().chain(repeats[class]).min());
        // While an order waits behind one that is on its way, each frame is a copy of that.
        let orders = Class::Orders as usize;
        agenda[orders] = agenda[orders].map(|at| at.max(not_before[orders]));
        // Our own picture does not wait for the ancestors' copies.
        if is_sparing && role.is_upstream && !exchange.resync.is_informed() {
            let archive = Class::Archive as usize;
            agenda[archive] =
                agenda[archive].map(|at| at.max(exchange.scheduler.sent_at[archive] + SPARED_ARCHIVE_PERIOD));
        }
        let (probe_at, unconfirmed_at) = exchange.probe_times(role, session, is_silent.then_some(&agenda), is_lossy);
        if is_silent {
            agenda = ByClass::default();
        }
        let presence_at = (role.tells_presence && !is_silent).then_some(exchange.presence.due_at);
        let due = agenda.into_iter().chain([probe_at, presence_at, session.ack_due()]).flatten().min();
        if free_at > now {
            // Most frames leave nothing to follow them, and then the radio's coming free is not worth waking for.
            return Err(if has_orders { Some(free_at) } else { due }.map(|due| due.max(free_at).min(ack_at)));
        }
        if due.is_none_or(|due| due > now) {
            return Err(due);
        }

        let has_come = |at: Option<Time>| at.is_some_and(|at| at <= now);
        // A link that is back from an outage seems lossy too, and its first order must not wait for its turn.
        let by_deadline = is_lossy && role.is_in_tree && !exchange.scheduler.is_at_head(now);
        let (outbox, deadlines) = (&mut exchange.outbox, &mut exchange.scheduler.deadlines);
        let turn = Self { is_lossy, has_presence: role.tells_presence, is_probe: true, ..Self::default() };
        if by_deadline {
            let (chance, has_rest) = (session.estimate().chance(), agenda.into_iter().any(has_come));
            match deadlines.choose(now, outbox, chance, session.confirmed_at(), has_rest) {
                Some(Due::Keys) => {
                    let has_presence = turn.has_presence && !deadlines.is_stuck;
                    return Ok(Self { carries: Carries::Deadlines, has_presence, ..turn });
                }
                Some(Due::Presence) => return Ok(Self { goes_empty: true, ..turn }),
                Some(Due::Rest) | None => {}
            }
        } else {
            deadlines.drop_delivered(outbox);
        }

        // Copies take turns with roster records that have yet to go at all, as a comparison waits for each of those. Critical
        // events take turns with its questions and answers, or a flood would hold up the picture.
        let sent_at = exchange.scheduler.sent_at;
        let is_comparing = exchange.outbox.waiting(Class::Roster).any(is_question_or_answer);
        let is_mustering = has_urgent_cards(&exchange.outbox);
        let gives_way = |class: Class| {
            class < Class::Roster
                && !(class == Class::Urgent && is_mustering)
                && !(is_pressing || is_lossy)
                && (fresh[class as usize].is_none() || (class == Class::Urgent && is_comparing))
                && has_come(fresh[Class::Roster as usize])
                && sent_at[class as usize] > sent_at[Class::Roster as usize]
        };
        // A comparison's round trips can pass while a backlog crosses, if its few questions go first.
        let owes_copy = has_come(repeats[Class::Roster as usize]) && exchange.owes_second_copy(is_question_or_answer);
        let asks_first = is_sparing && !is_pressing && (is_comparing || owes_copy);
        let is_backlog = |class| match class {
            Class::Maydays => !role.has_new_mayday && sent_at[class as usize] >= sent_at[Class::Roster as usize],
            Class::Urgent => !is_mustering,
            _ => class == Class::Repair,
        };
        let may_lead = |class| !(gives_way(class) || (asks_first && is_backlog(class)));
        let lead = exchange.scheduler.shares.choose_lead(|class| has_come(agenda[class as usize]) && may_lead(class));
        let is_due_at_once = fresh[Class::Roster as usize] == Some(now) && !exchange.owes_only_mates();
        let is_bulk = is_due_at_once || exchange.scheduler.repeat_at.is_some();
        if is_bulk {
            let trip = session.estimate().round_trip().unwrap_or(2 * REPEAT_PERIOD);
            // On a long link, a summary each second would put off the copies for good.
            let has_copies = lead == Some(Class::Roster) && fresh[Class::Roster as usize].is_none();
            let stands =
                trip >= LONG_TRIP && !has_copies && exchange.outbox.has_any(Class::Roster, is_question_or_answer);
            let repeat_at = &mut exchange.scheduler.repeat_at;
            *repeat_at = repeat_at.filter(|_| stands).or(Some(now + REPEAT_PERIOD.max(trip / 3)));
        }
        let is_lean = lead == Some(Class::Orders) && exchange.presence.due_at + 2 * SECOND > now;
        // The shorter its probes, the sooner the peer learns that an outage is over, and sends its orders.
        let is_out = is_silent && silence > LOSSY_FOR;
        let is_lean = is_lean || is_out;
        Ok(Self {
            carries: match () {
                () if is_out && !has_orders => Carries::Nothing,
                () if is_silent => Carries::Probe,
                () => Carries::Records(lead),
            },
            may_repeat: lead.is_some_and(|lead| has_come(repeats[lead as usize])),
            is_sparing,
            repeats_criticals: !is_sparing
                && session
                    .estimate()
                    .round_trip()
                    .is_some_and(|trip| now - exchange.scheduler.sent_at[Class::Urgent as usize] >= trip / 3),
            is_bulk,
            is_lossy: is_lossy || is_silent,
            has_presence: role.tells_presence && (is_lossy || !is_lean),
            is_probe: has_come(unconfirmed_at) || has_come(probe_at),
            goes_empty: has_come(probe_at) || has_come(session.ack_due()),
            fill_bytes: None,
        })
    }
}

impl Exchange {
    /// When each class next has something that is not yet on its way.
    fn fresh_work(&mut self, now: Time, role: Role) -> ByClass<Option<Time>> {
        let outbox = &self.outbox;
        let lazy_since = &mut self.scheduler.lazy_since;
        let roster = outbox.waiting(Class::Roster).next().map(|_| {
            let may_wait = |key| matches!(key, Key::Summary(_) | Key::Card(_) | Key::MaydayFix(_));
            let is_news = |(index, key)| index < FULL_FRAME_ITEMS && may_wait(key);
            let is_lazy = !role.is_upstream
                && !self.resync.is_answering()
                && outbox.waiting(Class::Roster).enumerate().all(is_news);
            if is_lazy { lazy_since.unwrap_or(now) + LAZY_FOR } else { now }
        });
        *lazy_since = roster.map(|_| lazy_since.unwrap_or(now));
        let is_free = self.readings_in_pieces.is_empty();
        let readings = match self.telemetry.ready(2 * FULL_FRAME_ITEMS) {
            _ if outbox.has_waiting(Class::Readings) => Some(now),
            count if count == 0 || !is_free => None,
            count if count < 2 * FULL_FRAME_ITEMS => Some(self.telemetry.sent_at + role.readings_period),
            _ => Some(now),
        };
        let has_backfill =
            self.may_backfill(role.is_upstream) && self.telemetry.has_backfill() && outbox.has_room_for_backfill();
        Class::ALL.map(|class| match class {
            Class::Roster => roster,
            Class::Readings => readings,
            _ => (outbox.has_waiting(class) || (class == Class::Backfill && has_backfill)).then_some(now),
        })
    }

    /// When each class sends again what has not been acknowledged. Waiting for a timeout would cost more than the air.
    fn repeats(
        &mut self,
        now: Time,
        spacing: Time,
        is_lossy: bool,
        fresh: &ByClass<Option<Time>>,
    ) -> ByClass<Option<Time>> {
        let is_crowded = self.telemetry.is_crowded();
        let Self { outbox, scheduler, .. } = self;
        scheduler.repeat_at = scheduler.repeat_at.filter(|_| outbox.has_any(Class::Roster, |_| true));
        let is_idle = fresh.iter().flatten().all(|&at| at > now);
        Class::ALL.map(|class| {
            let spaced = Some(scheduler.sent_at[class as usize] + spacing);
            match class {
                _ if !outbox.has_any(class, |_| true) => None,
                Class::Orders if scheduler.orders_since.is_some_and(|since| now - since < EAGER_FOR) => Some(now),
                Class::Orders if is_lossy || scheduler.orders_since.is_some() => spaced,
                // Copies of what a unit is only catching up on would take two thirds of the air.
                Class::Orders if outbox.has_any(class, |key| !matches!(key, Key::Command(_, Part::Header))) => {
                    Some(scheduler.sent_at[class as usize] + REPEAT_PERIOD.max(UNHURRIED_SPACINGS * spacing))
                }
                Class::Maydays if is_lossy => spaced,
                // On a crowded link the copies ride on other frames.
                Class::Maydays if is_crowded && !is_idle => None,
                Class::Maydays if outbox.has_any(class, |key| !outbox.is_one_of_many(key)) => spaced,
                Class::Urgent if is_idle || outbox.has_any(class, is_for_roll_call) => spaced,
                Class::Roster if is_lossy => spaced.filter(|_| outbox.has_any(class, |key| !key.is_periodic())),
                Class::Urgent | Class::Repair | Class::Archive if is_lossy => spaced,
                Class::Roster => scheduler.repeat_at,
                _ => None,
            }
        })
    }

    /// On a long link with nothing new to send, everything that is on its way gets its copies, and not only a frame of it.
    /// The last of a backlog would otherwise take many round trips, while the link stands idle.
    fn hurry(
        &self,
        now: Time,
        spacing: Time,
        fresh: &ByClass<Option<Time>>,
        repeats: ByClass<Option<Time>>,
    ) -> ByClass<Option<Time>> {
        if fresh[..Class::Backfill as usize].iter().flatten().any(|&at| at <= now) {
            return repeats;
        }
        Class::ALL.map(|class| {
            let awaited = self.outbox.queued(class).filter(|key| !key.is_periodic());
            let frames = awaited.take(2 * HURRIED_FRAMES_MAX).count().div_ceil(2) as Time;
            let is_unhurried = class == Class::Orders && self.scheduler.orders_since.is_none();
            let sooner =
                (frames > 1 && !is_unhurried).then(|| self.scheduler.sent_at[class as usize] + spacing / frames);
            repeats[class as usize].map(|at| sooner.map_or(at, |sooner| at.min(sooner)))
        })
    }

    pub fn is_behind_on_criticals(&self) -> bool {
        [Class::Urgent, Class::Repair]
            .into_iter()
            .flat_map(|class| self.outbox.backlog(class))
            .nth(CRITICALS_BEHIND_MAX)
            .is_some()
    }

    /// While a side catches up, frames follow each other so closely that a loss is soon known, and each copy takes the place
    /// of a first one. On a half-duplex radio that may be the peer's.
    fn spare(&self, role: Role, trip: Time, repeats: ByClass<Option<Time>>) -> ByClass<Option<Time>> {
        Class::ALL.map(|class| {
            let at = repeats[class as usize]?;
            Some(match class {
                Class::Orders if role.is_evacuating => at,
                Class::Maydays if role.has_new_mayday => at,
                Class::Roster
                    if self.owes_second_copy(|key| is_question_or_answer(key) || matches!(key, Key::Card(_))) =>
                {
                    at
                }
                _ => at.max(self.scheduler.sent_at[class as usize] + SPARING_PERIOD.max(trip)),
            })
        })
    }

    /// When the next probe is due, and from when any frame asks for an acknowledgment at once. A silent link gives
    /// what it would send.
    fn probe_times(
        &self,
        role: Role,
        session: &Session,
        held_back: Option<&ByClass<Option<Time>>>,
        is_lossy: bool,
    ) -> (Option<Time>, Option<Time>) {
        let vigilance = if is_lossy && role.is_in_tree {
            Some((SECOND, LOSSY_PROBE_PERIOD))
        } else {
            let trip = session.estimate().round_trip().unwrap_or(0);
            role.vigilance
                .map(|(quiet, period)| (quiet + trip, session.estimate().stretch(period).min(period.max(SECOND))))
        };
        let asked_at = self.scheduler.asked_at;
        let unconfirmed_at = vigilance.map(|(quiet, _)| session.confirmed_at() + quiet);
        let watching = vigilance.zip(unconfirmed_at).map(|((_, period), at)| at.max(asked_at + period));
        let waiting = held_back.and_then(|agenda| {
            let has_work = |class: Class| self.outbox.has_any(class, |_| true) || agenda[class as usize].is_some();
            if [Class::Orders, Class::Maydays, Class::Urgent].into_iter().any(has_work) {
                return Some(URGENT_PROBE_PERIOD);
            }
            agenda.iter().any(Option::is_some).then_some(if role.is_alive { PROBE_PERIOD } else { 6 * PROBE_PERIOD })
        });
        (watching.into_iter().chain(waiting.map(|period| asked_at + period)).min(), unconfirmed_at)
    }
}

#[cfg(test)]
mod tests {
    use echelon_crdt::TrackId;
    use echelon_incident::NodeId;

    use super::*;

    const UPLINK: Role = Role {
        is_upstream: true,
        is_in_tree: true,
        tells_presence: false,
        is_alive: true,
        vigilance: None,
        readings_period: SECOND,
        copies: 3,
        is_order_awaited: false,
        is_evacuating: false,
        has_new_mayday: false,
    };

    #[test]
    fn only_an_evacuation_or_a_new_mayday_is_repeated_at_full_pace_while_a_side_catches_up() {
        let mut exchange = Exchange::default();
        exchange.scheduler.sent(0, Ask::Now, [true; _]);
        let next_copies = |role| {
            let repeats = exchange.spare(role, 300 * MILLISECOND, [Some(100 * MILLISECOND); _]);
            [Class::Orders, Class::Maydays, Class::Urgent].map(|class| repeats[class as usize].unwrap() / MILLISECOND)
        };
        assert_eq!(next_copies(UPLINK), [1_000; 3]);
        assert_eq!(next_copies(Role { is_evacuating: true, ..UPLINK }), [100, 1_000, 1_000]);
        assert_eq!(next_copies(Role { has_new_mayday: true, ..UPLINK }), [1_000, 100, 1_000]);
    }

    #[test]
    fn a_mayday_s_copies_take_frames_of_their_own_unless_the_link_is_crowded() {
        let is_repeated = |devices: u32| {
            let track = |device| TrackId { device: NodeId(device), incarnation: [0; 4] };
            let (mut exchange, key) = (Exchange::default(), Key::Mayday(track(0).event(1)));
            (0..devices).for_each(|device| exchange.telemetry.mark(0, track(device)));
            exchange.outbox.mark(Class::Maydays, key);
            exchange.outbox.carried(Class::Maydays, key, 0);
            let fresh = Class::ALL.map(|class| (class == Class::Readings).then_some(0));
            exchange.repeats(SECOND, 0, false, &fresh)[Class::Maydays as usize].is_some()
        };
        assert_eq!([is_repeated(50), is_repeated(2_000)], [true, false]);
    }

    #[test]
    fn an_idle_long_link_repeats_all_that_is_on_its_way_in_the_time_of_one_copy() {
        let next_copy = |cards: u32, has_readings: bool| {
            let mut exchange = Exchange::default();
            (0..cards).for_each(|device| exchange.outbox.mark(Class::Roster, Key::Card(NodeId(device))));
            exchange.scheduler.sent_at[Class::Roster as usize] = 0;
            let only = |class, at: Option<Time>| Class::ALL.map(|other| at.filter(|_| other == class));
            let fresh = only(Class::Readings, has_readings.then_some(0));
            exchange.hurry(0, SECOND, &fresh, only(Class::Roster, Some(SECOND)))[Class::Roster as usize]
        };
        assert_eq!([next_copy(2, false), next_copy(8, false)], [Some(SECOND), Some(SECOND / 4)]);
        assert_eq!(next_copy(8, true), Some(SECOND), "copies would hold up the readings");
    }

    #[test]
    fn a_caller_s_new_position_waits_for_a_ride_only_on_its_way_down_the_tree() {
        let due = |is_upstream| {
            let role = Role { is_upstream, ..UPLINK };
            let mut exchange = Exchange::default();
            exchange.outbox.mark(Class::Roster, Key::MaydayFix(NodeId(9).into()));
            exchange.fresh_work(SECOND, role)[Class::Roster as usize]
        };
        assert_eq!([due(false), due(true)], [Some(SECOND + LAZY_FOR), Some(SECOND)]);
    }
}
