//! Where each unit is dialled, which need not be where it listens: a radio gateway may stand between.

use std::collections::BTreeMap;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::path::Path;

use echelon_incident::address::Addresses;
use echelon_incident::{Act, DEPUTY_NAME, Incident, NodeId, SettingError, Topology, Tree, name};

use super::files::{At, FolderError};

/// What people and spreadsheets put between a name and its address, beside spaces.
const SEPARATORS: [char; 4] = [',', ';', '=', ':'];
const QUOTATION_MARKS: [(char, char); 2] = [('"', '"'), ('“', '”')];

const NOT_AN_ENTRY: &str =
    "must be a name and an address, such as `d1 10.0.0.2:17001`, `d1 d1.example.org:17001` or `d1 [fd00::2]:17001`";
const NOT_UTF_8: &str = "is not valid UTF-8; save the file as UTF-8";

/// An address, its port, and the interface of a link-local one. Every node holds one for each unit, and this is
/// smaller than a `SocketAddr`.
type Entry = (IpAddr, u16, u32);

fn entry(address: SocketAddr) -> Entry {
    let interface = if let SocketAddr::V6(address) = address { address.scope_id() } else { 0 };
    (address.ip().to_canonical(), address.port(), interface)
}

fn to_address(entry: Entry) -> SocketAddr {
    match entry {
        (IpAddr::V6(ip), port, interface) => SocketAddrV6::new(ip, port, 0, interface).into(),
        (ip, port, _) => (ip, port).into(),
    }
}

/// Devices are never dialled, so they have no entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AddressBook {
    /// By id.
    founders: Vec<Option<Entry>>,
    deputy: Option<(NodeId, Entry)>,
    /// Those that have DNS names, or several addresses, instead.
    pub(super) named: BTreeMap<NodeId, Addresses>,
    /// Those that are given for one run, and hold whatever a post says.
    pinned: BTreeMap<NodeId, SocketAddr>,
}

impl AddressBook {
    pub fn from_fn(tree: &Tree, mut dialled_at: impl FnMut(NodeId) -> SocketAddr) -> Self {
        Self {
            founders: tree.units().map(|unit| (!tree.is_hosted(unit)).then(|| entry(dialled_at(unit)))).collect(),
            deputy: None,
            named: BTreeMap::new(),
            pinned: BTreeMap::new(),
        }
    }

    /// An incident that is made with this book has a deputy.
    pub fn with_deputy(self, tree: &Tree, dialled_at: SocketAddr) -> Self {
        Self { deputy: Some((tree.deputy_id(), entry(dialled_at))), ..self }
    }

    /// Returns the entry that it had.
    fn replace(&mut self, unit: NodeId, address: Addresses) -> Option<Addresses> {
        let earlier = self.dialled(unit);
        match (address.as_ip(), self.founders.get_mut(unit.0 as usize)) {
            (Some(address), place) => {
                self.named.remove(&unit);
                match place {
                    Some(place) => *place = Some(entry(address)),
                    None => self.deputy = Some((unit, entry(address))),
                }
            }
            (None, _) => _ = self.named.insert(unit, address),
        }
        earlier
    }

    pub fn dialled(&self, unit: NodeId) -> Option<Addresses> {
        self.named.get(&unit).cloned().or_else(|| self.get(unit).map(Addresses::from))
    }

    pub fn get(&self, unit: NodeId) -> Option<SocketAddr> {
        let of_deputy = || self.deputy.filter(|&(deputy, _)| deputy == unit).map(|(_, entry)| entry);
        self.founders.get(unit.0 as usize).copied().unwrap_or_else(of_deputy).map(to_address)
    }

    /// Where a device with no address of its own must listen, if some unit can't be reached from loopback.
    pub fn roaming_address(&self) -> Option<SocketAddr> {
        let listed = self.founders.iter().flatten().map(|&(ip, ..)| ip);
        let remote =
            listed.chain(self.named.values().map(|name| name.listening().ip())).find(|ip| !ip.is_loopback())?;
        Some(if remote.is_ipv4() { (Ipv4Addr::UNSPECIFIED, 0).into() } else { (Ipv6Addr::UNSPECIFIED, 0).into() })
    }

