//! The report, for people.

use std::fmt::{self, Display, Formatter};

use echelon_incident::Tier;

use crate::report::{Direction, Report, Spread};

const EXTENSIONS_SHOWN: usize = 5;

/// A figure to so many decimals, or a dash.
fn cell(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".to_owned(), |value| format!("{value:.decimals$}"))
}

impl Report {
    fn write_promises(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<22}{:>12}{:>12}{:>12}", "promise", "checked", "violations", "only late")?;
        for (promise, verdict) in &self.promises {
            writeln!(f, "{promise:<22}{:>12}{:>12}{:>12}", verdict.checked, verdict.violations, verdict.late)?;
            verdict.examples.iter().try_for_each(|example| writeln!(f, "  - {example}"))?;
        }
        Ok(())
    }

    fn write_spreads(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let orders = self.orders.iter().flat_map(|(label, spreads)| {
            [
                ("alerted_ms", spreads.alerted_ms),
                ("applied_ms", spreads.applied_ms),
                ("confirmed_ms", spreads.confirmed_ms),
                ("last_confirmed_ms", spreads.last_confirmed_ms),
                ("late_applied_ms", spreads.late_applied_ms),
                ("late_confirmed_ms", spreads.late_confirmed_ms),
                ("answered_ms", spreads.answered_ms),
                ("detailed_ms", spreads.detailed_ms),
                ("via.applied_ms", spreads.via.applied_ms),
                ("via.confirmed_ms", spreads.via.confirmed_ms),
            ]
            .map(|(name, spread)| (format!("{label}: {name}"), spread))
        });
        let labelled =
            self.labelled_critical_ms.iter().map(|(label, &spread)| (format!("{label}: critical_ms"), spread));
        let others = [
            ("critical_ms", self.critical_ms),
            ("via_mayday_ms", self.via_mayday_ms),
            ("mates_mayday_ms", self.mates_mayday_ms),
            ("position_age_ms", self.position_age_ms),
            ("summary_age_ms", self.summary_age_ms),
            ("rejoin.first_order_ms", self.rejoin.first_order_ms),
            ("rejoin.picture_ms", self.rejoin.picture_ms),
            ("rejoin.critical_ms", self.rejoin.critical_ms),
        ];
        writeln!(f, "\n{:<36}{:>10}{:>9}{:>9}{:>9}{:>7}", "measure", "n", "p50", "p99", "max", "never")?;
        for (name, spread) in orders.chain(labelled).chain(others.map(|(name, spread)| (name.to_owned(), spread))) {
            let Spread { n, p50, p99, max, never } = spread;
            if n > 0 {
                writeln!(f, "{name:<36}{n:>10}{:>9}{:>9}{:>9}{never:>7}", cell(p50, 0), cell(p99, 0), cell(max, 0))?;
            }
        }
        Ok(())
    }

    fn write_tiers(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "\n{:<10}", "tier")?;
        for heading in ["whole", "coarsened", "up B/s", "down B/s", "memory KiB", "CPU %"] {
            write!(f, "{heading:>12}")?;
        }
        for tier in Tier::ALL {
            let (events, air) = (self.events.tiers.get(&tier), self.air_bytes_per_s.get(&tier));
            write!(f, "\n{:<10}", tier.name())?;
            for text in [
                cell(events.map(|events| events.whole as f64), 0),
                cell(events.map(|events| events.coarsened as f64), 0),
                cell(air.map(|air| air.up), 0),
                cell(air.map(|air| air.down), 0),
                cell(self.memory_kib.get(&tier).map(|&kib| kib as f64), 0),
                cell(self.cpu_percent.get(&tier).copied(), 2),
            ] {
                write!(f, "{text:>12}")?;
            }
        }
        writeln!(f, "\n\nevents: {} saved, {} refused", self.events.saved, self.events.refused)?;
        writeln!(f, "repeats: {}, of which {} needless", self.repeats.all, self.repeats.needless)?;
        for (tier, net) in &self.nets {
            let (busy, collided) = (net.busy * 100.0, net.collided * 100.0);
            writeln!(f, "a {} net: busy {busy:.1}% of the time, collided {collided:.1}%", tier.name())?;
        }
        for (tier, sent) in self.air_bytes_per_s.iter().filter_map(|(tier, air)| Some((tier, air.sent?))) {
            writeln!(f, "a {} sends on nets: {sent:.0} B/s", tier.name())?;
        }
        if let Some(share) = self.whole_telemetry {
            writeln!(f, "reachable devices' telemetry whole at their division: {:.2}%", share * 100.0)?;
        }
        if let Some(kib) = self.flash_kib_per_event {
            writeln!(f, "flash wear on devices: {kib:.1} KiB an event")?;
        }
        Ok(())
    }

    fn write_extensions(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for extension in self.extensions.iter().take(EXTENSIONS_SHOWN) {
            let way = if extension.direction == Direction::Up { "up from" } else { "down to" };
            let (until, bytes, node) = (extension.until_s, extension.peak_bytes, &extension.node);
            writeln!(f, "deadline extended to {until:.1} s: {bytes} B waited to go {way} {node}")?;
        }
        match self.extensions.len().saturating_sub(EXTENSIONS_SHOWN) {
            0 => Ok(()),
            more => writeln!(f, "and {more} more extensions, listed in the JSON report"),
        }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_promises(f)?;
        self.write_spreads(f)?;
        self.write_tiers(f)?;
        self.write_extensions(f)?;
        let broken = self.promises.iter().filter(|(_, verdict)| verdict.violations > 0);
        match broken.map(|(promise, _)| promise.to_string()).collect::<Vec<_>>().join(", ").as_str() {
            "" => write!(f, "\nEvery promise held."),
            names => write!(f, "\nBROKEN: {names}"),
        }
    }
}
