//! The events that nodes showed. Each entry is compared with what was saved, and then only its range is kept.

use std::collections::{HashMap, HashSet};
use std::iter::repeat;

use echelon_api::{self as api, Event, EventClass, EventsQuery};
use echelon_incident::NodeId;

use super::events::{Emissions, Events, Log, Spot, quantise};
use super::{Read, Setup};
use crate::findings::Findings;
use crate::history::Micros;
use crate::report::Promise;
use crate::spans::{NEVER, Spans};
use crate::time::Secs;

/// The readings whose extremes must outlive coarsening, and whether it is the highest that counts.
const WORST: [(&str, bool); 2] = [("wind_kph", true), ("humidity_pct", false)];

/// The numbers of one log that one node showed.
#[derive(Debug, Clone, Default)]
pub struct Holding {
    pub node: NodeId,
    /// In any read.
    pub whole: Spans,
    pub covered: Spans,
    pub final_covered: Spans,
    /// The whole events of the latest pass of each query.
    passes: Vec<(Pass, Spans)>,
}

impl Log {
    pub fn holding(&self, node: NodeId) -> Option<&Holding> {
        self.holdings.iter().find(|holding| holding.node == node)
    }

    pub fn ends_with(&self, node: NodeId, number: u64) -> bool {
        self.holding(node).is_some_and(|holding| holding.final_covered.contains(number))
    }

    fn holding_mut(&mut self, node: NodeId) -> &mut Holding {
        let place = self.holdings.iter().position(|holding| holding.node == node).unwrap_or_else(|| {
            self.holdings.push(Holding { node, ..Holding::default() });
            self.holdings.len() - 1
        });
        &mut self.holdings[place]
    }
}

/// A chain of pages from no cursor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Pass {
    query: usize,
    round: u32,
}

struct Query {
    class: Option<EventClass>,
    origin: Option<String>,
    round: u32,
    is_final: bool,
}

/// A critical event: its device, the place of its log, and its number.
pub type EventKey = (NodeId, usize, u64);

#[derive(Default)]
pub struct Shown {
    queries: HashMap<NodeId, Vec<Query>>,
    /// The nodes that were read to the end, for each class, after the quiet period.
    pub read_out: HashSet<(NodeId, EventClass)>,
    /// Who showed each critical event, and when.
    pub critical: HashMap<EventKey, Vec<(NodeId, Micros)>>,
    /// Entries with a number that no reply had yet given.
    deferred: Vec<(Read, NodeId, usize, Event)>,
}

fn promise(class: EventClass) -> Promise {
    if class == EventClass::Critical { Promise::Critical } else { Promise::Telemetry }
}

fn describe(setup: &Setup, read: Read, event: &Event) -> String {
    let Event { origin, log, first, last, .. } = event;
    format!("{} showed events {first} to {last} of {origin}'s log {log}", setup.shown(read))
}

/// A node that has waited long for an enrolled radio's name gives its code, with which the log's name begins.
fn by_code(setup: &Setup, events: &Events, read: Read, event: &Event, findings: &mut Findings) -> Option<NodeId> {
    let is_code = setup.tree.crew_of_code(&event.origin).is_some();
    if !is_code || event.log.split('.').next() != Some(&event.origin) {
        return None;
    }
    let mut devices = setup.tree.devices();
    let device = devices.find(|&device| events.of(device).logs.iter().any(|log| log.name == event.log))?;
    findings.check_settled(Promise::Converged, !read.is_final, || {
        format!("{}, and still had only the code of that radio", describe(setup, read, event))
    });
    Some(device)
}

impl Shown {
    /// When a node first showed a critical event.
    pub fn seen_at(&self, node: NodeId, event: EventKey) -> Micros {
        let mut sightings = self.critical.get(&event).into_iter().flatten();
        sightings.find(|sighting| sighting.0 == node).map_or(NEVER, |sighting| sighting.1)
    }

    /// A node may learn again what it had not made durable, so a restart ends its passes.
    pub fn restart(&mut self, node: NodeId) {
        self.queries.entry(node).or_default().iter_mut().for_each(|query| query.round += 1);
    }

