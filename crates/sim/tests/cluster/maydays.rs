//! A mayday stays open at every ancestor, and throughout its strike team, until its device, or a unit above it, clears it.

use std::collections::BTreeSet;

use crate::criticals::garble;
use crate::support::*;
use echelon_api::*;
use echelon_crdt::{EventId, TrackId};
use echelon_node::wire::{Item, Statement};
use echelon_scenario::Outcome;
use echelon_sim::{Cluster, Micros, SECOND, StartDisk};

const ANCESTORS: [&str; 4] = [CREW, STRIKE, "d1", "ic"];

pub fn critical(kind: &str, text: &str) -> NewEvent {
    NewEvent { kind: Some(kind.to_owned()), ..event(EventClass::Critical, Some(text)) }
}

pub fn list(cluster: &mut Cluster, node: &str) -> Maydays {
    match cluster.call(node, Request::Maydays(MaydaysQuery::default())) {
        Ok(Reply::Maydays(list)) => list,
        other => panic!("{other:?}"),
    }
}

pub fn clearing(id: &str) -> Request {
    Request::ClearMayday { id: id.to_owned(), clearing: Clearing { text: "Found safe".to_owned() }, key: None }
}

pub fn clear(cluster: &mut Cluster, node: &str, id: &str) -> Option<String> {
    match cluster.call(node, clearing(id)) {
        Ok(Reply::Cleared(cleared)) => cleared.notice,
        other => panic!("{other:?}"),
    }
}

#[track_caller]
pub fn expect_open(cluster: &mut Cluster, nodes: &[&str], ids: &[&String]) {
    for node in nodes {
        cluster.expect(&format!("{node} lists {ids:?}"), |cluster| {
            let list = list(cluster, node);
            !list.stale && list.maydays.iter().map(|mayday| &mayday.id).eq(ids.iter().copied())
        });
    }
}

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
    let note = echelon_crdt::Note { kind: Some("mayday".to_owned()), text: None };
    let event = echelon_crdt::Sample { note: Some(Box::new(note)), ..Default::default() };
    let sample = echelon_node::wire::encode_samples(&cluster.incident().settings.catalogue, 0, &[&event]);
    let mayday = |device| Item::Mayday {
        id: track_of(cluster.id(device)).event(1),
        sample: sample.clone(),
        whereabouts: None,
        witness: None,
        moved: None,
        wants_confirmation: true,
    };
    let items = [DEVICE, MATE].map(mayday);
    mate.say(&mut cluster, CREW, &items);
    let id = track_of(cluster.id(DEVICE)).event(1);
    let signature = Statement::Raised(id, event).sign(&mate.credentials.signing_key());
    let witness = Some(echelon_crdt::Witness { unit: cluster.id(CREW), signature });
    let forged = Item::Mayday { id, sample, whereabouts: None, witness, moved: None, wants_confirmation: true };
    assert_refused(&mut cluster, &mut mate, CREW, "signatures_refused", forged);
    let callers: Vec<String> = list(&mut cluster, CREW).maydays.into_iter().map(|mayday| mayday.device).collect();
    assert_eq!(callers, [MATE]);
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
fn after_a_restart_the_first_list_is_whole_and_has_the_newest_first() {
    let mut cluster = Cluster::ready("1x1x1x1", 6);
    let [old, cleared] = ["old", "cleared"].map(|text| cluster.at(DEVICE).emit(critical("mayday", text)));
    (0..1_500).for_each(|_| _ = cluster.at(DEVICE).emit(critical("spot_fire", "")));
    clear(&mut cluster, DEVICE, &cleared);
    let new = cluster.at(DEVICE).emit(critical("mayday", "new"));
    cluster.restart(DEVICE, StartDisk::Kept);

    let listed: Vec<String> = list(&mut cluster, DEVICE).maydays.into_iter().map(|mayday| mayday.id).collect();
    assert_eq!(listed, [new, old]);
}

