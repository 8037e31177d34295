//! Holds what clients saw against the truth. Each file judges one kind of observation, and takes the measures that
//! come from it.

mod command_lists;
mod critical;
mod currency;
mod delivery;
mod inbox;
mod leaders;
mod mates;
mod maydays;
mod messages;
mod moves;
mod names;
mod positions;
mod presence;
mod readiness;
mod record;
mod rejoin;
mod roll_call;
mod roster;
mod routes;
mod safety;
mod summary;
mod telemetry;
mod thefts;
mod totals;
mod tree;
mod units;
mod usage;
mod vias;
mod wholeness;

use crate::findings::Findings;
use crate::history::Micros;
use crate::report::{Extension, Report, Spread};
use crate::spans::{NEVER, Spans};
use crate::time::{GRACE, SECOND, Secs};
use crate::truth::Truth;
use crate::truth::members::Members;
use crate::waits::wait;

pub fn judge(truth: &Truth, mut findings: Findings) -> Report {
    let mut report = Report::default();
    let members = &Members::new(truth);
    let mut by_row = rejoin::Returns::new(truth);
    let mut by_position = by_row.clone();
    let [mut position_ages, mut summary_ages] = [Spread::default(); 2];
    // Each of these takes up to a minute for a large incident, so they run side by side.
    let mut parts: [Findings; 3] = Default::default();
    let [of_rosters, of_positions, of_summaries] = &mut parts;
    rayon::scope(|scope| {
        scope.spawn(|_| roster::judge(truth, members, &mut by_row, of_rosters));
        scope.spawn(|_| position_ages = positions::judge(truth, members, &mut by_position, of_positions));
        scope.spawn(|_| summary_ages = summary::judge(truth, members, of_summaries));
        judge_writes(truth, &mut findings, &mut report);
    });
    parts.into_iter().for_each(|part| findings.append(part));
    maydays::judge(truth, members, &mut findings);
    report.mates_mayday_ms = mates::judge(truth, &mut findings);
    totals::judge(truth, members, &mut findings);
    (report.position_age_ms, report.summary_age_ms) = (position_ages, summary_ages);
    report.rejoin.picture_ms = by_row.join(&by_position).spread();

    usage::measure(truth.facts, &mut report);
    report.extensions = extensions(truth);
    report.promises = findings.into_verdicts();
    report.ok = report.promises.values().all(|verdict| verdict.violations == 0);
    report
}

/// What became of commands and events.
fn judge_writes(truth: &Truth, findings: &mut Findings, report: &mut Report) {
    readiness::judge(truth, findings);

    let confirmations = roll_call::judge(truth, findings);
    report.repeats = inbox::judge(truth, findings);
    delivery::judge(truth, &confirmations, findings, report);
    safety::judge(truth, findings, report);
    command_lists::judge(truth, findings);
    routes::judge(truth, findings);
    leaders::judge(truth, findings);
    wholeness::judge(truth, findings);
    messages::judge(truth, findings);
    moves::judge(truth, findings);
    names::judge(truth, findings);
    tree::judge(truth, findings);
    units::judge(truth, findings);
    thefts::judge(truth, findings);
    vias::judge(truth, findings);
    record::judge(truth.facts, findings);

    critical::judge(truth, findings, report);
    telemetry::judge(truth, findings, report);
}

fn extensions(truth: &Truth) -> Vec<Extension> {
    let seconds = |at: Micros| at as f64 / SECOND as f64;
    let each = truth.backlogs.links.iter().flat_map(|(&(node, direction), congestions)| {
        congestions.iter().map(move |congestion| Extension {
            node: truth.name(node),
            direction,
            peak_bytes: congestion.peak_bytes,
            from_s: seconds(congestion.from),
            until_s: seconds(congestion.until),
        })
    });
    each.collect()
}

/// How long something waited, by whether it had a path all the while.
enum Passage {
    /// From when its call was due.
    Direct(Micros),
    /// From when a path came back.
    Late { returned: Micros, wait: Micros },
    /// It stopped being owed, or arrived by stages with no whole path.
    Unmeasured,
}

/// `seen` may be [`NEVER`]. That counts only after 60 s of a path that end by `owed_until`.
fn passage(path: &Spans, due: Micros, seen: Micros, owed_until: Micros) -> Passage {
    let is_enough = |start: Micros, end: Micros| {
        if seen == NEVER {
            start + GRACE <= end.min(owed_until)
        } else {
            start <= seen && seen.min(start + GRACE) < end
        }
    };
    let window = path.iter().map(|(start, end)| (start.max(due), end)).find(|&(start, end)| is_enough(start, end));
    match window {
        Some((start, _)) if start == due => Passage::Direct(wait(due, seen)),
        Some((returned, _)) => Passage::Late { returned, wait: wait(returned, seen) },
        None => Passage::Unmeasured,
    }
}

/// From when a bridge or a mate first gave a path. However short that was, the wait runs on until `seen`, which may be [`NEVER`].
fn wait_via(reached: Micros, seen: Micros, owed_until: Micros) -> Option<Micros> {
    let counts = if seen == NEVER { reached + GRACE <= owed_until } else { reached <= seen && reached < owed_until };
    counts.then(|| wait(reached, seen))
}

/// For an example.
fn when(seen: Micros) -> String {
    if seen == NEVER { "never".to_owned() } else { format!("at {}", Secs(seen)) }
}
