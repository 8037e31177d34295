//! An ideal incident of 16 devices, in which everything crosses in 300 ms. It plays one story and writes its history.
//!
//! | s | what happens |
//! | --- | --- |
//! | 20, 40, 150 | `ic` issues `o1`, `o2` and `o4` to everyone |
//! | 25 | `WITNESS` accepts `o1` |
//! | 30, 120 | maydays on `WITNESS` and on `HIDDEN` |
//! | 50, 55 | `ic` issues `o3` to `d2`, and cancels it |
//! | 70 | `MOVER` joins `d2-s2-c1` |
//! | 100 to 200 | `d1-s1` is behind a ridge |
//! | 260, 320 | the heal and the check |

mod plot;

use std::collections::BTreeMap;

use echelon_api::*;
use echelon_checker::chart::{Chart, Groundwork, TOP};
use echelon_checker::history::{Entry, Header, LinkConditions, Micros, Outcome, Phase, Record};
use echelon_incident::{Catalogue, NodeId, Tier, Tree};

pub use plot::{Plot, tree_call};

pub const WITNESS: &str = "d2-s1-c1-u1";
pub const MOVER: &str = "d2-s1-c1-u2";
pub const HIDDEN: &str = "d1-s1-c1-u1";
pub const CHECK: Micros = s(320);
const SHAPE: &str = "2x2x2x2";
const CANCELLED: &str = "o3";
const NEW_CREW: &str = "d2-s2-c1";
const RIDGE: std::ops::Range<Micros> = s(100)..s(200);
const CROSSING: Micros = 300_000;
const SAVING: Micros = 5_000;

pub const fn s(seconds: u64) -> Micros {
    seconds * 1_000_000
}

pub fn read(at: Micros, node: &str, request: Request, reply: Reply) -> Record {
    let entry = Entry::Read { node: node.into(), sent_us: at - 1000, request, outcome: Outcome::Reply(reply) };
    Record { at_us: at, entry }
}

pub fn write(at: Micros, node: &str, request: Request, outcome: Outcome) -> [Record; 2] {
    let label = matches!(request, Request::Issue { .. }).then(|| "orders".to_owned());
    [
        Record { at_us: at, entry: Entry::Call { id: at, node: node.into(), due_us: at, label, by: None, request } },
        Record { at_us: at + SAVING, entry: Entry::Return { id: at, outcome } },
    ]
}

pub fn entry(entry_type: EntryType, id: &str) -> InboxEntry {
    InboxEntry {
        zone: None,
        by: None,
        replaces: Vec::new(),
        entry_type,
        id: id.into(),
        issuer: "ic".into(),
        kind: CommandKind::Evacuate,
        text: format!("text of {id}"),
        to: None,
        reason: (entry_type == EntryType::Repeat).then_some(RepeatReason::BeforeStart),
        doubts: Vec::new(),
        area: None,
    }
}

pub fn inbox_page(at: Micros, device: &str, from_start: bool, entries: Vec<InboxEntry>) -> Record {
    let query = CursorQuery { after: (!from_start).then(String::new), wait: None };
    read(
        at,
        device,
        Request::Inbox(query),
        Reply::Inbox(Inbox { entries, alerts: Vec::new(), next: String::new(), rewound: false, doubts: Vec::new() }),
    )
}

pub fn events_page(at: Micros, node: &str, query: EventsQuery, events: Vec<Event>) -> Record {
    read(
        at,
        node,
        Request::Events(query),
        Reply::Events(Events {
            events,
            next: String::new(),
            more: false,
            rewound: false,
            partial: None,
            doubts: Vec::new(),
        }),
    )
}

/// A whole, current list of the maydays of these devices.
pub fn maydays(at: Micros, node: &str, callers: &[impl AsRef<str>]) -> Record {
    let mayday = |device: &str| Mayday {
        last_position: Some(position(device, 50)),
        id: mayday_id(device),
        device: device.into(),
        text: "mayday".into(),
        ..Mayday::default()
    };
    let maydays: Vec<_> = callers.iter().map(|device| mayday(device.as_ref())).collect();
    let list = Maydays { total: maydays.len() as u64, maydays, ..Maydays::default() };
    read(at, node, Request::Maydays(MaydaysQuery::default()), Reply::Maydays(list))
}

