//! Runs an `echelon` that starts nodes of its own, and finds those nodes.

use std::fs::{self, File};
use std::process::{Child, ExitStatus};

use rustix::process::{Pid, Signal, kill_process};

use crate::common::{Incident, eventually};

/// The state letter of each live process that works in the test's folder, as nodes do by inheritance.
pub fn processes(home: &Incident) -> Vec<char> {
    let dir = home.path(".").canonicalize().unwrap();
    let processes = fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().path());
    let ours = processes.filter(|process| fs::read_link(process.join("cwd")).is_ok_and(|cwd| cwd == dir));
    ours.filter_map(|process| fs::read_to_string(process.join("stat")).ok()?.rsplit_once(") ")?.1.chars().next())
        .collect()
}

/// An `echelon` in the background. Dropping it kills it.
pub struct Background {
    child: Child,
    output: tempfile::NamedTempFile,
}

impl Background {
    pub fn start(home: &Incident, line: &str) -> Self {
        let output = tempfile::NamedTempFile::new().unwrap();
        let sink = || File::options().append(true).open(output.path()).unwrap();
        Self { child: home.command(line).stdout(sink()).stderr(sink()).spawn().unwrap(), output }
    }

    /// Standard output and standard error so far.
    pub fn output(&self) -> String {
        fs::read_to_string(self.output.path()).unwrap()
    }

    /// Waits, and fails at once if the process ends first.
    pub fn until(&mut self, what: &str, mut holds: impl FnMut(&Self) -> bool) {
        eventually(|| {
            assert_eq!(self.child.try_wait().unwrap(), None, "it ended before {what}:\n{}", self.output());
            holds(self).then_some(())
        });
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        self.wait()
    }

    pub fn wait(&mut self) -> ExitStatus {
        eventually(|| self.child.try_wait().unwrap())
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
