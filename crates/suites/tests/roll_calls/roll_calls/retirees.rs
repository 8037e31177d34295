//! A retired radio stays on an evacuation's roll call, and is awaited while the order may still be on its way to it.

use echelon_api::{Area, CommandKind, NewCommand};
use echelon_scenario::{Promise, Scenario};
use echelon_sim::{Cluster, Options, SECOND, StartDisk, run};

use echelon_suites::*;

/// What keeps the radio from hearing of the retirement and the order.
#[derive(Debug, Clone, Copy)]
enum Obstacle {
    Nothing,
    Cut(&'static str),
    Dead(&'static str, bool),
}

#[test]
fn a_retired_radio_in_contact_is_not_released_before_it_has_its_evacuation() {
    use Obstacle::*;
    let mut early = Vec::new();
    for obstacle in [Nothing, Cut(DEVICE), Cut(CREW), Cut(STRIKE), Dead(DEVICE, false), Dead(DEVICE, true)] {
        for (seed, issuer) in (1..=12).zip(["ic", "d1"].into_iter().cycle()) {
            let mut cluster = Cluster::changing("1x1x2x2", false, &[], seed);
            cluster.run_for(20 * SECOND);
            match obstacle {
                Nothing => {}
                Cut(node) => _ = cluster.cut(node),
                Dead(node, _) => cluster.kill(node),
            }
            let id = cluster.at(issuer).evacuate(issuer);
            cluster.call("ic", retirement(CREW, false)).unwrap();
            if !matches!(obstacle, Nothing) {
                cluster.run_for(90 * SECOND);
                cluster.heal();
            }
            if let Dead(node, is_wiped) = obstacle {
                cluster.start(node, if is_wiped { StartDisk::Empty } else { StartDisk::Kept });
            }
            let released = |cluster: &mut Cluster| {
                cluster.at(issuer).roll_call(&id).released.into_iter().find(|it| it.device == DEVICE)
            };
            let by = cluster.now() + MINUTE;
            while released(&mut cluster).is_none() {
                assert!(cluster.now() < by, "never released: {obstacle:?}, seed {seed}");
                cluster.run_for(SECOND / 50);
            }
            early.extend((!released(&mut cluster).unwrap().had_order).then_some((obstacle, seed)));
        }
    }
    assert!(early.is_empty(), "bug 2700: {early:?}");
}

/// Under several seeds, so that a change of timing does not hide the bug.
fn assert_true_roll_calls(text: &str) {
    let scenario: Scenario = text.parse().unwrap();
    for seed in scenario.seed..scenario.seed + 64 {
        let report = run(&Scenario { seed, ..scenario.clone() }, &Options::default()).unwrap();
        assert_eq!(report.promises[&Promise::TrueAcknowledgments].examples.first(), None, "seed {seed}");
    }
}

#[test]
#[ignore = "slow"]
fn a_cut_off_retired_radio_stays_in_the_roll_call_of_a_post_that_swaps_disks() {
    assert_true_roll_calls(include_str!("../../../../../journal/bugs/2623-2620200.toml"));
}

#[test]
#[ignore = "slow"]
fn a_cut_off_deputys_cancellation_names_the_outsiders_that_ic_has_retired() {
    assert_true_roll_calls(include_str!("../../../../../journal/bugs/2624-2620358.toml"));
}

#[test]
fn an_emptied_post_keeps_the_name_of_a_retiree_that_confirms_without_the_order() {
    let mut cluster = Cluster::changing("1x1x2x1", false, &[], 1);
    cluster.run_for(20 * SECOND);
    cluster.call("ic", retirement(CREW, false)).unwrap();
    while cluster.at(DEVICE).status().doubts.iter().all(|doubt| doubt.code != "retired") {
        cluster.run_for(SECOND / 1_000);
    }
    // Its word is held up, so the order is not for it, but no post can know that.
    let ridge = cluster.cut(DEVICE);
    cluster.run_for(20 * SECOND);
    cluster.restart("ic", StartDisk::Empty);
    let id = cluster.at("ic").evacuate("ic");
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [DEVICE]);
    cluster.mend(ridge);
    cluster.run_for(MINUTE);
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!((roll.targets, roll.released.len()), (2, 1), "bug 2623");
}

/// `DEVICE` joins the other crew as its own is retired as gone, and is out of reach when `d1` evacuates. Its new crew then leaves `d1`.
fn with_a_retiree_taken_along(seed: u64) -> (Cluster, String) {
    let mut cluster = Cluster::changing("2x1x2x1", false, &[], seed);
    let ridge = cluster.cut(STRIKE);
    cluster.at(DEVICE).call(place("d1-s1-c2")).unwrap();
    cluster.call("ic", retirement(CREW, true)).unwrap();
    cluster.mend(ridge);
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.call("ic", transfer("d1-s1-c2", "d2-s1")).unwrap();
    cluster.relink("d1-s1-c2", "d2-s1");
    cluster.run_for(2 * MINUTE);
    for node in ["d1", "ic"] {
        assert_eq!(cluster.at(node).roll_call(&id).pending, [DEVICE], "bug 3540, on {node}, seed {seed}");
    }
    (cluster, id)
}

#[test]
fn a_division_awaits_a_retired_radio_that_has_left_it_with_a_serving_crew() {
    for seed in 1..=10 {
        let (mut cluster, id) = with_a_retiree_taken_along(seed);
        cluster.restart("d1", StartDisk::Empty);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at("d1").roll_call(&id).pending, [DEVICE], "seed {seed}");
        cluster.walk(DEVICE, "d1-s1-c2");
        cluster.start(DEVICE, StartDisk::Kept);
        cluster.expect("its receipt", |cluster| cluster.at("d1").roll_call(&id).applied == 2);
    }
}

