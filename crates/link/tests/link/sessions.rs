//! Who gets a session, and what ends one.

use echelon_incident::{Authority, Credentials, NodeId, Settings};
use echelon_link::{Ask, Endpoint, Incoming, Refusal};
use echelon_radio::LinkConditions;

use crate::pair::*;

fn hello_of(dialler: &mut Endpoint<u64>, unit: NodeId) -> Vec<u8> {
    dialler.dial(0, unit).unwrap().0.bytes
}

fn assert_stranger(hello: &[u8]) {
    let incoming = endpoint(NODES[CREW], 1).receive(0, address(DEVICE), hello);
    assert!(matches!(incoming, Incoming::Refused(Refusal::Stranger, _)), "{incoming:?}");
}

#[test]
fn a_handshake_gets_through_loss_and_opens_one_session() {
    let mut redialled = 0;
    for seed in 0..100 {
        for conditions in [LinkConditions::default(), unkind()] {
            let mut pair = Pair::connected(seed, conditions);
            assert!(pair.is_working(), "seed {seed}");
            assert_eq!(pair.sessions_opened(), [1, 1], "seed {seed}");
            redialled += u32::from(pair.hellos.len() > 1);
        }
    }
    assert!(redialled > 50, "only {redialled} handshakes met any loss");
}

#[test]
fn a_hello_needs_this_incidents_certificate_for_that_very_node() {
    let ours = incident(&authority(), SHAPE, Settings::default());
    let own = authority().credentials(NODES[DEVICE]);
    let foreign = Authority::from_seed([2; 32]).credentials(own.node);
    let altered = |credentials: &Credentials, change: &dyn Fn(&mut Credentials)| {
        let mut credentials = credentials.clone();
        change(&mut credentials);
        credentials
    };
    let strangers = [
        altered(&foreign, &|stranger| stranger.certificate = own.certificate),
        altered(&own, &|captured| captured.node = NodeId(own.node.0 + 1)),
        foreign,
        authority().credentials(NodeId(ours.founding.node_count())),
        authority().credentials(NODES[CREW]),
    ];
    for credentials in strangers {
        assert_stranger(&hello_of(&mut Endpoint::new(ours.clone(), &credentials, [0; 32]), NODES[CREW]));
    }
}

#[test]
fn a_hello_from_another_incident_or_for_another_unit_is_refused() {
    let mut other_catalogue = Settings::default();
    other_catalogue.catalogue.capabilities.push("dozer".to_owned());
    let others = [
        (Authority::from_seed([2; 32]), SHAPE, Settings::default()),
        (authority(), "1x1x2x3", Settings::default()),
        (authority(), SHAPE, other_catalogue),
    ];
    for (authority, shape, settings) in others {
        let credentials = authority.credentials(NODES[DEVICE]);
        let mut dialler = Endpoint::new(incident(&authority, shape, settings), &credentials, [0; 32]);
        assert_stranger(&hello_of(&mut dialler, NODES[CREW]));
    }
    assert_stranger(&hello_of(&mut endpoint(NODES[DEVICE], 0), NodeId(NODES[CREW].0 + 1)));
}

#[test]
fn only_units_can_be_dialled() {
    for node in [NODES[DEVICE], NodeId(u32::MAX)] {
        assert!(endpoint(NODES[CREW], 0).dial(0, node).is_none());
    }
}

#[test]
fn no_flipped_bit_passes_in_a_handshake_or_spoils_it() {
    let mut pair = Pair::new(0, clear());
    let hello = hello_of(&mut pair.sides[DEVICE].endpoint, NODES[CREW]);
    for flipped in flips(&hello) {
        assert!(matches!(pair.hand(CREW, &flipped), Incoming::Refused(..) | Incoming::Ignored));
    }
    let Incoming::Answer(welcome) = pair.hand(CREW, &hello) else { panic!("the hello was not answered") };
    for flipped in flips(&welcome.bytes) {
        assert!(matches!(pair.hand(DEVICE, &flipped), Incoming::Refused(..) | Incoming::Ignored));
    }
    pair.receive(DEVICE, &welcome.bytes);
    assert!(pair.is_working());
    assert_eq!((pair.sessions_opened(), pair.hellos.len()), ([1, 1], 0));
    assert!(matches!(pair.hand(DEVICE, &welcome.bytes), Incoming::Ignored));
}

#[test]
fn a_replayed_handshake_leaves_a_live_session_alone() {
    let mut pair = Pair::connected(0, clear());
    let old_frames: Vec<_> = pair.sides[DEVICE].sent.iter().map(|sent| sent.packet.clone()).collect();
    pair.restart(DEVICE, 9);
    assert!(pair.is_working());

    // The hellos of the last session and of this one, each followed by frames that once followed it.
    for hello in pair.hellos.clone() {
        pair.receive(CREW, &hello);
        for packet in &old_frames {
            assert!(matches!(pair.hand(CREW, packet), Incoming::Refused(Refusal::Unreadable, None)));
        }
        assert!(pair.is_working());
    }
    assert_eq!(pair.sessions_opened(), [1, 2]);
}

#[test]
fn a_recorded_session_is_worthless_against_a_restarted_unit() {
    let mut pair = Pair::connected(0, clear());
    pair.restart(CREW, 9);
    pair.receive(CREW, &pair.hellos[0].clone());
    for sent in std::mem::take(&mut pair.sides[DEVICE].sent) {
        assert!(matches!(pair.hand(CREW, &sent.packet), Incoming::Refused(Refusal::Unreadable, _)));
    }
    assert!(pair.sides[CREW].endpoint.session(NODES[DEVICE]).is_none());
}

