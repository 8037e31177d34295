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
use echelon_store::{Keep, Load, Reader, Salvage, Store, StoreError};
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
    fn is_full(&self) -> bool {
        matches!(self, Self::Store(StoreError::Full))
    }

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
        let ((node, store), salvages) = match opened {
            Err(BootError::Store(StoreError::Damaged(damage)) | BootError::Node(StartError::Damaged(damage))) => {
                (self.salvage(&damage).and_then(|()| self.open(Some(CHECK_PATIENCE)))?, 1)
            }
            opened => (opened?, 0),
        };
        let commits = store.commits_lost();
        if commits > 0 {
            warn!(
                commits,
                "the store lacks its last commits, after damage or a restore; neighbours will refill what they have"
            );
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
        self.finish_move()?;
        let (mut store, reader) = Store::open_within(&self.data, self.load(), patience)?;
        self.convert(&reader, |batch| store.commit(batch))?;
        Ok((self.node_on(reader)?, store))
    }

    /// Carries values over to a catalogue that has been mended.
    fn convert(
        &self,
        reader: &Reader,
        commit: impl FnOnce(&[Write]) -> Result<(), StoreError>,
    ) -> Result<(), BootError> {
        let conversion = echelon_node::convert_catalogue(&self.incident, &self.credentials, reader);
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

    /// Rows are left out only if there is no room for them, or the node can't start on them. Any other failure leaves
    /// the store as it is, for a later start.
    fn salvage(&self, damage: &str) -> Result<(), BootError> {
        const TELEMETRY: &str = "telemetry, and any row that the damage has touched";
        let mut copied = self.copy(Keep::Everything).map(|salvage| {
            let lost = if salvage.is_whole() { "nothing" } else { "any row that the damage has touched" };
            (salvage, lost)
        });
        let lesser = [
            (Keep::AllButTelemetry, TELEMETRY),
            (
                Keep::Vital,
                "telemetry, any row that the damage has touched, and the record, which only the damaged store has",
            ),
            (Keep::LastResort, "all but critical events and clearings; only the damaged store has the record"),
        ];
        let mut is_followed = false;
        for (keep, lost) in lesser {
            if let Err(error @ (BootError::Store(StoreError::Full) | BootError::Node(StartError::Damaged(_)))) = &copied
            {
                warn!(%error, "not all of the damaged store can be salvaged");
                is_followed = keep != Keep::AllButTelemetry && error.is_full();
                copied = self.copy(keep).map(|salvage| (salvage, lost));
            }
        }
        let (salvage, lost) = copied?;
        let is_followed = is_followed && salvage.can_be_followed() && !salvage.is_safer_than_a_move();
        let lost = match is_followed {
            true => "telemetry, any row that the damage has touched, and any that the move has no room for",
            false => lost,
        };
        warn!(damage, lost, "the store was damaged; neighbours will refill what they have");
        if is_followed {
            warn!("there is no room for a copy of the record, so the rest is being moved out of the damaged store");
            // Rows that have been converted and mended would not agree with those that follow.
            drop(salvage);
            // A larger copy that only just fits would leave the move no room for its first batch.
            let (unmended, reader) = Salvage::copy(&self.data, self.load(), Keep::LastResort)?;
            drop(reader);
            return Ok(unmended.begin_move()?);
        }
        let aside = salvage.adopt()?;
        if aside.exists() {
            warn!(moved_to = %aside.display(), "the damaged store has been set aside");
        } else {
            warn!("the damaged store has been deleted, as the disk is full");
        }
        Ok(())
    }

    /// If the node can't start on the rows that have been moved, they are salvaged in turn.
    fn finish_move(&self) -> Result<(), BootError> {
        let mend = |salvage: &mut Salvage, reader| match self.mend(salvage, reader) {
            Err(error) if error.is_full() => Err(StoreError::Damaged("there is no room to mend it".into()).into()),
            mended => mended,
        };
        if Salvage::finish_move(&self.data, self.load(), mend)? == Some(false) {
            warn!("the disk is too full for all of the damaged store's rows, so some of them are lost");
        }
        Ok(())
    }

    /// Gives only a copy that the node has been seen to start on.
    fn copy(&self, keep: Keep) -> Result<Salvage, BootError> {
        let (mut salvage, reader) = Salvage::copy(&self.data, self.load(), keep)?;
        self.mend(&mut salvage, reader)?;
        if keep == Keep::Everything {
            salvage.settle()?;
        }
        Ok(salvage)
    }

    fn mend(&self, salvage: &mut Salvage, reader: Reader) -> Result<(), BootError> {
        self.convert(&reader, |batch| salvage.commit(batch))?;
        salvage.commit(&echelon_node::mend_salvaged(&self.incident, &self.credentials, &reader)?)?;
        self.node_on(reader)?;
        Ok(())
    }
}
