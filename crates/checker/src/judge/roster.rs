//! That rosters hold the right devices, with the right presence.

use echelon_incident::NodeId;

use super::currency::{held_at_start, judge_empty_crews, speaks_for};
use super::presence::Presence;
use super::rejoin::{Part, Returns};
use crate::facts::pictures::{Roster, Row};
use crate::findings::{Breach, Findings};
use crate::report::Promise;
use crate::time::GRACE;
use crate::truth::Truth;
use crate::truth::members::Members;
use crate::truth::network::Certainty;

pub fn judge(truth: &Truth, members: &Members, returns: &mut Returns, findings: &mut Findings) {
    judge_twins(truth, findings);
    for roster in &truth.facts.pictures.rosters {
        if roster.read.is_final {
            judge_final(truth, members, roster, findings);
        } else {
            judge_sample(truth, members, roster, findings);
            judge_refilled(truth, roster, findings);
            judge_empty_crews(truth, roster, findings);
        }
        for row in roster.rows.iter().filter(|row| row.present) {
            let capabilities = &members.of(row.device).capabilities;
            let is_current = |returned| capabilities.candidates(returned, roster.read.at).contains(&row.capabilities);
            returns.show(row.device, roster.read, Part::Row, is_current);
        }
    }
}

fn describe(truth: &Truth, row: Option<&Row>) -> String {
    row.map_or("no row".to_owned(), |row| {
        let (presence, capabilities) =
            (if row.present { "present" } else { "not present" }, truth.facts.pictures.capabilities(row.capabilities));
        let shift = if row.off_shift { ", off shift" } else { "" };
        format!("{} in {}, {presence}{shift}, with {capabilities:?}", truth.name(row.device), truth.name(row.crew))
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
    let is_ancestor = truth.tree.is_unit(read.node)
        && truth.chains().under(unit, truth.tree.scope(read.node), Certainty::Surely).contains(read.at);
    let presence = Presence::new(truth, read);
    let required = |device| is_ancestor.then(|| presence.required(device)).flatten();
    for row in roster.rows.iter() {
        let what = || format!("{} had {}", heading(truth, roster), describe(truth, Some(row)));
        let required = required(row.device);
        let was_there = |since| {
            truth.tree.is_crew(row.crew)
                && truth.chains().under(row.crew, unit, Certainty::Maybe).touches(since, read.at)
                && placements.of(row.device).crews_within(since, read.at).any(|crew| crew == row.crew)
        };
        let in_place = was_there(if required == Some(true) { read.sent - GRACE } else { 0 });
        findings.check_as(Breach::wrong_if(!in_place && !was_there(0)), Promise::CountedOnce, in_place, || {
            format!("{}, which is not where it was", what())
        });
        if let Some(present) = required {
            let why = if present { "after 60 s with a path" } else { "with no answer from it that was under 60 s old" };
            findings.check_as(Breach::wrong_if(!present), Promise::CountedOnce, row.present == present, || {
                format!("{}, {why}", what())
            });
        }
        let member = members.of(row.device);
        let ever_set = member.capabilities.candidates(0, read.at).contains(&row.capabilities)
            && (!row.off_shift || member.off_shift.candidates(0, read.at).contains(&true));
        findings.check(Promise::Converged, ever_set, || format!("{}, which it had never set", what()));
    }
    for &device in placements.visitors(&unit).iter().filter(|&&device| row_of(roster, device).is_none()) {
        let inside = placements.surely_in(device, unit);
        let arrived = required(device) == Some(true) && inside.covers(read.sent - GRACE, read.at);
        let dropped = !roster.stale && inside.covers(0, read.at) && !truth.may_seem_gone(device, unit, read);
        findings.check_as(Breach::wrong_if(dropped), Promise::CountedOnce, !arrived && !dropped, || {
            format!("{} left out {}", heading(truth, roster), truth.name(device))
        });
    }
}

/// A roster given as current has each move that the node's neighbours showed when it started, or a later one. It may lack
/// one into a crew that it has as empty and that has lately been out of reach, if it says so.
fn judge_refilled(truth: &Truth, roster: &Roster, findings: &mut Findings) {
    let (read, placements) = (roster.read, &truth.placements);
    let earlier = held_at_start(truth, (read, None), &truth.facts.pictures.rosters, |roster| roster.read);
    let is_binding = |earlier: &&Roster| !roster.stale && speaks_for(truth, read, roster.unit, earlier.read.node);
    for earlier in earlier.into_iter().filter(is_binding) {
        for known in earlier.rows.iter().filter(|row| truth.tree.parent(row.device) != Some(row.crew)) {
            let (placement, row) = (placements.of(known.device), row_of(roster, known.device));
            // From when its first move there was over.
            let arrivals = placement.moves.iter().filter(|moved| moved.version.value == known.crew);
            let since =
                arrivals.map(|moved| moved.version.done.saturating_add(2)).min().unwrap_or(0).min(earlier.read.at);
            let mut crews = placement.crews_within(since, read.at);
            let is_as_new = match row {
                Some(row) => crews.any(|crew| crew == row.crew),
                None => {
                    !placements.surely_in(known.device, roster.unit).covers(earlier.read.sent, read.at)
                        || crews
                            .any(|crew| !truth.chains().under(crew, roster.unit, Certainty::Surely).covers(0, read.at))
                }
            };
            let is_in_doubt = || {
                roster.doubted.contains(&known.crew)
                    && roster.rows.iter().all(|row| row.crew != known.crew)
                    && !truth.steady(known.crew, read.node).covers(read.sent.saturating_sub(GRACE), read.at)
            };
            findings.check(Promise::CaughtUp, is_as_new || is_in_doubt(), || {
                let (shown, witness, known) =
                    (describe(truth, row), truth.shown(earlier.read), describe(truth, Some(known)));
                format!("{} gave as current {shown}, though {witness} had {known}", heading(truth, roster))
            });
        }
    }
}

fn judge_final(truth: &Truth, members: &Members, roster: &Roster, findings: &mut Findings) {
    let expected = truth.placements.members(&roster.unit);
    let true_row = |device| expected.binary_search(&device).is_ok().then(|| &members.of(device).row);
    let mut devices = expected.iter().copied().chain(roster.rows.iter().map(|row| row.device));
    let true_rows = || expected.iter().map(|&device| members.of(device).row);
    let matches = roster.rows.iter().copied().eq(true_rows());
    let is_wrong = !matches && !roster.rows.iter().map(|&row| Row { present: true, ..row }).eq(true_rows());
    findings.check_as(Breach::unsettled_if(is_wrong), Promise::Converged, matches, || {
        let wrong = devices.find(|&device| row_of(roster, device) != true_row(device));
        let [shown, right] =
            [wrong.and_then(|device| row_of(roster, device)), wrong.and_then(true_row)].map(|row| describe(truth, row));
        format!("{} had {shown}, where the truth is {right}", heading(truth, roster))
    });
}

fn judge_twins(truth: &Truth, findings: &mut Findings) {
    for &(read, device, times) in &truth.facts.pictures.twins.listings {
        findings.check(Promise::CountedOnce, times <= 1 + truth.twins_in(device, read), || {
            format!("{} listed {} twice in one reply", truth.shown(read), truth.name(device))
        });
    }
}
