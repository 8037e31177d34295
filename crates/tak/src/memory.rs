//! Keeps on disk what the gateway owes to handsets and to the node. A disk that fails or stalls stops nothing.
//!
//! The gateway runs on while its node's folder is restored, so that handsets can still call. It then writes its file into the new folder.

use std::collections::VecDeque;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::sync::watch::Sender;
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tracing::{info, warn};

use crate::feeds::{Board, Book};
use crate::files;
use crate::handset::{Addressees, Marks, Receptions};
use crate::node::{Node, Owner, RETRY};
use crate::server::Gateway;
use crate::uplink::{Call, Claim, Placing, Presence, Queue, SavedReport};

const FORMAT: u32 = 1;
/// The longest that anything waits for the gateway's disk.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default, Serialize, Deserialize)]
pub struct Kept {
    format: u32,
    owner: Option<Owner>,
    pub errands: Queue,
    pub calls: Vec<Call>,
    #[serde(default)]
    pub callers: VecDeque<Claim>,
    pub reports: Vec<SavedReport>,
    pub orders: Book,
    pub maydays: Board,
    pub addressees: Addressees,
    pub marks: Marks,
    #[serde(default)]
    pub receptions: Receptions,
    #[serde(default)]
    pub carrier: Option<String>,
    #[serde(default)]
    pub presence: Presence,
    #[serde(default)]
    pub placing: Placing,
    #[serde(default)]
    pub givers: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    #[serde(default)]
    pub duty_version: Option<u32>,
}

pub struct Memory {
    file: Option<PathBuf>,
    /// The node that it is of, once one has answered.
    pub owner: Sender<Option<Owner>>,
    /// How often a write has been asked for, and how many of those have been tried.
    asked: Sender<u64>,
    tried: Sender<u64>,
}

impl Memory {
    /// Gateways that share a folder are told apart by their ports.
    pub fn open(folder: Option<&Path>, label: impl std::fmt::Display) -> (Self, Kept) {
        let file = folder.map(|folder| file_in(folder, &label));
        let kept = match &file {
            Some(file) => read(file).unwrap_or_else(|error| {
                let (aside, error) = (file.with_added_extension("damaged"), format!("{error:#}"));
                warn!(error, aside = %aside.display(), "can't read the gateway's memory, so it starts with none");
                _ = fs::rename(file, aside);
                Kept::default()
            }),
            None => {
                warn!("with no folder, the gateway forgets what waits when it stops; give it one with --certs");
                Kept::default()
            }
        };
        (Self { file, owner: Sender::new(kept.owner.clone()), asked: Sender::new(0), tried: Sender::new(0) }, kept)
    }

    /// Ends once the present state is on disk, or the disk has failed or is slow.
    pub async fn flush(&self) {
        if self.file.is_some() {
            self.asked.send_modify(|asked| *asked += 1);
            let asked = *self.asked.borrow();
            _ = timeout(PATIENCE, self.tried.subscribe().wait_for(|&tried| tried >= asked)).await;
        }
    }

    pub async fn keep(&self, gateway: &Gateway) {
        let Some(file) = &self.file else { return };
        let had_home = has_home(file);
        let (uplink, feeds) = (&gateway.uplink, &gateway.feeds);
        let (mut errands, mut calls) = (uplink.errands.0.subscribe(), uplink.calls.0.subscribe());
        let (mut orders, mut maydays) = (feeds.orders.subscribe(), feeds.maydays.subscribe());
        let (mut reports, mut addressees) = (uplink.reports.0.subscribe(), gateway.post.0.subscribe());
        let (mut owner, mut callers) = (self.owner.subscribe(), uplink.callers.0.subscribe());
        let mut receptions = gateway.histories.receptions.subscribe();
        let mut carrier = uplink.positions.carrier.subscribe();
        let (mut placing, mut givers) = (uplink.positions.placing.subscribe(), uplink.positions.givers.subscribe());
        let (mut presence, mut duty_version) = (uplink.positions.presence.subscribe(), uplink.duty_version.subscribe());
        let (mut asked, mut written, mut is_failing) = (self.asked.subscribe(), None, false);
        let (mut checks, mut left_as) = (interval(RETRY), None);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = asked.changed() => {}
                _ = receptions.changed() => {}
                _ = carrier.changed() => {}
                _ = presence.changed() => {}
                _ = placing.changed() => {}
                _ = givers.changed() => {}
                _ = duty_version.changed() => {}
                _ = owner.changed() => {}
                _ = callers.changed() => {}
                _ = errands.changed() => {}
                _ = calls.changed() => {}
                _ = reports.changed() => {}
                _ = orders.changed() => {}
                _ = maydays.changed() => {}
                _ = addressees.changed() => {}
                _ = checks.tick() => {
                    let file = file.clone();
                    if !is_failing && spawn_blocking(move || stamp(&file)).await.expect("it never panics") == left_as {
                        continue;
                    }
                    written = None;
                }
            }
            let serial = *asked.borrow_and_update();
            let kept = Kept {
                format: FORMAT,
                owner: owner.borrow_and_update().clone(),
                callers: callers.borrow_and_update().clone(),
                errands: errands.borrow_and_update().clone(),
                calls: calls.borrow_and_update().clone(),
                reports: reports.borrow_and_update().clone(),
                orders: orders.borrow_and_update().clone(),
                maydays: maydays.borrow_and_update().lasting(),
                addressees: addressees.borrow_and_update().clone(),
                receptions: receptions.borrow_and_update().clone(),
                carrier: carrier.borrow_and_update().clone(),
                presence: *presence.borrow_and_update(),
                placing: *placing.borrow_and_update(),
                givers: givers.borrow_and_update().clone(),
                source: Some(uplink.source.clone()),
                duty_version: *duty_version.borrow_and_update(),
                // They change only with the errands.
                marks: gateway.marks.borrow().clone(),
            };
            let bytes = serde_json::to_vec(&kept).expect("it has only text for keys");
            let hash = Some(blake3::hash(&bytes));
            if hash != written {
                let (file, is_first) = (file.clone(), !had_home && left_as.is_none());
                let result = spawn_blocking(move || write(&file, &bytes, is_first)).await.expect("it never panics");
                match &result {
                    Err(error) if !is_failing => warn!(error = format!("{error:#}"), "a restart would lose what waits"),
                    Ok(_) if is_failing => info!("the gateway's memory is on disk again"),
                    _ => {}
                }
                (written, is_failing) = (hash.filter(|_| result.is_ok()), result.is_err());
                left_as = result.ok().or(left_as);
            }
            self.tried.send_replace(serial);
        }
    }
}

