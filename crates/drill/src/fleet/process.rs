//! One running process of a node.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid, waitpid};
use nix::unistd::Pid;
use rlimit::Resource;
use tokio::task::spawn_blocking;

use super::clock;
use super::launch::launch;
use super::spawner::SpawnHandle;

/// Dropping it kills and reaps the process. Nothing else reaps it, so until then its id can't pass to another.
pub(super) struct Process(Pid);

impl Process {
    /// Also returns the process's output, which ends when it does. A file wouldn't do, as a full disk would stop that.
    pub async fn start(spawner: &SpawnHandle, command: Command, disk_full: bool) -> io::Result<(Self, UnixStream)> {
        let start = move || {
            let (ours, theirs) = UnixStream::pair()?;
            ours.set_nonblocking(true)?;
            Ok((Self(launch(&command, theirs.as_fd(), file_size_limits(disk_full)?)?), ours))
        };
        spawner.run(start).await
    }

    pub fn id(&self) -> u32 {
        self.0.as_raw() as u32
    }

    /// Returns once all of its threads have stopped, so that no write is under way.
    pub async fn pause(&self) -> io::Result<()> {
        self.signal_and_wait(Signal::SIGSTOP, WaitPidFlag::WSTOPPED).await.map(drop)
    }

    pub fn resume(&self) -> io::Result<()> {
        Ok(kill(self.0, Signal::SIGCONT)?)
    }

    pub fn set_disk_full(&self, full: bool) -> io::Result<()> {
        rlimit::prlimit(self.0.as_raw(), Resource::FSIZE, Some(file_size_limits(full)?), None)
    }

    /// Says how it ended, which may have been by itself and earlier.
    pub async fn kill(self) -> io::Result<String> {
        Ok(match self.signal_and_wait(Signal::SIGKILL, WaitPidFlag::WEXITED).await? {
            WaitStatus::Exited(_, code) => format!("exit status: {code}"),
            WaitStatus::Signaled(_, signal, _) => signal.to_string(),
            other => format!("{other:?}"),
        })
    }

    /// Its death ends the wait too.
    async fn signal_and_wait(&self, signal: Signal, until: WaitPidFlag) -> io::Result<WaitStatus> {
        let (pid, flags) = (self.0, until | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT);
        kill(pid, signal)?;
        Ok(spawn_blocking(move || waitid(Id::Pid(pid), flags)).await??)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Neither fails for a child that has not been reaped.
        let _ = kill(self.0, Signal::SIGKILL);
        let _ = waitpid(self.0, None);
        clock::tidy_after(self.id());
    }
}

/// Under a limit of zero, every write to a file fails, overwrites too. Only the soft limit can be raised again.
fn file_size_limits(disk_full: bool) -> io::Result<(u64, u64)> {
    let (soft, hard) = Resource::FSIZE.get()?;
    Ok((if disk_full { 0 } else { soft }, hard))
}
