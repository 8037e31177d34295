//! Shows who has an order, or its cancellation.

use std::borrow::Cow;
use std::collections::HashSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use echelon_api::{CommandKind, CommandState, LastSeen, Released, Request, RollCall, RollCallQuery, Stale, Status};

use super::caveats::{warn_if_isolated, warn_if_stale, why_stale};
use super::last_whole::LastWhole;
use super::safety;
use crate::output::{age, last_position, line, lines, table, word, yes_or_no};
use crate::session::{HOLD_S, Session, call};

/// Apart from 1, which is an error, and 2, which is a wrong argument.
pub const EXIT_MISSING: u8 = 3;
/// Each read costs the node a list of every target, so they are spaced out.
const READ_GAP: Duration = Duration::from_millis(100);
const COUNTS_GAP: Duration = Duration::from_secs(1);
const NAMES_IN_A_LINE: usize = 6;
const HEAD: [&str; 5] = ["DEVICE", "CREW", "PRESENT", "LAST POSITION", "ITS AGE"];

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Until {
    /// Every radio has it
    Applied,
    /// Every holder has accepted it
    Accepted,
    /// Everyone is safe from an evacuation, or accounted for
    Safe,
}

#[derive(clap::Args)]
pub struct WaitArgs {
    /// Show confirmations as they come, then who is missing. Exits with 3 unless everyone is known to have confirmed
    #[arg(long, value_name = "UNTIL", num_args = 0..=1, require_equals = true, default_missing_value = "applied")]
    wait: Option<Until>,
    /// How long to wait
    #[arg(long, value_name = "SECONDS", default_value_t = 60, requires = "wait")]
    timeout: u32,
}

impl WaitArgs {
    pub fn is_asked(&self) -> bool {
        self.wait.is_some()
    }

    pub fn goal(&self) -> Goal {
        match self.wait {
            Some(Until::Safe) => Goal::Safety,
            Some(Until::Accepted) => Goal::Acceptance,
            Some(Until::Applied) | None => Goal::Delivery,
        }
    }
}

fn ask(session: &Session, id: &str, query: RollCallQuery) -> Result<RollCall> {
    call!(session, Request::RollCall { id: id.to_owned(), query } => RollCall)
}

/// Asks for no more than will be printed.
pub fn read(session: &Session, id: &str, stale: Option<Stale>, from: Option<String>) -> Result<RollCall> {
    let (names, last_seen) = if session.json { (Some(true), None) } else { (None, Some(true)) };
    // On a leader's radio the names cost little, and a second read would take seconds.
    let names = if names.is_none() && !session.status()?.leads.is_empty() { Some(true) } else { names };
    let query = RollCallQuery { names, last_seen, stale, from, ..RollCallQuery::default() };
    match ask(session, id, query.clone())? {
        // Their positions' ages and their answers come only with the names.
        RollCall { outside: Some(1..), outside_age_ms: None, .. }
        | RollCall { safe: Some(1..), safe_answers: None, .. } => {
            ask(session, id, RollCallQuery { names: Some(true), ..query })
        }
        roll_call => Ok(roll_call),
    }
}

/// What a wait must end with to count as a success, besides a roll call that is settled.
#[derive(Clone, Copy, PartialEq)]
pub enum Goal {
    /// The order was for someone, and reached them all.
    Delivery,
    /// And each of their holders has accepted it.
    Acceptance,
    /// It stands and is for someone, and they are all safe or accounted for, whether or not their radios have it.
    Safety,
    /// It no longer stands.
    End,
}

impl Goal {
    fn is_met(self, roll_call: &RollCall) -> bool {
        let is_cancelled = roll_call.command.state == CommandState::Cancelled;
        let is_known = self.is_settled(roll_call)
            && roll_call.maybe_left.is_empty()
            && roll_call.maybe_targets.is_empty()
            && roll_call.partial.is_none()
            && roll_call
                .command
                .doubts
                .iter()
                .all(|doubt| !["stolen_cancellation", "left_behind"].contains(&&*doubt.code))
            && (!is_cancelled || roll_call.released.iter().all(|released| released.had_cancellation));
        match self {
            // Those who have it have the wrong route.
            _ if roll_call.command.state == CommandState::Replaced => false,
            Self::Delivery => is_known && roll_call.targets > 0 && roll_call.applied == roll_call.targets,
            Self::Acceptance => Self::Delivery.is_met(roll_call) && roll_call.accepted == roll_call.targets,
            Self::Safety => is_known && roll_call.targets > 0 && roll_call.command.state == CommandState::Standing,
            Self::End => is_known && is_cancelled,
        }
    }

