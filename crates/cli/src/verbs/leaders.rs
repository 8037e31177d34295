//! `lead`, and what other verbs do on a leader's radio.

use anyhow::{Context, Result, bail};
use echelon_api::{LeaderRequest, Request, RequestState, Status, UnitChange};
use echelon_incident::name;

use crate::output::{age, line, word};
use crate::session::{Session, SessionArgs, call};

#[derive(clap::Args)]
pub struct LeadArgs {
    /// The leader's radio
    device: String,
    /// The crew, strike team or division
    #[arg(long, value_name = "UNIT")]
    of: String,
    /// End the right
    #[arg(long)]
    remove: bool,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn lead(LeadArgs { device, of, remove, session }: LeadArgs) -> Result<()> {
    let session = session.open()?;
    let units = call!(session, Request::Units => Units)?;
    let by_code = units.units.iter().find(|unit| unit.code.as_ref() == Some(&of));
    let unit = by_code.or_else(|| name::matching(&of, units.units.iter().map(|unit| (unit, &unit.name))).pop());
    let mut leaders =
        unit.with_context(|| format!("no unit is named {of:?}; `echelon units` lists them"))?.leaders.clone();
    match name::matching(&device, leaders.iter().enumerate()).pop() {
        Some(place) if remove => _ = leaders.remove(place),
        None if remove => {
            bail!("{device} is not among the leaders of {of} that this post knows, so nothing was changed")
        }
        _ => leaders.push(device),
    }
    let change = UnitChange { leaders: Some(leaders), ..UnitChange::default() };
    let unit = call!(session, Request::ChangeUnit { name: of, change, key: None } => Unit)?;
    session.show(&unit, |unit| {
        let leaders = if unit.leaders.is_empty() { "no one".to_owned() } else { unit.leaders.join(", ") };
        line(format_args!("{} is led by {leaders}. That holds once its relay has heard.", unit.name))
    })
}

/// The unit that was named, or else on a leader's radio the highest that it leads.
pub fn or_unit_led(session: &Session, unit: Option<String>) -> Result<Option<String>> {
    if unit.is_some() { Ok(unit) } else { Ok(session.status()?.leads.into_iter().next()) }
}

pub fn report(status: &Status) -> Result<()> {
    if !status.leads.is_empty() {
        line(format_args!("Leads {}.", status.leads.join(", ")))?;
    }
    for LeaderRequest { unit, kind, text, state, trying, order, error, age_ms, .. } in &status.requests {
        let outcome = match state {
            RequestState::Given => format!("Given, {}", order.as_deref().unwrap_or_default()),
            RequestState::NotSent => "NOT SENT".to_owned(),
            RequestState::Unknown => "UNKNOWN whether it was given".to_owned(),
        };
        let more = if *trying { Some("Still trying") } else { error.as_deref() };
        let more = more.map(|more| format!(" {more}.")).unwrap_or_default();
        line(format_args!("{outcome}: {} {text:?} to {unit}, {} ago.{more}", word(kind), age(Some(*age_ms))))?;
    }
    Ok(())
}
