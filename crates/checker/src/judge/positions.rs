//! That positions are ones that devices reported, no fresher than they are, and the newest a minute after a device has fallen quiet.

use echelon_incident::NodeId;

use super::rejoin::{Part, Returns};
use crate::chart::TOP;
use crate::facts::events::{Emissions, Sample, Spot};
use crate::facts::pictures::{Positions, Sighting, hash_of};
use crate::facts::{Fate, Read};
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::{Direction, Promise, Spread};
use crate::spans::Spans;
use crate::time::{GRACE, Secs};
use crate::truth::Truth;
use crate::truth::members::Members;
use crate::waits::Waits;

/// How many samples past the oldest fit are searched for an exact one.
const EXACT_SEARCH_MAX: usize = 64;

/// Gives the ages of the positions at the post in charge.
pub fn judge(truth: &Truth, members: &Members, returns: &mut Returns, findings: &mut Findings) -> Spread {
    let (facts, mut ages) = (truth.facts, Waits::default());
    for positions in &facts.pictures.positions {
        let read = positions.read;
        let is_measured =
            truth.is_measured(read) && positions.unit == Some(TOP) && (facts.load..facts.heal).contains(&read.at);
        let is_reachable = |device| {
            truth.path(device, read.node).covers(read.sent.saturating_sub(GRACE).max(facts.load), read.at)
                && truth.chains().retirement(device).is_none_or(|call| call.sent > read.at)
        };
        for sighting in &positions.sightings {
            judge_due(truth, positions, sighting, findings);
            let Some(sample) = identify(truth, read, sighting, findings) else { continue };
            if is_measured && is_reachable(sighting.device) {
                ages.push(read.at - sample.sent);
            }
            returns.show(sighting.device, read, Part::Position, |returned| {
                let emissions = facts.events.of(sighting.device);
                let saved = |last: &Sample| last.fate == Fate::Saved && last.done() < returned && last.spot().is_some();
                emissions
                    .samples(0..emissions.sent_by(returned))
                    .rfind(saved)
                    .is_none_or(|last| sample.sent >= last.sent)
            });
        }
        // A device that the post can't yet place has waited since its first position.
        for device in
            truth.devices().take_while(|_| is_measured).filter(|&device| sighting_of(positions, device).is_none())
        {
            let first =
                facts.events.of(device).all().find(|sample| sample.fate == Fate::Saved && sample.spot().is_some());
            if let Some(first) = first.filter(|first| first.sent <= read.at && is_reachable(device)) {
                ages.push(read.at - first.sent);
            }
        }
        if read.is_final {
            judge_final(truth, members, positions, findings);
        }
    }
    ages.spread()
}

/// A heal mends much, as each device then reports to its own crew again. So what a detour loses shows only before the check.
fn judge_due(truth: &Truth, positions: &Positions, sighting: &Sighting, findings: &mut Findings) {
    let (read, device) = (positions.read, sighting.device);

    if positions.stale || read.is_final || truth.tree.is_device(read.node) || truth.is_standing_by(read) {
        return;
    }
    let path = || truth.path(device, read.node).and(&truth.placements.surely_in(device, read.node));
    let due = overdue(truth, read, device, Some(sighting.spot), path);
    findings.check_as(Breach::Late, Promise::Telemetry, due.is_none(), || {
        let (who, name, due) = (truth.shown(read), truth.name(device), Secs(due.unwrap_or_default()));
        format!("{who} placed {name} at {}, though its last position was due by {due}", sighting.spot)
    });
}

/// By when the reader should have had the last position that a device has reported, if it shows another. `path` gives when that
/// could travel to it. A position has no deadline while later ones keep coming.
pub fn overdue(
    truth: &Truth,
    read: Read,
    device: NodeId,
    shown: Option<Spot>,
    path: impl FnOnce() -> Spans,
) -> Option<Micros> {
    let emissions = truth.facts.events.of(device);
    let is_located = |sample: &Sample| sample.fate != Fate::Refused && sample.spot().is_some();
    let mut located = emissions.samples(0..emissions.sent_by(read.at)).rev().filter(is_located).peekable();
    let last = *located.peek().filter(|last| last.fate == Fate::Saved && last.done() + GRACE <= read.sent)?;
    let is_shown = |sample: Sample| sample.spot().zip(shown).is_some_and(|(spot, shown)| spot.rounds_to(shown));
    // Calls that overlapped may have been saved in either order, and only a device's return orders the starts of two disks.
    if located.take_while(|sample| sample.done() >= last.sent).any(is_shown)
        || truth.facts.faults.of(device).lost_disk_within(0, read.at)
    {
        return None;
    }
    let started = truth.facts.faults.of(read.node).last_start(read.at).unwrap_or(0);
    let mut waits = truth.congestions(device, TOP, Direction::Down).into_iter();
    let due = truth.deadline(&path().within(last.done().max(started), read.sent), device, TOP, Direction::Up);
    due.filter(|_| !waits.any(|wait| wait.from <= read.at && wait.until >= last.sent))
}

