//! An order that has ended comes back to its issuer from whichever node has the last copy.

use echelon_api::{Answer, CommandState, NewCommand, Reply, Request, RollCallQuery};
use echelon_node::wire::{Item, Signed};
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::doubts::listed;
use echelon_suites::*;

/// Its state and who is unable, if the node knows the order.
fn roll(cluster: &mut Cluster, node: &str, id: &str) -> Option<(CommandState, Vec<String>)> {
    match cluster.call(node, Request::RollCall { id: id.to_owned(), query: RollCallQuery::default() }) {
        Ok(Reply::RollCall(roll)) => Some((roll.command.state, roll.unable)),
        _ => None,
    }
}

fn refuse(cluster: &mut Cluster, issuer: &str, order: NewCommand) -> String {
    let id = cluster.at(issuer).issue(order);
    cluster.expect_delivery(DEVICE, &id);
    cluster.call(DEVICE, answer(&id, Answer::Unable)).unwrap();
    id
}

/// A crew behind a ridge gives an order, and loses its disk once that has expired. One radio was off all along.
fn expired_and_lost(expires_s: u32) -> (Cluster, String) {
    let (mut cluster, sleeper) = (Cluster::ready("1x1x2x2", 1), "d1-s1-c1-u2");
    cluster.kill(sleeper);
    let ridge = cluster.cut(CREW);
    let id = refuse(&mut cluster, CREW, NewCommand { expires_s: Some(expires_s), ..evacuation(CREW) });
    cluster.run_for(u64::from(expires_s + 5) * SECOND);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.start(sleeper, StartDisk::Kept);
    cluster.mend(ridge);
    (cluster, id)
}

#[test]
fn a_radio_gives_an_expired_order_back_to_its_issuer_and_revives_it_nowhere() {
    for expires_s in [20, 600] {
        let (mut cluster, id) = expired_and_lost(expires_s);
        for _ in 0..expires_s + 60 {
            cluster.run_for(SECOND);
            assert!(roll(&mut cluster, CREW, &id).is_none_or(|(state, _)| state == CommandState::Expired));
        }
        for node in [CREW, "ic"] {
            assert_eq!(roll(&mut cluster, node, &id), Some((CommandState::Expired, vec![DEVICE.to_owned()])), "{node}");
        }
        assert_eq!(cluster.at("d1-s1-c1-u2").entries_for(&id), []);
    }
}

#[test]
fn a_cancelled_order_needs_no_proof_of_its_expiry() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let ridge = cluster.cut(CREW);
    let id = refuse(&mut cluster, CREW, NewCommand { expires_s: Some(120), ..evacuation(CREW) });
    cluster.run_for(5 * SECOND);
    cluster.call(CREW, cancel(&id)).unwrap();
    cluster.run_for(130 * SECOND);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.mend(ridge);
    let expected = Some((CommandState::Cancelled, vec![DEVICE.to_owned()]));
    cluster.expect("ic has it", |cluster| roll(cluster, "ic", &id) == expected);
}

/// The issuer and all units below it lose their disks, so no unit can prove the expiry for ten minutes.
#[test]
fn an_expired_order_that_only_radios_hold_is_back_within_a_minute_and_in_doubt_until_it_is_proved() {
    for lost in [&[CREW][..], &["d1", STRIKE, CREW]] {
        let (mut cluster, issuer) = (Cluster::ready("1x1x1x2", 1), lost[0]);
        cluster.kill(MATE);
        cluster.cut(issuer);
        let id = refuse(&mut cluster, issuer, NewCommand { expires_s: Some(600), ..evacuation(CREW) });
        cluster.run_for(605 * SECOND);
        lost.iter().for_each(|unit| cluster.kill(unit));
        lost.iter().for_each(|unit| cluster.start(unit, StartDisk::Empty));
        cluster.start(MATE, StartDisk::Kept);
        cluster.heal();
        for (wait, doubts) in [(MINUTE, &["expiry_unconfirmed"][..]), (11 * MINUTE, &[])] {
            cluster.run_for(wait);
            for node in [CREW, issuer, "ic"] {
                assert_eq!(listed(&mut cluster, node, &id), Some(with(CommandState::Expired, doubts)), "{node}");
                assert_eq!(roll(&mut cluster, node, &id).unwrap().1, [DEVICE], "{node}");
            }
            cluster.restart(issuer, StartDisk::Kept);
            assert_eq!(listed(&mut cluster, issuer, &id), Some(with(CommandState::Expired, doubts)));
        }
        assert_eq!(cluster.at(MATE).inbox(), []);
    }
}

