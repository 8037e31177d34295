//! One running process of a node.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};

use nix::sys::signal::{SigHandler, Signal, kill, signal};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use rlimit::Resource;
use tokio::task::spawn_blocking;

use super::clock;
use super::spawner::SpawnHandle;

/// Dropping it kills and reaps the process. Until then its id can't pass to another.
pub(super) struct Process(Child);

impl Process {
    /// Also returns the process's output, which ends when it does. A file wouldn't do, as a full disk would stop that.
    pub async fn start(spawner: &SpawnHandle, mut command: Command, disk_full: bool) -> io::Result<(Self, UnixStream)> {
        let (soft, hard) = file_size_limits(disk_full)?;
        // SAFETY: the closure only makes system calls, which are safe between fork and exec.
        unsafe {
            command.pre_exec(move || {
                // A write over the limit then fails, rather than ending the process.
                signal(Signal::SIGXFSZ, SigHandler::SigIgn)?;
                Resource::FSIZE.set(soft, hard)
            });
        }
        // In a group of its own, the terminal's Ctrl-C doesn't reach it and look like a crash.
        command.process_group(0).stdin(Stdio::null());
        let spawn = |mut command: Command| {
            let (ours, theirs) = UnixStream::pair()?;
            ours.set_nonblocking(true)?;
            command.stdout(OwnedFd::from(theirs.try_clone()?)).stderr(OwnedFd::from(theirs));
            Ok((Self(command.spawn()?), ours))
        };
        spawner.spawn(command, spawn).await
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.id() as i32)
    }

    /// Returns once all of its threads have stopped, so that no write is under way.
    pub async fn pause(&self) -> io::Result<()> {
        let pid = self.pid();
        kill(pid, Signal::SIGSTOP)?;
        let stopped_or_dead = WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
        spawn_blocking(move || waitid(Id::Pid(pid), stopped_or_dead)).await??;
        Ok(())
    }

    pub fn resume(&self) -> io::Result<()> {
        Ok(kill(self.pid(), Signal::SIGCONT)?)
    }

    pub fn set_disk_full(&self, full: bool) -> io::Result<()> {
        rlimit::prlimit(self.pid().as_raw(), Resource::FSIZE, Some(file_size_limits(full)?), None)
    }

    /// If the process had ended already, the status is its own.
    pub async fn kill(mut self) -> io::Result<ExitStatus> {
        self.0.kill()?;
        spawn_blocking(move || self.0.wait()).await?
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both do nothing if it has been reaped.
        let _ = self.0.kill();
        let _ = self.0.wait();
        clock::tidy_after(self.id());
    }
}

/// Under a limit of zero, every write to a file fails, overwrites too. Only the soft limit can be raised again.
fn file_size_limits(disk_full: bool) -> io::Result<(u64, u64)> {
    let (soft, hard) = Resource::FSIZE.get()?;
    Ok((if disk_full { 0 } else { soft }, hard))
}
