//! `status`, `roster`, `summary` and `positions`

use anyhow::Result;
use echelon_api::{Feature, LinkStatus, NetStatus, ReadingSummary, Request, UnitQuery, body_of};

use super::StaleArg;
use super::caveats::{
    ask_holder, warn_if_isolated, warn_if_partial, warn_if_stale, warn_of_clashes, warn_of_silent_post,
    warn_of_stranger,
};
use crate::output::{self, age, degrees, line, pairs, table, word, yes_or_no};
use crate::session::{Session, SessionArgs, call};

#[derive(clap::Args)]
pub struct UnitArgs {
    /// The unit to show [default: the node itself, or a device's crew]
    unit: Option<String>,
    #[command(flatten)]
    stale: StaleArg,
    #[command(flatten)]
    pub(super) session: SessionArgs,
}

impl UnitArgs {
    pub(super) fn query(&self) -> UnitQuery {
        UnitQuery { unit: self.unit.clone(), stale: self.stale.query() }
    }
}

pub fn status(args: SessionArgs) -> Result<()> {
    let session = args.open()?;
    session.show(&session.status()?, |status| {
        let under = status.parent.as_ref().map(|parent| format!(", under {parent}")).unwrap_or_default();
        line(format_args!("{} ({}{under}): {}", status.node, status.tier, word(status.state).replace('_', " ")))?;
        if status.off_shift {
            line("Off shift. Orders still reach it.")?;
        }
        status.via.iter().try_for_each(|carrier| line(format_args!("Reached via {carrier}.")))?;
        super::leaders::report(status)?;
        warn_of_clashes(status)?;
        warn_if_isolated(status, "")?;
        warn_of_silent_post(status)?;
        warn_of_stranger(status)?;
        ask_holder(status)?;
        warn_if_stale(false, &status.unheard)?;
        line("")?;
        if !status.nets.is_empty() {
            table(["NET OF", "RADIO", "CHANNEL", "MODEM", "BUSY", "HEARD"], status.nets.iter().map(net_row))?;
            line("")?;
        }
        let head = ["PEER", "ROLE", "UP", "SILENT", "ROUND TRIP", "LOSS OUT", "LOSS IN", "KBPS OUT", "KBPS IN"];
        table(head, status.links.iter().map(link_row))?;
        line("")?;
        let counters = status.counters.iter().filter(|&(_, &count)| count > 0);
        table(["COUNTER, IF NOT 0", "VALUE"], counters.map(|(name, count)| [name.clone(), count.to_string()]))
    })
}

fn percent(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}

fn net_row(net: &NetStatus) -> [String; 6] {
    let modem = match net.address {
        Some(_) if net.connected => "connected",
        Some(_) => "UNPLUGGED",
        None => "none given",
    };
    let heard = if net.heard.is_empty() { "no one".to_owned() } else { net.heard.join(", ") };
    [
        net.head.clone(),
        net.role.clone(),
        net.channel.clone().unwrap_or_default(),
        modem.to_owned(),
        percent(net.busy),
        heard,
    ]
}

fn link_row(link: &LinkStatus) -> [String; 9] {
    [
        link.peer.clone(),
        link.role.clone(),
        yes_or_no(link.up),
        link.silent_ms.map_or_else(|| "not opened".to_owned(), |ms| age(Some(ms))),
        link.rtt_ms.map_or_else(|| "unknown".to_owned(), |ms| format!("{ms} ms")),
        percent(link.loss_out),
        percent(link.loss_in),
        format!("{:.1}", link.kbps_out),
        format!("{:.1}", link.kbps_in),
    ]
}

/// What was read is shown even if the node fails in between.
fn warn_if_out_of_sight(session: &Session, meaning: &str) -> Result<()> {
    session.status().iter().try_for_each(|status| warn_if_isolated(status, meaning))
}

