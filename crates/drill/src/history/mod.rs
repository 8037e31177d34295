//! The history that one host writes, and reading those of all hosts as one.
//!
//! Each time that a host is started is a *life*, with a folder of three files:
//!
//! | file | holds | written |
//! | --- | --- | --- |
//! | `writes.jsonl.zst` | writes, their outcomes, and faults | before the write or fault is made |
//! | `reads.jsonl.zst` | reads, which are large | by another thread, so that they delay no write |
//! | `notes.jsonl` | what the host knows of itself, as [`Note`]s | by a third, so that a slow disk isn't taken for a pause |
//!
//! A line of the first two is `[at_us, entry]`. Both have the phases, and both are within [`DISORDER_MAX`] of time order.

mod lane;
mod life;
mod merge;
mod scribe;

use echelon_checker::history::{Disk, Header};
use echelon_scenario::{HostId, Micros, SECOND};
pub(crate) use life::{Life, find_lives};
pub(crate) use merge::merge;
pub(crate) use scribe::Scribe;
use serde::{Deserialize, Serialize};

const WRITES: &str = "writes.jsonl.zst";
const READS: &str = "reads.jsonl.zst";
const NOTES: &str = "notes.jsonl";
/// A silence is recorded a second after it began, and a busy conductor takes its time over outcomes.
const DISORDER_MAX: Micros = 3 * SECOND;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// The first note.
    Opening(Box<Opening>),
    Alive {
        at_us: Micros,
    },
    /// How far the first host's clock was ahead, to within half the round trip.
    Clock {
        at_us: Micros,
        offset_us: i64,
        round_trip_us: Micros,
    },
    /// The whole machine stood still.
    Pause {
        from_us: Micros,
        to_us: Micros,
    },
    /// Another host gave no answer.
    Silence {
        host: HostId,
        from_us: Micros,
        to_us: Micros,
    },
    /// The host has played its part to the end, and the other two files are whole.
    Closing(Machine),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Opening {
    pub run: u64,
    pub host: HostId,
    pub hosts: HostId,
    pub at_us: Micros,
    pub header: Header,
    pub nodes: Vec<String>,
    /// Whether the load had begun. If so, its records say when its nodes started.
    pub rejoined: bool,
    /// What it found of an earlier life's data.
    pub disk: Disk,
}

/// A machine, and how hard it worked during the load.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Machine {
    pub cores: usize,
    pub memory_mib: u64,
    /// As the load ended, without the page cache.
    pub memory_used_mib: u64,
    /// Of all cores, by all programs.
    pub cpu_percent: f64,
    /// The emulator's lateness: p50, p99 and the most.
    pub late_ms: [f64; 3],
    pub packets: u64,
    pub packets_mislaid: u64,
    /// To other hosts, and from them.
    pub packets_out: u64,
    pub packets_in: u64,
}
