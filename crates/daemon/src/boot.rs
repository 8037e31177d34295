//! Starts a node on its store, and salvages the store if it is damaged. If the disk allows neither, the node starts all the same.

mod stopgap;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use echelon_incident::{Credentials, Incident};
use echelon_node::{Conversion, Disk, Node, StartError, Write};
use echelon_store::{Keep, Load, Salvage, Store, StoreError};
use tracing::warn;

use crate::clock;
use crate::folder::{At, FolderError, make_data_folder, random_bytes};
use crate::writer::{Losses, Storage, Writer};
pub use stopgap::{NoRows, Opened, Stopgap};

/// A read that fails looks like damage, so a start is tried this often.
const TRIES: u32 = 3;
const PAUSE: Duration = Duration::from_millis(200);
/// A salvage loses what it can't read, so a disk that fails its reads gets this long to recover first.
const DISK_PATIENCE: Duration = Duration::from_secs(20);
/// A read may never return, so after this long the node relays without its store.
const START_PATIENCE: Duration = Duration::from_secs(30);
/// The node starts after this long, even if the check of every row has yet to end.
const CHECK_PATIENCE: Duration = Duration::from_secs(5);

/// What it takes to start the node, which happens again if its store is found damaged.
#[derive(Clone)]
pub struct Boot {
    pub incident: Arc<Incident>,
    pub credentials: Credentials,
    pub data: PathBuf,
}

#[derive(Debug, thiserror::Error)]
enum BootError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Node(#[from] StartError),
}

impl BootError {
    /// Whether the data is sound but not for this node, which only a person can put right.
    fn is_refusal(&self) -> bool {
        matches!(self, Self::Store(StoreError::Format { .. }) | Self::Node(StartError::Refused(_)))
    }
}

impl Boot {
    pub fn start(&self) -> Result<(Node, Storage), FolderError> {
        self.start_within(Some(CHECK_PATIENCE))
    }

    fn start_within(&self, patience: Option<Duration>) -> Result<(Node, Storage), FolderError> {
        let (boot, (sender, outcome)) = (self.clone(), mpsc::sync_channel(1));
        // No one listens once the node is stopping.
        let open = move || _ = sender.send(boot.recover(boot.open_patiently(patience)));
        std::thread::Builder::new().name("open".into()).spawn(open).at(&self.data)?;
        let opened = match outcome.recv_timeout(START_PATIENCE) {
            Err(RecvTimeoutError::Timeout) => return self.start_ahead_of(outcome).at(&self.data),
            opened => opened.expect("the store was opened without a panic"),
        };
        match opened {
            Ok((node, store, losses)) => Ok((node, Storage::Open(Writer::start(store, losses).at(&self.data)?))),
            Err(error) if error.is_refusal() => Err(error).at(&self.data),
            Err(cause) => self.start_with_stopgap(&cause).at(&self.data),
        }
    }

    /// Salvages the store if it was found damaged, and tells of whatever it has lost.
    fn recover(&self, opened: Result<(Node, Store), BootError>) -> Result<(Node, Store, Losses), BootError> {
        let (node, store) = match opened {
            Err(BootError::Store(StoreError::Damaged(damage)) | BootError::Node(StartError::Damaged(damage))) => {
                self.salvage(&damage).and_then(|()| self.open(Some(CHECK_PATIENCE)))?
            }
            opened => opened?,
        };
        let (salvages, commits) = (store.was_salvaged().into(), store.commits_lost());
        if commits > 0 {
            warn!(
                commits,
                "the store lacks its last commits, after damage or a restore; neighbours will refill what they have"
            );
        }
        if store.is_being_salvaged() {
            warn!("there is no room to copy all of the damaged store, so the node reads the rest from data/draining");
        }
        Ok((node, store, Losses { salvages, commits }))
    }

    /// For a store that failed its checks while the node ran.
    pub fn start_again(&self, damage: &str) -> Result<(Node, Storage), FolderError> {
        warn!(damage, "the store seems damaged; starting again to check it");
        self.start_within(None)
    }

    fn load(&self) -> Load {
        if self.incident.tree.is_device(self.credentials.node) { Load::Device } else { Load::Unit }
    }

