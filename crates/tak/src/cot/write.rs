//! The events that handsets are sent. `now` is always by the handset's own clock.

use std::time::Duration;

use echelon_api::{Area, Mayday, Position};
use jiff::{SignedDuration, Timestamp};

use super::xml::Element;
use crate::fingerprint;

const UNKNOWN: u32 = 9_999_999;
const MEMBER: &str = "a-f-G-U-C";
const SHAPE: &str = "u-d-f";
const SPOT: &str = "b-m-p-s-m";
/// Opacity, red, green and blue.
const RED: u32 = 0xff_ff_00_00;
const FAINT_RED: u32 = 0x40_ff_00_00;
const GREEN: u32 = 0xff_00_ff_00;
const CLEAR: u32 = 0;
/// The type of an emergency, as ATAK gives it.
pub const ALERT: &str = "911 Alert";
/// A TAK Server repeats the first copy of each of ATAK's own types until it is cancelled, and so pins it to its first point.
pub const FED_ALERT: &str = "Mayday";
/// A marker is stale once its fix is this old: the time after which a silent device is no longer present.
const FRESH: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// One end of a chat.
#[derive(Debug, Clone, PartialEq)]
pub struct Contact {
    pub uid: String,
    pub callsign: String,
}

impl Contact {
    /// The room in which every app shows chats, whoever it is.
    pub fn everyone() -> Self {
        Self { uid: "All Chat Rooms".into(), callsign: "All Chat Rooms".into() }
    }
}

fn shifted(time: Timestamp, by: SignedDuration) -> Timestamp {
    time.checked_add(by).unwrap_or(time)
}

fn signed(duration: Duration) -> SignedDuration {
    duration.try_into().unwrap_or(SignedDuration::MAX)
}

pub fn later(time: Timestamp, by: Duration) -> Timestamp {
    shifted(time, signed(by))
}

/// The times are `time`, `start` and `stale`.
fn event(uid: &str, kind: &str, times: [Timestamp; 3], at: Option<Position>, detail: Vec<Element>) -> String {
    let Position { lat, lon } = at.unwrap_or(Position { lat: 0.0, lon: 0.0 });
    let point = Element::new("point").set("lat", lat).set("lon", lon);
    let point = point.set("hae", UNKNOWN).set("ce", UNKNOWN).set("le", UNKNOWN);
    let [time, start, stale] = times.map(|time| format!("{time:.3}"));
    let event = Element::new("event").set("version", "2.0").set("uid", uid).set("type", kind);
    let event = event.set("how", if at.is_some() { "m-g" } else { "h-g-i-g-o" });
    let event = event.set("time", time).set("start", start).set("stale", stale);
    event.with([point, Element::new("detail").with(detail)]).document()
}

fn lasting(now: Timestamp, duration: Duration) -> [Timestamp; 3] {
    [now, now, later(now, duration)]
}

fn link(uid: &str) -> Element {
    Element::new("link").set("uid", uid).set("type", MEMBER).set("relation", "p-p")
}

fn group(role: &str) -> Element {
    Element::new("__group").set("name", "Cyan").set("role", role)
}

fn device_uid(device: &str) -> String {
    format!("echelon-{device}")
}

pub fn pong(now: Timestamp) -> String {
    event("takPong", "t-x-c-t-r", lasting(now, FRESH), None, Vec::new())
}

/// ATAK files a direct chat, and lets someone answer it, only if it knows the sender as a contact.
pub fn contact(me: &Contact, now: Timestamp) -> String {
    let contact = Element::new("contact").set("callsign", &me.callsign).set("endpoint", "*:-1:stcp");
    event(&me.uid, "a-f-G-I-U-T", lasting(now, 3 * FRESH), None, vec![contact, group("HQ")])
}

