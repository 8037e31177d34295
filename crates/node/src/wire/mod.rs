//! What crosses a link, and who may send it. It is public only for tests that play a captured node.

mod beyond;
mod calls;
mod dense;
mod faults;
mod forgery;
mod huddle;
mod items;
mod kept_from;
mod mates;
mod next_item;
mod presence;
mod roll_call;
mod vetting;
mod vias;
mod word;

pub use beyond::Beyond;
pub use calls::{Call, CallId, CallProof, Hop, Lane, Leg, RelayTime, Response};
pub use faults::Faults;
pub use forgery::{Evidence, Forgery};
pub use huddle::{Beacon, Gift, Kind, Label, Talk};
pub use items::*;
pub use kept_from::{RadioList, RadiosDigest, Revocations, Unlisted};
pub use mates::MateFixes;
pub use next_item::{LastItem, NextCard, NextItem};
pub use presence::{Ago, Report};
pub use roll_call::{Answer, Question};
pub use vias::{Edition, Vias};
pub use word::{CaughtUp, Challenge, EarlyWord, Muster, Word};

pub use crate::signing::Statement;
pub use crate::telemetry::{decode_samples, encode_samples};
