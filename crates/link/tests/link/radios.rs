//! A crew with two radios, and a device on each.

use echelon_incident::{NodeId, Radio};
use echelon_link::{Address, Ask, Endpoint, Incoming, RadioId, Refusal};

use crate::pair::{CREW, DEVICE, NODES, SECOND, address, endpoint};

const MATE: NodeId = NodeId(6);

/// Every sender has the same address, but for its radio.
fn on(radio: RadioId) -> Address {
    Address::udp(radio, address(DEVICE).socket())
}

fn frame_from(device: &mut Endpoint<u64>) -> Vec<u8> {
    device.seal(0, NODES[CREW], &[], Ask::Never, 0).unwrap().bytes
}

fn join(crew: &mut Endpoint<u64>, node: NodeId, radio: RadioId) -> Endpoint<u64> {
    let mut device = endpoint(node, node.0 as u8);
    let (hello, _) = device.dial(0, NODES[CREW]).unwrap();
    let Incoming::Answer(welcome) = crew.receive(0, on(radio), &hello.bytes) else { panic!("no answer") };
    assert_eq!(welcome.heard_at, Some(on(radio)));
    device.receive(0, address(CREW), &welcome.bytes);
    assert!(matches!(crew.receive(0, on(radio), &frame_from(&mut device)), Incoming::Frame { opened: true, .. }));
    device
}

fn crew_with_a_slow_radio() -> (Endpoint<u64>, RadioId) {
    let mut crew = endpoint(NODES[CREW], 1);
    let slow = crew.add_radio(Radio { kbps: 5.0, mtu: 280, ..Radio::default() });
    (crew, slow)
}

#[test]
fn each_link_is_paced_and_sized_by_its_own_radio() {
    let (mut crew, slow) = crew_with_a_slow_radio();
    let [usual, slow] = [(NODES[DEVICE], RadioId::FIRST), (MATE, slow)].map(|(node, radio)| {
        join(&mut crew, node, radio);
        assert_eq!(crew.seal(0, node, &[0; 100], Ask::Never, 0).unwrap().heard_at, Some(on(radio)));
        crew.grant(node).unwrap()
    });
    assert!((slow.free_at - 4 * usual.free_at).abs() < 10, "{usual:?} {slow:?}");
    assert_eq!(usual.room_bytes - slow.room_bytes, 1_000);
}

#[test]
fn a_session_stays_on_the_radio_that_it_began_on() {
    let (mut crew, slow) = crew_with_a_slow_radio();
    let frame = frame_from(&mut join(&mut crew, MATE, slow));
    assert!(matches!(crew.receive(0, on(RadioId::FIRST), &frame), Incoming::Refused(Refusal::Unreadable, _)));
    assert!(matches!(crew.receive(0, on(slow), &frame), Incoming::Frame { .. }));
}

#[test]
fn a_hello_is_paced_for_the_slowest_radio_that_it_may_take() {
    let air_time = |mut crew: Endpoint<u64>| crew.dial(0, NodeId(2)).unwrap().1;
    assert_eq!(air_time(crew_with_a_slow_radio().0), 4 * air_time(endpoint(NODES[CREW], 1)));
}

#[test]
fn only_the_links_on_a_radio_have_its_period() {
    let (mut crew, slow) = crew_with_a_slow_radio();
    let periods =
        |crew: &Endpoint<u64>| [NODES[DEVICE], MATE].map(|node| crew.session(node).unwrap().estimate().period());
    crew.set_period(slow, SECOND);
    join(&mut crew, NODES[DEVICE], RadioId::FIRST);
    join(&mut crew, MATE, slow);
    assert_eq!(periods(&crew), [0, SECOND]);
    crew.set_period(slow, 2 * SECOND);
    assert_eq!(periods(&crew), [0, 2 * SECOND]);
}
