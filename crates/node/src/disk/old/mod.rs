//! Reads what earlier releases saved in another form, and brings it up to date at the first start.
//!
//! What those releases signed can't be changed, and still goes from node to node. The rules for that stay with each kind of record.

mod enrolments;
pub(super) mod inherited;
mod maydays;
mod moves;
pub(super) mod plain_events;
mod reassignments;

use echelon_crdt::Time;
use echelon_incident::{NodeId, Tier};
pub use moves::with_moves_converted;

use super::{Row, Saver};
use crate::DiskError;
use crate::replica::Replica;

/// Once a disk of this format has been read. `converted` are the rows that were read in another form.
pub fn upgrade(
    format: Option<u32>,
    converted: &[Row],
    replica: &mut Replica,
    saver: &mut Saver,
    me: NodeId,
    clock: Time,
) -> Result<(), DiskError> {
    let tier = replica.tree().tier(me);
    if matches!(format, Some(1 | 2)) && replica.tree().is_post(me) {
        replica.mark_old_enrolments().into_iter().for_each(|id| saver.mark(clock, Row::Receipts(id)));
    }
    if tier == Tier::Crew && matches!(format, Some(..=5)) {
        replica.predates_departures = true;
        saver.mark(clock, Row::PredatesDepartures);
    } else if tier == Tier::Crew {
        replica.predates_departures = saver.get::<bool>(&Row::PredatesDepartures.key())?.is_some();
    }
    converted.iter().for_each(|&row| saver.mark(clock, row));
    if format == Some(1) {
        replica.list_old_reassignments().into_iter().for_each(|id| saver.mark(clock, Row::Receipts(id)));
    }
    Ok(())
}
