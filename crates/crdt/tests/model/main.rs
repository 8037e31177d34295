//! An exhaustive search of command order, cancellation, repeats and receipts, on the real types.
//!
//! To see the counts of states and the planted bugs' paths: `cargo test -p echelon-crdt --test model -- --nocapture`.

mod nodes;
mod places;
mod promises;
mod search;
mod world;

use echelon_crdt::IssuedAt;
use nodes::Bug;
use places::Order::{Reassign, ToAll, ToAway, ToDevice, ToHome};
use places::{AWAY, HOME, OUTSIDE};
use promises::Broken;
use search::{Counts, search};
use world::{Budget, Disk, Rules};

const NOTHING: Budget = Budget {
    commands: 0,
    endings: 0,
    moves: 0,
    answers: 0,
    sweeps: 0,
    issuer_starts: 0,
    device_starts: 0,
    misdated: 0,
};
const ANY_DISK: &[Disk] = &[Disk::Kept, Disk::Old, Disk::Empty];
const BASE: Rules = Rules {
    budget: NOTHING,
    gap: 2 * IssuedAt::ERROR_MAX,
    orders: &[ToAll],
    crews: &[HOME, AWAY],
    issuer_disks: ANY_DISK,
    device_disks: ANY_DISK,
    claims: false,
    bug: None,
};

const MOVES: Rules = Rules {
    budget: Budget { commands: 3, moves: 2, ..NOTHING },
    orders: &[ToHome, ToDevice, Reassign],
    crews: &[HOME, AWAY, OUTSIDE],
    ..BASE
};
const ENDINGS: Rules =
    Rules { budget: Budget { commands: 3, endings: 1, moves: 1, ..NOTHING }, orders: &[ToAll, ToHome, ToAway], ..BASE };
const RESTARTS: Rules = Rules {
    budget: Budget { commands: 3, issuer_starts: 1, device_starts: 1, ..NOTHING },
    issuer_disks: &[Disk::Kept],
    device_disks: &[Disk::Kept],
    ..BASE
};
const ISSUER_LOSS: Rules = Rules { budget: Budget { commands: 3, issuer_starts: 1, ..NOTHING }, ..BASE };
const ISSUER_LOSS_AND_RESTART: Rules = Rules { budget: Budget { commands: 2, issuer_starts: 2, ..NOTHING }, ..BASE };
const CLAIMS: Rules = Rules { claims: true, ..ISSUER_LOSS_AND_RESTART };
const DEVICE_LOSS: Rules = Rules {
    budget: Budget { commands: 2, endings: 1, moves: 1, device_starts: 1, ..NOTHING },
    orders: &[ToHome, Reassign],
    ..BASE
};
const DEVICE_LOSSES: Rules = Rules { budget: Budget { commands: 2, device_starts: 2, misdated: 1, ..NOTHING }, ..BASE };
const BOTH_LOSE: Rules =
    Rules { budget: Budget { commands: 2, issuer_starts: 1, device_starts: 1, ..NOTHING }, ..BASE };
/// Commands come so close together that an error in their times can swap them.
const HASTE: Rules = Rules {
    budget: Budget { commands: 2, issuer_starts: 2, misdated: 1, ..NOTHING },
    gap: IssuedAt::ERROR_MAX / 2,
    issuer_disks: &[Disk::Empty],
    ..BASE
};
const ANSWERS: Rules = Rules { budget: Budget { commands: 1, answers: 4, device_starts: 2, ..NOTHING }, ..BASE };
const RETURNS: Rules = Rules {
    budget: Budget { commands: 1, endings: 1, moves: 3, device_starts: 1, ..NOTHING },
    orders: &[ToHome, ToAway, Reassign],
    crews: &[HOME, AWAY, OUTSIDE],
    ..BASE
};
const SWEEPS: Rules = Rules {
    budget: Budget { commands: 3, endings: 1, sweeps: 1, moves: 1, ..NOTHING },
    orders: &[ToAll, ToAway],
    ..BASE
};
const SWEEPS_AND_RESTARTS: Rules = Rules {
    budget: Budget { commands: 2, endings: 1, sweeps: 1, moves: 1, issuer_starts: 1, ..NOTHING },
    orders: &[ToAll, ToAway],
    crews: &[AWAY],
    issuer_disks: &[Disk::Kept],
    ..BASE
};
const SWEEPS_AND_ISSUER_LOSS: Rules =
    Rules { budget: Budget { commands: 2, endings: 1, sweeps: 1, issuer_starts: 1, ..NOTHING }, ..BASE };
const SWEEPS_AND_DEVICE_LOSS: Rules =
    Rules { budget: Budget { commands: 2, endings: 1, sweeps: 1, device_starts: 1, ..NOTHING }, ..BASE };

