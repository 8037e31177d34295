//! Runs the alarm's program over and over, on a thread of its own, as even starting one can hang.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use echelon_api::Doubt;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};
use tracing::{info, warn};

use super::AlarmCommand;
use super::causes::Cause;

/// From the end of one run to the start of the next.
const PAUSE: Duration = Duration::from_secs(1);
/// A run that takes longer has hung, and a buzzer that it has yet to sound would stay mute.
const RUN_MAX: Duration = Duration::from_secs(10);
/// How long a program has to switch its buzzer off, once it is asked to end.
const GRACE: Duration = Duration::from_secs(1);
const POLL_GAP: Duration = Duration::from_millis(50);
/// How often a program that is not needed is looked for, so that its lack shows before the shift.
const CHECK_EVERY: Duration = Duration::from_secs(5);

/// What is wrong with the alarm, if anything.
#[derive(Clone, Default)]
pub struct Fault(Arc<Mutex<Option<String>>>);

impl Fault {
    fn held(&self) -> MutexGuard<'_, Option<String>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    fn set(&self, fault: Option<String>) {
        let before = std::mem::replace(&mut *self.held(), fault.clone());
        match fault {
            _ if fault == before => {}
            Some(cause) => warn!(cause, "the alarm fails"),
            None => info!("the alarm works again"),
        }
    }

    pub fn doubt(&self) -> Option<Doubt> {
        let text =
            |cause| format!("This radio's alarm may not sound, as {cause}. Keep its page open, with the sound on.");
        self.held().as_ref().map(|cause| Doubt::new(Doubt::ALARM_FAILING, text(cause)))
    }
}

enum Wish {
    SoundFor(Vec<Cause>),
    End,
}

#[derive(Clone)]
pub struct Remote(Sender<Wish>);

impl Remote {
    /// With no cause, the alarm stops.
    pub fn sound_for(&self, causes: Vec<Cause>) {
        // The thread has ended only if the node is stopping.
        _ = self.0.send(Wish::SoundFor(causes));
    }
}

/// Dropping it ends the program, so that no buzzer is left on.
pub struct Runner {
    pub remote: Remote,
    ended: Receiver<()>,
}

impl Runner {
    pub fn start(command: AlarmCommand, node_folder: PathBuf, fault: Fault) -> io::Result<Self> {
        let ((remote, wishes), (ending, ended)) = (mpsc::channel(), mpsc::channel());
        let runs =
            Runs { command, node_folder, fault, wishes, causes: Vec::new(), groups: Vec::new(), is_ending: false };
        thread::Builder::new().name("alarm".into()).spawn(move || {
            runs.go();
            drop::<Sender<()>>(ending);
        })?;
        Ok(Self { remote: Remote(remote), ended })
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        _ = self.remote.0.send(Wish::End);
        _ = self.ended.recv_timeout(2 * GRACE);
    }
}

struct Runs {
    command: AlarmCommand,
    node_folder: PathBuf,
    fault: Fault,
    wishes: Receiver<Wish>,
    causes: Vec<Cause>,
    /// The runs whose children may be left.
    groups: Vec<Group>,
    is_ending: bool,
}

impl Runs {
    fn go(mut self) {
        // Only a run that succeeds ends the fault of one that failed.
        let (mut failure, mut last_kind) = (None, "");
        while !self.is_ending {
            let program = &self.command.program;
            let lack = which::which(program).err().map(|_| format!("there is no program {}", program.display()));
            let is_lacking = lack.is_some();
            self.fault.set(lack.or(failure.clone()));
            // An evacuation and a mayday take turns.
            let next = self.causes.iter().find(|cause| cause.kind != last_kind).or(self.causes.first()).cloned();
            let Some(cause) = next else {
                last_kind = "";
                self.wait(if self.groups.is_empty() { CHECK_EVERY } else { GRACE }, |causes| !causes.is_empty());
                continue;
            };
            last_kind = cause.kind;
            if let Some(outcome) = (!is_lacking).then(|| self.run(&cause)).flatten() {
                failure = outcome.err();
                self.fault.set(failure.clone());
            }
            self.wait(PAUSE, |_| false);
        }
        while !self.groups.is_empty() {
            self.end_groups();
            thread::sleep(POLL_GAP);
        }
    }

