//! The modems through plain TCP clients. A slow machine makes these take longer, and changes no result.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use echelon_kiss::meshcore::{Report, Request};
use echelon_kiss::{Decoder, Dropped, Frame};
use echelon_radio::{LinkConditions, Modem, NetConditions, RadioId, Role, Tuning};
use echelon_scenario::{ChannelUsage, NetReading, NetUsage};

use crate::{Emulator, ModemStats};

/// Only a test that has failed waits this long.
const PATIENCE: Duration = Duration::from_secs(60);
const HEAD: RadioId = RadioId { station: 0, role: Role::Head };
const STANDBY: RadioId = RadioId { station: 4, role: Role::Standby };

fn child(station: u32) -> RadioId {
    RadioId { station, role: Role::Child }
}

/// With no loss and no hidden pair, a key-up of 10 ms and a delay of 20.
fn clean(kbps: f64) -> NetConditions {
    let pair = LinkConditions { kbps, loss: 0.0, delay_ms: 20.0, mtu: u16::MAX, ..LinkConditions::default() };
    let pair = LinkConditions { queue_bytes: 1 << 20, ..pair };
    NetConditions { pair, key_up_ms: 10.0, hidden: 0.0, standby_hidden: 0.0, ..NetConditions::default() }
}

struct Station {
    stream: TcpStream,
    decoder: Decoder,
    heard: VecDeque<Frame>,
}

impl Station {
    fn write(&mut self, frame: Frame) {
        self.stream.write_all(&frame.encode()).unwrap();
    }

    fn send(&mut self, payload: &[u8]) {
        self.write(Frame::Data(payload.to_vec()));
    }

    fn hear(&mut self) -> Vec<u8> {
        let Frame::Data(payload) = self.read() else { panic!("a plain modem sends only data") };
        payload
    }

    fn read(&mut self) -> Frame {
        let mut buffer = [0; 4096];
        while self.heard.is_empty() {
            let length = self.stream.read(&mut buffer).expect("a frame comes");
            assert!(length > 0, "the modem hung up");
            self.heard.extend(self.decoder.feed(&buffer[..length]));
        }
        assert_eq!(self.decoder.take_dropped(), Dropped::default());
        self.heard.pop_front().unwrap()
    }
}

/// Six nodes, whose radios are tuned as they are needed.
struct Bench {
    emulator: Emulator,
    start: Vec<NetReading>,
    stats: ModemStats,
}

impl Bench {
    fn new(conditions: NetConditions) -> Self {
        let mut emulator = Emulator::with_shards(6, 1, 1).unwrap();
        emulator.add_nets(conditions, 1).unwrap();
        Self { start: emulator.net_readings().unwrap(), emulator, stats: ModemStats::default() }
    }

    /// A client whose radio never waits by chance.
    fn join(&mut self, radio: RadioId, net: u32) -> Station {
        self.emulator.tune(radio, Tuning::to(net)).unwrap();
        let mut station = self.dial(radio);
        station.write(Frame::Persistence(255));
        station
    }

    fn dial(&mut self, radio: RadioId) -> Station {
        let (dials, stream) = (self.stats.dials, TcpStream::connect(self.emulator.addresses().modem(radio)).unwrap());
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.set_nodelay(true).unwrap();
        self.wait_until(|bench| bench.stats.dials > dials);
        Station { stream, decoder: Decoder::new(usize::MAX), heard: VecDeque::new() }
    }

