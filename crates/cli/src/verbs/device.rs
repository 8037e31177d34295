//! `inbox`, `reply`, `move`, `capabilities` and `duty`

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use echelon_api::{
    Answer, CommandKind, CommandState, CommandsQuery, CursorQuery, EntryType, Given, Inbox, InboxEntry, NewAnswer,
    Placement, RepeatReason, Request, Stale, StateFilter, Status, Tallies,
};

use super::caveats::{ORDERS_MAY_BE_MISSING, warn_if_isolated, warn_if_node_is_stale, warn_if_rewound};
use super::{KeyArg, order_text};
use crate::output::{Feed, line, pairs, word, yes_or_no};
use crate::parse;
use crate::session::{HOLD_S, NamedNode, SessionArgs, call};

#[derive(clap::Args)]
pub struct InboxArgs {
    /// Go on from the `next` of an earlier reply, or from `now`
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Keep listing new entries as they come
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    node: NamedNode,
}

pub fn inbox(args: InboxArgs) -> Result<()> {
    let session = SessionArgs::from(args.node).open()?;
    let read = |after, wait| call!(session, Request::Inbox(CursorQuery { after, wait }) => Inbox);
    let mut inbox = read(args.after, None)?;
    loop {
        let page = read(Some(inbox.next), None)?;
        (inbox.next, inbox.alerts) = (page.next, page.alerts);
        if page.entries.is_empty() {
            break;
        }
        inbox.entries.extend(page.entries);
    }
    let mut feed = Feed::new([("ENTRY", 9), ("ID", 22), ("FROM", 8), ("KIND", 8), ("TEXT", 0)]);
    let mut alerted = HashSet::new();
    let mut print = |inbox: &Inbox| {
        warn_if_rewound(inbox.rewound)?;
        // The entries are shown even if the node fails in between.
        let query = CommandsQuery { unit: None, state: Some(StateFilter::All), stale: Some(Stale::Ok) };
        let held = call!(session, Request::Tallies(query) => Tallies).ok();
        let status = session.status().ok();
        let alerts = inbox.alerts.iter().filter(|alert| alerted.insert(alert.id.clone()));
        feed.print(inbox.entries.iter().chain(alerts).map(|entry| row(entry, held.as_ref(), status.as_ref())))
    };
    session.show(&inbox, |inbox| {
        print(inbox)?;
        let status = session.status()?;
        warn_if_isolated(&status, ORDERS_MAY_BE_MISSING)?;
        warn_if_node_is_stale(&status)
    })?;
    if !args.follow {
        return Ok(());
    }
    loop {
        inbox = read(Some(inbox.next), Some(HOLD_S))?;
        if inbox.rewound || !inbox.entries.is_empty() || !inbox.alerts.is_empty() {
            session.show(&inbox, &mut print)?;
        }
    }
}

/// It goes by the crew that the device is in, as a reassignment that was overridden would name the wrong channel.
fn tuning(status: Option<&Status>, crew: &str) -> Option<String> {
    Some(format!("Turn your radio to channel {}.", status?.channel_in(crew)?))
}

fn row(entry: &InboxEntry, held: Option<&Tallies>, status: Option<&Status>) -> [String; 5] {
    let fate = held.filter(|_| entry.entry_type != EntryType::Cancelled).and_then(|held| fate(entry, held));
    let mut text = order_text(
        &super::route_text(&entry.text, &entry.replaces, entry.zone),
        entry.to.as_deref(),
        fate.or(remark(entry)),
    );
    text.extend(entry.to.iter().filter_map(|crew| tuning(status, crew)).map(|words| format!(" {words}")));
    [word(entry.entry_type), entry.id.clone(), super::sender(&entry.issuer, entry.by.as_ref()), word(entry.kind), text]
}

/// What has become of an order since it entered. The inbox itself tells only of cancellations.
fn fate<'a>(entry: &InboxEntry, held: &'a Tallies) -> Option<&'a str> {
    let Some(order) = held.tallies.iter().map(|tally| &tally.command).find(|order| order.id == entry.id) else {
        let listed = held.tallies.iter().filter(|tally| tally.command.state == CommandState::Standing).count();
        // An alert is not listed until it has entered.
        return (entry.entry_type != EntryType::Alert && !held.stale && held.standing == listed as u64)
            .then_some("This radio no longer holds it: it has ended, or is for a unit that you have left.");
    };
    match order.state {
        CommandState::Standing => order.note.as_deref(),
        CommandState::Cancelled => Some("It has been cancelled."),
        CommandState::Expired => order.note.as_deref().or(Some("It has expired.")),
        CommandState::Replaced => Some("Do not take this route: it has been changed."),
    }
}

