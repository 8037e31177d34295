//! One real node outside any world, on a disk in memory whose writes take no time. Its caller is its clock and its radio.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use echelon_incident::{Credentials, Incident};
use echelon_node::{Disk, DiskError, Micros, Node, Output, StartError, Visit, Write};

const OUTPUTS_MAX: usize = 100_000;

/// The keys and values of a disk.
pub type Image = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone)]
struct ImageDisk(Arc<Mutex<Image>>);

impl ImageDisk {
    fn image(&self) -> MutexGuard<'_, Image> {
        self.0.lock().expect("a panic ends the run")
    }

    fn apply(&self, write: Write) {
        match write {
            Write::Put { key, value } => self.image().insert(key, value),
            Write::Delete { key } => self.image().remove(&key),
        };
    }
}

impl Disk for ImageDisk {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        let image = self.image();
        image.range(from.to_vec()..).take_while(|(key, _)| key.as_slice() < to).all(|(key, value)| visit(key, value));
        Ok(())
    }
}

pub struct Solo {
    pub node: Node,
    pub now: Micros,
    disk: ImageDisk,
}

impl Solo {
    pub fn start(
        incident: Arc<Incident>,
        credentials: Credentials,
        image: Image,
        seed: [u8; 32],
        now: Micros,
    ) -> Result<Self, StartError> {
        let disk = ImageDisk(Arc::new(Mutex::new(image)));
        Ok(Self { node: Node::new(incident, credentials, Box::new(disk.clone()), seed, now)?, now, disk })
    }

    pub fn image(&self) -> Image {
        self.disk.image().clone()
    }

    /// Lets the node do all that it can for now. Returns its datagrams and replies, and panics if they never end.
    pub fn drain(&mut self) -> Vec<Output> {
        let mut outputs = Vec::new();
        for _ in 0..OUTPUTS_MAX {
            match self.node.poll_output(self.now) {
                Some(Output::Persist(batch)) => {
                    batch.into_iter().for_each(|write| self.disk.apply(write));
                    self.node.handle_persisted(self.now, Ok(()));
                }
                Some(output) => outputs.push(output),
                None => return outputs,
            }
        }
        panic!("the node's output never ends");
    }
}
