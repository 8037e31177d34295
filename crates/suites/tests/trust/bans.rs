//! A node gets the bans of its TAK gateway back, whatever disk or radio it has.

use std::sync::Arc;

use echelon_api::{Bans, ErrorCode, Reply, Request};
use echelon_incident::{Amendment, Ban, Edit};
use echelon_node::wire::Item;
use echelon_scenario::StartDisk;
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

const LOST: &str = "000102030405060708090a0b0c0d0e0f";

fn ban(certificate: &str) -> Request {
    Request::Ban(echelon_api::Ban { certificate: certificate.to_owned() })
}

fn bans(cluster: &mut Cluster, node: &str) -> Bans {
    cluster.call(node, Request::Bans).map(echelon_api::body_of!(Bans)).unwrap()
}

#[test]
fn an_emptied_node_doubts_its_bans_until_it_has_them_back() {
    for node in [DEVICE, CREW, "d1", "ic"] {
        let mut cluster = Cluster::ready("2x2x2x2", 1);
        assert!(matches!(cluster.call(node, ban(LOST)), Ok(Reply::Banned(_))));
        cluster.run_for(10 * SECOND);
        cluster.cut(node);
        cluster.restart(node, StartDisk::Empty);
        cluster.heal();
        while !bans(&mut cluster, node).doubts.is_empty() {
            assert!(cluster.now() < 3 * MINUTE, "{node} stays in doubt");
            cluster.run_for(SECOND / 100);
        }
        assert_eq!(bans(&mut cluster, node).certificates, [LOST], "{node}");
        assert_eq!(bans(&mut cluster, MATE), Bans::default());
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at("ic").roster("ic").members.len(), 16, "a ban changes no roster");
    }
}

#[test]
fn a_radio_that_hears_no_one_keeps_its_bans_and_its_doubt() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    cluster.cut(DEVICE);
    [LOST, &LOST.to_uppercase()].into_iter().for_each(|again| _ = cluster.call(DEVICE, ban(again)).unwrap());
    assert_eq!(cluster.at(DEVICE).refusal(ban("engine-7")), ErrorCode::BadRequest);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(10 * MINUTE);
    let Bans { certificates, doubts } = bans(&mut cluster, DEVICE);
    assert_eq!((certificates, doubts[0].code.as_str()), (vec![LOST.to_owned()], "bans_unchecked"));
    cluster.heal();
    cluster.expect("ic has it", |cluster| cluster.at("ic").counter("held_amendments") == 1);
}

#[test]
fn a_unit_that_has_lost_the_ban_too_does_not_end_the_doubt() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.call(DEVICE, ban(LOST)).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.cut(CREW);
    [DEVICE, CREW].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    cluster.run_for(5 * MINUTE);
    let Bans { certificates, doubts } = bans(&mut cluster, DEVICE);
    let codes = Vec::from_iter(doubts.iter().map(|doubt| doubt.code.as_str()));
    assert_eq!((certificates.len(), codes), (0, vec!["bans_unconfirmed"]));
    cluster.heal();
    cluster.expect("the doubt ends", |cluster| bans(cluster, DEVICE).doubts.is_empty());
    assert_eq!(bans(&mut cluster, DEVICE).certificates, [LOST]);
}

#[test]
fn a_captured_relay_bans_for_no_other_node_and_fills_no_memory() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    let mut relay = Captured::take(&mut cluster, CREW);
    relay.link(&mut cluster, STRIKE);
    let forge = |ban: Ban| Item::Amendment(Arc::new(Amendment::sign(Edit::Ban(ban.into()), &relay.credentials)));
    let genuine = Ban::sign([0; 16], &cluster.authority().credentials(cluster.id(DEVICE))).ban().unwrap().clone();
    let own = Ban::sign([0; 16], &relay.credentials).ban().unwrap().clone();
    let forged = [forge(Ban { by: genuine.by, ..own }), forge(genuine)];
    relay.say(&mut cluster, STRIKE, &forged);
    assert_eq!(["signatures_refused", "held_amendments"].map(|name| cluster.at(STRIKE).counter(name)), [2, 0]);

    for number in 0..300_u128 {
        let ban = Item::Amendment(Arc::new(Ban::sign(number.to_be_bytes(), &relay.credentials)));
        relay.say(&mut cluster, STRIKE, &[ban]);
    }
    cluster.run_for(2 * MINUTE);
    cluster.restart(STRIKE, StartDisk::Kept);
    assert_eq!([STRIKE, "ic"].map(|unit| cluster.at(unit).counter("held_amendments")), [256, 256]);
}

/// Bug 2222.
#[test]
fn a_new_radio_that_brings_its_crew_the_news_has_the_old_ones_bans_once_it_has_no_doubt() {
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        cluster.call(DEVICE, ban(LOST)).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.cut("d1");
        let key = key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
        cluster.start_new(DEVICE, &key);
        cluster.run_for(4 * SECOND);
        cluster.heal();
        cluster.expect("its doubt ends", |cluster| bans(cluster, DEVICE).doubts.is_empty());
        assert_eq!(bans(&mut cluster, DEVICE).certificates, [LOST], "seed {seed}");
    }
}