    fn pass(&mut self, read: Read, asked: &EventsQuery, more: bool) -> Pass {
        let queries = self.queries.entry(read.node).or_default();
        let known = queries.iter().position(|query| query.class == asked.class && query.origin == asked.origin);
        let place = known.unwrap_or_else(|| {
            queries.push(Query { class: asked.class, origin: asked.origin.clone(), round: 0, is_final: false });
            queries.len() - 1
        });
        let query = &mut queries[place];
        if asked.after.is_none() {
            query.round += 1;
            query.is_final = read.is_final;
        }
        if query.is_final && !more && asked.origin.is_none() {
            let classes = [EventClass::Telemetry, EventClass::Critical].into_iter();
            let read_out = classes.filter(|&class| asked.class.is_none_or(|asked| asked == class));
            self.read_out.extend(read_out.map(|class| (read.node, class)));
        }
        Pass { query: place, round: query.round }
    }

    pub fn page(
        &mut self,
        setup: &Setup,
        events: &mut Events,
        read: Read,
        query: &EventsQuery,
        page: &api::Events,
        findings: &mut Findings,
    ) {
        let pass = self.pass(read, query, page.more);
        // A device's entries mostly come in runs, so its name is looked up once for each.
        let runs = page.events.chunk_by(|one, next| one.origin == next.origin);
        let entries = runs.flat_map(|run| repeat(setup.device(&run[0].origin)).zip(run));
        for (origin, event) in entries {
            let (first, last, promise) = (event.first, event.last, promise(event.class));
            let origin = origin.or_else(|| by_code(setup, events, read, event, findings));
            let called = |&device: &NodeId| (1..=last).contains(&first) && last <= events.of(device).count() as u64;
            let Some(device) = origin.filter(called) else {
                findings.fail(promise, || format!("{}, which no client sent", describe(setup, read, event)));
                continue;
            };
            let well_formed = if event.whole { first == last } else { event.class == EventClass::Telemetry };
            findings.check(promise, well_formed, || format!("{}, which is not whole", describe(setup, read, event)));

            let log = events.log(device, &event.log, event.class);
            let is_new = events.of_mut(device).logs[log].holding_mut(read.node).add(read, pass, event);
            findings.check(promise, is_new, || format!("{} whole for a second time", describe(setup, read, event)));
            if event.class == EventClass::Critical {
                self.critical.entry((device, log, last)).or_default().push((read.node, read.at));
            }
            let emissions = events.of(device);
            if (first..=last).all(|number| emissions.logs[log].sample(number).is_some()) {
                compare(setup, emissions, log, read, event, findings);
            } else {
                self.deferred.push((read, device, log, event.clone()));
            }
        }
    }

    pub fn settle(&mut self, setup: &Setup, events: &mut Events, findings: &mut Findings) {
        // A whole event tells which call of unknown outcome took its number.
        for (read, device, log, event) in self.deferred.iter().filter(|deferred| deferred.3.whole) {
            let emissions = events.of_mut(*device);
            let taken = |index| emissions.logs.iter().any(|log| log.numbered().any(|numbered| numbered.1 == index));
            let fits = |&index: &usize| {
                emissions.sample(index).sent <= read.at && is_same(setup, emissions, index, event) && !taken(index)
            };
            if emissions.logs[*log].sample(event.last).is_none()
                && let Some(index) = emissions.doubtful.iter().copied().find(fits)
            {
                emissions.logs[*log].assign(event.last, index);
            }
        }
        for (read, device, log, event) in self.deferred.drain(..) {
            let emissions = events.of(device);
            let holes = (event.first..=event.last).filter(|&number| emissions.logs[log].sample(number).is_none());
            let unanswered = emissions.doubtful.iter().map(|&index| emissions.sample(index));
            let excused = unanswered.filter(|call| !event.whole && call.class == event.class && call.sent <= read.at);
            if findings.check(promise(event.class), holes.count() <= excused.count(), || {
                format!("{}, which its device did not save", describe(setup, read, &event))
            }) {
                compare(setup, emissions, log, read, &event, findings);
            }
        }
    }
}