    fn awaits_answers(self, roll_call: &RollCall) -> bool {
        self == Self::Acceptance && roll_call.accepted + (roll_call.unable.len() as u64) < roll_call.applied
    }

    fn is_settled(self, roll_call: &RollCall) -> bool {
        let awaits_no_one = match self {
            Self::Safety => roll_call.not_safe.as_ref().is_some_and(Vec::is_empty),
            _ => roll_call.pending.is_empty(),
        };
        awaits_no_one && why_unsure(roll_call).is_none()
    }
}

/// Why the node may yet learn of more targets.
fn why_unsure(roll_call: &RollCall) -> Option<String> {
    if roll_call.stale { Some(why_stale(&roll_call.unheard)) } else { blind_spots(roll_call).next() }
}

fn blind_spots(roll_call: &RollCall) -> impl Iterator<Item = String> {
    let all = roll_call.partial.iter();
    let all = all
        .flat_map(|partial| [("can't reach", &partial.out_of_reach), ("is still catching up with", &partial.behind)]);
    all.filter(|(_, units)| !units.is_empty()).map(|(why, units)| format!("this node {why} {}", units.join(", ")))
}

pub fn follow(session: &Session, id: &str, goal: Goal, args: &WaitArgs) -> Result<ExitCode> {
    let mut progress = Progress::new();
    let deadline = Instant::now() + Duration::from_secs(args.timeout.into());
    let mut query = RollCallQuery { names: Some(true), stale: Some(Stale::Ok), ..RollCallQuery::default() };
    let status = session.status()?;
    let (mut first_state, mut last_whole) = (None, LastWhole::default());
    loop {
        let roll_call = last_whole.or_last(ask(session, id, query.clone()), &status.leads)?;
        if goal == Goal::Safety && roll_call.command.kind != CommandKind::Evacuate {
            bail!("{id} is no evacuation, so no one says that they are safe; use --wait or --wait accepted");
        }
        let state = roll_call.command.state;
        let has_ended = *first_state.get_or_insert(state) != state
            || [CommandState::Expired, CommandState::Replaced].contains(&state);
        let has_ended = has_ended || (goal == Goal::Safety && state != CommandState::Standing);
        let left_s = deadline.saturating_duration_since(Instant::now()).as_secs_f64();
        if !session.json {
            progress.show(&roll_call)?;
            progress.show_safety(safety::counts(&roll_call).filter(|_| goal == Goal::Safety && !has_ended))?;
        }
        if (goal.is_settled(&roll_call) && !goal.awaits_answers(&roll_call)) || has_ended || left_s == 0.0 {
            // The names are shown even if the node fails in between.
            let lacks_places = !session.json
                && (sought(&roll_call).next().is_some() || roll_call.not_safe.iter().any(|all| !all.is_empty()));
            let query = RollCallQuery { last_seen: Some(true), wait: None, ..query };
            let with_places = lacks_places.then(|| last_whole.or_last(ask(session, id, query), &status.leads));
            let roll_call = with_places.and_then(Result::ok).unwrap_or(roll_call);
            if last_whole.age_ms.is_some() && !session.json {
                line(format_args!(
                    "OLD: the relay has stopped answering. This is from {} ago.",
                    age(last_whole.age_ms)
                ))?;
            }
            session.show(&roll_call, |roll_call| report_for(goal, roll_call, &session.status().unwrap_or(status)))?;
            if goal.awaits_answers(&roll_call) && !session.json {
                list_silent(&roll_call)?;
            }
            return Ok(if goal.is_met(&roll_call) { ExitCode::SUCCESS } else { EXIT_MISSING.into() });
        }
        std::thread::sleep(READ_GAP);
        query.wait = Some(left_s.min(HOLD_S));
        query.after = Some(roll_call.next);
    }
}

