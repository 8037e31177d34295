//! Stands in for a store that can't be opened for writing, as on a card that is read-only, full, missing or unreadable.
//!
//! The node starts on the store's rows if those can be read, and otherwise as on an empty disk. Every batch is refused, so it
//! relays as any node with a failing disk does, and confirms nothing. Meanwhile a thread tries a whole start again and again.
//! Once one works, the node carries on with that store if it has the rows that the node began with. If not, that start takes over.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::{Duration, Instant};

use echelon_node::{Disk, DiskError, Node, Visit};
use echelon_store::{Contents, Reader, Store, StoreError};
use tokio::sync::oneshot;
use tracing::warn;

use super::{Boot, BootError, CHECK_PATIENCE};
use crate::writer::{Losses, Storage, Writer};

const PAUSE_MIN: Duration = Duration::from_secs(1);
/// A try may copy the whole store, so the pause after it is this many times as long as it took, up to `PAUSE_MAX`.
const PAUSE_PER_TRY: u32 = 10;
const PAUSE_MAX: Duration = Duration::from_secs(30);

type Started = Result<(Node, Store, Losses), BootError>;

pub struct Stopgap {
    /// Why the store can't be written.
    pub cause: String,
    /// Whether the rows that the node runs on have passed their check. If they fail it, they are all that it has until a salvage.
    pub has_passed: Arc<AtomicBool>,
    opened: oneshot::Receiver<Opened>,
}

/// The store, once the disk allows.
pub struct Opened {
    pub writer: Writer,
    pub reader: Reader,
    /// It takes the running node's place, as the store has other rows than that one began with.
    pub successor: Option<Node>,
}

/// What the node has read of a store that it can't write.
struct Read {
    contents: Contents,
    has_passed: Arc<AtomicBool>,
}

pub struct NoRows;

impl Disk for NoRows {
    fn scan(&self, _: &[u8], _: &[u8], _: Visit<'_>) -> Result<(), DiskError> {
        Ok(())
    }
}

impl Stopgap {
    pub async fn opened(&mut self) -> Opened {
        (&mut self.opened).await.expect("the thread tries for as long as anyone waits")
    }
}

impl Boot {
    pub(super) fn start_with_stopgap(&self, cause: &BootError) -> Result<(Node, Storage), BootError> {
        let (node, read) = match self.open_to_read() {
            Ok((node, read)) => (node, Some(read)),
            Err(error) if error.is_refusal() => return Err(error),
            Err(error) => {
                warn!(%error, "the store can't be used; the node runs as on an empty disk until it can");
                (self.node_on(NoRows)?, None)
            }
        };
        self.stand_in(node, read, cause, None)
    }

    /// For a start that has yet to end. Any other read of that disk might hang too.
    pub(super) fn start_ahead_of(&self, start: Receiver<Started>) -> Result<(Node, Storage), BootError> {
        let cause = StoreError::Disk("it is taking long to open".into()).into();
        self.stand_in(self.node_on(NoRows)?, None, &cause, Some(start))
    }

    fn stand_in(
        &self,
        mut node: Node,
        read: Option<Read>,
        cause: &BootError,
        under_way: Option<Receiver<Started>>,
    ) -> Result<(Node, Storage), BootError> {
        warn!(error = %cause, "the store can't be written; the node relays, and saves nothing until it can");
        node.expect_refusals();
        if read.is_none() {
            node.note_unread_store(cause.to_string());
        }
        let Read { contents, has_passed } =
            read.unwrap_or(Read { contents: Contents::default(), has_passed: Arc::new(true.into()) });
        let (boot, (sender, opened)) = (self.clone(), oneshot::channel());
        let retry = move || boot.open_when_able(contents, under_way, sender);
        thread::Builder::new().name("reopen".into()).spawn(retry).map_err(StoreError::from)?;
        Ok((node, Storage::Awaited(Stopgap { cause: cause.to_string(), has_passed, opened })))
    }

    fn open_to_read(&self) -> Result<(Node, Read), BootError> {
        let reader = Reader::open_alone(&self.data, self.load(), CHECK_PATIENCE, &|rows| self.mend(rows))?;
        self.convert(&reader, |_| Err(StoreError::Disk("its values can't be converted to the new catalogue".into())))?;
        let read = Read { contents: reader.first_contents(), has_passed: reader.has_passed() };
        Ok((self.node_on(reader)?, read))
    }

    fn open_when_able(
        &self,
        began_with: Contents,
        mut under_way: Option<Receiver<Started>>,
        sender: oneshot::Sender<Opened>,
    ) {
        let mut pause = PAUSE_MIN;
        loop {
            thread::sleep(pause);
            if sender.is_closed() {
                return;
            }
            let since = Instant::now();
            let started = under_way.take().and_then(|start| start.recv().ok());
            let started = started.unwrap_or_else(|| self.recover(self.open_patiently(Some(CHECK_PATIENCE))));
            if let Ok(opened) = self.take_over(started, began_with) {
                // No one listens once the node is stopping.
                let _ = sender.send(opened);
                return;
            }
            pause = (PAUSE_PER_TRY * since.elapsed()).clamp(PAUSE_MIN, PAUSE_MAX);
        }
    }

    fn take_over(&self, started: Started, began_with: Contents) -> Result<Opened, BootError> {
        let (node, store, losses) = started?;
        let (reader, successor) = (store.reader(self.load())?, (store.contents() != began_with).then_some(node));
        Ok(Opened { writer: Writer::start(store, losses).map_err(StoreError::from)?, reader, successor })
    }
}
