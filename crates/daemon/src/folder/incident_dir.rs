//! Makes an incident and its nodes' folders.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use echelon_incident::address::Addresses;
use echelon_incident::{Authority, DEPUTY_NAME, FirstRepeater, Incident, NodeId, Settings, Shape, Tree};

use super::files::{self, At, FolderError};
use super::{AddressBook, Endpoints, NodeFolder};

/// Where an incident is made and looked for, unless the user says otherwise.
pub const DIR_DEFAULT: &str = "incident";
pub const BASE_PORT_DEFAULT: u16 = 17_000;

/// How many folders share one copy of a file. ext4 allows 65,000 links.
const LINKS_MAX: usize = 50_000;
/// With more nodes than this, it is quicker to sync the whole disk than each of their files.
const SYNCED_SINGLY_MAX: usize = 100;

const SETTINGS_COMMENT: &str = "\
# The incident's settings. A node reads them when it starts.
# The catalogue must be the same on every node, or they refuse each other.";

pub fn fresh_authority() -> Authority {
    Authority::from_seed(files::random_bytes())
}

/// Beyond the last port it is any free one.
fn local_address(base_port: u16, place: u32) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, u16::try_from(u32::from(base_port) + place).unwrap_or(0)).into()
}

/// The deputy's address on loopback, which follows the last device's.
pub fn local_deputy(tree: &Tree, base_port: u16) -> (NodeId, SocketAddr) {
    (tree.deputy_id(), local_address(base_port, tree.node_count()))
}

/// The folder that `echelon init` makes. It holds the authority's key, so it is never copied to a device.
pub struct IncidentDir {
    path: PathBuf,
    incident: Incident,
    authority: Authority,
}

impl IncidentDir {
    /// Makes a whole incident that runs on this machine's loopback. Each node has one port number, counted from
    /// `base_port`, for both its radio and its API. Devices beyond the last port take any free one.
    pub fn init(path: &Path, shape: Shape, settings: Settings, base_port: u16) -> Result<Self, FolderError> {
        Self::init_at(path, Tree::from_shape(shape), &BTreeMap::new(), settings, base_port)
    }

    /// Like `init`, but the radios of the nodes in `given` are at those addresses. Every API stays on loopback. There is a
    /// deputy if `given` has its id. All is synced when it returns.
    pub fn init_at(
        path: &Path,
        tree: Tree,
        given: &BTreeMap<NodeId, SocketAddr>,
        settings: Settings,
        base_port: u16,
    ) -> Result<Self, FolderError> {
        Self::init_by_names(path, tree, given, BTreeMap::new(), Vec::new(), settings, base_port)
    }

    /// The same, where the units in `named` are dialled as it says, and only listen at those in `given`. If all is on loopback, a
    /// repeater that has no address gets a port after the deputy's.
    pub fn init_by_names(
        path: &Path,
        tree: Tree,
        given: &BTreeMap<NodeId, SocketAddr>,
        named: BTreeMap<NodeId, Addresses>,
        mut repeaters: Vec<FirstRepeater>,
        settings: Settings,
        base_port: u16,
    ) -> Result<Self, FolderError> {
        let last = tree.node_count();
        let local = |node: NodeId| local_address(base_port, node.0.min(last));
        let deputy = given.get(&tree.deputy_id()).copied();
        if base_port == 0
            || deputy.into_iter().chain([local(NodeId(tree.unit_count() - 1))]).any(|unit| unit.port() == 0)
        {
            let units = tree.unit_count();
            let problem = format!("{units} units need a port each, from 1 to 65535; {base_port} can't be the first");
            return Err(FolderError::new(path, problem));
        }
        let mut book = AddressBook::from_fn(&tree, |unit| given.get(&unit).copied().unwrap_or_else(|| local(unit)));
        book.named = named;
        if let Some(address) = deputy {
            book = book.with_deputy(&tree, address);
        }
        let (roaming, after_deputy) =
            (book.roaming_address(), (last + 1..).map(|place| local_address(base_port, place)));
        for (repeater, local) in repeaters.iter_mut().zip(after_deputy.clone()) {
            if repeater.address.is_none() && roaming.is_none() && local.port() != 0 {
                repeater.address = Some(local.into());
            }
        }
        let dir = Self::create_with_repeaters(path, tree, settings, fresh_authority(), &book, &repeaters)?;
        let tree = &dir.incident.founding;
        let listen = |node| given.get(&node).copied().or(roaming.filter(|_| tree.is_device(node)));
        dir.add_nodes(tree.nodes().chain(dir.incident.tree.deputy()), |node| Endpoints {
            listen: listen(node).unwrap_or(local(node)),
            api: local(node),
        })?;
        for ((node, repeater), api) in dir.incident.tree.repeaters().iter().zip(&repeaters).zip(after_deputy) {
            let listen = repeater.address.as_ref().map(Addresses::listening).or(roaming).unwrap_or(api);
            dir.add_nodes([NodeId(node)], |_| Endpoints { listen, api })?;
        }
        if tree.nodes().count() <= SYNCED_SINGLY_MAX { files::sync_folder(path) } else { files::sync_disk(path) }?;
        Ok(dir)
    }

