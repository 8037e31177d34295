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

/// A full disk saves the mending in the order of its keys, as far as there is room, while the node runs on the rest of it in memory.
/// Another program then mends all that is on the disk.
#[test]
fn a_mending_that_is_only_partly_saved_hides_no_line_of_the_inbox() {
    for saved in 0..8 {
        let (mut cluster, _, mut orders) = lived_in(1);
        cluster.kill(DEVICE);
        let mut damaged = cluster.disk(DEVICE);
        let lines = Vec::from_iter(damaged.keys().filter(|key| key[0] == b'I').cloned());
        damaged.remove(&lines[1]);
        let in_memory = mended(&cluster, DEVICE, damaged.clone());
        let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), in_memory.clone(), 0).unwrap();
        orders.push(cluster.at("ic").evacuate("ic"));
        device.run_for(&mut cluster, 2 * MINUTE);
        let is_on_disk = |(key, value): &(Vec<u8>, Vec<u8>)| *key < lines[saved] || in_memory.get(key) != Some(value);
        damaged.extend(device.image().into_iter().filter(is_on_disk));

        let again = mended(&cluster, DEVICE, damaged);
        let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), again, SECOND).unwrap();
        let counts = Vec::from_iter(orders.iter().map(|order| device.entries_for(order).len()));
        assert_eq!(counts, [1; 9], "bug 3301, with {saved} lines saved");
    }
}