#[test]
fn a_captured_radio_that_calls_an_order_expired_keeps_it_from_no_one() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.kill(MATE);
    let mut captured = Captured::take(&mut cluster, DEVICE);
    captured.link(&mut cluster, CREW);
    let order = cluster.at("ic").issue(NewCommand { expires_s: Some(3_600), ..notice("ic") });
    let lie = |captured: &Captured| {
        captured.heard.iter().find_map(|(_, item)| match item {
            Item::Command { id, header, signed: Signed::Body(body), .. } => {
                Some(command_item(*id, header.clone(), Signed::SaidExpired(body.clone())))
            }
            _ => None,
        })
    };
    captured.expect(&mut cluster, "it hears the order", |captured, _| lie(captured).is_some());
    let (lie, standing) = ([lie(&captured).unwrap()], Some(with(CommandState::Standing, &[])));
    captured.say(&mut cluster, CREW, &lie);
    assert_eq!(listed(&mut cluster, CREW, &order), standing);

    // Only `ic` has it now, and the units that have taken the radio's word are back in its reach a minute later.
    let ridge = cluster.cut("d1");
    let lost = ["d1", STRIKE, CREW];
    lost.iter().for_each(|unit| cluster.kill(unit));
    lost.iter().for_each(|unit| cluster.start(unit, StartDisk::Empty));
    cluster.start(MATE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    let mut captured = Captured::take(&mut cluster, DEVICE);
    captured.link(&mut cluster, CREW);
    captured.say(&mut cluster, CREW, &lie);
    cluster.run_for(MINUTE);
    for unit in lost {
        assert_eq!(listed(&mut cluster, unit, &order), Some(with(CommandState::Expired, &["expiry_unconfirmed"])));
    }
    assert_eq!(cluster.at(MATE).counter("held_commands"), 0);

    cluster.mend(ridge);
    cluster.expect_delivery(MATE, &order);
    for unit in ["ic", "d1", STRIKE, CREW] {
        assert_eq!(listed(&mut cluster, unit, &order), standing, "{unit}");
    }
}

#[test]
fn the_units_that_a_radio_has_left_give_back_its_ended_order() {
    for (expires_s, state) in [(None, CommandState::Cancelled), (Some(20), CommandState::Expired)] {
        for lost in [&["d1", "ic"][..], &[STRIKE, "d1", "ic"]] {
            let mut cluster = Cluster::ready("2x1x2x2", 1);
            let id = refuse(&mut cluster, "d1", NewCommand { expires_s, ..evacuation(DEVICE) });
            if expires_s.is_none() {
                cluster.call("d1", cancel(&id)).unwrap();
            }
            cluster.run_for(30 * SECOND);
            cluster.walk(DEVICE, "d2-s1-c1");
            cluster.call(DEVICE, place("d2-s1-c1")).unwrap();
            cluster.run_for(20 * SECOND);
            lost.iter().for_each(|node| cluster.kill(node));
            lost.iter().for_each(|node| cluster.start(node, StartDisk::Empty));
            cluster.run_for(100 * SECOND);
            for node in ["d1", "ic"] {
                assert_eq!(roll(&mut cluster, node, &id), Some((state, vec![DEVICE.to_owned()])), "{node}, {lost:?}");
            }
        }
    }
}