    /// An address from a post takes the place of the file's. If that post has been revoked, the address may be a thief's, and only
    /// the true relay may be able to say so. So until the ruling has come, every address that the unit has had is dialled.
    pub fn to_dial(&self, tree: &Topology, unit: NodeId) -> Option<Addresses> {
        let unit = tree.host_of(unit);
        if let Some(&pinned) = self.pinned.get(&unit) {
            return Some(pinned.into());
        }
        let present = tree.address(unit).and_then(|address| address.parse().ok()).or_else(|| self.dialled(unit));
        if !tree.last_address_change(unit).is_some_and(|change| tree.awaits_ruling(change)) {
            return present;
        }
        let changes = tree.changes().iter().filter(|held| held.change.unit == unit);
        let given = changes.filter_map(|held| match &held.change.act {
            Act::Address(address) | Act::Add { address: Some(address), .. } => address.parse().ok(),
            _ => None,
        });
        present.into_iter().chain(given).chain(self.dialled(unit)).reduce(Addresses::and)
    }

    /// Sets where a unit is dialled in this run. An added unit goes by its code.
    pub fn pin(&mut self, incident: &Incident, name: &str, address: SocketAddr) -> Result<(), SettingError> {
        let added = incident.tree.find_code(name).filter(|&unit| incident.tree.is_added(unit));
        let unit = find_unit(&incident.founding, name).or_else(|problem| added.ok_or(problem))?;
        self.pinned.insert(unit, to_address(entry(address)));
        Ok(())
    }

    /// Reads lines of `NAME ADDRESS`, in UTF-8 or whatever a byte-order mark says. A name may have spaces, and may be
    /// in quotation marks. A unit that is left out is never dialled.
    pub fn read(path: &Path, tree: &Tree) -> Result<Self, FolderError> {
        let mut book = Self {
            founders: vec![None; tree.unit_count() as usize],
            deputy: None,
            named: BTreeMap::new(),
            pinned: BTreeMap::new(),
        };
        let bytes = fs::read(path).at(path)?;
        let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
        for (line, number) in text.trim_end_matches('\u{1a}').lines().flat_map(|line| line.split('\r')).zip(1..) {
            book.read_line(tree, &name::tidy(line)).map_err(|problem| format!("line {number}: {problem}")).at(path)?;
        }
        Ok(book)
    }

    fn read_line(&mut self, tree: &Tree, line: &str) -> Result<(), SettingError> {
        if is_blank(line) {
            return Ok(());
        }
        let ends = line.match_indices(is_separator).map(|(at, _)| at).filter(|&at| at > 0);
        let splits = ends.filter_map(|end| Some((unquoted(&line[..end]), address_in(&line[end..])?)));
        let is_unit = |name| find_unit(tree, name).is_ok();
        // A name may itself end in a separator.
        let Some((name, address)) = splits.min_by_key(|&(name, _)| !is_unit(name)) else {
            let problem = if line.contains('\0') { NOT_UTF_8 } else { NOT_AN_ENTRY };
            return Err(SettingError(format!("{line:?} {problem}")));
        };
        let unit = find_unit(tree, name)?;
        match self.replace(unit, address) {
            Some(earlier) if self.dialled(unit).as_ref() != Some(&earlier) => Err(SettingError(format!(
                "{name:?} has another address on an earlier line; remove one of them, or put both on one line"
            ))),
            _ => Ok(()),
        }
    }

    /// Overwrites in place, so every folder that links to the file sees the change.
    pub fn write(&self, path: &Path, tree: &Tree) -> Result<(), FolderError> {
        let quoted = |name: String| if name.starts_with(['#', '"', '“']) { format!("\"{name}\"") } else { name };
        let units = tree.units().chain([tree.deputy_id()]);
        let lines = units.filter_map(|unit| Some(format!("{} {}\n", quoted(tree.name(unit)), self.dialled(unit)?)));
        let text: String = lines.collect();
        fs::write(path, format!("# Where each unit is dialled. A node reads this when it starts.\n{text}")).at(path)
    }
}

