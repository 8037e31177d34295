//! A mayday stays open at every ancestor, and throughout its strike team, until its device, or a unit above it, clears it.

mod callers_moves;
mod flaky;
mod floods;
mod lists;
mod moved_crews;

use std::collections::BTreeSet;

use echelon_api::*;
use echelon_crdt::{EventId, TrackId};
use echelon_node::wire::{Item, Statement};
use echelon_scenario::Outcome;
use echelon_sim::{Cluster, Micros, SECOND, StartDisk};
use echelon_suites::*;

const ANCESTORS: [&str; 4] = [CREW, STRIKE, "d1", "ic"];

fn event_id(cluster: &Cluster, name: &str) -> EventId {
    let [device, start, _, number] = name.split('.').collect::<Vec<_>>()[..] else { panic!("{name}") };
    let incarnation = u32::from_str_radix(start, 16).unwrap().to_be_bytes();
    TrackId { device: cluster.id(device), incarnation }.event(number.parse().unwrap())
}

pub fn move_to(cluster: &mut Cluster, crew: &str) {
    cluster.walk(DEVICE, crew);
    cluster.at(DEVICE).call(place(crew)).unwrap();
}

/// Looks ten times a second. A stale list is no excuse, and each must be current by the end.
#[track_caller]
fn assert_never_open(cluster: &mut Cluster, nodes: &[&str], span: Micros) {
    for _ in 0..span / (SECOND / 10) {
        cluster.run_for(SECOND / 10);
        for node in nodes {
            let list = list(cluster, node);
            assert!(list.total == 0, "{node} lists {list:?}");
        }
    }
    nodes.iter().for_each(|node| assert!(!list(cluster, node).stale, "{node} is still stale"));
}

#[test]
fn a_device_clears_only_the_mayday_that_it_names() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    let first = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &ANCESTORS, &[&first]);
    cluster.at(DEVICE).emit(critical("spot_fire", "not a mayday"));
    let second = cluster.at(DEVICE).emit(critical("MAYDAY", "injured"));
    expect_open(&mut cluster, &ANCESTORS, &[&second, &first]);

    assert_eq!(clear(&mut cluster, DEVICE, &second), None);
    expect_open(&mut cluster, &[DEVICE], &[&first]);
    expect_open(&mut cluster, &ANCESTORS, &[&first]);
}

#[test]
fn a_unit_clears_the_mayday_of_a_dead_device_for_good_and_its_holder_is_told_why() {
    let mut cluster = Cluster::ready("1x1x2x2", 2);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &ANCESTORS, &[&id]);
    cluster.kill(DEVICE);
    cluster.run_for(10 * MINUTE);
    expect_open(&mut cluster, &ANCESTORS, &[&id]);

    let notice = clear(&mut cluster, STRIKE, &id).unwrap();
    assert_eq!(cluster.at(STRIKE).refusal(clearing(&id)), ErrorCode::Conflict);
    expect_open(&mut cluster, &ANCESTORS, &[]);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &notice);
    expect_open(&mut cluster, &[DEVICE], &[]);

    let ClearedMayday { id: cleared, by, text, .. } = list(&mut cluster, DEVICE).cleared.remove(0);
    assert_eq!([cleared, by, text], [&id, STRIKE, "Found safe"]);

    cluster.expect("ic has its copy", |cluster| cluster.at("ic").standing().contains(&notice));
    cluster.call("ic", cancel(&notice)).unwrap();
    assert_never_open(&mut cluster, &[DEVICE, MATE, CREW, STRIKE, "d1", "ic"], MINUTE);
}

#[test]
fn restarts_and_lost_disks_neither_open_nor_clear_one() {
    let mut cluster = Cluster::ready("1x1x2x2", 3);
    let ids = ["own", "unit's", "open"].map(|text| cluster.at(DEVICE).emit(critical("mayday", text)));
    cluster.expect("ic has them", |cluster| list(cluster, "ic").total == 3);
    clear(&mut cluster, DEVICE, &ids[0]);
    clear(&mut cluster, "ic", &ids[1]);
    expect_open(&mut cluster, &ANCESTORS, &[&ids[2]]);

    // Long enough for every sweep and compaction.
    cluster.run_for(130 * MINUTE);
    for node in ["ic", "d1", STRIKE, CREW, DEVICE] {
        for disk in [StartDisk::Kept, StartDisk::Empty] {
            cluster.restart(node, disk);
            cluster.run_for(MINUTE);
            expect_open(&mut cluster, &[node], &[&ids[2]]);
        }
    }
}

