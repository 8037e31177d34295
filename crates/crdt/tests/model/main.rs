//! An exhaustive search of command order, cancellation, repeats, moves and receipts, on the real types.
//!
//! To see the counts of states and the planted bugs' paths: `cargo test -p echelon-crdt --test model -- --nocapture`.

mod bugs;
mod device;
mod issuer;
mod links;
mod places;
mod promises;
mod rules;
mod search;
mod store;
mod world;

use bugs::Bug;
use echelon_crdt::IssuedAt;
use places::Order::{Brief, Reassign, To};
use places::{AWAY, DEVICE, HOME, ISSUER, OUTSIDE, YONDER};
use promises::Broken;
use rules::{Budget, Disk, Rules};
use search::{Counts, search};

const NOTHING: Budget = Budget {
    commands: 0,
    cancellations: 0,
    waits: 0,
    moves: 0,
    answers: 0,
    sweeps: 0,
    starts: [0; 3],
    misdated: 0,
    outages: 0,
};
const BASE: Rules = Rules {
    budget: NOTHING,
    gap: 2 * IssuedAt::ERROR_MAX,
    orders: &[To(ISSUER)],
    in_turn: false,
    crews: &[HOME, AWAY],
    disks: &[Disk::Kept, Disk::Old, Disk::Swapped, Disk::Empty],
    lists: false,
    bug: None,
};

