//! A critical event's row: the start that saved it, the event, and a last byte if it only looks like a mayday.

use echelon_crdt::{Incarnation, Sample};
use echelon_incident::layout::{self, Decode, Encode, Tail, layouts};

use super::layouts::Stored;
use crate::replica::HiddenSpan;

layouts! { Stored:
    struct HiddenSpan { ward: echelon_incident::NodeId, first: u64, end: Option<u64>, unshown: u64 }
}

pub struct CriticalRow {
    pub by: Incarnation,
    pub event: Sample,
    pub is_plain: bool,
}

impl Encode<Stored> for CriticalRow {
    fn encode(&self, out: &mut Vec<u8>) {
        Encode::<Stored>::encode(&(self.by, &self.event, Tail(self.is_plain)), out);
    }
}

impl Decode<Stored> for CriticalRow {
    fn decode(bytes: &mut &[u8]) -> layout::Result<Self> {
        let (by, event, Tail(is_plain)) = Decode::<Stored>::decode(bytes)?;
        Ok(Self { by, event, is_plain })
    }
}
