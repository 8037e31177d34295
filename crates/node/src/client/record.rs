//! Which nodes keep a record, and how its times are spelled.

use echelon_api::{ApiError, ErrorCode};
use echelon_crdt::Incarnation;
use jiff::Timestamp;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;

use super::{Lookup, Outcome, bad_request};
use crate::coding::hex;
use crate::disk::record::{Record, WallMs};

pub const DAY_MS: WallMs = 86_400_000;

/// A date alone stands for the start of its day, plus `into_day`.
pub fn parse_time(name: &str, text: &str, into_day: WallMs) -> Outcome<WallMs> {
    let parse = || {
        let pieces = Pieces::parse(text.trim())?;
        if pieces.time_zone_annotation().is_some() {
            return text.trim().parse().map(Timestamp::as_millisecond);
        }
        let offset = pieces.to_numeric_offset().unwrap_or(Offset::UTC);
        let time = offset.to_timestamp(pieces.date().to_datetime(pieces.time().unwrap_or_default()))?;
        Ok(time.as_millisecond() + if pieces.time().is_none() { into_day } else { 0 })
    };
    parse().map_err(|error: jiff::Error| {
        bad_request(format!(
            "{name} is {text:?}, which is no time ({error}); give one like 2027-08-14, 2027-08-14T15:30Z or 2027-08-14T08:30-07:00"
        ))
    })
}

pub fn time_text(wall: WallMs) -> String {
    let nearest = if wall < 0 { Timestamp::MIN } else { Timestamp::MAX };
    format!("{:.3}", Timestamp::from_millisecond(wall).unwrap_or(nearest))
}

/// A spreadsheet would take some strings of hex digits for numbers.
pub fn start_name(start: Incarnation) -> String {
    format!("s{}", hex(start))
}

impl Lookup<'_> {
    pub fn own_record(&self) -> Outcome<Record<'_>> {
        self.saver.record().ok_or_else(|| {
            let message =
                format!("{} keeps no record; ask its division, a command post or a device", self.name(self.me));
            ApiError::new(ErrorCode::WrongTier, message)
        })
    }
}
