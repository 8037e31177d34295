//! That a node which shows a radio's code gets its name in time.

use crate::chart::TOP;
use crate::findings::{Breach, Findings};
use crate::report::{Direction, Promise};
use crate::spans::NEVER;
use crate::time::Secs;
use crate::truth::Truth;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    let faults = &truth.facts.faults;
    for ((node, code), [first, last]) in &truth.facts.codes.0 {
        // After either loss, the name may be on no disk in reach.
        let is_kept = [TOP, *node].iter().all(|&node| !faults.of(node).lost_disk_within(0, last.at));
        let path = truth.path(*node, TOP).within(first.at, NEVER);
        // The check has its own rule.
        let due = truth.deadline(&path, *node, TOP, Direction::Down).filter(|_| is_kept && !last.is_final);
        findings.check_as(Breach::Late, Promise::Converged, due.is_none_or(|due| last.sent <= due), || {
            format!("{} had only the code {code}, as it had at {}", truth.shown(*last), Secs(first.at))
        });
    }
}
