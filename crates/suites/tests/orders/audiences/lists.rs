//! An order to a list binds each name as an order to that name alone would.

use echelon_api::{EntryType, NewCommand, Reply, Request};
use echelon_scenario::StartDisk;
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

const LONER: &str = "d2-s1-c1-u1";

fn to_all(names: &[&str]) -> NewCommand {
    NewCommand { targets: names.iter().map(|&name| name.into()).collect(), ..evacuation("") }
}

fn settled() -> Cluster {
    let mut cluster = Cluster::ready("2x1x2x2", 1);
    cluster.run_for(30 * SECOND);
    cluster
}

#[track_caller]
fn expect_settled(cluster: &mut Cluster, id: &str) {
    cluster.expect("the roll call is whole, with no one pending", |cluster| {
        let roll_call = cluster.at("ic").roll_call(id);
        roll_call.pending.is_empty() && roll_call.partial.is_none() && !roll_call.stale
    });
}

#[test]
fn it_has_one_roll_call_which_waits_for_no_one_else() {
    let mut cluster = settled();
    cluster.cut("d2-s1-c2");
    cluster.run_for(2 * MINUTE);
    let Ok(Reply::Issued(issued)) = cluster.call("ic", issue(to_all(&[LONER, CREW, DEVICE]))) else { panic!() };
    assert_eq!(issued.devices, Some(3));
    expect_settled(&mut cluster, &issued.id);
    let roll_call = cluster.at("ic").roll_call(&issued.id);
    assert_eq!(
        (roll_call.targets, roll_call.applied_names.unwrap()),
        (3, [DEVICE, MATE, LONER].map(String::from).into())
    );
    assert_eq!(roll_call.command.target_names, [CREW, DEVICE, LONER]);
    assert_eq!(cluster.at(DEVICE).entries_for(&issued.id), [EntryType::Applied]);
    assert_eq!(cluster.at("d1-s1-c2").standing(), [""; 0]);

    let later = cluster.at("ic").evacuate("d2");
    cluster.expect_delivery("d2-s1-c1-u2", &later);
    assert_eq!((cluster.at("d2-s1-c1-u2").inbox().len(), cluster.at("d2-s1-c1-u2").doubt_of(&later)), (1, None));
}

#[test]
fn it_follows_a_named_device_binds_a_newcomer_and_names_one_who_left() {
    let mut cluster = settled();
    [DEVICE, LONER].into_iter().for_each(|device| _ = cluster.cut(device));
    let id = cluster.at("ic").issue(to_all(&[CREW, LONER]));
    cluster.run_for(5 * SECOND);
    for (device, crew) in [(DEVICE, "d2-s1-c2"), (LONER, "d1-s1-c2"), ("d2-s1-c2-u1", CREW)] {
        cluster.walk(device, crew);
        cluster.call(device, place(crew)).unwrap();
    }
    cluster.heal();
    cluster.run_for(MINUTE);
    let roll_call = cluster.at("ic").roll_call(&id);
    assert_eq!(roll_call.applied_names.unwrap(), [MATE, LONER, "d2-s1-c2-u1"]);
    assert_eq!((roll_call.left, cluster.at(DEVICE).inbox()), (vec![DEVICE.to_owned()], vec![]));

    cluster.call("ic", cancel(&id)).unwrap();
    expect_settled(&mut cluster, &id);
    assert_eq!(cluster.at(LONER).entries_for(&id).last(), Some(&EntryType::Cancelled));
}

#[test]
fn a_retry_after_a_lost_disk_is_the_same_order_only_with_the_same_names() {
    let mut cluster = settled();
    let keyed = |names| Request::Issue { command: to_all(names), key: Some("k".to_owned()) };
    let Ok(Reply::Issued(first)) = cluster.call("ic", keyed(&[CREW, LONER])) else { panic!() };
    expect_settled(&mut cluster, &first.id);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.call("ic", keyed(&[CREW, LONER])), Ok(Reply::Issued(first)));
    assert_eq!(cluster.at("ic").refusal(keyed(&[CREW, "d2"])), echelon_api::ErrorCode::Conflict);
}

#[test]
#[ignore = "slow"]
fn five_hundred_scattered_names_are_one_order() {
    let mut cluster = Cluster::ready("2x10x5x10", 1);
    let names = cluster.names();
    let names = Vec::from_iter(names.iter().rev().step_by(2).take(500).map(String::as_str));
    let id = cluster.at("ic").issue(to_all(&names));
    cluster.run_for(20 * SECOND);
    let roll_call = cluster.at("ic").roll_call(&id);
    assert_eq!((roll_call.targets, roll_call.applied), (500, 500));
}
