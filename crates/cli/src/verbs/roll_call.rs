//! Shows who has an order.

use std::collections::HashSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use echelon_api::{CommandState, Request, RollCall, RollCallQuery, Stale};

use super::last_seen::LastSeen;
use crate::output::{line, lines, table, warn_if_stale, word};
use crate::session::{HOLD_S, Session, call};

/// Apart from 1, which is an error, and 2, which is a wrong argument.
const EXIT_MISSING: u8 = 3;
/// Each read costs the node a list of every target, so they are spaced out.
const READ_GAP: Duration = Duration::from_millis(100);
const NAMES_IN_A_LINE: usize = 6;

#[derive(clap::Args)]
pub struct WaitArgs {
    /// Show confirmations as they come, then who is missing. Exits with 3 if anyone is
    #[arg(long)]
    pub wait: bool,
    /// How long to wait
    #[arg(long, value_name = "SECONDS", default_value_t = 60, requires = "wait")]
    timeout: u32,
}

/// With `change`, the node holds the read for that many seconds while the roll call is still that cursor's.
pub fn read(session: &Session, id: &str, stale: Option<Stale>, change: Option<(String, f64)>) -> Result<RollCall> {
    let (after, wait) = change.unzip();
    let query = RollCallQuery { wait, after, names: Some(true), stale };
    call!(session, Request::RollCall { id: id.to_owned(), query } => RollCall)
}

pub fn follow(session: &Session, id: &str, args: &WaitArgs) -> Result<ExitCode> {
    let start = Instant::now();
    let left_s = || f64::from(args.timeout) - start.elapsed().as_secs_f64();
    let (mut shown, mut change) = (HashSet::new(), None);
    loop {
        let roll_call = read(session, id, Some(Stale::Ok), change)?;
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
        // A node that is catching up may not know of every target yet.
        let complete = roll_call.pending.is_empty() && !roll_call.stale;
        if complete || roll_call.command.state != CommandState::Standing || left_s() <= 0.0 {
            session.show(&roll_call, |roll_call| report(session, roll_call))?;
            return Ok(if complete { ExitCode::SUCCESS } else { EXIT_MISSING.into() });
        }
        std::thread::sleep(READ_GAP);
        change = Some((roll_call.next, left_s().clamp(0.0, HOLD_S)));
    }
}

pub fn report(session: &Session, roll_call: &RollCall) -> Result<()> {
    let RollCall { applied, targets, accepted, .. } = roll_call;
    line(format_args!("{applied} of {targets} devices have the order; {accepted} accepted."))?;
    if roll_call.command.state != CommandState::Standing {
        line(format_args!("The order no longer stands: it is {}.", word(roll_call.command.state)))?;
    }
    let lists =
        [("Unable", &roll_call.unable), ("Left before it came", &roll_call.left), ("MISSING", &roll_call.pending)];
    let lists: Vec<_> = lists.into_iter().filter(|(_, names)| !names.is_empty()).collect();
    // The names are shown even if the node fails in between.
    let last_seen = (!lists.is_empty()).then(|| LastSeen::read(session).ok()).flatten();
    for (title, names) in lists {
        line("")?;
        line(format_args!("{title} ({}):", names.len()))?;
        match &last_seen {
            Some(last_seen) => table(LastSeen::HEAD, names.iter().map(|name| last_seen.row(name)))?,
            None => lines(names.iter().cloned())?,
        }
    }
    warn_if_stale(roll_call.stale)
}
