//! Rules that no other suite holds the node to, as planted bugs and a review of the tests have shown.

use echelon_api::{EntryType, NewCommand, RepeatReason, Request, RollCallQuery, Stale};
use echelon_crdt::{Gap, IdSet, StreamId};
use echelon_incident::{Authority, NodeId};
use echelon_link::{Endpoint, Incoming, Refusal};
use echelon_node::wire::{Advert, Attachment, Item};
use echelon_sim::{Cluster, SECOND, StartDisk, address};
use echelon_suites::*;

const STRANGER: &str = "d2-s1-c1";

fn inbox_ids(cluster: &mut Cluster) -> Vec<String> {
    cluster.at(DEVICE).inbox().into_iter().map(|entry| entry.id).collect()
}

#[test]
fn an_order_from_a_start_after_a_lost_disk_arrives_however_soon_its_issuer_falls_silent() {
    for seed in 1..=120 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let earlier = cluster.at("ic").evacuate("ic");
        cluster.expect_delivery(DEVICE, &earlier);
        cluster.cut("d1");
        cluster.restart("ic", StartDisk::Empty);
        let text = "Q7 zx#K ".repeat(1 + seed as usize % 40);
        let order = cluster.at("ic").issue(NewCommand { text, ..evacuation("ic") });
        cluster.restart("ic", StartDisk::Kept);
        cluster.run_for(15 * SECOND);
        cluster.heal();
        cluster.set_disk_full("ic", true);
        let query = RollCallQuery { stale: Some(Stale::Ok), ..RollCallQuery::default() };
        let read = Request::RollCall { id: order.clone(), query };
        cluster.expect("d1 has the order", |cluster| cluster.call("d1", read.clone()).is_ok());
        cluster.kill("ic");
        cluster.expect_delivery(DEVICE, &order);
        assert_eq!(inbox_ids(&mut cluster), [earlier, order], "seed {seed}");
    }
}

#[test]
fn the_orders_of_starts_that_heard_no_one_enter_in_the_order_of_their_issue() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let old = cluster.snapshot("ic");
        let mut orders = vec![cluster.at("ic").evacuate("ic")];
        cluster.expect_delivery(DEVICE, &orders[0]);
        cluster.cut("d1");
        for disk in [if seed % 2 == 0 { old } else { StartDisk::Empty }, StartDisk::Kept, StartDisk::Kept] {
            cluster.run_for(20 * SECOND);
            cluster.restart("ic", disk);
            orders.push(cluster.at("ic").evacuate("ic"));
        }
        cluster.heal();
        cluster.run_for(MINUTE);
        orders.push(cluster.at("ic").evacuate("ic"));
        cluster.run_for(10 * SECOND);
        assert_eq!(inbox_ids(&mut cluster), orders, "seed {seed}");
        assert_eq!(cluster.at(DEVICE).doubt_of(&orders[4]), None, "seed {seed}");
    }
}

#[test]
fn no_restart_that_keeps_its_disk_makes_repeats_of_later_orders() {
    for (seed, node) in (1..).zip(["ic", "d1", STRIKE, CREW, DEVICE]) {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        for _ in 0..3 {
            cluster.restart(node, StartDisk::Kept);
            cluster.run_until_ready();
            cluster.run_for(10 * SECOND);
            let orders = ["ic", "ic", CREW].map(|issuer| cluster.at(issuer).evacuate(issuer));
            orders.iter().for_each(|order| cluster.expect_delivery(DEVICE, order));
            assert_eq!(orders.map(|id| cluster.at(DEVICE).entries_for(&id)), [[EntryType::Applied]; 3], "{node}");
        }
    }
}

#[test]
fn a_device_counts_a_rollback_that_a_neighbour_shows_it_and_no_sound_start() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let old = cluster.snapshot(DEVICE);
    cluster.expect_service(DEVICE);
    for (disk, found) in [(StartDisk::Kept, 0), (old, 1)] {
        cluster.restart(DEVICE, disk);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(DEVICE).counter("rollbacks_found"), found);
    }
}

/// Its moves go with its disk, and it starts beside its first crew.
fn start_at_home_on_an_empty_disk(cluster: &mut Cluster) {
    cluster.kill(DEVICE);
    cluster.walk(DEVICE, CREW);
    cluster.start(DEVICE, StartDisk::Empty);
    cluster.run_for(5 * SECOND);
}

fn join(cluster: &mut Cluster, crew: &str) {
    cluster.walk(DEVICE, crew);
    cluster.at(DEVICE).call(place(crew)).unwrap();
    cluster.run_for(20 * SECOND);
}

#[track_caller]
fn assert_served_as_one_of(cluster: &mut Cluster, crew: &str) {
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).status().parent.unwrap(), crew);
    assert_eq!(cluster.at("ic").summary(crew).present, 2);
    cluster.expect_service(DEVICE);
}

#[test]
fn a_device_that_learns_of_its_lost_moves_one_by_one_is_served_through_the_crew_that_it_hears() {
    let mut cluster = Cluster::ready("2x2x1x1", 26);
    for crew in [STRANGER, "d2-s2-c1"] {
        join(&mut cluster, crew);
        cluster.cut(CREW);
    }
    start_at_home_on_an_empty_disk(&mut cluster);
    cluster.heal();
    assert_served_as_one_of(&mut cluster, "d2-s2-c1");
}

#[test]
fn a_device_whose_first_crew_is_dead_is_served_through_the_one_that_tells_it_of_a_lost_move() {
    let mut cluster = Cluster::ready("2x1x2x1", 27);
    join(&mut cluster, STRANGER);
    cluster.kill(CREW);
    start_at_home_on_an_empty_disk(&mut cluster);
    assert_served_as_one_of(&mut cluster, STRANGER);
}

