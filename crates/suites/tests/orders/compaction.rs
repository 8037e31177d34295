//! What has ended leaves memory, and nothing that returns later brings it back.

use echelon_api::{EntryType, NewCommand};
use echelon_sim::{Cluster, StartDisk};
use echelon_suites::*;

fn expiring(target: &str, seconds: u32) -> NewCommand {
    NewCommand { expires_s: Some(seconds), ..evacuation(target) }
}

#[test]
fn ended_commands_leave_every_node_and_a_node_that_returns_revives_none() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let standing = cluster.at("ic").evacuate("ic");
    let (cancelled, expired) = (cluster.at("ic").evacuate("ic"), cluster.at("ic").issue(expiring("ic", 300)));
    cluster.expect_delivery(DEVICE, &expired);
    cluster.run_for(MINUTE);
    let (old_device, old_crew) = (cluster.snapshot(DEVICE), cluster.snapshot(CREW));
    cluster.at("ic").call(cancel(&cancelled)).unwrap();
    // The sweep waits for its confirmation, of which its old disk knows nothing.
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    cluster.run_for(2 * HOUR);
    for node in ["ic", "d1", STRIKE, CREW, MATE] {
        assert_eq!(cluster.at(node).counter("held_commands"), 1, "{node}");
    }

    cluster.restart(CREW, old_crew);
    cluster.start(DEVICE, old_device);
    cluster.run_for(MINUTE);
    for node in cluster.names() {
        assert_eq!(cluster.at(&node).standing(), std::slice::from_ref(&standing), "{node}");
    }
    for device in [DEVICE, MATE] {
        assert_eq!(cluster.at(device).entries_for(&cancelled), [EntryType::Applied, EntryType::Cancelled]);
        assert_eq!(cluster.at(device).entries_for(&expired), [EntryType::Applied]);
    }
}

#[test]
fn a_gap_that_was_swept_holds_up_no_one() {
    let mut cluster = Cluster::ready("1x1x1x2", 2);
    cluster.kill(DEVICE);
    cluster.at("ic").issue(expiring("ic", 60));
    let standing = cluster.at("ic").evacuate("ic");
    cluster.run_for(2 * HOUR);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &standing);
    assert_eq!(cluster.at(DEVICE).inbox().len(), 1);
}

#[test]
fn an_issuer_whose_commands_are_all_swept_uses_no_id_again() {
    let mut cluster = Cluster::ready("1x1x1x2", 3);
    let mut ids = Vec::new();
    for restart in [None, Some(StartDisk::Kept), Some(StartDisk::Empty), None] {
        let id = cluster.at("ic").issue(expiring("ic", 120));
        cluster.expect_delivery(DEVICE, &id);
        assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Applied]);
        assert!(!ids.contains(&id));
        ids.push(id);
        cluster.run_for(2 * HOUR);
        assert_eq!(cluster.at(DEVICE).counter("held_commands") + cluster.at(DEVICE).counter("held_sweeps"), 0);
        restart.into_iter().for_each(|disk| cluster.restart("ic", disk));
    }
}

#[test]
fn earlier_starts_leave_memory_but_still_count_and_refill_an_empty_disk() {
    let mut cluster = Cluster::ready("1x1x1x2", 4);
    for start in 0..6 {
        cluster.at(DEVICE).emit(fix(f64::from(start)));
        cluster.at(DEVICE).emit_critical(&start.to_string());
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(MINUTE);
    }
    cluster.run_for(HOUR / 2);
    for node in ["ic", CREW] {
        assert_eq!(cluster.at(node).counter("held_tracks"), 2, "{node}");
    }
    for emptied in ["ic", CREW, DEVICE] {
        cluster.restart(emptied, StartDisk::Empty);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(emptied).summary(CREW).events, 12, "{emptied}");
        assert_eq!(cluster.at(emptied).latitude(DEVICE), Some(5.0), "{emptied}");
        assert_eq!(cluster.at(emptied).critical_texts(), ["0", "1", "2", "3", "4", "5"], "{emptied}");
    }
}

#[test]
fn a_visitor_that_has_left_leaves_memory_and_counts_once_if_it_returns() {
    let mut cluster = Cluster::ready("2x1x1x1", 5);
    let visit = |cluster: &mut Cluster, crew: &str| {
        cluster.walk(DEVICE, crew);
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.at(DEVICE).emit(fix(1.0));
        cluster.run_for(HOUR / 2);
    };
    visit(&mut cluster, "d2-s1-c1");
    assert_eq!(cluster.at("d2").counter("held_tracks"), 2);
    visit(&mut cluster, CREW);
    assert_eq!((cluster.at("d2").counter("held_tracks"), cluster.at("d2").counter("held_cards")), (1, 0));
    visit(&mut cluster, "d2-s1-c1");
    let summary = cluster.at("d2").summary("d2");
    assert_eq!((summary.devices, summary.events), (2, 3));
    assert_eq!(cluster.at("ic").summary("ic").devices, 2);
}
