//! Bug 6521: a modem that can't carry its net passes for a sound one.

use echelon_kiss::meshcore::Report;

use super::*;

async fn say(modems: &mut Modems, radio: &mut File, frames: &[Frame]) {
    let last = Frame::Data(vec![1]);
    radio.write_all(&Vec::from_iter(frames.iter().chain([&last]).flat_map(Frame::encode))).unwrap();
    modems.hear().await;
    modems.flush(0);
}

/// A MeshCore modem that has taken this bandwidth, on a net of 20 kbps.
async fn tuned(khz: f64) -> (Modems, File) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let place = listener.local_addr().unwrap();
    let mut modems = device(&format!("kiss+tcp://{place}?mhz=910.525&khz={khz}&sf=7&cr=5&dbm=22"));
    let mut radio = OwnedFd::from(listener.accept().unwrap().0).into();
    say(&mut modems, &mut radio, &[Report::Pong.into()]).await;
    say(&mut modems, &mut radio, &[Report::Done.into(), Report::Done.into()]).await;
    assert_eq!(Vec::from_iter(modems.key_ups()), [(Role::Child, true)]);
    (modems, radio)
}

#[tokio::test]
#[should_panic(expected = "bug 6521")]
async fn open_a_modem_that_has_not_answered_for_ninety_seconds_is_at_fault() {
    let (mut modems, _radio) = tuned(500.0).await;
    (1..=90).for_each(|second| modems.flush(second * 1_000_000));
    assert!(modems.counts()[0] > 0 || modems.0[0].fault().is_some(), "bug 6521");
}

#[tokio::test]
#[should_panic(expected = "bug 6521")]
async fn open_a_frame_that_the_modem_failed_to_send_counts_as_unsent() {
    let (mut modems, mut radio) = tuned(500.0).await;
    modems.send(0, b"evacuate");
    say(&mut modems, &mut radio, &[Frame::Hardware(vec![0xF8, 0])]).await;
    assert_eq!(modems.counts()[1], 1, "bug 6521");
}

/// That tuning carries 2.7 kbps.
#[tokio::test]
#[should_panic(expected = "bug 6521")]
async fn open_a_tuning_that_is_far_slower_than_the_net_is_a_fault() {
    let (modems, _radio) = tuned(62.5).await;
    assert!(modems.0[0].fault().is_some(), "bug 6521");
}

#[test]
#[should_panic(expected = "bug 6521")]
fn open_a_bandwidth_that_no_chip_has_is_refused() {
    let address = |khz| format!("kiss+tcp://radio:8001?mhz=910.525&khz={khz}&sf=7&cr=5&dbm=22").parse::<ModemAddress>();
    address(500).unwrap();
    assert!(address(400).is_err(), "bug 6521");
}
