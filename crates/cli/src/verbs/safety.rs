//! Accounts for people, and shows who is safe from an evacuation.

use anyhow::{Result, anyhow, bail};
use echelon_api::{Accounted, ErrorCode, NewAccount, NotSafe, Request, RollCall, SafeAnswer, WhyNotSafe};
use echelon_daemon::CallError;

use super::KeyArg;
use crate::output::{age, last_position, line, table};
use crate::session::{SessionArgs, call};

/// A name that follows `--text`, when the account has its names or its kind already. It is probably a word that lacks its quotes.
struct StrayWord(Option<String>);

impl clap::FromArgMatches for StrayWord {
    fn from_arg_matches(matches: &clap::ArgMatches) -> Result<Self, clap::Error> {
        let places = Vec::from_iter(matches.indices_of("names").into_iter().flatten());
        let after = matches.index_of("text").and_then(|text| places.iter().position(|&place| place > text));
        let stray = after.filter(|&first| first > 0 || matches.contains_id("kind"));
        Ok(Self(stray.and_then(|first| matches.get_many("names")?.nth(first).cloned())))
    }

    fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|stray| *self = stray)
    }
}

impl clap::Args for StrayWord {
    fn augment_args(verb: clap::Command) -> clap::Command {
        verb
    }

    fn augment_args_for_update(verb: clap::Command) -> clap::Command {
        verb
    }
}

#[derive(clap::Args)]
pub struct AccountArgs {
    // It must be read before the names are taken.
    #[command(flatten)]
    stray: StrayWord,
    /// The evacuation
    id: String,
    /// The devices whose holders are safe
    #[arg(value_name = "NAME", required_unless_present = "kind")]
    names: Vec<String>,
    /// Every target of a kind that no one carries, such as drone. It leaves out any on which a person has answered
    #[arg(long)]
    kind: Option<String>,
    /// How it is known
    #[arg(long, required_unless_present = "remove")]
    text: Option<String>,
    /// Take back every account of them
    #[arg(long)]
    remove: bool,
    /// Cover even those of the names who have answered `unable`, once you have read why
    #[arg(long, conflicts_with = "remove")]
    despite_unable: bool,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn account(args: AccountArgs) -> Result<()> {
    let AccountArgs { id, names, kind, text, remove, despite_unable, stray, key, session } = args;
    if let Some(word) = stray.0 {
        bail!(
            "nothing was saved, as {word:?} follows --text. If it is a name, put it before that. If not, put the text in quotes"
        );
    }
    let (session, seen_unable) = (session.open()?, (!despite_unable && !remove).then(Default::default));
    let account = NewAccount { names, kind, text: text.unwrap_or_default(), remove, seen_unable };
    let saved =
        call!(session, Request::Account { id, account, key: key.key } => Accounted).map_err(|error| {
            match error.downcast_ref() {
                Some(CallError::Refused(refusal)) if refusal.code == ErrorCode::Overtaken => {
                    anyhow!("{error} (if they are safe, add --despite-unable)")
                }
                _ => error,
            }
        })?;
    session.show(&saved, |saved| {
        let deed = if saved.removed { "has taken back the accounts of" } else { "accounts for" };
        line(format_args!("{} {deed} {}.", saved.by, saved.devices.join(", ")))?;
        for (name, reason) in &saved.unable {
            let reason = if reason.is_empty() { String::new() } else { format!(": {reason}") };
            line(format_args!("That covers {name}, who has answered UNABLE{reason}"))?;
        }
        if !saved.left_out.is_empty() {
            let names = saved.left_out.join(", ");
            line(format_args!("LEFT OUT, as a person has answered on each: {names}. Name any that are safe."))?;
        }
        let warn = |name| line(format_args!("{name} has a MAYDAY open, and is not safe until that is cleared."));
        saved.maydays.iter().try_for_each(warn)
    })
}

fn in_words(why: WhyNotSafe) -> &'static str {
    match why {
        WhyNotSafe::Mayday => "MAYDAY",
        WhyNotSafe::Unable => "UNABLE",
        WhyNotSafe::LacksOrder => "LACKS THE ORDER",
        WhyNotSafe::Silent => "SILENT",
        WhyNotSafe::Inside => "inside the area",
        WhyNotSafe::NoAnswer => "no answer",
        WhyNotSafe::OnTheWay => "on the way",
    }
}

