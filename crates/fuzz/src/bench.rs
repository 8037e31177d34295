//! One real node, on a disk in memory whose writes take no time.

use std::sync::{Arc, Mutex};

use echelon_api::{CommandsQuery, CursorQuery, EventsQuery, Request, Stale, StateFilter, UnitQuery};
use echelon_incident::NodeId;
use echelon_node::{Disk, DiskError, Micros, Node, Output, StartError, Visit, Write};

use crate::past::{CREW, Image, PAST, device_writes, evacuation};

const OUTPUTS_MAX: usize = 100_000;

#[derive(Clone)]
struct MemoryDisk(Arc<Mutex<Image>>);

impl Disk for MemoryDisk {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        let image = self.0.lock().expect("a panic ends the run");
        image.range(from.to_vec()..).take_while(|(key, _)| key.as_slice() < to).all(|(key, value)| visit(key, value));
        Ok(())
    }
}

pub struct Bench {
    pub id: NodeId,
    pub node: Node,
    pub now: Micros,
    disk: MemoryDisk,
}

impl Bench {
    pub fn start(id: NodeId, image: Image, seed: u8) -> Result<Self, StartError> {
        let disk = MemoryDisk(Arc::new(Mutex::new(image)));
        let credentials = PAST.credentials[id.0 as usize].clone();
        let node = Node::new(PAST.incident.clone(), credentials, Box::new(disk.clone()), [seed; 32], 0)?;
        Ok(Self { id, node, now: 0, disk })
    }

    pub fn image(&self) -> Image {
        self.disk.0.lock().expect("a panic ends the run").clone()
    }

    /// Lets the node do all that it can for now, and returns what it sent.
    pub fn drain(&mut self) -> Vec<(NodeId, Vec<u8>)> {
        let mut sent = Vec::new();
        for _ in 0..OUTPUTS_MAX {
            match self.node.poll_output(self.now) {
                Some(Output::Send { peer, bytes, .. }) => sent.push((peer, bytes)),
                Some(Output::Persist(batch)) => self.persist(batch),
                Some(_) => {}
                None => return sent,
            }
        }
        panic!("the node's output never ends");
    }

    fn persist(&mut self, batch: Vec<Write>) {
        for write in batch {
            let mut image = self.disk.0.lock().expect("a panic ends the run");
            match write {
                Write::Put { key, value } => image.insert(key, value),
                Write::Delete { key } => image.remove(&key),
            };
        }
        self.node.handle_persisted(self.now, Ok(()));
    }

    /// Reads and writes of the main kinds. Any may be refused.
    pub fn call_everything(&mut self) {
        let stale = Some(Stale::Ok);
        let query = UnitQuery { unit: None, stale };
        let reads = [
            Request::Status,
            Request::Events(EventsQuery::default()),
            Request::Inbox(CursorQuery::default()),
            Request::Commands(CommandsQuery { unit: None, state: Some(StateFilter::All), stale }),
            Request::Roster(query.clone()),
            Request::Positions(query.clone()),
            Request::Summary(query),
        ];
        for (id, request) in (0..).zip(reads.into_iter().chain(device_writes()).chain([evacuation(CREW, None)])) {
            self.node.handle_request(self.now, id, request);
            self.drain();
        }
    }
}
