//! What a session lets in, and what it says became of what it sent.

use std::collections::BTreeSet;

use echelon_link::{Ask, Incoming, Refusal};
use echelon_radio::LinkConditions;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::pair::*;

/// Each frame arrived at most once and unchanged, and none is reported as delivered that did not.
pub fn assert_true_fates(pair: &Pair) {
    for side in [DEVICE, CREW] {
        let (sender, mut arrived) = (&pair.sides[side], BTreeSet::new());
        for frame in &pair.sides[1 - side].received {
            assert!(arrived.insert(frame.number), "frame {} came twice", frame.number);
            assert_eq!(frame.payload, sender.sent[frame.number as usize].payload);
        }
        for fate in &sender.fates {
            assert_eq!(fate.token, fate.number);
            assert!(!fate.delivered || arrived.contains(&fate.number), "{fate:?} never arrived");
        }
    }
}

#[test]
fn every_frame_that_asks_gets_one_fate_and_delivered_is_true() {
    let fading = LinkConditions { fade_ms: 2_000.0, ..unkind() };
    for (seed, ask) in (0..60).zip([Ask::Now, Ask::Soon, Ask::Later].into_iter().cycle()) {
        let mut pair = Pair::connected(seed, if seed % 2 == 0 { unkind() } else { fading });
        pair.heeds_resets = false;
        pair.sides[DEVICE].talk = Some(Talk { every: if seed < 30 { 0 } else { SECOND }, bytes: 8, ask });
        for side in [DEVICE, CREW] {
            pair.run_for(MINUTE);
            pair.set_cut(side, true);
            pair.run_for(20 * SECOND);
            pair.set_cut(side, false);
        }
        pair.sides.iter_mut().for_each(|side| side.talk = None);
        pair.run_for(MINUTE);

        assert_true_fates(&pair);
        for side in &pair.sides {
            let asked = (0..).zip(&side.sent).filter(|(_, sent)| sent.ask != Ask::Never).map(|(number, _)| number);
            let mut settled: Vec<_> = side.fates.iter().map(|fate| fate.number).collect();
            settled.sort();
            assert!(asked.eq(settled), "seed {seed}");
            assert!(side.fates.iter().any(|fate| fate.delivered) && side.fates.iter().any(|fate| !fate.delivered));
        }
    }
}

#[test]
fn on_a_clear_link_nothing_is_reported_lost() {
    for (every, ask) in [(0, Ask::Now), (0, Ask::Soon), (0, Ask::Later), (3 * SECOND, Ask::Later)] {
        let mut pair = Pair::connected(0, clear());
        pair.sides[DEVICE].talk = Some(Talk { every, bytes: 100, ask });
        pair.sides[CREW].talk = None;
        pair.run_for(MINUTE);
        let fates = &pair.sides[DEVICE].fates;
        let lost = fates.iter().filter(|fate| !fate.delivered).count();
        assert!(fates.len() >= 19 && lost == 0, "{lost} of {} lost with {ask:?} every {every}", fates.len());
    }
}

#[test]
fn a_disowned_frame_is_reported_lost_and_still_cannot_be_replayed() {
    let mut pair = Pair::connected(0, clear());
    pair.sides.iter_mut().for_each(|side| side.talk = None);
    pair.run_for(5 * SECOND);
    let (now, first) = (pair.clock(DEVICE), pair.sides[DEVICE].session().next_number());
    let packets = [0, 1, 2].map(|token| pair.sides[DEVICE].seal(now, b"", Ask::Now, token));
    [0, 2, 1].into_iter().for_each(|index| pair.receive(CREW, &packets[index]));
    pair.sides[CREW].session().disown(first + 1);
    assert!(matches!(pair.hand(CREW, &packets[1]), Incoming::Refused(Refusal::Replayed, None)));

    pair.sides[DEVICE].fates.clear();
    pair.run_for(SECOND);
    let fates: BTreeSet<_> = pair.sides[DEVICE].fates.iter().map(|fate| (fate.token, fate.delivered)).collect();
    assert_eq!(fates, [(0, true), (1, false), (2, true)].into());
}

