//! Bounds that are missing, and what a stranger or a captured node can still do. Each test is expected to fail.

use echelon_crdt::{Clearing, IdSet, Receipts};
use echelon_incident::NodeId;
use echelon_node::wire::{Advert, Attachment, Item};
use echelon_sim::{Cluster, StartDisk};

use crate::maydays::{critical, expect_open, list};
use crate::support::*;

#[test]
#[should_panic(expected = "bug K18")]
fn open_one_device_s_maydays_do_not_all_stay_in_memory() {
    const MAYDAYS: u64 = 2_000;
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    (0..MAYDAYS).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", "trapped")));
    let has_all = (0..60).any(|_| {
        cluster.run_for(MINUTE);
        list(&mut cluster, "ic").total == MAYDAYS
    });
    assert!(has_all, "no bound may drop a mayday");
    let held = cluster.at("ic").counter("held_maydays");
    assert!(held < MAYDAYS / 2, "bug K18: ic holds {held}");
}

#[test]
#[should_panic(expected = "bug K34")]
fn open_a_captured_device_s_critical_events_stop_filling_the_disks_above_it() {
    const EVENTS: u32 = 1_024;
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let mut mate = Captured::take(&mut cluster, MATE);
    mate.link(&mut cluster, CREW);
    let disk_bytes = |cluster: &Cluster| cluster.disk("ic").values().map(Vec::len).sum::<usize>();
    let [first, .., last] = [0, 1, 2].map(|round| {
        let before = disk_bytes(&cluster);
        let numbers: Vec<u32> = (1 + round * EVENTS..).take(EVENTS as usize).collect();
        for chunk in numbers.chunks(8) {
            let items: Vec<Item> = chunk.iter().map(|&number| critical_item(&cluster, MATE, number, "noise")).collect();
            mate.say(&mut cluster, CREW, &items);
        }
        cluster.run_for(11 * MINUTE);
        mate.link(&mut cluster, CREW);
        disk_bytes(&cluster).saturating_sub(before)
    });
    assert!(first > EVENTS as usize, "the first round took only {first} B");
    assert!(last < first / 2, "bug K34: the first round took {first} B, and the last {last} B");
}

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

/// The relay is another crew, which has no right to clear this mayday even in its own name.
#[test]
#[should_panic(expected = "bug K35")]
fn open_a_captured_relay_cannot_clear_a_mayday_in_its_caller_s_name() {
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
    relay.say(&mut cluster, STRIKE, &[Item::Clearing { id, clearing: Clearing::Own(None) }]);
    relay.run_for(&mut cluster, MINUTE);
    assert_eq!(list(&mut cluster, "ic").total, 1, "bug K35");
}

#[test]
#[should_panic(expected = "bug K37")]
fn open_an_emptied_crew_passes_on_nothing_from_a_radio_that_was_revoked() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill(DEVICE);
    revoke(&mut cluster, DEVICE);
    cluster.expect("the crew has the news", |cluster| cluster.at(CREW).counter("held_amendments") == 1);
    cluster.cut(CREW);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.start(DEVICE, StartDisk::Kept);
    let event = cluster.at(DEVICE).emit_critical("false alarm");
    cluster.run_for(2 * MINUTE);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert!(!cluster.at("ic").has_critical(&event), "bug K37");
}
