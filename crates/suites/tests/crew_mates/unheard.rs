//! A radio that hears its relay, and is not heard by it, has its crew-mates' help too.

use echelon_scenario::{CutDirection, FaultId};

use super::*;

fn lone_crew(seed: u64) -> Cluster {
    Cluster::ready_as("shape = '1x1x1x4'\nneighbours = false\n[net]\ntiers = ['crew']\nhidden = 0.0", seed)
}

fn weaken(cluster: &mut Cluster, device: &str) -> FaultId {
    cluster.cut_uplink(device, CutDirection::Up)
}

#[test]
fn a_radio_that_hears_its_relay_and_is_not_heard_is_carried_until_it_is() {
    for seed in 1..=2 {
        let mut cluster = lone_crew(seed);
        let fault = weaken(&mut cluster, DEVICE);
        call_mayday(&mut cluster, DEVICE, "pinned down");
        cluster.expect("ic has the mayday", |it| maydays(it, "ic").len() == 1);
        cluster.expect_service(DEVICE);
        cluster.run_for(MINUTE);
        assert!(cluster.at("ic").member(DEVICE).present && cluster.at(DEVICE).status().via.is_some());

        cluster.mend(fault);
        cluster.expect("it needs no mate", |it| it.at(DEVICE).status().via.is_none());
        members(4)[1..].iter().for_each(|mate| cluster.kill(mate));
        cluster.expect_service(DEVICE);
    }
}

#[test]
fn a_crew_that_hears_its_relay_and_is_not_heard_shares_maydays() {
    for seed in 1..=2 {
        let mut cluster = lone_crew(seed);
        members(4).iter().for_each(|device| _ = weaken(&mut cluster, device));
        let mayday = call_mayday(&mut cluster, DEVICE, "pinned down");
        // Radios that have nothing to say rest, and take a minute to notice.
        let have_it = |it: &mut Cluster| members(4).iter().all(|device| maydays(it, device).len() == 1);
        assert!(cluster.run_until(2 * MINUTE, have_it), "seed {seed}");
        cluster.kill(DEVICE);
        cluster.heal();
        expect_open(&mut cluster, &["ic"], &[&mayday]);
        cluster.expect_service(MATE);
    }
}
