//! Adds orders that leaders give from their own radios to a drawn scenario, most of them in the thick of its troubles.

use echelon_incident::{NodeId, Tier};
use echelon_scenario::{Scenario, generator};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::draft::Draft;

/// `text` is a valid scenario.
pub fn with_leaders(seed: u64, text: &str) -> String {
    let plain: Scenario = text.parse().expect("the swarm draws valid scenarios");
    let mut draft = Draft::amending(generator(seed, "swarm leaders", 0), &plain, text, |_, _| {});
    for _ in 0..draft.rng.random_range(2..=6) {
        let trouble = plain.steps.choose(&mut draft.rng).map(|step| step.at_s);
        let at_s =
            trouble.map(|at_s| at_s + draft.pick(&[-0.3, -0.1, 0.2, 4.0, 15.0])).unwrap_or_else(|| draft.moment());
        let tier = draft.pick(&[Tier::Division, Tier::Strike, Tier::Crew]);
        let unit = NodeId(draft.rng.random_range(draft.tree.ids_below(NodeId::IC, tier)));
        let (before, leader, kind) =
            (draft.text.len(), draft.device(unit), draft.pick(&["evacuate", "evacuate", "notice"]));
        draft.begin_step(at_s, "command");
        draft.command(unit, kind);
        draft.word("by", &draft.tree.name(leader));
        draft.nodes(tier);
        // Its issuer may have been retired by then, or its leader may lead another unit.
        if draft.text.parse::<Scenario>().is_err() {
            draft.text.truncate(before);
        }
    }
    let before = draft.text.len();
    ask_while_cut_off(&mut draft);
    if draft.text.parse::<Scenario>().is_err() {
        draft.text.truncate(before);
    }
    draft.finish()
}

/// Several requests wait on one radio, and then go at once.
fn ask_while_cut_off(draft: &mut Draft) {
    let (at_s, tier) = (draft.moment(), draft.pick(&[Tier::Division, Tier::Strike, Tier::Crew]));
    let unit = NodeId(draft.rng.random_range(draft.tree.ids_below(NodeId::IC, tier)));
    let leader = draft.device(unit);
    draft.step_on(at_s - 10.0, "cut", &[leader]);
    draft.some(&[("for_s", &["12", "25"])], 1.0);
    draft.step_on(at_s - 8.0, "command", &[unit]);
    draft.word("issuer", &draft.tree.name(unit));
    draft.word("by", &draft.tree.name(leader));
    draft.repeat(1.0, 4);
}
