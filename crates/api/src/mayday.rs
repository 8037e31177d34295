//! Maydays, which stay open until someone clears them.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Doubt, EventClass, NewEvent, Partial, Position};

/// A mayday is an event of this `kind`, in any letter case and with any spaces or punctuation. It is critical, whatever `class` it was given.
const MAYDAY_KIND: &str = "mayday";
/// The `kind` of the critical event with which a device clears a mayday of its own.
pub const CLEAR_KIND: &str = "clear";

pub fn is_mayday_kind(kind: &str) -> bool {
    kind.chars().filter(|each| each.is_alphanumeric()).map(|each| each.to_ascii_lowercase()).eq(MAYDAY_KIND.chars())
}

/// Where a caller is who does not give the radio's position. It is in the mayday's text, as the event's own point would move the radio.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Apart {
    pub point: Position,
    /// Whether the caller was there when the mayday was raised, and not at some time before.
    pub is_current: bool,
    /// Whether an earlier release found the radio's own GPS elsewhere. The alert's earlier maydays then no longer follow the radio.
    pub has_left: bool,
}

impl Apart {
    const LEFT: &str = " Radio is elsewhere.";

    /// What follows the caller's own words. A gateway's `tag` is `(TAK ...)`.
    pub fn ending(self, tag: &str) -> String {
        let (verb, Position { lat, lon }) = (if self.is_current { "Is" } else { "Was" }, self.point);
        let left = if self.has_left { Self::LEFT } else { "" };
        format!("{left} {verb} at {lat:.5}, {lon:.5} [not followed]. {tag}")
    }

    /// Only the very end of a text counts, which a caller's own words never are.
    pub fn in_text(text: &str) -> Option<Self> {
        let (words, point) = last_point(before_mark(text, " [not followed]")?)?;
        let has_left = words.rsplit_once(' ').is_some_and(|(words, _)| words.ends_with(Self::LEFT));
        Some(Self { point, is_current: words.ends_with(" Is"), has_left })
    }
}

/// A caller who gave no point, on a radio whose position is another handset's. It is in the mayday's text too.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Unplaced {
    /// The radio's position when the mayday was raised. It says where to start looking.
    pub radio: Option<Position>,
    /// Whether the radio's later positions are the caller's.
    pub is_followed: bool,
}

impl Unplaced {
    fn mark(is_followed: bool) -> &'static str {
        if is_followed { " [no fix yet]" } else { " [no fix]" }
    }

    pub fn ending(self, tag: &str) -> String {
        let radio = self.radio.map(|Position { lat, lon }| format!(" Radio at {lat:.5}, {lon:.5}"));
        format!("{}{}. {tag}", radio.unwrap_or_default(), Self::mark(self.is_followed))
    }

    pub fn in_text(text: &str) -> Option<Self> {
        [true, false].into_iter().find_map(|is_followed| {
            let radio = last_point(before_mark(text, Self::mark(is_followed))?);
            let radio = radio.filter(|(words, _)| words.ends_with(" Radio")).map(|(_, point)| point);
            Some(Self { radio, is_followed })
        })
    }

    /// Whether a position of the radio is the caller's. The ages are those of that position and of the call. Where they can't tell,
    /// it is if it is not the one that the call names.
    pub fn is_at(self, point: Position, age_ms: Option<u64>, call_age_ms: Option<u64>) -> bool {
        const AGE_ERROR_MS: u64 = 2_000;
        /// A crowded link may round a position by 10 m.
        const ROUNDING_DEGREES: f64 = 0.0002;
        let is_named =
            |radio: Position| (radio.lat - point.lat).abs().max((radio.lon - point.lon).abs()) < ROUNDING_DEGREES;
        self.is_followed
            && match (age_ms, call_age_ms) {
                (Some(age), Some(call_age)) if age.abs_diff(call_age) > AGE_ERROR_MS => age < call_age,
                _ => !self.radio.is_some_and(is_named),
            }
    }
}

/// The digits by which a gateway ends the texts of one alert's maydays.
pub fn alert_tag(text: &str) -> Option<&str> {
    Some(text.strip_suffix(')')?.rsplit_once(" (TAK ")?.1)
}

/// The point that a gateway has put in a mayday's text, as it was too old or too rough to be the event's own.
pub fn former_point(text: &str) -> Option<Position> {
    last_point(before_mark(text, "")?).filter(|(words, _)| words.ends_with(" Was")).map(|(_, point)| point)
}

