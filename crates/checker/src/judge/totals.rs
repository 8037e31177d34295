//! That at the check each summary is the exact aggregate of its unit, and that digests agree.

use std::collections::{BTreeMap, HashMap};

use echelon_api::{self as api, Capabilities};
use echelon_incident::NodeId;

use super::summary::heading;
use crate::facts::Read;
use crate::facts::pictures::{Summary, hash_of};
use crate::findings::{Breach, Findings};
use crate::report::Promise;
use crate::truth::Truth;
use crate::truth::members::Members;
use crate::truth::orders::End;

/// The least and the most that a figure may be. They differ only where calls overlapped, went unanswered or were lost.
type Range = [i64; 2];

/// In steps of the reading's resolution.
#[derive(Debug)]
struct ReadingTotals {
    count: Range,
    sum: Range,
    min: Range,
    max: Range,
}

#[derive(Default)]
struct Totals {
    devices: u64,
    capabilities: Capabilities,
    events: [u64; 2],
    readings: BTreeMap<usize, ReadingTotals>,
}

impl Totals {
    fn new(truth: &Truth, members: &Members, unit: NodeId) -> Self {
        let mut totals = Self::default();
        for member in truth.placements.members(&unit).iter().map(|&device| members.of(device)) {
            totals.devices += 1;
            let other = truth.facts.pictures.capabilities(member.maybe_capabilities.unwrap_or(member.row.capabilities));
            for (name, &amount) in truth.facts.pictures.capabilities(member.row.capabilities) {
                let total = totals.capabilities.entry(name.clone()).or_default();
                *total = total.saturating_add(amount.min(other.get(name).copied().unwrap_or(0)));
            }
            totals.events =
                [totals.events[0] + member.latest.events.start(), totals.events[1] + member.latest.events.end()];
            for (kind, choice) in &member.latest.readings {
                let Some((&low, &high)) = choice.values.iter().min().zip(choice.values.iter().max()) else { continue };
                let empty = ReadingTotals { count: [0; 2], sum: [0; 2], min: [i64::MAX; 2], max: [i64::MIN; 2] };
                totals.readings.entry(*kind).or_insert(empty).add([low.into(), high.into()], choice.certain);
            }
        }
        totals.capabilities.retain(|_, total| *total != 0);
        totals
    }

    /// The first figure of a summary that is wrong. Too few present is only late.
    fn difference(&self, truth: &Truth, body: &api::Summary) -> Option<String> {
        if body.devices != self.devices || body.present > self.devices {
            return Some(format!(
                "{} devices and {} present, where the truth is {}",
                body.devices, body.present, self.devices
            ));
        }
        if body.capabilities != self.capabilities {
            return Some(format!(
                "the capabilities {:?}, where the truth is {:?}",
                body.capabilities, self.capabilities
            ));
        }
        if !(self.events[0]..=self.events[1]).contains(&body.events) {
            return Some(format!("{} events, where the least and most are {:?}", body.events, self.events));
        }
        let catalogue = &truth.facts.setup.header.catalogue;
        let unknown = body.readings.keys().find(|name| catalogue.reading(name).is_none());
        unknown.map(|name| format!("the unknown reading {name}")).or_else(|| {
            catalogue.readings.iter().enumerate().find_map(|(place, kind)| {
                let (shown, totals) = (body.readings.get(&kind.name), self.readings.get(&place));
                let steps = |value: f64| (value / kind.resolution).round() as i64;
                let is_right = match shown.zip(totals) {
                    Some((shown, totals)) => {
                        totals.allows([shown.count as i64, steps(shown.sum), steps(shown.min), steps(shown.max)])
                    }
                    None => shown.is_none() && totals.is_none_or(|totals| totals.count[0] == 0),
                };
                let (name, step) = (&kind.name, kind.resolution);
                (!is_right).then(|| {
                    format!("{name} as {shown:?}, where the least and most, in steps of {step}, are {totals:?}")
                })
            })
        })
    }
}

impl ReadingTotals {
    fn add(&mut self, [low, high]: Range, certain: bool) {
        self.count = [self.count[0] + i64::from(certain), self.count[1] + 1];
        (self.min[0], self.max[1]) = (self.min[0].min(low), self.max[1].max(high));
        if certain {
            self.sum = [self.sum[0] + low, self.sum[1] + high];
            (self.min[1], self.max[0]) = (self.min[1].min(high), self.max[0].max(low));
        } else {
            self.sum = [self.sum[0] + low.min(0), self.sum[1] + high.max(0)];
        }
    }

    fn allows(&self, figures: [i64; 4]) -> bool {
        [self.count, self.sum, self.min, self.max]
            .iter()
            .zip(figures)
            .all(|(range, figure)| (range[0]..=range[1]).contains(&figure))
    }
}

