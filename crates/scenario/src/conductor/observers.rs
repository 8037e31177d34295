//! The clients that watch: standing long-polls, and samples. The checker's history format lists what it needs of them.

use echelon_api::{
    CommandState, CommandsQuery, CursorQuery, EventClass, EventsQuery, MaydaysQuery, NodeState, Reply, Request,
    RollCall, RollCallQuery, StateFilter, UnitQuery,
};
use echelon_checker::chart::TOP;
use echelon_incident::{NodeId, Tier};
use rand::Rng;

use super::{Conductor, Purpose, Task};
use crate::{Deed, MILLISECOND, Micros, Outcome, POLL_WAIT_S, SECOND, Scenario, Stage};

/// After a read that got no answer, as from a process that is still starting.
pub(super) const RETRY_AFTER: Micros = 50 * MILLISECOND;
const REFUSED_REST: Micros = SECOND;
/// Telemetry is only counted, not timed.
const TELEMETRY_REST: Micros = 200 * MILLISECOND;
/// Confirmations are timed closely while an order is this young. Later ones come from devices that were away, and
/// many old orders change at once when those return.
const YOUNG_ORDER: Micros = 10 * SECOND;
const OLD_ORDER_REST: Micros = SECOND;
/// With more of them, a roll call is too long to go on reading once no one is pending.
const OUTSIDERS_WATCHED_MAX: u64 = 500;
const RETURN_WATCHED_FOR: Micros = 30 * SECOND;
/// Between reads of a node that has just started. It grows by a twentieth of the time since.
const START_REST: Micros = 100 * MILLISECOND;
const RANDOM_NODES: usize = 3;
const EVENTS_PER_PAGE: u32 = 10_000;

/// A read that is made again each time that it is answered.
pub(super) struct Poll {
    node: NodeId,
    subject: Subject,
    /// The cursor, and the boot of the node that gave it out.
    after: Option<String>,
    boot: u32,
}

enum Subject {
    Inbox,
    Events(EventClass),
    /// `stood` says whether this poll has seen the command standing. A cancellation gets a poll of its own.
    RollCall {
        id: String,
        issued: Micros,
        stood: bool,
    },
    /// A roll call on a unit that may have yet to hear of the command, until it is whole with no one pending.
    AllClear {
        id: String,
    },
    /// A node's status, from one start until it has heard everyone.
    Start {
        boot: u32,
        at: Micros,
    },
}

#[derive(Clone, Copy)]
pub(super) enum Sample {
    /// A division's summary, as it shows it.
    OwnSummary(NodeId),
    /// A division's summary, as the post in charge shows it.
    SummaryAtPost(NodeId),
    PictureAtPost,
    RandomPictures,
    Reach,
    /// A unit that has come back, as the post in charge shows it.
    Return {
        unit: NodeId,
        until: Micros,
    },
}

impl Sample {
    fn period(self) -> Micros {
        match self {
            Self::OwnSummary(_) => 200 * MILLISECOND,
            Self::Reach => 250 * MILLISECOND,
            Self::SummaryAtPost(_) => SECOND,
            Self::PictureAtPost | Self::RandomPictures => 5 * SECOND,
            Self::Return { .. } => 500 * MILLISECOND,
        }
    }
}

/// Whether a division might drop telemetry before the check. It errs towards yes.
pub(super) fn may_reach_cap(scenario: &Scenario, telemetry_cap_kib: u32) -> bool {
    const EVENT_BYTES: f64 = 200.0;
    let burst_bytes = scenario.steps.iter().map(|step| match &step.deed {
        Deed::Burst(burst) => f64::from(step.times) * f64::from(burst.count) * (EVENT_BYTES + burst.text_bytes as f64),
        _ => 0.0,
    });
    let device_bytes = scenario.duration_s * scenario.load.events_per_s * EVENT_BYTES + burst_bytes.sum::<f64>();
    let devices: u32 = scenario.shape.fan_outs()[1..].iter().product();
    device_bytes * f64::from(devices) > f64::from(telemetry_cap_kib) * 1024.0
}

impl Conductor {
    pub(super) fn watch_inboxes(&mut self) {
        for device in self.own_devices() {
            self.watch(self.now, device, Subject::Inbox);
        }
    }

    pub(super) fn watches_safety(&self) -> bool {
        self.script.as_ref().is_some_and(|script| script.has_answers)
    }

    pub(super) fn begin_observing(&mut self) {
        self.watch_inboxes();
        for post in self.tree().posts() {
            self.watch(self.now, post, Subject::Events(EventClass::Critical));
        }
        for division in self.tree().ids(Tier::Division).map(NodeId) {
            if self.script.as_ref().is_some_and(|script| script.polls_telemetry) {
                self.watch(self.now, division, Subject::Events(EventClass::Telemetry));
            }
            self.schedule(self.now, Task::Sample(Sample::OwnSummary(division)));
            self.schedule_sample(Sample::SummaryAtPost(division));
        }
        self.schedule_sample(Sample::PictureAtPost);
        self.schedule_sample(Sample::RandomPictures);
        if self.script().steps.iter().any(|(step, _)| step.is_of_reach()) {
            self.schedule_sample(Sample::Reach);
        }
    }