fn list_silent(roll_call: &RollCall) -> Result<()> {
    let answered: HashSet<_> = roll_call.accepted_names.iter().flatten().chain(&roll_call.unable).collect();
    let silent =
        Vec::from_iter(roll_call.applied_names.iter().flatten().filter(|name| !answered.contains(name)).cloned());
    line("")?;
    line(format_args!("NO ANSWER, though the radio has the order ({}):", silent.len()))?;
    lines(silent)
}

/// Prints each confirmation once, as it comes.
struct Progress {
    start: Instant,
    /// Who has been shown as having the order.
    applied: HashSet<String>,
    /// Who had yet to confirm its cancellation at the last read.
    unaware: Vec<String>,
    has_told_why: bool,
    /// The last line about who is safe, and when it was printed.
    safety: Option<(String, Instant)>,
}

impl Progress {
    fn new() -> Self {
        Self { start: Instant::now(), applied: HashSet::new(), unaware: Vec::new(), has_told_why: false, safety: None }
    }

    fn show_safety(&mut self, counts: Option<String>) -> Result<()> {
        let is_news = |counts: &String| {
            self.safety.as_ref().is_none_or(|(last, at)| last != counts && at.elapsed() >= COUNTS_GAP)
        };
        let Some(counts) = counts.filter(is_news) else { return Ok(()) };
        line(format_args!("{:5.1} s  {counts}", self.start.elapsed().as_secs_f64()))?;
        self.safety = Some((counts, Instant::now()));
        Ok(())
    }

    fn show(&mut self, roll_call: &RollCall) -> Result<()> {
        let seconds = self.start.elapsed().as_secs_f64();
        let print =
            |count: String, names: &[String]| line(format_args!("{seconds:5.1} s {count:>11}  {}", names.join("  ")));
        if roll_call.command.state == CommandState::Cancelled {
            let pending: HashSet<&String> = roll_call.pending.iter().collect();
            let mut news = std::mem::replace(&mut self.unaware, roll_call.pending.clone());
            news.retain(|name| !pending.contains(name));
            news.chunks(NAMES_IN_A_LINE).try_for_each(|names| print(format!("{} to go", pending.len()), names))?;
        } else {
            let all = roll_call.applied_names.iter().flatten();
            for names in
                Vec::from_iter(all.filter(|&name| !self.applied.contains(name)).cloned()).chunks(NAMES_IN_A_LINE)
            {
                self.applied.extend(names.iter().cloned());
                print(format!("{}/{}", self.applied.len(), roll_call.targets), names)?;
            }
        }
        if let Some(why) = why_unsure(roll_call).filter(|_| roll_call.pending.is_empty() && !self.has_told_why) {
            self.has_told_why = true;
            line(format_args!("Waiting, as {why} and there may be more devices."))?;
        }
        Ok(())
    }
}

/// A name, and its place in `last_seen`.
type Sought<'a> = (&'a str, usize);

/// Those whom someone may have to find, under a title that says why.
fn sought(roll_call: &RollCall) -> impl Iterator<Item = (&str, Vec<Sought<'_>>)> {
    let is_cancelled = roll_call.command.state == CommandState::Cancelled;
    let (left, pending) = match roll_call.command.kind {
        CommandKind::Reassign => ("Not moved by it, as another move holds", "MISSING, or asking whether to move"),
        _ => ("Left before it came", "MISSING"),
    };
    let pending = if is_cancelled { "MISSING the cancellation, so they may still obey the order" } else { pending };
    let released: HashSet<&str> = roll_call.released.iter().map(|released| &*released.device).collect();
    let mut places = 0..;
    let lists = [("Unable", &roll_call.unable), (left, &roll_call.left), (pending, &roll_call.pending)];
    let unsaved: HashSet<&str> = roll_call.shown_unsaved.iter().map(String::as_str).collect();
    let mut shown = Vec::new();
    let mut lists = lists.map(|(title, names)| {
        let all = names.iter().map(String::as_str).zip(&mut places);
        let mut names = Vec::from_iter(all.filter(|(name, _)| !released.contains(name)));
        shown.extend(names.extract_if(.., |(name, _)| unsaved.contains(name)));
        (title, names)
    });
    let shown = match is_cancelled {
        true => ("Shown on a radio whose disk failed, and MISSING the cancellation, so they may still obey it", shown),
        false => ("Shown on a radio whose disk failed, and NOT CONFIRMED", shown),
    };
    let off_shift: HashSet<&str> = roll_call.off_shift.iter().map(String::as_str).collect();
    let [.., (_, missing)] = &mut lists;
    let off_shift = missing.extract_if(.., |(name, _)| off_shift.contains(name)).collect();
    let off_shift = match is_cancelled {
        true => ("Off shift, and MISSING the cancellation, so they may still obey the order", off_shift),
        false => ("Off shift, and MISSING", off_shift),
    };
    lists.into_iter().chain([off_shift, shown]).filter(|(_, names)| !names.is_empty())
}