#[test]
fn a_restart_of_either_side_leads_to_a_new_session() {
    for seed in 0..20 {
        for side in [DEVICE, CREW] {
            let mut pair = Pair::connected(seed, LinkConditions::default());
            pair.restart(side, 100 + seed);
            pair.run_for(20 * SECOND);
            assert!(pair.is_working(), "seed {seed}");
            assert!(pair.sides[1 - side].sessions_opened > 1, "seed {seed}");
        }
    }
}

#[test]
fn a_forged_reset_is_ignored_while_the_peer_is_heard() {
    let mut pair = Pair::connected(0, clear());
    let frame = pair.sides[DEVICE].sent.last().unwrap().packet.clone();
    let Incoming::Refused(_, Some(reset)) = endpoint(NODES[CREW], 9).receive(0, address(DEVICE), &frame) else {
        panic!("a unit with no session gave no hint")
    };
    assert!(matches!(pair.hand(DEVICE, &reset.bytes), Incoming::Ignored));
    pair.set_cut(CREW, true);
    pair.run_for(5 * SECOND);
    assert!(matches!(pair.hand(DEVICE, &reset.bytes), Incoming::Reset(peer) if peer == NODES[CREW]));
}

#[test]
fn a_session_follows_its_peer_to_a_new_address_but_not_a_replay() {
    let mut pair = Pair::connected(0, clear());
    let (device_clock, crew_clock) = (pair.clock(DEVICE), pair.clock(CREW));
    let packet = pair.sides[DEVICE].seal(device_clock, b"moved", Ask::Never, 0);
    let crew = &mut pair.sides[CREW].endpoint;
    assert!(matches!(crew.receive(crew_clock, address(2), &packet), Incoming::Frame { opened: false, .. }));
    assert!(matches!(crew.receive(crew_clock, address(3), &packet), Incoming::Refused(Refusal::Replayed, None)));
    assert_eq!(crew.transmit(NODES[DEVICE], Vec::new()).heard_at, Some(address(2)));
}

#[test]
fn a_session_outlasts_twelve_hours_of_unanswered_probes() {
    for cut in [&[DEVICE, CREW][..], &[DEVICE], &[CREW]] {
        let mut pair = Pair::connected(0, LinkConditions::default());
        cut.iter().for_each(|&from| pair.set_cut(from, true));
        pair.run_for(12 * HOUR);
        for side in [DEVICE, CREW] {
            let now = pair.clock(side);
            assert!(pair.sides[side].sent.len() > 150_000);
            assert!(now - pair.sides[side].session().confirmed_at() > 12 * HOUR - SECOND);
        }
        cut.iter().for_each(|&from| pair.set_cut(from, false));
        assert!(pair.is_working());
        assert_eq!(pair.sessions_opened(), [1, 1]);
        assert!(pair.sides.iter().all(|side| side.refusals.is_empty()));
        crate::frames::assert_true_fates(&pair);
        crate::times::assert_never_late(&pair);
    }
}

#[test]
fn a_reset_is_repeated_unasked_only_as_often_as_the_loss_calls_for() {
    let repeats = |gap: usize, bytes: usize| {
        let mut pair = Pair::connected(0, clear());
        pair.run_for(20 * SECOND);
        let mut restarted = endpoint(NODES[CREW], 9);
        for number in [1, 1 + gap] {
            let mut packet = pair.sides[DEVICE].sent[number].packet.clone();
            packet.resize(bytes.max(packet.len()), 0);
            restarted.receive(0, address(DEVICE), &packet);
        }
        (0..1_000).filter_map(|step| restarted.poll_retry(step * 10 * MILLISECOND)).count()
    };
    let (clear, lossy) = (repeats(1, 240), repeats(20, 240));
    assert!((1..10).contains(&clear) && lossy > 100, "{clear} and {lossy} in 10 s");
    // Two bare frames earn a few repeats, and no more however bad the link.
    let (clear, lossy) = (repeats(1, 0), repeats(20, 0));
    assert!((1..10).contains(&clear) && (clear..10).contains(&lossy), "{clear} and {lossy} in 10 s");
}

#[test]
fn a_welcome_that_is_asked_for_again_and_again_does_not_fill_a_slow_radio() {
    let (mut device, mut crew) = (endpoint(NODES[DEVICE], 0), endpoint(NODES[CREW], 1));
    let mut air_bytes = 0;
    for step in 0..6_000 {
        let now = step * 10 * MILLISECOND;
        // One hello in twenty crosses, every five seconds.
        if step % 25 == 0
            && let (hello, _) = device.dial(now, NODES[CREW]).unwrap()
            && step % 500 == 0
        {
            crew.receive(now, address(DEVICE), &hello.bytes);
        }
        air_bytes += crew.poll_retry(now).map_or(0, |welcome| welcome.bytes.len() + echelon_radio::HEADER_BYTES);
    }
    // A radio of 2.4 kbps sends 18 kB in this minute.
    assert!((8_000..18_000).contains(&air_bytes), "{air_bytes}");
}

#[test]
fn a_new_directory_decides_the_next_handshakes() {
    let others = incident(&Authority::from_seed([2; 32]), SHAPE, Settings::default());
    let (mut device, mut crew) = (endpoint(NODES[DEVICE], 0), endpoint(NODES[CREW], 1));
    device.set_directory(others.clone());
    assert_stranger(&hello_of(&mut device, NODES[CREW]));

    let [first, second] = [2, 3].map(|seed| hello_of(&mut endpoint(NODES[DEVICE], seed), NODES[CREW]));
    assert!(matches!(crew.receive(0, address(DEVICE), &first), Incoming::Answer(_)));
    crew.set_directory(others);
    assert!(matches!(crew.receive(0, address(DEVICE), &second), Incoming::Refused(Refusal::Stranger, _)));
}
