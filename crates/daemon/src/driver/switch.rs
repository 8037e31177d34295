//! A node's way to the process's radio, and to the other nodes in that process, which are the units that its own node hosts.
//!
//! The host's switch has the sockets. Datagrams pass between nodes by queues that drop what they have no room for, as a radio does.

mod knocks;
mod names;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use echelon_incident::address::Addresses;
use echelon_incident::{Incident, NodeId, Topology};
use echelon_node::{Envelope, Micros};
use tokio::sync::mpsc::{self, Receiver, Sender};

pub use self::knocks::KNOCK_EVERY;
use self::knocks::{Leads, knock, knocker};
use self::names::Names;
use super::Radio;
use crate::clock::now;
use crate::folder::{AddressBook, random_bytes};

const QUEUED_MAX: usize = 1_024;
/// How many are taken before the node may send again.
const RECEIVES_MAX: usize = 16;

pub enum To {
    /// Where a datagram came from.
    Answer(SocketAddr),
    Dial(Sought),
}

/// A unit that is silent, and all the places where it may be.
pub struct Sought {
    /// The one whose process it runs in.
    pub host: NodeId,
    pub listed: Option<Addresses>,
    /// Behind NAT it has no other address.
    pub last_heard_at: Option<SocketAddr>,
}

enum Datagram {
    In(SocketAddr, Vec<u8>),
    /// For the host to send.
    Out(To, Vec<u8>),
}

#[derive(Clone, Default)]
struct Queues(Arc<Mutex<BTreeMap<NodeId, Sender<Datagram>>>>);

impl Queues {
    fn add(&self, node: NodeId) -> Receiver<Datagram> {
        let (sender, receiver) = mpsc::channel(QUEUED_MAX);
        self.0.lock().expect("nothing panics under this lock").insert(node, sender);
        receiver
    }

    fn pass(&self, to: NodeId, datagram: Datagram) {
        if let Some(queue) = self.0.lock().expect("nothing panics under this lock").get(&to) {
            let _ = queue.try_send(datagram);
        }
    }
}

/// What a node sees as the address of another in its process. No socket has port 0.
fn inner_address(node: NodeId) -> SocketAddr {
    (Ipv4Addr::from_bits(node.0), 0).into()
}

fn inner_node(address: SocketAddr) -> Option<NodeId> {
    let SocketAddr::V4(address) = address else { return None };
    (address.port() == 0).then(|| NodeId(address.ip().to_bits()))
}

/// A unit answers by the way of the first copy to reach it, and that way may not lead back. So one datagram in three goes to a
/// single place.
fn for_one_datagram(places: &[SocketAddr]) -> &[SocketAddr] {
    let [lot, place, ..] = random_bytes();
    let alone = places.iter().cycle().nth(place.into()).filter(|_| lot % 3 == 0);
    alone.map_or(places, std::slice::from_ref)
}

pub struct Switch {
    me: NodeId,
    host: NodeId,
    /// Only the host has it.
    radio: Option<Radio>,
    names: Names,
    leads: Leads,
    fingerprint: [u8; 32],
    queues: Queues,
    queue: Receiver<Datagram>,
}

impl Switch {
    /// It keeps the addresses of names in `data`.
    pub fn new(incident: &Incident, host: NodeId, radio: Radio, data: &Path) -> Self {
        let queues = Queues::default();
        Self {
            me: host,
            host,
            radio: Some(radio),
            names: Names::kept_in(data),
            leads: Leads::default(),
            fingerprint: incident.fingerprint(),
            queue: queues.add(host),
            queues,
        }
    }

    pub fn for_hosted(&self, unit: NodeId) -> Self {
        Self {
            me: unit,
            host: self.host,
            radio: None,
            names: Names::default(),
            leads: Leads::default(),
            fingerprint: self.fingerprint,
            queue: self.queues.add(unit),
            queues: self.queues.clone(),
        }
    }

    /// Where the host listens, or will.
    pub fn address(&self) -> Option<SocketAddr> {
        self.radio.as_ref().map(Radio::address)
    }

    /// As [`Radio::retry`].
    pub fn retry(&mut self, now: Micros) -> bool {
        self.radio.as_mut().is_some_and(|radio| radio.retry(now))
    }

    /// As [`Radio::follow`].
    pub fn follow(&mut self, tree: &Topology, book: &AddressBook) {
        if let Some((radio, Ok(dialled_at))) = self.radio.as_mut().zip(tree.address(self.me).map(str::parse)) {
            let others = tree
                .units_in(tree.top())
                .iter()
                .chain(tree.deputy().map(|it| it.0))
                .map(NodeId)
                .filter(|&unit| unit != self.me)
                .collect::<Vec<_>>();
            radio.follow(&dialled_at, others.into_iter().filter_map(|unit| book.get(unit)));
        }
    }

    /// Asks a unit to dial this process where the knock comes from. Many can't be reached, so a failure is no news.
    pub fn knock(&mut self, host: NodeId, listed: Option<Addresses>) {
        let bytes = knock(&self.fingerprint, self.host, host);
        let _ = self.put_out(To::Dial(Sought { host, listed, last_heard_at: None }), bytes);
    }