/// Digests are opaque: all that can be asked is that holders agree, and that what differs gets another.
struct Digests<'a> {
    /// What it is if they don't.
    breach: Breach,
    by_unit: HashMap<NodeId, (&'a str, Read)>,
    by_digest: HashMap<&'a str, (u64, NodeId)>,
}

impl<'a> Digests<'a> {
    fn new(breach: Breach) -> Self {
        Self { breach, by_unit: HashMap::new(), by_digest: HashMap::new() }
    }

    /// `content` is a hash of what the digest truly covers, if that is known.
    fn judge(
        &mut self,
        truth: &Truth,
        kind: &str,
        (read, unit, digest): (Read, NodeId, &'a str),
        content: Option<u64>,
        findings: &mut Findings,
    ) {
        let what = || format!("{} had {digest} as the {kind} digest of {}", truth.shown(read), truth.name(unit));
        let (agreed, first) = *self.by_unit.entry(unit).or_insert((digest, read));
        findings.check_as(self.breach, Promise::Converged, agreed == digest, || {
            format!("{}, but {} had {agreed}", what(), truth.shown(first))
        });
        if let Some(content) = content {
            let (covered, other) = *self.by_digest.entry(digest).or_insert((content, unit));
            findings.check_settled(Promise::Converged, covered == content, || {
                format!("{}, the same as of {}, which differs", what(), truth.name(other))
            });
        }
    }
}

/// `None` if a command may expire while nodes are being read. Otherwise a hash of the unit's standing commands, unless
/// one is to a device that has left its issuer's unit.
fn standing_commands(truth: &Truth, unit: NodeId) -> Option<Option<u64>> {
    let covered: Vec<_> = truth
        .orders_inside(unit)
        .filter(|order| order.end != End::Gone && truth.binds(order, unit) != Some(false))
        .collect();
    let is_clear = covered.iter().all(|order| truth.binds(order, unit).is_some());
    covered
        .iter()
        .all(|order| order.end == End::Standing)
        .then(|| is_clear.then(|| hash_of(covered.iter().map(|order| order.id))))
}

pub fn judge(truth: &Truth, members: &Members, findings: &mut Findings) {
    let pictures = &truth.facts.pictures;
    // A roster's digest covers presence, so one device that shows as absent explains any disagreement.
    let all_present = pictures
        .rosters
        .iter()
        .all(|roster| !roster.read.is_final || roster.rows.iter().all(|row| row.present))
        && pictures.summaries.iter().all(|Summary { read, body, .. }| !read.is_final || body.present >= body.devices);
    let (mut rosters, mut commands) =
        (Digests::new(Breach::unsettled_if(all_present)), Digests::new(Breach::Unsettled));
    let mut roster_hashes = HashMap::new();
    let mut roster_hash = |unit: NodeId| {
        let rows = || hash_of(truth.placements.members(&unit).iter().map(|&device| members.of(device).row));
        Some(*roster_hashes.entry(unit).or_insert_with(rows))
    };
    for roster in pictures.rosters.iter().filter(|roster| roster.read.is_final) {
        rosters.judge(truth, "roster", (roster.read, roster.unit, &roster.digest), roster_hash(roster.unit), findings);
    }
    let mut units = HashMap::new();
    for summary in pictures.summaries.iter().filter(|summary| summary.read.is_final) {
        let Summary { read, unit, ref body } = *summary;
        let (totals, standing, first) = units
            .entry(unit)
            .or_insert_with(|| (Totals::new(truth, members, unit), standing_commands(truth, unit), None));
        findings.check_as(Breach::Late, Promise::Exact, body.present >= body.devices, || {
            format!("{} had only {} of {} present", heading(truth, summary), body.present, body.devices)
        });
        let difference = totals.difference(truth, body);
        if findings.check_settled(Promise::Exact, difference.is_none(), || {
            format!("{} had {}", heading(truth, summary), difference.unwrap_or_default())
        }) {
            // Where the truth is a range, all holders must still agree on one value.
            let first: &Summary = first.get_or_insert(summary);
            findings.check_settled(
                Promise::Exact,
                (body.events, &body.readings) == (first.body.events, &first.body.readings),
                || {
                    format!(
                        "{} had {body:?}, but {} had {:?}",
                        heading(truth, summary),
                        truth.shown(first.read),
                        first.body
                    )
                },
            );
        }
        rosters.judge(truth, "roster", (read, unit, &body.roster_digest), roster_hash(unit), findings);
        if let Some(content) = *standing {
            commands.judge(truth, "commands", (read, unit, &body.commands_digest), content, findings);
        }
    }
}
