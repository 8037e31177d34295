//! That a node which shows a radio's or a unit's code gets its name in time.

use crate::chart::TOP;
use crate::findings::{Breach, Findings};
use crate::report::{Direction, Promise};
use crate::spans::NEVER;
use crate::time::Secs;
use crate::truth::Truth;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    let faults = &truth.facts.faults;
    for ((node, code), [first, last]) in &truth.facts.codes.0 {
        if let Some(unit) = truth.tree.added_by_code(code) {
            let named = truth.chains().addition(unit).map_or(NEVER, |call| truth.heard_of(call, *node));
            // A node that was away from the addition until the retirement gets the present tree, and not its history.
            if truth.chains().retirement(unit).is_some_and(|call| call.sent <= last.at.min(named)) {
                continue;
            }
            let is_due = named < last.sent;
            findings.check_as(
                Breach::unsettled_if(last.is_final),
                Promise::Converged,
                !is_due && !last.is_final,
                || format!("{} had only the code {code} for {}", truth.shown(*last), truth.name(unit)),
            );
            continue;
        }
        // The post that added a crew has enrolled its first radios.
        let added = truth.tree.crew_of_code(code).and_then(|crew| truth.chains().addition(crew));
        let posts = [TOP, added.map_or(TOP, |call| call.node)];
        // After either loss, the name may be on no disk in reach.
        let is_kept = posts.iter().chain([node]).all(|&node| !faults.of(node).lost_disk_within(0, last.at));
        let path = truth.path(*node, TOP).and(&truth.path(*node, posts[1])).within(first.at, NEVER);
        // The check has its own rule.
        let due = truth.deadline(&path, *node, TOP, Direction::Down).filter(|_| is_kept && !last.is_final);
        findings.check_as(Breach::Late, Promise::Converged, due.is_none_or(|due| last.sent <= due), || {
            format!("{} had only the code {code}, as it had at {}", truth.shown(*last), Secs(first.at))
        });
    }
}