    fn open_patiently(&self, patience: Option<Duration>) -> Result<(Node, Store), BootError> {
        let (since, mut failures) = (Instant::now(), 0);
        loop {
            let opened = self.open(patience);
            if matches!(opened, Ok(_) | Err(BootError::Store(StoreError::ReadOnly))) {
                return opened;
            }
            let may_recover = since.elapsed() < DISK_PATIENCE && Store::has_unreadable_part(&self.data);
            failures = if may_recover { 0 } else { failures + 1 };
            if failures == TRIES {
                return opened;
            }
            std::thread::sleep(PAUSE);
        }
    }

    /// A hosted unit may be added when the disk is already full, so it has had no chance of a reserve of its own.
    fn open(&self, patience: Option<Duration>) -> Result<(Node, Store), BootError> {
        // Two that are made at once would split one share, and one could be left with no reserve.
        static MAKING: Mutex<()> = Mutex::new(());
        let _turn = (!self.data.exists() && self.hosts_data().is_some()).then(|| MAKING.lock());
        let gets_room = || self.hosts_data().is_some_and(|data| Store::share_reserve(data, self.load()));
        match self.try_open(patience) {
            Err(BootError::Store(StoreError::Full)) if gets_room() => self.try_open(patience),
            opened => opened,
        }
    }

    fn try_open(&self, patience: Option<Duration>) -> Result<(Node, Store), BootError> {
        make_data_folder(&self.data).map_err(StoreError::from)?;
        let (mut store, reader) = Store::open_within(&self.data, self.load(), patience, &|rows| self.mend(rows))?;
        self.convert(&reader, |batch| store.commit(batch))?;
        let mut node = self.node_on(reader)?;
        // The first batch after a salvage is vital, and would otherwise spend the reserve on the record's index.
        if store.was_salvaged() && store.is_full() {
            node.expect_refusals();
        }
        Ok((node, store))
    }

    /// Carries values over to a catalogue that has been mended.
    fn convert(
        &self,
        disk: &dyn Disk,
        commit: impl FnOnce(&[Write]) -> Result<(), StoreError>,
    ) -> Result<(), BootError> {
        let conversion = echelon_node::convert_catalogue(&self.incident, &self.credentials, disk);
        let Conversion { writes, set_aside } = conversion.map_err(StartError::from)?;
        if !writes.is_empty() {
            commit(&writes)?;
            warn!(
                set_aside = set_aside.names().join(", "),
                "the catalogue has changed; saved values have been converted by name"
            );
        }
        Ok(())
    }

    fn node_on(&self, disk: impl Disk + Send + 'static) -> Result<Node, StartError> {
        Node::new(self.incident.clone(), self.credentials.clone(), Box::new(disk), random_bytes(), clock::now())
    }

    /// The damaged store is left as it is unless the node has been seen to start on its rows.
    fn salvage(&self, damage: &str) -> Result<(), BootError> {
        let rows = Salvage::read(&self.data, self.load())?;
        let lost = match self.mend(rows.clone())?.keeps() {
            Keep::Everything if rows.is_whole(&self.data)? => "nothing",
            Keep::Everything => "any row that the damage has touched",
            Keep::AllButTelemetry => "telemetry, and any row that the damage has touched",
            Keep::LastResort => "all but critical events and clearings; only the damaged store has the record",
        };
        warn!(damage, lost, "the store was damaged; neighbours will refill what they have");
        Ok(Salvage::begin(&self.data)?)
    }

    /// Leaves rows out only if the node can't start on them. It writes nothing.
    fn mend(&self, rows: Salvage) -> Result<Salvage, BootError> {
        let mut mended = self.mend_all(rows.clone());
        for keep in [Keep::AllButTelemetry, Keep::LastResort] {
            if let Err(BootError::Node(StartError::Damaged(error))) = &mended {
                if rows.has_failed_a_read() {
                    return Err(StoreError::Unreadable.into());
                }
                warn!(error, "the node can't start on all the rows of the damaged store");
                mended = self.mend_all(rows.narrowed(keep));
            }
        }
        mended
    }

    fn mend_all(&self, mut rows: Salvage) -> Result<Salvage, BootError> {
        self.convert(&rows.clone(), |batch| rows.apply(batch))?;
        rows.apply(&echelon_node::mend_salvaged(&self.incident, &self.credentials, &rows)?)?;
        self.node_on(rows.clone())?;
        Ok(rows)
    }
}
