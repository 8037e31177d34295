//! The socket between hosts, and all that they can say to each other.

use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, SyncSender};

use anyhow::{Context, Result};
use echelon_incident::NodeId;
use echelon_scenario::{HostId, Micros, Share};
use serde::{Deserialize, Serialize};

use super::Hosts;
use super::pulse::Beacon;
use crate::emulator::Port;

/// Two seconds' worth from the most hosts. Any more are dropped, as a network might.
const BEACONS_WAITING_MAX: usize = 20_000;

/// A packet between nodes of two hosts.
#[derive(Debug, Serialize, Deserialize)]
pub struct Radio {
    pub from: NodeId,
    pub to: NodeId,
    /// Whether it has been through its link, which lives on the host of the lower end.
    pub carried: bool,
    /// If so, when it is due. Otherwise when it was sent.
    pub at: Micros,
    pub bytes: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Radio(Radio),
    Beacon(Beacon),
}

/// A beacon as it came in.
pub(super) struct Heard {
    pub from: HostId,
    pub at: Micros,
    pub same_plan: bool,
    pub beacon: Beacon,
}

/// A datagram is its sender, plan and message, then a hash of those that is keyed by the secret.
pub struct Mesh {
    pub share: Share,
    pub port: Port,
    addresses: Vec<SocketAddr>,
    key: [u8; 32],
    plan: u64,
    beacons: SyncSender<Heard>,
}

impl Mesh {
    pub(super) fn bind(hosts: &Hosts) -> Result<(Self, Receiver<Heard>)> {
        let port = Port::bind(hosts.listen).with_context(|| {
            format!("can't listen on {}; check --host-index, or give another address with --listen", hosts.listen)
        })?;
        let key = blake3::derive_key("echelon 1 hosts' mesh", &hosts.secret);
        let (share, addresses) = (hosts.share.clone(), hosts.addresses.clone());
        let (beacons, heard) = mpsc::sync_channel(BEACONS_WAITING_MAX);
        Ok((Self { share, port, addresses, key, plan: hosts.plan, beacons }, heard))
    }

    pub(super) fn host_count(&self) -> HostId {
        self.addresses.len() as HostId
    }

    /// Says whether the socket took it.
    pub fn send_radio(&self, radio: Radio) -> bool {
        self.send(self.share.owner(radio.to), &Message::Radio(radio))
    }

    pub(super) fn send_beacon(&self, host: HostId, beacon: Beacon) {
        self.send(host, &Message::Beacon(beacon));
    }

    fn send(&self, host: HostId, message: &Message) -> bool {
        let mut datagram = postcard::to_stdvec(&(self.share.host(), self.plan, message)).expect("a message serialises");
        datagram.extend(blake3::keyed_hash(&self.key, &datagram).as_bytes());
        self.port.socket.send_to(&datagram, self.addresses[usize::from(host)]).is_ok()
    }

    /// Gives a packet for one of this host's nodes, passes a beacon to the pulse, and drops anything else.
    pub fn open(&self, datagram: &[u8], at: Micros) -> Option<Radio> {
        let (body, hash) = datagram.split_last_chunk::<32>()?;
        if blake3::keyed_hash(&self.key, body) != *hash {
            return None;
        }
        let (from, plan, message): (HostId, u64, Message) = postcard::from_bytes(body).ok()?;
        let same_plan = plan == self.plan;
        match message {
            Message::Beacon(beacon) if from < self.host_count() => {
                let _ = self.beacons.try_send(Heard { from, at, same_plan, beacon });
                None
            }
            Message::Radio(radio) if same_plan && radio.from.0.max(radio.to.0) < self.share.incident_nodes() => {
                self.share.has(radio.to).then_some(radio)
            }
            _ => None,
        }
    }
}
