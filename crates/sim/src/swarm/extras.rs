//! Adds messages, shifts and retirements as gone to a drawn scenario. It keeps its troubles.

use echelon_incident::Tier;
use echelon_scenario::{Scenario, generator};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::draft::Draft;

/// `text` is a valid scenario.
pub fn with_extras(seed: u64, text: &str) -> String {
    let plain: Scenario = text.parse().expect("the swarm draws valid scenarios");
    let mut draft = Draft::amending(generator(seed, "swarm extras", 0), &plain, text, |draft, step| {
        if step.contains("do = \"retire\"") && draft.rng.random() {
            draft.key("gone", true);
        }
    });
    // Most come just before a trouble, or in the thick of it.
    let moment = |draft: &mut Draft| match plain.steps.choose(&mut draft.rng).filter(|_| draft.rng.random_bool(0.8)) {
        Some(step) => step.at_s + draft.pick(&[-1.0, -0.05, 0.3, 5.0, 25.0, 65.0]),
        None => draft.moment(),
    };
    for _ in 0..draft.rng.random_range(2..=6) {
        let (at_s, to) = (moment(&mut draft), draft.pick(&[0, 1, 2, 2, 2, 3, 3]));
        draft.begin_step(at_s, "say");
        draft.word("to", Tier::ALL[to].name());
        let highest = draft.pick(&[Tier::ALL[to + 1], Tier::Device]);
        draft.nodes(highest);
    }
    for _ in 0..draft.rng.random_range(0..=4) {
        let (at_s, on) = (moment(&mut draft), draft.rng.random_bool(0.4));
        draft.begin_step(at_s, "duty");
        draft.key("on", on);
        draft.nodes(Tier::Device);
    }
    draft.finish()
}