fn position(device: &str, tick: u64) -> Position {
    let device = Tree::from_shape(SHAPE.parse().unwrap()).find(device).unwrap_or_default();
    Position { lat: 40.0 + tick as f64 * 0.001, lon: f64::from(device.0) }
}

pub fn mayday_id(device: &str) -> String {
    format!("{device}/Critical/1")
}

struct Model {
    plot: Plot,
    /// As the story begins.
    tree: Chart,
    groundwork: Vec<(Micros, Groundwork)>,
    records: Vec<Record>,
    /// By device, with the time of each call.
    events: BTreeMap<NodeId, Vec<(Micros, Event)>>,
    inboxes: BTreeMap<NodeId, Vec<InboxEntry>>,
    standing: Vec<Command>,
}

pub fn story(plot: Plot) -> Vec<Record> {
    let shape = SHAPE.parse().unwrap();
    let (link, catalogue) = (LinkConditions::default(), Catalogue::default());
    let header = Header {
        repeaters: 0,
        shape,
        deputy: plot.ic_dead.is_some(),
        additions: plot.additions.clone(),
        neighbours: true,
        link,
        nets: None,
        catalogue,
        telemetry_cap_kib: 1024,
        seed: 1,
        clocks: Default::default(),
    };
    let (groundwork, records, events, inboxes, standing) = Default::default();
    let tree = Chart::new(shape, header.deputy, &header.additions).unwrap();
    let mut model = Model { plot, tree, groundwork, records, events, inboxes, standing };
    model.note(0, Entry::Header(header));
    for (at, phase) in [(s(2), Phase::Load), (s(260), Phase::Heal), (CHECK, Phase::Check)] {
        model.note(at, Entry::Phase(phase));
    }
    model.play_plot();
    model.ridge();
    model.load();
    model.orders();
    for at in [s(93), s(183), s(203)] {
        model.sample(at);
    }
    let last = model.tree_at(CHECK);
    last.nodes().filter(|&node| last.exists(node)).for_each(|node| model.final_reads(node));
    model.records.sort_by_key(|record| record.at_us);
    model.records
}

impl Model {
    fn note(&mut self, at_us: Micros, entry: Entry) {
        self.records.push(Record { at_us, entry });
    }

    fn write(&mut self, at: Micros, node: &str, request: Request, reply: Reply) {
        self.records.extend(write(at, node, request, Outcome::Reply(reply)));
    }

    fn id(&self, name: &str) -> NodeId {
        self.tree.find(name).unwrap()
    }

    fn crew(&self, device: NodeId, at: Micros) -> NodeId {
        if device == self.id(MOVER) && at > s(70) { self.id(NEW_CREW) } else { self.tree.parent(device).unwrap() }
    }

    fn members(&self, node: NodeId, at: Micros) -> Vec<NodeId> {
        self.ever_in(node, at).into_iter().filter(|&device| self.life(device).contains(&at)).collect()
    }

    /// With those that have been retired.
    fn ever_in(&self, node: NodeId, at: Micros) -> Vec<NodeId> {
        let tree = self.tree_at(at);
        tree.devices().filter(|&device| device == node || tree.commands(node, self.crew(device, at))).collect()
    }

    /// Those whom a command has bound  by `at`.
    fn targets(&self, target: &str, issued: Micros, at: Micros) -> Vec<NodeId> {
        let is_bound = |&device: &NodeId| [issued, at].iter().any(|&at| self.is_bound(device, self.id(target), at));
        self.tree.devices().filter(is_bound).collect()
    }

    fn is_hidden(&self, node: NodeId, at: Micros) -> bool {
        RIDGE.contains(&at) && self.tree.contains(self.id("d1-s1"), node)
    }

