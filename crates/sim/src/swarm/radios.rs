//! Gives a scenario on nets the radios that crews carry, and crews of their real size.

use echelon_scenario::{Scenario, generator};
use rand::Rng;

use super::draft::{Draft, STEP};

/// The rate in kbps, the key-up in ms, the modem, and the largest crew.
const RADIOS: [(f64, u32, &str, u32); 7] = [
    // FM at 9,600 baud, and at twice that.
    (9.6, 100, "plain", 20),
    (9.6, 150, "plain", 10),
    (19.2, 100, "plain", 20),
    // LoRa, from its fastest setting to one for long range.
    (21.9, 10, "meshcore", 20),
    (10.9, 20, "meshcore", 10),
    (6.25, 30, "meshcore", 10),
    (3.5, 30, "plain", 10),
];
/// The most crews that an incident may have for them to grow.
const FULL_CREWS_MAX: u32 = 4;
const STARTUP_S: u32 = 240;

/// `text` is one that [`on_nets`](super::on_nets) has drawn.
pub fn with_radios(seed: u64, text: &str) -> String {
    let before: Scenario = text.parse().expect("the swarm draws valid scenarios");
    let (mut rng, mut shape) = (generator(seed, "swarm radios", 0), before.shape.fan_outs());
    let (kbps, key_up_ms, modem, crew) = RADIOS[rng.random_range(0..RADIOS.len())];
    if shape[..3].iter().product::<u32>() <= FULL_CREWS_MAX && rng.random_bool(0.7) {
        shape[3] = shape[3].max(crew);
    }
    let mut draft = Draft::new(rng, seed, shape, before.duration_s as u32);
    draft.key("startup_s", STARTUP_S);
    // The table of nets is the last before the steps.
    let (top, steps) = text.split_at(text.find(STEP).unwrap_or(text.len()));
    let replaced = ["shape =", "duration_s =", "seed =", "startup_s =", "key_up_ms ="];
    draft.text.extend(top.split_inclusive('\n').filter(|line| !replaced.iter().any(|key| line.starts_with(key))));
    draft.key("kbps", kbps);
    draft.key("key_up_ms", key_up_ms);
    draft.word("modem", modem);
    draft.text += steps;
    draft.finish()
}

#[cfg(test)]
mod tests {
    use echelon_radio::Modem;

    use super::*;
    use crate::swarm::{on_nets, scenario_text};

    #[test]
    fn a_scenario_keeps_its_steps_and_gains_real_radios() {
        let draw = |seed| {
            let plain = on_nets(seed, &scenario_text(seed));
            let [before, after] = [&plain, &with_radios(seed, &plain)]
                .map(|it| it.parse::<Scenario>().unwrap_or_else(|error| panic!("{error}\n{it}")));
            assert!(after.load == before.load && after.steps.len() == before.steps.len());
            (after.shape.fan_outs()[3], after.net.unwrap().conditions)
        };
        let all = Vec::from_iter((0..300).map(draw));
        assert!(all.iter().any(|(crew, net)| *crew == 20 && net.key_up_ms == 100.0 && net.pair.kbps == 9.6));
        assert!(all.iter().any(|(crew, net)| *crew == 20 && net.modem == Modem::MeshCore));
        assert!(all.iter().any(|(_, net)| net.pair.kbps == 3.5));
    }
}
