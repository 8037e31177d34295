//! A radio in the wrong hands: it has one node's keys and real links, and says whatever the test likes.

use std::collections::BTreeSet;
use std::sync::Arc;

use echelon_crdt::{Action, Body, Cancel, CommandId, Header, Incarnation, Note, Sample, StreamId, TrackId};
use echelon_incident::{Credentials, NodeId};
use echelon_link::{Ask, Endpoint, Incoming, Time, Transmit};
use echelon_node::wire::{Age, Item, Signed, Statement, encode_samples};
use echelon_sim::{Cluster, Datagram, MILLISECOND, Micros, address};

use super::{Client, Drive, Outsider, destination};

/// How often it dials, and keeps its links alive.
const BEAT: Micros = 200 * MILLISECOND;

pub struct Captured {
    pub credentials: Credentials,
    /// Every item that it has been sent, with the sender.
    pub heard: Vec<(NodeId, Item)>,
    /// The nodes that it has a session with.
    pub peers: BTreeSet<NodeId>,
    endpoint: Endpoint<()>,
    dials: BTreeSet<NodeId>,
    /// The frames that were acknowledged.
    delivered: BTreeSet<(NodeId, u64)>,
    beat_at: Micros,
}

impl Captured {
    /// Stops the node, and takes its keys and its address.
    pub fn take(cluster: &mut Cluster, name: &str) -> Self {
        cluster.kill(name);
        Self::with(cluster, cluster.authority().credentials(cluster.id(name)))
    }

    pub fn with(cluster: &Cluster, credentials: Credentials) -> Self {
        let endpoint = Endpoint::new(cluster.incident().clone(), &credentials, [7; 32]);
        Self {
            credentials,
            heard: Vec::new(),
            peers: BTreeSet::new(),
            endpoint,
            dials: BTreeSet::new(),
            delivered: BTreeSet::new(),
            beat_at: 0,
        }
    }

    pub fn id(&self) -> NodeId {
        self.credentials.node
    }

    /// The present start of a node that it has a session with.
    pub fn start_of(&self, peer: NodeId) -> Incarnation {
        self.endpoint.session(peer).expect("there is a session").greeting().start
    }

    pub fn dial(&mut self, unit: NodeId) {
        self.dials.insert(unit);
    }

    /// Dials a unit, or waits for a device to dial.
    #[track_caller]
    pub fn link(&mut self, cluster: &mut Cluster, name: &str) {
        let peer = cluster.id(name);
        if cluster.incident().founding.is_unit(peer) {
            self.dial(peer);
        }
        self.expect(cluster, &format!("a session with {name}"), |captured, _| captured.peers.contains(&peer));
        self.run_for(cluster, 2 * BEAT);
    }

    /// One frame, which arrives when the cluster next runs.
    pub fn send(&mut self, cluster: &mut Cluster, to: NodeId, payload: &[u8]) {
        let frame = self.seal(cluster.now() as Time, to, payload);
        cluster.inject(self.seat(), to, frame);
    }

    /// Sends one frame, waits for a while, and says whether it was acknowledged.
    pub fn is_acknowledged(&mut self, cluster: &mut Cluster, to: &str, payload: &[u8]) -> bool {
        let to = cluster.id(to);
        let number = self.endpoint.session(to).expect("there is a session").next_number();
        self.send(cluster, to, payload);
        self.run_for(cluster, 5 * BEAT);
        self.delivered.contains(&(to, number))
    }

    /// Sends the items in one frame, and gives it time to be taken in.
    pub fn say(&mut self, cluster: &mut Cluster, to: &str, items: &[Item]) {
        self.send(cluster, cluster.id(to), &items.iter().flat_map(encode).collect::<Vec<_>>());
        self.run_for(cluster, BEAT);
    }

    /// The first command of a new stream of `issuer`'s, signed with the captured key.
    pub fn evacuation(&self, issuer: NodeId, target: NodeId) -> Item {
        let id = StreamId { issuer, epoch: 1, incarnation: [target.0 as u8; 4] }.command(1);
        let header = Header { target, expires_s: None, after: [].into() };
        let signed = self.body(id, &header, Action::Evacuate, "forged");
        command_item(id, header, signed)
    }