fn list_released(roll_call: &RollCall) -> Result<()> {
    if roll_call.released.is_empty() {
        return Ok(());
    }
    let is_cancelled = roll_call.command.state == CommandState::Cancelled;
    let row = |Released { device, had_order, reply, had_cancellation, was_outside }: &Released| {
        let state = match (had_order, is_cancelled && !had_cancellation) {
            (_, true) => "NEVER CONFIRMED the cancellation",
            (false, false) if *was_outside => "was outside the area, and is NO LONGER HEARD",
            (false, false) => "NEVER CONFIRMED the order",
            (true, false) => "had the order",
        };
        [device.clone(), state.to_owned(), reply.as_ref().map(word).unwrap_or_default()]
    };
    line("")?;
    line(format_args!("Revoked or retired ({}):", roll_call.released.len()))?;
    table(["DEVICE", "STATE", "ANSWER"], roll_call.released.iter().map(row))
}

fn tell_of_outsiders(ages_ms: &[Option<u64>]) -> Result<()> {
    let Some(&oldest) = ages_ms.iter().max_by_key(|age_ms| age_ms.unwrap_or(u64::MAX)) else { return Ok(()) };
    let positions = match oldest {
        Some(_) => format!("The oldest of their positions here is from {} ago.", age(oldest)),
        None => {
            format!("This node has no dated position of {} of them.", ages_ms.iter().filter(|it| it.is_none()).count())
        }
    };
    line(format_args!("{} more say that they are outside the area, by their own fixes. {positions}", ages_ms.len()))
}

pub fn report(roll_call: &RollCall, status: &Status) -> Result<()> {
    report_for(Goal::Safety, roll_call, status)
}

