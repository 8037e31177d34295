//! Calls to one process of a node.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use echelon_api::Request;
use echelon_daemon::{CallError, Client, Doubt};
use echelon_scenario::{Outcome, POLL_WAIT_S};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::sleep;

/// A process that runs this long without answering a call has hung.
const ANSWER_WAIT: Duration = Duration::from_secs(POLL_WAIT_S as u64 + 30);
/// Long enough for a process that has died to be noticed.
const DEATH_NOTICE_WAIT: Duration = Duration::from_secs(2);

pub(super) struct Caller {
    client: Client,
    /// Its sender goes when the process does.
    paused: watch::Receiver<bool>,
    /// Further events wait their turn here, so that a burst or a pause can't use up the file descriptors.
    emits: Semaphore,
    has_answered: AtomicBool,
    hang_up: Notify,
}

/// A process that had answered could not be connected to. The call's outcome is `NotSent`.
pub(super) struct Unreachable(pub String);

impl Caller {
    pub fn new(client: Client, paused: watch::Receiver<bool>, emits_at_once: usize) -> Self {
        Self {
            client,
            paused,
            emits: Semaphore::new(emits_at_once),
            has_answered: AtomicBool::new(false),
            hang_up: Notify::new(),
        }
    }

    /// Ends the calls that are out, with no answer.
    pub fn hang_up(&self) {
        self.hang_up.notify_waiters();
    }

    pub async fn call(&self, request: Request) -> Result<Outcome, Unreachable> {
        let _turn = if matches!(request, Request::Emit { .. }) { self.emits.acquire().await.ok() } else { None };
        if !self.is_alive() {
            return Ok(Outcome::NotSent);
        }
        let was_listening = self.has_answered.load(Ordering::Relaxed);
        let result = tokio::select! {
            result = self.client.call(request) => result,
            () = self.hang_up.notified() => return Ok(Outcome::Unknown),
            () = self.hung() => return Ok(Outcome::Unknown),
        };
        let answer = match result {
            Ok(reply) => Outcome::Reply(reply),
            Err(CallError::Refused(error) | CallError::OutcomeUnknown(Doubt::Unconfirmed(error))) => {
                Outcome::Refused(error)
            }
            Err(CallError::OutcomeUnknown(_)) => return Ok(Outcome::Unknown),
            Err(CallError::Unreachable(cause)) if was_listening => return Err(Unreachable(cause)),
            Err(CallError::Unreachable(_)) => return Ok(Outcome::NotSent),
        };
        self.has_answered.store(true, Ordering::Relaxed);
        Ok(answer)
    }

    /// Whether the process is still there, and not paused, a moment from now.
    pub async fn runs_on(&self) -> bool {
        sleep(DEATH_NOTICE_WAIT).await;
        self.is_alive() && !*self.paused.borrow()
    }

    fn is_alive(&self) -> bool {
        self.paused.has_changed().is_ok()
    }

    /// A pause starts the wait again.
    async fn hung(&self) {
        let mut paused = self.paused.clone();
        loop {
            let running = !*paused.borrow_and_update();
            tokio::select! {
                Ok(()) = paused.changed() => {}
                () = sleep(ANSWER_WAIT), if running => return,
                else => return sleep(ANSWER_WAIT).await,
            }
        }
    }
}
