//! The files that an incident's folder shares with each node's, which hold no secret.

use std::net::{SocketAddr, UdpSocket};
use std::path::Path;

use echelon_api::Unit;
use echelon_incident::address::Addresses;
use echelon_incident::{Incident, NodeId};

use super::AddressBook;
use super::files::{self, FolderError};

pub struct SharedFiles {
    pub(super) incident: Incident,
    pub(super) book: AddressBook,
}

impl SharedFiles {
    pub fn read(dir: &Path) -> Result<Self, FolderError> {
        let incident = files::read_incident(dir)?;
        Ok(Self { book: AddressBook::read(&dir.join(files::ADDRESSES), &incident.founding)?, incident })
    }

    pub fn incident(&self) -> &Incident {
        &self.incident
    }

    pub fn has_nets(&self) -> bool {
        self.incident.settings.net.is_some()
    }

    /// Where a unit that a node has listed is dialled.
    pub fn address_of(&self, unit: &Unit) -> Option<Addresses> {
        match &unit.address {
            Some(given) => given.parse().ok(),
            // An added unit may have the name of a founder that has gone.
            None => self.book.dialled(self.incident.tree.find(&unit.name).filter(|_| unit.code.is_none())?),
        }
    }

    /// If the whole incident is on this machine's loopback, the first free port after those that `init` gave out.
    pub fn free_local_address(&self, taken: &[SocketAddr]) -> Option<SocketAddr> {
        let is_local = self.book.roaming_address().is_none() && taken.iter().all(|taken| taken.ip().is_loopback());
        let ic = self.book.get(NodeId::IC).filter(|_| is_local)?;
        let deputy = u16::try_from(u32::from(ic.port()) + self.incident.founding.node_count()).ok()?;
        let mut addresses = (deputy..=u16::MAX).skip(1).map(|port| SocketAddr::new(ic.ip(), port));
        addresses.find(|address| !taken.contains(address) && UdpSocket::bind(address).is_ok())
    }
}
