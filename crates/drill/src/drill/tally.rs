//! What the nodes, and the machine under them, use between two moments.

use anyhow::Result;
use echelon_incident::NodeId;
use echelon_scenario::{Micros, NetReading, Usage};
use procfs::{Current, CurrentSI, KernelStats, Meminfo};

use crate::EmulatorStats;
use crate::history::Machine;
use crate::meter::Spent;
use crate::rig::Rig;

/// The totals at one moment.
pub(super) struct Tally {
    at: Micros,
    air_bytes: Vec<[u64; 2]>,
    /// Empty if there are no nets.
    radios: Vec<NetReading>,
    spent: Vec<Spent>,
    kernel: KernelStats,
    memory: Meminfo,
    /// Since the tally before.
    pub emulator: EmulatorStats,
}

impl Tally {
    pub fn take(rig: &Rig) -> Result<Self> {
        let (air_bytes, emulator) = (rig.emulator().air_bytes(), rig.emulator().take_stats());
        let radios = rig.emulator().net_readings()?;
        let (kernel, memory) = (KernelStats::current()?, Meminfo::current()?);
        Ok(Self { at: rig.now(), air_bytes, radios, spent: rig.meter().spent(), kernel, memory, emulator })
    }

    pub fn usage_since(&self, start: &Self, node: NodeId, name: String, memory_kib: Option<u64>) -> Usage {
        let index = node.0 as usize;
        Usage {
            node: name,
            over_us: self.at - start.at,
            air_up_bytes: self.air_bytes[index][0] - start.air_bytes[index][0],
            air_down_bytes: self.air_bytes[index][1] - start.air_bytes[index][1],
            net: self.radios.get(index).and_then(|reading| reading.since(&start.radios[index])),
            memory_kib,
            cpu_us: Some(self.spent[index].cpu_us - start.spent[index].cpu_us),
            write_bytes: Some(self.spent[index].write_bytes - start.spent[index].write_bytes),
        }
    }

    pub fn machine_since(&self, start: &Self) -> Machine {
        let idle_ms = |tally: &Self| tally.kernel.total.idle_ms() + tally.kernel.total.iowait_ms().unwrap_or(0);
        let cores = self.kernel.cpu_time.len();
        let idle = idle_ms(self).saturating_sub(idle_ms(start)) as f64 * 1e3 / (self.at - start.at).max(1) as f64;
        let Meminfo { mem_total, mem_available, mem_free, .. } = self.memory;
        Machine {
            cores,
            memory_mib: mem_total >> 20,
            memory_used_mib: (mem_total - mem_available.unwrap_or(mem_free)) >> 20,
            cpu_percent: (100.0 * (1.0 - idle / cores as f64)).max(0.0),
            late_ms: self.emulator.lateness_ms(),
            packets: self.emulator.lateness_us.len(),
            packets_mislaid: self.emulator.mislaid,
            packets_out: self.emulator.sent_to_hosts,
            packets_in: self.emulator.came_from_hosts,
        }
    }
}
