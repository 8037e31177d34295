//! Where a node's radio may be told to listen, and where a unit may be dialled.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

/// The longest that a change to the tree may give.
pub const BYTES_MAX: usize = 1_024;

/// An IP address, with or without a port. The error says what to give instead.
pub fn read(text: &str, default_port: u16) -> Result<SocketAddr, String> {
    let spellings = [text.to_owned(), format!("{text}:{default_port}"), format!("[{text}]:{default_port}")];
    match spellings.iter().find_map(|spelling| spelling.parse().ok()) {
        Some(address) => check(address),
        None if text.contains('%') => Err(ZONE.to_owned()),
        None => Err("give an IP address, with or without a port, such as 192.0.2.7:17000".to_owned()),
    }
}

const ADVICE: &str =
    "give the IP address or DNS name, and port, that others dial, such as 192.0.2.7:17000 or d1.example.org:17000";
const ZONE: &str =
    "a link-local address needs its interface's number, which `ip link` shows, as in fe80::1%2 or [fe80::1%2]:17000";

/// Refuses one at which no machine could ever listen.
pub fn check(address: SocketAddr) -> Result<SocketAddr, String> {
    let ip = address.ip().to_canonical();
    match address {
        SocketAddr::V6(v6) if v6.ip().is_unicast_link_local() && v6.scope_id() == 0 => Err(ZONE.to_owned()),
        _ if ip.is_multicast() || matches!(ip, IpAddr::V4(ip) if ip.is_broadcast()) => {
            Err("that is the address of a group, so give the radio's own".to_owned())
        }
        _ => Ok(address),
    }
}

/// Where a unit is dialled.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Dialled {
    Ip(SocketAddr),
    /// A DNS name in small letters, and a port.
    Name(String, u16),
}

impl Dialled {
    pub fn port(&self) -> u16 {
        self.listening().port()
    }

    /// Where its relay listens, unless told otherwise. The address may be a gateway's, so it takes all of its own.
    pub fn listening(&self) -> SocketAddr {
        match *self {
            Self::Ip(address) if address.ip().is_loopback() => address,
            Self::Ip(SocketAddr::V6(address)) => (Ipv6Addr::UNSPECIFIED, address.port()).into(),
            Self::Ip(address) => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
            Self::Name(_, port) => (Ipv4Addr::UNSPECIFIED, port).into(),
        }
    }
}

/// Its last label starts with a letter, as a resolver would take `10.0.7` for an IP address.
fn is_dns_name(name: &str) -> bool {
    let is_label = |label: &str| {
        let is_plain = label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        (1..=63).contains(&label.len()) && is_plain && label.trim_matches('-') == label
    };
    let labels = || name.strip_suffix('.').unwrap_or(name).rsplit('.');
    name.len() <= 253 && labels().all(is_label) && labels().take(1).all(|last| last.starts_with(char::is_alphabetic))
}

/// Refuses one that no one could dial. The error says what to give instead.
impl FromStr for Dialled {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let dialled = match text.parse().map(check) {
            Ok(address) => Some(address?).filter(|at| !at.ip().to_canonical().is_unspecified()).map(Self::Ip),
            Err(_) => {
                let parts = text.rsplit_once(':').filter(|(name, _)| is_dns_name(name));
                parts.and_then(|(name, port)| Some(Self::Name(name.to_ascii_lowercase(), port.parse().ok()?)))
            }
        };
        dialled.filter(|dialled| dialled.port() != 0).ok_or_else(|| ADVICE.to_owned())
    }
}

impl fmt::Display for Dialled {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Name(name, port) => write!(formatter, "{name}:{port}"),
        }
    }
}

/// All the places where one unit is dialled, of which there is at least one. As text they have commas between them.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Addresses(Vec<Dialled>);

impl Addresses {
    /// Each gets a copy of every datagram while the unit is silent.
    const MAX: usize = 4;

    pub fn each(&self) -> &[Dialled] {
        &self.0
    }

    /// If it is just one IP address.
    pub fn as_ip(&self) -> Option<SocketAddr> {
        if let [Dialled::Ip(address)] = self.0[..] { Some(address) } else { None }
    }

    /// The first one's. Any other is a gateway's.
    pub fn port(&self) -> u16 {
        self.0[0].port()
    }

    /// As [`Dialled::listening`]. A socket on `[::]` takes both families.
    pub fn listening(&self) -> SocketAddr {
        match &self.0[..] {
            [only] => only.listening(),
            all if all.iter().any(|one| one.listening().is_ipv6()) => (Ipv6Addr::UNSPECIFIED, self.port()).into(),
            _ => (Ipv4Addr::UNSPECIFIED, self.port()).into(),
        }
    }

    /// These and then those, however many that makes.
    pub fn and(mut self, other: Self) -> Self {
        self.0.extend(Vec::from_iter(other.0.into_iter().filter(|one| !self.0.contains(one))));
        self
    }

    pub fn meets(&self, other: &Self) -> bool {
        self.0.iter().any(|one| other.0.contains(one))
    }

    pub fn split(text: &str) -> impl Iterator<Item = &str> {
        text.split(|c: char| c.is_whitespace() || ",;".contains(c)).filter(|part| !part.is_empty())
    }
}

impl From<SocketAddr> for Addresses {
    fn from(address: SocketAddr) -> Self {
        Self(vec![Dialled::Ip(address)])
    }
}

impl FromStr for Addresses {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut all = Self(Vec::new());
        for part in Self::split(text) {
            let name_it = |advice| if part == text { advice } else { format!("in place of {part:?}, {advice}") };
            let one = part.parse().map_err(name_it)?;
            if !all.0.contains(&one) {
                all.0.push(one);
            }
            if all.0.len() > Self::MAX || all.to_string().len() > BYTES_MAX {
                return Err(format!("give at most {} addresses, of {BYTES_MAX} bytes in all", Self::MAX));
            }
        }
        if all.0.is_empty() { Err(ADVICE.to_owned()) } else { Ok(all) }
    }
}

impl fmt::Display for Addresses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.0.iter().map(Dialled::to_string)).join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn several_addresses_are_read_however_they_are_parted() {
        let all: Addresses = " A.example:1; [fd00::2]:2 ,a.example:1,".parse().unwrap();
        assert_eq!([all.to_string(), all.listening().to_string()], ["a.example:1,[fd00::2]:2", "[::]:1"]);
        for (bad, cause) in [(",", "give the IP"), ("a:1,b", "in place of \"b\""), ("a:1 b:1 c:1 d:1 e:1", "at most 4")]
        {
            assert!(bad.parse::<Addresses>().unwrap_err().contains(cause), "{bad}");
        }
    }

    #[test]
    fn only_what_someone_could_dial_is_read() {
        for good in ["192.0.2.7:1", "[fd00::2]:1", "d1.example.org:17000", "d1.example.org.:1", "relay-7:1"] {
            assert_eq!(good.to_uppercase().parse::<Dialled>().unwrap().to_string(), good);
        }
        let addresses =
            ["0.0.0.0:1", "224.0.0.1:1", "192.0.2.7:0", "192.0.2:1", "192.0.2.777:1", "0x7f:1", "fd00::2:1"];
        let names = ["d1.example", "d1.example:0", "d1.example:70000", "udp://d1.example:1", "d1..example:1", "a b:1"];
        for bad in addresses.into_iter().chain(names) {
            assert!(bad.parse::<Dialled>().is_err(), "{bad}");
        }
    }
}