#[test]
fn that_wait_ends_when_the_radio_is_revoked_or_the_crew_is_retired() {
    for (seed, remedy) in (1..=10).zip([revocation(DEVICE), retirement("d1-s1-c2", true)].into_iter().cycle()) {
        let (mut cluster, id) = with_a_retiree_taken_along(seed);
        cluster.call("ic", remedy).unwrap();
        cluster.run_for(MINUTE);
        for node in ["d1", "ic"] {
            let roll = cluster.at(node).roll_call(&id);
            let is_released = roll.released.iter().any(|it| it.device == DEVICE);
            assert!(roll.pending.is_empty() && is_released, "on {node}, seed {seed}: {roll:?}");
        }
    }
}

#[test]
fn a_division_releases_a_radio_that_left_with_a_serving_crew_and_went_home_with_another() {
    for seed in 1..=10 {
        let mut cluster = Cluster::changing("2x1x2x1", false, &[], seed);
        // The order is on no disk but its issuer's until the radio has gone.
        _ = [STRIKE, "d1"].map(|unit| cluster.cut(unit));
        let id = cluster.at("d1").evacuate("d1");
        cluster.kill("d1");
        cluster.heal();
        cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
        cluster.relink(CREW, "d2-s1");
        cluster.run_for(MINUTE);
        cluster.at(DEVICE).call(place("d2-s1-c1")).unwrap();
        cluster.run_for(30 * SECOND);
        cluster.kill(DEVICE);
        cluster.call("ic", retirement("d2-s1-c1", true)).unwrap();
        cluster.start("d1", StartDisk::Kept);
        cluster.run_for(2 * MINUTE);
        for node in ["d1", "ic"] {
            let roll = cluster.at(node).roll_call(&id);
            let is_released = roll.released.iter().any(|it| it.device == DEVICE);
            assert!(roll.pending.is_empty() && is_released, "on {node}, seed {seed}: {roll:?}");
        }
    }
}

/// Bug 3248. Its word that it is outside an area puts it on the roll call of a notice, and lapses when it falls silent.
#[test]
fn only_an_evacuation_awaits_a_retired_radio_that_has_joined_a_serving_crew() {
    let mut cluster = Cluster::changing("1x1x2x1", false, &[], 1);
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.walk(DEVICE, "d1-s1-c2");
    cluster.at(DEVICE).call(place("d1-s1-c2")).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.at(DEVICE).emit(fix(35.0));
    let ring = vec![[-112.1, 33.9], [-111.9, 33.9], [-111.9, 34.1], [-112.1, 34.1], [-112.1, 33.9]];
    let area = NewCommand { area: Some(Area { coordinates: vec![ring] }), ..notice("ic") };
    let ids = [CommandKind::Notice, CommandKind::Evacuate].map(|kind| {
        let id = cluster.at("ic").issue(NewCommand { kind, ..area.clone() });
        cluster.expect("it is outside", |cluster| cluster.at("ic").roll_call(&id).outside == Some(1));
        id
    });
    cluster.kill(DEVICE);
    cluster.run_for(2 * MINUTE);
    let [of_notice, of_evacuation] = ids.map(|id| cluster.at("ic").roll_call(&id));
    assert_eq!((of_notice.pending.len(), of_notice.released.len()), (0, 1));
    assert_eq!(of_evacuation.pending, [DEVICE]);
}