/// Its time is that of the fix. ATAK ignores that, and greys a marker 1.5 × (`stale` − `start`) after it arrives. So
/// those two span two thirds of the freshness that the fix has left.
pub fn marker(
    key: &str,
    device: &str,
    at: Position,
    age: Option<Duration>,
    battery_pct: Option<f64>,
    is_off_shift: bool,
    now: Timestamp,
) -> String {
    let time = shifted(now, -signed(age.unwrap_or(DAY)));
    let [start, stale] = match FRESH.checked_sub(age.unwrap_or(DAY)) {
        Some(left) => [now, later(now, left * 2 / 3)],
        // Only just, so that an app that goes by the date greys it but does not purge it.
        None => [shifted(now, SignedDuration::from_secs(-1)); 2],
    };
    let track = Element::new("track").set("course", UNKNOWN).set("speed", UNKNOWN);
    let remarks = Vec::from_iter(is_off_shift.then(|| "Off shift".to_owned()).into_iter().chain(doubt(age)));
    // ATAK keeps the remarks of an earlier event unless they are replaced.
    let remarks = Element::new("remarks").text(remarks.join(". "));
    let mut detail = vec![Element::new("contact").set("callsign", device), group("Team Member"), track, remarks];
    detail.extend(battery_pct.map(|pct| Element::new("status").set("battery", pct.round())));
    event(&device_uid(key), MEMBER, [time, start, stale], Some(at), detail)
}

/// What to say of a fix that is not fresh.
fn doubt(age: Option<Duration>) -> Option<String> {
    match age {
        None => Some("The age of this position is unknown".into()),
        Some(age) => (age > FRESH).then(|| format!("Last fix {} min ago", (age.as_secs() + 30) / 60)),
    }
}

/// It lasts a day, so that it stays on the map of a handset that loses the gateway. An alert never goes grey, so the
/// age of an old fix is in its label.
pub fn alert(mayday: &Mayday, kind: &str, at: Option<Position>, age: Option<Duration>, now: Timestamp) -> String {
    let (label, remarks) = match if at.is_some() { doubt(age) } else { Some("No position is known".into()) } {
        Some(doubt) => (format!("{} ({doubt})", mayday.device), format!("{}\n{doubt}", mayday.text)),
        None => (mayday.device.clone(), mayday.text.clone()),
    };
    let detail = vec![
        link(&device_uid(&mayday.device)),
        Element::new("contact").set("callsign", format!("{label}-Alert")),
        Element::new("emergency").set("type", kind).text(&mayday.device),
        Element::new("remarks").text(remarks),
    ];
    event(&alert_uid(mayday), "b-a-o-tbl", lasting(now, DAY), at, detail)
}

pub fn cancel(mayday: &Mayday, now: Timestamp) -> String {
    let emergency = Element::new("emergency").set("cancel", "true").text(&mayday.device);
    event(&alert_uid(mayday), "b-a-o-can", lasting(now, FRESH), mayday.position, vec![emergency])
}

/// Few apps can show a shape with holes. So one line goes round the outline, and then out to each hole, round it the other way
/// and back. That leaves the holes unfilled by either rule of filling.
fn in_one_line(area: &Area) -> Vec<[f64; 2]> {
    let Some((outline, holes)) = area.coordinates.split_first() else { return Vec::new() };
    let is_clockwise = |ring: &[[f64; 2]]| {
        ring.iter().zip(ring.iter().skip(1)).map(|(from, to)| (to[0] - from[0]) * (to[1] + from[1])).sum::<f64>() > 0.0
    };
    let mut line = outline.clone();
    for mut hole in holes.iter().cloned() {
        if is_clockwise(&hole) == is_clockwise(outline) {
            hole.reverse();
        }
        line.extend(hole.iter().chain(outline.first()));
    }
    line
}

pub fn area(order: &str, area: &Area, label: &str, text: &str, now: Timestamp) -> String {
    shape(order, area, [RED, FAINT_RED], label, text, lasting(now, DAY))
}

/// A server may ignore a deletion, and hand out its last copy of a shape until that is stale. This copy can't be seen, and is
/// soon stale.
pub fn blank_area(order: &str, area: &Area, now: Timestamp) -> String {
    shape(order, area, [CLEAR; 2], "Removed", "", lasting(now, FRESH))
}

