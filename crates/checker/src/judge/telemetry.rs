//! That every ancestor's ranges are what each device saved, whole where there was room, and how much came whole.

use std::collections::BTreeMap;

use echelon_api::EventClass;
use echelon_incident::{NodeId, Tier};

use crate::facts::Fate;
use crate::facts::events::{Log, Sample};
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::{Arrived, Direction, Promise, Report};
use crate::spans::Spans;
use crate::time::{GRACE, SECOND, Secs};
use crate::truth::Truth;
use crate::truth::latest::is_durable;

/// A link has room if its events, at this size, take no more than half its goodput in every stretch of this length.
const AIR_BYTES_PER_EVENT: u64 = 40;
const STRETCH: Micros = 30 * SECOND;
/// A node's cap is out of reach if its events would fit at this size.
const DISK_BYTES_PER_EVENT: u64 = 200;
/// What was saved this shortly before a long outage may not have got out.
const IN_FLIGHT: Micros = 10 * SECOND;

/// By node: how many events were sent to the devices that were ever in it, in each stretch. Text counts as the
/// events that would take as much air.
type Traffic = Vec<BTreeMap<u64, u64>>;

pub fn judge(truth: &Truth, findings: &mut Findings, report: &mut Report) {
    let traffic = traffic(truth);
    let roomy: Vec<bool> = truth.tree.nodes().map(|node| has_room(truth, node, &traffic)).collect();
    let cap_bytes = u64::from(truth.facts.setup.header.telemetry_cap_kib) * 1024;
    let fits: Vec<bool> =
        traffic.iter().map(|counts| counts.values().sum::<u64>() * DISK_BYTES_PER_EVENT <= cap_bytes).collect();
    for device in truth.devices() {
        let lineage: Vec<_> = truth.placements.lineage(device).collect();
        let stayed = truth.placements.of(device).timeline.len() == 1
            && lineage.iter().all(|&node| truth.chains().transfers(node).is_empty());
        for (height, &node) in lineage.iter().enumerate() {
            if !truth.facts.shown.read_out.contains(&(node, EventClass::Telemetry)) {
                continue;
            }
            judge_ranges(truth, device, node, stayed, findings);
            let chain = &lineage[..=height];
            let intact = chain.iter().all(|&link| truth.facts.faults.of(link).losses.is_empty());
            if stayed && intact && fits[node.0 as usize] && chain[..height].iter().all(|link| roomy[link.0 as usize]) {
                judge_wholeness(truth, chain, findings);
            }
        }
    }
    measure(truth, report);
}

fn telemetry_logs<'a>(truth: &'a Truth, device: NodeId) -> impl Iterator<Item = &'a Log> {
    truth.facts.events.of(device).logs.iter().filter(|log| log.class == EventClass::Telemetry)
}

fn traffic(truth: &Truth) -> Traffic {
    let mut traffic = vec![BTreeMap::new(); truth.tree.node_count() as usize];
    for device in truth.devices() {
        let emissions = truth.facts.events.of(device);
        let times: Vec<Micros> = emissions.all().map(|sample| sample.sent).collect();
        let stretches = times.chunk_by(|a, b| a / STRETCH == b / STRETCH);
        let texts = emissions.details.iter().filter_map(|(&index, detail)| {
            Some((emissions.sample(index).sent, (detail.text.as_ref()?.len() as u64).div_ceil(AIR_BYTES_PER_EVENT)))
        });
        for (sent, events) in stretches.map(|stretch| (stretch[0], stretch.len() as u64)).chain(texts) {
            for node in truth.placements.of(device).units.iter().chain([&device]) {
                *traffic[node.0 as usize].entry(sent / STRETCH).or_default() += events;
            }
        }
    }
    traffic
}

fn has_room(truth: &Truth, node: NodeId, traffic: &Traffic) -> bool {
    let (Some(parent), faults) = (truth.tree.parent(node), &truth.facts.faults) else { return false };
    let goodput = faults.condition_changes(node, parent).chain([0]).map(|at| faults.goodput(node, parent, at));
    let room = goodput.fold(f64::INFINITY, f64::min) / 2.0 * (STRETCH / SECOND) as f64;
    // A net's children share it.
    let sharers = if truth.facts.setup.header.runs_net(truth.tree.tier(parent)) { parent } else { node };
    traffic[sharers.0 as usize].values().all(|&events| (events * AIR_BYTES_PER_EVENT) as f64 <= room)
}

