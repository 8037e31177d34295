//! A device that is off shift is marked, and is still awaited.

use echelon_api::{Duty, ErrorCode, Reply, Request, RollCallQuery};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const OTHER_CREW: &str = "d1-s1-c2";
/// Whether it is marked as off shift, and whether that is in doubt.
const ON: (bool, bool) = (false, false);
const OFF: (bool, bool) = (true, false);
const UNSURE: (bool, bool) = (false, true);

fn set_duty(cluster: &mut Cluster, on: bool) {
    cluster.call(DEVICE, Request::SetDuty(Duty { on })).unwrap();
}

fn is_unsure(doubts: &[echelon_api::Doubt]) -> bool {
    doubts.iter().any(|doubt| doubt.code == "maybe_off_shift")
}

#[track_caller]
fn assert_settles_as(cluster: &mut Cluster, expected: (bool, bool)) {
    cluster.heal();
    cluster.run_for(MINUTE);
    let status = cluster.at(DEVICE).status();
    assert_eq!((status.off_shift, is_unsure(&status.doubts)), expected);
    for node in ["ic", CREW, OTHER_CREW, "d1-s1-c2-u1"] {
        let query = echelon_api::UnitQuery { unit: Some("d1".into()), stale: None };
        let Ok(Reply::Roster(roster)) = cluster.call(node, Request::Roster(query)) else { panic!("{node}") };
        let marks = Vec::from_iter(roster.members.iter().map(|member| (member.off_shift, is_unsure(&member.doubts))));
        assert_eq!(marks, [expected, ON], "{node}");
    }
}

#[test]
fn off_shift_lasts_through_a_move_and_lost_disks() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    assert_eq!(cluster.at(CREW).refusal(Request::SetDuty(Duty { on: false })), ErrorCode::WrongTier);
    [false, true, false].into_iter().for_each(|on| set_duty(&mut cluster, on));
    assert_settles_as(&mut cluster, OFF);
    cluster.walk(DEVICE, OTHER_CREW);
    cluster.call(DEVICE, place(OTHER_CREW)).unwrap();
    assert_settles_as(&mut cluster, OFF);
    [DEVICE, "ic"].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    assert_settles_as(&mut cluster, OFF);
    cluster.cut(DEVICE);
    set_duty(&mut cluster, true);
    cluster.restart(DEVICE, StartDisk::Kept);
    assert_settles_as(&mut cluster, ON);
}

#[test]
fn one_who_is_off_shift_is_pending_until_the_order_comes_and_a_held_roll_call_tells_of_a_change() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    set_duty(&mut cluster, false);
    assert_settles_as(&mut cluster, OFF);
    cluster.kill(DEVICE);
    let id = cluster.at("ic").evacuate("ic");
    cluster.run_for(20 * SECOND);
    let call = cluster.at("ic").roll_call(&id);
    assert_eq!((call.targets, call.applied), (2, 1));
    assert_eq!([call.pending, call.off_shift], [[DEVICE]; 2]);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &id);
    assert_settles_as(&mut cluster, OFF);

    let after = Some(cluster.at("ic").roll_call(&id).next);
    let query = RollCallQuery { names: Some(true), wait: Some(50.0), after, ..RollCallQuery::default() };
    let held = cluster.begin_call("ic", Request::RollCall { id, query });
    cluster.run_for(5 * SECOND);
    assert!(cluster.take_outcome(held).is_none());
    set_duty(&mut cluster, true);
    cluster.run_for(10 * SECOND);
    let Some((_, echelon_scenario::Outcome::Reply(Reply::RollCall(call)))) = cluster.take_outcome(held) else {
        panic!("it is still held")
    };
    assert_eq!((call.applied, call.off_shift.len()), (2, 0));
}

#[test]
fn what_is_said_on_an_empty_disk_beats_the_lost_one_s_word_and_is_in_doubt_after_a_restart() {
    for (on, restarts, expected) in
        [(true, false, ON), (false, false, OFF), (true, true, UNSURE), (false, true, UNSURE)]
    {
        let mut cluster = Cluster::ready("1x1x2x1", 1);
        [!on, on, !on].into_iter().for_each(|on| set_duty(&mut cluster, on));
        cluster.run_for(20 * SECOND);
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, StartDisk::Empty);
        set_duty(&mut cluster, on);
        if restarts {
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        assert_settles_as(&mut cluster, expected);
    }
}

#[test]
fn an_old_disk_puts_no_one_back_off_shift() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    set_duty(&mut cluster, false);
    let old_disk = cluster.snapshot(DEVICE);
    set_duty(&mut cluster, true);
    assert_settles_as(&mut cluster, ON);
    cluster.restart(DEVICE, old_disk);
    assert_settles_as(&mut cluster, UNSURE);
    set_duty(&mut cluster, true);
    assert_settles_as(&mut cluster, ON);
}

