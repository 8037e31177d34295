//! Recorded handshakes, played back at the worst moments.

use echelon_incident::NodeId;
use echelon_link::{Ask, Incoming, Refusal};
use echelon_radio::LinkConditions;

use crate::pair::*;

/// Hellos of as many earlier starts of the device.
fn recorded_hellos(starts: u8) -> Vec<Vec<u8>> {
    let hello = |start: u8| endpoint(NODES[DEVICE], 200 + start).dial(0, NODES[CREW]).unwrap().0.bytes;
    (0..starts).map(hello).collect()
}

#[test]
fn a_handshake_completes_though_every_earlier_hello_is_replayed_after_each_new_one() {
    for seed in 0..10 {
        for restarted in [DEVICE, CREW] {
            let mut pair = Pair::connected(seed, LinkConditions::default());
            pair.replays = Some(recorded_hellos(2 * seed + 1));
            // Later rounds also replay the hellos that had tickets.
            for round in 0..3 {
                pair.restart(restarted, 100 + 10 * round + seed);
                pair.run_for(30 * SECOND);
                assert!(pair.is_working(), "seed {seed}, side {restarted}, round {round}");
            }
        }
    }
}

#[test]
fn a_replayed_hello_does_not_hide_a_units_restart() {
    let mut pair = Pair::connected(0, clear());
    pair.restart(CREW, 9);
    for hello in recorded_hellos(10) {
        pair.receive(CREW, &hello);
        pair.run_for(SECOND / 2);
    }
    assert!(pair.sides[CREW].sessions_opened > 0);
}

#[test]
fn a_welcome_from_before_the_units_restart_only_costs_another_handshake() {
    let mut pair = Pair::new(0, clear());
    let (hello, _) = pair.sides[DEVICE].endpoint.dial(0, NODES[CREW]).unwrap();
    let Incoming::Answer(recorded) = pair.hand(CREW, &hello.bytes) else { panic!("the hello was not answered") };
    pair.restart(CREW, 9);
    assert!(matches!(pair.hand(CREW, &hello.bytes), Incoming::Answer(_)));
    pair.receive(DEVICE, &recorded.bytes);
    assert!(!pair.sides[DEVICE].session().has_heard());
    pair.run_for(3 * SECOND);
    assert!(pair.sides[DEVICE].session().has_heard() && pair.is_working());
}

#[test]
fn a_frame_held_back_from_an_abandoned_handshake_does_not_end_the_next_session() {
    let mut pair = Pair::new(0, clear());
    pair.receive(CREW, &recorded_hellos(1)[0]);
    let (hello, _) = pair.sides[DEVICE].endpoint.dial(0, NODES[CREW]).unwrap();
    let Incoming::Answer(welcome) = pair.hand(CREW, &hello.bytes) else { panic!("the hello was not answered") };
    pair.receive(DEVICE, &welcome.bytes);
    let held_back = pair.sides[DEVICE].seal(0, b"old", Ask::Never, 0);
    (pair.sides[DEVICE].talk, pair.sides[DEVICE].dial_at) = (None, Some(0));
    pair.run_for(SECOND);
    pair.sides[DEVICE].talk = Some(CHATTER);
    assert!(pair.is_working());
    assert!(matches!(pair.hand(CREW, &held_back), Incoming::Refused(..)));
}

#[test]
fn an_undisturbed_handshake_has_no_ticket_and_one_round_trip() {
    let mut pair = Pair::new(0, clear());
    let (hello, _) = pair.sides[DEVICE].endpoint.dial(0, NODES[CREW]).unwrap();
    let Incoming::Answer(welcome) = pair.hand(CREW, &hello.bytes) else { panic!("the hello was not answered") };
    assert!(matches!(pair.hand(DEVICE, &welcome.bytes), Incoming::Opened(_)));
    let frame = pair.sides[DEVICE].seal(0, &[], Ask::Never, 0);
    assert!(matches!(pair.hand(CREW, &frame), Incoming::Frame { opened: true, .. }));
    assert_eq!([hello.bytes.len(), welcome.bytes.len(), frame.len()], [168, 54, 12]);
}

#[test]
fn frames_of_the_old_session_that_follow_a_welcome_do_not_spoil_it() {
    let mut pair = Pair::connected(0, clear());
    let old = pair.sides[DEVICE].sent[0].packet.clone();
    pair.restart(CREW, 9);
    let (hello, _) = pair.sides[DEVICE].endpoint.dial(0, NODES[CREW]).unwrap();
    let Incoming::Answer(welcome) = pair.hand(CREW, &hello.bytes) else { panic!("the hello was not answered") };
    pair.receive(DEVICE, &welcome.bytes);
    // As on a slow link, with a deep queue.
    pair.now += 5 * SECOND;
    if let Incoming::Refused(_, Some(reset)) = pair.hand(CREW, &old) {
        assert!(matches!(pair.hand(DEVICE, &reset.bytes), Incoming::Ignored));
    }
    assert!(pair.is_working());
    assert_eq!(pair.sides[CREW].sessions_opened, 1);
}

#[test]
fn a_crew_mates_hello_replayed_from_the_devices_address_does_not_hide_a_units_restart() {
    let lost_frame = Pair::connected(0, clear()).sides[DEVICE].sent[0].packet.clone();
    let (mut crew, mate_id) = (endpoint(NODES[CREW], 9), NodeId(NODES[DEVICE].0 + 1));
    let [(_, recorded), (mut mate, hello)] = [1, 2].map(|start| {
        let mut mate = endpoint(mate_id, start);
        let (hello, _) = mate.dial(0, NODES[CREW]).unwrap();
        (mate, hello.bytes)
    });
    let Incoming::Answer(welcome) = crew.receive(0, address(2), &hello) else { panic!("the hello was not answered") };
    mate.receive(0, address(CREW), &welcome.bytes);
    crew.receive(0, address(2), &mate.seal(0, NODES[CREW], &[], Ask::Never, 0).unwrap().bytes);

    crew.receive(0, address(DEVICE), &recorded);
    assert!(matches!(crew.receive(0, address(DEVICE), &lost_frame), Incoming::Refused(_, Some(_))));
}

#[test]
fn a_recorded_reset_is_counted_and_ends_no_idle_session() {
    let old_frame = Pair::connected(1, clear()).sides[DEVICE].sent[0].packet.clone();
    let Incoming::Refused(_, Some(reset)) = endpoint(NODES[CREW], 9).receive(0, address(DEVICE), &old_frame) else {
        panic!("a unit with no session gave no hint")
    };
    let mut pair = Pair::connected(0, clear());
    pair.now += 3 * SECOND;
    assert!(matches!(pair.hand(DEVICE, &reset.bytes), Incoming::Refused(Refusal::Replayed, None)));
    assert!(pair.is_working());
    assert_eq!(pair.sessions_opened(), [1, 1]);
}