impl Holding {
    /// Returns false for a whole event that this pass has already shown.
    fn add(&mut self, read: Read, pass: Pass, event: &Event) -> bool {
        let (start, end) = (event.first, event.last + 1);
        self.covered.insert(start, end);
        if read.is_final {
            self.final_covered.insert(start, end);
        }
        if !event.whole {
            return true;
        }
        self.whole.insert(start, end);
        let place = self.passes.iter().position(|known| known.0 == pass).unwrap_or_else(|| {
            self.passes.retain(|known| known.0.query != pass.query);
            self.passes.push((pass, Spans::default()));
            self.passes.len() - 1
        });
        let whole = &mut self.passes[place].1;
        let is_new = !whole.contains(start);
        whole.insert(start, end);
        is_new
    }
}

fn is_same(setup: &Setup, emissions: &Emissions, index: usize, event: &Event) -> bool {
    let (sample, detail) = (emissions.sample(index), emissions.details.get(&index));
    let same_words = |saved: Option<&str>, shown: Option<&str>| saved.unwrap_or("") == shown.unwrap_or("");
    sample.class == event.class
        && sample.spot() == event.position.map(Spot::new)
        && emissions.readings(&sample).eq(quantise(&setup.header.catalogue, &event.readings))
        && same_words(detail.and_then(|detail| detail.kind.as_deref()), event.kind.as_deref())
        && (detail.is_some_and(|detail| detail.is_clearing)
            || same_words(detail.and_then(|detail| detail.text.as_deref()), event.text.as_deref()))
}

fn compare(setup: &Setup, emissions: &Emissions, log: usize, read: Read, event: &Event, findings: &mut Findings) {
    let log = &emissions.logs[log];
    if let Some(index) = log.sample(event.last) {
        let sample = emissions.sample(index);
        if event.whole {
            findings.check(promise(event.class), is_same(setup, emissions, index, event), || {
                format!("{}, not as it was sent at {}: {event:?}", describe(setup, read, event), Secs(sample.sent))
            });
        }
        if let Some(age_ms) = event.age_ms {
            findings.check(Promise::TrueAge, setup.header.clocks.dated(read.sent, age_ms) <= sample.done(), || {
                let saved = Secs(sample.done());
                format!("{} as {age_ms} ms old, but the last was saved by {saved}", describe(setup, read, event))
            });
        }
    }
    for (name, highest) in WORST.into_iter().filter(|_| event.first < event.last) {
        let catalogue = &setup.header.catalogue;
        let Some(place) = catalogue.reading(name).map(usize::from) else { continue };
        if emissions.mask >> place & 1 == 0 {
            continue;
        }
        let severity = |steps: i32| if highest { steps } else { -steps };
        let folded = (event.first..event.last).filter_map(|number| log.sample(number));
        let values = folded.filter_map(|index| emissions.reading(&emissions.sample(index), place));
        let Some(worst) = values.max_by_key(|&steps| severity(steps)) else { continue };
        let bound = event.worst.get(name).copied();
        let kind = &catalogue.readings[place];
        let mut shown =
            bound.into_iter().chain(event.readings.get(name).copied()).filter_map(|value| kind.quantise(value));
        findings.check(Promise::Telemetry, shown.any(|steps| severity(steps) >= severity(worst)), || {
            let worst = kind.value(worst.into());
            format!("{} with the worst {name} as {bound:?}, but it was {worst}", describe(setup, read, event))
        });
        let range = (event.first..=event.last).map(|number| log.sample(number));
        if let Some(range) = range.collect::<Option<Vec<_>>>()
            && let Some(shown) = bound.and_then(|value| kind.quantise(value))
            && !event.is_worst_a_bound()
        {
            let mut values = range.into_iter().filter_map(|index| emissions.reading(&emissions.sample(index), place));
            findings.check(Promise::Telemetry, values.any(|steps| steps == shown), || {
                format!(
                    "{} with the worst {name} as {bound:?} and no doubt, but none of it had that",
                    describe(setup, read, event)
                )
            });
        }
    }
}
