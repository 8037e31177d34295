//! What a captured relay can do by lying about where a device is.

use echelon_api::NewDevice;
use echelon_crdt::{Card, IdSet, Register};
use echelon_node::wire::{Advert, Attachment, Item};
use echelon_scenario::StartDisk;
use echelon_sim::Cluster;
use echelon_suites::*;

#[test]
fn a_relay_cannot_move_a_device_of_another_division_out_of_its_reach() {
    let victim = "d2-s1-c1-u1";
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let mut relay = Captured::take(&mut cluster, CREW);
    relay.link(&mut cluster, STRIKE);
    let attachment = Some(Attachment { below: IdSet::of(relay.id().0), ..Attachment::default() });
    let advert = Item::Advert { version: 1, advert: Advert { attachment, ..Advert::default() } };
    let card =
        Card { crew: Register { version: 9, value: relay.id() }, ..Card::at_home(relay.id(), Default::default()) };
    let lie = Item::Card { device: cluster.id(victim), card, stay: None };
    relay.say(&mut cluster, STRIKE, &[advert, lie]);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(victim).status().parent.unwrap(), "d2-s1-c1");
    cluster.expect_service(victim);
}

/// Bug 2369.
#[test]
fn no_version_makes_a_false_move_stick() {
    for version in [u64::MAX, Card::PROVED_FROM, Card::PROVED_FROM - 1] {
        let mut cluster = Cluster::ready("2x1x1x1", 1);
        let mut relay = Captured::take(&mut cluster, "d2-s1-c1");
        relay.link(&mut cluster, "d2-s1");
        let attachment = Some(Attachment { below: IdSet::of(relay.id().0), ..Attachment::default() });
        let advert = Item::Advert { version: 1, advert: Advert { attachment, ..Advert::default() } };
        let card =
            Card { crew: Register { version, value: relay.id() }, ..Card::at_home(relay.id(), Default::default()) };
        let lie = Item::Card { device: cluster.id(DEVICE), card, stay: None };
        relay.say(&mut cluster, "d2-s1", &[advert, lie]);
        for (node, disk) in
            [(DEVICE, StartDisk::Kept), ("ic", StartDisk::Empty), (DEVICE, StartDisk::Empty), (CREW, StartDisk::Kept)]
        {
            cluster.run_for(MINUTE);
            assert_eq!(["d1", "d2"].map(|unit| cluster.at("ic").summary(unit).devices), [1, 1], "{version}");
            let order = cluster.at("ic").evacuate("d1");
            cluster.expect_delivery(DEVICE, &order);
            cluster.restart(node, disk);
        }
        cluster.run_for(MINUTE);
        cluster.at("ic").issue(reassignment(DEVICE, "d2-s1-c1"));
        cluster.expect("it can still be moved", |cluster| cluster.at("ic").summary("d1").devices == 0);
        enrol(&mut cluster, NewDevice { replace: true, ..newcomer(DEVICE, CREW) });
        assert_eq!(["d1", "d2"].map(|unit| cluster.at("ic").summary(unit).devices), [1, 1]);
    }
}
