//! That `via` names only one who can have carried, and is given for all whom nothing else reaches. And that no reply waits for a
//! repeater that has landed.

use echelon_incident::NodeId;

use crate::chart::TOP;
use crate::facts::Read;
use crate::facts::vias::Ways;
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::Promise;
use crate::spans::Spans;
use crate::time::{GRACE, SECOND};
use crate::truth::Truth;

/// A way that has ended is known to have, on each hop above it, within this long.
const OUTDATED_AFTER: Micros = 75 * SECOND;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    let faults = &truth.facts.faults;
    for &(read, repeater) in &truth.facts.vias.behind {
        findings.check_as(Breach::Late, Promise::CaughtUp, may_have_carried(truth, read, read.node, repeater), || {
            format!("{} was partial for the repeater {}, which had landed", truth.shown(read), truth.name(repeater))
        });
    }
    let has_other_ways = |node| !faults.of(node).bridges.is_empty() || faults.of(node).astray.first().is_some();
    if !truth.tree.stations().any(has_other_ways) {
        return;
    }
    let reached = |device| {
        let only_via = truth.only_via(device, TOP).minus(&bridged_home(truth, device));
        Some((device, truth.steady_part(&only_via, device, TOP))).filter(|it| it.1.first().is_some())
    };
    let reached = Vec::from_iter(truth.devices().filter_map(reached));
    for ways @ Ways { read, carriers, .. } in &truth.facts.vias.ways {
        for (&node, &carrier) in carriers {
            let what = || format!("{} gave {} as via {}", truth.shown(*read), truth.name(node), truth.name(carrier));
            findings.check(Promise::CountedOnce, may_have_carried(truth, *read, node, carrier), || {
                format!("{}, which can't have carried for it", what())
            });
            // A mate also helps through a fade.
            let lingers = read.is_final && !truth.tree.is_device(carrier);
            findings.check_as(Breach::Late, Promise::Converged, !lingers, || format!("{}, at the check", what()));
        }
        reached.iter().for_each(|(device, when)| judge_missing(truth, ways, *device, when, findings));
    }
}

fn judge_missing(truth: &Truth, ways: &Ways, device: NodeId, only_via: &Spans, findings: &mut Findings) {
    let (read, since) = (ways.read, ways.read.sent.saturating_sub(GRACE));
    let is_covered = |unit| read.node == TOP && truth.placements.surely_in(device, unit).covers(0, read.at);
    if only_via.covers(since, read.at) && ways.covers.map_or(read.node == device, is_covered) {
        findings.check_as(Breach::Late, Promise::CountedOnce, ways.carriers.contains_key(&device), || {
            format!("{} gave no via for {}, which had had no other way for 60 s", truth.shown(read), truth.name(device))
        });
    }
}

/// When a bridge joined a device, or a unit above it, to that one's own parent. Such a way is the usual one.
fn bridged_home(truth: &Truth, device: NodeId) -> Spans {
    let own = &truth.placements.of(device).units;
    let bridges = own.iter().chain([&device]).flat_map(|&node| &truth.facts.faults.of(node).bridges);
    let home = bridges.filter(|&(&far, _)| own.contains(&truth.tree.scope(far)));
    home.fold(Spans::default(), |all, (_, when)| all.or(when))
}

fn may_have_carried(truth: &Truth, read: Read, node: NodeId, carrier: NodeId) -> bool {
    let (faults, since) = (&truth.facts.faults, read.sent.saturating_sub(OUTDATED_AFTER));
    // What a paused node last knew is all that it has when it wakes.
    let since = truth.tree.stations().flat_map(|it| faults.of(it).paused.iter()).fold(since, |earliest, (from, to)| {
        if from <= read.at && to >= since { earliest.min(from.saturating_sub(OUTDATED_AFTER)) } else { earliest }
    });
    if truth.tree.is_device(carrier) {
        truth.mates_in_earshot(node).any(|(mate, heard)| mate == carrier && heard.touches(since, read.at))
    } else if truth.tree.is_repeater(carrier) {
        let joins_posts = truth.tree.deputy().is_some_and(|deputy| !faults.two_way(deputy, TOP).covers(since, read.at));
        joins_posts || faults.of(carrier).bridges.values().any(|when| when.touches(since, read.at))
    } else {
        truth.has_news(carrier, node, since, read.at) || truth.has_news(node, carrier, since, read.at)
    }
}