    pub(super) fn watch_roll_call(&mut self, at: Micros, issuer: NodeId, id: &str) {
        self.watch(at, issuer, Subject::RollCall { id: id.to_owned(), issued: at, stood: false });
    }

    pub(super) fn watch_for_all_clear(&mut self, at: Micros, unit: NodeId, id: &str) {
        self.watch(at, unit, Subject::AllClear { id: id.to_owned() });
    }

    /// For a node that was killed, this comes just before its start.
    pub(super) fn watch_return(&mut self, node: NodeId) {
        if self.script.is_none() || !self.tree().exists(node) || self.tree().is_repeater(node) {
            return;
        }
        if self.contact(node).health.killed {
            self.watch_start(node);
        }
        if !self.tree().is_post(node) {
            self.watch_picture_of(self.graph.planned().unit(node));
        }
    }

    pub(super) fn watch_picture_of(&mut self, unit: NodeId) {
        self.schedule_sample(Sample::Return { unit, until: self.now + RETURN_WATCHED_FOR });
    }

    /// What the node gives as current will be held against what its neighbours show now.
    fn watch_start(&mut self, node: NodeId) {
        let children = self.tree().children(node).into_iter().filter(|&child| self.tree().is_unit(child));
        let neighbours: Vec<_> = self.whereabouts().parent(node).into_iter().chain(children).collect();
        for neighbour in neighbours {
            self.look(neighbour, None, &[Request::Roster]);
            self.look_at_lists(neighbour);
        }
        self.watch_readiness(node);
    }

    pub(super) fn watch_readiness(&mut self, node: NodeId) {
        let boot = self.contact(node).health.boot;
        self.watch(self.now, node, Subject::Start { boot, at: self.now });
    }

    fn watch(&mut self, due: Micros, node: NodeId, subject: Subject) {
        if self.share().has(node) {
            self.schedule(due, Task::Poll(Box::new(Poll { node, subject, after: None, boot: 0 })));
        }
    }

    pub(super) fn poll(&mut self, mut poll: Box<Poll>) {
        let contact = self.contact(poll.node);
        if matches!(poll.subject, Subject::Start { boot, .. } if contact.health.killed || boot != contact.health.boot) {
            return;
        }
        if contact.health.killed {
            return contact.parked.push(*poll);
        }
        if poll.boot != contact.health.boot {
            (poll.after, poll.boot) = (None, contact.health.boot);
        }
        // The first read doesn't wait, so that what was there before can be told from what is new.
        let (after, wait) = (poll.after.clone(), poll.after.is_some().then_some(POLL_WAIT_S));
        let request = match &poll.subject {
            Subject::Inbox => Request::Inbox(CursorQuery { after, wait }),
            &Subject::Events(class) => {
                let limit = Some(EVENTS_PER_PAGE);
                Request::Events(EventsQuery { class: Some(class), origin: None, after, wait, limit })
            }
            Subject::Start { .. } => {
                self.look_at_lists(poll.node);
                Request::Status
            }
            Subject::RollCall { id, .. } | Subject::AllClear { id } => Request::RollCall {
                id: id.clone(),
                query: RollCallQuery {
                    wait,
                    after,
                    names: Some(true),
                    safety: Some(self.watches_safety()),
                    ..RollCallQuery::default()
                },
            },
        };
        self.read(poll.node, request, Purpose::Poll(poll));
    }

    pub(super) fn follow_poll(&mut self, at: Micros, mut poll: Box<Poll>, outcome: &Outcome) -> bool {
        if self.stage > Stage::Quiet {
            return false;
        }
        let (next, rest) = match (&mut poll.subject, outcome) {
            (Subject::Inbox, Outcome::Reply(Reply::Inbox(inbox))) => {
                self.follow_inbox(at, poll.node, inbox);
                self.note_evacuations(at, poll.node, inbox);
                (Some(&inbox.next), 0)
            }
            (&mut Subject::Events(class), Outcome::Reply(Reply::Events(page))) => {
                (Some(&page.next), if class == EventClass::Telemetry && !page.more { TELEMETRY_REST } else { 0 })
            }
            (Subject::RollCall { issued, stood, .. }, Outcome::Reply(Reply::RollCall(roll))) => {
                // Who is safe is watched on the posts too, for as long as the order stands.
                let awaits_answers = roll.safe.is_some() && roll.command.state == CommandState::Standing;
                if awaits_answers && !*stood && self.tree().find(&roll.command.issuer) == Some(poll.node) {
                    self.people.last_evacuation = Some(roll.command.id.clone());
                    for post in Vec::from_iter(self.tree().posts().filter(|&post| post != poll.node)) {
                        self.watch_roll_call(at, post, &roll.command.id);
                    }
                }
                *stood |= roll.command.state == CommandState::Standing;
                let watched = if *stood { CommandState::Standing } else { CommandState::Cancelled };
                // Those who are outside an area may yet go in, or fall silent.
                let may_change = roll.outside.is_some_and(|count| (1..=OUTSIDERS_WATCHED_MAX).contains(&count));
                if (roll.pending.is_empty() && !may_change && !awaits_answers) || roll.command.state != watched {
                    return true;
                }
                (Some(&roll.next), roll_call_rest(roll, if awaits_answers { 0 } else { at.saturating_sub(*issued) }))
            }
            (Subject::AllClear { .. }, Outcome::Reply(Reply::RollCall(roll))) => {
                if roll.pending.is_empty() && roll.partial.is_none() && !roll.stale {
                    return true;
                }
                (Some(&roll.next), roll_call_rest(roll, 0))
            }
            (&mut Subject::Start { at: started, .. }, Outcome::Reply(Reply::Status(status))) => {
                if status.state == NodeState::Ready && status.unheard.is_empty() {
                    self.look(poll.node, None, &[Request::Roster]);
                    self.look_at_lists(poll.node);
                    return true;
                }
                (None, START_REST + at.saturating_sub(started) / 20)
            }
            (Subject::AllClear { .. }, _) | (_, Outcome::NotSent | Outcome::Unknown) => (None, RETRY_AFTER),
            _ => (None, REFUSED_REST),
        };
        if let Some(next) = next {
            poll.after = Some(next.clone());
        }
        self.schedule(at + rest, Task::Poll(poll));
        true
    }

