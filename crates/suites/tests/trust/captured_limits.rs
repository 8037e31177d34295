//! A captured node can't make its ancestors keep more and more.

use std::sync::Arc;

use echelon_crdt::{IdSet, StreamId, Sweep, TrackId};
use echelon_incident::NodeId;
use echelon_node::wire::{Age, Item, Remark, Statement};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const ANCESTORS: [&str; 4] = [CREW, STRIKE, "d1", "ic"];
const LIMIT: u64 = 1_024;

/// The mate says three times the limit, each time after its ancestors have had time to compact.
fn flood(cluster: &mut Cluster, item: impl Fn(&mut Cluster, NodeId, u32) -> Item) {
    let mut mate = Captured::take(cluster, MATE);
    mate.link(cluster, CREW);
    for round in 0..3 {
        let numbers: Vec<u32> = (round * LIMIT as u32..).take(LIMIT as usize).collect();
        for chunk in numbers.chunks(8) {
            let items: Vec<Item> = chunk.iter().map(|&number| item(cluster, mate.id(), number)).collect();
            mate.say(cluster, CREW, &items);
        }
        mate.run_for(cluster, 11 * MINUTE);
    }
}

#[test]
fn invented_receipts_stop_at_a_limit() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    flood(&mut cluster, |_, mate, number| {
        let id = StreamId { issuer: NodeId::IC, epoch: 1, incarnation: number.to_be_bytes() }.command(1);
        Item::Receipts { id, rung: 0, devices: IdSet::of(mate.0) }
    });
    for node in ANCESTORS {
        assert_eq!(cluster.at(node).counter("held_receipts"), LIMIT, "{node}");
    }
    assert_eq!(cluster.at(CREW).counter("receipts_deferred"), 2 * LIMIT);
    cluster.expect_service(DEVICE);
}

#[test]
fn invented_starts_do_not_stay_in_memory() {
    let mut cluster = Cluster::ready("1x1x1x2", 2);
    flood(&mut cluster, |cluster, device, number| {
        for node in ANCESTORS.into_iter().filter(|_| number % 64 == 0) {
            let held = cluster.at(node).counter("held_tracks");
            assert!(held < LIMIT / 4, "{node} holds {held} tracks");
        }
        let track = TrackId { device, incarnation: number.to_be_bytes() };
        Item::Critical { track, number: 1, sample: sample_bytes(cluster, "") }
    });
    cluster.expect_service(DEVICE);
}

#[test]
fn a_device_that_crashes_in_a_loop_loses_no_event_and_is_still_heard() {
    let mut cluster = Cluster::ready("1x1x1x1", 3);
    cluster.at(DEVICE).emit(fix(1.0));
    for _ in 0..LIMIT + 50 {
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(SECOND);
    }
    cluster.expect_service(DEVICE);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").summary("ic").events, 2);
}

#[test]
fn an_item_too_long_to_pass_on_is_refused_and_one_within_the_limit_is_not() {
    let mut cluster = Cluster::ready("1x1x2x1", 4);
    let mut relay = Captured::take(&mut cluster, "d1-s1-c2");
    relay.link(&mut cluster, STRIKE);
    let stream = StreamId { issuer: relay.id(), epoch: 1, incarnation: [1; 4] };
    let mut serials = 0..;
    for (runs, refused) in [(16_000, 0), (30_000, 1)] {
        let numbers: IdSet = (1..runs).map(|run| 2 * run).collect();
        let signature = Statement::Sweep(stream, &numbers).sign(&relay.credentials.signing_key());
        let bytes = encode(&Item::Sweep { stream, sweep: Arc::new(Sweep { numbers, signature }) });
        let pieces = bytes.chunks(1_000);
        let count = pieces.len() as u8;
        for ((index, piece), serial) in (0..).zip(pieces).zip(&mut serials) {
            let remark = Remark::Piece { index, count, held: Age::at_most(0), bytes: piece.to_vec() };
            relay.say(&mut cluster, STRIKE, &[Item::Remark { serial, remark }]);
        }
        relay.run_for(&mut cluster, 2 * MINUTE);
        assert_eq!(cluster.at(STRIKE).counter("items_malformed"), refused, "{} B", bytes.len());
    }
    cluster.expect_service(DEVICE);
}