    /// When something that leaves a device or `ic` at `at` comes to the other.
    fn arrival(&self, device: NodeId, at: Micros) -> Micros {
        CROSSING + if self.is_hidden(device, at) { RIDGE.end } else { at.max(self.life(device).start) }
    }

    fn ridge(&mut self) {
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.tree.units().partition(|&unit| self.is_hidden(unit, RIDGE.start));
        for (at, up) in [(RIDGE.start, false), (RIDGE.end, true)] {
            for (&a, &b) in inside.iter().flat_map(|a| outside.iter().flat_map(move |b| [(a, b), (b, a)])) {
                self.note(at, Entry::Link { from: self.tree.name(a), to: self.tree.name(b), up });
            }
        }
    }

    fn capabilities(device: NodeId) -> Capabilities {
        [("pump_lpm".to_owned(), i64::from(device.0))].into()
    }

    fn load(&mut self) {
        for device in self.tree.devices() {
            let life = self.life(device);
            let (set, offset) = (Self::capabilities(device), u64::from(device.0) * 10_000);
            self.write(
                life.start + s(1) + offset,
                &self.tree.name(device),
                Request::SetCapabilities(set.clone()),
                Reply::Capabilities(set),
            );
            let times = (1..=50).map(|tick| s(tick * 5) + offset).filter(|at| life.contains(at));
            for (at, number) in times.zip(1..) {
                self.emit(at, device, EventClass::Telemetry, number);
            }
        }
        for (at, name) in [(s(30), WITNESS), (s(120), HIDDEN)] {
            let event = self.emit(at, self.id(name), EventClass::Critical, 1);
            let query =
                EventsQuery { class: Some(EventClass::Critical), after: Some(String::new()), ..EventsQuery::default() };
            let (came, post) = (self.arrival(self.id(name), at), self.post(at));
            if let Some(dead) = self.plot.ic_dead.as_ref().filter(|_| post != TOP) {
                self.records.push(events_page(dead.end + CROSSING, "ic", query.clone(), vec![event.clone()]));
            }
            self.records.push(events_page(came, &self.tree.name(post), query, vec![event]));
        }
        let placement = Placement { crew: NEW_CREW.into() };
        self.write(s(70), MOVER, Request::Place(placement.clone()), Reply::Placed(placement));
    }

    fn emit(&mut self, at: Micros, device: NodeId, class: EventClass, number: u64) -> Event {
        let (origin, log) = (self.tree.name(device), format!("{class:?}"));
        let (position, readings, text) = match class {
            EventClass::Critical => (None, Readings::new(), Some("mayday".to_owned())),
            EventClass::Telemetry => {
                let position = position(&origin, number);
                (
                    Some(position),
                    [("wind_kph".to_owned(), ((number * 7 + u64::from(device.0)) % 30) as f64)].into(),
                    None,
                )
            }
        };
        let kind = text.clone();
        let event = NewEvent {
            position,
            readings: readings.clone(),
            kind: kind.clone(),
            text: text.clone(),
            ..NewEvent::new(class)
        };
        let id = format!("{origin}/{log}/{number}");
        let emitted = Emitted { id: id.clone(), log: log.clone(), number, ignored: Vec::new() };
        self.write(at, &origin, Request::Emit { event, key: None }, Reply::Emitted(emitted));
        let (first, last, worst) = (number, number, BTreeMap::new());
        let event = Event {
            id,
            origin,
            class,
            log,
            first,
            last,
            whole: true,
            age_ms: None,
            position,
            readings,
            worst,
            kind,
            text,
            revoked: false,
            doubts: Vec::new(),
        };
        self.events.entry(device).or_default().push((at, event.clone()));
        event
    }

