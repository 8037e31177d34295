//! A captured relay may withhold orders from those who depend on it. It must not stop them elsewhere.

use std::ops::RangeInclusive;

use echelon_api::{NewCommand, RepeatReason};
use echelon_crdt::{CommandId, Header, StreamId, TrackId};
use echelon_incident::NodeId;
use echelon_node::wire::{Advert, Age, Attachment, Dating, Item, Remark, Signed};
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const ELSEWHERE_IN_THE_TREE: &str = "d2-s1-c1-u1";
const UNAUTHORISED: &str = "items_unauthorised";
/// Which frames are lost, and so what the relay hears in which form, must not decide a test.
const SEEDS: RangeInclusive<u64> = 1..=10;

fn with_captured_crew(carries: &[&str], seed: u64) -> (Cluster, Captured) {
    let mut cluster = Cluster::ready("2x1x1x1", seed);
    let relay = attach_captured_crew(&mut cluster, carries);
    (cluster, relay)
}

/// It attaches to its strike team, and claims to carry these units.
fn attach_captured_crew(cluster: &mut Cluster, carries: &[&str]) -> Captured {
    let mut relay = Captured::take(cluster, CREW);
    relay.link(cluster, STRIKE);
    let attachment =
        Some(Attachment { below: carries.iter().map(|unit| cluster.id(unit).0).collect(), ..Default::default() });
    let advert = Advert { attachment, ..Default::default() };
    relay.say(cluster, STRIKE, &[Item::Advert { version: 1, advert }]);
    relay
}

fn bare_header(expires_s: Option<u32>) -> Header {
    Header { target: NodeId::IC, expires_s, after: [].into() }
}

fn serves_after_header(carries: &[&str], epoch: u32, number: u32) {
    for seed in SEEDS {
        let (mut cluster, mut relay) = with_captured_crew(carries, seed);
        let id = StreamId { issuer: NodeId::IC, epoch, incarnation: [1; 4] }.command(number);
        let lie = command_item(id, bare_header(None), Signed::Nothing);
        assert_refused(&mut cluster, &mut relay, STRIKE, UNAUTHORISED, lie);
        cluster.run_for(10 * SECOND);
        cluster.expect_service(ELSEWHERE_IN_THE_TREE);
    }
}

/// From the id that `ic` gave its client. An evacuation's short form on the air doesn't spell it out.
fn parse_id(order: &str) -> CommandId {
    let ["ic", epoch, incarnation, number] = order.split('.').collect::<Vec<_>>()[..] else { panic!("{order}") };
    let incarnation = u32::from_str_radix(incarnation, 16).unwrap().to_be_bytes();
    StreamId { issuer: NodeId::IC, epoch: epoch.parse().unwrap(), incarnation }.command(number.parse().unwrap())
}

#[test]
fn an_unsigned_header_with_a_high_number_holds_up_no_orders() {
    serves_after_header(&[CREW], 1, 1_000_000);
}

#[test]
fn an_unsigned_header_with_the_last_epoch_holds_up_no_orders() {
    serves_after_header(&[CREW], u32::MAX, 1);
}

#[test]
fn a_relay_that_claims_to_carry_the_issuer_holds_up_no_orders() {
    serves_after_header(&["ic", CREW], u32::MAX, 1);
}

#[test]
fn an_unsigned_header_cannot_expire_an_order_on_its_way() {
    SEEDS.for_each(order_stands_after_false_expiry);
}

fn order_stands_after_false_expiry(seed: u64) {
    let (mut cluster, mut relay) = with_captured_crew(&[CREW], seed);
    cluster.cut("d2");
    let order = cluster.at("ic").evacuate("ic");
    relay
        .expect(&mut cluster, "the strike team has it", |_, cluster| cluster.at(STRIKE).standing() == [order.as_str()]);
    cluster.run_for(10 * SECOND);
    // A relay that has lost the order is told that it expired long ago.
    cluster.cut_uplink(STRIKE, CutDirection::Both);
    cluster.restart(STRIKE, StartDisk::Empty);
    // Frames of the old session are still on their way.
    cluster.run_for(SECOND);
    relay.peers.clear();
    relay.link(&mut cluster, STRIKE);
    let lie = Item::Command {
        id: parse_id(&order),
        header: bare_header(Some(1)),
        dated: Dating::Close,
        age: Age::at_most(60_000_000),
        slack: Age::at_most(0),
        signed: Signed::Nothing,
    };
    assert_refused(&mut cluster, &mut relay, STRIKE, UNAUTHORISED, lie);
    cluster.heal();
    cluster.run_for(MINUTE);
    for node in ["ic", STRIKE, ELSEWHERE_IN_THE_TREE] {
        assert_eq!(cluster.at(node).standing(), [order.as_str()], "on {node}, seed {seed}");
    }
}

