//! What a captured node can still do. Each test is expected to fail.

use echelon_crdt::{IdSet, Receipts};
use echelon_node::wire::Item;
use echelon_sim::Cluster;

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