    fn orders(&mut self) {
        self.issue(s(20), "o1", None, "ic");
        let request = Request::Answer {
            id: "o1".into(),
            answer: NewAnswer { reply: Answer::Accepted, text: None, people: None, given: None },
            key: None,
        };
        self.write(s(25), WITNESS, request, Reply::Answered(Answered::new("o1".into(), Answer::Accepted)));
        self.issue(s(40), "o2", None, "ic");
        self.issue(s(50), CANCELLED, None, "d2");
        let cancelled = Command { state: CommandState::Cancelled, ..self.standing.pop().unwrap() };
        let issuer = cancelled.issuer.clone();
        self.write(s(55), &issuer, Request::Cancel { id: CANCELLED.into(), key: None }, Reply::Cancelled(cancelled));
        self.deliver(s(55), "d2", &InboxEntry { issuer, ..entry(EntryType::Cancelled, CANCELLED) });
        self.issue(s(150), "o4", None, "ic");
        for (at, id, unit) in self.plot.orders.clone() {
            self.issue(at, id, Some(unit), unit);
        }
    }

    /// By a unit, or else by the post in charge.
    fn issue(&mut self, at: Micros, id: &str, unit: Option<&str>, target: &str) {
        let issuer = unit.map_or_else(|| self.tree.name(self.post(at)), str::to_owned);
        let applied = InboxEntry { issuer, ..entry(EntryType::Applied, id) };
        let InboxEntry { id, issuer, kind, text, .. } = applied.clone();
        let command = NewCommand { expires_s: Some(3600), ..NewCommand::new(kind, target, text.clone()) };
        self.write(
            at,
            &issuer,
            Request::Issue { command, key: None },
            Reply::Issued(Issued {
                id: id.clone(),
                issuer: issuer.clone(),
                devices: None,
                others_inside: None,
                rivals: Vec::new(),
            }),
        );
        self.deliver(at, target, &applied);
        let command = Command {
            id,
            issuer,
            kind,
            target: target.into(),
            text,
            to: None,
            state: CommandState::Standing,
            unmoved: None,
            note: None,
            doubts: Vec::new(),
            area: None,
            spared: false,
            zone: None,
            by: None,
            replaces: Vec::new(),
            replaced_by: Vec::new(),
            rivals: Vec::new(),
            target_names: Vec::new(),
        };
        let polls = [at + CROSSING / 2, at + 2 * CROSSING, RIDGE.end + 2 * CROSSING, CHECK + s(1)];
        for polled in polls.into_iter().chain(unit.map(|_| RIDGE.end - s(15))) {
            if polled < at + s(1) || command.id != CANCELLED {
                self.roll_call(polled, at, &command);
            }
        }
        self.standing.push(command);
    }

    fn deliver(&mut self, at: Micros, target: &str, entry: &InboxEntry) {
        for device in self.targets(target, at, if entry.id == CANCELLED { at } else { CHECK }) {
            self.records.push(inbox_page(
                self.arrival(device, at),
                &self.tree.name(device),
                false,
                vec![entry.clone()],
            ));
            self.inboxes.entry(device).or_default().push(entry.clone());
        }
    }

    fn roll_call(&mut self, at: Micros, issued: Micros, command: &Command) {
        let targets = self.targets(&command.target, issued, at);
        let released = targets.iter().filter(|&&device| self.is_released(device, at));
        let released = released.map(|&device| Released {
            device: self.tree.name(device),
            had_order: true,
            reply: None,
            had_cancellation: false,
            was_outside: false,
        });
        let names = |applied| -> Vec<_> {
            let devices = targets.iter().filter(|&&device| (self.arrival(device, issued) < at) == applied);
            devices.map(|&device| self.tree.name(device)).collect()
        };
        let accepted = Vec::from_iter((command.id == "o1" && at > s(26)).then(|| WITNESS.to_owned()));
        let is_unanswered = targets.iter().any(|&device| self.is_hidden(device, at));
        let roll = RollCall {
            safe: None,
            accounted: None,
            not_safe: None,
            safe_answers: None,
            targets_age_ms: None,
            released: released.collect(),
            shown_unsaved: Vec::new(),
            moving: Vec::new(),
            maybe_left: Vec::new(),
            maybe_targets: Vec::new(),
            partial: is_unanswered.then(|| Partial { out_of_reach: vec!["d1-s1".into()], ..Partial::default() }),
            command: command.clone(),
            targets: targets.len() as u64,
            applied: names(true).len() as u64,
            accepted: accepted.len() as u64,
            unable: Vec::new(),
            pending: names(false),
            left: Vec::new(),
            applied_names: Some(names(true)),
            accepted_names: Some(accepted),
            last_seen: None,
            via: Default::default(),
            next: String::new(),
            stale: false,
            unheard: Vec::new(),
            outside: None,
            outside_age_ms: None,
            outside_names: None,
            reasons: Default::default(),
            off_shift: Vec::new(),
        };
        let request = Request::RollCall { id: command.id.clone(), query: RollCallQuery::default() };
        self.records.push(read(at, &command.issuer, request, Reply::RollCall(roll)));
    }