#[test]
fn a_held_read_returns_when_one_is_raised_and_when_it_is_cleared() {
    let mut cluster = Cluster::ready("1x1x1x1", 7);
    let mut total_after = |change: &dyn Fn(&mut Cluster)| {
        let after = Some(list(&mut cluster, "ic").next);
        let held = cluster
            .begin_call("ic", Request::Maydays(MaydaysQuery { after, wait: Some(300.0), ..MaydaysQuery::default() }));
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
fn a_cleared_mayday_stays_cleared_through_a_move_and_every_lost_disk() {
    let new_chain = ["d2-s1-c1-u1", "d2-s1-c1", "d2-s1", "d2", "ic"];
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &ANCESTORS, &[&id]);
    let while_open = cluster.snapshot(DEVICE);
    let notice = clear(&mut cluster, CREW, &id).unwrap();
    expect_open(&mut cluster, &[DEVICE, "ic"], &[]);
    move_to(&mut cluster, "d2-s1-c1");
    assert_never_open(&mut cluster, &new_chain, MINUTE);
    cluster.at(CREW).call(cancel(&notice)).unwrap();
    assert_never_open(&mut cluster, &new_chain, 2 * MINUTE);

    for node in [DEVICE, CREW, STRIKE, "d1"].into_iter().chain(new_chain) {
        cluster.restart(node, StartDisk::Empty);
        assert_never_open(&mut cluster, &new_chain, MINUTE);
    }
    cluster.restart(DEVICE, while_open);
    // Its old disk has the mayday open, so it may list that until it has heard better.
    cluster.expect("its list is current", |cluster| {
        let others = [&new_chain[..], &[CREW]].concat();
        others.iter().for_each(|node| assert_eq!(list(cluster, node).total, 0, "{node}"));
        !list(cluster, DEVICE).stale
    });
    assert_never_open(&mut cluster, &[&new_chain[..], &[DEVICE, CREW]].concat(), 2 * MINUTE);
}

#[test]
fn what_a_cut_off_crew_alone_holds_of_a_device_that_has_left_reaches_its_new_units() {
    let mut cluster = Cluster::ready("2x1x1x1", 2);
    let cleared = cluster.at(DEVICE).emit(critical("mayday", "found"));
    expect_open(&mut cluster, &ANCESTORS, &[&cleared]);
    let before = cluster.snapshot(DEVICE);
    cluster.cut(CREW);
    let open = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    cluster.expect("the crew has both", |cluster| list(cluster, CREW).total == 2);
    clear(&mut cluster, CREW, &cleared);
    cluster.restart(DEVICE, before);
    cluster.at(DEVICE).call(place("d2-s1-c1")).unwrap();
    cluster.walk(DEVICE, "d2-s1-c1");
    expect_open(&mut cluster, &["d2-s1-c1"], &[&cleared]);

    cluster.restart(CREW, StartDisk::Kept);
    cluster.heal();
    expect_open(&mut cluster, &[DEVICE, "d2-s1-c1", "d2", "ic"], &[&open]);
}

#[test]
fn a_team_mate_hands_back_the_last_copies_of_a_mayday_and_a_clearing_wherever_it_has_gone() {
    for crew in [CREW, "d2-s1-c1"] {
        let mut cluster = Cluster::ready("2x1x1x2", 11);
        let cleared = cluster.at(DEVICE).emit(critical("mayday", "found"));
        expect_open(&mut cluster, &[MATE, "ic"], &[&cleared]);
        cluster.cut(CREW);
        let disks = [DEVICE, CREW].map(|node| (node, cluster.snapshot(node)));
        clear(&mut cluster, DEVICE, &cleared);
        let open = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        cluster.run_for(10 * SECOND);
        cluster.cut(MATE);
        disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
        cluster.walk(MATE, crew);
        cluster.at(MATE).call(place(crew)).unwrap();
        cluster.heal();
        expect_open(&mut cluster, &[DEVICE, CREW, "ic"], &[&open]);
        cluster.expect("ic has the event", |cluster| cluster.at("ic").has_critical(&open));
    }
}

#[test]
fn a_clearing_is_handed_on_when_word_of_the_move_comes_in_the_middle_of_a_comparison() {
    for seed in 0..30 {
        let mut cluster = Cluster::ready("1x2x1x20", seed);
        let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        expect_open(&mut cluster, &[CREW, "ic"], &[&id]);
        cluster.cut(CREW);
        cluster.kill(DEVICE);
        cluster.restart(CREW, StartDisk::Kept);
        clear(&mut cluster, CREW, &id);
        cluster.walk(DEVICE, "d1-s2-c1");
        cluster.start(DEVICE, StartDisk::Kept);
        cluster.at(DEVICE).call(place("d1-s2-c1")).unwrap();
        cluster.run_for(30 * SECOND);
        cluster.heal();
        expect_open(&mut cluster, &["ic"], &[]);
    }
}

#[test]
fn a_team_mate_goes_on_listing_a_newcomer_s_mayday_while_its_crew_s_old_disk_lacks_the_move() {
    let caller = "d2-s1-c1-u1";
    let mut cluster = Cluster::ready("2x1x1x1", 14);
    cluster.cut(CREW);
    let old = cluster.snapshot(CREW);
    cluster.walk(caller, CREW);
    cluster.at(caller).call(place(CREW)).unwrap();
    let id = cluster.at(caller).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &[DEVICE], &[&id]);
    cluster.pause(caller);
    cluster.restart(CREW, old);
    cluster.heal();
    for step in 0..1_800 {
        if step == 1_200 {
            cluster.resume(caller);
        }
        cluster.run_for(SECOND / 10);
        assert_eq!(list(&mut cluster, DEVICE).total, 1, "at step {step}");
    }
}