/// `repeats` says whether these rules should ever lead to a repeat.
fn assert_kept(name: &str, rules: Rules, repeats: bool) {
    let Counts { states, transitions, settled, with_a_repeat } =
        search(&rules).unwrap_or_else(|(broken, steps)| panic!("{broken:?} after {steps:?}"));
    println!("{name}: {states} states, {transitions} transitions, {settled} settled, {with_a_repeat} with a repeat");
    assert!(settled > 0);
    assert_eq!(with_a_repeat > 0, repeats);
}

#[test]
fn promises_hold_as_a_device_moves() {
    assert_kept("moves", MOVES, true);
}

#[test]
fn promises_hold_as_commands_are_cancelled_or_expire() {
    assert_kept("endings", ENDINGS, true);
}

#[test]
fn restarts_that_keep_their_disks_cause_no_repeat() {
    assert_kept("restarts", RESTARTS, false);
}

#[test]
fn promises_hold_when_the_issuer_loses_its_disk() {
    assert_kept("issuer's loss", ISSUER_LOSS, true);
    assert_kept("issuer's loss and restart", ISSUER_LOSS_AND_RESTART, true);
}

#[test]
fn promises_hold_when_the_issuer_claims_that_its_disk_is_the_latest() {
    assert_kept("claims", CLAIMS, true);
}

#[test]
fn promises_hold_when_the_device_loses_its_disk() {
    assert_kept("device's loss", DEVICE_LOSS, true);
}

#[test]
fn promises_hold_when_the_device_loses_its_disk_twice() {
    assert_kept("device's losses", DEVICE_LOSSES, true);
}

#[test]
fn promises_hold_when_both_lose_their_disks() {
    assert_kept("both lose", BOTH_LOSE, true);
}

#[test]
fn promises_hold_when_times_of_issue_are_off() {
    assert_kept("haste", HASTE, true);
}

#[test]
fn promises_hold_as_a_person_changes_their_answer() {
    assert_kept("answers", ANSWERS, true);
}

#[test]
fn promises_hold_when_a_device_on_an_old_disk_returns_to_a_crew() {
    assert_kept("returns", RETURNS, true);
}

#[test]
fn promises_hold_as_ended_commands_are_swept() {
    assert_kept("sweeps", SWEEPS, true);
    assert_kept("sweeps, restarts", SWEEPS_AND_RESTARTS, true);
}

#[test]
fn promises_hold_when_a_disk_is_lost_around_a_sweep() {
    assert_kept("sweeps, issuer's loss", SWEEPS_AND_ISSUER_LOSS, true);
    assert_kept("sweeps, device's loss", SWEEPS_AND_DEVICE_LOSS, true);
}

#[test]
fn planted_bugs_are_found() {
    let planted = [
        (Bug::NamesStreamsFromDisk, ISSUER_LOSS, Broken::IdUsedTwice),
        (Bug::OpensStreamsAfterNothing, RESTARTS, Broken::NeedlessRepeat),
        (Bug::NeverReleases, ISSUER_LOSS, Broken::NeverEntered),
        (Bug::AppliesBeforeCatchingUp, DEVICE_LOSS, Broken::EnteredAfterItsEnd),
        (Bug::IgnoresItsOwnReceipts, DEVICE_LOSSES, Broken::EnteredTwice),
        (Bug::ConfirmsOnArrival, ANSWERS, Broken::FalseReceipt),
        (Bug::RepeatsAlwaysMove, RETURNS, Broken::RepeatUndidAMove),
        (Bug::CancellationsStayInTheUnit, ENDINGS, Broken::CancellationDidNotFollow),
        (Bug::AppliesAtOnceAfterAMove, RETURNS, Broken::EnteredAfterItsEnd),
        (Bug::NeverSaysWhichStartCameFirst, HASTE, Broken::NeedlessRepeat),
        (Bug::SpeaksOnlyForThisStart, ISSUER_LOSS_AND_RESTART, Broken::NeedlessRepeat),
        (Bug::TakesACopyForTheLatestDisk, ISSUER_LOSS_AND_RESTART, Broken::OutOfOrder),
        (Bug::ClaimsForAllTime, CLAIMS, Broken::OutOfOrder),
        (Bug::SweepsWhatOrdersStreams, SWEEPS_AND_RESTARTS, Broken::OutOfOrder),
        (Bug::IgnoresSweeps, SWEEPS, Broken::NeverEntered),
    ];
    for (bug, rules, expected) in planted {
        let (broken, steps) = search(&Rules { bug: Some(bug), ..rules }).expect_err("the bug went unseen");
        println!("{bug:?}: {broken:?} after {} steps: {steps:?}", steps.len());
        assert_eq!(broken, expected);
    }
}
