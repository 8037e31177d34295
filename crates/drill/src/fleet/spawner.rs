//! The thread that starts every process.
//!
//! The kernel kills a child when the *thread* that started it ends, however that comes about. So one thread starts
//! them all and lives as long as they should, and ending it is how they are stopped.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// Dropping it kills every process that it started, paused ones too.
pub(super) struct Spawner {
    handle: SpawnHandle,
    stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Clone)]
pub(super) struct SpawnHandle(mpsc::Sender<Job>);

impl Spawner {
    /// Its processes are `nicer` by this much than the rest of the drill, as they inherit from its thread.
    pub fn start(nicer: i32) -> io::Result<Self> {
        let (sender, jobs) = mpsc::channel::<Job>();
        let stopping = Arc::new(AtomicBool::new(false));
        let stop = stopping.clone();
        let work = move || {
            rustix::process::nice(nicer).expect("a thread may always lower its own priority");
            jobs.iter().take_while(|_| !stop.load(Ordering::Relaxed)).for_each(|job| job());
        };
        let thread = thread::Builder::new().name("spawner".to_owned()).spawn(work)?;
        Ok(Self { handle: SpawnHandle(sender), stopping, thread: Some(thread) })
    }

    pub fn handle(&self) -> SpawnHandle {
        self.handle.clone()
    }
}

impl Drop for Spawner {
    fn drop(&mut self) {
        self.stopping.store(true, Ordering::Relaxed);
        // The empty job wakes the thread. Either call fails only if it has ended already.
        let _ = self.handle.0.send(Box::new(|| ()));
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl SpawnHandle {
    /// Does the job on the spawner's thread.
    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
        let (sender, result) = oneshot::channel();
        // If the thread has ended, the job is dropped, and `result` says so.
        let _ = self.0.send(Box::new(|| drop(sender.send(job()))));
        result.await.map_err(|_| io::Error::other("the run is ending"))?
    }
}
