//! Turns a drawn scenario's orders into orders to lists and areas, and adds a few. It keeps its troubles.

use echelon_incident::NodeId;
use echelon_scenario::{Scenario, generator};
use rand::Rng;

use super::draft::Draft;

/// `text` is a valid scenario.
pub fn with_audiences(seed: u64, text: &str) -> String {
    let plain: Scenario = text.parse().expect("the swarm draws valid scenarios");
    let mut draft = Draft::amending(generator(seed, "swarm audiences", 0), &plain, text, |draft, step| {
        if step.contains("do = \"command\"") && !step.contains("\"reassign\"") {
            narrow(draft);
        }
    });
    for _ in 0..draft.rng.random_range(1..=4) {
        let (before, at_s, unit) = (draft.text.len(), draft.moment(), draft.unit());
        let (issuer, kind) = (draft.pick(&[NodeId::IC, unit]), draft.pick(&["evacuate", "evacuate", "notice"]));
        draft.begin_step(at_s, "command");
        draft.command(issuer, kind);
        draft.nodes(draft.tree.tier(issuer));
        narrow(&mut draft);
        // Its issuer may have been retired by then.
        if draft.text.parse::<Scenario>().is_err() {
            draft.text.truncate(before);
        }
    }
    draft.finish()
}

fn narrow(draft: &mut Draft) {
    match draft.pick(&[None, None, Some(0.1), Some(0.5), Some(0.8)]) {
        Some(share) => draft.key("area_share", share),
        None => draft.key("together", true),
    }
}