#[test]
fn the_highest_frame_can_be_disowned_too() {
    let mut pair = Pair::connected(0, clear());
    pair.sides.iter_mut().for_each(|side| side.talk = None);
    pair.run_for(5 * SECOND);
    let (now, first) = (pair.clock(DEVICE), pair.sides[DEVICE].session().next_number());
    for token in 0..4 {
        let packet = pair.sides[DEVICE].seal(now, b"", Ask::Now, token);
        pair.receive(CREW, &packet);
        if token >= 2 {
            pair.sides[CREW].session().disown(first + token);
        }
    }
    pair.sides[DEVICE].fates.clear();
    pair.run_for(5 * SECOND);
    let fates: BTreeSet<_> = pair.sides[DEVICE].fates.iter().map(|fate| (fate.token, fate.delivered)).collect();
    assert_eq!(fates, [(0, true), (1, true), (2, false), (3, false)].into());
}

#[test]
fn replayed_and_reflected_frames_are_refused_at_any_age() {
    let mut pair = Pair::connected(0, clear());
    // Frames sent while unanswered carry the long form of their number.
    pair.set_cut(CREW, true);
    pair.run_for(MINUTE);
    pair.set_cut(CREW, false);
    pair.run_for(MINUTE);
    let arrived = pair.sides[CREW].received.len();
    let packets: Vec<_> = pair.sides[DEVICE].sent[..arrived].iter().map(|sent| sent.packet.clone()).collect();
    assert!(packets.len() > 400);
    for packet in &packets {
        assert!(matches!(pair.hand(CREW, packet), Incoming::Refused(Refusal::Replayed | Refusal::Unreadable, None)));
        assert!(matches!(pair.hand(DEVICE, packet), Incoming::Refused(Refusal::Unreadable, None)));
    }
    assert!(pair.is_working());
}

#[test]
fn no_flipped_or_cut_frame_passes_or_spoils_the_real_one() {
    for outage in [0, MINUTE] {
        let mut pair = Pair::connected(0, clear());
        pair.set_cut(DEVICE, true);
        pair.run_for(outage);
        let now = pair.clock(DEVICE);
        let packet = pair.sides[DEVICE].seal(now, b"evacuate north", Ask::Now, 0);
        assert!(!packet.windows(8).any(|bytes| bytes == b"evacuate"));
        for damaged in flips(&packet).chain((0..packet.len()).map(|length| packet[..length].to_vec())) {
            assert!(matches!(pair.hand(CREW, &damaged), Incoming::Refused(..) | Incoming::Ignored));
        }
        assert!(
            matches!(pair.hand(CREW, &packet), Incoming::Frame { frame, .. } if frame.payload == b"evacuate north")
        );
    }
}

/// Mostly with a first byte and a length that get past the parser.
fn junk() -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![0..6usize, 14..20usize, 46..50usize, 158..166usize, 0..2_000usize, Just(65_535)];
    (prop_oneof![any::<u8>(), 0xc0..0xc7u8, 0xcd..=0xcfu8], length.prop_flat_map(|length| vec(any::<u8>(), length)))
        .prop_map(|(first, rest)| [vec![first], rest].concat())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn arbitrary_bytes_change_nothing_and_draw_no_larger_reply(packets in vec(junk(), 1..30), live: bool) {
        let mut pair = if live { Pair::connected(0, clear()) } else { Pair::new(0, clear()) };
        // The device is left with a dial under way, so that junk reaches the handshake too.
        let now = pair.clock(DEVICE);
        pair.sides[DEVICE].endpoint.dial(now, NODES[CREW]);
        for (packet, side) in packets.iter().flat_map(|packet| [(packet, DEVICE), (packet, CREW)]) {
            match pair.hand(side, packet) {
                Incoming::Refused(_, Some(hint)) | Incoming::Hailed(_, hint) => prop_assert!(hint.bytes.len() <= packet.len()),
                Incoming::Refused(_, None) | Incoming::Ignored | Incoming::Beckoned(_) | Incoming::Invited(_) => {}
                accepted => prop_assert!(false, "{accepted:?}"),
            }
        }
        prop_assert!(pair.is_working());
        prop_assert_eq!(pair.sessions_opened(), [1, 1]);
    }
}

/// An acknowledgment that told only of the last nine frames would miss about a third.
#[test]
fn on_a_link_that_passes_one_frame_in_twenty_nearly_all_that_arrive_are_reported() {
    let mut pair = Pair::connected(0, clear());
    pair.conditions.loss = 0.95;
    pair.sides.iter_mut().for_each(|side| side.talk = Some(Talk { every: 0, bytes: 20, ask: Ask::Now }));
    pair.run_for(20 * MINUTE);
    assert_true_fates(&pair);
    let reported = pair.sides[DEVICE].fates.iter().filter(|fate| fate.delivered).count();
    let arrived = pair.sides[CREW].received.len();
    assert!(arrived > 500 && reported * 10 > arrived * 8, "{reported} of {arrived}");
}