pub fn roster(args: UnitArgs) -> Result<()> {
    let session = args.session.open()?;
    session.call_and_show(Request::Roster(args.query()), |reply| {
        let roster = body_of!(Roster)(reply);
        let rows = roster.members.iter().map(|member| {
            let (kind, capabilities) = (member.kind.clone().unwrap_or_default(), pairs(&member.capabilities));
            [
                member.device.clone(),
                member.crew.clone(),
                super::device::presence(member.present, member.off_shift),
                kind,
                capabilities,
            ]
        });
        table(["DEVICE", "CREW", "PRESENT", "KIND", "CAPABILITIES"], rows)?;
        let present = roster.members.iter().filter(|member| member.present).count();
        line(format_args!(
            "{}: {present} of {} present, which means heard in the last minute.",
            roster.unit,
            roster.members.len()
        ))?;
        warn_if_out_of_sight(&session, ", so those beyond the cut may be well and still not be present here.")?;
        warn_if_partial(roster.partial.as_ref(), "devices", None)?;
        warn_if_stale(roster.stale, &roster.unheard)
    })
}

pub fn summary(args: UnitArgs) -> Result<()> {
    let session = args.session.open()?;
    session.show(&call!(session, Request::Summary(args.query()) => Summary)?, |summary| {
        let facts = [
            ("Unit", summary.unit.clone()),
            ("Present", format!("{} of {}", summary.present, summary.devices)),
            ("Capabilities", pairs(&summary.capabilities)),
            ("Events", summary.events.to_string()),
            ("Age", age(summary.age_ms)),
            ("Longest unheard", age(summary.oldest_ms)),
        ];
        output::columns(facts.map(|(name, value)| [name.to_owned(), value]))?;
        line("")?;
        let rows = summary.readings.iter().map(|(name, reading)| {
            let mean = if may_be_direction(name, reading) {
                "-".to_owned()
            } else {
                let decimals = |value: f64| value.to_string().split_once('.').map_or(0, |(_, rest)| rest.len());
                let decimals = decimals(reading.min).max(decimals(reading.max)).max(2);
                format!("{:.decimals$}", reading.sum / reading.count as f64)
            };
            [name.clone(), reading.count.to_string(), reading.min.to_string(), mean, reading.max.to_string()]
        });
        table(["READING", "DEVICES", "MIN", "MEAN", "MAX"], rows)?;
        if summary.readings.iter().any(|(name, reading)| may_be_direction(name, reading)) {
            line("A reading that may be a direction has no mean.")?;
        }
        warn_if_out_of_sight(&session, ", so figures from there are as they last came.")?;
        warn_if_stale(summary.stale, &summary.unheard)
    })
}

/// A sum says nothing of directions: that of 350° and 10° gives a mean of 180°. If a reading's name doesn't tell, it may be one
/// whenever its values fit on a circle and span over half of it. Within a half, the plain mean lies between them either way.
fn may_be_direction(name: &str, &ReadingSummary { min, max, .. }: &ReadingSummary) -> bool {
    const WORDS: [&str; 9] =
        ["deg", "degrees", "dir", "direction", "heading", "bearing", "azimuth", "course", "aspect"];
    const OTHER_UNITS: [&str; 7] = ["pct", "c", "kph", "l", "lpm", "m", "ppm"];
    /// In radians, degrees and mils.
    const TURNS: [f64; 3] = [6.3, 360.0, 6400.0];
    let name = name.to_lowercase();
    let has_other_unit = name.rsplit_once('_').is_some_and(|(_, unit)| OTHER_UNITS.contains(&unit));
    let wraps = |turn: f64| min >= -turn / 2.0 && max <= turn && max - min > turn / 2.0;
    name.split(|c: char| !c.is_alphabetic()).any(|word| WORDS.contains(&word))
        || (!has_other_unit && TURNS.into_iter().any(wraps))
}

pub fn positions(args: UnitArgs) -> Result<()> {
    let session = args.session.open()?;
    session.call_and_show(Request::Positions(args.query()), |reply| {
        let positions = body_of!(Positions)(reply);
        let rows = positions.features.iter().map(|Feature { geometry, properties: seen }| {
            let [lon, lat] = geometry.coordinates;
            [seen.device.clone(), degrees(lat), degrees(lon), age(seen.age_ms), pairs(&seen.readings)]
        });
        table(["DEVICE", "LAT", "LON", "AGE", "READINGS"], rows)?;
        warn_if_stale(positions.stale, &positions.unheard)
    })
}
