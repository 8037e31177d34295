//! Starts a program as `posix_spawn` does, with the few extra steps that it has no room for.
//!
//! `Command::pre_exec` would do them after a `fork`, which write-protects all of this process's memory each time and
//! so stalls the emulator and the clients. Here the child borrows that memory until its `exec`, and nothing is copied.

use std::collections::BTreeMap;
use std::ffi::{CString, OsStr, OsString, c_char};
use std::fs::File;
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use nix::errno::Errno;
use nix::libc;
use nix::sched::{CloneFlags, clone};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{SigHandler, Signal, signal};
use nix::sys::wait::waitpid;
use nix::unistd::{Pid, dup2_stderr, dup2_stdin, dup2_stdout, getpid, getppid, setpgid};
use rlimit::Resource;

const CHILD_STACK_BYTES: usize = 64 << 10;

/// Uses the command's program, arguments and environment. The process is killed when the calling thread ends.
pub(super) fn launch(command: &Command, output: BorrowedFd<'_>, file_size_limits: (u64, u64)) -> io::Result<Pid> {
    let args = c_strings(std::iter::once(command.get_program()).chain(command.get_args()))?;
    let environment = c_strings(environment(command))?;
    let (argv, envp, input, parent) = (pointers(&args), pointers(&environment), File::open("/dev/null")?, getpid());

    let exec = || -> io::Result<()> {
        set_pdeathsig(Signal::SIGKILL)?;
        // If the parent died just before that, no signal will come.
        if getppid() != parent {
            return Err(Errno::ESRCH.into());
        }
        // In a group of its own, the terminal's Ctrl-C doesn't reach it and look like a crash.
        setpgid(Pid::from_raw(0), Pid::from_raw(0))?;
        dup2_stdin(&input).and(dup2_stdout(output)).and(dup2_stderr(output))?;
        Resource::FSIZE.set(file_size_limits.0, file_size_limits.1)?;
        // A write over that limit then fails, rather than ending the process.
        // SAFETY: ignoring a signal runs no code, and the child has its own table of handlers.
        unsafe { signal(Signal::SIGXFSZ, SigHandler::SigIgn) }?;
        // SAFETY: both lists end in null, and point into strings that outlive the call.
        unsafe { libc::execvpe(argv[0], argv.as_ptr(), envp.as_ptr()) };
        Err(io::Error::last_os_error())
    };

    let mut outcome = Ok(());
    let child = Box::new(|| {
        outcome = exec();
        127
    });
    let (mut stack, flags) = (vec![0; CHILD_STACK_BYTES], CloneFlags::CLONE_VM | CloneFlags::CLONE_VFORK);
    // SAFETY: this thread is suspended until the child has called exec or ended, so what the child borrows stays valid
    // and is its alone. The child only makes system calls: it doesn't allocate, lock or panic.
    let pid = unsafe { clone(child, &mut stack, flags, Some(libc::SIGCHLD)) }?;
    if outcome.is_err() {
        waitpid(pid, None)?;
    }
    outcome.map(|()| pid)
}

/// This process's variables with the command's changes, as `NAME=VALUE`.
fn environment(command: &Command) -> impl Iterator<Item = OsString> {
    let inherited = std::env::vars_os().map(|(name, value)| (name, Some(value)));
    let changed = command.get_envs().map(|(name, value)| (name.to_owned(), value.map(OsStr::to_owned)));
    let variables: BTreeMap<_, _> = inherited.chain(changed).collect();
    variables.into_iter().filter_map(|(name, value)| Some([name, value?].join(OsStr::new("="))))
}

fn c_strings(texts: impl Iterator<Item = impl AsRef<OsStr>>) -> io::Result<Vec<CString>> {
    texts.map(|text| Ok(CString::new(text.as_ref().as_bytes())?)).collect()
}

fn pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([std::ptr::null()]).collect()
}
