//! Adds an evacuation to a drawn scenario, and answers, accounts and maydays around its troubles.

use echelon_incident::{NodeId, Tier};
use echelon_scenario::{Scenario, generator};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::draft::Draft;

/// `text` is a valid scenario.
pub fn with_answers(seed: u64, text: &str) -> String {
    let plain: Scenario = text.parse().expect("the swarm draws valid scenarios");
    let mut draft = Draft::amending(generator(seed, "swarm answers", 0), &plain, text, |_, _| {});
    let unit = draft.unit();
    let issuer = draft.pick(&[NodeId::IC, NodeId::IC, unit]);
    let deputy = plain.deputy.then(|| "ic2".to_owned());
    let post = deputy.clone().filter(|_| issuer == NodeId::IC && draft.rng.random());
    // A step may name a unit that has been retired by then.
    let add = |draft: &mut Draft, step: &dyn Fn(&mut Draft)| {
        let before = draft.text.len();
        step(draft);
        if draft.text.parse::<Scenario>().is_err() {
            draft.text.truncate(before);
        }
    };
    add(&mut draft, &|draft| {
        let at_s = draft.pick(&[0.27, 1.27, 8.27]);
        draft.step_on(at_s, "command", &[issuer]);
        draft.word("issuer", &post.clone().unwrap_or_else(|| draft.tree.name(issuer)));
    });
    // Most come just before a trouble, or in the thick of it.
    let moment = |draft: &mut Draft| match plain.steps.choose(&mut draft.rng).filter(|_| draft.rng.random_bool(0.7)) {
        Some(step) => step.at_s + draft.pick(&[-3.0, -0.05, 0.3, 5.0, 25.0, 65.0]),
        None => draft.moment(),
    };
    for _ in 0..draft.rng.random_range(4..=10) {
        add(&mut draft, &|draft| {
            let (at_s, reply) = (moment(draft), draft.pick(&["safe", "safe", "safe", "accepted", "unable"]));
            let (highest, over_s) = (draft.pick(&[Tier::Ic, Tier::Ic, Tier::Crew]), draft.pick(&[0.0, 2.0, 10.0]));
            draft.begin_step(at_s, "answer");
            draft.word("reply", reply);
            draft.key("over_s", over_s);
            draft.nodes(highest);
        });
    }
    for _ in 0..draft.rng.random_range(1..=3) {
        let (device, tier) = (draft.device(issuer), draft.pick(&Tier::ALL[..4]));
        let above = draft.tree.ancestor(device, tier).expect("a device has a unit of each tier");
        let crew = draft.tree.ancestor(device, Tier::Crew).expect("a device has a crew");
        let (named, first_s) = (draft.pick(&[device, crew]), moment(&mut draft));
        for (round, remove) in [false, true, false].into_iter().enumerate().take(draft.rng.random_range(1..=3)) {
            add(&mut draft, &|draft| {
                let at_s = first_s + round as f64 * draft.pick(&[0.5, 4.0, 30.0]);
                draft.step_on(at_s, "account", &[named]);
                let by = deputy.clone().filter(|_| draft.rng.random_bool(0.3));
                draft.word("by", &by.unwrap_or_else(|| draft.tree.name(above)));
                draft.key("remove", remove);
            });
        }
    }
    add(&mut draft, &|draft| {
        let (at_s, device) = (moment(draft), draft.device(issuer));
        draft.step_on(at_s, "burst", &[device]);
        draft.word("kind", "mayday");
    });
    add(&mut draft, &leave_when_out);
    draft.finish()
}

/// Someone who is safe or accounted for leaves the unit that gave the order, and then calls mayday or gets a new radio.
fn leave_when_out(draft: &mut Draft) {
    let (at_s, tier) = (draft.quiet_moment() / 2.0, draft.pick(&[Tier::Division, Tier::Strike, Tier::Crew]));
    let unit = NodeId(draft.rng.random_range(draft.tree.ids_below(NodeId::IC, tier)));
    let (device, name) = (draft.device(unit), draft.tree.name(unit));
    draft.step_on(at_s, "command", &[unit]);
    draft.word("issuer", &name);
    if draft.rng.random() {
        draft.step_on(at_s + 4.0, "answer", &[device]);
        draft.word("reply", "safe");
        draft.key("over_s", 0);
    } else {
        draft.step_on(at_s + 4.0, "account", &[device]);
        draft.word("by", &name);
    }
    draft.step_on(at_s + 8.0, "move", &[device]);
    draft.word("to", "any");
    let then_s = at_s + draft.pick(&[8.5, 15.0, 30.0]);
    match draft.rng.random() {
        true => super::plots::mayday(draft, then_s, device),
        false => draft.step_on(then_s, "replace", &[device]),
    }
}
