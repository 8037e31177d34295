mod open;

use std::fs::File;
use std::future::poll_fn;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::path::Path;

use rustix::pty::{self, OpenptFlags};

use super::*;

fn settings() -> Settings {
    let net = NetSettings { tiers: NetSettings::TIERS.into(), key_up_ms: 150.0, ..NetSettings::default() };
    Settings { net: Some(net), ..Settings::default() }
}

fn device(address: &str) -> Modems {
    Modems::open(&settings(), Tier::Device, [(Role::Child, address.parse().unwrap())].into()).unwrap()
}

impl Modems {
    async fn until_open_is(&mut self, is_open: bool) {
        while self.0[0].is_open() != is_open {
            poll_fn(|context| self.poll_receive(context, |_, bytes| panic!("{bytes:?} was no whole frame"))).await;
        }
    }

    async fn hear(&mut self) -> Vec<u8> {
        let mut heard = None;
        while heard.is_none() {
            poll_fn(|context| self.poll_receive(context, |_, bytes| heard = Some(bytes.to_vec()))).await;
        }
        // A line that waited for more would stop the whole node here.
        while poll_fn(|context| Poll::Ready(self.poll_receive(context, |_, _| {}))).await.is_ready() {}
        heard.unwrap()
    }

    fn send(&mut self, now: Micros, bytes: &[u8]) {
        self.queue(Role::Child, bytes.to_vec());
        self.flush(now);
    }

    /// Outages, frames unsent, and frames garbled.
    fn counts(&self) -> Vec<u64> {
        self.counters().map(|(_, count)| count).collect()
    }
}

fn expect(radio: &mut File, frames: &[Frame]) {
    let expected = Vec::from_iter(frames.iter().flat_map(Frame::encode));
    let mut written = vec![0; expected.len()];
    radio.read_exact(&mut written).unwrap();
    assert_eq!(written, expected);
}

/// The radio comes late, sends noise, and goes in the middle of a frame, twice over.
async fn comes_and_goes(mut modems: Modems, mut plug_in: impl FnMut() -> File) {
    let settings = [Frame::Persistence(255), Frame::SlotTime(0), Frame::KeyUp(15), Frame::Tail(1)];
    let first = [Frame::Detect(0x73), Frame::Persistence(255), Frame::KeyUp(15)];
    // A line that is not raw would change or swallow some of these.
    let payload = Vec::from_iter(0..228);
    for round in 1..=2 {
        modems.send(0, b"never sent");
        let mut radio = plug_in();
        modems.until_open_is(true).await;
        modems.send(0, &payload);
        expect(&mut radio, &[&first[..], &[Frame::Data(payload.clone())]].concat());
        (1..10).for_each(|second| modems.flush(second * 1_000_000));
        expect(&mut radio, &[&vec![Frame::Detect(0x73); 3][..], &settings, &settings].concat());
        radio.write_all(&[&b"cmd: KISS ON\r\n"[..], &Frame::Data(payload.clone()).encode(), &[0, 1]].concat()).unwrap();
        assert_eq!(modems.hear().await, payload);
        drop(radio);
        modems.until_open_is(false).await;
        assert_eq!(modems.counts(), [round, round, 2 * round]);
    }
}

fn on_tcp() -> (Modems, impl FnMut() -> File) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let modems = device(&format!("kiss+tcp://{}", listener.local_addr().unwrap()));
    (modems, move || OwnedFd::from(listener.accept().unwrap().0).into())
}

fn plug_terminal_in(path: &Path) -> File {
    let master = pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    pty::unlockpt(&master).unwrap();
    let _ = std::fs::remove_file(path);
    symlink(pty::ptsname(&master, Vec::new()).unwrap().to_str().unwrap(), path).unwrap();
    master.into()
}

#[tokio::test]
async fn a_modem_on_tcp_is_found_again_and_gets_no_backlog() {
    let (modems, plug_in) = on_tcp();
    comes_and_goes(modems, plug_in).await;
}

#[tokio::test]
async fn a_serial_modem_is_found_again_and_gets_no_backlog() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("radio");
    comes_and_goes(device(&format!("kiss://{}?baud=115200", path.display())), || plug_terminal_in(&path)).await;
}

#[tokio::test]
async fn a_modem_that_takes_nothing_holds_up_no_one_and_is_opened_afresh() {
    let (mut modems, mut plug_in) = on_tcp();
    let _hung = plug_in();
    modems.until_open_is(true).await;
    let mut now = 0;
    while modems.counts()[0] == 0 {
        now += 100_000;
        modems.send(now, &[1; 228]);
    }
    assert!(modems.counts()[1] > 0);
    modems.until_open_is(true).await;
}