/// Whether these need someone to act, rather than to wait.
fn is_in_trouble(row: &NotSafe) -> bool {
    matches!(row.why, WhyNotSafe::Mayday | WhyNotSafe::Silent)
}

/// What stands for a position that the roll call lacks. One that came by radio may have had no room for it.
pub fn lack(roll_call: &RollCall) -> &'static str {
    if roll_call.command.doubts.iter().any(|doubt| doubt.code == "abridged") { "not here" } else { "none" }
}

/// `None` unless it is an evacuation's.
pub fn counts(roll_call: &RollCall) -> Option<String> {
    let (safe, accounted, not_safe) = (roll_call.safe?, roll_call.accounted.as_ref()?, roll_call.not_safe.as_ref()?);
    let RollCall { stale, partial, maybe_left, maybe_targets, .. } = roll_call;
    let is_whole = !stale && partial.is_none() && maybe_left.is_empty() && maybe_targets.is_empty();
    let rest = match not_safe.len() {
        0 if is_whole => "no one else".to_owned(),
        0 => "there may be others who are NOT SAFE".to_owned(),
        count => format!("{count} NOT SAFE yet"),
    };
    Some(format!("{safe} safe, {} accounted for, and {rest}.", accounted.len()))
}

/// Without `lists_all`, it leaves out those whom the roll call's other lists have, and those who are only taking their time.
pub fn list(roll_call: &RollCall, lists_all: bool) -> Result<()> {
    let not_safe = Vec::from_iter(roll_call.not_safe.iter().flatten().filter(|row| lists_all || is_in_trouble(row)));
    if !not_safe.is_empty() {
        let row = |row: &&NotSafe| {
            let [at, since] = last_position(
                row.position.map(|at| at.lat),
                row.position.map(|at| at.lon),
                row.position_age_ms,
                lack(roll_call),
            );
            let silent = row.silent_ms.map(|ms| age(Some(ms))).unwrap_or_default();
            [row.device.clone(), in_words(row.why).into(), silent, row.crew.clone().unwrap_or_default(), at, since]
        };
        let title = if lists_all { "NOT SAFE" } else { "NOT SAFE, and calling or out of contact" };
        line("")?;
        line(format_args!("{title} ({}):", not_safe.len()))?;
        table(["DEVICE", "WHY", "SILENT FOR", "CREW", "LAST POSITION", "ITS AGE"], not_safe.iter().map(row))?;
    }
    if let Some(accounted) = roll_call.accounted.as_ref().filter(|all| !all.is_empty()) {
        let row = |Accounted { device, by, text, age_ms }: &Accounted| {
            [device.clone(), by.clone(), age(*age_ms), text.clone()]
        };
        line("")?;
        line(format_args!("Accounted for ({}):", accounted.len()))?;
        table(["DEVICE", "BY", "AGE", "TEXT"], accounted.iter().map(row))?;
    }
    if let Some(answers) = roll_call.safe_answers.as_ref().filter(|all| !all.is_empty()) {
        let row = |SafeAnswer { device, text, people, position, age_ms }: &SafeAnswer| {
            let [at, since] =
                last_position(position.map(|at| at.lat), position.map(|at| at.lon), *age_ms, lack(roll_call));
            let since = if position.is_some() { since } else { age(*age_ms) };
            [device.clone(), people.map(|count| count.to_string()).unwrap_or_default(), at, since, text.clone()]
        };
        line("")?;
        line(format_args!("Safe ({}):", answers.len()))?;
        table(["DEVICE", "PEOPLE", "SAID AT", "AGE", "TEXT"], answers.iter().map(row))?;
    }
    Ok(())
}
