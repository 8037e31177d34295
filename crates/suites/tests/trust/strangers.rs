//! A stranger can't use a node to flood an address.

use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

/// The bytes that go to a stranger's address in the minute after this packet has come from there.
fn drawn_by(cluster: &mut Cluster, packet: &[u8]) -> usize {
    let sent = cluster.capture(|cluster| {
        cluster.inject(ELSEWHERE, cluster.id(CREW), packet.to_vec());
        cluster.run_for(MINUTE);
    });
    sent.iter().filter(|it| it.to == ELSEWHERE).map(|it| it.bytes.len()).sum()
}

#[test]
fn a_stranger_s_packet_draws_at_most_three_times_its_bytes() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    // It looks like a frame of a session that the crew does not have.
    let packet = [0x40; 24];
    let drawn = drawn_by(&mut cluster, &packet);
    assert!((1..=3 * packet.len()).contains(&drawn), "{} B drew {drawn} B", packet.len());
}

#[test]
fn so_does_a_recorded_hello() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let sent = cluster.capture(|cluster| {
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(10 * SECOND);
    });
    let hello = &sent.iter().find(|it| it.from == cluster.id(DEVICE)).expect("it has dialled").bytes;
    cluster.kill(DEVICE);
    let drawn = drawn_by(&mut cluster, hello);
    assert!((1..=3 * hello.len()).contains(&drawn), "{} B drew {drawn} B", hello.len());
}

#[test]
fn so_does_the_shortest_hail() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    // It says that its sender reaches no unit, so the crew invites it.
    let hail = [&[0xc5][..], &cluster.id(DEVICE).0.to_be_bytes()].concat();
    let drawn = drawn_by(&mut cluster, &hail);
    assert!((1..=3 * hail.len()).contains(&drawn), "{} B drew {drawn} B", hail.len());
}
