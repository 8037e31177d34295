//! An uplink sends at the rate that it has been given.

use echelon_api::{ErrorCode, NewUnit, Request};
use echelon_incident::{NetSettings, Settings, Tier, Tree};
use echelon_radio::{LinkConditions, LinkOverride};
use echelon_sim::{Cluster, SECOND, StartDisk};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand_chacha::ChaCha8Rng;

use echelon_suites::*;

/// What the division puts on its uplink in the five seconds after a ridge, behind which it has gathered about 400 kilobits.
fn kbps_after_ridge(cluster: &mut Cluster) -> f64 {
    let ridge = cluster.cut("d1");
    // Random letters hardly compress.
    let random = &mut ChaCha8Rng::seed_from_u64(cluster.now());
    let events = [(); 250].map(|()| cluster.at(DEVICE).emit_critical(&Alphanumeric.sample_string(random, 190)));
    cluster.run_for(2 * MINUTE);
    cluster.mend(ridge);
    let [before, _] = cluster.air_bytes("d1");
    cluster.run_for(5 * SECOND);
    let [after, _] = cluster.air_bytes("d1");
    assert!(cluster.run_until(5 * MINUTE, |cluster| cluster.at("ic").has_critical(&events[249])));
    cluster.run_for(MINUTE);
    (after - before) as f64 * 8.0 / 5e3
}

/// The division's uplink could carry 1,000 kbps.
fn with_fast_uplink(settings: Settings) -> Cluster {
    let mut cluster = ready_with("1x1x1x1", settings);
    cluster.change_uplink("d1", LinkOverride { kbps: Some(1e3), ..LinkOverride::default() });
    cluster
}

#[track_caller]
fn assert_kbps(cluster: &mut Cluster, expected: std::ops::Range<f64>) {
    let kbps = kbps_after_ridge(cluster);
    assert!(expected.contains(&kbps), "{kbps}");
}

#[test]
fn a_posts_word_speeds_an_open_link_up_or_slows_it_and_outlasts_lost_disks() {
    let mut cluster = with_fast_uplink(Settings::default());
    assert_kbps(&mut cluster, 10.0..20.5);
    cluster.call("ic", rate("d1", 1e3)).unwrap();
    cluster.run_for(10 * SECOND);
    assert_kbps(&mut cluster, 60.0..1e3);
    for node in ["ic", "d1"] {
        cluster.restart(node, StartDisk::Empty);
        cluster.run_for(3 * MINUTE);
    }
    assert_kbps(&mut cluster, 60.0..1e3);
    cluster.call("ic", rate("d1", 9.6)).unwrap();
    cluster.run_for(10 * SECOND);
    assert_kbps(&mut cluster, 4.8..10.1);
    assert_eq!(cluster.at("ic").criticals().len(), 1_000);
}

#[test]
fn the_rosters_rate_holds_until_the_upper_end_is_slower() {
    let mut cluster = with_fast_uplink(Settings { unit_kbps: [("d1".to_owned(), 1e3)].into(), ..Settings::default() });
    assert_kbps(&mut cluster, 60.0..1e3);
    cluster.call("ic", rate("ic", 48.0)).unwrap();
    cluster.run_for(10 * SECOND);
    assert_kbps(&mut cluster, 24.0..48.5);
}

#[test]
fn an_orders_copies_do_not_fill_a_fast_link() {
    let [slower, faster] = [256.0, 1e5].map(|kbps| {
        let uplink_kbps = [(Tier::Division, kbps)].into();
        let mut cluster = ready_with("1x1x1x1", Settings { uplink_kbps, ..Settings::default() });
        cluster.change_uplink("d1", LinkOverride { delay_ms: Some(300.0), ..LinkOverride::default() });
        cluster.run_for(MINUTE);
        let [_, before] = cluster.air_bytes("d1");
        (0..5).for_each(|_| cluster.expect_service(DEVICE));
        (0..5).for_each(|_| _ = cluster.at("ic").evacuate("d1"));
        cluster.expect_service(DEVICE);
        cluster.air_bytes("d1")[1] - before
    });
    assert!(faster < 2 * slower, "{slower} bytes, and then {faster}");
}

#[test]
fn a_rate_that_can_not_hold_is_refused_and_changes_nothing() {
    let net = Some(NetSettings { tiers: vec![Tier::Strike, Tier::Crew], ..NetSettings::default() });
    let (tree, settings) = (Tree::from_shape("1x1x1x1".parse().unwrap()), Settings { net, ..Settings::default() });
    let mut cluster = Cluster::new(tree, settings, LinkConditions::default(), 1);
    cluster.run_for(2 * MINUTE);
    let crew_under = |parent: &str| {
        let (parent, tier) = (Some(parent.to_owned()), Some("crew".to_owned()));
        let unit = NewUnit { unit: "Engine 7".to_owned(), parent, tier, kbps: Some(256.0), ..NewUnit::default() };
        Request::AddUnit { unit, key: None }
    };
    let before = units_at(&mut cluster, "ic").units;
    let cases = [
        (rate("d1", 0.5), "kbps is 0.5"),
        (rate("d1", 1e7), "kbps is 10000000"),
        (rate(CREW, 256.0), "shared net"),
        (crew_under(STRIKE), "shared net"),
    ];
    for (request, cause) in cases {
        let error = cluster.call("ic", request).unwrap_err();
        assert!(error.code == ErrorCode::BadRequest && error.message.contains(cause), "{error:?}");
    }
    assert_eq!(cluster.at("d1").refusal(rate(STRIKE, 256.0)), ErrorCode::WrongTier);
    assert_eq!(units_at(&mut cluster, "ic").units, before);
    cluster.call("ic", crew_under("d1")).unwrap();
    assert_eq!(Vec::from_iter(units_at(&mut cluster, "ic").units.iter().filter_map(|unit| unit.kbps)), [256.0]);
}