fn report_for(goal: Goal, roll_call: &RollCall, status: &Status) -> Result<()> {
    let RollCall { applied, targets, accepted, command, pending, released, .. } = roll_call;
    let known = if roll_call.stale || roll_call.partial.is_some() { " that this node knows of" } else { "" };
    let have = if command.state == CommandState::Standing { "have" } else { "had" };
    let deed = if command.kind == CommandKind::Reassign { "obeyed " } else { "" };
    if *targets == 0 && !known.is_empty() {
        line("This node knows of no device that the order is for, but there may be some.")?;
    } else if *targets == 0 {
        line("NO ONE has the order: it is for no device.")?;
    } else {
        line(format_args!("{applied} of {targets} devices{known} {have} {deed}the order; {accepted} accepted."))?;
    }
    let shows_safety = *targets > 0 && ![CommandState::Cancelled, CommandState::Replaced].contains(&command.state);
    safety::counts(roll_call).filter(|_| shows_safety).map_or(Ok(()), line)?;
    tell_of_outsiders(roll_call.outside_age_ms.as_deref().unwrap_or_default())?;
    match command.state {
        CommandState::Standing => {}
        CommandState::Cancelled if pending.is_empty() && released.iter().all(|it| it.had_cancellation) => {
            line(format_args!("The order is cancelled, and no device{known} is missing the cancellation."))?;
        }
        CommandState::Replaced => {
            line(format_args!(
                "The order was replaced by {}, whose roll call counts now.",
                command.replaced_by.join(" and ")
            ))?;
        }
        state => line(format_args!("The order no longer stands: it is {}.", word(state)))?,
    }
    if known.is_empty() && roll_call.targets_age_ms != Some(0) {
        let when = roll_call.targets_age_ms.map_or("the order's issue".to_owned(), |ms| age(Some(ms)) + " ago");
        line(format_args!("That is as of {when}. Word of anyone who has joined since may be on its way."))?;
    }
    if let Some(whole_on) = roll_call.partial.as_ref().and_then(|partial| partial.whole_on.as_ref()) {
        let is_answering =
            |unit: &&String| roll_call.partial.iter().all(|partial| !partial.out_of_reach.contains(unit));
        // Of those in its own chain, the highest has the others.
        let own = Vec::from_iter(status.chain.iter().map(|up| &up.unit).filter(|unit| status.leads.contains(unit)));
        let is_outermost = |unit: &&String| !own.iter().rev().skip(1).any(|within| within == unit);
        let led = Vec::from_iter(status.leads.iter().filter(is_outermost).filter(is_answering).cloned());
        let counted = if led.is_empty() { status.node.clone() } else { led.join(" and ") };
        line(format_args!("This counts only {counted}; the whole roll call is on {whole_on}."))?;
    }
    lines(roll_call.via.iter().map(|(carrier, names)| format!("Reached via {carrier}: {}.", few_of(names))))?;
    for (title, names) in sought(roll_call) {
        line("")?;
        line(format_args!("{title} ({}):", names.len()))?;
        match &roll_call.last_seen {
            Some(seen) => table(HEAD, names.iter().map(|&(name, at)| row(name, seen, at, safety::lack(roll_call))))?,
            None => lines(names.iter().map(|&(name, _)| name.to_owned()))?,
        }
    }
    if shows_safety {
        safety::list(roll_call, goal == Goal::Safety)?;
    }
    let safe = roll_call.safe_answers.iter().flatten().filter(|_| shows_safety);
    let safe: HashSet<_> = safe.map(|answer| &answer.device).collect();
    let reasons = Vec::from_iter(roll_call.reasons.iter().filter(|(name, _)| !safe.contains(name)));
    if !reasons.is_empty() {
        let unable: HashSet<_> = roll_call.unable.iter().collect();
        let answer = |name| if unable.contains(name) { "unable" } else { "accepted" };
        line("")?;
        table(["DEVICE", "ANSWER", "REASON"], reasons.iter().map(|&(name, why)| [name, answer(name), why]))?;
    }
    list_released(roll_call)?;
    let unsure = [
        ("Moved away, perhaps before the order was given", &roll_call.maybe_left),
        ("Joined, perhaps after the order expired", &roll_call.maybe_targets),
    ];
    for (title, names) in unsure.into_iter().filter(|(_, names)| !names.is_empty()) {
        line("")?;
        line(format_args!("{title} ({}):", names.len()))?;
        lines(names.iter().cloned())?;
    }
    for why in blind_spots(roll_call) {
        line(format_args!("PARTIAL: {why}, so the order may be for more devices, and any answer may be old."))?;
    }
    warn_if_isolated(status, ", so a cancellation from there may be missing.")?;
    warn_if_stale(roll_call.stale, &roll_call.unheard)
}

fn few_of(names: &[String]) -> String {
    const NAMED_MAX: usize = 5;
    if names.len() > NAMED_MAX { format!("{} devices", names.len()) } else { names.join(", ") }
}

/// Only the name, for a device that is not below the node.
fn row<'a>(name: &'a str, seen: &'a LastSeen, at: usize, lack: &str) -> [Cow<'a, str>; 5] {
    let Some(crew) = seen.crew[at] else { return [name, "", "", "", ""].map(Cow::from) };
    let [position, since] = last_position(seen.lat[at], seen.lon[at], seen.age_ms[at], lack).map(Cow::from);
    let via = seen.via.get(at).into_iter().flatten().next().map(|carrier| format!("via {carrier}").into());
    let present = via.unwrap_or_else(|| yes_or_no(seen.present[at]).into());
    [name.into(), (&seen.crews[crew as usize]).into(), present, position, since]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_wait_succeeds_on_an_order_that_a_thief_has_cancelled() {
        let reply = serde_json::json!({
            "id": "ic.1.00000000.1", "issuer": "ic", "kind": "evacuate", "target": "ic", "text": "", "state": "standing",
            "targets": 2, "applied": 2, "accepted": 0, "unable": [], "pending": [], "left": [], "next": "",
        });
        let mut roll_call: RollCall = serde_json::from_value(reply).unwrap();
        assert!(Goal::Delivery.is_met(&roll_call));
        roll_call.command.doubts.push(echelon_api::Doubt::new("stolen_cancellation", "Give it again."));
        assert!(!Goal::Delivery.is_met(&roll_call));
    }
}
