//! Holds what clients saw against the truth. Each file judges one kind of observation, and takes the measures that
//! come from it.

mod command_lists;
mod critical;
mod delivery;
mod inbox;
mod positions;
mod readiness;
mod rejoin;
mod roll_call;
mod roster;
mod summary;
mod telemetry;
mod totals;
mod usage;

use crate::findings::Findings;
use crate::history::Micros;
use crate::report::{Extension, Report};
use crate::spans::{NEVER, Spans};
use crate::time::{GRACE, SECOND, Secs};
use crate::truth::Truth;
use crate::waits::wait;

pub fn judge(truth: &Truth, mut findings: Findings) -> Report {
    let mut report = Report::default();
    readiness::judge(truth, &mut findings);

    let confirmations = roll_call::judge(truth, &mut findings);
    inbox::judge(truth, &mut findings);
    delivery::judge(truth, &confirmations, &mut findings, &mut report);
    command_lists::judge(truth, &mut findings);

    critical::judge(truth, &mut findings, &mut report);
    telemetry::judge(truth, &mut findings, &mut report);

    let mut returns = rejoin::Returns::new(truth);
    let members = totals::members(truth);
    roster::judge(truth, &members, &mut returns, &mut findings);
    positions::judge(truth, &members, &mut returns, &mut findings, &mut report);
    summary::judge(truth, &members, &mut findings, &mut report);
    totals::judge(truth, &members, &mut findings);
    report.rejoin.picture_ms = returns.spread();

    usage::measure(truth.facts, &mut report);
    report.extensions = extensions(truth);
    report.promises = findings.into_verdicts();
    report.ok = report.promises.values().all(|verdict| verdict.violations == 0);
    report
}

fn extensions(truth: &Truth) -> Vec<Extension> {
    let seconds = |at: Micros| at as f64 / SECOND as f64;
    let each = truth.backlogs.iter().flat_map(|(&(node, direction), congestions)| {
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

/// For an example.
fn when(seen: Micros) -> String {
    if seen == NEVER { "never".to_owned() } else { format!("at {}", Secs(seen)) }
}
