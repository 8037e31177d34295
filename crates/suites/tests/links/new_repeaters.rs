//! A radio uses a repeater that was added after it was cut off, or that it has forgotten with its disk.

use echelon_api::{NewUnit, Request};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const REPEATER: &str = "r1";
const ON_NETS: &str = "net = { tiers = ['crew'] }";

fn radios() -> Vec<String> {
    (1..=6).map(|number| format!("{CREW}-u{number}")).collect()
}

/// `DRAW` in the environment draws other losses.
fn settled(nets: &str) -> Cluster {
    let seed = std::env::var("DRAW").map_or(1, |draw| draw.parse().unwrap());
    let mut cluster = Cluster::ready_as(&format!("shape = '1x1x2x6'\nrepeaters = 1\n{nets}"), seed);
    cluster.run_for(30 * SECOND);
    cluster
}

fn add_repeater(cluster: &mut Cluster) {
    let unit = NewUnit { unit: "Air Attack".into(), repeater: true, ..NewUnit::default() };
    let key = key_from(cluster, "ic", Request::AddUnit { unit, key: None });
    cluster.start_new(REPEATER, &key);
}

#[track_caller]
fn expect_all_reached(cluster: &mut Cluster) {
    let (order, mayday) = (cluster.at("ic").evacuate("ic"), cluster.at(DEVICE).emit(critical("mayday", "help")));
    cluster.run_for(40 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&order).pending, radios());
    radios().iter().for_each(|radio| _ = cluster.bridge(radio, REPEATER));
    cluster.expect("all have confirmed", |cluster| cluster.at("ic").roll_call(&order).pending.is_empty());
    expect_open(cluster, &["ic"], &[&mayday]);
}

fn lose_relays(cluster: &mut Cluster, nets: &str) {
    radios().iter().for_each(|radio| _ = if nets.is_empty() { cluster.cut(radio) } else { cluster.stray(radio) });
}

#[test]
fn radios_are_reached_through_a_repeater_that_is_added_after_they_have_lost_their_relays() {
    for nets in ["", ON_NETS] {
        let mut cluster = settled(nets);
        // The radios then know of none at all.
        cluster.call("ic", retirement(REPEATER, true)).unwrap();
        cluster.run_for(20 * SECOND);
        lose_relays(&mut cluster, nets);
        add_repeater(&mut cluster);
        expect_all_reached(&mut cluster);
    }
}

#[test]
fn radios_that_have_forgotten_a_repeater_with_their_disks_are_reached_through_it() {
    for nets in ["", ON_NETS] {
        let mut cluster = settled(nets);
        add_repeater(&mut cluster);
        cluster.run_for(30 * SECOND);
        lose_relays(&mut cluster, nets);
        radios().iter().for_each(|radio| cluster.restart(radio, StartDisk::Empty));
        expect_all_reached(&mut cluster);
    }
}

#[test]
fn on_a_net_radios_whose_relay_is_cut_off_with_them_are_reached_through_a_new_repeater() {
    let mut cluster = settled(ON_NETS);
    cluster.cut(CREW);
    add_repeater(&mut cluster);
    expect_all_reached(&mut cluster);
}

#[test]
fn a_new_repeater_is_silent_on_a_net_whose_radios_have_a_way_up() {
    let mut cluster = settled(ON_NETS);
    add_repeater(&mut cluster);
    cluster.run_for(30 * SECOND);
    radios().iter().for_each(|radio| _ = cluster.bridge(radio, REPEATER));
    let name = b"Air Attack";
    let announces = |cluster: &mut Cluster| {
        let frames = cluster.overhear(|cluster| cluster.run_for(40 * SECOND));
        frames.iter().any(|frame| frame.windows(name.len()).any(|bytes| bytes == name))
    };
    assert!(!announces(&mut cluster));
    lose_relays(&mut cluster, ON_NETS);
    assert!(announces(&mut cluster));
}

/// Bug 3742. No one knows that it is there, and it knows no address in range.
#[test]
#[should_panic(expected = "bug 3742")]
fn open_a_radio_on_an_empty_disk_finds_an_added_crew_of_another_team() {
    let (mut cluster, crew) = (Cluster::changing("1x1x1x2", false, &[("d1", "1x1")], 1), "d1-s2-c1");
    bring_in(&mut cluster, &["d1-s2", crew]);
    cluster.expect("the crew is in reach", |it| it.at(crew).status().chain.iter().all(|above| above.in_reach));
    cluster.kill(DEVICE);
    cluster.walk(DEVICE, crew);
    cluster.start(DEVICE, StartDisk::Empty);
    let order = cluster.at("ic").evacuate("ic");
    assert!(cluster.run_until(MINUTE, |it| it.at("ic").roll_call(&order).pending.is_empty()), "bug 3742");
}