    /// The period is blurred, so that samples keep step neither with a step's rounds nor with the nodes' timers.
    fn schedule_sample(&mut self, sample: Sample) {
        let gap = self.rng.random_range(sample.period() * 3 / 4..=sample.period() * 5 / 4);
        self.schedule(self.now + gap, Task::Sample(sample));
    }

    pub(super) fn sample(&mut self, sample: Sample) {
        const PICTURE: [fn(UnitQuery) -> Request; 3] = [Request::Positions, Request::Roster, Request::Summary];
        let post = self.tree().post_in_charge(self.contacts[TOP.0 as usize].health.killed);
        match sample {
            Sample::OwnSummary(division) => self.look(division, None, &[Request::Summary]),
            Sample::SummaryAtPost(division) => self.look(post, Some(division), &[Request::Summary]),
            Sample::PictureAtPost => {
                self.look(post, None, &PICTURE);
                self.look_at_lists(post);
                self.look_at_units(post);
            }
            Sample::RandomPictures => (0..RANDOM_NODES).for_each(|_| {
                // By tier first, or nearly all would be devices.
                let tier = Tier::ALL[self.rng.random_range(1..Tier::ALL.len())];
                let ids = self.tree().ids(tier);
                let node = NodeId(self.rng.random_range(ids));
                self.look(node, None, &PICTURE);
                self.look_at_lists(node);
                self.look_at_units(node);
            }),
            Sample::Reach => self.sample_reach(),
            Sample::Return { until, .. } if self.now > until => return,
            Sample::Return { unit, .. } => self.look(post, Some(unit), &PICTURE[..2]),
        }
        self.schedule_sample(sample);
    }

    fn look(&mut self, node: NodeId, unit: Option<NodeId>, reads: &[fn(UnitQuery) -> Request]) {
        if self.can_look_at(node) && unit.is_none_or(|unit| self.tree().exists(unit)) {
            let query = UnitQuery { unit: unit.map(|unit| self.name(unit)), stale: None };
            reads.iter().for_each(|request| self.read(node, request(query.clone()), Purpose::Sample));
        }
    }

    pub(super) fn look_at_all_commands(&mut self, node: NodeId) {
        if self.can_look_at(node) {
            let query = CommandsQuery { state: Some(StateFilter::All), ..CommandsQuery::default() };
            self.read(node, Request::Commands(query), Purpose::Sample);
        }
    }

    fn look_at_lists(&mut self, node: NodeId) {
        if self.can_look_at(node) {
            self.read(node, Request::Commands(CommandsQuery::default()), Purpose::Sample);
            self.read(node, self.all_maydays(node), Purpose::Sample);
            self.look_at_messages(node);
        }
    }

    fn look_at_units(&mut self, node: NodeId) {
        if self.can_look_at(node) && self.script().changes_tree {
            self.read(node, Request::Units, Purpose::Sample);
        }
    }

    /// A crew holds its strike team's too, but lists them only if asked.
    pub(super) fn all_maydays(&self, node: NodeId) -> Request {
        let team = self.tree().parent(node).filter(|_| self.tree().is_crew(node));
        Request::Maydays(MaydaysQuery { unit: team.map(|team| self.name(team)), ..MaydaysQuery::default() })
    }

    pub(super) fn can_look_at(&self, node: NodeId) -> bool {
        let health = &self.contacts[node.0 as usize].health;
        self.share().has(node) && !health.killed && !health.paused
    }
}

/// Each reply lists every target, so a poll that never rested would keep its issuer busy: 10 ms, and 1 µs a name.
fn roll_call_rest(roll: &RollCall, age: Micros) -> Micros {
    if age < YOUNG_ORDER { 10 * MILLISECOND + roll.targets } else { OLD_ORDER_REST }
}
