//! That summaries read during the run count no one twice and state their true age, and how old those at the post in charge were.

use std::collections::{BTreeMap, HashMap};

use echelon_incident::NodeId;
use rayon::prelude::*;

use super::presence::Presence;
use crate::chart::TOP;
use crate::facts::pictures::Summary;
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::{Promise, Spread};
use crate::spans::{NEVER, Spans};
use crate::time::{GRACE, SECOND, Secs};
use crate::truth::Truth;
use crate::truth::members::Members;
use crate::truth::network::Certainty;
use crate::waits::Waits;

/// Checks that go over every member are made this often for each node and unit.
const SURVEY_EVERY: Micros = 4 * SECOND;
/// Fewer are not worth handing to another thread.
const DEVICES_PER_THREAD: usize = 250;

/// What bounds the summaries of one unit.
#[derive(Default)]
struct Bounds {
    /// Sorted: when each device may first have joined, and when each that began in the unit may first have left.
    joins: Vec<Micros>,
    leaves: Vec<Micros>,
    /// When news of a move across its border, or of a new radio, may still have been on its way.
    unsettled: Spans,
    /// The sum of the most that each device ever claimed.
    capabilities: BTreeMap<String, i64>,
    /// That most, for each device whose name may have had a second radio.
    of_twins: BTreeMap<(NodeId, String), i64>,
}

impl Bounds {
    fn new(truth: &Truth, members: &Members, unit: NodeId) -> Self {
        let mut bounds = Self::default();
        for &device in truth.placements.visitors(&unit) {
            let (maybe, surely) = (truth.placements.maybe_in(device, unit), truth.placements.surely_in(device, unit));
            let maybe = maybe.or(&truth.seemed_in(device, unit));
            bounds.joins.extend(maybe.first());
            bounds.leaves.extend(surely.around(0).map(|span| span.1));
            for (start, end) in maybe.minus(&surely).or(&truth.placements.of(device).swaps).iter() {
                let path = truth.steady(device, TOP).and(&truth.steady(unit, TOP)).within(end, NEVER);
                let known = path.iter().find(|(start, end)| end - start >= GRACE).map_or(NEVER, |span| span.0 + GRACE);
                bounds.unsettled.insert(start, known);
            }
            let mut most: BTreeMap<&String, i64> = BTreeMap::new();
            for version in &members.of(device).capabilities.versions {
                for (name, &amount) in truth.facts.pictures.capabilities(version.value) {
                    most.entry(name).and_modify(|most| *most = amount.max(*most)).or_insert(amount.max(0));
                }
            }
            let may_have_twin = truth.facts.pictures.twins.enrolments.iter().any(|it| it.0 == device);
            for (name, amount) in most {
                bounds.of_twins.extend(may_have_twin.then(|| ((device, name.clone()), amount)));
                let total = bounds.capabilities.entry(name.clone()).or_default();
                *total = total.saturating_add(amount);
            }
        }
        bounds.joins.sort_unstable();
        bounds.leaves.sort_unstable();
        bounds
    }
}

/// Gives the ages of the summaries at the post in charge.
pub fn judge(truth: &Truth, members: &Members, findings: &mut Findings) -> Spread {
    let mut bounds = HashMap::new();
    let mut surveyed: HashMap<(NodeId, NodeId), Micros> = HashMap::new();
    // What each unit has shown of itself so far.
    let mut own: HashMap<NodeId, Vec<&Summary>> = HashMap::new();
    let mut ages = Waits::default();
    for summary in &truth.facts.pictures.summaries {
        let (read, unit) = (summary.read, summary.unit);
        let bounds = bounds.entry(unit).or_insert_with(|| Bounds::new(truth, members, unit));
        judge_counts(truth, summary, bounds, findings);
        judge_age(truth, summary, findings);
        if !read.is_final && surveyed.get(&(read.node, unit)).is_none_or(|&at| at + SURVEY_EVERY <= read.at) {
            surveyed.insert((read.node, unit), read.at);
            survey(truth, summary, findings);
        }
        if read.node == unit {
            own.entry(unit).or_default().push(summary);
        } else if let Some(own) = own.get(&unit).filter(|_| truth.is_measured(read) && unit != TOP && !read.is_final) {
            let Some(shown_at) = date_by_tally(truth, summary, own, bounds, findings) else { continue };
            let since = read.sent.saturating_sub(GRACE).max(truth.facts.load);
            if read.at < truth.facts.heal && truth.path(unit, read.node).covers(since, read.at) {
                ages.push(read.at - shown_at);
            }
        }
    }
    ages.spread()
}

