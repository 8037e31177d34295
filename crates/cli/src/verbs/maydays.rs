//! `mayday`, `maydays` and `clear`

use std::collections::HashSet;

use anyhow::Result;
use echelon_api::{ClearedMayday, Clearing, Mayday, Maydays, MaydaysQuery, NewEvent, Request};

use super::caveats::{warn_if_isolated, warn_if_partial, warn_if_stale, within};
use super::{KeyArg, TextArg, may_be_blank, remarked};
use crate::output::{age, line, place, table};
use crate::session::{Session, SessionArgs, call};

const HEAD: [&str; 7] = ["ID", "DEVICE", "CREW", "AGE", "POSITION", "ITS AGE", "TEXT"];

#[derive(clap::Args)]
#[command(mut_arg("key", may_be_blank))]
pub struct MaydayArgs {
    #[command(flatten)]
    text: TextArg,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn mayday(args: MaydayArgs) -> Result<()> {
    let session = args.session.open()?;
    let event = NewEvent::mayday(args.text.text(), None);
    let emitted = call!(session, Request::Emit { event, key: args.key.key } => Emitted)?;
    session.show(&emitted, |emitted| {
        line(format_args!("Saved {}. It stays up until it is cleared.", emitted.id))?;
        // It is saved, so a failure here must not look like its own.
        let Ok(status) = session.status() else { return Ok(()) };
        warn_if_isolated(&status, ". It goes there when contact returns; call it in by voice if you can.")
    })
}

#[derive(clap::Args)]
pub struct MaydaysArgs {
    /// The unit to show [default: the node itself, or the unit that a device leads, or its strike team]
    unit: Option<String>,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn maydays(args: MaydaysArgs) -> Result<()> {
    let session = args.session.open()?;
    let unit = super::leaders::or_unit_led(&session, args.unit.clone())?;
    let first = read_page(&session, &unit, None)?;
    // The list is shown even if the node fails in between.
    let status = session.status().ok();
    // The rest may take minutes to cross the air, and the newest calls must not wait for that.
    let is_early = first.rest.is_some() && !session.json && status.as_ref().is_some_and(|it| !it.leads.is_empty());
    let shown = if is_early { first.maydays.len() } else { 0 };
    if is_early {
        table(HEAD, first.maydays.iter().map(row))?;
        line(format_args!("These came last, of {} that are open. The rest follow by radio.", first.total))?;
    }
    session.show(&read_on(&session, &unit, first), |list| {
        let within = within("in", &list.unit);
        match &list.partial {
            _ if list.total > 0 => table(HEAD, list.maydays[shown..].iter().map(row))?,
            None if !list.stale => line(format_args!("No mayday is open{within}."))?,
            Some(partial)
                if !list.stale
                    && partial.whole_on.is_none()
                    && partial.out_of_reach.is_empty()
                    && partial.behind.is_empty() =>
            {
                line(format_args!("No mayday is open among those in contact{within}."))?;
            }
            _ => line("This node knows of no open mayday, but there may be one.")?,
        }
        if list.total > list.maydays.len() as u64 {
            line(format_args!("{} are open, and not all could be read; try again.", list.total))?;
        }
        warn_if_partial(list.partial.as_ref(), "maydays", status.as_ref())?;
        for ClearedMayday { id, by, text, .. } in &list.cleared {
            line(format_args!("{by} cleared this radio's mayday {id}: {text}"))?;
        }
        if let Some(status) = status {
            warn_if_isolated(&status, "")?;
        }
        warn_if_stale(list.stale, &list.unheard)
    })
}

fn read_page(session: &Session, unit: &Option<String>, from: Option<String>) -> Result<Maydays> {
    call!(session, Request::Maydays(MaydaysQuery { unit: unit.clone(), from, ..MaydaysQuery::default() }) => Maydays)
}

/// Every page, as one list in the node's order. What a later page fails to give is left to `total` and `rest` to show.
fn read_on(session: &Session, unit: &Option<String>, mut list: Maydays) -> Maydays {
    let mut ids: HashSet<String> = list.maydays.iter().map(|mayday| mayday.id.clone()).collect();
    while let Some(Ok(page)) = list.rest.clone().map(|from| read_page(session, unit, Some(from))) {
        list.maydays.extend(page.maydays.into_iter().filter(|mayday| ids.insert(mayday.id.clone())));
        (list.rest, list.stale) = (page.rest, list.stale || page.stale);
    }
    list.total = list.total.max(list.maydays.len() as u64);
    list
}

fn row(mayday: &Mayday) -> [String; 7] {
    let Mayday { id, device, crew, text, age_ms, .. } = mayday;
    let [at, since] = match (mayday.last_position, mayday.position) {
        (None, None) => ["none".to_owned(), String::new()],
        (None, given) => [place(given), age(*age_ms)],
        (last, _) => [place(last), age(mayday.last_position_age_ms)],
    };
    let text =
        remarked(text, mayday.revoked.then_some("Its radio is revoked or replaced, so this position will not move."));
    [id.clone(), device.clone(), crew.clone(), age(*age_ms), at, since, text]
}

#[derive(clap::Args)]
pub struct ClearArgs {
    /// The mayday's id, from `echelon maydays`
    id: String,
    #[command(flatten)]
    reason: TextArg,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn clear(args: ClearArgs) -> Result<()> {
    let session = args.session.open()?;
    let clearing = Clearing { text: args.reason.text() };
    let cleared = call!(session, Request::ClearMayday { id: args.id, clearing, key: args.key.key } => Cleared)?;
    session.show(&cleared, |cleared| line(format_args!("Cleared {}. Only a new mayday opens one again.", cleared.id)))
}
