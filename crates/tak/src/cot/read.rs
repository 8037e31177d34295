//! What a handset's events mean.

use echelon_api::Position;
use jiff::Timestamp;

use super::xml::Element;

/// Longer uids and call signs are cut, so that what is kept and echoed stays small.
const NAME_BYTES_MAX: usize = 200;

#[derive(Debug, PartialEq)]
pub struct Incoming {
    /// By the handset's clock.
    pub time: Option<Timestamp>,
    /// The uid of the handset that made it, if it says.
    pub sender: Option<String>,
    pub message: Message,
}

#[derive(Debug, PartialEq)]
pub enum Message {
    Ping,
    Report(Report),
    Alert(Alert),
    /// With the uid of its alert.
    Cancel(String),
    /// `room` is the uid of the one that it is for, in a direct chat.
    Chat {
        room: String,
        text: String,
    },
}

/// A friendly unit's report of itself.
#[derive(Debug, Clone, PartialEq)]
pub struct Report {
    pub callsign: Option<String>,
    pub position: Option<Position>,
    /// Whether someone put it on the map by hand.
    pub is_manual: bool,
    pub start: Option<Timestamp>,
    pub stale: Option<Timestamp>,
    pub battery_pct: Option<f64>,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Alert {
    /// The same for each of a handset's alerts. It may be a phone number.
    pub uid: String,
    pub what: &'static str,
    pub callsign: Option<String>,
    pub position: Option<Position>,
}

/// Gives nothing for what the gateway has no use for. That includes the receipts `b-t-f-d` and `b-t-f-r`: the app
/// sends them by itself, so they are nobody's answer.
pub fn read(xml: &str) -> Option<Incoming> {
    let event = Element::read(xml)?;
    let detail = |name| event.child("detail")?.child(name);
    let attribute = |name, key| detail(name)?.get(key);
    let time = |key| event.get(key)?.parse().ok();
    let (uid, kind) = (event.get("uid").and_then(name), event.get("type")?);
    let (maker, callsign) = (attribute("link", "uid").and_then(name), attribute("contact", "callsign").and_then(name));
    let position = event.child("point").and_then(fix);

    let (sender, message) = match kind {
        "t-x-c-t" => (uid.and_then(|uid| name(uid.strip_suffix("-ping")?)), Message::Ping),
        "b-t-f" => {
            let room = attribute("__chat", "id").unwrap_or_default().to_owned();
            (maker, Message::Chat { room, text: detail("remarks")?.text.clone() })
        }
        "b-a-o-can" => (None, Message::Cancel(uid?)),
        _ if kind.starts_with("b-a-o") => {
            let callsign = detail("emergency").and_then(|emergency| name(&emergency.text)).or(callsign);
            let uid = uid.or(maker.clone()).unwrap_or_default();
            (maker, Message::Alert(Alert { uid, what: alert_name(kind), callsign, position }))
        }
        // A marker that someone dropped on the map links to its maker.
        _ if kind.starts_with("a-f-") && (attribute("link", "relation") != Some("p-p") || maker == uid) => {
            let battery_pct = attribute("status", "battery").and_then(|text| text.parse().ok());
            let report = Report {
                callsign,
                position,
                is_manual: event.get("how").is_some_and(|how| how.starts_with('h')),
                start: time("start"),
                stale: time("stale"),
                battery_pct: battery_pct.filter(|pct| (0.0..=100.0).contains(pct)),
            };
            (Some(uid?), Message::Report(report))
        }
        _ => return None,
    };
    Some(Incoming { time: time("time"), sender, message })
}

fn name(text: &str) -> Option<String> {
    let text = text.trim();
    (!text.is_empty()).then(|| text[..text.floor_char_boundary(NAME_BYTES_MAX)].to_owned())
}

/// 0,0 is how a receiver says that it has no fix. The unknown, 9999999, is not on Earth.
fn fix(point: &Element) -> Option<Position> {
    let degrees = |key, most: f64| point.get(key)?.trim().parse::<f64>().ok().filter(|degrees| degrees.abs() <= most);
    let (lat, lon) = (degrees("lat", 90.0)?, degrees("lon", 180.0)?);
    (lat != 0.0 || lon != 0.0).then_some(Position { lat, lon })
}

fn alert_name(kind: &str) -> &'static str {
    match kind {
        "b-a-o-tbl" => "911 Alert",
        "b-a-o-pan" => "Ring The Bell",
        "b-a-o-opn" => "In Contact",
        _ => "Emergency",
    }
}
