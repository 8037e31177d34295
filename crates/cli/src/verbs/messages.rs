//! `say` and `messages`

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use echelon_api::{CursorQuery, Message, NewMessage, Partial, Request};

use super::caveats::{warn_if_isolated, warn_if_node_is_stale, warn_if_rewound};
use super::roll_call::EXIT_MISSING;
use super::{KeyArg, TextArg, short_text};
use crate::output::{Feed, age, line};
use crate::parse;
use crate::session::{HOLD_S, SessionArgs, call};

const READ_GAP: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(mut_arg(parse::TEXT_ID, |text| short_text(text).required(true)))]
pub struct SayArgs {
    /// A unit above this node. If it is a device's crew, its strike team or the unit that it works directly for, each radio there gets it
    to: String,
    #[command(flatten)]
    text: TextArg,
    /// Wait for its receipts. Exits with 3 unless all whom it is for are known to have it
    #[arg(long)]
    wait: bool,
    /// How long to wait
    #[arg(long, value_name = "SECONDS", default_value_t = 60, requires = "wait")]
    timeout: u32,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

/// Empty on a node that has no receipts.
fn receipt(message: &Message) -> String {
    let unit = (message.received == Some(false)).then(|| format!("the node of {}", message.to));
    let missing = Vec::from_iter(unit.into_iter().chain(message.pending.iter().flatten().cloned()));
    match message.received {
        None => String::new(),
        _ if !missing.is_empty() => format!("NOT YET RECEIVED by {}", missing.join(", ")),
        _ if let Some(Partial { out_of_reach, behind, .. }) = &message.partial => {
            let units = [&out_of_reach[..], behind].concat().join(", ");
            format!("Received by all that this node knows of, but that is PARTIAL: it has no word from {units}")
        }
        _ if message.stale => "Received by all that this node knows of, but its roster is STALE".to_owned(),
        _ if message.direct_only => format!(
            "Received by {0} and those who work directly for it. It does NOT go to all of {0}, as a notice would",
            message.to
        ),
        _ => "Received".to_owned(),
    }
}

pub fn say(args: SayArgs) -> Result<ExitCode> {
    let session = args.session.open()?;
    let message = NewMessage { to: args.to, text: args.text.text() };
    let mut message = call!(session, Request::Say { message, key: args.key.key } => Said)?;
    if !session.json {
        line(format_args!("Saved {}", message.id))?;
    }
    let deadline = Instant::now() + Duration::from_secs(args.timeout.into());
    while args.wait && !message.is_delivered() && Instant::now() < deadline {
        std::thread::sleep(READ_GAP);
        message = call!(session, Request::Message { id: message.id } => Message)?;
    }
    session.show(&message, |message| {
        if args.wait {
            line(format_args!("{}.", receipt(message)))?;
        }
        session
            .status()
            .iter()
            .try_for_each(|status| warn_if_isolated(status, ". A message waits here until it can go on."))
    })?;
    Ok(if args.wait && !message.is_delivered() { EXIT_MISSING.into() } else { ExitCode::SUCCESS })
}

#[derive(clap::Args)]
pub struct MessagesArgs {
    /// Go on from where an earlier listing ended, from `now`, or from the `recent` ones
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Then list new ones as they come
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn messages(args: MessagesArgs) -> Result<()> {
    let session = args.session.open()?;
    let read = |after, wait| call!(session, Request::Messages(CursorQuery { after, wait }) => Messages);
    let row = |it: &Message| {
        [
            age(it.age_ms),
            it.from.clone(),
            it.to.clone(),
            super::remarked(&it.text, it.received.map(|_| receipt(it)).as_deref()),
        ]
    };
    let mut feed = Feed::new([("AGE", 5), ("FROM", 12), ("TO", 12), ("TEXT", 0)]);
    let mut page = read(args.after, None)?;
    while page.more {
        let rest = read(Some(page.next), None)?;
        page.messages.extend(rest.messages);
        (page.next, page.more) = (rest.next, rest.more);
    }
    loop {
        if !args.follow || page.rewound || !page.messages.is_empty() {
            session.show(&page, |page| {
                warn_if_rewound(page.rewound)?;
                feed.print(page.messages.iter().map(row))?;
                let status = session.status().ok().filter(|_| !args.follow);
                status.iter().try_for_each(warn_if_node_is_stale)?;
                status.iter().try_for_each(|status| warn_if_isolated(status, ", so messages may be missing."))
            })?;
        }
        if !args.follow {
            return Ok(());
        }
        page = read(Some(page.next), Some(HOLD_S))?;
    }
}
