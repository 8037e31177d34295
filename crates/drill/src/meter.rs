//! What each node's processes use, read from `/proc`.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use echelon_incident::NodeId;
use echelon_radio::Micros;
use parking_lot::Mutex;
use procfs::process::Process;

const SAMPLE_GAP_MIN: Duration = Duration::from_millis(500);
/// Sampling rests this many times as long as it works, so that it takes a twentieth of one core at most.
const REST_FACTOR: u32 = 19;

/// Totals over all of a node's processes so far.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Spent {
    pub cpu_us: Micros,
    pub write_bytes: u64,
}

#[derive(Default)]
struct Gauge {
    pid: Option<u32>,
    /// By earlier processes.
    before: Spent,
    /// As last read, the present process included.
    spent: Spent,
    peak_kib: Option<u64>,
}

/// A reading fails only when the process has died, which its keeper reports. The last one then stands.
impl Gauge {
    fn process(&self) -> Option<Process> {
        Process::new(self.pid? as i32).ok()
    }

    fn read_spent(&mut self) -> Spent {
        if let Some((stat, io)) = self.process().and_then(|process| process.stat().ok().zip(process.io().ok())) {
            self.spent = Spent {
                cpu_us: self.before.cpu_us + (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second(),
                write_bytes: self.before.write_bytes + io.write_bytes,
            };
        }
        self.spent
    }

    fn read_memory(&mut self) -> Option<u64> {
        if let Some(rollup) = self.process().and_then(|process| process.smaps_rollup().ok()) {
            let fields = rollup.memory_map_rollup.iter().flat_map(|map| &map.extension.map);
            let bytes: u64 = fields.filter(|(name, _)| name.starts_with("Private_")).map(|(_, bytes)| bytes).sum();
            self.peak_kib = self.peak_kib.max(Some(bytes / 1024));
        }
        self.peak_kib
    }
}

/// Clones share the readings.
#[derive(Clone)]
pub struct Meter(Arc<[Mutex<Gauge>]>);

impl Meter {
    pub fn new(nodes: u32) -> Self {
        Self((0..nodes).map(|_| Mutex::default()).collect())
    }

    /// Samples every node's memory, for as long as the meter exists. The kernel keeps no peak of private memory.
    pub fn keep_sampling(&self) -> std::io::Result<()> {
        let gauges = Arc::downgrade(&self.0);
        let sample = move || {
            while let Some(meter) = gauges.upgrade().map(Self) {
                let start = Instant::now();
                meter.peaks_kib();
                drop(meter);
                thread::sleep(SAMPLE_GAP_MIN.max(start.elapsed() * REST_FACTOR));
            }
        };
        thread::Builder::new().name("meter".to_owned()).spawn(sample).map(drop)
    }

    pub fn attach(&self, node: NodeId, pid: u32) {
        self.0[node.0 as usize].lock().pid = Some(pid);
    }

    /// Takes the last readings of a process that is about to be killed.
    pub fn detach(&self, node: NodeId) {
        let mut gauge = self.0[node.0 as usize].lock();
        gauge.read_memory();
        (gauge.before, gauge.pid) = (gauge.read_spent(), None);
    }

    pub fn spent(&self) -> Vec<Spent> {
        self.0.iter().map(|gauge| gauge.lock().read_spent()).collect()
    }

    /// Each node's highest private memory, now included.
    pub fn peaks_kib(&self) -> Vec<Option<u64>> {
        self.0.iter().map(|gauge| gauge.lock().read_memory()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peaks_and_totals_outlast_a_process() {
        let (meter, node) = (Meter::new(1), NodeId(0));
        assert_eq!((meter.peaks_kib()[0], meter.spent()[0]), (None, Spent::default()));
        meter.attach(node, std::process::id());
        let ballast = std::hint::black_box(vec![1u8; 64 << 20]);
        // CPU time is counted in ticks, so it takes a while to show.
        assert!((0..10_000).any(|_| meter.peaks_kib()[0] >= Some(64 << 10) && meter.spent()[0].cpu_us > 0));
        drop(ballast);
        meter.detach(node);
        let first = meter.spent()[0];
        meter.attach(node, std::process::id());
        assert!(meter.spent()[0].cpu_us >= 2 * first.cpu_us);
        assert!(meter.peaks_kib()[0] >= Some(64 << 10));
    }
}