fn sighting_of(positions: &Positions, device: NodeId) -> Option<&Sighting> {
    let place = positions.sightings.binary_search_by_key(&device, |sighting| sighting.device).ok()?;
    Some(&positions.sightings[place])
}

/// The samples that may have been saved from `since` on, and were sent by `until`, oldest first.
fn saved_within(emissions: &Emissions, since: Micros, until: Micros) -> impl Iterator<Item = Sample> + Clone {
    let start = emissions.sent_before(since.saturating_sub(emissions.longest_call));
    let answered = emissions.samples(start..emissions.count()).take_while(move |sample| sample.sent <= until);
    let unanswered =
        emissions.doubtful.iter().take_while(move |&&index| index < start).map(|&index| emissions.sample(index));
    answered.filter(move |sample| sample.fate != Fate::Refused && sample.done() >= since).chain(unanswered)
}

/// Finds the sample that a node showed. A device that stands still has many within rounding distance, so unless one
/// matches exactly, this takes the oldest that the stated age allows: the measure is never flattered.
fn identify(truth: &Truth, read: Read, sighting: &Sighting, findings: &mut Findings) -> Option<Sample> {
    let emissions = truth.facts.events.of(sighting.device);
    let is_near = |sample: &Sample| sample.spot().is_some_and(|spot| spot.rounds_to(sighting.spot));
    let is_exact = |sample: &Sample| {
        sample.spot() == Some(sighting.spot) && hash_of(emissions.readings(sample)) as u32 == sighting.fingerprint
    };
    let what = || format!("{} placed {} at {}", truth.shown(read), truth.name(sighting.device), sighting.spot);
    let by_age = sighting.age_ms().and_then(|age_ms| {
        let since = truth.dated(read, age_ms);
        let mut allowed = saved_within(emissions, since, read.at);
        allowed.clone().take(EXACT_SEARCH_MAX).find(is_exact).or_else(|| allowed.find(is_near))
    });
    let sample = by_age.or_else(|| {
        let mut sent = emissions.samples(0..emissions.sent_by(read.at)).filter(|sample| sample.fate != Fate::Refused);
        sent.clone().rfind(is_exact).or_else(|| sent.rfind(is_near))
    });
    findings
        .check(Promise::Telemetry, sample.is_some(), || format!("{}, over 10 m from all that it had reported", what()));
    if let Some((sample, age_ms)) = sample.zip(sighting.age_ms()) {
        // A place that a device keeps reporting can't be dated by its samples, but can by when it was last in touch.
        let is_true =
            by_age.is_some() && truth.has_news(sighting.device, read.node, truth.dated(read, age_ms), read.at);
        findings.check(Promise::TrueAge, is_true, || {
            let in_touch = truth.news(sighting.device, read.node, read.at);
            format!(
                "{} as of {age_ms} ms before, but that dates from {} at the latest",
                what(),
                Secs(sample.done().min(in_touch))
            )
        });
    }
    sample
}

fn judge_final(truth: &Truth, members: &Members, positions: &Positions, findings: &mut Findings) {
    let (node, placements) = (positions.read.node, &truth.placements);
    let unit = positions.unit.unwrap_or(placements.unit(node));
    for &device in
        placements.members(&unit).iter().filter(|&&device| !positions.stale && placements.ends_in(device, node))
    {
        let latest = &members.of(device).latest;
        let what = || format!("{}, for {},", truth.shown(positions.read), truth.name(device));
        let spot = sighting_of(positions, device).map(|sighting| sighting.spot);
        findings.check_settled(Promise::Telemetry, latest.spot.allows(spot), || {
            let [shown, newest] = [spot, latest.spot.values.last().copied()]
                .map(|spot| spot.map_or("none".to_owned(), |spot| spot.to_string()));
            format!("{} had the position {shown}, but the newest is {newest}", what())
        });
        let Some(shown) = positions.readings.get(&device) else { continue };
        let value = |kind| shown.iter().find(|reading| reading.0 == kind).map(|reading| reading.1);
        let all_given = shown.iter().all(|reading| latest.readings.iter().any(|given| given.0 == reading.0));
        let all_newest = latest.readings.iter().all(|(kind, choice)| choice.allows(value(*kind)));
        findings.check_settled(Promise::Telemetry, all_given && all_newest, || {
            let newest: Vec<_> =
                latest.readings.iter().filter_map(|(kind, choice)| Some((*kind, *choice.values.last()?))).collect();
            let named = |readings: &[(usize, i32)]| {
                let kinds = &truth.facts.setup.header.catalogue.readings;
                readings
                    .iter()
                    .map(|&(kind, steps)| (&kinds[kind].name, kinds[kind].value(steps.into())))
                    .collect::<Vec<_>>()
            };
            format!("{} had the readings {:?}, but the newest are {:?}", what(), named(shown), named(&newest))
        });
    }
}
