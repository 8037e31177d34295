//! A node's radios, and where a packet came from. This file alone knows whether an address is one of IP or of a net.

use std::fmt;
use std::net::SocketAddr;

use echelon_incident::{NodeId, Radio};

use crate::Time;
use crate::channel::Channel;
use crate::estimate::Estimate;

/// What UDP and IP add to every packet.
const IPV4_HEADER_BYTES: usize = 28;
const IPV6_HEADER_BYTES: usize = 48;

/// One of a node's own radios. It means nothing to another node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RadioId(u8);

impl RadioId {
    /// Every node has this one, with the incident's settings.
    pub const FIRST: Self = Self(0);
}

/// One of our radios, and a sender on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    pub radio: RadioId,
    sender: Sender,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sender {
    Socket(SocketAddr),
    /// By its own account.
    Station(NodeId),
}

impl Address {
    pub fn udp(radio: RadioId, socket: SocketAddr) -> Self {
        Self { radio, sender: Sender::Socket(socket) }
    }

    pub fn on_net(radio: RadioId, station: NodeId) -> Self {
        Self { radio, sender: Sender::Station(station) }
    }

    /// `None` unless it is on a net.
    pub fn station(self) -> Option<NodeId> {
        if let Sender::Station(station) = self.sender { Some(station) } else { None }
    }

    /// For the driver, to send to. A station on a net has the unspecified address.
    pub fn socket(self) -> SocketAddr {
        if let Sender::Socket(socket) = self.sender { socket } else { ([0; 4], 0).into() }
    }

    /// What the medium adds to every packet to or from here.
    pub fn header_bytes(self) -> usize {
        if self.socket().ip().to_canonical().is_ipv4() { IPV4_HEADER_BYTES } else { IPV6_HEADER_BYTES }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.sender {
            Sender::Socket(socket) => socket.fmt(formatter),
            Sender::Station(_) => formatter.write_str("the net"),
        }
    }
}

/// Each radio's settings, and its period: see [`Estimate::period`].
pub(crate) struct Radios(Vec<(Radio, Time)>);

impl Radios {
    pub fn new(first: Radio) -> Self {
        Self(vec![(first, 0)])
    }

    pub fn add(&mut self, settings: Radio) -> RadioId {
        let id = RadioId(self.0.len().try_into().expect("a node has few radios"));
        self.0.push((settings, 0));
        id
    }

    pub fn set_period(&mut self, radio: RadioId, period: Time) {
        self.0[usize::from(radio.0)].1 = period;
    }

    /// `kbps` is the link's own rate, if it has one. A net has one rate for all.
    pub fn towards(&self, peer: Address, kbps: Option<f64>) -> (Radio, Time) {
        let (settings, period) = self.0[usize::from(peer.radio.0)];
        (Radio { kbps: kbps.filter(|_| peer.station().is_none()).unwrap_or(settings.kbps), ..settings }, period)
    }

    pub fn channel_to(&self, peer: Address, kbps: Option<f64>) -> Channel {
        let mut channel = Channel::new(self.towards(peer, kbps).0, peer);
        channel.has_own_rate = kbps.is_some() && peer.station().is_none();
        channel
    }

    pub fn estimate_of(&self, peer: Address, kbps: Option<f64>) -> Estimate {
        let (settings, period) = self.towards(peer, kbps);
        Estimate { period, is_on_net: peer.station().is_some(), ..Estimate::new(settings) }
    }

    /// A peer that has yet to answer may be on the slowest radio, at an address with the longest headers.
    pub fn air_time(&self, peer: Option<Address>, payload_bytes: usize) -> Time {
        let Some(peer) = peer else {
            let on = |&(settings, _): &(Radio, Time)| Channel::air_time_on(settings, payload_bytes + IPV6_HEADER_BYTES);
            return self.0.iter().map(on).max().unwrap_or_default();
        };
        self.channel_to(peer, None).air_time(payload_bytes)
    }
}
