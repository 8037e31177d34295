//! Copies, empties and restores a node's `data/`, and changes its key. No process may be writing to it.

use std::path::{Path, PathBuf};
use std::{fs, io};

use echelon_api::Enrolled;
use echelon_daemon::folder::{NodeFolder, SpareFolder};
use echelon_scenario::{SnapshotId, StartDisk};

pub(super) fn snapshot(folder: &NodeFolder, snapshot: SnapshotId) -> io::Result<()> {
    // A node that has only just started may have made none.
    fs::create_dir_all(folder.data())?;
    copy_folder(&folder.data(), &snapshot_path(folder, snapshot))
}

pub(super) fn prepare(folder: &NodeFolder, disk: StartDisk) -> io::Result<()> {
    if disk != StartDisk::Kept && folder.data().try_exists()? {
        fs::remove_dir_all(folder.data())?;
    }
    match disk {
        StartDisk::Old(snapshot) => fs::rename(snapshot_path(folder, snapshot), folder.data()),
        StartDisk::Kept | StartDisk::Empty => Ok(()),
    }
}

/// The file keeps its permissions. A node that has just been added gets its folder, as `enrol` would make it.
pub(super) fn give_key(folder: &NodeFolder, name: &str, key: String) -> anyhow::Result<()> {
    if folder.path().try_exists()? {
        return Ok(fs::write(folder.path().join("node.key"), key)?);
    }
    let dir = folder.path().ancestors().nth(2).expect("a node's folder is among an incident's nodes");
    SpareFolder::prepare(dir, name, None, None)?.fill(&Enrolled { key, ..Enrolled::default() }, None)?;
    Ok(())
}

/// A copy of the folder beside it, without its data.
pub(super) fn sibling(folder: &NodeFolder, number: u32) -> anyhow::Result<NodeFolder> {
    let path = folder.path().with_added_extension(number.to_string());
    fs::create_dir(&path)?;
    for entry in fs::read_dir(folder.path())? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            fs::copy(entry.path(), path.join(entry.file_name()))?;
        }
    }
    Ok(NodeFolder::open(&path)?)
}

fn snapshot_path(folder: &NodeFolder, SnapshotId(id): SnapshotId) -> PathBuf {
    folder.path().join(format!("snapshot-{id}"))
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let copy = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &copy)
        } else {
            fs::copy(entry.path(), copy).map(drop)
        }?;
    }
    Ok(())
}