/// No port keeps two feeds to one server apart, and each would wipe out the other's memory. A folder that can't be written gives no lock.
pub fn claim(folder: &Path, label: &str) -> Result<Option<fs::File>> {
    let path = folder.join(format!("memory-{label}.lock"));
    let lock = files::make_folder(folder).ok().and_then(|()| fs::File::create(path).ok());
    ensure!(
        !lock.as_ref().is_some_and(|lock| matches!(lock.try_lock(), Err(fs::TryLockError::WouldBlock))),
        "another feed to that server keeps its memory in {}; give this one a folder of its own with --certs",
        folder.display()
    );
    Ok(lock)
}

/// Takes over the memory that an earlier release kept for this node in another's folder.
pub fn inherit(former: &Path, folder: &Path, label: &str, node: &Node) {
    let (old, new) = (file_in(former, label), file_in(folder, label));
    let is_ours = || read(&old).is_ok_and(|kept| kept.owner.is_some_and(|owner| node.has_token_of(&owner)));
    if !new.exists() && is_ours() {
        match fs::read(&old).map_err(Into::into).and_then(|bytes| write(&new, &bytes, true)) {
            Ok(_) => _ = fs::remove_file(old),
            Err(error) => warn!(error = format!("{error:#}"), "can't move the feed's memory, so it starts with none"),
        }
    }
}

fn file_in(folder: &Path, label: impl std::fmt::Display) -> PathBuf {
    folder.join(format!("memory-{label}.json"))
}

fn read(file: &Path) -> Result<Kept> {
    let kept: Kept = match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Kept::default()),
        bytes => serde_json::from_slice(&bytes?)?,
    };
    ensure!(kept.format == FORMAT, "it has format {}, and this release reads {FORMAT}", kept.format);
    Ok(kept)
}

/// Tells a file from another that has taken its place: its inode, and when that last changed.
type Stamp = (u64, i64, i64);

fn stamp(file: &Path) -> Option<Stamp> {
    fs::metadata(file).ok().map(|file| (file.ino(), file.ctime(), file.ctime_nsec()))
}

/// Whether the node's folder is there, in which the gateway has its own.
fn has_home(file: &Path) -> bool {
    std::path::absolute(file).is_ok_and(|file| file.ancestors().nth(2).is_none_or(Path::exists))
}

/// It makes the node's folder only if there has never been one. Otherwise that has been moved aside for a restore.
fn write(file: &Path, bytes: &[u8], is_first: bool) -> Result<Stamp> {
    let folder = std::path::absolute(file)?.with_file_name("");
    ensure!(is_first || has_home(file), "the folder above {} has gone", folder.display());
    files::make_folder(&folder)?;
    files::replace(file, bytes)?;
    stamp(file).with_context(|| format!("{} has gone", file.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// That gateway had raised a second mayday, as the radio's GPS had left the caller, and had a CASEVAC waiting.
    #[test]
    fn the_memory_of_release_431e3c65_opens_whole() {
        let released = include_str!("memory-431e3c65.json");
        let mut written = serde_json::to_value(serde_json::from_str::<Kept>(released).unwrap()).unwrap();
        written.as_object_mut().unwrap().remove("duty_version");
        // The call is also marked as passed on, which is all that now matters of it.
        let released = released.replace(r#","has_left":true"#, "");
        // The node now puts answers in order.
        let released = released.replace(r#","follows_accept":false"#, "").replace(r#","accepted":[]"#, "");
        let released: serde_json::Value = serde_json::from_str(&released).unwrap();
        assert_eq!((&written, released["format"].as_u64()), (&released, Some(FORMAT.into())));
    }
}
