//! Shows who has an order.

use std::borrow::Cow;
use std::collections::HashSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use echelon_api::{CommandState, LastSeen, Request, RollCall, RollCallQuery, Stale};

use crate::output::{last_position, line, lines, table, warn_if_stale, word, yes_or_no};
use crate::session::{HOLD_S, Session, call};

/// Apart from 1, which is an error, and 2, which is a wrong argument.
const EXIT_MISSING: u8 = 3;
/// Each read costs the node a list of every target, so they are spaced out.
const READ_GAP: Duration = Duration::from_millis(100);
const NAMES_IN_A_LINE: usize = 6;
const HEAD: [&str; 5] = ["DEVICE", "CREW", "PRESENT", "LAST POSITION", "ITS AGE"];

#[derive(clap::Args)]
pub struct WaitArgs {
    /// Show confirmations as they come, then who is missing. Exits with 3 if anyone is
    #[arg(long)]
    pub wait: bool,
    /// How long to wait
    #[arg(long, value_name = "SECONDS", default_value_t = 60, requires = "wait")]
    timeout: u32,
}

fn ask(session: &Session, id: &str, query: RollCallQuery) -> Result<RollCall> {
    call!(session, Request::RollCall { id: id.to_owned(), query } => RollCall)
}

/// Asks for no more than will be printed.
pub fn read(session: &Session, id: &str, stale: Option<Stale>) -> Result<RollCall> {
    let (names, last_seen) = if session.json { (Some(true), None) } else { (None, Some(true)) };
    ask(session, id, RollCallQuery { names, last_seen, stale, ..RollCallQuery::default() })
}

pub fn follow(session: &Session, id: &str, args: &WaitArgs) -> Result<ExitCode> {
    let start = Instant::now();
    let left_s = || f64::from(args.timeout) - start.elapsed().as_secs_f64();
    let mut shown = HashSet::new();
    let mut query = RollCallQuery { names: Some(true), stale: Some(Stale::Ok), ..RollCallQuery::default() };
    loop {
        let roll_call = ask(session, id, query.clone())?;
        if !session.json {
            let news: Vec<_> =
                roll_call.applied_names.iter().flatten().filter(|&name| !shown.contains(name)).cloned().collect();
            for names in news.chunks(NAMES_IN_A_LINE) {
                shown.extend(names.iter().cloned());
                let (seconds, count) =
                    (start.elapsed().as_secs_f64(), format!("{}/{}", shown.len(), roll_call.targets));
                line(format_args!("{seconds:5.1} s {count:>11}  {}", names.join("  ")))?;
            }
        }
        if is_complete(&roll_call) || roll_call.command.state != CommandState::Standing || left_s() <= 0.0 {
            // The names are shown even if the node fails in between.
            let lacks_places = !session.json && sought(&roll_call).next().is_some();
            let with_places = lacks_places.then(|| read(session, id, Some(Stale::Ok)).ok()).flatten();
            let roll_call = with_places.unwrap_or(roll_call);
            session.show(&roll_call, report)?;
            return Ok(if is_complete(&roll_call) { ExitCode::SUCCESS } else { EXIT_MISSING.into() });
        }
        std::thread::sleep(READ_GAP);
        (query.after, query.wait) = (Some(roll_call.next), Some(left_s().clamp(0.0, HOLD_S)));
    }
}

/// A node that is catching up may not know of every target yet.
fn is_complete(roll_call: &RollCall) -> bool {
    roll_call.pending.is_empty() && !roll_call.stale
}

/// The lists that name anyone, in the order of `last_seen`.
fn sought(roll_call: &RollCall) -> impl Iterator<Item = (&str, &Vec<String>)> {
    let lists =
        [("Unable", &roll_call.unable), ("Left before it came", &roll_call.left), ("MISSING", &roll_call.pending)];
    lists.into_iter().filter(|(_, names)| !names.is_empty())
}

pub fn report(roll_call: &RollCall) -> Result<()> {
    let RollCall { applied, targets, accepted, .. } = roll_call;
    line(format_args!("{applied} of {targets} devices have the order; {accepted} accepted."))?;
    if roll_call.command.state != CommandState::Standing {
        line(format_args!("The order no longer stands: it is {}.", word(roll_call.command.state)))?;
    }
    let mut places = 0..;
    for (title, names) in sought(roll_call) {
        line("")?;
        line(format_args!("{title} ({}):", names.len()))?;
        match &roll_call.last_seen {
            Some(seen) => table(HEAD, names.iter().zip(&mut places).map(|(name, at)| row(name, seen, at)))?,
            None => lines(names.iter().cloned())?,
        }
    }
    warn_if_stale(roll_call.stale)
}

/// Only the name, for a device that is not below the node.
fn row<'a>(name: &'a str, seen: &'a LastSeen, at: usize) -> [Cow<'a, str>; 5] {
    let Some(crew) = seen.crew[at] else { return [name, "", "", "", ""].map(Cow::from) };
    let [position, since] = last_position(seen.lat[at], seen.lon[at], seen.age_ms[at]).map(Cow::from);
    [name.into(), (&seen.crews[crew as usize]).into(), yes_or_no(seen.present[at]).into(), position, since]
}
