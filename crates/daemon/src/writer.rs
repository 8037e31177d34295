//! Commits batches on a thread of their own.

use std::time::Duration;
use std::{io, thread};

use echelon_node::Write;
use echelon_store::{Store, StoreError};
use tokio::sync::mpsc;

/// Long enough for the writes that one order causes to be over, and shorter than the gap between a device's events.
const LULL: Duration = Duration::from_millis(400);

/// What was found wrong with the store when it was opened.
#[derive(Clone, Copy, Default)]
pub struct Losses {
    pub salvages: u64,
    pub commits: u64,
}

/// Dropping it finishes the batch that is out and closes the store.
pub struct Writer {
    // The order matters: the thread ends once this sender is gone.
    batches: std::sync::mpsc::Sender<Vec<Write>>,
    results: mpsc::UnboundedReceiver<Result<(), StoreError>>,
    _thread: JoinOnDrop,
    pub losses: Losses,
}

impl Writer {
    /// Neither channel holds more than one item, as the node has one batch out at a time.
    pub fn start(mut store: Store, losses: Losses) -> io::Result<Self> {
        let (batches, incoming) = std::sync::mpsc::channel::<Vec<Write>>();
        let (outgoing, results) = mpsc::unbounded_channel();
        let thread = thread::Builder::new().name("store".into()).spawn(move || {
            let mut next = incoming.recv().ok();
            while let Some(batch) = next.take() {
                // No one listens once the node is stopping.
                let _ = outgoing.send(store.commit(&batch));
                drop(batch);
                if store.is_untidy() {
                    next = incoming.recv_timeout(LULL).inspect_err(|_| store.tidy()).ok();
                }
                next = next.or_else(|| incoming.recv().ok());
            }
        })?;
        Ok(Self { batches, results, _thread: JoinOnDrop(Some(thread)), losses })
    }

    pub fn submit(&self, batch: Vec<Write>) {
        self.batches.send(batch).expect("the store's thread is running");
    }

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
