//! Adds short stories of one person to a drawn scenario: good news and bad, on the changed and rival routes of one evacuation.

use echelon_incident::{NodeId, Tier};
use echelon_scenario::{Scenario, generator};
use rand::Rng;

use super::draft::Draft;

/// `text` is a valid scenario.
pub fn with_setbacks(seed: u64, text: &str) -> String {
    let plain: Scenario = text.parse().expect("the swarm draws valid scenarios");
    let mut draft = Draft::amending(generator(seed, "swarm setbacks", 0), &plain, text, |_, _| {});
    for _ in 0..draft.rng.random_range(1..=2) {
        let (at_s, tier) = (draft.quiet_moment().floor() / 2.0 + 0.27, draft.pick(&[Tier::Division, Tier::Strike]));
        let unit = NodeId(draft.rng.random_range(draft.tree.ids_below(NodeId::IC, tier)));
        let device = draft.device(unit);
        draft.add_if_valid(|draft| give_routes(draft, at_s, unit, plain.deputy));
        let mut then_s = at_s;
        for is_good in [true, false, draft.rng.random(), false, draft.rng.random()] {
            then_s += draft.pick(&[2.0, 5.0, 9.0]);
            draft.add_if_valid(|draft| if is_good { good_news } else { bad_news }(draft, then_s, device));
        }
    }
    draft.finish()
}

/// The unit is cut off while it and a post both change its route. One of the two may then be cancelled.
fn give_routes(draft: &mut Draft, at_s: f64, unit: NodeId, has_deputy: bool) {
    let (name, after_s) = (draft.tree.name(unit), draft.pick(&[4.0, 10.0, 18.0]));
    let post = draft.pick(&["ic", "ic2"][..1 + usize::from(has_deputy)]);
    draft.step_on(at_s, "command", &[unit]);
    draft.word("issuer", &name);
    draft.key("replace_after_s", after_s);
    draft.key("replace_by", format_args!("{:?}", [&name, post]));
    if draft.rng.random() {
        draft.key("cancel_after_s", after_s + 25.0);
    }
    draft.step_on(at_s + after_s - 0.5, "cut", &[unit]);
    draft.some(&[("for_s", &["4", "10"])], 1.0);
}

fn answer(draft: &mut Draft, at_s: f64, device: NodeId, reply: &str) {
    draft.step_on(at_s, "answer", &[device]);
    draft.word("reply", reply);
    draft.key("over_s", 0);
}

fn account(draft: &mut Draft, at_s: f64, device: NodeId, by: NodeId, remove: bool) {
    draft.step_on(at_s, "account", &[device]);
    draft.word("by", &draft.tree.name(by));
    draft.key("remove", remove);
}

fn crew_of(draft: &Draft, device: NodeId) -> NodeId {
    draft.tree.parent(device).expect("a device has a crew")
}

fn good_news(draft: &mut Draft, at_s: f64, device: NodeId) {
    match draft.pick(&[None, None, Some(NodeId::IC), Some(NodeId::IC), Some(crew_of(draft, device))]) {
        None => answer(draft, at_s, device, "safe"),
        Some(unit) => account(draft, at_s, device, unit, false),
    }
}

/// The relay that took it may then be stolen, or the radio that gave it revoked.
fn bad_news(draft: &mut Draft, at_s: f64, device: NodeId) {
    let (crew, goes_on) = (crew_of(draft, device), draft.rng.random_bool(0.3));
    match draft.pick(&[Some("unable"), Some("unable"), Some("accepted"), None, None]) {
        None => {
            account(draft, at_s, device, crew, true);
            if goes_on {
                draft.step_on(at_s + 4.0, "replace_relay", &[crew]);
            }
        }
        Some(reply) => {
            answer(draft, at_s, device, reply);
            // A history goes by names, so it can't follow one that is retired and then given to a new radio.
            if goes_on && !draft.text.contains("do = \"retire\"") {
                draft.step_on(at_s + 1.5, "replace", &[device]);
                draft.some(&[("revoked_for_s", &["5", "40"])], 0.8);
            }
        }
    }
}
