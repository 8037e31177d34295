//! Adds orders that leaders give from their own radios to a drawn scenario, most of them in the thick of its troubles.
//! If it has accounts, leaders give some too.

use echelon_incident::{NodeId, Tier};
use echelon_scenario::{Deed, Scenario, generator};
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
        let (leader, kind) = (draft.device(unit), draft.pick(&["evacuate", "evacuate", "notice"]));
        draft.add_if_valid(|draft| {
            draft.begin_step(at_s, "command");
            draft.command(unit, kind);
            draft.word("by", &draft.tree.name(leader));
            draft.nodes(tier);
        });
    }
    draft.add_if_valid(ask_while_cut_off);
    for step in plain.steps.iter().filter(|step| matches!(step.deed, Deed::Account(_))).take(3) {
        draft.add_if_valid(|draft| account_amid_an_unable(draft, step.at_s));
    }
    draft.finish()
}

/// A leader, who may be cut off, accounts for someone who answers `unable` at about that time, and may then move.
fn account_amid_an_unable(draft: &mut Draft, at_s: f64) {
    let tier = draft.pick(&[Tier::Division, Tier::Strike, Tier::Crew]);
    let unit = NodeId(draft.rng.random_range(draft.tree.ids_below(NodeId::IC, tier)));
    let (leader, device) = (draft.device(unit), draft.device(unit));
    if draft.rng.random() {
        draft.step_on(at_s - 1.0, "cut", &[leader]);
        draft.some(&[("for_s", &["12", "25"])], 1.0);
    }
    draft.step_on(at_s, "account", &[device]);
    draft.word("by", &draft.tree.name(unit));
    draft.word("leader", &draft.tree.name(leader));
    let answer_s = at_s + draft.pick(&[-5.0, -0.1, 0.2, 3.0, 40.0]);
    draft.step_on(answer_s, "answer", &[device]);
    draft.word("reply", "unable");
    draft.key("over_s", 0);
    if draft.rng.random() {
        let mover = draft.pick(&[leader, device]);
        draft.step_on(at_s + 2.0, "move", &[mover]);
        draft.word("to", "any");
    }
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
