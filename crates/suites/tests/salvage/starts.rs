//! The order of a radio's starts, when their tracks are lost.

use echelon_api::NewEvent;
use echelon_node::Write;
use echelon_sim::{Cluster, SECOND, StartDisk};

use crate::mended;
use echelon_suites::*;

#[test]
fn a_start_whose_track_is_lost_keeps_its_place_among_the_others() {
    let mayday = || NewEvent::mayday("trapped".to_owned(), fix(39.3).position);
    // The first start reports from 39.0 and the second from 39.3, out of range.
    for (disk, second, lost, restarts) in [
        (StartDisk::Kept, mayday(), 1, 0),
        (StartDisk::Kept, mayday(), 1, 2),
        (StartDisk::Kept, fix(39.3), 0, 0),
        (StartDisk::Empty, fix(39.3), 0, 0),
    ] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        let first = cluster.at(DEVICE).emit(fix(39.0));
        cluster.run_for(MINUTE);
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, disk);
        let start = [first, cluster.at(DEVICE).emit(second)][lost].split('.').nth(1).unwrap().to_owned();
        for _ in 0..restarts {
            cluster.restart(DEVICE, StartDisk::Kept);
            cluster.run_for(SECOND);
        }
        if disk == StartDisk::Empty {
            cluster.heal();
            cluster.run_for(2 * MINUTE);
        }
        cluster.kill(DEVICE);
        cluster.heal();
        let (mut image, start) = (cluster.disk(DEVICE), u32::from_str_radix(&start, 16).unwrap().to_be_bytes());
        let row = image.keys().find(|key| key[0] == b'T' && key.ends_with(&start)).unwrap().clone();
        image.remove(&row);
        let mut device =
            Guest::start(&cluster, DEVICE, cluster.id(DEVICE), mended(&cluster, DEVICE, image), 0).unwrap();
        device.run_for(&mut cluster, 2 * MINUTE);
        let seen = [device.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)];
        assert_eq!(seen, [Some(39.3); 2], "{disk:?}, {lost}, {restarts}");
    }
}

#[test]
fn a_salvage_s_last_resort_keeps_the_order_of_starts_that_no_one_has_heard_of() {
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.cut(DEVICE);
        for latitude in [39.1, 39.4, 39.2, 39.3] {
            cluster.at(DEVICE).emit(NewEvent::mayday("trapped".to_owned(), fix(latitude).position));
            cluster.restart(DEVICE, StartDisk::Kept);
            cluster.run_for(10 * SECOND);
        }
        cluster.kill(DEVICE);
        cluster.heal();
        let mut image = cluster.disk(DEVICE);
        image.retain(|key, value| {
            let row = Write::Put { key: key.clone(), value: value.clone() };
            row.is_last_resort() || row.is_own_start()
        });
        let image = mended(&cluster, DEVICE, image);
        let id = cluster.id(DEVICE);
        Guest::start(&cluster, DEVICE, id, image, 0).unwrap().run_for(&mut cluster, 2 * MINUTE);
        assert_eq!(cluster.at("ic").latitude(DEVICE), Some(39.3), "seed {seed}");
    }
}

#[test]
fn a_relay_ranks_a_start_whose_track_is_lost_after_those_that_it_had_heard_before() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(fix(39.0));
    cluster.run_for(MINUTE);
    cluster.cut(CREW);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    let last = cluster.at(DEVICE).emit(fix(39.3));
    cluster.run_for(MINUTE);
    [DEVICE, CREW].iter().for_each(|node| cluster.kill(node));
    cluster.heal();
    let start = u32::from_str_radix(last.split('.').nth(1).unwrap(), 16).unwrap().to_be_bytes();
    let mut image = cluster.disk(CREW);
    image.retain(|key, _| key[0] != b'T' || !key.ends_with(&start));
    let mut crew = Guest::start(&cluster, CREW, cluster.id(CREW), mended(&cluster, CREW, image), 0).unwrap();
    crew.run_for(&mut cluster, 2 * MINUTE);
    assert_eq!([crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)], [Some(39.3); 2]);
}