pub fn heading(truth: &Truth, summary: &Summary) -> String {
    format!("{}, in the summary of {},", truth.shown(summary.read), truth.name(summary.unit))
}

fn judge_counts(truth: &Truth, summary: &Summary, bounds: &Bounds, findings: &mut Findings) {
    let (body, at) = (&summary.body, summary.read.at);
    let twins = truth.twins_among(truth.placements.visitors(&summary.unit), summary.read);
    let most = bounds.joins.partition_point(|&joined| joined <= at) as u64 + twins.len() as u64;
    let least =
        if body.stale { 0 } else { (bounds.leaves.len() - bounds.leaves.partition_point(|&left| left <= at)) as u64 };
    let may_seem_gone = |&&device: &&NodeId| {
        truth.placements.surely_in(device, summary.unit).covers(0, at)
            && truth.may_seem_gone(device, summary.unit, summary.read)
    };
    let visitors = truth.placements.visitors(&summary.unit).iter().take_while(|_| body.devices < least);
    let least = least.saturating_sub(visitors.filter(may_seem_gone).count() as u64);
    findings.check(Promise::CountedOnce, (least..=most).contains(&body.devices), || {
        format!(
            "{} counted {} devices, where {least} had never left and {most} had ever joined",
            heading(truth, summary),
            body.devices
        )
    });
    let counts_fit = body.present <= body.devices && body.readings.values().all(|reading| reading.count <= most);
    let totals_fit = body.capabilities.iter().all(|(name, total)| {
        let of_twins = twins.iter().filter_map(|&twin| bounds.of_twins.get(&(twin, name.clone())));
        *total <= of_twins.chain(bounds.capabilities.get(name)).copied().fold(0, i64::saturating_add)
    });
    findings.check(Promise::CountedOnce, counts_fit && totals_fit, || {
        format!("{} had more than its devices could add up to: {body:?}", heading(truth, summary))
    });
}

/// A summary is no newer than the last news of a node that could have made it.
fn judge_age(truth: &Truth, summary: &Summary, findings: &mut Findings) {
    let (read, unit) = (summary.read, summary.unit);
    let Some(age_ms) = summary.body.age_ms else { return };
    // A node above a unit may work it out from its devices' rows, and pass that down.
    let above = |certainty| truth.chains().under(unit, truth.tree.scope(read.node), certainty);
    let (was_above, is_above) =
        (above(Certainty::Maybe).touches(0, read.at), above(Certainty::Surely).covers(0, read.at));
    let devices = truth.placements.visitors(&unit).iter().copied().filter(|_| was_above);
    let units = truth.units_above(unit).into_iter().chain(truth.tree.deputy());
    let units: Vec<_> = units.filter(|&maker| truth.tree.scope(maker) == unit || !is_above).collect();
    let makers = || units.iter().copied().chain(devices.clone());
    let is_true = makers().any(|maker| truth.has_news(maker, read.node, truth.dated(read, age_ms), read.at));
    findings.check(Promise::TrueAge, is_true, || {
        let last = makers().map(|maker| truth.news(maker, read.node, read.at)).max().unwrap_or(0);
        format!("{} gave the age as {age_ms} ms, but had no news of it after {}", heading(truth, summary), Secs(last))
    });
}