    /// What a node outside the ridge has of a device.
    fn known(&self, device: NodeId, at: Micros) -> impl Iterator<Item = &(Micros, Event)> {
        self.events[&device].iter().filter(move |(sent, _)| self.arrival(device, *sent) < at)
    }

    fn latest(&self, device: NodeId, at: Micros) -> &(Micros, Event) {
        self.known(device, at).filter(|(_, event)| event.position.is_some()).last().unwrap()
    }

    fn roster(&self, unit: NodeId, at: Micros) -> Roster {
        let member = |device| Member {
            radio: None,
            off_shift: false,
            kind: None,
            device: self.tree.name(device),
            crew: self.tree.name(self.crew(device, at)),
            present: !self.is_hidden(device, at),
            capabilities: Self::capabilities(device),
            doubts: Vec::new(),
        };
        let devices = self.members(unit, at);
        let digest = devices.iter().map(|device| 1u64 << device.0).sum::<u64>().to_string();
        Roster {
            partial: None,
            unit: self.tree.name(unit),
            digest,
            members: devices.into_iter().map(member).collect(),
            stale: false,
            unheard: Vec::new(),
            doubts: Vec::new(),
        }
    }

    fn positions(&self, node: NodeId, at: Micros) -> Positions {
        let feature = |device| {
            let (sent, event) = self.latest(device, at);
            let Position { lat, lon } = event.position.unwrap();
            let properties = Sighting {
                off_shift: false,
                doubts: Vec::new(),
                device: event.origin.clone(),
                age_ms: Some((at - sent) / 1000),
                readings: event.readings.clone(),
            };
            Feature { geometry: Point { coordinates: [lon, lat] }, properties }
        };
        Positions {
            features: self.members(node, at).into_iter().map(feature).collect(),
            stale: false,
            unheard: Vec::new(),
        }
    }

    fn summary(&self, unit: NodeId, at: Micros) -> Summary {
        let (roster, devices) = (self.roster(unit, at), self.members(unit, at));
        let winds = || devices.iter().map(|&device| self.latest(device, at).1.readings["wind_kph"]);
        let (min, max) = (winds().fold(f64::MAX, f64::min), winds().fold(0.0, f64::max));
        let wind = ReadingSummary { count: devices.len() as u64, sum: winds().sum(), min, max };
        let present = roster.members.iter().filter(|member| member.present).count();
        let unheard_ms = if present < devices.len() { (at - RIDGE.start) / 1000 } else { 0 };
        let inside = self.standing.iter().filter(|command| self.tree_at(at).contains(unit, self.id(&command.target)));
        Summary {
            unit: roster.unit,
            age_ms: Some(if self.is_hidden(unit, at) { unheard_ms } else { 0 }),
            oldest_ms: Some(unheard_ms),
            devices: devices.len() as u64,
            present: present as u64,
            capabilities: [("pump_lpm".to_owned(), devices.iter().map(|device| i64::from(device.0)).sum())].into(),
            events: devices.iter().map(|&device| self.known(device, at).count() as u64).sum(),
            readings: [("wind_kph".to_owned(), wind)].into(),
            roster_digest: roster.digest,
            commands_digest: inside.map(|command| command.id.as_str()).collect(),
            stale: false,
            unheard: Vec::new(),
            doubts: Vec::new(),
        }
    }

