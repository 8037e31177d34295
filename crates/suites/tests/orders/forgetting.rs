//! What a node no longer needs may be the last copy, or all that keeps an ended order or mayday from coming back.

use echelon_api::{CommandState, EntryType, ErrorCode, MaydaysQuery, NewCommand, Reply, Request};
use echelon_incident::Settings;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const NEXT_CREW: &str = "d1-s1-c2";
const ELSEWHERE: &str = "d1-s2-c1";
/// Every node has compacted at least once.
const COMPACTION: u64 = 21 * MINUTE;

fn move_to(cluster: &mut Cluster, crew: &str) {
    cluster.walk(DEVICE, crew);
    cluster.at(DEVICE).call(place(crew)).unwrap();
}

#[test]
fn a_radio_keeps_a_cancellation_of_its_old_team_until_the_sweep() {
    let mut cluster = ready_with("1x2x2x1", Settings { neighbours: false, ..Settings::default() });
    let id = cluster.at(STRIKE).evacuate(NEXT_CREW);
    cluster.run_for(10 * SECOND);
    [NEXT_CREW, "d1-s1-c2-u1"].into_iter().for_each(|node| cluster.kill(node));
    cluster.at(STRIKE).call(cancel(&id)).unwrap();
    cluster.run_for(10 * SECOND);
    move_to(&mut cluster, ELSEWHERE);
    cluster.run_for(COMPACTION);
    cluster.restart(DEVICE, StartDisk::Kept);

    let others = [STRIKE, CREW];
    others.into_iter().for_each(|node| cluster.kill(node));
    cluster.start(NEXT_CREW, StartDisk::Kept);
    move_to(&mut cluster, NEXT_CREW);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), []);

    others.into_iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.start("d1-s1-c2-u1", StartDisk::Kept);
    move_to(&mut cluster, ELSEWHERE);
    cluster.run_for(3 * HOUR);
    for node in cluster.names() {
        assert_eq!(cluster.at(&node).counter("held_commands"), 0, "{node}");
    }
}

/// The radio has an order, and has long left the division that `ic` sent it through, when all others lose their disks.
fn outlives_all_but_the_old_division(stays: &[&str]) -> bool {
    let mut cluster = Cluster::ready("5x1x1x1", 2);
    cluster.at("ic").issue(notice("ic"));
    let (last, earlier) = stays.split_last().unwrap();
    for crew in earlier {
        move_to(&mut cluster, crew);
        cluster.run_for(MINUTE);
    }
    let id = cluster.at("ic").evacuate(DEVICE);
    cluster.expect_delivery(DEVICE, &id);
    cluster.run_for(MINUTE);
    move_to(&mut cluster, last);
    cluster.run_for(COMPACTION);
    let mut lost = cluster.names();
    lost.retain(|node| node == "ic" || node == DEVICE || node.starts_with(&last[..2]));
    lost.iter().for_each(|node| cluster.kill(node));
    lost.iter().for_each(|node| cluster.start(node, StartDisk::Empty));
    cluster.run_for(2 * MINUTE);
    cluster.at("ic").standing().contains(&id)
}

#[test]
fn a_radio_s_home_keeps_an_order_to_it_after_it_has_left() {
    assert!(outlives_all_but_the_old_division(&["d2-s1-c1"]));
}

#[test]
fn a_division_keeps_an_order_to_a_visitor_after_it_has_left() {
    assert!(outlives_all_but_the_old_division(&["d3-s1-c1", "d4-s1-c1"]));
}