const CALLER: &str = "d2-s1-c1-u1";

/// `DEVICE` alone remembers that `CALLER` has joined its crew. The caller is paused, and within reach of `within_reach`.
fn after_a_lost_move(within_reach: &str) -> (Cluster, String) {
    let mut cluster = Cluster::ready("3x1x1x1", 17);
    let id = cluster.at(CALLER).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &["ic"], &[&id]);
    cluster.cut(CREW);
    let disks = [CALLER, CREW].map(|node| (node, cluster.snapshot(node)));
    cluster.walk(CALLER, CREW);
    cluster.at(CALLER).call(place(CREW)).unwrap();
    cluster.run_for(10 * SECOND);
    disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
    cluster.walk(CALLER, within_reach);
    cluster.heal();
    cluster.pause(CALLER);
    cluster.run_for(15 * MINUTE);
    let shown = list(&mut cluster, DEVICE);
    assert_eq!((shown.total, shown.stale), (1, true));
    (cluster, id)
}

#[test]
fn a_caller_s_move_that_one_team_mate_alone_remembers_is_brought_back_to_it() {
    let (mut cluster, id) = after_a_lost_move("d2-s1-c1");
    cluster.resume(CALLER);
    expect_open(&mut cluster, &[DEVICE, CREW, "d1", "ic"], &[&id]);
    assert_eq!(list(&mut cluster, CALLER).maydays[0].crew, CREW);
    expect_open(&mut cluster, &["d2-s1-c1", "d2"], &[]);
}

#[test]
fn a_mayday_that_is_listed_by_a_move_that_all_others_have_lost_ends_with_its_clearing_or_the_next_move() {
    let (mut cluster, id) = after_a_lost_move("d2-s1-c1");
    clear(&mut cluster, "d2", &id);
    expect_open(&mut cluster, &[DEVICE], &[]);

    let (mut cluster, id) = after_a_lost_move("d3-s1-c1");
    cluster.resume(CALLER);
    cluster.at(CALLER).call(place("d3-s1-c1")).unwrap();
    expect_open(&mut cluster, &[DEVICE], &[]);
    expect_open(&mut cluster, &["d3-s1-c1"], &[&id]);
}

#[test]
fn a_lost_move_leaves_no_list_stale_once_the_caller_is_revoked_or_if_it_was_within_the_team() {
    let mut cluster = Cluster::ready("1x2x2x1", 23);
    let callers = ["d1-s1-c2-u1", "d1-s2-c1-u1"];
    let ids = callers.map(|caller| cluster.at(caller).emit(critical("mayday", "trapped")));
    cluster.expect("ic has them", |cluster| list(cluster, "ic").total == 2);
    cluster.cut(CREW);
    let old = cluster.snapshot(CREW);
    for caller in callers {
        cluster.cut("d1-s1-c2");
        cluster.walk(caller, CREW);
        cluster.at(caller).call(place(CREW)).unwrap();
    }
    cluster.run_for(10 * SECOND);
    callers.into_iter().for_each(|caller| cluster.kill(caller));
    cluster.restart(CREW, old);
    cluster.restart("d1-s1-c2", StartDisk::Empty);
    cluster.heal();
    cluster.run_for(3 * MINUTE);
    let shown = list(&mut cluster, DEVICE);
    assert_eq!((shown.stale, shown.total), (true, 2));
    revoke(&mut cluster, callers[1]);
    expect_open(&mut cluster, &[DEVICE], &[&ids[0]]);
    expect_open(&mut cluster, &["d1-s2"], &[&ids[1]]);
}

