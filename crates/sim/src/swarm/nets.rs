//! Moves a drawn scenario onto shared channels. It keeps its troubles, and gains those that only a net has.

use echelon_incident::Tier;
use echelon_scenario::{Scenario, generator};
use rand::Rng;

use super::draft::{Choices, Draft, STEP};

const TIERS: [&[Tier]; 4] = [&[Tier::Crew], &[Tier::Strike], &[Tier::Crew, Tier::Strike], &[Tier::Crew, Tier::Strike]];
/// A net would take these from `[link]`, which may be a satellite's.
const TIMING: Choices = &[("delay_ms", &["20", "20", "5", "100"]), ("jitter_ms", &["0", "0", "0", "10"])];
const NET: Choices = &[
    ("key_up_ms", &["0", "60", "150"]),
    ("fade_ms", &["100", "1000"]),
    ("hidden", &["0", "1"]),
    ("standby_hidden", &["0.3", "1"]),
    ("mtu", &["200", "233", "508"]),
];
/// No modem is just as its settings say.
const MODEMS: Choices = &[("framing_bytes", &["4", "4", "12", "40"]), ("told_delay_ms", &["5", "20", "50"])];
const VOICE: Choices = &[("share", &["0.1", "0.1", "0.3", "0.6"]), ("burst_ms", &["300", "3000", "3000"])];
const LASTING: Choices = &[("for_s", &["3", "20", "75"])];
/// The most crews that an incident may have for them to grow to their real size.
const FULL_CREWS_MAX: u32 = 4;

/// `text` is a valid scenario on private links.
pub fn on_nets(seed: u64, text: &str) -> String {
    let plain: Scenario = text.parse().expect("the swarm draws valid scenarios");
    let (mut rng, mut shape) = (generator(seed, "swarm nets", 0), plain.shape.fan_outs());
    if shape[..3].iter().product::<u32>() <= FULL_CREWS_MAX && rng.random_bool(0.5) {
        shape[3] = 10;
    }
    let mut draft = Draft::new(rng, seed, shape, plain.duration_s as u32);
    let is_written = |line: &str| ["shape =", "duration_s =", "seed ="].iter().any(|key| line.starts_with(key));
    let mut parts = text.split(STEP);
    draft.text.extend(parts.next().unwrap_or_default().split_inclusive('\n').filter(|line| !is_written(line)));
    draft.table("net", NET, 0.25);
    draft.some(TIMING, 1.0);
    let tiers = draft.pick(&TIERS);
    draft.key("tiers", format_args!("{:?}", Vec::from_iter(tiers.iter().map(|tier| tier.name()))));

    let top = draft.text.clone();
    for step in parts {
        let is_on_net = step.contains("do = \"link\"") && format!("{top}{STEP}{step}").parse::<Scenario>().is_err();
        let is_of_link = |line: &str| line.starts_with("kbps") || line.starts_with("delay_ms");
        draft.text += STEP;
        draft.text.extend(step.split_inclusive('\n').filter(|line| !(is_on_net && is_of_link(line))));
    }
    for (verb, chance, counts, keys) in [("busy", 0.3, [1, 4], VOICE), ("share_channel", 0.2, [2, 2], &[])] {
        if draft.rng.random_bool(chance) {
            let (at_s, tier, count) = (draft.moment(), draft.pick(tiers).name(), draft.pick(&counts));
            draft.begin_step(at_s, verb);
            draft.key("nodes", format_args!("{{ tier = {tier:?}, count = {count} }}"));
            draft.some(LASTING, 0.7);
            draft.some(keys, 1.0);
        }
    }
    let steps = draft.text.split_off(top.len());
    draft.some(MODEMS, 0.3);
    draft.text += &steps;
    draft.finish()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::swarm::scenario_text;

    #[test]
    fn a_scenario_keeps_its_steps_and_some_gain_voice_or_a_shared_channel() {
        let mut texts = String::new();
        for seed in 0..500 {
            let plain = scenario_text(seed);
            let text = on_nets(seed, &plain);
            let [before, after] =
                [&plain, &text].map(|it| it.parse::<Scenario>().unwrap_or_else(|error| panic!("{error}\n{it}")));
            assert!(after.net.is_some() && after.load == before.load && after.steps.len() >= before.steps.len());
            texts += &text;
        }
        assert!(
            ["\"busy\"", "\"share_channel\"", "key_up_ms = 150", "kbps = 2.4"].iter().all(|mark| texts.contains(mark))
        );
    }
}
