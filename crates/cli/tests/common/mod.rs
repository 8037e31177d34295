//! A small incident of real processes, each on a port that nothing else is given.

// Each test file uses its own part of this.
#![allow(dead_code)]

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use echelon_daemon::folder::{Bound, NodeFolder};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const DEVICE: &str = "d1-s1-c1-u1";
const UNITS: [&str; 5] = ["ic", "d1", "d1-s1", "d1-s1-c1", "d1-s1-c2"];
const DEVICES: [&str; 4] = [DEVICE, "d1-s1-c1-u2", "d1-s1-c2-u1", "d1-s1-c2-u2"];

fn is_unit(name: &str) -> bool {
    UNITS.contains(&name) || name == "ic2"
}

/// A loopback address that no other process uses, so that fixed ports are free on it.
pub fn host() -> Ipv4Addr {
    Ipv4Addr::from_bits(0x7f40_0000 | std::process::id())
}

/// Its port is above those that tests name and below those that the system hands out, so it stays free while its node is down.
fn unused_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(25_000);
    (host(), NEXT_PORT.fetch_add(1, Ordering::Relaxed)).into()
}

pub struct Ran {
    pub code: Option<i32>,
    pub out: String,
    pub err: String,
}

pub struct Incident {
    running: BTreeMap<String, Child>,
    bound: BTreeMap<String, Bound>,
    home: TempDir,
}

/// Tries until it gives something. The limit only keeps a failure from hanging.
#[track_caller]
pub fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(start.elapsed() < Duration::from_secs(120), "it never happened");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Runs the calling test again in namespaces of its own, where this returns true.
pub fn is_unshared(namespaces: &[&str]) -> bool {
    const INSIDE: &str = "ECHELON_TEST_IS_UNSHARED";
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    let (scratch, mut unshare) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
    unshare.args(["--user", "--map-root-user"]).args(namespaces).arg(std::env::current_exe().unwrap());
    unshare.args(["--exact", std::thread::current().name().unwrap()]).env(INSIDE, "1").env("TMPDIR", scratch.path());
    let ran = unshare.output().unwrap();
    let printed = String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap();
    assert!(ran.status.success() && printed.contains("1 passed"), "{printed}");
    false
}

impl Incident {
    pub fn empty() -> Self {
        Self { running: BTreeMap::new(), bound: BTreeMap::new(), home: TempDir::new().unwrap() }
    }

    /// Made, with nothing running. Its address book is empty, so its nodes dial only those that the test started.
    pub fn new() -> Self {
        let incident = Self::empty();
        incident.ok("init --shape 1x1x2x2 --no-neighbours --kbps 1000");
        fs::write(incident.path("incident/addresses.txt"), "").unwrap();
        incident
    }

    /// One device, with no one in reach.
    pub fn lone_device() -> Self {
        let mut incident = Self::new();
        incident.start(DEVICE);
        incident
    }

    /// Every node running, and every device present at `ic`.
    pub fn whole() -> Self {
        let mut incident = Self::new();
        UNITS.iter().chain(&DEVICES).for_each(|name| incident.start(name));
        incident.until("summary", |summary| summary["present"] == 4);
        incident
    }

    pub fn path(&self, relative: &str) -> PathBuf {
        self.home.path().join(relative)
    }

    pub fn folder(&self, name: &str) -> NodeFolder {
        NodeFolder::in_incident(&self.path("incident"), name)
    }

    pub fn pid(&self, name: &str) -> Pid {
        Pid::from_child(&self.running[name])
    }

    /// Arguments are split at spaces.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_echelon"));
        command.args(line.split(' ')).current_dir(self.home.path()).env_clear();
        command
    }

    /// A unit that starts again does so where its neighbours know to dial it.
    pub fn start(&mut self, name: &str) {
        let known = self.bound.get(name).filter(|_| is_unit(name));
        let api = unused_address();
        let listen = known.map_or(api, |bound| bound.listen);
        let mut command = self.command(&format!("node incident/nodes/{name} --listen {listen} --api {api}"));
        for (unit, bound) in self.bound.iter().filter(|(unit, _)| is_unit(unit)) {
            command.arg(format!("--peer={unit}={}", bound.listen));
        }
        self.start_with(name, command);
    }

    pub fn start_with(&mut self, name: &str, mut command: Command) {
        let folder = self.folder(name);
        let child = self.running.entry(name.into()).insert_entry(command.arg("--log=warn").spawn().unwrap()).into_mut();
        let bound = eventually(|| {
            assert_eq!(child.try_wait().unwrap(), None, "{name} ended");
            folder.bound().filter(|bound| bound.pid == child.id())
        });
        self.bound.insert(name.into(), bound);
    }

    pub fn stop(&mut self, name: &str, signal: Signal) -> ExitStatus {
        kill_process(self.pid(name), signal).unwrap();
        self.running.remove(name).unwrap().wait().unwrap()
    }

    /// Starts a verb that does not end, and gives its lines.
    pub fn follow(&mut self, line: &str) -> impl Iterator<Item = String> + use<> {
        let mut child = self.command(line).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        self.running.insert(line.into(), child);
        lines
    }

    pub fn run(&self, line: &str) -> Ran {
        let output = self.command(line).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Ran { code: output.status.code(), out: text(output.stdout), err: text(output.stderr) }
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        let ran = self.run(line);
        assert_eq!(ran.code, Some(0), "{line}: {}{}", ran.out, ran.err);
        ran.out
    }

    #[track_caller]
    pub fn refused(&self, line: &str, cause: &str) {
        let ran = self.run(line);
        assert!(matches!(ran.code, Some(1 | 2)) && ran.err.contains(cause), "{line}: {:?} {}", ran.code, ran.err);
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.ok(&format!("{line} --json"))).unwrap()
    }

    #[track_caller]
    pub fn until(&self, line: &str, holds: impl Fn(&Value) -> bool) -> Value {
        eventually(|| serde_json::from_str(&self.run(&format!("{line} --json")).out).ok().filter(&holds))
    }

    /// Calls a node with an HTTP client that is not the project's own.
    pub fn http(
        &self,
        name: &str,
        line: &str,
        headers: &[(&str, &str)],
        body: &str,
    ) -> ureq::http::Response<ureq::Body> {
        let (method, path) = line.split_once(' ').unwrap();
        let mut request =
            ureq::http::Request::builder().method(method).uri(format!("http://{}{path}", self.bound[name].api));
        let bearer = format!("Bearer {}", self.folder(name).token().unwrap());
        for (header, value) in [("authorization", bearer.as_str())].iter().chain(headers) {
            request
                .headers_mut()
                .unwrap()
                .insert(ureq::http::HeaderName::try_from(*header).unwrap(), value.parse().unwrap());
        }
        let config = ureq::config::Config::builder().http_status_as_error(false).proxy(None);
        let agent = config.timeout_global(Some(Duration::from_secs(120))).build().new_agent();
        agent.run(request.body(body).unwrap()).unwrap()
    }
}

impl Drop for Incident {
    fn drop(&mut self) {
        for child in self.running.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