fn remark(entry: &InboxEntry) -> Option<&'static str> {
    match entry.reason {
        Some(RepeatReason::BeforeStart) => {
            Some("Act on it, unless you already have: it may date from before this radio started.")
        }
        Some(RepeatReason::OrderUnknown) => Some("Act on it, but its sender's orders may have come out of order."),
        Some(RepeatReason::AgeUnknown) => Some("Act on it, but this radio can't tell its age, so it may have expired."),
        None if entry.entry_type == EntryType::Alert => {
            Some("Act on it now. You can answer it once its sender's earlier orders have come.")
        }
        None => (entry.entry_type == EntryType::Cancelled && entry.kind == CommandKind::Reassign)
            .then_some("Cancelling a reassignment moves no one back."),
    }
}

#[derive(clap::Args)]
#[command(mut_arg(parse::TEXT_ID, |text| super::short_text(text).value_name("REASON")))]
pub struct ReplyArgs {
    /// The order, as the inbox names it
    id: String,
    #[arg(value_parser = parse::one_of::<Answer>(&["accepted", "unable", "safe"]))]
    reply: Answer,
    /// With safe, how many people are there
    #[arg(long, value_name = "COUNT")]
    people: Option<u32>,
    #[command(flatten)]
    reason: super::TextArg,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn reply(args: ReplyArgs) -> Result<()> {
    let (session, given_at) = (args.session.open()?, Instant::now());
    let uptime_ms = session.status()?.uptime_ms;
    let given = Some(Given::dated(uptime_ms, Duration::ZERO, Some(given_at.elapsed())));
    let text = Some(args.reason.text()).filter(|text| !text.is_empty());
    let request = Request::Answer {
        id: args.id,
        answer: NewAnswer { reply: args.reply, text, people: args.people, given },
        key: args.key.key,
    };
    let answered = call!(session, request => Answered)?;
    session.show(&answered, |answered| {
        line(format_args!("Answered {}: {}", answered.id, word(answered.reply)))?;
        answered.note.iter().try_for_each(line)
    })
}

#[derive(clap::Args)]
pub struct MoveArgs {
    /// The crew to join
    crew: String,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn move_to(args: MoveArgs) -> Result<()> {
    let session = args.session.open()?;
    let placed = call!(session, Request::Place(Placement { crew: args.crew }) => Placed)?;
    session.show(&placed, |placed| {
        line(format_args!("Joined {}", placed.crew))?;
        tuning(session.status().ok().as_ref(), &placed.crew).map_or(Ok(()), line)
    })
}

#[derive(clap::Args)]
pub struct CapabilitiesArgs {
    /// Every capability that the device has, from the incident's catalogue
    #[arg(value_name = "NAME=INTEGER", value_parser = parse::named::<i64>, required_unless_present = "none")]
    capabilities: Vec<(String, i64)>,
    /// The device has none
    #[arg(long, conflicts_with = "capabilities")]
    none: bool,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn capabilities(args: CapabilitiesArgs) -> Result<()> {
    let session = args.session.open()?;
    let saved = call!(session, Request::SetCapabilities(args.capabilities.into_iter().collect()) => Capabilities)?;
    session.show(&saved, |saved| match pairs(saved).as_str() {
        "" => line("Saved: no capabilities"),
        list => line(format_args!("Saved: {list}")),
    })
}

#[derive(clap::Args)]
pub struct DutyArgs {
    /// Whether its holder is on shift
    #[arg(value_parser = ["on", "off"])]
    shift: String,
    #[command(flatten)]
    node: NamedNode,
}

pub fn duty(args: DutyArgs) -> Result<()> {
    let session = SessionArgs::from(args.node).open()?;
    let saved = call!(session, Request::SetDuty(echelon_api::Duty { on: args.shift == "on" }) => Duty)?;
    session.show(&saved, |_| line(format_args!("Saved: {} shift. Orders reach it either way.", args.shift)))
}

/// For a table's column of who is present.
pub fn presence(is_present: bool, is_off_shift: bool) -> String {
    yes_or_no(is_present) + if is_off_shift { ", off shift" } else { "" }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn an_evacuation_that_waits_for_earlier_orders_is_not_said_to_have_ended() {
        let held = from_value(json!({"tallies": [], "total": 0, "stale": false})).unwrap();
        let alert = json!({"type": "alert", "id": "a", "issuer": "ic", "kind": "evacuate", "text": "Go"});
        let [.., text] = row(&from_value(alert).unwrap(), Some(&held), None);
        assert!(text.contains("Act on it now"), "{text}");
    }
}
