//! That rosters hold the right devices, with the right presence.

use echelon_incident::NodeId;

use super::rejoin::{Part, Returns};
use crate::facts::Read;
use crate::facts::pictures::{Roster, Row};
use crate::findings::Findings;
use crate::report::{Direction, Promise};
use crate::time::GRACE;
use crate::truth::Truth;
use crate::truth::members::Members;

pub fn judge(truth: &Truth, members: &Members, returns: &mut Returns, findings: &mut Findings) {
    for roster in &truth.facts.pictures.rosters {
        if roster.read.is_final {
            judge_final(truth, members, roster, findings);
        } else {
            judge_sample(truth, members, roster, findings);
        }
        for row in roster.rows.iter().filter(|row| row.present) {
            let capabilities = &members.of(row.device).capabilities;
            let is_current = |returned| capabilities.candidates(returned, roster.read.at).contains(&row.capabilities);
            returns.show(row.device, roster.read, Part::Row, is_current);
        }
    }
}

/// Whether a unit that has a device below it must show it as present, or as not present, if either.
pub fn presence(truth: &Truth, device: NodeId, read: Read) -> Option<bool> {
    let since = read.sent.checked_sub(GRACE)?;
    if truth.path(device, read.node).covers(since, read.at) {
        let congested = truth
            .congestions(device, read.node, Direction::Up)
            .iter()
            .any(|wait| wait.from <= read.at && wait.until >= since);
        let started_up = since >= truth.facts.load;
        return (started_up && !congested && truth.placements.surely_in(device, read.node).covers(since, read.at))
            .then_some(true);
    }
    (!truth.maybe_path(device, read.node).touches(since, read.at)).then_some(false)
}

fn describe(truth: &Truth, row: Option<&Row>) -> String {
    row.map_or("no row".to_owned(), |row| {
        let (presence, capabilities) =
            (if row.present { "present" } else { "not present" }, truth.facts.pictures.capabilities(row.capabilities));
        format!("{} in {}, {presence}, with {capabilities:?}", truth.name(row.device), truth.name(row.crew))
    })
}

fn heading(truth: &Truth, roster: &Roster) -> String {
    format!("{}, in the roster of {},", truth.shown(roster.read), truth.name(roster.unit))
}

fn row_of(roster: &Roster, device: NodeId) -> Option<&Row> {
    roster.rows.binary_search_by_key(&device, |row| row.device).ok().map(|place| &roster.rows[place])
}

fn judge_sample(truth: &Truth, members: &Members, roster: &Roster, findings: &mut Findings) {
    let (read, unit, placements) = (roster.read, roster.unit, &truth.placements);
    let is_ancestor = !roster.stale && truth.tree.is_unit(read.node) && truth.tree.contains(read.node, unit);
    for row in roster.rows.iter() {
        let what = || format!("{} had {}", heading(truth, roster), describe(truth, Some(row)));
        let required = is_ancestor.then(|| presence(truth, row.device, read)).flatten();
        let since = if required == Some(true) { read.sent - GRACE } else { 0 };
        let in_place = truth.tree.contains(unit, row.crew)
            && placements.of(row.device).crews_within(since, read.at).any(|crew| crew == row.crew);
        findings.check(Promise::CountedOnce, in_place, || format!("{}, which is not where it was", what()));
        if let Some(present) = required {
            let path = if present { "with" } else { "without" };
            findings.check(Promise::CountedOnce, row.present == present, || {
                format!("{}, after 60 s {path} a path", what())
            });
        }
        let ever_set = members.of(row.device).capabilities.candidates(0, read.at).contains(&row.capabilities);
        findings.check(Promise::Converged, ever_set, || format!("{}, which it had never set", what()));
    }
    for &device in
        placements.visitors(&unit).iter().filter(|&&device| !roster.stale && row_of(roster, device).is_none())
    {
        let inside = placements.surely_in(device, unit);
        let arrived =
            is_ancestor && presence(truth, device, read) == Some(true) && inside.covers(read.sent - GRACE, read.at);
        findings.check(Promise::CountedOnce, !arrived && !inside.covers(0, read.at), || {
            format!("{} left out {}", heading(truth, roster), truth.name(device))
        });
    }
}

fn judge_final(truth: &Truth, members: &Members, roster: &Roster, findings: &mut Findings) {
    let expected = truth.placements.members(&roster.unit);
    let true_row = |device| expected.binary_search(&device).is_ok().then(|| &members.of(device).row);
    let mut devices = expected.iter().copied().chain(roster.rows.iter().map(|row| row.device));
    let matches = roster.rows.iter().eq(expected.iter().map(|&device| &members.of(device).row));
    findings.check(Promise::Converged, matches, || {
        let wrong = devices.find(|&device| row_of(roster, device) != true_row(device));
        let [shown, right] =
            [wrong.and_then(|device| row_of(roster, device)), wrong.and_then(true_row)].map(|row| describe(truth, row));
        format!("{} had {shown}, where the truth is {right}", heading(truth, roster))
    });
}