    fn wait_until(&mut self, is_so: impl Fn(&Self) -> bool) {
        let began = Instant::now();
        loop {
            self.emulator.check().unwrap();
            self.stats = self.stats + self.emulator.take_stats().modems;
            if is_so(self) {
                return;
            }
            assert!(began.elapsed() < PATIENCE, "{:?}", self.stats);
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    fn usage(&self, node: usize) -> Option<NetUsage> {
        self.emulator.net_readings().unwrap()[node].since(&self.start[node])
    }

    fn channel(&self) -> ChannelUsage {
        self.usage(0).unwrap().own.unwrap()
    }
}

#[test]
fn a_broadcast_reaches_every_other_station_and_is_counted_once() {
    let mut bench = Bench::new(clean(20.0));
    let mut head = bench.join(HEAD, 0);
    let mut others = [child(1), child(2), child(3), STANDBY].map(|radio| bench.join(radio, 0));
    let order = Vec::from_iter(0xA0..0xA0 + 72);
    head.send(&order);
    others.iter_mut().for_each(|station| assert_eq!(station.hear(), order));
    others[0].send(&[1; 22]);
    assert_eq!(head.hear(), [1; 22], "a radio doesn't hear itself");

    // The frames are 100 and 50 B with their headers, and a key-up takes as long as 25 B.
    let own = Some(ChannelUsage { busy_us: 80_000, collided_us: 0 });
    assert_eq!(bench.usage(0), Some(NetUsage { sent_bytes: 125, own }));
    assert_eq!(bench.usage(1), Some(NetUsage { sent_bytes: 75, own: None }));
    assert_eq!(bench.usage(2), Some(NetUsage { sent_bytes: 0, own: None }));
    assert_eq!(bench.usage(5), None);
}

#[test]
fn meshcores_modem_answers_refuses_a_second_frame_and_reports_the_first() {
    let mut bench = Bench::new(NetConditions { modem: Modem::MeshCore, ..clean(20.0) });
    let [mut head, mut other] = [HEAD, child(1)].map(|radio| bench.join(radio, 0));
    let requests = [Request::Ping, Request::SetPower(22), Request::GetPower].map(Frame::from);
    let frames = requests.into_iter().chain([1, 2].map(|byte| Frame::Data(vec![byte; 72])));
    head.stream.write_all(&Vec::from_iter(frames.flat_map(|frame| frame.encode()))).unwrap();
    for report in [Report::Pong, Report::Done, Report::Power(22), Report::Busy, Report::Sent] {
        assert_eq!(head.read(), report.into());
    }
    assert_eq!([other.read(), other.read()], [Frame::Data(vec![1; 72]), Report::Signal([20, 170]).into()]);
}

#[test]
fn a_frame_never_comes_before_its_key_up_air_time_and_delay() {
    let mut bench = Bench::new(clean(20.0));
    let (mut head, mut device) = (bench.join(HEAD, 0), bench.join(child(1), 0));
    for _ in 0..3 {
        let began = Instant::now();
        (0..3).for_each(|number| head.send(&[number; 72]));
        for number in 0..3 {
            assert_eq!(device.hear(), [number; 72]);
            let (took, least) = (began.elapsed(), Duration::from_millis(10 + 40 * (u64::from(number) + 1) + 20));
            // The emulator counts in whole microseconds.
            assert!(took + Duration::from_micros(2) >= least, "frame {number} came after {took:?}");
        }
    }
}

#[test]
fn a_radio_waits_as_many_slots_as_the_medium_draws_for_its_settings() {
    let (conditions, access) = (clean(20.0), echelon_radio::Access { persistence: 40, slot: 150_000 });
    let mut medium = echelon_radio::Medium::new(1, conditions);
    [HEAD, child(1)].into_iter().for_each(|radio| medium.tune(0, radio, Tuning::to(0)));
    medium.set_access(0, HEAD, access);
    medium.send(0, HEAD, vec![7], 0).unwrap();
    let least = medium.receptions(u64::MAX).next().unwrap().at;
    assert!(least > 2 * access.slot, "this seed must make the radio wait, and it is heard at {least}");

    let mut bench = Bench::new(conditions);
    let (mut head, mut device) = (bench.join(HEAD, 0), bench.join(child(1), 0));
    head.write(Frame::Persistence(40));
    head.write(Frame::SlotTime(15));
    let began = Instant::now();
    head.send(&[7]);
    assert_eq!(device.hear(), [7]);
    assert!(began.elapsed() + Duration::from_micros(2) >= Duration::from_micros(least));
}

/// Two children have a frame of 60 ms each at the instant when the channel comes free. With no key-up, carrier sense is perfect.
fn contend(hidden: f64) -> (Bench, Station, [Station; 2]) {
    let mut bench = Bench::new(NetConditions { key_up_ms: 0.0, hidden, ..clean(4.0) });
    let (head, mut standby) = (bench.join(HEAD, 0), bench.join(STANDBY, 0));
    let mut children = [1, 2].map(|station| bench.join(child(station), 0));
    // This would hold the channel for longer than the test's patience.
    standby.send(&[0; 65_000]);
    bench.wait_until(|bench| bench.channel().busy_us > 0);
    children.iter_mut().zip([b"c1", b"c2"]).for_each(|(station, name)| station.send(name));
    bench.wait_until(|bench| bench.stats.queued == 3);
    bench.emulator.tune(STANDBY, Tuning::to(5)).unwrap();
    (bench, head, children)
}

#[test]
fn hidden_stations_collide() {
    let (mut bench, mut head, mut children) = contend(1.0);
    bench.wait_until(|bench| bench.channel().collided_us == 60_000);
    children[0].send(b"alone");
    assert_eq!(head.hear(), b"alone");
}

#[test]
fn stations_that_hear_each_other_take_turns() {
    let (bench, mut head, _children) = contend(0.0);
    assert_eq!([head.hear(), head.hear()], [b"c1", b"c2"]);
    assert_eq!(bench.channel().collided_us, 0);
}

#[test]
fn a_retuned_radio_hears_its_new_net_and_not_its_old_one() {
    let mut bench = Bench::new(clean(20.0));
    let (mut old, mut new) = (bench.join(HEAD, 0), bench.join(RadioId { station: 5, role: Role::Head }, 5));
    let [mut mover, mut stayer] = [1, 2].map(|station| bench.join(child(station), 0));
    old.send(b"before");
    assert_eq!([mover.hear(), stayer.hear()], [b"before"; 2]);
    bench.emulator.tune(child(1), Tuning::to(5)).unwrap();
    old.send(b"old");
    assert_eq!(stayer.hear(), b"old");
    new.send(b"new");
    assert_eq!(mover.hear(), b"new");
    mover.send(b"here");
    assert_eq!(new.hear(), b"here");
}

#[test]
fn a_client_that_hangs_up_within_a_frame_can_dial_again() {
    let mut bench = Bench::new(clean(20.0));
    let mut head = bench.join(HEAD, 0);
    let [mut leaver, mut stayer] = [1, 2].map(|station| bench.join(child(station), 0));
    leaver.stream.write_all(&[0xC0, 0, 1, 2]).unwrap();
    drop(leaver);
    bench.wait_until(|bench| bench.stats.dropped.garbled == 1);
    head.send(b"missed");
    assert_eq!(stayer.hear(), b"missed");
    bench.wait_until(|bench| bench.stats.unread == 1);

    let mut leaver = bench.dial(child(1));
    leaver.send(b"back");
    assert_eq!(head.hear(), b"back");
    head.send(b"welcome");
    assert_eq!(leaver.hear(), b"welcome");
}

#[test]
fn a_new_client_takes_the_place_of_one_that_never_hung_up() {
    let mut bench = Bench::new(clean(20.0));
    let (mut head, mut old) = (bench.join(HEAD, 0), bench.join(child(1), 0));
    old.send(b"old");
    assert_eq!(head.hear(), b"old");
    let mut new = bench.dial(child(1));
    head.send(b"hello");
    assert_eq!(new.hear(), b"hello");
    assert_eq!(old.stream.read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_stalled_client_harms_no_other_and_loses_only_whole_frames() {
    let mut bench = Bench::new(NetConditions { key_up_ms: 0.0, ..clean(100_000.0) });
    let mut head = bench.join(HEAD, 0);
    let [mut stalled, mut reader] = [1, 2].map(|station| bench.join(child(station), 0));
    let frame = |number: u64| number.to_be_bytes().repeat(4_000);
    let mut sent = 0;
    while bench.stats.unread < 3 {
        assert!(sent < 1_000, "the emulator keeps too much for a client that doesn't read");
        head.send(&frame(sent));
        assert!(reader.hear() == frame(sent));
        sent += 1;
        bench.wait_until(|_| true);
    }
    // The kernel may have found room again between two that were dropped.
    let heard = Vec::from_iter((0..sent - bench.stats.unread).map(|_| stalled.hear()));
    assert!(heard.is_sorted() && heard.iter().all(|bytes| (0..sent).any(|number| *bytes == frame(number))));
    head.send(b"again");
    assert_eq!(stalled.hear(), b"again");
}

#[test]
fn what_a_radio_cannot_send_is_counted_and_spoils_nothing_else() {
    let usual = clean(20.0);
    let pair = LinkConditions { mtu: 256, queue_bytes: 256, ..usual.pair };
    let mut bench = Bench::new(NetConditions { pair, ..usual });
    let (mut head, mut device) = (bench.join(HEAD, 0), bench.join(child(1), 0));
    let faults = [0xC0, 0, 0xDB, 1, 0xC0, 0x10, 1, 0xC0, 5, 1, 0xC0];
    // One write, so that the last frame finds the queue full.
    let frames = [229, 228, 1].map(|length| Frame::Data(vec![9; length]).encode());
    device.stream.write_all(&[&faults[..], &frames.concat()].concat()).unwrap();
    assert_eq!(head.hear(), [9; 228]);
    bench.wait_until(|_| true);
    let dropped = Dropped { garbled: 1, too_long: 1, other_port: 1, other_command: 1 };
    assert_eq!(bench.stats, ModemStats { dials: 2, queued: 1, refused: 1, dropped, unread: 0 });
}
