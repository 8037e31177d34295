//! What the hosts' notes say of the machines themselves: their clocks, their load, and the faults that they met.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use echelon_checker::history::{Clocks, Disk};
use echelon_scenario::{HostId, Micros};
use serde::Serialize;

use crate::history::{Life, Machine, Note};
use crate::hosts::{Reading, Timekeeper};

#[derive(Serialize)]
pub(super) struct Survey {
    /// The median, p99 and largest of each host's estimates of how far its clock was from the first host's.
    clock_offset_ms: [f64; 3],
    /// The same with half the round trip added, which the true error can't have exceeded.
    clock_error_bound_ms: [f64; 3],
    /// What the checker allowed ages to be short by.
    clocks_allowed: Clocks,
    faults: Vec<Fault>,
    /// By host.
    machines: Vec<Machine>,
}

#[derive(Serialize)]
struct Fault {
    kind: Kind,
    from_us: Micros,
    to_us: Micros,
    hosts: BTreeSet<HostId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Restarted,
    Replaced,
    Paused,
    /// They gave no answer to some other host.
    Silent,
}

impl Survey {
    /// Only what bears on `span` counts.
    pub fn new(hosts: &[Vec<Life>], span: Range<Micros>, clocks_allowed: Clocks) -> Self {
        let (mut offsets, mut bounds, mut faults) = (Vec::new(), Vec::new(), Vec::new());
        let mut fault = |kind, host, from_us, to_us| faults.push(Fault { kind, from_us, to_us, hosts: [host].into() });
        for life in hosts.iter().flatten() {
            for note in &life.notes {
                match *note {
                    Note::Clock { at_us, offset_us, round_trip_us } if span.contains(&at_us) => {
                        offsets.push(offset_us.unsigned_abs() as f64 / 1e3);
                        bounds.push((offset_us.unsigned_abs() + round_trip_us / 2) as f64 / 1e3);
                    }
                    Note::Pause { from_us, to_us } => fault(Kind::Paused, life.opening.host, from_us, to_us),
                    Note::Silence { host, from_us, to_us } => fault(Kind::Silent, host, from_us, to_us),
                    _ => {}
                }
            }
        }
        for pair in hosts.iter().flat_map(|lives| lives.windows(2)) {
            let next = &pair[1].opening;
            let kind = if next.disk == Disk::Kept { Kind::Restarted } else { Kind::Replaced };
            fault(kind, next.host, pair[0].last_alive(), next.at_us);
        }
        faults.retain(|fault| fault.to_us > span.start && fault.from_us < span.end);
        faults.sort_by_key(|fault| (fault.kind, fault.from_us));
        // Many hosts note the same silence.
        faults.dedup_by(|later, earlier| {
            let is_same = later.kind == Kind::Silent && earlier.kind == Kind::Silent && later.from_us <= earlier.to_us;
            if is_same {
                earlier.to_us = earlier.to_us.max(later.to_us);
                earlier.hosts.append(&mut later.hosts);
            }
            is_same
        });
        faults.sort_by_key(|fault| fault.from_us);
        let machines = hosts.iter().filter_map(|lives| lives.last()?.machine().cloned()).collect();
        Self {
            clock_offset_ms: quantiles(offsets),
            clock_error_bound_ms: quantiles(bounds),
            clocks_allowed,
            faults,
            machines,
        }
    }
}

/// The furthest that any host found its clock from the first host's, by round trips that were quick enough to steer by.
pub(super) fn largest_offset_us(hosts: &[Vec<Life>]) -> Micros {
    let largest = |life: &Life| {
        let mut keeper = Timekeeper::default();
        let readings = life.notes.iter().filter_map(|note| match *note {
            Note::Clock { offset_us, round_trip_us, .. } => Some(Reading { offset_us, round_trip_us }),
            _ => None,
        });
        readings.filter(|&reading| keeper.aim(reading)).map(|reading| reading.offset_us.unsigned_abs()).max()
    };
    hosts.iter().flatten().filter_map(largest).max().unwrap_or(0)
}

/// The median, p99 and largest, by nearest rank.
fn quantiles(mut values: Vec<f64>) -> [f64; 3] {
    values.sort_by(f64::total_cmp);
    [50, 99, 100]
        .map(|percent| values.get((values.len() * percent).div_ceil(100).max(1) - 1).copied().unwrap_or(f64::NAN))
}

impl fmt::Display for Survey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let over_hosts = |figure: fn(&Machine) -> f64| {
            let [median, _, most] = quantiles(self.machines.iter().map(figure).collect());
            format!("{median:.1} on the median host, {most:.1} at most")
        };
        let total = |count: fn(&Machine) -> u64| self.machines.iter().map(count).sum::<u64>();
        writeln!(f, "{} hosts, with {} cores in all", self.machines.len(), total(|machine| machine.cores as u64))?;
        writeln!(f, "  CPU in use, %: {}", over_hosts(|machine| machine.cpu_percent))?;
        writeln!(f, "  memory in use, GiB: {}", over_hosts(|machine| machine.memory_used_mib as f64 / 1024.0))?;
        writeln!(f, "  emulator's lateness at p99, ms: {}", over_hosts(|machine| machine.late_ms[1]))?;
        let (handed, mislaid) = (total(|machine| machine.packets), total(|machine| machine.packets_mislaid));
        let (out, came) = (total(|machine| machine.packets_out), total(|machine| machine.packets_in));
        writeln!(
            f,
            "  packets: {handed} handed over, {mislaid} lost by emulators; {out} sent between hosts, {came} came"
        )?;
        let clocks = [("offset from host 0", self.clock_offset_ms), ("error at most", self.clock_error_bound_ms)];
        for (name, [p50, p99, max]) in clocks {
            writeln!(f, "  clock {name}: {p50:.2} ms (p50), {p99:.2} ms (p99), {max:.2} ms (max)")?;
        }
        let Clocks { error_us, drift_ppm } = self.clocks_allowed;
        writeln!(f, "  ages may be short by {:.2} ms and {drift_ppm} in a million", error_us as f64 / 1e3)?;
        for Fault { kind, from_us, to_us, hosts } in &self.faults {
            let what = match kind {
                Kind::Restarted => "down, and back with its disk",
                Kind::Replaced => "down, and back with an empty disk",
                Kind::Paused => "paused",
                Kind::Silent => "out of another's reach",
            };
            writeln!(f, "  {:.1} to {:.1} s, {what}: hosts {hosts:?}", *from_us as f64 / 1e6, *to_us as f64 / 1e6)?;
        }
        Ok(())
    }
}