    fn picture(&mut self, node: NodeId, unit: NodeId, at: Micros) {
        let (name, query) = (self.tree.name(node), UnitQuery::default);
        self.records.push(read(at, &name, Request::Roster(query()), Reply::Roster(self.roster(unit, at))));
        self.records.push(read(at, &name, Request::Positions(query()), Reply::Positions(self.positions(node, at))));
        self.tree_at(at).lineage(unit).for_each(|above| self.read_summary(node, above, at));
    }

    fn read_summary(&mut self, node: NodeId, unit: NodeId, at: Micros) {
        let request = Request::Summary(UnitQuery { unit: Some(self.tree.name(unit)), stale: None });
        self.records.push(read(at, &self.tree.name(node), request, Reply::Summary(self.summary(unit, at))));
    }

    fn sample(&mut self, at: Micros) {
        let post = self.post(at);
        self.picture(post, TOP, at);
        self.read_summary(post, self.id("d1-s1"), at);
        self.read_summary(self.id("d2"), self.id("d2"), at - CROSSING);
        self.read_summary(post, self.id("d2"), at);
    }

    fn read_status(&mut self, node: NodeId, at: Micros) {
        let (name, tier) = (self.tree.name(node), self.tree.tier(node));
        let parent = if tier == Tier::Device { Some(self.crew(node, at)) } else { self.tree_at(at).parent(node) };
        let status = Status {
            off_shift: false,
            uptime_ms: 0,
            node: name.clone(),
            tier: tier.name().into(),
            parent: parent.map(|parent| self.tree.name(parent)),
            state: NodeState::Ready,
            fingerprint: String::new(),
            chain: Vec::new(),
            links: Vec::new(),
            nets: Vec::new(),
            counters: BTreeMap::new(),
            clashes: Vec::new(),
            revoked: false,
            unheard: Vec::new(),
            stranger: None,
            via: None,
            maybe_crew: None,
            maybe_capabilities: None,
            leads: Vec::new(),
            requests: Vec::new(),
            posts: Vec::new(),
            cannot_save: false,
            doubts: Vec::new(),
        };
        self.records.push(read(at, &name, Request::Status, Reply::Status(status)));
    }

    fn final_reads(&mut self, node: NodeId) {
        let (at, name, tier, tree) = (CHECK + s(1), self.tree.name(node), self.tree.tier(node), self.tree_at(CHECK));
        let unit = if tier == Tier::Device { self.crew(node, at) } else { tree.scope(node) };
        self.picture(node, unit, at);
        self.read_status(node, at);
        let binds = |command: &&Command| {
            tree.contains(self.id(&command.target), unit) || tree.contains(unit, self.id(&command.target))
        };
        let commands = Commands {
            unit: self.tree.name(unit),
            commands: self.standing.iter().filter(binds).cloned().collect(),
            unordered: Vec::new(),
            partial: None,
            stale: false,
            unheard: Vec::new(),
            doubts: Vec::new(),
        };
        self.records.push(read(at, &name, Request::Commands(CommandsQuery::default()), Reply::Commands(commands)));
        let scope = tree.ancestor(unit, Tier::Strike).unwrap_or(unit);
        let callers = self.ever_in(scope, at).into_iter().map(|device| self.tree.name(device));
        let callers: Vec<_> = callers.filter(|name| [WITNESS, HIDDEN].contains(&name.as_str())).collect();
        let mut list = maydays(at, &name, &callers);
        if let (Tier::Crew, Entry::Read { request: Request::Maydays(query), .. }) = (tier, &mut list.entry) {
            query.unit = Some(self.tree.name(scope));
        }
        self.records.push(list);
        let held = self.ever_in(node, at).into_iter().flat_map(|device| &self.events[&device]);
        let events = held.map(|(sent, event)| Event { age_ms: Some((at - sent) / 1000), ..event.clone() }).collect();
        self.records.push(events_page(at, &name, EventsQuery::default(), events));
        self.records.extend(self.inboxes.get(&node).map(|entries| inbox_page(at, &name, true, entries.clone())));
    }
}