    /// Takes in wishes for this long, or until the causes are as awaited.
    fn wait(&mut self, time: Duration, is_awaited: impl Fn(&[Cause]) -> bool) {
        self.end_groups();
        let end = Instant::now() + time;
        while !self.is_ending && !is_awaited(&self.causes) {
            match self.wishes.recv_timeout(end.saturating_duration_since(Instant::now())) {
                Ok(Wish::SoundFor(causes)) => self.causes = causes,
                Ok(Wish::End) | Err(RecvTimeoutError::Disconnected) => self.is_ending = true,
                Err(RecvTimeoutError::Timeout) => return,
            }
        }
    }

    /// It is left to finish even if it is no longer needed, as only it can switch its buzzer off. It has no outcome if the node stops.
    fn run(&mut self, cause: &Cause) -> Option<Result<(), String>> {
        let name = self.command.program.display().to_string();
        let group = match self.spawn(cause) {
            Ok(leader) => Group { leader, began: Instant::now(), asked_at: None },
            Err(error) => return Some(Err(format!("{name} can't be started: {error}"))),
        };
        let outcome = loop {
            match group.leaders_end() {
                Some(end) => break Some(end.map_err(|how| format!("{name} failed ({how})"))),
                None if self.is_ending => break None,
                None if group.began.elapsed() >= RUN_MAX => {
                    break Some(Err(format!("{name} did not end within {} s", RUN_MAX.as_secs())));
                }
                None => self.wait(POLL_GAP, |_| false),
            }
        };
        self.groups.push(group);
        outcome
    }

    fn end_groups(&mut self) {
        self.groups.retain_mut(|group| !group.wind_up(self.is_ending));
    }

    fn spawn(&self, Cause { kind, id, from, text }: &Cause) -> io::Result<Child> {
        let facts = [("", *kind), ("_ID", id), ("_FROM", from), ("_TEXT", text)];
        // An order's words may have a NUL, which an environment can't.
        let facts = facts.map(|(name, value)| (format!("ECHELON_ALARM{name}"), value.replace('\0', " ")));
        let mut command = Command::new(&self.command.program);
        command.args(&self.command.arguments).envs(facts).env("ECHELON_NODE", &self.node_folder);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0).spawn()
    }
}

/// One run's program, and all that it has started, which may sound on after it has ended.
struct Group {
    /// It is reaped last, so that no other group can have its id.
    leader: Child,
    began: Instant,
    /// When they were asked to end.
    asked_at: Option<Instant>,
}

impl Group {
    /// `None` while it runs.
    fn leaders_end(&self) -> Option<Result<(), String>> {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let end = waitid(WaitId::Pid(Pid::from_child(&self.leader)), options).ok()??;
        Some(match end.exit_status() {
            Some(0) => Ok(()),
            Some(code) => Err(format!("exit status: {code}")),
            None => Err(format!("signal: {}", end.terminating_signal().unwrap_or_default())),
        })
    }

    /// Sends the signal that is due, and returns whether they have all ended.
    fn wind_up(&mut self, is_cut_short: bool) -> bool {
        let group = Pid::from_child(&self.leader);
        if self.asked_at.is_none() && (is_cut_short || self.began.elapsed() >= RUN_MAX) {
            _ = kill_process_group(group, Signal::TERM);
            self.asked_at = Some(Instant::now());
        }
        let is_over = self.asked_at.is_some_and(|at| at.elapsed() >= GRACE);
        if is_over {
            _ = kill_process_group(group, Signal::KILL);
            _ = self.leader.wait();
        }
        is_over
    }
}
