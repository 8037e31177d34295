//! `health`

use std::process::ExitCode;

use anyhow::Result;
use echelon_api::{Fault, Request};

use super::caveats::warn_if_stale;
use super::picture::UnitArgs;
use crate::output::{line, table, word};
use crate::session::call;

/// As for a wait that ends with someone missing.
const HAS_FAULTS: u8 = 3;

pub fn health(args: UnitArgs) -> Result<ExitCode> {
    let session = args.session.open()?;
    let health = call!(session, Request::Health(args.query()) => Health)?;
    session.show(&health, |health| {
        let row = |Fault { name, unit, fault, text }: &Fault| {
            [name.clone(), unit.clone().unwrap_or_default(), word(fault).replace('_', " "), text.clone()]
        };
        let found = match health.faults.len() {
            0 if health.stale => "no fault is known".to_owned(),
            0 => "no faults".to_owned(),
            1 => "1 fault".to_owned(),
            count => format!("{count} faults"),
        };
        if !health.faults.is_empty() {
            table(["NAME", "IN", "FAULT", "DETAILS"], health.faults.iter().map(row))?;
        }
        line(format_args!("{}: {found}, among {} devices and their relays.", health.unit, health.devices))?;
        warn_if_stale(health.stale, &health.unheard)
    })?;
    Ok(if health.faults.is_empty() && !health.stale { ExitCode::SUCCESS } else { HAS_FAULTS.into() })
}