#[test]
fn a_lost_disk_s_word_that_was_held_up_does_not_mark_one_who_has_since_gone_on_shift_and_fallen_silent() {
    for lost_words in [&[false][..], &[false, true, false]] {
        let mut cluster = Cluster::ready("1x1x2x1", 1);
        set_duty(&mut cluster, true);
        cluster.run_for(20 * SECOND);
        cluster.cut(CREW);
        lost_words.iter().for_each(|&on| set_duty(&mut cluster, on));
        cluster.expect("its crew has heard", |cluster| cluster.at(CREW).member(DEVICE).off_shift);
        cluster.kill(DEVICE);
        cluster.heal();
        cluster.partition([&[CREW], &["ic", DEVICE]]);
        cluster.start(DEVICE, StartDisk::Empty);
        cluster.run_for(MINUTE);
        set_duty(&mut cluster, true);
        cluster.run_for(20 * SECOND);
        cluster.kill(DEVICE);
        cluster.heal();
        cluster.run_for(MINUTE);
        assert_eq!(["ic", CREW].map(|node| cluster.at(node).member(DEVICE).off_shift), [false; 2], "{lost_words:?}");
    }
}

#[test]
fn a_new_radio_starts_on_shift() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    set_duty(&mut cluster, false);
    assert_settles_as(&mut cluster, OFF);
    cluster.kill(DEVICE);
    let id = cluster.at("ic").evacuate("ic");
    enrol(&mut cluster, replacement(DEVICE));
    cluster.run_for(20 * SECOND);
    let call = cluster.at("ic").roll_call(&id);
    assert_eq!((call.pending, call.off_shift), (vec![DEVICE.to_owned()], vec![]));
    assert!(!cluster.at("ic").member(DEVICE).off_shift);
}

#[test]
fn a_division_that_a_visitor_has_left_does_not_go_on_marking_it() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let go_to = |cluster: &mut Cluster, crew| {
        cluster.walk(DEVICE, crew);
        cluster.call(DEVICE, place(crew)).unwrap();
        cluster.run_for(30 * SECOND);
    };
    set_duty(&mut cluster, false);
    go_to(&mut cluster, "d2-s1-c1");
    let id = cluster.at("d2").evacuate("d2");
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at("d2").roll_call(&id).off_shift, [DEVICE]);
    go_to(&mut cluster, CREW);
    set_duty(&mut cluster, true);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.at("d2").roll_call(&id).off_shift, [""; 0]);
}

/// Every story of four steps. No disk is lost with a word that no one else has, as nothing could then tell of it.
#[test]
#[ignore = "slow"]
fn no_story_of_ridges_and_lost_disks_marks_one_whose_last_word_was_on() {
    #[derive(Debug, Clone, Copy, PartialEq)]
    enum Step {
        Say(bool),
        Ridge,
        Restart,
        Wipe,
        Restore,
    }
    const STEPS: [Step; 6] = [Step::Say(true), Step::Say(false), Step::Ridge, Step::Restart, Step::Wipe, Step::Restore];
    let stories = (0..STEPS.len().pow(4)).map(|n| [0, 1, 2, 3].map(|at| STEPS[n / STEPS.len().pow(at) % STEPS.len()]));
    'stories: for story in stories {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        set_duty(&mut cluster, false);
        let (mut is_on, mut has_ridge, mut is_unheard) = (false, false, false);
        for (step, backup) in story.map(|step| (step, cluster.snapshot(DEVICE))) {
            cluster.run_for(20 * SECOND);
            is_unheard &= has_ridge;
            match step {
                Step::Say(on) => {
                    set_duty(&mut cluster, on);
                    (is_on, is_unheard) = (on, true);
                }
                Step::Ridge if has_ridge => cluster.heal(),
                Step::Ridge => _ = cluster.cut(DEVICE),
                Step::Restart => cluster.restart(DEVICE, StartDisk::Kept),
                Step::Wipe | Step::Restore if is_unheard => continue 'stories,
                Step::Wipe => cluster.restart(DEVICE, StartDisk::Empty),
                Step::Restore => cluster.restart(DEVICE, backup),
            }
            has_ridge ^= step == Step::Ridge;
        }
        cluster.heal();
        cluster.run_for(MINUTE);
        let (member, status) = (cluster.at("ic").member(DEVICE), cluster.at(DEVICE).status());
        let shown = (member.off_shift, is_unsure(&member.doubts));
        assert_eq!(shown, (status.off_shift, is_unsure(&status.doubts)), "{story:?}");
        let has_lost_disk = story.contains(&Step::Wipe) || story.contains(&Step::Restore);
        assert!(shown == (!is_on, false) || (has_lost_disk && shown == UNSURE), "{story:?} gave {shown:?}");
    }
}

/// Bug 2036.
#[test]
fn a_disk_that_is_put_back_with_words_that_never_left_it_marks_no_one_off_shift() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let copy = cluster.snapshot(DEVICE);
    cluster.cut(DEVICE);
    [false, true, false].into_iter().for_each(|on| set_duty(&mut cluster, on));
    let first_disk = cluster.snapshot(DEVICE);
    cluster.restart(DEVICE, copy);
    set_duty(&mut cluster, true);
    assert_settles_as(&mut cluster, ON);
    cluster.restart(DEVICE, first_disk);
    assert_settles_as(&mut cluster, UNSURE);
}
