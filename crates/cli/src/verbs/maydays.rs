//! `maydays` and `clear`

use anyhow::Result;
use echelon_api::{Clearing, Mayday, MaydaysQuery, Request};

use super::KeyArg;
use crate::output::{age, line, place, table, warn_if_stale};
use crate::session::{SessionArgs, call};

#[derive(clap::Args)]
pub struct MaydaysArgs {
    /// The unit to show [default: the node itself]
    unit: Option<String>,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn maydays(args: MaydaysArgs) -> Result<()> {
    let session = args.session.open()?;
    let query = MaydaysQuery { unit: args.unit, ..MaydaysQuery::default() };
    session.show(&call!(session, Request::Maydays(query) => Maydays)?, |list| {
        let row = |Mayday { id, device, crew, text, age_ms, position }: &Mayday| {
            [id.clone(), device.clone(), crew.clone(), age(*age_ms), place(*position), text.clone()]
        };
        match list.total {
            0 => line("No mayday is open.")?,
            _ => table(["ID", "DEVICE", "CREW", "AGE", "POSITION", "TEXT"], list.maydays.iter().map(row))?,
        }
        if list.total > list.maydays.len() as u64 {
            line(format_args!("{} are open; name a smaller unit to see the older ones.", list.total))?;
        }
        warn_if_stale(list.stale)
    })
}

#[derive(clap::Args)]
pub struct ClearArgs {
    /// The mayday's id, from `echelon maydays`
    id: String,
    /// Why it is over
    text: Option<String>,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn clear(args: ClearArgs) -> Result<()> {
    let session = args.session.open()?;
    let clearing = Clearing { text: args.text.unwrap_or_default() };
    let cleared = call!(session, Request::ClearMayday { id: args.id, clearing, key: args.key.key } => Cleared)?;
    session.show(&cleared, |cleared| match &cleared.notice {
        None => line(format_args!("Cleared {}", cleared.id)),
        Some(notice) => line(format_args!("Cleared {}. To open it again, cancel the notice {notice}", cleared.id)),
    })
}
