//! Commits batches on a thread of their own, or refuses them while there is no store to write.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;
use std::{io, thread};

use echelon_api::{Doubt, Reply};
use echelon_node::{DiskError, Write};
use echelon_store::{Store, StoreError};
use tokio::sync::mpsc;

use crate::boot::{Opened, Stopgap};

/// Long enough for the writes that one order causes to be over, and shorter than the gap between a device's events.
const LULL: Duration = Duration::from_millis(400);
/// How soon an idle store acts on damage that a read has met.
const LOOK_PERIOD: Duration = Duration::from_secs(2);

/// What was found wrong with the store when it was opened.
#[derive(Clone, Copy, Default)]
pub struct Losses {
    pub salvages: u64,
    pub commits: u64,
}

/// Where a node's batches go.
pub enum Storage {
    Open(Writer),
    Awaited(Stopgap),
}

pub enum News {
    Committed(Result<(), StoreError>),
    Opened(Box<Opened>),
}

impl Storage {
    /// Gives the cause if it refuses the batch at once.
    pub fn submit(&self, batch: Vec<Write>) -> Result<(), DiskError> {
        match self {
            Self::Open(writer) => {
                writer.batches.send(batch).expect("the store's thread is running");
                Ok(())
            }
            Self::Awaited(stopgap) => Err(DiskError(stopgap.cause.clone())),
        }
    }

    pub fn is_unchecked(&self) -> bool {
        let (Self::Open(Writer { has_passed, .. }) | Self::Awaited(Stopgap { has_passed, .. })) = self;
        !has_passed.load(Ordering::Relaxed)
    }

    /// Comparisons make up for a row of the picture that is missing, but nothing does for one of a log.
    pub fn doubt_if_unchecked(&self, reply: &mut Reply) {
        let doubts = match reply {
            Reply::Status(status) => &mut status.doubts,
            Reply::Events(page) => &mut page.doubts,
            Reply::Inbox(page) => &mut page.doubts,
            Reply::Messages(page) => &mut page.doubts,
            _ => return,
        };
        let text = "This node's store has yet to pass its check. If it is damaged, its events, inbox, messages and record may lack \
                    an entry, or have one twice. Readers are then sent back to the oldest.";
        doubts.extend(self.is_unchecked().then(|| Doubt::new("store_unchecked", text)));
    }

    pub async fn news(&mut self) -> News {
        match self {
            Self::Open(writer) => News::Committed(writer.committed().await),
            Self::Awaited(stopgap) => News::Opened(stopgap.opened().await.into()),
        }
    }
}

/// Dropping it finishes the batch that is out and closes the store.
pub struct Writer {
    // The order matters: the thread ends once this sender is gone.
    batches: std::sync::mpsc::Sender<Vec<Write>>,
    results: mpsc::UnboundedReceiver<Result<(), StoreError>>,
    _thread: JoinOnDrop,
    pub losses: Losses,
    has_passed: Arc<AtomicBool>,
}

impl Writer {
    /// Neither channel holds more than one item, as the node has one batch out at a time.
    pub fn start(mut store: Store, losses: Losses) -> io::Result<Self> {
        let (batches, incoming) = std::sync::mpsc::channel::<Vec<Write>>();
        let (outgoing, results) = mpsc::unbounded_channel();
        let has_passed = store.has_passed();
        let thread = thread::Builder::new().name("store".into()).spawn(move || {
            loop {
                // No one listens once the node is stopping.
                match incoming.recv_timeout(if store.is_untidy() { LULL } else { LOOK_PERIOD }) {
                    Ok(batch) => _ = outgoing.send(store.commit(&batch)),
                    Err(RecvTimeoutError::Disconnected) => return,
                    Err(RecvTimeoutError::Timeout) => match store.check_if_suspect() {
                        Err(damage @ StoreError::Damaged(_)) => {
                            let _ = outgoing.send(Err(damage));
                            return incoming.iter().for_each(drop);
                        }
                        Ok(_) if store.is_untidy() => store.tidy(),
                        _ => {}
                    },
                }
            }
        })?;
        Ok(Self { batches, results, _thread: JoinOnDrop(Some(thread)), losses, has_passed })
    }

    /// Damage may also be reported while no batch is out.
    pub async fn committed(&mut self) -> Result<(), StoreError> {
        self.results.recv().await.expect("the store's thread is running")
    }
}

struct JoinOnDrop(Option<thread::JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        // A panic there has been printed already.
        let _ = self.0.take().map(thread::JoinHandle::join);
    }
}