    pub fn body(&self, id: CommandId, header: &Header, action: Action, text: &str) -> Signed {
        let signature = Statement::Command(id, header, &action, text).sign(&self.credentials.signing_key());
        Signed::Body(Arc::new(Body {
            action,
            text: text.to_owned(),
            token: None,
            shuts_out: [].into(),
            departures: [].into(),
            signature,
        }))
    }

    /// Signed with the captured key, in the name of `by`.
    pub fn cancellation(&self, id: CommandId, header: &Header, by: NodeId) -> Item {
        let signature = Statement::Cancel(id, header).sign(&self.credentials.signing_key());
        command_item(id, header.clone(), Signed::Cancel(Arc::new(Cancel::new(by, signature))))
    }

    fn seal(&mut self, now: Time, to: NodeId, payload: &[u8]) -> Vec<u8> {
        let session = self.endpoint.session_mut(to).expect("there is a session");
        while let Some(fate) = session.poll_fate(now) {
            self.delivered.extend(fate.delivered.then_some((to, fate.number)));
        }
        self.endpoint.seal(now, to, payload, Ask::Now, ()).expect("there is a session").bytes
    }

    fn receive(&mut self, now: Time, datagram: Datagram) -> Option<Transmit> {
        match self.endpoint.receive(now, address(datagram.from), &datagram.bytes) {
            Incoming::Frame { peer, frame, .. } => {
                self.peers.insert(peer);
                let mut rest = frame.payload.as_slice();
                while let Ok((item, more)) = postcard::take_from_bytes(rest) {
                    self.heard.push((peer, item));
                    rest = more;
                }
            }
            Incoming::Opened(peer) => {
                self.dials.remove(&peer);
                self.peers.insert(peer);
            }
            Incoming::Answer(reply) | Incoming::Refused(_, Some(reply)) => return Some(reply),
            _ => {}
        }
        None
    }
}

impl Outsider for Captured {
    fn seat(&self) -> NodeId {
        self.id()
    }

    fn exchange(&mut self, now: Micros, heard: Vec<Datagram>) -> Vec<(NodeId, Vec<u8>)> {
        let time = now as Time;
        let mut out: Vec<_> = heard.into_iter().filter_map(|datagram| self.receive(time, datagram)).collect();
        if now >= self.beat_at {
            self.beat_at = now + BEAT;
            out.extend(self.dials.iter().filter_map(|&unit| Some(self.endpoint.dial(time, unit)?.0)));
            for peer in self.peers.clone() {
                out.push(Transmit { peer, heard_at: None, bytes: self.seal(time, peer, &[]) });
            }
        }
        out.into_iter().map(|Transmit { peer, heard_at, bytes }| (destination(peer, heard_at), bytes)).collect()
    }
}

#[track_caller]
pub fn assert_refused(cluster: &mut Cluster, captured: &mut Captured, by: &str, counter: &str, item: Item) {
    let before = cluster.at(by).counter(counter);
    captured.say(cluster, by, std::slice::from_ref(&item));
    assert_eq!(cluster.at(by).counter(counter), before + 1, "{counter} on {by}, after {item:?}");
}

pub fn encode(item: &Item) -> Vec<u8> {
    postcard::to_stdvec(item).unwrap()
}

pub fn command_item(id: CommandId, header: Header, signed: Signed) -> Item {
    Item::Command {
        id,
        header,
        dated: echelon_node::wire::Dating::Close,
        age: Age::at_most(0),
        slack: Age::at_most(0),
        signed,
    }
}

/// An event with this text, as the wire carries it.
pub fn sample_bytes(cluster: &Cluster, text: &str) -> Vec<u8> {
    let note = Some(Box::new(Note { kind: None, text: Some(text.to_owned()), ..Default::default() }));
    encode_samples(&cluster.incident().settings.catalogue, 0, &[&Sample { at: Some(0), note, ..Sample::default() }])
}

pub fn track_of(device: NodeId) -> TrackId {
    TrackId { device, incarnation: [7; 4] }
}

pub fn critical_item(cluster: &Cluster, device: &str, number: u32, text: &str) -> Item {
    Item::Critical { track: track_of(cluster.id(device)), number, sample: sample_bytes(cluster, text) }
}