    /// Makes an incident with no node folders yet. The same authority, tree and catalogue give the same incident on
    /// any machine. It has a deputy if the book has an address for one.
    pub fn create(
        path: &Path,
        tree: Tree,
        settings: Settings,
        authority: Authority,
        addresses: &AddressBook,
    ) -> Result<Self, FolderError> {
        Self::create_with_repeaters(path, tree, settings, authority, addresses, &[])
    }

    /// The repeaters' ids are in this order.
    pub fn create_with_repeaters(
        path: &Path,
        tree: Tree,
        settings: Settings,
        authority: Authority,
        addresses: &AddressBook,
        repeaters: &[FirstRepeater],
    ) -> Result<Self, FolderError> {
        if Self::exists(path) {
            return Err(FolderError::new(path, "there is an incident here already; remove it or name another folder"));
        }
        let mut incident = Incident::new(tree, settings, &authority).at(path)?;
        if addresses.get(incident.tree.deputy_id()).is_some() {
            if incident.tree.find(DEPUTY_NAME).is_some() {
                return Err(format!("{DEPUTY_NAME} is the deputy's name, and the roster has it too; rename that one"))
                    .at(path);
            }
            incident = incident.founded_with_deputy(&authority);
        }
        let incident = incident.founded_with_repeaters(&authority, repeaters).at(path)?;
        fs::create_dir_all(path.join(files::NODES)).at(path)?;
        files::write_toml(&path.join(files::SETTINGS), SETTINGS_COMMENT, &incident.settings)?;
        files::write_directory(path, &incident)?;
        files::write_binary(&path.join(files::AUTHORITY), files::SECRET, files::PLAIN, &authority)?;
        addresses.write(&path.join(files::ADDRESSES), &incident.founding)?;
        Ok(Self { path: path.to_owned(), incident, authority })
    }

    pub fn exists(path: &Path) -> bool {
        path.join(files::DIRECTORY).exists()
    }

    pub fn open(path: &Path) -> Result<Self, FolderError> {
        let incident = files::read_incident(path)?;
        Ok(Self { path: path.to_owned(), incident, authority: files::read_binary(&path.join(files::AUTHORITY))? })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn authority(&self) -> &Authority {
        &self.authority
    }

    pub fn incident(&self) -> &Incident {
        &self.incident
    }

    /// Where a node's folder is, or would be.
    pub fn node(&self, node: NodeId) -> NodeFolder {
        NodeFolder::in_incident(&self.path, &self.incident.tree.name(node))
    }

    /// Makes the folders of these nodes, which must have none yet. A hosted unit needs none.
    pub fn add_nodes(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        mut endpoints: impl FnMut(NodeId) -> Endpoints,
    ) -> Result<(), FolderError> {
        let mut originals = self.path.clone();
        for (node, count) in nodes.into_iter().filter(|&node| !self.incident.tree.is_hosted(node)).zip(1usize..) {
            let folder = self.node(node);
            let credentials = self.incident.repeater_credentials(&self.authority, node);
            let credentials = credentials.unwrap_or_else(|| self.authority.credentials(node));
            folder.create(&self.incident.tree.name(node), &credentials, endpoints(node))?;
            let fresh_copies = count.is_multiple_of(LINKS_MAX);
            for name in files::SHARED {
                let (from, to) = (originals.join(name), folder.path().join(name));
                if fresh_copies { fs::copy(from, &to).map(drop) } else { fs::hard_link(from, &to) }.at(&to)?;
            }
            if fresh_copies {
                originals = folder.path().to_owned();
            }
        }
        Ok(())
    }
}
