//! Changes the routes of a drawn scenario's evacuations, and adds a few that are changed in the thick of its troubles.

use echelon_incident::{NodeId, Tier};
use echelon_scenario::{Scenario, generator};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::draft::Draft;

/// `text` is a valid scenario.
pub fn with_routes(seed: u64, text: &str) -> String {
    let plain: Scenario = text.parse().expect("the swarm draws valid scenarios");
    let mut draft = Draft::amending(generator(seed, "swarm routes", 0), &plain, text, |draft, step| {
        if step.contains("do = \"command\"") && !["\"reassign\"", "\"notice\""].iter().any(|kind| step.contains(kind)) {
            change(draft, plain.deputy);
        }
    });
    for _ in 0..draft.rng.random_range(1..=3) {
        let trouble = plain.steps.choose(&mut draft.rng).map(|step| step.at_s);
        let at_s = trouble.map(|at_s| at_s - draft.pick(&[0.2, 3.0, 15.0])).unwrap_or_else(|| draft.moment());
        let (before, unit) = (draft.text.len(), draft.unit());
        let issuer = draft.pick(&[NodeId::IC, unit]);
        draft.begin_step(at_s, "command");
        draft.command(issuer, "evacuate");
        draft.nodes(draft.tree.tier(issuer).max(Tier::Division));
        change(&mut draft, plain.deputy);
        // Its issuer may have been retired by then.
        if draft.text.parse::<Scenario>().is_err() {
            draft.text.truncate(before);
        }
    }
    let before = draft.text.len();
    miss_short_route(&mut draft, plain.deputy);
    if draft.text.parse::<Scenario>().is_err() {
        draft.text.truncate(before);
    }
    draft.finish()
}

/// A radio that has an evacuation is cut off for about as long as its replacement stands.
fn miss_short_route(draft: &mut Draft, has_deputy: bool) {
    let (at_s, unit) = (draft.quiet_moment(), draft.unit());
    draft.step_on(at_s, "command", &[unit]);
    draft.word("issuer", &draft.tree.name(unit));
    draft.key("replace_after_s", 6);
    draft.key("replace_expires_s", 10);
    let by = draft.pick(&["[]", "[\"ic\"]", "[\"ic\", \"ic2\"]"][..2 + usize::from(has_deputy)]);
    draft.key("replace_by", by);
    let device = draft.device(unit);
    draft.step_on(at_s + 4.0, "cut", &[device]);
    draft.some(&[("for_s", &["10", "20", "40"])], 1.0);
}

/// Two posts that change it at once give rival routes.
fn change(draft: &mut Draft, has_deputy: bool) {
    let after_s = draft.pick(&[0.05, 1.0, 4.0, 12.0, 30.0, 70.0]);
    draft.key("replace_after_s", after_s);
    let posts = ["[\"ic\"]", "[\"ic2\"]", "[\"ic\", \"ic2\"]"];
    if draft.rng.random() {
        let by = draft.pick(&posts[..if has_deputy { 3 } else { 1 }]);
        draft.key("replace_by", by);
    }
}
