//! What an advert says of the links on its sender's far side, in one byte.

use serde::{Deserialize, Serialize};

use crate::period::Period;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Beyond {
    /// Whether the sender's own way up is a poor link, which no one should turn to from another.
    pub is_poor: bool,
    /// The sum of the nets' periods: to an upstream, on the slowest way down, and to any other neighbour, on the way up.
    pub period: Period,
}

impl From<u8> for Beyond {
    fn from(byte: u8) -> Self {
        Self { is_poor: byte & 1 == 1, period: Period::from_steps(byte >> 1) }
    }
}

impl From<Beyond> for u8 {
    fn from(Beyond { is_poor, period }: Beyond) -> Self {
        period.steps() << 1 | Self::from(is_poor)
    }
}
