//! The settings of an incident, and how a bad one is refused.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Catalogue, NetSettings, Ranges, Tier};

/// A setting that can't be used. The message names it and says what would do.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SettingError(pub String);

/// Refuses a number that is out of its range, or is no number.
pub fn within(key: &str, value: f64, range: RangeInclusive<f64>) -> Result<(), SettingError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(SettingError(format!("{key} is {value}; give a number from {} to {}", range.start(), range.end())))
}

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
    /// The rate of the link between the two command posts, which is otherwise like a radio's.
    #[serde(skip_serializing_if = "is_usual_between_posts")]
    pub posts_kbps: f64,
    /// Of private links.
    pub radio: Radio,
    /// The rate of each uplink in a tier, in place of the radio's.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub uplink_kbps: BTreeMap<Tier, f64>,
    /// The same for single founding units, by name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unit_kbps: BTreeMap<String, f64>,
    /// The leaders of founding units, all by name, until a post names others.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub leaders: BTreeMap<String, Vec<String>>,
    /// Without this, every pair of neighbours has a private link.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub net: Option<NetSettings>,
    pub catalogue: Catalogue,
    #[serde(default, skip_serializing_if = "Ranges::is_usual")]
    pub ranges: Ranges,
    /// For a name under which this node saved values by mistake, the catalogue's. It need not be the same on other nodes.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub renamed: BTreeMap<String, String>,
}

fn is_usual_between_posts(kbps: &f64) -> bool {
    *kbps == Settings::POSTS_KBPS_USUAL
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            neighbours: true,
            telemetry_cap_kib: 64 * 1024,
            posts_kbps: Self::POSTS_KBPS_USUAL,
            radio: Radio::default(),
            uplink_kbps: BTreeMap::new(),
            unit_kbps: BTreeMap::new(),
            leaders: BTreeMap::new(),
            net: None,
            catalogue: Catalogue::default(),
            ranges: Ranges::default(),
            renamed: BTreeMap::new(),
        }
    }
}

impl Settings {
    /// A handshake, and a frame with a full set of readings, must each fit one packet.
    pub const MTU_MIN: u16 = 256;
    pub const POSTS_KBPS_USUAL: f64 = 256.0;

    pub fn validate(&self) -> Result<(), SettingError> {
        let Radio { kbps, mtu, .. } = self.radio;
        if !(1.0..=1e6).contains(&kbps) {
            return Err(SettingError(format!("kbps is {kbps}; give a rate from 1 to 1000000")));
        }
        within("posts_kbps", self.posts_kbps, 1.0..=1e6)?;
        self.check_uplinks()?;
        if mtu < Self::MTU_MIN {
            return Err(SettingError(format!(
                "mtu is {mtu}; Echelon needs packets of at least {} bytes",
                Self::MTU_MIN
            )));
        }
        self.net.iter().try_for_each(NetSettings::validate).map_err(|error| SettingError(format!("[net]: {error}")))?;
        if self.telemetry_cap_kib < 16 {
            return Err(SettingError(format!("telemetry_cap_kib is {}; give at least 16", self.telemetry_cap_kib)));
        }
        let is_known = |name: &str| self.catalogue.reading(name).or(self.catalogue.capability(name)).is_some();
        if let Some((old, new)) = self.renamed.iter().find(|(old, new)| is_known(old) || !is_known(new)) {
            return Err(SettingError(format!(
                "[renamed] has {old} = {new:?}; put a name that the catalogue lacks on the left, and one that it has on the right"
            )));
        }
        self.ranges.validate(&self.catalogue)?;
        self.catalogue.validate()
    }
}
