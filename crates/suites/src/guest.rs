//! A real node outside the cluster, whose disk and clock the test chooses.

use echelon_api::{ApiError, Reply, Request};
use echelon_incident::{Credentials, NodeId};
use echelon_node::{Output, StartError};
pub use echelon_sim::Image;
use echelon_sim::{Cluster, Datagram, Micros, Solo, address};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Client, Outsider, destination};

/// Its writes take no time.
pub struct Guest {
    solo: Solo,
    seat: NodeId,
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
        let seed = ChaCha8Rng::seed_from_u64(cluster.now() ^ clock).random();
        let solo = Solo::start(cluster.incident().clone(), credentials, image, seed, clock)?;
        Ok(Self { solo, seat, seen: cluster.now(), outgoing: Vec::new() })
    }

    pub fn image(&self) -> Image {
        self.solo.image()
    }

    pub fn set_store_unchecked(&mut self, is_unchecked: bool) {
        self.solo.node.set_store_unchecked(is_unchecked);
    }

    /// Gives the reply, if one came.
    fn drain(&mut self) -> Option<Result<Reply, ApiError>> {
        let mut reply = None;
        for output in self.solo.drain() {
            match output {
                Output::Frame { .. } => unreachable!("it has no radio on a net"),
                Output::Send { peer, heard_at, bytes } => self.outgoing.push((destination(peer, heard_at), bytes)),
                Output::Reply(_, outcome) => reply = Some(outcome),
                Output::Persist(_) => unreachable!("it saves its own batches"),
            }
        }
        reply
    }
}

impl Client for Guest {
    fn call(&mut self, request: Request) -> Result<Reply, ApiError> {
        // A device's read of its crew's positions waits for an answer, which can't come here.
        let may_wait = matches!(request, Request::Positions(_));
        self.solo.node.handle_request(self.solo.now, 0, request);
        let mut reply = self.drain();
        if may_wait && reply.is_none() {
            self.solo.now += 3 * echelon_sim::SECOND;
            reply = self.drain();
        }
        reply.expect("a call that doesn't wait is answered once the disk has been written")
    }
}

impl Outsider for Guest {
    fn seat(&self) -> NodeId {
        self.seat
    }

    fn exchange(&mut self, now: Micros, heard: Vec<Datagram>) -> Vec<(NodeId, Vec<u8>)> {
        self.solo.now += now - std::mem::replace(&mut self.seen, now);
        for Datagram { from, bytes, .. } in heard {
            self.solo.node.handle_datagram(self.solo.now, address(from), &bytes);
        }
        self.drain();
        std::mem::take(&mut self.outgoing)
    }
}