#[test]
#[ignore = "slow"]
fn a_crew_learns_that_an_order_to_a_visitor_was_cancelled_after_it_left_and_then_lets_it_go() {
    let mut cluster = Cluster::ready("5x1x1x1", 2);
    cluster.at("ic").issue(notice("ic"));
    let visited = "d3-s1-c1";
    move_to(&mut cluster, visited);
    cluster.run_for(MINUTE);
    let id = cluster.at("ic").evacuate(DEVICE);
    cluster.expect_delivery(DEVICE, &id);
    move_to(&mut cluster, "d4-s1-c1");
    cluster.run_for(COMPACTION);
    assert_eq!(cluster.at(visited).roll_call(&id).command.state, CommandState::Standing);
    cluster.at("ic").call(cancel(&id)).unwrap();
    cluster.expect("the end", |cluster| cluster.at(visited).roll_call(&id).command.state == CommandState::Cancelled);
    cluster.run_for(2 * HOUR);
    assert_eq!(cluster.at(visited).counter("held_commands"), 1);
}

#[test]
fn a_stranger_s_critical_event_is_offered_again_after_a_compaction() {
    let mut cluster = Cluster::ready("1x1x3x1", 3);
    let down = [STRIKE, CREW];
    down.into_iter().for_each(|node| cluster.kill(node));
    cluster.kill(NEXT_CREW);
    let id = cluster.at(DEVICE).emit_critical("help");
    cluster.expect("the third crew has it", |cluster| cluster.at("d1-s1-c3").has_critical(&id));
    cluster.kill(DEVICE);
    cluster.start(NEXT_CREW, StartDisk::Kept);
    cluster.run_for(COMPACTION);
    cluster.restart(NEXT_CREW, StartDisk::Empty);
    down.into_iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.expect("ic has it", |cluster| cluster.at("ic").has_critical(&id));
}

/// The caller leaves `first`, its mayday is cleared, and it returns.
fn is_listed_again(first: &str, seed: u64, is_cut_off: bool) -> bool {
    let mut cluster = Cluster::ready("2x2x1x2", seed);
    let (team, mate) = (&first[..5], &format!("{first}-u2"));
    move_to(&mut cluster, first);
    let id = cluster.at(DEVICE).emit(critical("mayday", "burned hand"));
    expect_open(&mut cluster, &[team, mate, "ic"], &[&id]);
    move_to(&mut cluster, ELSEWHERE);
    expect_open(&mut cluster, &[team, mate], &[]);
    is_cut_off.then(|| cluster.cut(team));
    clear(&mut cluster, "ic", &id);
    cluster.run_for(MINUTE);
    move_to(&mut cluster, first);
    let is_listed = (0..400).any(|_| {
        cluster.run_for(SECOND / 20);
        [team, first, mate].into_iter().any(|node| list(&mut cluster, node).total > 0)
    });
    assert!(is_listed || cluster.at(team).roster(team).members.iter().any(|member| member.device == DEVICE));
    is_listed
}

#[test]
fn a_team_does_not_list_a_mayday_that_was_cleared_while_its_caller_was_away() {
    for seed in 0..5 {
        for first in [CREW, "d2-s1-c1"] {
            assert!(!is_listed_again(first, seed, false), "{first}, seed {seed}");
        }
    }
}

#[test]
fn nor_does_a_team_that_has_been_cut_off_since() {
    (0..20).for_each(|seed| assert!(!is_listed_again(CREW, seed, true), "seed {seed}"));
}

#[test]
fn a_new_radio_clears_the_mayday_of_the_one_that_it_replaces_and_no_other() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let [id, mates] = [DEVICE, MATE].map(|device| cluster.at(device).emit(critical("mayday", "trapped")));
    cluster.run_for(10 * SECOND);
    cluster.kill(DEVICE);
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    let mut radio = switch_on(&cluster, credentials);
    radio.run_for(&mut cluster, MINUTE);

    let own = Request::Maydays(MaydaysQuery { unit: Some(DEVICE.to_owned()), ..MaydaysQuery::default() });
    assert!(matches!(radio.call(own), Ok(Reply::Maydays(list)) if list.total == 1 && list.maydays[0].id == id));
    assert_eq!(radio.refusal(clearing(&mates)), ErrorCode::Forbidden);
    radio.call(clearing(&id)).unwrap();
    radio.run_for(&mut cluster, MINUTE);
    expect_open(&mut cluster, &["ic", CREW, MATE], &[&mates]);
}

