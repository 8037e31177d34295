//! A repeater whose radio is tuned to a crew's channel serves the radios there that have no other way up, and no others.

use echelon_api::Answer;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const REPEATER: &str = "r1";
const RADIOS: [&str; 4] = [DEVICE, "d1-s1-c1-u2", "d1-s1-c1-u3", "d1-s1-c1-u4"];

/// `DRAW` in the environment draws other losses.
fn settled() -> Cluster {
    let seed = std::env::var("DRAW").map_or(1, |draw| draw.parse().unwrap());
    let mut cluster = Cluster::ready_as("shape = '1x1x2x4'\nrepeaters = 1\nnet = { tiers = ['crew'] }", seed);
    cluster.run_for(30 * SECOND);
    cluster
}

fn tune_in(cluster: &mut Cluster) {
    RADIOS.into_iter().for_each(|radio| _ = cluster.bridge(radio, REPEATER));
}

fn has_link(cluster: &mut Cluster, node: &str, peer: &str) -> bool {
    cluster.at(node).status().links.iter().any(|link| link.peer == peer)
}

fn carried(cluster: &mut Cluster, id: &str) -> Vec<String> {
    cluster.at("ic").roll_call(id).via.remove(REPEATER).unwrap_or_default()
}

/// An order that has waited, an answer and a mayday all cross.
#[track_caller]
fn expect_service_through_repeater(cluster: &mut Cluster) -> String {
    let (id, mayday) = (cluster.at("ic").evacuate("ic"), cluster.at(DEVICE).emit(critical("mayday", "help")));
    cluster.run_for(40 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, RADIOS);
    tune_in(cluster);
    cluster.expect("all have confirmed", |cluster| cluster.at("ic").roll_call(&id).pending.is_empty());
    cluster.at(RADIOS[1]).call(answer(&id, Answer::Unable)).unwrap();
    cluster.expect("ic has the answer", |cluster| cluster.at("ic").roll_call(&id).unable == [RADIOS[1]]);
    cluster.expect("ic has the mayday", |cluster| list(cluster, "ic").maydays.iter().any(|it| it.id == mayday));
    cluster.expect("ic says how", |cluster| carried(cluster, &id) == RADIOS);
    assert_eq!(cluster.at(DEVICE).status().via.as_deref(), Some(REPEATER));
    id
}

#[test]
fn a_crew_that_hears_no_relay_is_served_and_goes_back_to_its_head_while_the_repeater_stays() {
    let mut cluster = settled();
    let strays = RADIOS.map(|radio| cluster.stray(radio));
    let id = expect_service_through_repeater(&mut cluster);
    strays.into_iter().for_each(|fault| cluster.mend(fault));
    cluster.expect("all have left it", |cluster| RADIOS.iter().all(|radio| !has_link(cluster, radio, REPEATER)));
    cluster.expect("ic says so", |cluster| carried(cluster, &id).is_empty());
    cluster.expect_service(DEVICE);
}

#[test]
fn a_crew_whose_head_is_cut_off_too_gets_the_orders_of_both() {
    let mut cluster = settled();
    cluster.cut(CREW);
    expect_service_through_repeater(&mut cluster);
    let own = cluster.at(CREW).evacuate(CREW);
    cluster.expect("the head has every receipt", |cluster| cluster.at(CREW).roll_call(&own).applied == 4);
}

#[test]
fn a_repeater_that_starts_again_on_an_empty_disk_takes_them_on_again() {
    let mut cluster = settled();
    RADIOS.into_iter().for_each(|radio| _ = cluster.stray(radio));
    expect_service_through_repeater(&mut cluster);
    cluster.restart(REPEATER, StartDisk::Empty);
    let id = cluster.at("ic").evacuate(CREW);
    cluster.expect("all have confirmed", |cluster| cluster.at("ic").roll_call(&id).applied == 4);
}

#[test]
fn a_repeater_sends_nothing_on_a_net_whose_head_or_standby_leads_up() {
    let mut cluster = settled();
    tune_in(&mut cluster);
    let names_repeater = {
        let id = postcard::to_stdvec(&cluster.id(REPEATER)).unwrap();
        move |frame: &Vec<u8>| frame.windows(id.len()).any(|bytes| bytes == id)
    };
    let mut frames = cluster.overhear(|cluster| {
        cluster.expect_service(DEVICE);
        cluster.run_for(60 * SECOND);
        cluster.kill(CREW);
        cluster.run_for(60 * SECOND);
        cluster.expect_service(DEVICE);
    });
    assert!(frames.len() > 100 && !frames.iter().any(&names_repeater));
    // The same search finds its frames once it has cause.
    cluster.kill("d1-s1-c2");
    frames = cluster.overhear(|cluster| cluster.run_for(60 * SECOND));
    assert!(frames.iter().any(names_repeater));
}