/// A closed shape, as an app draws one by hand.
fn shape(order: &str, area: &Area, [line, fill]: [u32; 2], label: &str, text: &str, times: [Timestamp; 3]) -> String {
    let outline = area.coordinates.first().map_or(&[][..], Vec::as_slice);
    let corners =
        in_one_line(area).into_iter().map(|[lon, lat]| Element::new("link").set("point", format!("{lat},{lon}")));
    let value = |name, value: i32| Element::new(name).set("value", value);
    let style = [
        value("strokeColor", line.cast_signed()),
        value("strokeWeight", 4),
        value("fillColor", fill.cast_signed()),
        Element::new("contact").set("callsign", label),
        Element::new("labels_on").set("value", line != CLEAR),
        Element::new("remarks").text(text),
    ];
    let mean = |axis: usize| outline.iter().skip(1).map(|point| point[axis] / (outline.len() - 1) as f64).sum();
    let middle = Position { lat: mean(1), lon: mean(0) };
    event(&area_uid(order), SHAPE, times, Some(middle), corners.chain(style).collect())
}

pub fn erase_area(order: &str, now: Timestamp) -> String {
    erase(&area_uid(order), SHAPE, now)
}

fn erase(uid: &str, kind: &str, now: Timestamp) -> String {
    let item = Element::new("link").set("uid", uid).set("type", kind).set("relation", "none");
    event(uid, "t-x-d-d", lasting(now, FRESH), None, vec![item, Element::new("__forcedelete")])
}

/// The point that an evacuation is to make for.
pub fn zone(order: &str, at: Position, label: &str, text: &str, now: Timestamp) -> String {
    spot(order, at, GREEN, label, text, lasting(now, DAY))
}

/// For a server, as `blank_area` is.
pub fn blank_zone(order: &str, at: Position, now: Timestamp) -> String {
    spot(order, at, CLEAR, "Removed", "", lasting(now, FRESH))
}

pub fn erase_zone(order: &str, now: Timestamp) -> String {
    erase(&zone_uid(order), SPOT, now)
}

/// A coloured point, as an app drops one by hand.
fn spot(order: &str, at: Position, colour: u32, label: &str, text: &str, times: [Timestamp; 3]) -> String {
    let detail = vec![
        Element::new("contact").set("callsign", label),
        Element::new("color").set("argb", colour.cast_signed()),
        Element::new("usericon").set("iconsetpath", format!("COT_MAPPING_SPOTMAP/{SPOT}/{}", colour.cast_signed())),
        Element::new("remarks").text(text),
    ];
    event(&zone_uid(order), SPOT, times, Some(at), detail)
}

fn zone_uid(order: &str) -> String {
    format!("echelon-{}-zone", fingerprint(order))
}

fn area_uid(order: &str) -> String {
    format!("echelon-{}-area", fingerprint(order))
}

fn alert_uid(mayday: &Mayday) -> String {
    format!("echelon-{}-9-1-1", fingerprint(&mayday.id))
}

/// Whether it is the uid of an alert, area, zone, chat or contact that a gateway made, or of this device's marker.
pub fn is_own_uid(uid: &str, device: &str) -> bool {
    let alert = uid
        .strip_prefix("echelon-")
        .and_then(|rest| ["-9-1-1", "-area", "-zone"].iter().find_map(|end| rest.strip_suffix(end)));
    let contact = uid.trim_start_matches("GeoChat.").strip_prefix("Echelon-").and_then(|rest| rest.split('.').next());
    let is_fingerprint = |text: &str| text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    alert.or(contact).is_some_and(is_fingerprint) || uid == device_uid(device)
}

/// Chats with the same `subject` have the same id, which makes them one message to the handset.
pub fn chat(from: &Contact, to: &Contact, subject: &str, text: &str, now: Timestamp) -> String {
    let id = fingerprint(subject);
    let members = Element::new("chatgrp").set("id", &to.uid).set("uid0", &from.uid).set("uid1", &to.uid);
    let chat = Element::new("__chat").set("id", &to.uid).set("chatroom", &to.callsign).set("messageId", &id);
    let chat = chat.set("senderCallsign", &from.callsign).set("parent", "RootContactGroup").set("groupOwner", "false");
    let remarks = Element::new("remarks").set("source", format!("BAO.F.ATAK.{}", from.uid)).set("to", &to.uid);
    let detail = vec![chat.with([members]), link(&from.uid), remarks.set("time", format!("{now:.3}")).text(text)];
    event(&format!("GeoChat.{}.{}.{id}", from.uid, to.uid), "b-t-f", lasting(now, DAY), None, detail)
}