#[test]
fn no_device_moves_a_caller_by_a_move_that_it_never_made() {
    let mut cluster = Cluster::ready("2x1x1x2", 18);
    let id = cluster.at(CALLER).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &["ic"], &[&id]);
    let mut mate = Captured::take(&mut cluster, MATE);
    mate.link(&mut cluster, CREW);
    for (serial, tag) in (0..).zip([None, Some([1; 4])]) {
        let mut card = echelon_crdt::Card { tag, ..echelon_crdt::Card::at_home(cluster.id(CREW), Default::default()) };
        card.crew.version = 5_000;
        let message = echelon_node::wire::Message::LostMove(cluster.id(CALLER), Box::new(card));
        mate.say(&mut cluster, CREW, &[Item::Message { serial, message }]);
    }
    mate.run_for(&mut cluster, 30 * SECOND);
    assert_eq!(cluster.at(CALLER).counter("signatures_refused"), 2);
    expect_open(&mut cluster, &["d2-s1-c1"], &[&id]);
}

#[test]
fn a_team_mate_goes_on_listing_a_newcomer_s_mayday_when_it_alone_has_the_newcomer_s_last_card() {
    let caller = "d2-s1-c1-u1";
    let mut cluster = Cluster::ready("2x1x1x1", 15);
    cluster.walk(caller, CREW);
    cluster.at(caller).call(place(CREW)).unwrap();
    let id = cluster.at(caller).emit(critical("mayday", "trapped"));
    cluster.run_for(MINUTE);
    expect_open(&mut cluster, &[DEVICE], &[&id]);
    cluster.cut(CREW);
    let disks = [caller, CREW].map(|node| (node, cluster.snapshot(node)));
    cluster.at(caller).call(Request::SetCapabilities([("medic".to_owned(), 7)].into())).unwrap();
    cluster.run_for(10 * SECOND);
    disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
    cluster.heal();
    for step in 0..2_400 {
        cluster.run_for(SECOND / 20);
        assert_eq!(list(&mut cluster, DEVICE).total, 1, "at step {step}");
    }
}