/// Each set of rules, with a test that the promises hold under it. `repeats` says whether it ever leads to a repeat.
macro_rules! searches {
    ($($(#[$attribute:meta])* $test:ident: $name:ident = {$($budget:tt)*} {$($rules:tt)*} repeats: $repeats:literal;)*) => {$(
        const $name: Rules = Rules { budget: Budget { $($budget)*, ..NOTHING }, $($rules)* ..BASE };

        $(#[$attribute])*
        #[test]
        fn $test() {
            assert_kept(stringify!($name), $name, $repeats);
        }
    )*};
}

fn assert_kept(name: &str, rules: Rules, repeats: bool) {
    let Counts { states, transitions, settled, with_a_repeat } =
        search(&rules).unwrap_or_else(|(broken, steps)| panic!("{name}: {broken:?} after {}", steps.join(", ")));
    println!("{name}: {states} states, {transitions} transitions, {settled} settled, {with_a_repeat} with a repeat");
    assert!(settled > 0);
    assert_eq!(with_a_repeat > 0, repeats);
}

searches! {
    #[ignore = "slow"]
    a_device_moves: MOVES = { commands: 3, moves: 2 }
        { orders: &[To(HOME), To(DEVICE), Reassign(DEVICE, AWAY)], crews: &[HOME, AWAY, OUTSIDE], } repeats: true;
    gaps_stand_for_others_commands: GAPS = { commands: 4, moves: 1 }
        { orders: &[To(ISSUER), To(AWAY), To(YONDER)], } repeats: true;
    commands_are_cancelled: CANCELLATIONS = { commands: 3, cancellations: 1, moves: 1 }
        { orders: &[To(ISSUER), To(HOME), To(AWAY)], } repeats: true;
    a_calm_day_has_no_repeat: CALM = { commands: 3, cancellations: 1, waits: 1, sweeps: 1 }
        { orders: &[To(ISSUER), To(AWAY), Brief], } repeats: false;
    commands_expire: EXPIRIES = { commands: 2, waits: 2, misdated: 1, starts: [0, 0, 1] } { orders: &[To(ISSUER), Brief], } repeats: true;
    commands_expire_while_units_are_off: EXPIRIES_AND_LOSSES = { commands: 1, waits: 2, starts: [1, 1, 1] } { orders: &[Brief], } repeats: true;
    #[ignore = "slow"]
    both_ends_restart: RESTARTS = { commands: 3, starts: [1, 0, 1] } { disks: &[Disk::Kept], } repeats: true;
    commands_are_out_of_reach: OUTAGES = { commands: 3, outages: 2, starts: [1, 0, 0] } { disks: &[Disk::Kept], } repeats: true;
    the_issuer_loses_its_disk: ISSUER_LOSS = { commands: 3, starts: [1, 0, 0] } {} repeats: true;
    the_issuer_loses_its_disk_twice: ISSUER_LOSSES = { commands: 2, starts: [2, 0, 0] } {} repeats: true;
    the_relay_loses_its_disk_twice: RELAY_LOSSES = { commands: 2, cancellations: 1, starts: [0, 2, 0] } {} repeats: true;
    #[ignore = "slow"]
    the_device_loses_its_disk: DEVICE_LOSS = { commands: 2, cancellations: 1, moves: 1, starts: [0, 0, 1] }
        { orders: &[To(HOME), Reassign(DEVICE, AWAY)], } repeats: true;
    the_device_loses_its_disk_twice: DEVICE_LOSSES = { commands: 2, misdated: 1, starts: [0, 0, 2] } {} repeats: true;
    both_ends_lose_their_disks: BOTH_LOSE = { commands: 2, starts: [1, 0, 1] } {} repeats: true;
    #[ignore = "slow"]
    the_relay_and_the_device_lose_their_disks: LOWER_LOSE = { commands: 2, starts: [0, 1, 1] } {} repeats: true;
    all_lose_their_disks: ALL_LOSE = { commands: 1, cancellations: 1, starts: [1, 1, 1] } {} repeats: true;
    /// Commands come so close together that an error in their times can swap them.
    times_of_issue_are_off: HASTE = { commands: 2, misdated: 1, starts: [2, 0, 0] }
        { gap: IssuedAt::ERROR_MAX / 2, disks: &[Disk::Empty], } repeats: true;
    a_person_changes_their_answer: ANSWERS = { commands: 1, answers: 4, starts: [0, 0, 2] } {} repeats: true;
    a_device_on_an_old_disk_returns_to_a_crew: RETURNS = { commands: 1, cancellations: 1, moves: 3, starts: [0, 0, 1] }
        { orders: &[To(HOME), To(AWAY)], crews: &[HOME, AWAY, OUTSIDE], } repeats: true;
    a_cancellation_has_a_roll_call: ROLL_CALLS = { commands: 1, cancellations: 1, moves: 2, starts: [0, 0, 1] }
        { orders: &[To(HOME), To(AWAY), To(DEVICE)], crews: &[HOME, AWAY, OUTSIDE], lists: true, } repeats: true;
    reassignments_meet_own_moves: REASSIGNMENTS = { commands: 3, moves: 1 }
        { orders: &[Reassign(DEVICE, HOME), Reassign(HOME, AWAY), Reassign(ISSUER, YONDER)], } repeats: true;
    a_reassignment_follows_those_that_it_lists: FOLLOWING = { commands: 3, cancellations: 1 }
        { orders: &[Reassign(HOME, AWAY), Reassign(HOME, YONDER), To(ISSUER)], } repeats: true;
    rivals_reassign_one_crew: CREW_RIVALS = { commands: 2, starts: [1, 0, 0] }
        { orders: &[Reassign(HOME, AWAY), Reassign(HOME, YONDER)], } repeats: true;
    reassignments_overtake_each_other: OVERTAKING = { commands: 2, outages: 1, misdated: 1, starts: [0, 0, 1] }
        { orders: &[Reassign(DEVICE, AWAY), Reassign(DEVICE, YONDER)], disks: &[Disk::Kept, Disk::Empty], } repeats: true;
    #[ignore = "slow"]
    reassignments_have_not_heard_of_each_other: RIVALS = { commands: 2, starts: [1, 0, 1] }
        { orders: &[Reassign(DEVICE, AWAY), Reassign(DEVICE, YONDER)], disks: &[Disk::Kept, Disk::Empty], } repeats: true;
    a_rivals_age_comes_late: UNDATED_RIVALS = { commands: 2, misdated: 1, starts: [1, 0, 0] }
        { orders: &[Reassign(DEVICE, AWAY), Reassign(DEVICE, YONDER)], disks: &[Disk::Empty], } repeats: true;
    #[ignore = "slow"]
    three_reassignments_are_rivals: THREE_RIVALS = { commands: 3, starts: [1, 0, 0] }
        { orders: &[Reassign(DEVICE, AWAY), Reassign(DEVICE, YONDER)], disks: &[Disk::Empty], } repeats: true;
    a_reassigned_device_loses_its_moves: LOST_MOVES = { commands: 1, moves: 2, starts: [0, 0, 2] }
        { orders: &[Reassign(DEVICE, YONDER)], crews: &[HOME, AWAY, YONDER], } repeats: true;
    a_reassigned_device_and_its_relay_lose_their_moves: LOST_CARDS = { commands: 1, moves: 2, starts: [0, 1, 1] }
        { orders: &[Reassign(DEVICE, HOME)], crews: &[AWAY, YONDER], disks: &[Disk::Empty], } repeats: true;
    #[ignore = "slow"]
    a_rival_with_a_higher_version_has_no_age: THREE_UNDATED_RIVALS = { commands: 3, misdated: 1, starts: [1, 0, 0] }
        { orders: &[Reassign(DEVICE, HOME), Reassign(DEVICE, AWAY), Reassign(DEVICE, YONDER)], in_turn: true, disks: &[Disk::Empty], } repeats: true;
    #[ignore = "slow"]
    a_lost_move_is_made_again: MOVES_MADE_AGAIN = { commands: 1, moves: 2, starts: [0, 1, 2] }
        { orders: &[Reassign(DEVICE, YONDER)], crews: &[AWAY], disks: &[Disk::Kept, Disk::Empty], } repeats: true;
    a_device_moves_on_several_disks: FORKS = { moves: 3, starts: [0, 0, 3] } { crews: &[HOME, AWAY, YONDER], } repeats: false;
    ended_commands_are_swept: SWEEPS = { commands: 3, cancellations: 1, sweeps: 1, moves: 1 }
        { orders: &[To(ISSUER), To(AWAY)], } repeats: true;
    #[ignore = "slow"]
    the_issuer_restarts_around_a_sweep: SWEEPS_AND_RESTARTS = { commands: 3, cancellations: 1, sweeps: 1, starts: [1, 0, 0] }
        { disks: &[Disk::Kept], } repeats: true;
    the_issuer_loses_its_disk_around_a_sweep: SWEEPS_AND_ISSUER_LOSS = { commands: 2, cancellations: 1, sweeps: 1, starts: [1, 0, 0] } {} repeats: true;
    the_relay_loses_its_disk_around_a_sweep: SWEEPS_AND_RELAY_LOSS = { commands: 2, cancellations: 1, sweeps: 1, starts: [0, 1, 0] } {} repeats: true;
    the_device_loses_its_disk_around_a_sweep: SWEEPS_AND_DEVICE_LOSS = { commands: 2, cancellations: 1, sweeps: 1, starts: [0, 0, 1] } {} repeats: true;
}

#[test]
#[ignore = "slow"]
fn planted_bugs_are_found() {
    let planted = [
        (Bug::NamesStreamsFromDisk, ISSUER_LOSS, Broken::IdUsedTwice),
        (Bug::OpensStreamsAfterNothing, RESTARTS, Broken::PassedAnEarlierOne),
        (Bug::NeverSaysLost, ISSUER_LOSS, Broken::NeverEntered),
        (Bug::TakesOutOfReachForLost, OUTAGES, Broken::PassedAnEarlierOne),
        (Bug::NeverWaits, CALM, Broken::NeedlessRepeat),
        (Bug::TrustsItsDisk, DEVICE_LOSSES, Broken::AppliedTwice),
        (Bug::ForgetsItsInbox, RESTARTS, Broken::RepeatedWhatTheInboxHolds),
        (Bug::DoubtsAllAfterARestart, RESTARTS, Broken::NeedlessRepeat),
        (Bug::TrustsTimesOnItsDisk, LOWER_LOSE, Broken::AppliedTwice),
        (
            Bug::TakesALooseAgeForAClose,
            Rules { budget: Budget { starts: [0; 3], ..EXPIRIES.budget }, ..EXPIRIES },
            Broken::AppliedAfterItsExpiry,
        ),
        (Bug::ShowsWhatItsDiskHolds, SWEEPS_AND_DEVICE_LOSS, Broken::EnteredAfterItsEnd),
        (Bug::ShowsAtOnceAfterAMove, RETURNS, Broken::EnteredAfterItsEnd),
        (Bug::CancellationsStayInTheUnit, CANCELLATIONS, Broken::CancellationDidNotFollow),
        (Bug::CancellationsSkipTheListed, ROLL_CALLS, Broken::CancellationDidNotFollow),
        (Bug::ConfirmsOnArrival, ANSWERS, Broken::FalseReceipt),
        (Bug::ConfirmsAnEndUnseen, ROLL_CALLS, Broken::FalseReceipt),
        (Bug::TellsOnlyWhatItsInboxHolds, ROLL_CALLS, Broken::ConfirmedAnEndUntold),
        (Bug::TellsOnlyWhatHasAReceipt, ROLL_CALLS, Broken::ConfirmedAnEndUntold),
        (Bug::ForgetsItsAnswer, ANSWERS, Broken::RollCallIsBehind),
        (Bug::StandsByAnyAnswer, ANSWERS, Broken::RollCallIsBehind),
        (Bug::ReassignmentsAlwaysMove, MOVES, Broken::UndidAnOwnMove),
        (Bug::RepeatsNeverMove, OVERTAKING, Broken::DidNotMove),
        (Bug::ListsEveryone, REASSIGNMENTS, Broken::NotATarget),
        (Bug::OwnMovesTakeOneStep, REASSIGNMENTS, Broken::UndidAnOwnMove),
        (Bug::IgnoresAgesOfReassignments, RIVALS, Broken::DidNotMove),
        (Bug::ForgetsWhenItWasReassigned, RIVALS, Broken::UndidALaterReassignment),
        (Bug::IgnoresEarlierReassignments, Rules { disks: &[Disk::Kept], ..UNDATED_RIVALS }, Broken::DidNotMove),
        (Bug::ForgetsItsOwnMove, FORKS, Broken::EndedInTheWrongCrew),
        (Bug::StandsByAnEarlierStartsMove, LOST_MOVES, Broken::DidNotMove),
        (Bug::TakesOneMoveForAnother, MOVES_MADE_AGAIN, Broken::UndidAnOwnMove),
        (Bug::ObeysWhatFollowsALostMove, LOST_CARDS, Broken::UndidAnOwnMove),
        (Bug::TakesAnyHigherCard, FORKS, Broken::EndedInTheWrongCrew),
        (Bug::TakesAHigherVersionForALater, THREE_UNDATED_RIVALS, Broken::UndidALaterReassignment),
        (Bug::SendsNoGaps, CALM, Broken::NeverEntered),
        (Bug::TrustsGapsAnywhere, GAPS, Broken::PassedAnEarlierOne),
        (Bug::SweepsWhatOrdersStreams, SWEEPS_AND_RESTARTS, Broken::PassedAnEarlierOne),
        (Bug::IgnoresSweeps, SWEEPS, Broken::NeverEntered),
        (Bug::ForgetsAllThatIsSwept, SWEEPS_AND_ISSUER_LOSS, Broken::AppliedAfterALaterOne),
    ];
    let mut missed = Vec::new();
    for (bug, rules, expected) in planted {
        let (broken, steps) = search(&Rules { bug: Some(bug), ..rules }).err().unzip();
        let steps = steps.unwrap_or_default();
        println!("{bug:?}: {broken:?} after {} steps: {}", steps.len(), steps.join(", "));
        missed.extend((broken != Some(expected)).then_some(bug));
    }
    assert_eq!(missed, []);
}