#[test]
fn a_new_radio_in_another_team_clears_the_mayday_of_the_one_that_it_replaces() {
    for crew in [ELSEWHERE, "d3-s1-c1"] {
        let mut cluster = Cluster::ready("3x2x1x2", 1);
        let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        cluster.run_for(10 * SECOND);
        cluster.kill(DEVICE);
        let mut elsewhere = replacement(DEVICE);
        elsewhere.crew = Some(crew.to_owned());
        let credentials = enrol(&mut cluster, elsewhere);
        let mut radio = switch_on(&cluster, credentials);
        radio.run_for(&mut cluster, MINUTE);
        expect_open(&mut cluster, &["ic"], &[&id]);
        expect_open(&mut cluster, &[crew], &[]);

        let own = Request::Maydays(MaydaysQuery { unit: Some(DEVICE.to_owned()), ..MaydaysQuery::default() });
        assert!(matches!(radio.call(own), Ok(Reply::Maydays(list)) if list.total == 1 && list.maydays[0].id == id));
        radio.call(clearing(&id)).unwrap();
        radio.run_for(&mut cluster, MINUTE);
        expect_open(&mut cluster, &["ic", CREW, MATE], &[]);
    }
}

/// A notice stands for good, `ic` restarts, and the first order of its new stream expires.
fn held_after_a_first_order_expires(is_followed: bool) -> (Cluster, u64) {
    let mut cluster = Cluster::ready("1x1x1x1", 4);
    cluster.at("ic").issue(notice("ic"));
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(MINUTE);
    cluster.at("ic").issue(NewCommand { expires_s: Some(5), ..evacuation("ic") });
    is_followed.then(|| cluster.at("ic").evacuate("ic"));
    cluster.run_for(2 * HOUR);
    let held = cluster.at(DEVICE).counter("held_commands");
    (cluster, held)
}

#[test]
fn a_stream_s_first_order_is_swept_with_its_last() {
    let (mut cluster, held) = held_after_a_first_order_expires(false);
    assert_eq!(held, 1);
    let next = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &next);
    assert_eq!(cluster.at(DEVICE).entries_for(&next), [EntryType::Applied]);
}

#[test]
#[should_panic(expected = "bug 121")]
fn open_a_stream_s_first_order_is_swept_from_between_two_that_stand() {
    assert_eq!(held_after_a_first_order_expires(true).1, 2, "bug 121");
}

#[test]
fn a_radio_s_home_learns_that_an_order_to_it_was_cancelled_after_it_left() {
    let mut cluster = Cluster::ready("2x1x1x1", 2);
    cluster.at("ic").issue(notice("ic"));
    let id = cluster.at("ic").evacuate(DEVICE);
    cluster.expect_delivery(DEVICE, &id);
    move_to(&mut cluster, "d2-s1-c1");
    cluster.run_for(MINUTE);
    cluster.at("ic").call(cancel(&id)).unwrap();
    cluster.run_for(COMPACTION);
    cluster.cut(CREW);
    cluster.kill(DEVICE);
    cluster.walk(DEVICE, CREW);
    cluster.start(DEVICE, StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Cancelled], "bug 128");
}

/// Bug 2307.
#[test]
fn an_order_of_which_only_the_header_has_outlived_its_issuers_disk_is_swept_once_it_has_expired() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let ridge = cluster.cut("d2");
    let [_, second] = ["d2", "d1"].map(|to| cluster.at("ic").issue(NewCommand { expires_s: Some(300), ..notice(to) }));
    cluster.expect_delivery(DEVICE, &second);
    cluster.restart("ic", StartDisk::Empty);
    cluster.mend(ridge);
    cluster.run_for(MINUTE);
    let held = |cluster: &mut Cluster| ["ic", "d1", DEVICE].map(|node| cluster.at(node).counter("held_commands"));
    assert_eq!(held(&mut cluster), [2; 3]);
    cluster.run_for(HOUR + 30 * MINUTE);
    assert_eq!(held(&mut cluster), [0; 3]);
}