#[test]
fn no_device_clears_another_s() {
    let mut cluster = Cluster::ready("1x1x2x2", 4);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    let [.., start, _, number] = id.split('.').collect::<Vec<_>>()[..] else { panic!("{id}") };
    expect_open(&mut cluster, &[MATE], &[&id]);
    let forged = cluster.at(MATE).emit(critical(CLEAR_KIND, &format!("Mayday {start}.{number} is cleared.")));
    cluster.expect("ic has it", |cluster| cluster.at("ic").has_critical(&forged));
    for node in [MATE, "d1-s1-c2"] {
        expect_open(&mut cluster, &[MATE], &[&id]);
        assert_eq!(cluster.at(node).refusal(clearing(&id)), ErrorCode::Forbidden);
    }
    assert_eq!(cluster.at("ic").refusal(clearing(&forged)), ErrorCode::NotFound);

    let (mut mate, event) = (Captured::take(&mut cluster, MATE), event_id(&cluster, &id));
    mate.link(&mut cluster, CREW);
    let signature = Statement::Clear(event, "").sign(&mate.credentials.signing_key());
    let clearing = echelon_crdt::Clearing::ByUnit { unit: cluster.id(CREW), text: String::new(), signature };
    assert_refused(&mut cluster, &mut mate, CREW, "signatures_refused", Item::Clearing { id: event, clearing });
    mate.say(&mut cluster, CREW, &[Item::Clearing { id: event, clearing: echelon_crdt::Clearing::Own(None) }]);
    mate.run_for(&mut cluster, 10 * SECOND);
    expect_open(&mut cluster, &ANCESTORS, &[&id]);
}

#[test]
fn no_device_raises_another_s() {
    let mut cluster = Cluster::ready("1x1x1x2", 4);
    let mut mate = Captured::take(&mut cluster, MATE);
    mate.link(&mut cluster, CREW);
    let note = echelon_crdt::Note { kind: Some("mayday".to_owned()), text: None, ..Default::default() };
    let event = echelon_crdt::Sample { note: Some(Box::new(note)), ..Default::default() };
    let sample = echelon_node::wire::encode_samples(&cluster.incident().settings.catalogue, 0, &[&event]);
    let mayday = |device| Item::Mayday {
        id: track_of(cluster.id(device)).event(1),
        sample: sample.clone(),
        whereabouts: None,
        witness: None,
        background: Default::default(),
        moved: None,
        wants_confirmation: true,
    };
    let items = [DEVICE, MATE].map(mayday);
    mate.say(&mut cluster, CREW, &items);
    let id = track_of(cluster.id(DEVICE)).event(1);
    let signature = Statement::Raised(id, event).sign(&mate.credentials.signing_key());
    let witness = Some(echelon_crdt::Witness { unit: cluster.id(CREW), signature });
    let forged = Item::Mayday {
        id,
        sample,
        whereabouts: None,
        witness,
        background: Default::default(),
        moved: None,
        wants_confirmation: true,
    };
    assert_refused(&mut cluster, &mut mate, CREW, "signatures_refused", forged);
    let callers: Vec<String> = list(&mut cluster, CREW).maydays.into_iter().map(|mayday| mayday.device).collect();
    assert_eq!(callers, [MATE]);
}

#[test]
fn a_disk_that_cannot_be_read_opens_no_cleared_mayday_and_holds_up_no_clearing() {
    let mut cluster = Cluster::ready("1x1x1x1", 16);
    let ids = ["first", "second", "third"].map(|text| cluster.at(DEVICE).emit(critical("mayday", text)));
    expect_open(&mut cluster, &ANCESTORS, &[&ids[2], &ids[1], &ids[0]]);
    let while_open = cluster.snapshot("ic");
    clear(&mut cluster, DEVICE, &ids[0]);
    cluster.run_for(MINUTE);
    cluster.set_disk_unreadable("d1", 1.0);
    cluster.restart("ic", while_open);
    cluster.run_for(MINUTE);
    assert_eq!(list(&mut cluster, "d1").total, 2);
    clear(&mut cluster, DEVICE, &ids[1]);
    expect_open(&mut cluster, &["d1"], &[&ids[2]]);
}

#[test]
#[ignore = "slow"]
fn cleared_maydays_and_their_notices_leave_memory() {
    let mut cluster = Cluster::ready("1x1x1x2", 3);
    for _ in 0..5 {
        let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        expect_open(&mut cluster, &[CREW], &[&id]);
        clear(&mut cluster, CREW, &id);
    }
    cluster.run_for(14 * HOUR);
    for node in cluster.names() {
        assert_eq!(["held_maydays", "held_commands"].map(|held| cluster.at(&node).counter(held)), [0, 0], "{node}");
    }
    assert_never_open(&mut cluster, &[DEVICE, MATE, "ic"], SECOND);
}
