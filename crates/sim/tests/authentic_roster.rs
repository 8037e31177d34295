//! A captured relay may misreport the devices behind it, and no others.

mod support;

use echelon_crdt::{Card, IdSet, Register};
use echelon_node::wire::{Advert, Attachment, Item};
use echelon_sim::Cluster;
use support::*;

#[test]
fn a_relay_cannot_move_a_device_of_another_division_out_of_its_reach() {
    let victim = "d2-s1-c1-u1";
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let mut relay = Captured::take(&mut cluster, CREW);
    relay.link(&mut cluster, STRIKE);
    let attachment = Some(Attachment { below: IdSet::of(relay.id().0), ..Attachment::default() });
    let advert = Item::Advert { version: 1, advert: Advert { attachment, ..Advert::default() } };
    let card = Card { crew: Register { version: 9, value: relay.id() }, capabilities: Register::default() };
    let lie = Item::Card { device: cluster.id(victim), card };
    relay.say(&mut cluster, STRIKE, &[advert, lie]);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(victim).status().parent.unwrap(), "d2-s1-c1");
    cluster.expect_service(victim);
}