    pub fn send(&mut self, tree: &Topology, peer: NodeId, to: To, bytes: Vec<u8>) -> io::Result<()> {
        let inner = match to {
            To::Answer(address) => inner_node(address),
            _ => (tree.host_of(peer) == self.host).then_some(peer),
        };
        if let Some(node) = inner {
            self.queues.pass(node, Datagram::In(inner_address(self.me), bytes));
            return Ok(());
        }
        // An answer to a stranger names this node as its peer.
        if let To::Answer(address) = to
            && peer != self.me
            && tree.is_unit(peer)
        {
            let host = tree.host_of(peer);
            self.names.note_heard(now(), host, address, || tree.address(host)?.parse().ok());
        }
        self.put_out(to, if peer != self.me && tree.is_hosted(peer) { Envelope::around(peer, &bytes) } else { bytes })
    }

    fn put_out(&mut self, to: To, bytes: Vec<u8>) -> io::Result<()> {
        match (&mut self.radio, to) {
            (Some(radio), To::Answer(address)) => radio.answer(address, &bytes)?,
            (Some(radio), To::Dial(Sought { host, listed, last_heard_at })) => {
                let leads = self.leads.spend(host, bytes.len());
                let mut outcomes = Vec::from_iter(leads.iter().map(|&address| radio.answer(address, &bytes)));
                let last_heard_at = last_heard_at.or(self.names.last_heard_at(host, listed.as_ref()));
                let mut dialled = Vec::new();
                for name in listed.iter().flat_map(Addresses::each).cloned() {
                    match self.names.resolve(now(), name) {
                        Ok(Some(address)) => dialled.push(address),
                        other => outcomes.push(other.map(drop)),
                    }
                }
                let places = dialled.iter().copied().chain(last_heard_at).filter(|address| !leads.contains(address));
                for &address in for_one_datagram(&Vec::from_iter(BTreeSet::from_iter(places))) {
                    let is_listed = dialled.contains(&address);
                    outcomes.push(if is_listed { radio.dial(address, &bytes) } else { radio.answer(address, &bytes) });
                }
                let unknown = "no command post has said where it is, and it has no address in addresses.txt";
                outcomes.into_iter().reduce(Result::or).unwrap_or_else(|| Err(io::Error::other(unknown)))?;
            }
            (None, to) => self.queues.pass(self.host, Datagram::Out(to, bytes)),
        }
        Ok(())
    }

    /// Gives `take` the datagrams that are waiting for this node, and passes on the others.
    pub fn poll_receive(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
        mut take: impl FnMut(SocketAddr, &[u8]),
    ) -> Poll<()> {
        let sort = |from, bytes: &[u8]| match Envelope::open(bytes) {
            Some((unit, packet)) if unit != self.me => self.queues.pass(unit, Datagram::In(from, packet.to_vec())),
            _ => match knocker(&self.fingerprint, self.host, bytes) {
                Some(unit) => self.leads.note(unit, from),
                None => take(from, bytes),
            },
        };
        let mut outcome = self.radio.as_mut().map_or(Poll::Pending, |radio| radio.poll_receive(context, buffer, sort));
        for _ in 0..RECEIVES_MAX {
            match self.queue.poll_recv(context) {
                Poll::Ready(Some(Datagram::In(from, bytes))) => take(from, &bytes),
                // The host's own datagrams report a radio that fails.
                Poll::Ready(Some(Datagram::Out(to, bytes))) => _ = self.put_out(to, bytes),
                _ => break,
            }
            outcome = Poll::Ready(());
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use echelon_incident::{Authority, Settings, Tree};

    use super::*;

    #[tokio::test]
    async fn each_address_of_a_silent_unit_gets_some_datagrams_that_no_other_does() {
        let tree = Tree::from_shape("1x1x1x1".parse().unwrap());
        let incident = Incident::new(tree, Settings::default(), &Authority::from_seed([1; 32])).unwrap();
        let (radio, data) = (Radio::open("127.0.0.1:0".parse().unwrap()).unwrap(), tempfile::tempdir().unwrap());
        let mut switch = Switch::new(&incident, NodeId(1), radio, data.path());
        let terminals = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [one, other] = terminals.each_ref().map(|socket| socket.local_addr().unwrap());
        for number in 1..=150 {
            let sought = Sought { host: NodeId(0), listed: format!("{one} {other}").parse().ok(), last_heard_at: None };
            switch.put_out(To::Dial(sought), vec![number]).unwrap();
        }
        let [first, second] = terminals.map(|socket| {
            switch.put_out(To::Answer(socket.local_addr().unwrap()), vec![0]).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            BTreeSet::from_iter(std::iter::from_fn(|| {
                let mut number = [0];
                socket.recv(&mut number).unwrap();
                Some(number[0]).filter(|&number| number > 0)
            }))
        });
        assert_eq!(first.union(&second).count(), 150);
        assert!(!first.is_subset(&second) && !second.is_subset(&first), "bug 2025");
    }
}
