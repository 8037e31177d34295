//! The threads on which the nodes' keepers and clients run.
//!
//! An order makes every device answer at once, and each answer is timed when its client has read it. In one pool, the
//! threads would wait for each other's locks and for whichever held the sockets, while the nodes keep it off its core.
//! So devices are shared out among threads that have nothing in common. Units have a pool, as their replies are long.

use std::io;

use tokio::runtime::{Builder, Runtime};

use super::NodePlan;

const DEVICES_PER_THREAD: usize = 64;
const DEVICE_THREADS_MAX: usize = 32;
const UNIT_THREADS_MAX: usize = 4;
/// Threads that copy disks and wait for processes, in each runtime.
const BLOCKING_THREADS_MAX: usize = 8;

pub(super) struct Clients {
    units: Runtime,
    devices: Vec<Runtime>,
}

impl Clients {
    pub fn start(devices: usize, cores: usize) -> io::Result<Self> {
        let start = |threads| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(threads).max_blocking_threads(BLOCKING_THREADS_MAX).enable_all().build()
        };
        let threads = devices.div_ceil(DEVICES_PER_THREAD).min(cores).min(DEVICE_THREADS_MAX);
        let devices = (0..threads).map(|_| start(1)).collect::<io::Result<_>>()?;
        Ok(Self { units: start(cores.min(UNIT_THREADS_MAX))?, devices })
    }

    /// A crew's devices answer together, and go to different threads.
    pub fn of(&self, plan: &NodePlan) -> &Runtime {
        if plan.is_device { &self.devices[plan.node.0 as usize % self.devices.len()] } else { &self.units }
    }
}
