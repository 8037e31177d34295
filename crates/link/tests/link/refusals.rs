//! What a node learns, and tells, when a link can't work.

use echelon_incident::{Authority, NodeId, Settings};
use echelon_link::{Ask, Cause, Endpoint, FAILED_TAGS_MAX, Incoming, Mismatch};

use crate::pair::*;

/// Passes packets back and forth from the device until one has no answer. Returns what each side has found.
fn converse(mut sides: [Endpoint<u64>; 2], first: Vec<u8>) -> [Option<Mismatch>; 2] {
    let (mut to, mut packet) = (CREW, first);
    for _ in 0..4 {
        let Incoming::Refused(_, Some(reply)) = sides[to].receive(0, address(1 - to), &packet) else {
            return sides.map(|mut side| side.take_mismatch());
        };
        (to, packet) = (1 - to, reply.bytes);
    }
    panic!("they answer each other without end");
}

fn found_by_both(cause: Cause) -> [Option<Mismatch>; 2] {
    [CREW, DEVICE].map(|other| Some(Mismatch { peer: NODES[other], from: address(other), cause }))
}

#[test]
fn both_ends_learn_how_they_differ() {
    let mut other_catalogue = Settings::default();
    other_catalogue.catalogue.capabilities.push("dozer".to_owned());
    let others = [
        (Authority::from_seed([2; 32]), SHAPE, Settings::default(), Cause::Incident),
        (authority(), "1x1x2x3", Settings::default(), Cause::Tree),
        (authority(), SHAPE, other_catalogue, Cause::Catalogue),
    ];
    for (authority, shape, settings, cause) in others {
        let credentials = authority.credentials(NODES[DEVICE]);
        let mut dialler = Endpoint::new(incident(&authority, shape, settings), &credentials, [0; 32]);
        let (hello, _) = dialler.dial(0, NODES[CREW]).unwrap();
        assert_eq!(converse([dialler, endpoint(NODES[CREW], 1)], hello.bytes), found_by_both(cause));
    }
}

#[test]
fn both_ends_learn_that_another_unit_was_meant() {
    let (mut dialler, meant) = (endpoint(NODES[DEVICE], 0), NodeId(NODES[CREW].0 + 1));
    dialler.dial(0, meant).unwrap();
    assert!(dialler.ask_terms(SECOND, meant).is_none());
    let question = dialler.ask_terms(10 * SECOND, meant).unwrap();
    assert!(dialler.ask_terms(11 * SECOND, meant).is_none());
    assert_eq!(converse([dialler, endpoint(NODES[CREW], 1)], question.bytes), found_by_both(Cause::Address(meant)));
}

#[test]
fn a_peer_of_an_older_wire_that_heeds_no_reset_is_told_our_terms_and_gives_itself_away() {
    let mut crew = endpoint(NODES[CREW], 1);
    let mut answer_to = |number: u8| match crew.receive(i64::from(number) * MINUTE, address(DEVICE), &[number; 20]) {
        Incoming::Refused(_, Some(answer)) => answer.bytes,
        other => panic!("{other:?}"),
    };
    let answers: Vec<_> = (0..60).map(&mut answer_to).collect();
    // That wire takes terms for a frame, and resets its sender at the fourth that it can't read.
    let is_terms = |answer: &&Vec<u8>| answer[0] == 0xbf;
    assert_eq!((answers[..30].iter().filter(is_terms).count(), answers.iter().filter(is_terms).count()), (0, 8));
    assert!(answers.concat().len() < 60 * 20);
    crew.receive(61 * MINUTE, address(DEVICE), &[&[0xc2][..], &NODES[DEVICE].0.to_be_bytes()].concat());
    assert_eq!(crew.take_mismatch(), found_by_both(Cause::Wire(None))[1]);
}

#[test]
fn no_damaged_packet_passes_for_a_mismatch() {
    let mut dialler = endpoint(NODES[DEVICE], 0);
    let (hello, _) = dialler.dial(0, NODES[CREW]).unwrap();
    let question = dialler.ask_terms(MINUTE, NODES[CREW]).unwrap();
    for damaged in flips(&question.bytes).chain(flips(&hello.bytes).step_by(7)) {
        assert_eq!(converse([endpoint(NODES[DEVICE], 0), endpoint(NODES[CREW], 1)], damaged), [None, None]);
    }
}

#[test]
fn a_dismissal_of_any_length_reaches_its_radio_alone_through_loss() {
    for length in [1, 128, 129, 1_000] {
        let reason: Vec<u8> = b"Engine 12 ".iter().copied().cycle().take(length).collect();
        let (mut device, mut crew) = (endpoint(NODES[DEVICE], 0), endpoint(NODES[CREW], 1));
        let mut bystander = endpoint(NodeId(NODES[DEVICE].0 + 1), 2);
        let told = (0..50).find_map(|turn| {
            let (hello, _) = device.dial(0, NODES[CREW]).unwrap();
            crew.receive(0, address(DEVICE), &hello.bytes);
            let piece = crew.dismiss(NODES[DEVICE], &reason).unwrap().bytes;
            assert!(piece.len() + 48 <= Settings::MTU_MIN.into() && crew.retry_due().is_none());
            assert!(matches!(bystander.receive(0, address(CREW), &piece), Incoming::Refused(..)));
            match (turn % 3 != 0).then(|| device.receive(0, address(CREW), &piece))? {
                Incoming::Dismissed(told) => Some(told),
                _ => None,
            }
        });
        assert_eq!(told, Some(reason));
    }
}

#[test]
#[ignore = "slow"]
fn a_key_is_given_up_after_too_many_failed_tags_and_the_link_is_back_in_seconds() {
    for side in [DEVICE, CREW] {
        let mut pair = Pair::connected(0, clear());
        let clock = pair.clock(1 - side);
        let [before, after] = [(); 2].map(|()| pair.sides[1 - side].seal(clock, b"true", Ask::Never, 0));
        for _ in 1..FAILED_TAGS_MAX {
            pair.hand(side, &[0; 12]);
        }
        assert!(matches!(pair.hand(side, &before), Incoming::Frame { opened: false, .. }));
        pair.receive(side, &[0; 12]);
        assert!(matches!(pair.hand(side, &after), Incoming::Refused(..)));
        pair.run_for(3 * SECOND);
        assert_eq!(pair.sessions_opened(), [2, 2]);
        assert!(pair.is_working());
    }
}