#[test]
fn a_crew_lists_a_newcomer_s_mayday_as_soon_as_it_has_it() {
    for seed in 0..10 {
        let mut cluster = Cluster::ready("2x1x1x1", seed);
        move_to(&mut cluster, "d2-s1-c1");
        cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        for _ in 0..500 {
            cluster.run_for(SECOND / 100);
            for node in ["d2-s1-c1", "d2-s1"] {
                assert_eq!(list(&mut cluster, node).total, cluster.at(node).counter("held_maydays"), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_team_mate_hands_back_the_last_copy_however_the_caller_moves_meanwhile() {
    for step in 0..20 {
        let mut cluster = Cluster::ready("1x3x1x2", step);
        cluster.cut(CREW);
        let disks = [DEVICE, CREW].map(|node| (node, cluster.snapshot(node)));
        let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        cluster.run_for(10 * SECOND);
        cluster.cut(MATE);
        disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
        move_to(&mut cluster, "d1-s2-c1");
        cluster.run_for(20 * SECOND);
        cluster.walk(MATE, "d1-s2-c1");
        cluster.at(MATE).call(place("d1-s2-c1")).unwrap();
        cluster.heal();
        cluster.expect("it finds the caller in its new team", |cluster| list(cluster, MATE).total == 1);
        cluster.run_for(step * SECOND / 4);
        move_to(&mut cluster, "d1-s3-c1");
        expect_open(&mut cluster, &["ic"], &[&id]);
    }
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

#[test]
fn the_whole_strike_team_has_a_mayday_with_its_age_and_follows_the_caller() {
    let (neighbour, stranger) = ("d1-s1-c2-u1", "d1-s2-c1-u1");
    let mut cluster = Cluster::ready("1x2x2x2", 4);
    cluster.at(DEVICE).emit(fix(40.0));
    cluster.run_for(30 * SECOND);
    let (id, raised_at) = (cluster.at(DEVICE).emit(critical("mayday", "trapped")), cluster.now());
    expect_open(&mut cluster, &[MATE, neighbour], &[&id]);
    let first = list(&mut cluster, neighbour).maydays.remove(0);
    assert_eq!((first.position, first.last_position.map(|at| at.lat)), (None, Some(40.0)));
    assert!(first.last_position_age_ms >= Some(30_000));

    cluster.at(DEVICE).emit(fix(40.5));
    for disk in [None, Some(StartDisk::Kept), Some(StartDisk::Empty)] {
        disk.into_iter().for_each(|disk| cluster.restart(neighbour, disk));
        cluster.expect("it has the age and the newer position", |cluster| {
            let is_right =
                |mayday: &Mayday| mayday.age_ms.is_some() && mayday.last_position.map(|at| at.lat) == Some(40.5);
            list(cluster, neighbour).maydays.iter().any(is_right)
        });
        let age_ms = (cluster.now() - raised_at) / 1_000;
        assert!((age_ms..age_ms + 10_000).contains(&list(&mut cluster, neighbour).maydays[0].age_ms.unwrap()));
    }
    assert!(cluster.at(neighbour).criticals().is_empty(), "the event is not its own or a descendant's");
    expect_open(&mut cluster, &[stranger], &[]);

    move_to(&mut cluster, "d1-s2-c2");
    expect_open(&mut cluster, &[stranger], &[&id]);
    expect_open(&mut cluster, &[MATE, neighbour], &[]);
    clear(&mut cluster, DEVICE, &id);
    expect_open(&mut cluster, &[stranger], &[]);
}

#[test]
fn an_emptied_unit_has_the_open_maydays_before_it_is_current_and_long_before_its_history() {
    for emptied in [&["ic"][..], &["ic", "d1"], &["ic", "d1", STRIKE], &["ic", "d1", STRIKE, CREW]] {
        let mut cluster = Cluster::ready("1x1x1x2", 5);
        let ids = [0, 1, 2].map(|_| cluster.at(MATE).emit(critical("mayday", &garble(900, 0))));
        (0..400).for_each(|seed| _ = cluster.at(DEVICE).emit(critical("spot_fire", &garble(300, seed))));
        cluster.run_for(5 * MINUTE);
        emptied.iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
        cluster.expect("its list is current", |cluster| !list(cluster, "ic").stale);
        assert_eq!(list(&mut cluster, "ic").total, ids.len() as u64, "{emptied:?}");
        assert!(cluster.at("ic").criticals().len() < 200);
    }
}

#[test]
fn every_holder_ends_with_the_caller_s_last_position_although_no_one_knows_its_age() {
    let holders = [MATE, "d1-s1-c2-u1", CREW, STRIKE, "ic"];
    let mut cluster = Cluster::ready("1x1x2x2", 10);
    let id = cluster.at(DEVICE).emit(NewEvent { position: fix(40.0).position, ..critical("mayday", "trapped") });
    expect_open(&mut cluster, &holders, &[&id]);
    cluster.cut(DEVICE);
    cluster.at(DEVICE).emit(fix(40.5));
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.kill(MATE);
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.start(MATE, StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    for node in holders {
        assert_eq!(list(&mut cluster, node).maydays[0].last_position.map(|at| at.lat), Some(40.5), "{node}");
    }
}

#[test]
fn no_node_shows_the_event_of_an_open_mayday_without_listing_it() {
    for seed in 0..10 {
        let mut cluster = Cluster::ready("1x1x2x8", seed);
        (0..30).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", "trapped")));
        cluster.run_for(MINUTE);
        cluster.restart("ic", StartDisk::Empty);
        move_to(&mut cluster, "d1-s1-c2");
        cluster.restart("d1-s1-c2", StartDisk::Empty);
        for node in ["d1-s1-c2", "ic"].into_iter().cycle().take(600) {
            cluster.run_for(SECOND / 20);
            let (events, list) = (cluster.at(node).criticals().len() as u64, list(&mut cluster, node));
            assert!(list.total >= events || (node != "ic" && list.total == 0 && list.stale), "{node}, seed {seed}");
        }
    }
}

#[test]
fn a_device_sends_back_none_of_the_maydays_that_it_fetches() {
    let mut cluster = Cluster::ready("1x1x1x2", 12);
    (0..40).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", "trapped")));
    for disk in [StartDisk::Empty, StartDisk::Kept] {
        cluster.run_for(MINUTE);
        cluster.restart(MATE, disk);
        cluster.run_for(MINUTE);
        assert!(list(&mut cluster, MATE).maydays.iter().filter_map(|mayday| mayday.age_ms).count() == 40);
        assert!(cluster.at(MATE).counter("resync_records") < 10);
    }
}

#[test]
fn with_no_link_between_its_crews_a_strike_team_has_a_mayday_from_the_caller_itself() {
    let neighbour = "d1-s1-c2-u1";
    let mut cluster = ready_with("1x1x2x1", echelon_incident::Settings { neighbours: false, ..Default::default() });
    cluster.run_for(MINUTE);
    cluster.kill(STRIKE);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &[CREW, neighbour], &[&id]);
    cluster.at(DEVICE).emit(fix(40.0));
    cluster.expect("it follows the caller", |cluster| list(cluster, neighbour).maydays[0].last_position.is_some());
    clear(&mut cluster, CREW, &id);
    expect_open(&mut cluster, &[neighbour], &[]);
}

#[test]
fn a_full_disk_that_has_no_room_for_all_of_one_device_s_maydays_says_so_and_still_lists_another_s() {
    let mut cluster = Cluster::ready("1x1x1x2", 13);
    cluster.set_disk_full(STRIKE, true);
    cluster.run_for(MINUTE);
    (0..400).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", "")));
    cluster.run_for(MINUTE);
    let other = cluster.at(MATE).emit(critical("mayday", "trapped"));
    cluster.run_for(MINUTE);
    let shown = list(&mut cluster, STRIKE);
    assert!(shown.stale && shown.total < 401 && shown.maydays.iter().any(|mayday| mayday.id == other));

    cluster.set_disk_full(STRIKE, false);
    cluster.run_for(2 * MINUTE);
    for node in [STRIKE, "ic"] {
        let shown = list(&mut cluster, node);
        assert_eq!((shown.stale, shown.total), (false, 401), "{node}");
    }
}

#[test]
fn a_revoked_or_replaced_radio_keeps_its_mayday_and_its_position() {
    let mut cluster = Cluster::ready("1x1x1x2", 6);
    for device in [DEVICE, MATE] {
        cluster.at(device).emit(fix(40.0));
        cluster.at(device).emit(critical("mayday", "trapped"));
    }
    cluster.run_for(20 * SECOND);
    revoke(&mut cluster, DEVICE);
    enrol(&mut cluster, replacement(MATE));
    cluster.run_for(30 * MINUTE);
    for (node, disk) in ANCESTORS.into_iter().flat_map(|node| [(node, StartDisk::Kept), (node, StartDisk::Empty)]) {
        cluster.restart(node, disk);
        cluster.run_for(MINUTE);
        let shown = list(&mut cluster, node).maydays.into_iter();
        let shown: Vec<_> = shown.map(|mayday| (mayday.revoked, mayday.last_position.map(|at| at.lat))).collect();
        assert_eq!(shown, [(true, Some(40.0)); 2], "{node}");
    }
}

#[test]
fn the_kind_makes_a_mayday_whatever_the_class() {
    let mut cluster = Cluster::ready("1x1x1x1", 7);
    let id = cluster.at(DEVICE).emit(NewEvent { class: EventClass::Telemetry, ..critical("Mayday", "trapped") });
    expect_open(&mut cluster, &ANCESTORS, &[&id]);
    assert!(cluster.at("ic").has_critical(&id));
    for kind in [" mayday\r\n", "MAY DAY!", "mayday_drill", "no mayday"] {
        cluster.at(DEVICE).emit(critical(kind, ""));
    }
    assert_eq!(list(&mut cluster, DEVICE).total, 3);
}

#[test]
fn one_device_s_many_long_maydays_fill_no_more_than_a_page_and_hide_no_other_s() {
    let mut cluster = Cluster::ready("1x1x1x2", 8);
    let first = cluster.at(MATE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &[DEVICE], &[&first]);
    (0..400).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", &"x".repeat(1_000))));
    cluster.run_for(MINUTE);
    let shown = list(&mut cluster, DEVICE);
    assert!(serde_json::to_vec(&shown).unwrap().len() < 140_000);
    assert_eq!((shown.total, &shown.maydays.last().unwrap().id), (401, &first));
    assert!(shown.maydays.iter().all(|mayday| !mayday.text.is_empty()));
}

#[test]
fn an_enrolled_radio_s_mayday_that_was_listed_is_listed_straight_after_a_crash() {
    for seed in 0..20 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let keys = enrol(&mut cluster, newcomer("Late", CREW));
        let mut radio = switch_on(&cluster, keys);
        radio.run_for(&mut cluster, 20 * SECOND);
        radio.emit(critical("mayday", "trapped"));
        radio.run_for(&mut cluster, 10 * SECOND);
        cluster.restart("ic", StartDisk::Empty);
        for _ in 0..2_000 {
            if list(&mut cluster, "ic").total == 1 {
                break;
            }
            cluster.run_for(SECOND / 100);
        }
        cluster.restart("ic", StartDisk::Kept);
        assert_eq!(list(&mut cluster, "ic").total, 1, "seed {seed}");
    }
}

#[test]
fn a_mayday_from_the_disk_that_is_listed_by_its_caller_s_code_stays_listed_when_more_comes_from_the_caller() {
    let mut cluster = Cluster::ready("1x1x1x1", 4);
    let unnamed = echelon_incident::NodeId(cluster.incident().founding.spare_ids(cluster.id(CREW)).start);
    let note = echelon_crdt::Note { kind: Some("mayday".to_owned()), text: None };
    let event = echelon_crdt::Sample { note: Some(Box::new(note)), ..Default::default() };
    let sample = echelon_node::wire::encode_samples(&cluster.incident().settings.catalogue, 0, &[&event]);
    let mayday = |number| Item::Mayday {
        id: track_of(unnamed).event(number),
        sample: sample.clone(),
        whereabouts: None,
        witness: None,
        moved: None,
        wants_confirmation: true,
    };
    let mut division = Captured::take(&mut cluster, "d1");
    division.link(&mut cluster, "ic");
    division.say(&mut cluster, "ic", &[mayday(1)]);
    division.run_for(&mut cluster, 5 * SECOND);
    assert_eq!(list(&mut cluster, "ic").total, 0, "it waits for the name");

    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    assert_eq!(list(&mut cluster, "ic").total, 1);
    let mut division = Captured::with(&cluster, division.credentials);
    division.link(&mut cluster, "ic");
    division.say(&mut cluster, "ic", &[mayday(2)]);
    assert_eq!(list(&mut cluster, "ic").total, 2);
}

#[test]
fn after_restarts_maydays_get_their_ages_without_crossing_again() {
    let mut cluster = Cluster::ready("1x1x1x2", 19);
    let raised_from = cluster.now();
    (0..100).for_each(|seed| _ = cluster.at(DEVICE).emit(critical("mayday", &garble(300, seed))));
    let raised_by = cluster.now();
    cluster.run_for(3 * MINUTE);
    for restarted in [&[DEVICE, MATE, CREW, STRIKE, "d1"][..], &[MATE, CREW, STRIKE, "d1", "ic"]] {
        restarted.iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        let before = cluster.air_bytes(STRIKE);
        cluster.run_for(30 * SECOND);
        for node in cluster.names() {
            let (shown, now) = (list(&mut cluster, &node), cluster.now());
            let ages = (now - raised_by) / 1_000..(now - raised_from) / 1_000 + 15_000;
            let right = shown.maydays.iter().filter(|mayday| mayday.age_ms.is_some_and(|age| ages.contains(&age)));
            assert_eq!((shown.stale, right.count()), (false, 100), "{node}");
        }
        let bytes: u64 = cluster.air_bytes(STRIKE).into_iter().zip(before).map(|(after, before)| after - before).sum();
        assert!(bytes < 20_000, "{bytes}");
    }
}

/// Three devices of a team have 100 maydays open each, on half-duplex links.
fn after_a_flood_in_the_team(seed: u64) -> Cluster {
    let link = echelon_radio::LinkConditions { duplex: echelon_incident::Duplex::Half, ..Default::default() };
    let tree = echelon_incident::Tree::from_shape("1x1x2x2".parse().unwrap());
    let mut cluster = Cluster::new(tree, Default::default(), link, seed);
    cluster.run_until_ready();
    for (number, caller) in (0..300).zip([DEVICE, "d1-s1-c2-u1", "d1-s1-c2-u2"].into_iter().cycle()) {
        let position = fix(40.0 + number as f64 / 1_000.0).position;
        cluster.at(caller).emit(NewEvent { position, ..critical("mayday", &garble(30, number)) });
    }
    cluster.run_for(3 * MINUTE);
    cluster
}

#[test]
fn a_flood_goes_to_a_team_mate_several_to_a_frame() {
    let mut cluster = after_a_flood_in_the_team(20);
    cluster.restart(MATE, StartDisk::Empty);
    let before = cluster.at(CREW).counter("frames_sent");
    cluster.expect("it has them all", |cluster| list(cluster, MATE).total == 300);
    let frames = cluster.at(CREW).counter("frames_sent") - before;
    assert!(frames < 400, "{frames}");
}

#[test]
fn an_emptied_crew_does_not_send_a_flood_again_to_those_who_have_it() {
    let mut cluster = after_a_flood_in_the_team(21);
    let [_, before] = cluster.air_bytes(MATE);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    let (shown, [_, after]) = (list(&mut cluster, CREW), cluster.air_bytes(MATE));
    assert_eq!((shown.stale, cluster.at(CREW).counter("held_maydays")), (false, 300));
    assert!(after - before < 35_000, "{}", after - before);
}

#[test]
fn a_team_mate_that_was_emptied_with_its_crew_has_all_of_a_flood_before_it_is_current() {
    let mut cluster = after_a_flood_in_the_team(22);
    [CREW, MATE].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    cluster.expect("it lists each caller", |cluster| {
        let callers: BTreeSet<_> = list(cluster, MATE).maydays.into_iter().map(|mayday| mayday.device).collect();
        callers.len() == 3
    });
    assert!(cluster.run_until(2 * MINUTE, |cluster| !list(cluster, MATE).stale));
    assert_eq!(list(&mut cluster, MATE).total, 300);
}

#[test]
fn a_position_from_a_lost_disk_gives_way_to_a_later_one_even_where_it_arrives_after_that() {
    for seed in 0..5 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let note = echelon_crdt::Note { kind: Some("mayday".to_owned()), text: None };
        let event = echelon_crdt::Sample { note: Some(Box::new(note)), ..Default::default() };
        let sample = echelon_node::wire::encode_samples(&cluster.incident().settings.catalogue, 0, &[&event]);
        // It is from a start of a high rank, of which nothing else survives.
        let point = echelon_crdt::Point { lat: 100_000, lon: 100_000 };
        let whereabouts = Some(echelon_node::wire::Whereabouts { version: (50, 1), fix: Some((point, None)) });
        let id = track_of(cluster.id(DEVICE)).event(1);
        let mayday = Item::Mayday { id, sample, whereabouts, witness: None, moved: None, wants_confirmation: true };
        let mut lost_start = Captured::take(&mut cluster, DEVICE);
        lost_start.link(&mut cluster, CREW);
        cluster.pause("d1");
        (0..5).for_each(|_| lost_start.say(&mut cluster, CREW, std::slice::from_ref(&mayday)));
        cluster.start(DEVICE, StartDisk::Kept);
        cluster.run_for(5 * SECOND);
        cluster.at(DEVICE).emit(fix(40.5));
        cluster.run_for(5 * SECOND);
        cluster.resume("d1");
        cluster.run_for(MINUTE);
        for node in ANCESTORS {
            let shown = list(&mut cluster, node).maydays.remove(0).last_position;
            assert_eq!(shown.map(|at| at.lat), Some(40.5), "{node}, seed {seed}");
        }
    }
}

#[test]
fn a_read_by_id_tells_a_cleared_mayday_from_an_open_one_and_from_one_that_is_lost() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let [cleared, open] = ["found", "trapped"].map(|text| cluster.at(DEVICE).emit(critical("mayday", text)));
    expect_open(&mut cluster, &ANCESTORS, &[&open, &cleared]);
    clear(&mut cluster, "ic", &cleared);
    expect_open(&mut cluster, &[DEVICE, MATE], &[&open]);
    ANCESTORS.iter().for_each(|node| cluster.kill(node));
    let lost = cluster.at(DEVICE).emit(critical("mayday", "unheard"));
    cluster.restart(DEVICE, StartDisk::Empty);
    ANCESTORS.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    let by_id = |id: &str| Request::Maydays(MaydaysQuery { id: Some(id.to_owned()), ..MaydaysQuery::default() });
    for node in [DEVICE, MATE, "ic"] {
        expect_open(&mut cluster, &[node], &[&open]);
        for (id, listed, is_cleared) in [(&cleared, 0, true), (&open, 1, false), (&lost, 0, false)] {
            let Ok(Reply::Maydays(list)) = cluster.call(node, by_id(id)) else { panic!("{node} refuses {id}") };
            assert_eq!((list.maydays.len(), list.is_cleared), (listed, Some(is_cleared)), "{id} on {node}");
        }
    }
    assert_eq!(cluster.at(DEVICE).refusal(by_id("7")), ErrorCode::BadRequest);
}