#[test]
fn a_captured_relay_cannot_say_that_a_command_from_above_is_for_others() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let mut relay = Captured::take(&mut cluster, CREW);
    relay.link(&mut cluster, STRIKE);
    let attachment = Some(Attachment { below: IdSet::of(relay.id().0), ..Attachment::default() });
    relay.say(&mut cluster, STRIKE, &[Item::Advert { version: 1, advert: Advert { attachment, ..Advert::default() } }]);
    let stream = StreamId { issuer: NodeId::IC, epoch: 1, incarnation: [1; 4] };
    let lie = Item::Gap { stream, gap: Gap::of(1, relay.id()) };
    assert_refused(&mut cluster, &mut relay, STRIKE, "items_unauthorised", lie);
}

#[test]
fn a_stranger_is_never_sent_more_than_it_sent() {
    let cluster = Cluster::ready("1x1x1x1", 1);
    let (device, crew) = (cluster.id(DEVICE), cluster.id(CREW));
    let [mut stranger, mut unit] =
        [Authority::from_seed([2; 32]).credentials(device), cluster.authority().credentials(crew)]
            .map(|keys| Endpoint::<()>::new(cluster.incident().clone(), &keys, [7; 32]));
    let hello = stranger.dial(0, crew).unwrap().0.bytes;
    let whole = unit.receive(0, address(device), &hello);
    assert!(matches!(whole, Incoming::Refused(Refusal::Stranger, Some(_))), "{whole:?}");
    for length in 0..=hello.len() {
        let Incoming::Refused(_, hint) = unit.receive(0, address(device), &hello[..length]) else { panic!("{length}") };
        assert!(hint.is_none_or(|hint| hint.bytes.len() <= length), "{length}");
    }
    assert!(unit.retry_due().is_none());
}

#[test]
fn an_earlier_orders_age_does_not_prove_a_later_one_unexpired() {
    let mut cluster = Cluster::ready("1x1x1x1", 2);
    cluster.expect_service(DEVICE);
    cluster.cut(DEVICE);
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(90), ..evacuation("ic") });
    cluster.run_for(10 * SECOND);
    cluster.kill(CREW);
    cluster.heal();
    cluster.cut(CREW);
    cluster.run_for(150 * SECOND);
    cluster.start(CREW, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at(DEVICE).doubt_of(&id), Some(RepeatReason::AgeUnknown));
}

#[test]
fn commands_that_were_for_others_keep_their_order_once_the_device_has_joined_those() {
    const OTHERS: &str = "d1-s2-c1";
    for seed in 1..=10 {
        let mut cluster = Cluster::ready("1x3x1x1", seed);
        // Each fills a frame, so that a lost frame lets the next one pass.
        let long = |number| NewCommand { text: garble(300, number), ..notice(OTHERS) };
        let orders: Vec<_> = (0..20).map(|number| cluster.at("ic").issue(long(number))).collect();
        cluster.run_for(MINUTE);
        join(&mut cluster, OTHERS);
        orders.iter().for_each(|id| cluster.expect_delivery(DEVICE, id));
        assert_eq!(inbox_ids(&mut cluster), orders, "seed {seed}");
    }
}

#[test]
fn a_replacement_does_not_obey_a_reassignment_that_the_last_radio_had_moved_on_from() {
    let mut cluster = Cluster::ready("1x1x3x1", 2);
    cluster.at("ic").issue(reassignment(DEVICE, "d1-s1-c2"));
    cluster.expect("it has moved", |cluster| cluster.at("ic").member(DEVICE).crew == "d1-s1-c2");
    join(&mut cluster, "d1-s1-c3");
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    let mut radio = switch_on(&cluster, credentials);
    radio.run_for(&mut cluster, MINUTE);
    assert_eq!(radio.inbox().len(), 1);
    assert_eq!(cluster.at("ic").member(DEVICE).crew, "d1-s1-c3");
    assert_eq!(radio.status().maybe_crew, None);
}

#[test]
fn a_backlog_of_maydays_crosses_before_one_of_other_critical_events() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.cut("d1");
    for seed in 0..40 {
        cluster.at(DEVICE).emit(critical("spot_fire", &garble(300, seed)));
        cluster.at(MATE).emit(critical("mayday", &garble(300, seed)));
    }
    cluster.run_for(MINUTE);
    cluster.heal();
    cluster.expect("ic has every mayday", |cluster| list(cluster, "ic").total == 40);
    let others = cluster.at("ic").criticals().iter().filter(|event| event.origin == DEVICE).count();
    assert!(others <= 10, "{others} other events went first");
}

#[test]
fn a_cancellation_follows_a_device_that_has_the_order_out_of_its_issuers_unit() {
    for (seed, (issuer, target)) in (1..).zip([("ic", "d1"), ("d1", "d1"), (CREW, CREW), (STRIKE, DEVICE)]) {
        let mut cluster = Cluster::ready("3x1x1x1", seed);
        let id = cluster.at(issuer).evacuate(target);
        cluster.expect_delivery(DEVICE, &id);
        cluster.run_for(10 * SECOND);
        join(&mut cluster, STRANGER);
        cluster.run_for(MINUTE);
        cluster.at(issuer).call(cancel(&id)).unwrap();
        cluster.expect("it confirms the end", |cluster| cluster.at(issuer).roll_call(&id).pending.is_empty());
        assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Applied, EntryType::Cancelled], "{issuer}");
    }
}
