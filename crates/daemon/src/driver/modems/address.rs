//! Where a radio's modem is, and what to tune it to, as people write it.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::str::FromStr;

use echelon_kiss::meshcore::{Radio, Tuning};
use hyper::http::uri::Authority;
use serde::{Deserialize, Serialize};

const TUNING_KEYS: [&str; 5] = ["mhz", "khz", "sf", "cr", "dbm"];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ModemAddress {
    pub(super) place: Place,
    /// For MeshCore's modem, which saves none.
    pub(super) tuning: Option<Tuning>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Place {
    /// The host's name is looked up at each attempt.
    Tcp(Authority),
    Serial {
        path: PathBuf,
        baud: NonZeroU32,
    },
}

type Options<'a> = BTreeMap<&'a str, &'a str>;

impl FromStr for ModemAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse(text)
            .map_err(|problem| format!("{text:?} {problem}; give kiss+tcp://HOST:PORT or kiss:///dev/NAME?baud=N"))
    }
}

fn parse(text: &str) -> Result<ModemAddress, String> {
    let (place, query) = text.split_once('?').unwrap_or((text, ""));
    let mut options = Options::new();
    for option in query.split('&').filter(|option| !option.is_empty()) {
        let (key, value) = option.split_once('=').unwrap_or((option, ""));
        if options.insert(key, value).is_some() {
            return Err(format!("has `{key}` twice"));
        }
    }
    let place = match place.split_once("://") {
        Some(("kiss+tcp", rest)) => tcp(rest.strip_suffix('/').unwrap_or(rest)),
        Some(("kiss", path)) => serial(path, options.remove("baud")),
        _ => Err("is no radio's address"),
    }?;
    if let Some(key) = options.keys().find(|key| !TUNING_KEYS.contains(key)) {
        return Err(format!("has `{key}`, but may add a LoRa tuning (mhz, khz, sf, cr and dbm) and nothing else"));
    }
    Ok(ModemAddress { place, tuning: (!options.is_empty()).then(|| tuning(&options)).transpose()? })
}

fn tcp(text: &str) -> Result<Place, &'static str> {
    let is_plain = |place: &Authority| !place.host().is_empty() && !text.contains('@');
    let place = text.parse().ok().filter(is_plain).ok_or("needs a host and a port, and nothing else")?;
    let has_port = place.port_u16().is_some_and(|port| port != 0);
    has_port.then_some(Place::Tcp(place)).ok_or("needs a port from 1 to 65535")
}

fn serial(path: &str, baud: Option<&str>) -> Result<Place, &'static str> {
    if !path.starts_with('/') {
        return Err("needs three slashes, as a device's path starts with one");
    }
    Ok(Place::Serial { path: path.into(), baud: baud.ok_or("has no baud")?.parse().or(Err("needs a baud above 0"))? })
}

/// No part has a default, as what is legal depends on the country. The ranges are those of LoRa's chips.
fn tuning(options: &Options) -> Result<Tuning, String> {
    fn number<T: FromStr + PartialOrd + fmt::Display>(
        options: &Options,
        key: &str,
        range: RangeInclusive<T>,
    ) -> Result<T, String> {
        let text = options.get(key).ok_or(format!("has no `{key}`, and a tuning needs mhz, khz, sf, cr and dbm"))?;
        let value = text.parse().ok().filter(|value| range.contains(value));
        value.ok_or(format!("needs `{key}` from {} to {}", range.start(), range.end()))
    }
    let radio = Radio {
        frequency_hz: (number::<f64>(options, "mhz", 137.0..=2500.0)? * 1e6).round() as u32,
        bandwidth_hz: (number::<f64>(options, "khz", 7.0..=1625.0)? * 1e3).round() as u32,
        spreading_factor: number(options, "sf", 5..=12)?,
        coding_rate: number(options, "cr", 5..=8)?,
    };
    Ok(Tuning { radio, power_dbm: number(options, "dbm", 0..=30)? })
}

impl fmt::Display for ModemAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let separator = match &self.place {
            Place::Tcp(place) => write!(f, "kiss+tcp://{place}").map(|()| '?'),
            Place::Serial { path, baud } => write!(f, "kiss://{}?baud={baud}", path.display()).map(|()| '&'),
        }?;
        let Some(Tuning { radio, power_dbm }) = self.tuning else { return Ok(()) };
        let (mhz, khz) = (f64::from(radio.frequency_hz) / 1e6, f64::from(radio.bandwidth_hz) / 1e3);
        write!(
            f,
            "{separator}mhz={mhz}&khz={khz}&sf={}&cr={}&dbm={power_dbm}",
            radio.spreading_factor, radio.coding_rate
        )
    }
}

impl TryFrom<String> for ModemAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<ModemAddress> for String {
    fn from(address: ModemAddress) -> Self {
        address.to_string()
    }
}
