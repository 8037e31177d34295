//! What every node of an incident is told in advance: the tree, the catalogue, the radios and the keys.

mod amendment;
mod catalogue;
mod keys;
mod listings;
pub mod name;
mod roster;
mod tree;

use serde::{Deserialize, Serialize};

use std::sync::OnceLock;

pub use amendment::{Amendment, AmendmentId, Change, Newcomer};
pub use catalogue::{Catalogue, ReadingKind, Worst};
pub use keys::{Authority, Credentials, PublicKeys};
pub use listings::{Amounts, Listing, Listings};
pub use roster::Roster;
pub use tree::{NodeId, Shape, Tier, Tree};

/// A setting that can't be used. The message names it and says what would do.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SettingError(pub String);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duplex {
    #[default]
    Full,
    Half,
}

/// The radios, as an operator reads them off the case.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Radio {
    /// Counts each packet's UDP payload and 28 bytes of headers.
    pub kbps: f64,
    /// The largest packet, headers included.
    pub mtu: u16,
    pub duplex: Duplex,
}

impl Default for Radio {
    fn default() -> Self {
        Self { kbps: 20.0, mtu: 1280, duplex: Duplex::Full }
    }
}

/// The part of an incident that people edit.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Whether ring and standby links exist.
    pub neighbours: bool,
    /// How much telemetry history a node keeps on disk before it drops the oldest.
    pub telemetry_cap_kib: u32,
    pub radio: Radio,
    pub catalogue: Catalogue,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            neighbours: true,
            telemetry_cap_kib: 64 * 1024,
            radio: Radio::default(),
            catalogue: Catalogue::default(),
        }
    }
}

impl Settings {
    /// A handshake, and a frame with a full set of readings, must each fit one packet.
    pub const MTU_MIN: u16 = 256;

    pub fn validate(&self) -> Result<(), SettingError> {
        let Radio { kbps, mtu, .. } = self.radio;
        if !(1.0..=1e6).contains(&kbps) {
            return Err(SettingError(format!("kbps is {kbps}; give a rate from 1 to 1000000")));
        }
        if mtu < Self::MTU_MIN {
            return Err(SettingError(format!(
                "mtu is {mtu}; Echelon needs packets of at least {} bytes",
                Self::MTU_MIN
            )));
        }
        if self.telemetry_cap_kib < 16 {
            return Err(SettingError(format!("telemetry_cap_kib is {}; give at least 16", self.telemetry_cap_kib)));
        }
        self.catalogue.validate()
    }
}

/// Everything public about an incident. Every node holds the same one.
#[derive(Debug, Clone)]
pub struct Incident {
    pub tree: Tree,
    pub settings: Settings,
    pub keys: PublicKeys,
    fingerprint: OnceLock<[u8; 32]>,
}

impl Incident {
    pub fn new(tree: Tree, settings: Settings, authority: &Authority) -> Result<Self, SettingError> {
        settings.validate()?;
        let keys = authority.public_keys(&tree);
        Ok(Self::from_parts(tree, settings, keys))
    }

    pub fn from_parts(tree: Tree, settings: Settings, keys: PublicKeys) -> Self {
        Self { tree, settings, keys, fingerprint: OnceLock::new() }
    }

    /// Whether these are a node's of this incident, with its enrolment if it needs one.
    pub fn owns(&self, credentials: &Credentials) -> bool {
        let is_enrolled = |enrolment: &Amendment| {
            enrolment.newcomer().is_some_and(|newcomer| newcomer.device == credentials.node)
                && enrolment.is_well_formed(self)
                && enrolment.is_genuine(self)
        };
        let is_listed = credentials.node.0 < self.tree.node_count();
        self.keys.issued(&self.tree, credentials) && credentials.enrolment.as_deref().map_or(is_listed, is_enrolled)
    }

    /// Covers all that two nodes must agree on to understand each other's frames. It is worked out once, as it
    /// reads the whole tree and a simulator's nodes share one incident.
    pub fn fingerprint(&self) -> [u8; 32] {
        let agreed = (self.keys.authority_bytes(), &self.tree, &self.settings.catalogue);
        *self
            .fingerprint
            .get_or_init(|| blake3::hash(&postcard::to_stdvec(&agreed).expect("settings serialise")).into())
    }
}
