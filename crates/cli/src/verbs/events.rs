//! `emit` and `events`

use anyhow::Result;
use clap::error::ErrorKind;
use echelon_api::{Event, EventClass, Events, EventsQuery, NewEvent, Request, is_mayday_kind};

use super::caveats::{warn_if_node_is_stale, warn_if_partial, warn_if_rewound};
use super::{KeyArg, may_be_blank};
use crate::output::{Feed, age, line, pairs, place, word};
use crate::parse;
use crate::session::{HOLD_S, Session, SessionArgs, call};

#[derive(clap::Args)]
#[command(mut_arg("key", may_be_blank))]
pub struct EmitArgs {
    /// Make it a critical event, which is never coarsened or dropped. Otherwise it is telemetry
    #[arg(long)]
    critical: bool,
    /// In degrees
    #[arg(long, value_name = "LAT,LON", allow_hyphen_values = true)]
    position: Option<String>,
    /// A reading from the incident's catalogue
    #[arg(long = "reading", value_name = "NAME=NUMBER")]
    readings: Vec<String>,
    /// A short label, such as spot_fire. A mayday is always critical
    #[arg(long)]
    kind: Option<String>,
    /// Up to 1,000 bytes
    #[arg(long)]
    text: Option<String>,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

/// For the arguments that can be judged only once the event's class is known.
fn or_usage<T>(option: &str, parsed: Result<T, String>) -> T {
    let refusal = |why| clap::Error::raw(ErrorKind::ValueValidation, format!("invalid value for {option}: {why}\n"));
    parsed.unwrap_or_else(|why| refusal(why).exit())
}

pub fn emit(args: EmitArgs) -> Result<()> {
    let is_critical = args.critical || args.kind.as_deref().is_some_and(is_mayday_kind);
    let position = args.position.map(|text| or_usage("--position", parse::position(&text, is_critical)));
    let readings = args.readings.iter().map(|text| or_usage("--reading", parse::reading(text, is_critical))).collect();
    let key = args.key.key.map(|key| if is_critical { key } else { or_usage("--key", parse::key(&key)) });
    let session = args.session.open()?;
    let event = NewEvent {
        position,
        readings,
        kind: args.kind,
        text: args.text,
        ..NewEvent::new(if is_critical { EventClass::Critical } else { EventClass::Telemetry })
    };
    let emitted = call!(session, Request::Emit { event, key } => Emitted)?;
    session.show(&emitted, |emitted| {
        line(format_args!("Saved {}", emitted.id))?;
        emitted.ignored.iter().try_for_each(|reason| line(format_args!("Left out: {reason}")))
    })
}

#[derive(clap::Args)]
pub struct EventsArgs {
    /// Only this class
    #[arg(long, value_parser = parse::one_of::<EventClass>(&["telemetry", "critical"]))]
    class: Option<EventClass>,
    /// Only this device's
    #[arg(long, value_name = "DEVICE")]
    origin: Option<String>,
    /// Go on from where an earlier listing ended, from `now`, or from the `recent` ones
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// About the most to list
    #[arg(long, default_value_t = 1000, conflicts_with = "follow")]
    limit: u32,
    /// List them all, and then new ones as they come
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn events(args: EventsArgs) -> Result<()> {
    let session = args.session.open()?;
    let mut query =
        EventsQuery { class: args.class, origin: args.origin, after: args.after, wait: None, limit: Some(args.limit) };
    let mut page = gather(&session, &query)?;
    let mut feed =
        Feed::new([("AGE", 5), ("ORIGIN", 12), ("CLASS", 9), ("NUMBER", 6), ("POSITION", 19), ("REPORT", 0)]);
    let mut print = |page: &Events| {
        warn_if_rewound(page.rewound)?;
        feed.print(page.events.iter().map(row))
    };
    session.show(&page, |page| {
        print(page)?;
        warn_if_partial(page.partial.as_ref(), "critical events", None)?;
        // A follower gets the rest as it comes. The list stands even if the node fails in between.
        if !args.follow {
            session.status().iter().try_for_each(warn_if_node_is_stale)?;
        }
        if page.more && !args.follow { line(format_args!("There is more: add --after {}", page.next)) } else { Ok(()) }
    })?;
    if !args.follow {
        return Ok(());
    }
    query.wait = Some(HOLD_S);
    loop {
        query.after = Some(page.next);
        page = call!(session, Request::Events(query.clone()) => Events)?;
        if page.rewound || !page.events.is_empty() {
            session.show(&page, &mut print)?;
        }
    }
}

/// Joins pages up to the limit, as a filter may leave any number of them short or empty.
fn gather(session: &Session, query: &EventsQuery) -> Result<Events> {
    let mut all = call!(session, Request::Events(query.clone()) => Events)?;
    while let (true, Some(room @ 1..)) =
        (all.more, query.limit.and_then(|limit| limit.checked_sub(all.events.len() as u32)))
    {
        let rest = EventsQuery { after: Some(all.next), limit: Some(room), ..query.clone() };
        let page = call!(session, Request::Events(rest) => Events)?;
        all.events.extend(page.events);
        (all.next, all.more) = (page.next, page.more);
    }
    Ok(all)
}

fn row(event: &Event) -> [String; 6] {
    let number = if event.whole { event.last.to_string() } else { format!("{}-{} coarsened", event.first, event.last) };
    let readings = (!event.readings.is_empty()).then(|| pairs(&event.readings));
    let label = if event.is_worst_a_bound() { "no worse than" } else { "worst" };
    let worst = (!event.worst.is_empty()).then(|| format!("{label} {}", pairs(&event.worst)));
    let report: Vec<_> = [event.kind.clone(), event.text.clone(), readings, worst].into_iter().flatten().collect();
    let origin = if event.revoked { format!("{} (revoked radio)", event.origin) } else { event.origin.clone() };
    [age(event.age_ms), origin, word(event.class), number, place(event.position), report.join(": ")]
}

#[cfg(test)]
mod tests {
    use echelon_api::Doubt;
    use serde_json::json;

    use super::*;

    #[test]
    fn an_event_of_a_revoked_radio_is_marked() {
        let event = json!({"id": "A", "origin": "Ortiz", "class": "critical", "log": "", "first": 2, "last": 2,
            "whole": true, "readings": {}, "revoked": true});
        assert_eq!(row(&serde_json::from_value(event).unwrap())[1], "Ortiz (revoked radio)");
    }

    #[test]
    fn a_worst_that_is_only_a_bound_is_printed_as_one() {
        let range = json!({"id": "A", "origin": "Ortiz", "class": "telemetry", "log": "", "first": 2, "last": 9,
            "whole": false, "readings": {}, "worst": {"wind_kph": 120}});
        let mut event: Event = serde_json::from_value(range).unwrap();
        assert_eq!(row(&event)[5], "worst wind_kph=120");
        event.doubts.push(Doubt::new(Doubt::WORST_IS_BOUND, "It may be milder."));
        assert_eq!(row(&event)[5], "no worse than wind_kph=120");
    }
}
