//! What a thief has signed goes to the posts, for as long as anyone holds it.

use super::*;

const ORDERS: usize = 8;

/// A team gives orders while it is cut off and being replaced, and then its new relay starts.
fn after_orders_of_an_old_relay(stolen: bool) -> Cluster {
    let mut cluster = Cluster::changing("1x2x4x2", false, &[], 1);
    cluster.cut(STRIKE);
    let key = key_from(&mut cluster, "ic", new_relay(STRIKE, stolen, None));
    (0..ORDERS).for_each(|_| _ = cluster.at(STRIKE).evacuate(STRIKE));
    cluster.run_for(20 * SECOND);
    cluster.start_new(STRIKE, &key);
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster
}

#[test]
fn a_thiefs_order_crosses_the_divisions_uplink_less_than_once_a_minute() {
    const MINUTES: u64 = 6;
    const ORDER_BYTES: u64 = 200;
    let [burnt, stolen] = [false, true].map(|stolen| {
        let mut cluster = after_orders_of_an_old_relay(stolen);
        let before = cluster.air_bytes("d1")[0];
        cluster.run_for(MINUTES * MINUTE);
        cluster.air_bytes("d1")[0] - before
    });
    assert!(
        stolen < burnt + MINUTES * ORDERS as u64 * ORDER_BYTES,
        "{stolen} B after a theft, and {burnt} after a fire"
    );
}

#[test]
fn its_alarm_never_lapses_and_comes_back_after_the_posts_restart() {
    let mut cluster = after_orders_of_an_old_relay(true);
    let raised = alarms(&mut cluster, "ic", "stolen_order");
    assert!(!raised.is_empty());
    for _ in 0..20 {
        cluster.run_for(MINUTE);
        assert_eq!(alarms(&mut cluster, "ic", "stolen_order"), raised);
    }
    for _ in 0..3 {
        cluster.restart("ic", StartDisk::Kept);
        cluster.expect("the alarm is back", |cluster| alarms(cluster, "ic", "stolen_order") == raised);
    }
}