fn find_unit(tree: &Tree, name: &str) -> Result<NodeId, SettingError> {
    let is_damaged = name.contains(char::REPLACEMENT_CHARACTER);
    let problem = if is_damaged { NOT_UTF_8 } else { "is not a unit of this incident; only units are dialled" };
    let deputy = name.eq_ignore_ascii_case(DEPUTY_NAME).then(|| tree.deputy_id());
    tree.find(name)
        .filter(|&node| tree.is_unit(node))
        .or(deputy)
        .ok_or_else(|| SettingError(format!("{name:?} {problem}")))
}

fn is_separator(c: char) -> bool {
    c == ' ' || SEPARATORS.contains(&c)
}

/// Whether there is nothing but separators, and perhaps a comment.
fn is_blank(text: &str) -> bool {
    text.trim_start_matches(is_separator).chars().next().is_none_or(|first| first == '#')
}

fn unquoted(text: &str) -> &str {
    QUOTATION_MARKS.iter().find_map(|&(open, close)| text.strip_prefix(open)?.strip_suffix(close)).unwrap_or(text)
}

/// If that is all that the text holds.
fn address_in(text: &str) -> Option<Addresses> {
    let text = text.trim_start_matches(is_separator);
    let address = unquoted(text.split('#').next()?.trim_end_matches(is_separator));
    address.parse::<SocketAddr>().map(Addresses::from).or_else(|_| address.parse()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: &str = "# Where\nic 10.0.0.1:1\nd1 [fe80::2%3]:2\n";

    fn read(bytes: impl AsRef<[u8]>) -> Result<[String; 2], String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, bytes).unwrap();
        let book = AddressBook::read(file.path(), &Tree::from_shape("1x1x1x1".parse().unwrap()));
        book.map(|book| [0, 1].map(|unit| book.get(NodeId(unit)).unwrap().to_string())).map_err(|error| error.problem)
    }

    #[test]
    fn it_is_read_as_editors_and_spreadsheets_save_it() {
        let windows = format!("\u{feff}{}", PLAIN.replace('\n', "\r\n"));
        let texts = [
            PLAIN,
            &windows,
            &PLAIN.replace('\n', "\r"),
            &PLAIN.replace(' ', "\u{a0}\t"),
            &format!("{PLAIN}\u{feff}{PLAIN}\u{1a}"),
            "ic,10.0.0.1:1,\n,,\n\"d1\";\"[fe80::2%3]:2\"",
            "“ic” = [::ffff:10.0.0.1]:1# at 10.0.0.9:1\n d1: [fe80::2%3]:2 # d1 10.0.0.9:1",
        ];
        let utf_16 = |to_bytes: fn(u16) -> [u8; 2]| windows.encode_utf16().flat_map(to_bytes).collect();
        let others = [utf_16(u16::to_le_bytes), utf_16(u16::to_be_bytes), [b"# caf\xe9\n", PLAIN.as_bytes()].concat()];
        for bytes in texts.map(Vec::from).into_iter().chain(others) {
            assert_eq!(read(&bytes).unwrap(), ["10.0.0.1:1", "[fe80::2%3]:2"], "{}", bytes.escape_ascii());
        }
    }

    #[test]
    fn what_can_not_be_read_for_certain_is_named() {
        let cases: [(&[u8], &str); 6] = [
            (b"ic 10.0.0.1:1\r\nic 10.0.0.2:1", "line 2: \"ic\" has another address"),
            (b"ic 10.0.0.1 10.0.0.2:1", "is not a unit"),
            (b"ic 10.0.0.1", NOT_AN_ENTRY),
            (b"ic fd00::1:1", NOT_AN_ENTRY),
            (b"\xe9quipe 10.0.0.1:1", NOT_UTF_8),
            (b"i\0c\0 \0", NOT_UTF_8),
        ];
        for (bytes, cause) in cases {
            assert!(read(bytes).is_err_and(|problem| problem.contains(cause)), "{:?}", read(bytes));
        }
    }
}
