//! Air time, memory, CPU and flash, by tier.

use echelon_incident::Tier;

use crate::facts::Facts;
use crate::history::Usage;
use crate::report::{AirRate, NetShares, Report};
use crate::time::SECOND;

pub fn measure(facts: &Facts, report: &mut Report) {
    for tier in Tier::ALL {
        let nodes: Vec<&Usage> = facts
            .usage
            .iter()
            .filter(|(node, _)| facts.setup.tree.tier(*node) == tier && !facts.setup.tree.is_repeater(*node))
            .map(|(_, usage)| usage)
            .collect();
        let mean_per_s = |amount: fn(&Usage) -> Option<u64>| {
            let timed = nodes.iter().filter(|usage| usage.over_us > 0);
            let rates: Vec<f64> =
                timed.filter_map(|usage| Some(amount(usage)? as f64 * SECOND as f64 / usage.over_us as f64)).collect();
            (!rates.is_empty()).then(|| rates.iter().sum::<f64>() / rates.len() as f64)
        };
        let air = mean_per_s(|usage| Some(usage.air_up_bytes)).zip(mean_per_s(|usage| Some(usage.air_down_bytes)));
        let sent = mean_per_s(|usage| Some(usage.net?.sent_bytes));
        report.air_bytes_per_s.extend(air.map(|(up, down)| (tier, AirRate { up, down, sent })));
        let own = mean_per_s(|usage| Some(usage.net?.own?.busy_us))
            .zip(mean_per_s(|usage| Some(usage.net?.own?.collided_us)));
        let shares =
            |(busy, collided): (f64, f64)| NetShares { busy: busy / SECOND as f64, collided: collided / SECOND as f64 };
        report.nets.extend(own.map(|own| (tier, shares(own))));
        report.cpu_percent.extend(mean_per_s(|usage| usage.cpu_us).map(|busy| (tier, busy / SECOND as f64 * 100.0)));
        report.memory_kib.extend(nodes.iter().filter_map(|usage| usage.memory_kib).max().map(|kib| (tier, kib)));
        if tier == Tier::Device && facts.events.saved > 0 {
            let written = nodes.iter().filter_map(|usage| usage.write_bytes).reduce(u64::saturating_add);
            report.flash_kib_per_event = written.map(|bytes| bytes as f64 / 1024.0 / facts.events.saved as f64);
        }
    }
}