fn survey(truth: &Truth, summary: &Summary, findings: &mut Findings) {
    let Summary { read, unit, ref body } = *summary;
    let devices = truth.placements.visitors(&unit);
    let sent_by = |&device: &NodeId| truth.facts.events.of(device).sent_by(read.at);
    let sent: usize = devices.par_iter().with_min_len(DEVICES_PER_THREAD).map(sent_by).sum();
    findings.check(Promise::CountedOnce, body.events <= sent as u64, || {
        format!("{} counted {} events, where {sent} had been sent", heading(truth, summary), body.events)
    });
    if truth.tree.is_device(read.node) {
        return;
    }
    // A stale summary may leave members out.
    let ages = body.oldest_ms.zip(body.age_ms).filter(|_| !body.stale);
    if let Some(unheard_ms) = ages.map(|(oldest, age)| oldest.saturating_add(age)) {
        let since = truth.dated(read, unheard_ms.saturating_add(1));
        let silent = devices.iter().find(|&&device| {
            !truth.path(device, read.node).contains(read.at)
                && !truth.has_news(device, read.node, since, read.at)
                && truth.placements.surely_in(device, unit).covers(0, read.at)
                && !truth.may_seem_gone(device, unit, read)
        });
        findings.check(Promise::TrueAge, silent.is_none(), || {
            let (name, heard) =
                silent.map(|&device| (truth.name(device), truth.news(device, read.node, read.at))).unwrap_or_default();
            format!(
                "{} had all heard within {unheard_ms} ms, but no news of {name} after {}",
                heading(truth, summary),
                Secs(heard)
            )
        });
    }
    if truth.tree.scope(read.node) == unit {
        let presence = Presence::new(truth, read);
        let required: Vec<_> = devices.iter().map(|&device| presence.required(device)).collect();
        let count = |present| required.iter().filter(|&&required| required == Some(present)).count() as u64;
        let (least, most) = (count(true), devices.len() as u64 - count(false) + truth.twins_in(unit, read));
        findings.check_as(
            Breach::wrong_if(body.present > most),
            Promise::CountedOnce,
            (least..=most).contains(&body.present),
            || {
                format!(
                    "{} had {} present, where paths make it {least} to {most}",
                    heading(truth, summary),
                    body.present
                )
            },
        );
    }
}

/// When a unit itself last showed no more events than this summary of it has. That errs on the old side, by up to the
/// gap between the unit's samples.
fn date_by_tally(
    truth: &Truth,
    summary: &Summary,
    own: &[&Summary],
    bounds: &Bounds,
    findings: &mut Findings,
) -> Option<Micros> {
    let (read, body) = (summary.read, &summary.body);
    let place = own.iter().rposition(|own| own.body.events <= body.events)?;
    let shown_at = own[place].read.sent;
    // A start may have fewer events than the last had.
    let start = truth.facts.faults.of(summary.unit).last_start(read.at);
    let start = start.filter(|&start| truth.has_news(summary.unit, read.node, start, read.at));
    let newer = own[place + 1..].iter().find(|own| Some(own.read.at) >= start);
    // Around a move the two may rightly count different members.
    if let Some((age_ms, newer)) = body.age_ms.zip(newer).filter(|_| !bounds.unsettled.touches(shown_at, read.at)) {
        let is_true = truth.dated(read, age_ms) <= newer.read.at;
        let breach = Breach::wrong_if(is_true || !may_count_leavers(truth, newer, summary));
        findings.check_as(breach, Promise::TrueAge, is_true, || {
            let (more, at) = (newer.body.events, Secs(newer.read.at));
            format!(
                "{} had {} events as of {age_ms} ms before, but the unit itself had {more} at {at}",
                heading(truth, summary),
                body.events
            )
        });
    }
    Some(shown_at)
}

/// Whether a unit's own summary can have more events than another only because it still counted devices that had left. Its tally
/// then falls when their cards come, which is late and not wrong.
fn may_count_leavers(truth: &Truth, own: &Summary, other: &Summary) -> bool {
    let (placements, at) = (&truth.placements, own.read.at);
    let has_left = |&&device: &&NodeId| {
        placements.maybe_in(device, own.unit).touches(0, at) && !placements.surely_in(device, own.unit).contains(at)
    };
    let leavers = placements.visitors(&own.unit).iter().filter(has_left);
    let theirs: usize = leavers.map(|&device| truth.facts.events.of(device).sent_by(at)).sum();
    own.body.devices > other.body.devices && own.body.events - other.body.events <= theirs as u64
}
