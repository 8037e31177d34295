//! One real node outside any world, on a disk in memory whose writes take no time. Its caller is its clock and radio.

use std::sync::Arc;

use echelon_incident::{Credentials, Incident};
use echelon_node::{Micros, Node, Output, StartError, convert_catalogue};

use crate::disk::{Image, Pages, SharedDisk, Twins};

const OUTPUTS_MAX: usize = 100_000;

pub struct Solo {
    pub node: Node,
    pub now: Micros,
    disk: SharedDisk,
}

impl Solo {
    pub fn start(
        incident: Arc<Incident>,
        credentials: Credentials,
        image: Image,
        seed: [u8; 32],
        now: Micros,
    ) -> Result<Self, StartError> {
        let disk = SharedDisk::new(Pages::of(&image));
        disk.apply(&convert_catalogue(&incident, &credentials, &disk)?.writes, &mut Twins::default());
        Ok(Self { node: Node::new(incident, credentials, Box::new(disk.clone()), seed, now)?, now, disk })
    }

    pub fn image(&self) -> Image {
        self.disk.copy().image()
    }

    /// Lets the node do all that it can for now. Returns its datagrams and replies, and panics if they never end.
    pub fn drain(&mut self) -> Vec<Output> {
        let mut outputs = Vec::new();
        for _ in 0..OUTPUTS_MAX {
            match self.node.poll_output(self.now) {
                Some(Output::Persist(batch)) => {
                    self.disk.apply(&batch, &mut Twins::default());
                    self.node.handle_persisted(self.now, Ok(()));
                }
                Some(output) => outputs.push(output),
                None => return outputs,
            }
        }
        panic!("the node's output never ends");
    }
}