#[tokio::test]
async fn the_status_says_which_modems_are_unfit() {
    let (rnode, meshcore) = (Frame::Detect(0x46), Frame::from(echelon_kiss::meshcore::Report::Signal([20, 170])));
    let cases = [
        (&rnode, 20.0, 300.0, 256, "is an RNode"),
        (&rnode, 10.9, 10.0, 256, "is an RNode"),
        (&rnode, 10.9, 300.0, 256, ""),
        (&meshcore, 20.0, 10.0, 284, "is a MeshCore"),
        (&meshcore, 20.0, 10.0, 283, ""),
    ];
    for (report, kbps, key_up_ms, mtu, fault) in cases {
        let (mut modems, mut plug_in) = on_tcp();
        modems.0[0].net = NetSettings { kbps, key_up_ms, mtu, ..NetSettings::default() };
        let mut radio = plug_in();
        radio.write_all(&[report.encode(), Frame::Data(vec![1]).encode()].concat()).unwrap();
        modems.hear().await;
        modems.flush(0);
        assert_eq!(Vec::from_iter(modems.key_ups()), [(Role::Child, *report == meshcore)]);
        let said = modems.0[0].fault().unwrap_or_default();
        assert!(said.starts_with(fault) && said.is_empty() == fault.is_empty(), "{said}");
    }
}

#[test]
fn an_address_is_refused_with_what_is_wrong_with_it() {
    let tuned = ["kiss+tcp://radio:8001?", "kiss:///dev/ttyACM0?baud=115200&"]
        .map(|place| format!("{place}mhz=910.525&khz=62.5&sf=7&cr=5&dbm=22"));
    for good in [
        &tuned[0],
        &tuned[1],
        "kiss+tcp://radio.local:8001",
        "kiss+tcp://[::1]:8001",
        "kiss:///dev/serial/by-path/pci-0:1?baud=9600",
    ] {
        assert_eq!(good.parse::<ModemAddress>().unwrap().to_string(), good);
    }
    let cases = [
        ("/dev/ttyUSB0", "is no radio's address"),
        ("tcp://radio:8001", "is no radio's address"),
        ("kiss+tcp://radio", "needs a port"),
        ("kiss+tcp://radio:70000", "port"),
        ("kiss+tcp://:8001", "needs a host"),
        ("kiss+tcp://radio:8001?baud=9600", "nothing else"),
        ("kiss://dev/ttyUSB0?baud=9600", "three slashes"),
        ("kiss:///dev/ttyUSB0", "has no baud"),
        ("kiss:///dev/ttyUSB0?baud=0", "a baud above 0"),
        ("kiss:///dev/ttyUSB0?baud=9600&parity=even", "has `parity`"),
        ("kiss:///dev/ttyUSB0?baud=9600&baud=1200", "twice"),
        ("kiss+tcp://radio:8001?mhz=915&khz=500&sf=7&cr=5", "has no `dbm`"),
        ("kiss+tcp://radio:8001?mhz=915000&khz=500&sf=7&cr=5&dbm=22", "`mhz` from 137 to 2500"),
        ("kiss+tcp://radio:8001?mhz=915&khz=500&sf=7.5&cr=5&dbm=22", "`sf` from 5 to 12"),
    ];
    for (bad, problem) in cases {
        let error = bad.parse::<ModemAddress>().unwrap_err();
        assert!(error.split_once(';').unwrap().0.contains(problem), "{error}");
    }
}

#[test]
fn only_the_standby_radio_may_be_left_out() {
    let problem = |settings: &Settings, tier, radios: &[(Role, u16)]| {
        let given = radios.iter().map(|&(role, port)| (role, format!("kiss+tcp://radio:{port}").parse().unwrap()));
        check(settings, tier, &given.collect()).err().unwrap_or_default()
    };
    let (nets, parent) = (settings(), (Role::Child, 1));
    assert_eq!(problem(&nets, Tier::Crew, &[parent, (Role::Head, 2)]), "");
    assert!(problem(&nets, Tier::Crew, &[parent]).contains("--radio own=ADDRESS"));
    assert!(problem(&nets, Tier::Crew, &[parent, (Role::Head, 1)]).contains("a radio of its own"));
    assert!(problem(&nets, Tier::Device, &[parent, (Role::Head, 2)]).contains("a device has no `own` net"));
    assert!(problem(&Settings::default(), Tier::Device, &[parent]).contains("has no nets"));
}