/// The rest of a text that ends in this mark and a gateway's tag.
fn before_mark<'a>(text: &'a str, mark: &str) -> Option<&'a str> {
    let (words, tag) = text.strip_suffix(')')?.rsplit_once(". (TAK ")?;
    words.strip_suffix(mark).filter(|_| tag.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// Splits `WORDS at LAT, LON`.
fn last_point(text: &str) -> Option<(&str, Position)> {
    let (words, point) = text.rsplit_once(" at ")?;
    let (lat, lon) = point.split_once(", ")?;
    let point = Position { lat: lat.parse().ok()?, lon: lon.parse().ok()? };
    (point.lat.abs() <= 90.0 && point.lon.abs() <= 180.0).then_some((words, point))
}

impl NewEvent {
    pub fn mayday(text: String, position: Option<Position>) -> Self {
        Self { position, kind: Some(MAYDAY_KIND.to_owned()), text: Some(text), ..Self::new(EventClass::Critical) }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MaydaysQuery {
    /// By default the node itself, or a device's strike team. A device's own name gives its own alone.
    pub unit: Option<String>,
    /// The `next` of an earlier reply.
    pub after: Option<String>,
    /// Seconds to hold the read until the list differs from that of `after`.
    pub wait: Option<f64>,
    /// The `rest` of an earlier reply. Later pages may repeat some of the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// Lists only this mayday, and says whether it is cleared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// No client gives this. A relay sets it for a leader's read, to about the bytes that a page may take on the air.
    #[serde(skip)]
    pub air_bytes: Option<usize>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Mayday {
    /// The id of its event.
    pub id: String,
    pub device: String,
    /// Where the device is now.
    pub crew: String,
    pub text: String,
    /// Null if this node can't know.
    pub age_ms: Option<u64>,
    /// As the event gave it.
    pub position: Option<Position>,
    /// The newest that this node has of the event's `source`, or else of the radio that called, even if that has since been revoked or
    /// replaced. For a TAK caller who does not give that radio's position, it is the point of the alert, or null while there is none.
    #[serde(default)]
    pub last_position: Option<Position>,
    /// Null if there is none, or this node can't know.
    #[serde(default)]
    pub last_position_age_ms: Option<u64>,
    /// Whether the radio that called has been revoked or replaced, so that its position will not move.
    #[serde(default)]
    pub revoked: bool,
    /// What the node can't know of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ClearedMayday {
    pub id: String,
    /// The unit that cleared it.
    pub by: String,
    /// Why it is over.
    pub text: String,
    /// Since this device learned of it. If it can't know, as after a restart, the JSON has 2^53 - 1.
    #[serde(with = "unknown_as_oldest")]
    #[schemars(with = "u64")]
    pub learned_ms: Option<u64>,
}

/// For an age that clients of earlier releases take only as a number.
mod unknown_as_oldest {
    use serde::{Deserialize, Deserializer, Serializer};

    const OLDEST: u64 = (1 << 53) - 1;

    pub fn serialize<S: Serializer>(age: &Option<u64>, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u64(age.unwrap_or(OLDEST))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Option<u64>, D::Error> {
        u64::deserialize(from).map(|age| (age < OLDEST).then_some(age))
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Maydays {
    /// The unit or device whose maydays these are.
    #[serde(default)]
    pub unit: String,
    /// The open ones, newest first. If they don't all fit, each device's last are kept, and `rest` leads to the others.
    pub maydays: Vec<Mayday>,
    /// How many are open.
    pub total: u64,
    pub next: String,
    /// Whether the list may be incomplete, as the node is catching up, has not heard from some unit, or has no room.
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
    /// On a device, the last few of its own maydays that units have cleared, newest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cleared: Vec<ClearedMayday>,
    /// With `id`, whether this node holds a clearing of that mayday. One can also leave the list because its caller has left the
    /// unit, or because every disk that held it is lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_cleared: Option<bool>,
    /// Why it may lack something, even if it is not stale.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
    /// If more are open than this reply and those before it have listed, the `from` that reads on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rest: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Clearing {
    /// Why it is over.
    #[serde(default)]
    pub text: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Cleared {
    pub id: String,
    /// If a unit cleared it, the id of the notice that tells the device. The mayday stays cleared whatever becomes of that.
    pub notice: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_with_no_point_is_only_at_a_later_position_of_the_radio() {
        let [named, other] = [39.1, 39.5].map(|lat| Position { lat, lon: -120.9 });
        for radio in [Some(named), None] {
            for unplaced in [true, false].map(|is_followed| Unplaced { radio, is_followed }) {
                let text = format!("Trapped at 1, 2{}", unplaced.ending("(TAK 0123abcd)"));
                assert_eq!((Unplaced::in_text(&text), Apart::in_text(&text)), (Some(unplaced), None));
            }
        }
        for (point, age_ms, call_age_ms, is_at) in [
            (named, Some(1_000), Some(9_000), true),
            (named, Some(8_500), Some(9_000), false),
            (other, Some(8_500), Some(9_000), true),
            (other, Some(60_000), Some(9_000), false),
            (named, None, None, false),
            (other, None, None, true),
            (named, Some(1_000), None, false),
            (other, None, Some(9_000), true),
        ] {
            let [followed, apart] = [true, false].map(|is_followed| Unplaced { radio: Some(named), is_followed });
            assert_eq!(followed.is_at(point, age_ms, call_age_ms), is_at, "{point:?} {age_ms:?} {call_age_ms:?}");
            assert!(!apart.is_at(point, age_ms, call_age_ms));
        }
    }

    #[test]
    fn a_point_apart_is_read_only_from_the_end_of_a_text() {
        for (is_current, has_left) in [(true, false), (false, false), (true, true), (false, true)] {
            let apart = Apart { point: Position { lat: -39.12345, lon: -120.5 }, is_current, has_left };
            let text = format!("Trapped at 1, 2{}", apart.ending("(TAK 0123abcd)"));
            assert_eq!(Apart::in_text(&text), Some(apart));
            assert_eq!(Apart::in_text(&format!("{text} (TAK 0123abcd)")), None);
            assert_eq!(Apart::in_text(&text.replace("-39.12345", "NaN")), None);
        }
    }
}
