//! Where each unit is dialled, which need not be where it listens: a radio gateway may stand between.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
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

    /// Where a device with no address of its own must listen, if some unit can't be reached from loopback.
    pub fn roaming_address(&self) -> Option<SocketAddr> {
        let (remote, _) = self.0.iter().flatten().find(|(ip, _)| !ip.is_loopback())?;
        Some(if remote.is_ipv4() { (Ipv4Addr::UNSPECIFIED, 0).into() } else { (Ipv6Addr::UNSPECIFIED, 0).into() })
    }

    /// Sets where the unit of this name is dialled.
    pub fn set(&mut self, tree: &Tree, name: &str, address: SocketAddr) -> Result<(), SettingError> {
        let entry = tree
            .find(name)
            .and_then(|unit| self.0.get_mut(unit.0 as usize))
            .ok_or_else(|| SettingError(format!("{name:?} is not a unit of this incident; only units are dialled")))?;
        *entry = Some((address.ip(), address.port()));
        Ok(())
    }

    /// Reads lines of `NAME ADDRESS`. A name may have spaces, and may be in quotation marks. A unit that is left out is
    /// never dialled.
    pub fn read(path: &Path, tree: &Tree) -> Result<Self, FolderError> {
        let mut book = Self(vec![None; tree.unit_count() as usize]);
        for (line, number) in BufReader::new(File::open(path).at(path)?).lines().zip(1..) {
            book.read_line(tree, &line.at(path)?).map_err(|problem| format!("line {number}: {problem}")).at(path)?;
        }
        Ok(book)
    }

    fn read_line(&mut self, tree: &Tree, line: &str) -> Result<(), SettingError> {
        let malformed = || SettingError(format!("{line:?} must be a name and an address, such as `d1 10.0.0.2:17001`"));
        let words: Vec<&str> = line.split_whitespace().collect();
        let is_over = |at: usize| words.get(at).is_none_or(|word| word.starts_with('#'));
        if is_over(0) {
            return Ok(());
        }
        let address_at = |at: usize| Some((at, words[at].parse().ok().filter(|_| is_over(at + 1))?));
        let (at, address) = (1..words.len()).find_map(address_at).ok_or_else(malformed)?;
        let name = words[..at].join(" ");
        self.set(tree, name.strip_prefix('"').and_then(|name| name.strip_suffix('"')).unwrap_or(&name), address)
    }

    /// Overwrites in place, so every folder that links to the file sees the change.
    pub fn write(&self, path: &Path, tree: &Tree) -> Result<(), FolderError> {
        let quoted = |name: String| if name.starts_with(['#', '"']) { format!("\"{name}\"") } else { name };
        let lines = tree.units().filter_map(|unit| Some(format!("{} {}\n", quoted(tree.name(unit)), self.get(unit)?)));
        let text: String = lines.collect();
        fs::write(path, format!("# Where each unit is dialled. A node reads this when it starts.\n{text}")).at(path)
    }
}
