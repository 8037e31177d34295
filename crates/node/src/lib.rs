//! An Echelon node as a state machine with no IO, clock or randomness of its own.

mod io;

use std::net::SocketAddr;
use std::sync::Arc;

use echelon_api::Request;
use echelon_incident::{Credentials, Incident};
pub use io::*;

/// After any `handle_*` call, and when the time from `poll_timeout` comes, call `poll_output` until it gives `None`.
pub struct Node;

#[allow(unused_variables)]
impl Node {
    /// `seed` must be fresh randomness at every start.
    pub fn new(
        incident: Arc<Incident>,
        credentials: Credentials,
        disk: Box<dyn Disk>,
        seed: [u8; 32],
        now: Micros,
    ) -> Result<Self, StartError> {
        todo!()
    }

    pub fn handle_datagram(&mut self, now: Micros, from: SocketAddr, bytes: &[u8]) {
        todo!()
    }

    /// Every request gets exactly one reply, unless it is forgotten first.
    pub fn handle_request(&mut self, now: Micros, id: RequestId, request: Request) {
        todo!()
    }

    /// Drops a held read whose client has gone.
    pub fn forget_request(&mut self, id: RequestId) {
        todo!()
    }

    /// An error means that nothing of the batch was written.
    pub fn handle_persisted(&mut self, now: Micros, result: Result<(), DiskError>) {
        todo!()
    }

    pub fn poll_output(&mut self, now: Micros) -> Option<Output> {
        todo!()
    }

    /// When `poll_output` next has work, if nothing else happens first.
    pub fn poll_timeout(&self) -> Micros {
        todo!()
    }
}
