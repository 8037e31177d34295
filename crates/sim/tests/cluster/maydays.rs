//! A mayday stays open at every ancestor until its device, or a unit above it, clears it.

use crate::support::*;
use echelon_api::*;
use echelon_scenario::Outcome;
use echelon_sim::{Cluster, SECOND, StartDisk};

const ANCESTORS: [&str; 4] = [CREW, STRIKE, "d1", "ic"];

fn critical(kind: &str, text: &str) -> NewEvent {
    NewEvent { kind: Some(kind.to_owned()), ..event(EventClass::Critical, Some(text)) }
}

fn list(cluster: &mut Cluster, node: &str) -> Maydays {
    match cluster.call(node, Request::Maydays(MaydaysQuery::default())) {
        Ok(Reply::Maydays(list)) => list,
        other => panic!("{other:?}"),
    }
}

fn clearing(id: &str) -> Request {
    Request::ClearMayday { id: id.to_owned(), clearing: Clearing { text: "Found safe".to_owned() }, key: None }
}

fn clear(cluster: &mut Cluster, node: &str, id: &str) -> Option<String> {
    match cluster.call(node, clearing(id)) {
        Ok(Reply::Cleared(cleared)) => cleared.notice,
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn expect_open(cluster: &mut Cluster, nodes: &[&str], ids: &[&String]) {
    for node in nodes {
        cluster.expect(&format!("{node} lists {ids:?}"), |cluster| {
            let list = list(cluster, node);
            !list.stale && list.maydays.iter().map(|mayday| &mayday.id).eq(ids.iter().copied())
        });
    }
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
fn a_unit_clears_the_mayday_of_a_dead_device_and_can_take_that_back() {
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

    cluster.call("ic", cancel(&notice)).unwrap();
    expect_open(&mut cluster, &[DEVICE, CREW, STRIKE, "d1", "ic"], &[&id]);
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
    let forged = cluster.at(MATE).emit(critical(CLEAR_KIND, &format!("Mayday {start}.{number} is cleared.")));
    cluster.expect("ic has it", |cluster| cluster.at("ic").has_critical(&forged));
    for node in [MATE, "d1-s1-c2"] {
        assert_eq!(cluster.at(node).refusal(clearing(&id)), ErrorCode::NotFound);
    }
    assert_eq!(cluster.at("ic").refusal(clearing(&forged)), ErrorCode::NotFound);
    expect_open(&mut cluster, &ANCESTORS, &[&id]);
}

#[test]
fn a_mayday_follows_its_device_to_another_crew() {
    let mut cluster = Cluster::ready("1x1x2x2", 5);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &ANCESTORS, &[&id]);
    cluster.call(DEVICE, place("d1-s1-c2")).unwrap();
    expect_open(&mut cluster, &["d1-s1-c2", STRIKE, "ic"], &[&id]);
    expect_open(&mut cluster, &[CREW], &[]);
}

#[test]
fn after_a_restart_the_newest_are_listed_first_and_the_list_is_stale_until_it_is_whole() {
    let mut cluster = Cluster::ready("1x1x1x1", 6);
    let [old, cleared] = ["old", "cleared"].map(|text| cluster.at(DEVICE).emit(critical("mayday", text)));
    (0..1_500).for_each(|_| _ = cluster.at(DEVICE).emit(critical("spot_fire", "")));
    clear(&mut cluster, DEVICE, &cleared);
    let new = cluster.at(DEVICE).emit(critical("mayday", "new"));
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_until_ready();

    let first = list(&mut cluster, DEVICE);
    assert_eq!((first.stale, first.total, &first.maydays[0].id), (true, 1, &new));
    expect_open(&mut cluster, &[DEVICE], &[&new, &old]);
}

#[test]
fn a_held_read_returns_when_one_is_raised_and_when_it_is_cleared() {
    let mut cluster = Cluster::ready("1x1x1x1", 7);
    let mut total_after = |change: &dyn Fn(&mut Cluster)| {
        let after = Some(list(&mut cluster, "ic").next);
        let held = cluster.begin_call("ic", Request::Maydays(MaydaysQuery { unit: None, after, wait: Some(300.0) }));
        cluster.run_for(10 * SECOND);
        assert!(cluster.take_outcome(held).is_none());
        change(&mut cluster);
        cluster.run_for(20 * SECOND);
        let Some((_, Outcome::Reply(Reply::Maydays(list)))) = cluster.take_outcome(held) else { panic!("still held") };
        list.total
    };
    assert_eq!(total_after(&|cluster| _ = cluster.at(DEVICE).emit(critical("mayday", ""))), 1);
    let clear_at_crew = |cluster: &mut Cluster| {
        let id = list(cluster, CREW).maydays.remove(0).id;
        clear(cluster, CREW, &id);
    };
    assert_eq!(total_after(&clear_at_crew), 0);
}

#[test]
fn an_old_team_that_clears_a_mayday_and_takes_that_back_does_not_hide_it_from_the_new() {
    let mut cluster = Cluster::ready("1x2x1x2", 1);
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &ANCESTORS, &[&mayday]);
    let notice = clear(&mut cluster, STRIKE, &mayday).unwrap();
    // The new team stands by for the old, so it is handed the notice.
    cluster.walk(DEVICE, "d1-s2-c1");
    cluster.at(DEVICE).call(place("d1-s2-c1")).unwrap();
    cluster.run_for(MINUTE);
    cluster.at(STRIKE).call(cancel(&notice)).unwrap();
    expect_open(&mut cluster, &["d1-s2-c1", "d1-s2", "d1", "ic"], &[&mayday]);
}
