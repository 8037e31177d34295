//! One TAK app's connection. Reading never waits for writing, so a handset that takes nothing can still call for help.

mod listen;
mod tell;

use std::io;
use std::pin::pin;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, timeout};

use crate::cot::write::{Contact, later};
use crate::server::Gateway;

const NOTES_MAX: usize = 32;
/// When one direction ends, the other has this long to finish what it holds.
const LINGER: Duration = Duration::from_secs(2);
const CLOCK_SLACK: SignedDuration = SignedDuration::from_secs(2);

/// Says something to one handset in chat.
#[derive(Clone)]
pub struct Notes(mpsc::Sender<String>);

impl Notes {
    pub fn say(&self, text: impl Into<String>) {
        // It has gone, or reads nothing.
        let _ = self.0.try_send(text.into());
    }
}

/// A handset judges what is stale by its own clock, and a radio may have booted in 1970. So times go by the handset's.
#[derive(Clone, Copy)]
struct Clock(Timestamp, Instant);

impl Clock {
    fn reading(time: Timestamp) -> Self {
        Self(time, Instant::now())
    }

    fn now(&self) -> Timestamp {
        later(self.0, self.1.elapsed())
    }

    /// Small differences are delays, and following them would make times go back and forth.
    fn follow(&mut self, time: Timestamp) {
        if self.now().duration_since(time).abs() > CLOCK_SLACK {
            *self = Self::reading(time);
        }
    }
}

/// What the two directions share.
struct Handset {
    /// Unknown until it has sent something of its own.
    contact: watch::Sender<Option<Contact>>,
    clock: watch::Sender<Clock>,
    pinged: Notify,
    notes: Notes,
}

impl Handset {
    fn now(&self) -> Timestamp {
        self.clock.borrow().now()
    }

    fn uid(&self) -> Option<String> {
        self.contact.borrow().as_ref().map(|contact| contact.uid.clone())
    }
}

pub async fn converse(gateway: &Gateway, stream: impl AsyncRead + AsyncWrite) -> io::Result<()> {
    let (input, output) = tokio::io::split(stream);
    let (notes, unsaid) = mpsc::channel(NOTES_MAX);
    let clock = watch::Sender::new(Clock::reading(Timestamp::now()));
    let handset = Handset { contact: watch::Sender::new(None), clock, pinged: Notify::new(), notes: Notes(notes) };
    let mut listening = pin!(listen::listen(gateway, &handset, input));
    let mut telling = pin!(tell::tell(gateway, &handset, unsaid, output));
    let (result, _) = tokio::select! {
        result = &mut listening => (result, timeout(LINGER, telling).await),
        result = &mut telling => (result, timeout(LINGER, listening).await),
    };
    handset.uid().inspect(|uid| gateway.uplink.leave(uid));
    result
}
