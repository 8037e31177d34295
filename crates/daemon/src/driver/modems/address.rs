//! Where a radio's modem is, as people write it.

use std::fmt;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::str::FromStr;

use hyper::http::uri::Authority;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum ModemAddress {
    /// The host's name is looked up at each attempt.
    Tcp(Authority),
    Serial {
        path: PathBuf,
        baud: NonZeroU32,
    },
}

impl FromStr for ModemAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parsed = match text.split_once("://") {
            Some(("kiss+tcp", rest)) => tcp(rest.strip_suffix('/').unwrap_or(rest)),
            Some(("kiss", rest)) => serial(rest),
            _ => Err("is no radio's address"),
        };
        parsed.map_err(|problem| format!("{text:?} {problem}; give kiss+tcp://HOST:PORT or kiss:///dev/NAME?baud=N"))
    }
}

fn tcp(text: &str) -> Result<ModemAddress, &'static str> {
    let is_plain = |place: &Authority| !place.host().is_empty() && !text.contains('@');
    let place = text.parse().ok().filter(is_plain).ok_or("needs a host and a port, and nothing else")?;
    let has_port = place.port_u16().is_some_and(|port| port != 0);
    has_port.then_some(ModemAddress::Tcp(place)).ok_or("needs a port from 1 to 65535")
}

fn serial(text: &str) -> Result<ModemAddress, &'static str> {
    if !text.starts_with('/') {
        return Err("needs three slashes, as a device's path starts with one");
    }
    let (path, baud) = text.split_once("?baud=").ok_or("has no baud")?;
    Ok(ModemAddress::Serial { path: path.into(), baud: baud.parse().or(Err("must end in a baud above 0"))? })
}

impl fmt::Display for ModemAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(place) => write!(f, "kiss+tcp://{place}"),
            Self::Serial { path, baud } => write!(f, "kiss://{}?baud={baud}", path.display()),
        }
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
