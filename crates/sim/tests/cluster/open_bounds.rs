//! What a captured node can still do. Each test is expected to fail.

use echelon_crdt::{Card, Clearing, EventId, IdSet, OWN_MOVE, Receipts};
use echelon_incident::NodeId;
use echelon_node::wire::{Advert, Attachment, Item, Statement};
use echelon_sim::Cluster;

use crate::maydays::{critical, expect_open, list};
use crate::support::*;

#[test]
#[should_panic(expected = "bug K35")]
fn open_a_captured_relay_cannot_confirm_for_a_device_that_is_off() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill(DEVICE);
    let mut relay = Captured::take(&mut cluster, CREW);
    relay.link(&mut cluster, STRIKE);
    let order = cluster.at("ic").issue(notice("ic"));
    let heard = |relay: &Captured| {
        relay.heard.iter().find_map(|(_, item)| if let Item::Command { id, .. } = item { Some(*id) } else { None })
    };
    relay.expect(&mut cluster, "it hears the order", |relay, _| heard(relay).is_some());
    let (id, devices) = (heard(&relay).unwrap(), IdSet::of(cluster.id(DEVICE).0));
    relay.say(&mut cluster, STRIKE, &[Item::Receipts { id, rung: Receipts::APPLIED, devices }]);
    relay.run_for(&mut cluster, MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&order).applied, 0, "bug K35");
}

/// The relay is another crew than the caller's, and so has no right to clear its maydays. It has heard the one that is open.
fn beside_a_mayday() -> (Cluster, Captured, EventId) {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let mut relay = Captured::take(&mut cluster, "d1-s1-c2");
    relay.link(&mut cluster, STRIKE);
    let attachment = Some(Attachment { below: IdSet::of(relay.id().0), ..Attachment::default() });
    let path = vec![NodeId::IC, cluster.id("d1"), cluster.id(STRIKE), relay.id()];
    let advert = Advert { attachment, path, ..Advert::default() };
    relay.say(&mut cluster, STRIKE, &[Item::Advert { version: 1, advert }]);
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    let heard = |relay: &Captured| {
        relay.heard.iter().find_map(|(_, item)| if let Item::Mayday { id, .. } = item { Some(*id) } else { None })
    };
    relay.expect(&mut cluster, "it hears the mayday", |relay, _| heard(relay).is_some());
    expect_open(&mut cluster, &["ic"], &[&mayday]);
    let id = heard(&relay).unwrap();
    (cluster, relay, id)
}

fn signed_clearing(relay: &Captured, id: EventId) -> Item {
    let signature = Statement::Clear(id, "").sign(&relay.credentials.signing_key());
    Item::Clearing { id, clearing: Clearing::ByUnit { unit: relay.id(), text: String::new(), signature } }
}

#[test]
#[should_panic(expected = "bug K35")]
fn open_a_captured_relay_cannot_clear_a_mayday_in_its_caller_s_name() {
    let (mut cluster, mut relay, id) = beside_a_mayday();
    relay.say(&mut cluster, STRIKE, &[Item::Clearing { id, clearing: Clearing::Own(None) }]);
    relay.run_for(&mut cluster, MINUTE);
    assert_eq!(list(&mut cluster, "ic").total, 1, "bug K35");
}

/// It is not enough to check that the signer is above the caller by the roster.
#[test]
#[should_panic(expected = "bug K35")]
fn open_a_captured_relay_cannot_clear_a_mayday_by_saying_that_its_caller_has_joined_it() {
    let (mut cluster, mut relay, id) = beside_a_mayday();
    let mut card = Card::at_home(relay.id(), Default::default());
    card.crew.version = OWN_MOVE;
    let items = [Item::Card { device: id.device(), card, stay: None }, signed_clearing(&relay, id)];
    relay.say(&mut cluster, STRIKE, &items);
    relay.run_for(&mut cluster, MINUTE);
    assert_eq!(list(&mut cluster, "ic").total, 1, "bug K35");
}

#[test]
#[should_panic(expected = "bug K35")]
fn open_a_captured_relay_cannot_clear_a_mayday_before_it_is_raised() {
    let (mut cluster, mut relay, id) = beside_a_mayday();
    relay.say(&mut cluster, STRIKE, &[signed_clearing(&relay, id.track.event(id.number + 1))]);
    relay.run_for(&mut cluster, MINUTE);
    cluster.at(DEVICE).emit(critical("mayday", "injured"));
    relay.run_for(&mut cluster, MINUTE);
    assert_eq!(list(&mut cluster, "ic").total, 2, "bug K35");
}
