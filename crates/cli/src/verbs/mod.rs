//! The operator's verbs. Each is a thin client of the HTTP API.

mod caveats;
pub mod console;
pub mod device;
pub mod enrol;
pub mod events;
pub mod health;
mod last_whole;
pub mod leaders;
pub mod maydays;
pub mod messages;
mod muster;
pub mod nearest;
pub mod orders;
pub mod picture;
pub mod posts;
pub mod record;
mod roll_call;
pub mod safety;
pub mod units;

use crate::parse;

#[derive(clap::Args)]
struct KeyArg {
    /// An idempotency key: repeating the command with the same key returns the first result
    #[arg(long, value_parser = parse::key)]
    key: Option<String>,
}

/// For the verbs that send critical events, as a second copy of one does less harm than none.
fn may_be_blank(key: clap::Arg) -> clap::Arg {
    key.value_parser(clap::value_parser!(String))
}

#[derive(clap::Args)]
struct TextArg {
    /// Up to 1,000 bytes; shorter texts arrive sooner
    #[arg(id = parse::TEXT_ID, value_name = "TEXT")]
    words: Vec<String>,
}

/// For a message or a reason.
fn short_text(text: clap::Arg) -> clap::Arg {
    text.help("Up to 200 bytes")
}

impl TextArg {
    /// Someone in a hurry leaves out the quotes.
    fn text(&self) -> String {
        self.words.join(" ").replace(parse::NO_OPTION, "")
    }
}

#[derive(clap::Args)]
struct StaleArg {
    /// Show what the node has, even while it is catching up
    #[arg(long)]
    stale: bool,
}

impl StaleArg {
    fn query(&self) -> Option<echelon_api::Stale> {
        self.stale.then_some(echelon_api::Stale::Ok)
    }
}

/// An order's text, with the crew that a reassignment is to.
fn order_text(text: &str, to: Option<&str>, remark: Option<&str>) -> String {
    to.map(|crew| format!("[to {crew}] ")).unwrap_or_default() + &remarked(text, remark)
}

/// An order's issuer, with the leader who gave it.
fn sender(issuer: &str, by: Option<&String>) -> String {
    by.map_or_else(|| issuer.to_owned(), |leader| format!("{leader} ({issuer})"))
}

/// An evacuation's text, with whether it changes the route, and the point to make for.
fn route_text(text: &str, replaces: &[String], zone: Option<echelon_api::Position>) -> String {
    let changed = if replaces.is_empty() { "" } else { "[CHANGED ROUTE] " };
    changed.to_owned() + &remarked(text, zone.map(|zone| format!("zone at {},{}", zone.lat, zone.lon)).as_deref())
}

fn remarked(text: &str, remark: Option<&str>) -> String {
    remark.map_or_else(|| text.to_owned(), |remark| format!("{text} [{remark}]"))
}