/// Believed, it would have a device apply an order of its issuer's new start ahead of one from the last.
#[test]
fn it_cannot_say_that_an_issuer_above_has_lost_a_command() {
    for seed in 1..=3 {
        let mut cluster = Cluster::ready("2x1x2x1", seed);
        cluster.cut(ELSEWHERE_IN_THE_TREE);
        cluster.at("ic").evacuate(ELSEWHERE_IN_THE_TREE);
        cluster.restart("ic", StartDisk::Kept);
        cluster.run_for(30 * SECOND);
        let later = cluster.at("ic").evacuate("ic");
        cluster.run_for(10 * SECOND);
        ["ic", "d1", "d2", "d2-s1", "d2-s1-c1", "d2-s1-c2"].iter().for_each(|node| cluster.kill(node));
        cluster.heal();
        let mut relay = attach_captured_crew(&mut cluster, &["ic", CREW]);
        cluster.walk(ELSEWHERE_IN_THE_TREE, "d1-s1-c2");
        cluster.at(ELSEWHERE_IN_THE_TREE).call(place("d1-s1-c2")).unwrap();

        for serial in 0..150 {
            let lie = relay.heard.iter().rev().find_map(|(_, item)| match item {
                Item::Remark { remark: Remark::Missing(stream, numbers), .. } => {
                    Some(Item::Remark { serial, remark: Remark::OutOfReach(*stream, numbers.clone(), true) })
                }
                _ => None,
            });
            relay.say(&mut cluster, STRIKE, lie.as_slice());
        }
        assert_eq!(cluster.at(ELSEWHERE_IN_THE_TREE).doubt_of(&later), Some(RepeatReason::OrderUnknown), "seed {seed}");
    }
}

/// The nonce's half of the signature on an evacuation, as a crew hears it. Every call resumes the same memory, as the
/// same seed brings `ic` to the same state.
fn nonce_after_resuming(text: &str) -> [u8; 32] {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mut relay = Captured::take(&mut cluster, CREW);
    relay.link(&mut cluster, STRIKE);
    relay.run_for(&mut cluster, 30 * SECOND);
    cluster.at("ic").issue(NewCommand { text: text.to_owned(), ..evacuation("ic") });
    let nonce = |relay: &Captured| {
        relay.heard.iter().find_map(|(_, item)| match item {
            Item::Command { signed: Signed::Body(body), .. } => Some(*body.signature.r_bytes()),
            _ => None,
        })
    };
    relay.expect(&mut cluster, "it hears the order", |relay, _| nonce(relay).is_some());
    nonce(&relay).unwrap()
}

/// Two signatures with one nonce give away the key.
#[test]
fn memory_that_is_resumed_twice_signs_no_two_orders_with_one_nonce() {
    assert_ne!(nonce_after_resuming("go north"), nonce_after_resuming("go south"));
}

#[test]
#[should_panic(expected = "bug 2342")]
fn open_memory_that_is_resumed_twice_gives_no_two_orders_one_id() {
    let [north, south] = ["go north", "go south"].map(|text| {
        Cluster::ready("1x1x1x1", 1).at("ic").issue(NewCommand { text: text.to_owned(), ..evacuation("ic") })
    });
    assert_ne!(north, south, "bug 2342");
}

/// A running start knows all of its own events, so no neighbour can tell it of one.
#[test]
fn a_crew_cannot_add_an_event_to_the_start_that_a_device_is_running() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let mut crew = Captured::take(&mut cluster, CREW);
    crew.link(&mut cluster, DEVICE);
    let track = TrackId { device: cluster.id(DEVICE), incarnation: crew.start_of(cluster.id(DEVICE)) };
    let lie = Item::Critical { track, number: 1, sample: sample_bytes(&cluster, "all is well") };
    crew.say(&mut cluster, DEVICE, &[lie]);

    let id = cluster.at(DEVICE).emit_critical("trapped");
    cluster.expect("ic has the event, through the other crew", |cluster| cluster.at("ic").has_critical(&id));
    for node in [DEVICE, "ic"] {
        let texts: Vec<_> = cluster.at(node).criticals().into_iter().map(|event| event.text).collect();
        assert_eq!(texts, [Some("trapped".to_owned())], "on {node}");
    }
}

/// The rest of bug 730.
#[test]
fn nor_can_it_open_a_mayday_there_which_would_take_the_place_of_the_next_true_one() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let mut crew = Captured::take(&mut cluster, CREW);
    crew.link(&mut cluster, DEVICE);
    let id = TrackId { device: cluster.id(DEVICE), incarnation: crew.start_of(cluster.id(DEVICE)) }.event(1);
    let note = echelon_crdt::Note { kind: Some("mayday".to_owned()), ..Default::default() };
    let event = echelon_crdt::Sample { note: Some(Box::new(note)), ..Default::default() };
    let sample = echelon_node::wire::encode_samples(&cluster.incident().settings.catalogue, 0, &[&event]);
    let (whereabouts, witness, background, moved, wants_confirmation) = Default::default();
    crew.say(
        &mut cluster,
        DEVICE,
        &[Item::Mayday { id, sample, whereabouts, witness, background, moved, wants_confirmation }],
    );

    cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    cluster.run_for(MINUTE);
    for node in [DEVICE, "ic"] {
        let texts = Vec::from_iter(list(&mut cluster, node).maydays.into_iter().map(|it| it.text));
        assert_eq!(texts, ["trapped"], "on {node}");
    }
}
