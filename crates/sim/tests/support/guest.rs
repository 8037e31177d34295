//! A real node outside the cluster, whose disk and clock the test chooses.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use echelon_api::{ApiError, Reply, Request};
use echelon_incident::{Credentials, NodeId};
use echelon_node::{Disk, DiskError, Node, Output, StartError, Visit, Write};
use echelon_sim::{Cluster, Datagram, Micros};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Client, Outsider, address, destination};

const OUTPUTS_MAX: usize = 100_000;

pub type Image = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone)]
struct ImageDisk(Arc<Mutex<Image>>);

impl Disk for ImageDisk {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        let image = self.0.lock().unwrap();
        image.range(from.to_vec()..).take_while(|(key, _)| key.as_slice() < to).all(|(key, value)| visit(key, value));
        Ok(())
    }
}

/// Its writes take no time.
pub struct Guest {
    node: Node,
    seat: NodeId,
    disk: ImageDisk,
    clock: Micros,
    /// The cluster's time when the clock was last moved on.
    seen: Micros,
    outgoing: Vec<(NodeId, Vec<u8>)>,
}

impl Guest {
    /// Starts `name` on a copy of `image`, with its monotonic clock reading `clock`.
    pub fn start(cluster: &Cluster, name: &str, seat: NodeId, image: Image, clock: Micros) -> Result<Self, StartError> {
        Self::with(cluster, cluster.authority().credentials(cluster.id(name)), seat, image, clock)
    }

    pub fn with(
        cluster: &Cluster,
        credentials: Credentials,
        seat: NodeId,
        image: Image,
        clock: Micros,
    ) -> Result<Self, StartError> {
        let disk = ImageDisk(Arc::new(Mutex::new(image)));
        let seed = ChaCha8Rng::seed_from_u64(cluster.now() ^ clock).random();
        let node = Node::new(cluster.incident().clone(), credentials, Box::new(disk.clone()), seed, clock)?;
        Ok(Self { node, seat, disk, clock, seen: cluster.now(), outgoing: Vec::new() })
    }

    pub fn image(&self) -> Image {
        self.disk.0.lock().unwrap().clone()
    }

    /// Gives the reply, if one came.
    fn drain(&mut self) -> Option<Result<Reply, ApiError>> {
        let mut reply = None;
        for _ in 0..OUTPUTS_MAX {
            match self.node.poll_output(self.clock) {
                Some(Output::Send { peer, heard_at, bytes }) => {
                    self.outgoing.push((destination(peer, heard_at), bytes))
                }
                Some(Output::Persist(batch)) => self.persist(batch),
                Some(Output::Reply(_, outcome)) => reply = Some(outcome),
                None => return reply,
            }
        }
        panic!("the node's output never ends");
    }

    fn persist(&mut self, batch: Vec<Write>) {
        for write in batch {
            let mut image = self.disk.0.lock().unwrap();
            match write {
                Write::Put { key, value } => image.insert(key, value),
                Write::Delete { key } => image.remove(&key),
            };
        }
        self.node.handle_persisted(self.clock, Ok(()));
    }
}

impl Client for Guest {
    fn call(&mut self, request: Request) -> Result<Reply, ApiError> {
        self.node.handle_request(self.clock, 0, request);
        self.drain().expect("a call that doesn't wait is answered once the disk has been written")
    }
}

impl Outsider for Guest {
    fn seat(&self) -> NodeId {
        self.seat
    }

    fn exchange(&mut self, now: Micros, heard: Vec<Datagram>) -> Vec<(NodeId, Vec<u8>)> {
        self.clock += now - std::mem::replace(&mut self.seen, now);
        for Datagram { from, bytes, .. } in heard {
            self.node.handle_datagram(self.clock, address(from), &bytes);
        }
        self.drain();
        std::mem::take(&mut self.outgoing)
    }
}
