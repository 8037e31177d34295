//! The fleet with shell scripts for nodes. A slow machine makes these take longer, and changes no result.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

use tempfile::TempDir;

use super::*;
use crate::Addresses;

const PATIENCE: Duration = Duration::from_secs(60);
const NODE: NodeId = NodeId(0);

/// One node, whose program is `bash -c SCRIPT` in its folder.
struct Bench {
    fleet: Fleet,
    events: mpsc::Receiver<Event>,
    dir: TempDir,
}

impl Bench {
    fn new(script: &str, fake_clock: bool) -> Self {
        let dir = TempDir::new().unwrap();
        let folder = NodeFolder::in_incident(dir.path(), "ic");
        fs::create_dir_all(folder.path()).unwrap();
        fs::write(folder.path().join("api.token"), "a-token-of-some-length").unwrap();
        let clock = fake_clock.then(|| FakeClock::new(LIBFAKETIME_DEFAULT.as_ref(), dir.path().join("clock")).unwrap());
        let (api, log) = (Addresses::draw(1).own(NODE), dir.path().join("log"));
        let plan = NodePlan {
            node: NODE,
            name: "ic".to_owned(),
            is_device: false,
            folder,
            args: vec![script.into()],
            api,
            log,
            clock,
        };
        let (sender, events) = mpsc::channel();
        let executable = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/fleet/scripted-node.sh");
        let fleet = Fleet::new(executable, vec![plan], Stopwatch::start(), sender).unwrap();
        fleet.order(NODE, Order::Start(StartDisk::Kept));
        Self { fleet, events, dir }
    }

    fn order(&self, orders: impl IntoIterator<Item = Order>) {
        orders.into_iter().for_each(|order| self.fleet.order(NODE, order));
    }

    /// Waits until the node's whole lines of output pass the test.
    fn until_log(&self, test: impl Fn(&[&str]) -> bool) -> Vec<String> {
        let start = Instant::now();
        loop {
            let log = fs::read_to_string(self.dir.path().join("log")).unwrap_or_default();
            let lines: Vec<_> = log.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')).collect();
            if test(&lines) {
                return lines.into_iter().map(str::to_owned).collect();
            }
            assert!(start.elapsed() < PATIENCE, "the log is {log:?}; {:?}", self.events.try_recv());
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn line(&self, index: usize) -> String {
        self.until_log(|lines| lines.len() > index).remove(index)
    }

    /// Returns once all earlier orders have taken effect. Nothing listens at the node's address.
    fn sync(&self) {
        self.order([Order::Call(CallId(0), Box::new(Request::Status))]);
        let event = self.events.recv_timeout(PATIENCE).unwrap();
        assert!(matches!(&event, Event::Outcome { outcome, .. } if **outcome == Outcome::NotSent), "{event:?}");
    }
}

fn state(pid: &str) -> Option<char> {
    Some(procfs::process::Process::new(pid.parse().unwrap()).and_then(|process| process.stat()).ok()?.state)
}

#[test]
fn a_node_that_stops_by_itself_fails_the_run_with_its_last_words() {
    let bench = Bench::new("seq 100; echo 'out of cheese' >&2; exit 3", false);
    let Event::Failed(error) = bench.events.recv_timeout(PATIENCE).unwrap() else { panic!("no failure") };
    let message = format!("{error:#}");
    assert!(message.starts_with("node ic: it stopped by itself (exit status: 3)"), "{message}");
    assert!(message.ends_with("100\n    out of cheese") && !message.contains("50"), "{message}");
}

#[test]
fn a_node_pauses_resumes_and_is_gone_with_the_fleet_even_if_paused() {
    let bench = Bench::new("echo $$; exec sleep 1000", false);
    let pid = bench.line(0);
    let steps = [
        (Order::Snapshot(SnapshotId(1)), false),
        (Order::Paused(true), true),
        (Order::Snapshot(SnapshotId(2)), true),
        (Order::Paused(false), false),
        (Order::Paused(true), true),
    ];
    for (order, stopped) in steps {
        bench.order([order]);
        bench.sync();
        assert_eq!(state(&pid).unwrap() == 'T', stopped);
    }
    drop(bench);
    assert_eq!(state(&pid), None);
}

#[test]
fn a_killed_node_starts_on_a_kept_old_or_empty_disk() {
    let bench = Bench::new("mkdir -p data/a; printf x >> data/a/b; echo $(< data/a/b); exec sleep 1000", false);
    assert_eq!(bench.line(0), "x");
    bench.order([Order::Snapshot(SnapshotId(7))]);
    let (kept, old, empty) = (StartDisk::Kept, StartDisk::Old(SnapshotId(7)), StartDisk::Empty);
    for ((disk, expected), line) in [(kept, "xx"), (kept, "xxx"), (old, "xx"), (empty, "x")].into_iter().zip(1..) {
        bench.order([Order::Kill, Order::Start(disk)]);
        assert_eq!(bench.line(line), expected);
    }
    bench.sync();
}

#[test]
fn a_full_disk_refuses_overwrites_too_and_outlasts_a_restart() {
    let script = "echo $$; while :; do { printf x 1<> file && echo saved; } 2>&- || echo refused; sleep 0.01; done";
    let bench = Bench::new(script, false);
    bench.until_log(|lines| lines.last() == Some(&"saved"));
    bench.order([Order::DiskFull(true)]);
    bench.until_log(|lines| lines.last() == Some(&"refused"));
    bench.order([Order::Kill, Order::Start(StartDisk::Kept)]);
    let restart = |lines: &[&str]| lines.iter().rposition(|line| line.parse::<u32>().is_ok()).unwrap();
    bench.until_log(|lines| restart(lines) > 0 && lines.get(restart(lines) + 1) == Some(&"refused"));
    bench.order([Order::DiskFull(false)]);
    bench.until_log(|lines| lines.last() == Some(&"saved"));
}

#[test]
fn the_wall_clock_of_a_running_node_jumps_and_comes_back() {
    FakeClock::prove(LIBFAKETIME_DEFAULT.as_ref()).unwrap();
    // Under libfaketime, bash's own clock lags by up to ten seconds.
    let bench = Bench::new("echo $$; exec perl -le '$| = 1; print time until select undef, undef, undef, 0.01'", true);
    let pid = bench.line(0);
    for offset_s in [-86_400, 1_000_000_000, 0] {
        bench.order([Order::Clock(offset_s)]);
        let expected = UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + offset_s;
        bench.until_log(|lines| lines.last().unwrap().parse().is_ok_and(|shown: i64| (shown - expected).abs() < 100));
    }
    drop(bench);
    assert!(!Path::new(&format!("/dev/shm/faketime_shm_{pid}")).exists());
}

#[test]
fn a_missing_libfaketime_is_named() {
    let error = FakeClock::prove("/nowhere/libfaketimeMT.so.1".as_ref()).unwrap_err().to_string();
    assert!(error.contains("apt install libfaketime") && error.contains("/nowhere"), "{error}");
}
