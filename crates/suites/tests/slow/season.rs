//! A season that passes every cap on commands, one after another, leaves the main job as it was.

mod attic;
mod gone;

use echelon_api::NewCommand;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

#[test]
#[ignore = "slow"]
fn an_evacuation_is_confirmed_by_every_name_after_a_season_of_moves_restarts_orders_and_sweeps() {
    let mut cluster = Cluster::ready("2x2x1x70", 1);
    let devices: Vec<String> = cluster.names().into_iter().filter(|name| name.contains("-u")).collect();

    // Every other device changes places with one of the other division, and gets an order by name.
    let movers: Vec<&String> = devices.iter().step_by(2).collect();
    for mover in &movers {
        let (division, crew) = (if mover.starts_with("d1") { "d2" } else { "d1" }, &mover[2..8]);
        cluster.walk(mover, &format!("{division}{crew}"));
        cluster.call(mover, place(&format!("{division}{crew}"))).unwrap();
    }
    cluster.run_for(MINUTE);
    movers.iter().for_each(|mover| _ = cluster.at("ic").issue(notice(mover)));
    cluster.run_for(MINUTE);

    // The radios are off for the night. The issuer has hundreds of starts, and then more orders than one stream holds.
    devices.iter().for_each(|device| cluster.kill(device));
    for mover in movers.iter().cycle().take(300) {
        cluster.restart("ic", StartDisk::Kept);
        (0..2).for_each(|_| _ = cluster.at("ic").issue(notice(mover)));
    }
    cluster.run_for(5 * MINUTE);
    for number in 0..4_400 {
        let expires_s = (number % 20 != 0).then_some(600);
        cluster.at("ic").issue(NewCommand { expires_s, ..notice(movers[number % movers.len()]) });
    }
    cluster.cut(STRIKE);
    cluster.run_for(8 * SECOND);
    for seed in 0..220 {
        cluster.at("d1").issue(NewCommand { text: long_text(seed, 1_000), expires_s: Some(600), ..notice(STRIKE) });
    }
    cluster.run_for(62 * SECOND);
    cluster.heal();
    cluster.run_for(6 * MINUTE);
    let is_lower_unit = |name: &String| name.contains("-s") && !devices.contains(name);
    let lower_units: Vec<String> = cluster.names().into_iter().filter(is_lower_unit).collect();
    lower_units.iter().for_each(|unit| cluster.kill(unit));
    cluster.run_for(HOUR + 15 * MINUTE);
    assert!(cluster.at("ic").counter("held_commands") < 1_000, "what has expired is swept");

    cluster.restart("d1", StartDisk::Kept);
    lower_units.iter().chain(&devices).for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(5 * MINUTE);
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect("every name", |cluster| cluster.at("ic").roll_call(&id).pending.is_empty());
    for device in &devices {
        assert_eq!(cluster.at(device).doubt_of(&id), None, "{device}");
    }
}
