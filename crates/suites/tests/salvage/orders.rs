//! Orders and their entries in an inbox.

use echelon_api::EntryType;
use echelon_sim::{Cluster, SECOND};

use crate::{lived_in, mended, salvaged};
use echelon_suites::*;

#[test]
fn an_order_whose_own_row_is_lost_is_confirmed_and_can_be_answered() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.run_for(15 * SECOND);
    cluster.cut_uplink(DEVICE, echelon_scenario::CutDirection::Up);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect("it has the order", |cluster| !cluster.at(DEVICE).inbox().is_empty());
    cluster.kill(DEVICE);
    assert_eq!(cluster.at("ic").roll_call(&order).pending, [DEVICE]);
    cluster.heal();
    let mut image = cluster.disk(DEVICE);
    image.retain(|key, _| !b"OR".contains(&key[0]));
    let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), mended(&cluster, DEVICE, image), 0).unwrap();
    device.expect(&mut cluster, "it confirms", |_, cluster| cluster.at("ic").roll_call(&order).pending.is_empty());
    device.call(answer(&order, echelon_api::Answer::Unable)).unwrap();
}

#[test]
fn a_cancellation_follows_an_order_whose_own_row_is_lost() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &order);
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    cluster.call("ic", cancel(&order)).unwrap();
    cluster.run_for(10 * SECOND);
    let mut image = cluster.disk(DEVICE);
    image.retain(|key, _| key[0] != b'O');
    let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), mended(&cluster, DEVICE, image), 0).unwrap();
    device.expect(&mut cluster, "it confirms", |_, cluster| cluster.at("ic").roll_call(&order).pending.is_empty());
    let inbox = device.inbox();
    assert_eq!((inbox.len(), inbox[1].entry_type, &inbox[1].text), (2, EntryType::Cancelled, &inbox[0].text));
}

#[test]
fn a_device_shows_each_order_once_and_applies_none_again() {
    for seed in 1..=12 {
        let (mut cluster, _, orders) = lived_in(seed);
        let image = salvaged(&mut cluster, DEVICE, seed);
        let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), image, 0).unwrap();
        let kept = device.inbox().len();
        device.run_for(&mut cluster, 2 * MINUTE);

        let entries: Vec<_> = orders.iter().map(|order| device.entries_for(order)).collect();
        assert!(entries.iter().all(|entries| entries.len() == 1), "seed {seed}: {entries:?}");
        assert!(device.inbox()[kept..].iter().all(|entry| entry.entry_type == EntryType::Repeat), "seed {seed}");
        let critical = device.emit_critical("again");
        device.expect(&mut cluster, "ic has the new one", |_, cluster| cluster.at("ic").has_critical(&critical));
    }
}