/// That no range goes beyond what was saved is checked as entries are read.
fn judge_ranges(truth: &Truth, device: NodeId, node: NodeId, stayed: bool, findings: &mut Findings) {
    let (emissions, faults) = (truth.facts.events.of(device), truth.facts.faults.of(device));
    // What the device lost with a disk is owed only where it had to arrive before that.
    let keeps_it = stayed && node != device && truth.facts.faults.of(node).dead.first().is_none();
    let is_owed = |sample: &Sample| {
        let before_loss = || truth.path(device, node).within(sample.done(), faults.lost_at(sample.done()));
        is_durable(sample, faults)
            || (keeps_it && truth.deadline(&before_loss(), device, node, Direction::Up).is_some())
    };
    for log in telemetry_logs(truth, device) {
        let Some((last, _)) = log.numbered().rfind(|&(_, index)| is_owed(&emissions.sample(index))) else { continue };
        let covered = log.holding(node).map(|holding| holding.final_covered.clone()).unwrap_or_default();
        let gap = Spans::of(1, last + 1).minus(&covered).iter().next();
        let is_lost = |(first, _)| log.sample(first).is_none_or(|index| faults.keeps(emissions.sample(index).done()));
        let is_lost = gap.is_some_and(is_lost);
        let (breach, promise) = if node == device {
            (Breach::wrong_if(is_lost), Promise::Saved)
        } else {
            (Breach::unsettled_if(is_lost), Promise::Telemetry)
        };
        findings.check_as(breach, promise, gap.is_none(), || {
            let ((first, end), [node, device]) = (gap.unwrap_or((1, 1)), [node, device].map(|node| truth.name(node)));
            format!(
                "{node} at the check lacked events {first} to {} of the {last} in {device}'s log {}",
                end - 1,
                log.name
            )
        });
    }
}

/// `chain` goes from a device up to the node that should have its telemetry whole.
fn judge_wholeness(truth: &Truth, chain: &[NodeId], findings: &mut Findings) {
    let (device, node, faults) = (chain[0], chain[chain.len() - 1], &truth.facts.faults);
    let cut =
        chain.windows(2).fold(Spans::default(), |all, pair| all.or(&faults.two_way(pair[0], pair[1]).complement()));
    let congested: Spans =
        truth.congestions(device, node, Direction::Up).iter().map(|wait| (wait.from, wait.until)).collect();
    let outages = chain.iter().fold(cut.or(&congested), |all, &link| all.or(&faults.of(link).disk_full));
    // Outages with less than 60 s to recover between them count as one.
    let with_recovery: Spans = outages.iter().map(|(start, end)| (start, end.saturating_add(GRACE))).collect();
    let long = with_recovery.iter().filter(|(start, end)| end - start > 2 * GRACE);
    let excused: Spans = long.map(|(start, end)| (start.saturating_sub(IN_FLIGHT), end)).collect();

    let emissions = truth.facts.events.of(device);
    for log in telemetry_logs(truth, device) {
        let folded = log.holding(node).map(|holding| holding.covered.minus(&holding.whole)).unwrap_or_default();
        let is_owed = |sample: &Sample| sample.fate == Fate::Saved && !excused.touches(sample.sent, sample.done());
        let mut coarsened =
            log.numbered().filter(|&(number, index)| folded.contains(number) && is_owed(&emissions.sample(index)));
        let first = coarsened.next();
        // On a link that is worse than usual, the room that was counted on is partly chance.
        let is_usual =
            first.is_some() && chain.windows(2).all(|pair| faults.condition_changes(pair[0], pair[1]).next().is_none());
        findings.check_as(Breach::unsettled_if(is_usual), Promise::Telemetry, first.is_none(), || {
            let ((number, index), more) = (first.unwrap_or_default(), coarsened.count());
            let (event, sent) = (
                format!("event {number} of {}'s log {}", truth.name(device), log.name),
                Secs(emissions.sample(index).sent),
            );
            format!(
                "{} never showed {event} (sent at {sent}) whole, nor {more} more, though the links had room",
                truth.name(node)
            )
        });
    }
}

fn measure(truth: &Truth, report: &mut Report) {
    let events = &truth.facts.events;
    (report.events.saved, report.events.refused) = (events.saved, events.refused);
    report.events.tiers = Tier::ALL.map(|tier| (tier, Arrived::default())).into();
    let (mut reachable, mut whole_at_division) = (0u64, 0u64);
    for device in truth.devices() {
        let divisions =
            truth.placements.of(device).units.iter().filter(|&&unit| truth.tree.tier(unit) == Tier::Division);
        let in_touch =
            |&division: &NodeId| truth.path(device, division).and(&truth.placements.surely_in(device, division));
        let in_touch = divisions.fold(Spans::default(), |all, division| all.or(&in_touch(division)));
        for log in &events.of(device).logs {
            for (&tier, arrived) in &mut report.events.tiers {
                let holdings = log.holdings.iter().filter(|holding| truth.tree.tier(holding.node) == tier);
                let whole = holdings.clone().fold(Spans::default(), |all, holding| all.or(&holding.whole));
                arrived.whole += whole.total();
                arrived.coarsened +=
                    holdings.fold(Spans::default(), |all, holding| all.or(&holding.covered)).total() - whole.total();
                if tier == Tier::Division && log.class == EventClass::Telemetry {
                    for (number, _) in
                        log.numbered().filter(|&(_, index)| in_touch.contains(events.of(device).sample(index).sent))
                    {
                        reachable += 1;
                        whole_at_division += u64::from(whole.contains(number));
                    }
                }
            }
        }
    }
    report.whole_telemetry = (reachable > 0).then(|| whole_at_division as f64 / reachable as f64);
}
