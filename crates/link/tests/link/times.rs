//! `built_at`, on which every age in the system rests.

use echelon_link::{Ask, Frame, Time};
use echelon_radio::LinkConditions;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::pair::*;

/// Every frame received, with how much earlier than the truth its `built_at` is.
fn earliness(pair: &Pair) -> impl Iterator<Item = (&Frame, Time)> {
    [DEVICE, CREW].into_iter().flat_map(|side| {
        let (me, peer) = (&pair.sides[side], &pair.sides[1 - side]);
        me.received.iter().map(|frame| (frame, peer.sent[frame.number as usize].at + me.origin - frame.built_at))
    })
}

pub fn assert_never_late(pair: &Pair) {
    for (frame, early) in earliness(pair) {
        assert!(early >= 0, "{frame:?} is dated {} µs after it was built", -early);
    }
}

/// An hour of pauses, cuts and changes of pace.
fn troubled(seed: u8, conditions: LinkConditions) -> Pair {
    let (mut pair, mut rng) = (Pair::connected(seed, conditions), ChaCha8Rng::seed_from_u64(seed.into()));
    pair.heeds_resets = false;
    while pair.now < HOUR {
        let (side, span) = (rng.random_range(0..2), SECOND << rng.random_range(0..8));
        match rng.random_range(0..4) {
            0 => pair.sides[side].paused_until = pair.now + span,
            1 => pair.set_cut(side, true),
            2 => pair.sides[side].talk = Some(Talk { every: span / 16, bytes: 30, ask: Ask::Later }),
            _ => pair.sides[side].talk = Some(CHATTER),
        }
        pair.run_for(rng.random_range(0..2 * span));
        pair.set_cut(side, false);
    }
    pair
}

#[test]
fn built_at_is_never_later_than_the_truth() {
    // On a link that takes no time, nothing hides a small error.
    let instant = LinkConditions { kbps: 1e6, delay_ms: 0.0, ..LinkConditions::default() };
    for seed in 0..10 {
        for conditions in [instant, unkind(), LinkConditions { jitter_ms: 10_000.0, ..unkind() }] {
            let pair = troubled(seed, conditions);
            assert!(earliness(&pair).count() > 1_000);
            assert_never_late(&pair);
        }
    }
}

#[test]
fn under_loss_alone_built_at_is_sharp_and_early_by_one_crossing() {
    let mut pair = Pair::connected(0, LinkConditions::default());
    pair.run_for(10 * MINUTE);
    let sharp: Vec<Time> = earliness(&pair).filter(|(frame, _)| frame.sharp).map(|(_, early)| early).collect();
    assert!(sharp.len() > earliness(&pair).count() * 99 / 100);
    // 30 ms on the air, 20 ms of delay, and up to 16 ms lost in rounding the hold.
    assert!(sharp.iter().all(|&early| early <= 66 * MILLISECOND), "{:?}", sharp.iter().max());
}

/// Commands take their time of issue, and so their expiry, from sharp frames.
#[test]
fn a_frame_dated_across_a_pause_is_not_sharp() {
    for seed in 0..10 {
        let pair = troubled(seed, LinkConditions::default());
        let worst = earliness(&pair).filter(|(frame, _)| frame.sharp).map(|(_, early)| early).max().unwrap();
        assert!(worst < 5 * SECOND, "a sharp frame is dated {} s early with seed {seed}", worst / SECOND);
    }
}
