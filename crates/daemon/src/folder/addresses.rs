//! Where each unit is dialled, which need not be where it listens: a radio gateway may stand between.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use echelon_incident::{NodeId, SettingError, Tree};

use super::files::{At, FolderError};

/// Twenty bytes for each unit. Devices are never dialled, so they have no entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AddressBook(Vec<Option<(IpAddr, u16)>>);

impl AddressBook {
    pub fn from_fn(tree: &Tree, mut dialled_at: impl FnMut(NodeId) -> SocketAddr) -> Self {
        Self(tree.units().map(&mut dialled_at).map(|address| Some((address.ip(), address.port()))).collect())
    }

    pub fn get(&self, unit: NodeId) -> Option<SocketAddr> {
        self.0.get(unit.0 as usize).copied().flatten().map(SocketAddr::from)
    }

    /// Sets where the unit of this name is dialled.
    pub fn set(&mut self, tree: &Tree, name: &str, address: SocketAddr) -> Result<(), SettingError> {
        let entry = tree.find(name).and_then(|unit| self.0.get_mut(unit.0 as usize)).ok_or_else(|| {
            SettingError(format!("{name:?} is not a unit of this incident; only units, such as d1-s1, are dialled"))
        })?;
        *entry = Some((address.ip(), address.port()));
        Ok(())
    }

    /// Reads lines of `NAME ADDRESS`. A unit that is left out is never dialled.
    pub fn read(path: &Path, tree: &Tree) -> Result<Self, FolderError> {
        let mut book = Self(vec![None; tree.unit_count() as usize]);
        for (line, number) in BufReader::new(File::open(path).at(path)?).lines().zip(1..) {
            book.read_line(tree, &line.at(path)?).map_err(|problem| format!("line {number}: {problem}")).at(path)?;
        }
        Ok(book)
    }

    fn read_line(&mut self, tree: &Tree, line: &str) -> Result<(), SettingError> {
        let malformed = || SettingError(format!("{line:?} must be a name and an address, such as `d1 10.0.0.2:17001`"));
        let mut words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
        match (words.next(), words.next(), words.next()) {
            (None, ..) => Ok(()),
            (Some(name), Some(address), None) => self.set(tree, name, address.parse().map_err(|_| malformed())?),
            _ => Err(malformed()),
        }
    }

    /// Overwrites in place, so every folder that links to the file sees the change.
    pub fn write(&self, path: &Path, tree: &Tree) -> Result<(), FolderError> {
        let lines = tree.units().filter_map(|unit| Some(format!("{} {}\n", tree.name(unit), self.get(unit)?)));
        let text: String = lines.collect();
        fs::write(path, format!("# Where each unit is dialled. A node reads this when it starts.\n{text}")).at(path)
    }
}
