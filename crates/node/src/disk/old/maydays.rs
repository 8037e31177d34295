//! Release 0.2 and those before it kept a mayday only as a critical event, so the first start looks through all of those.

use std::ops::Range;

use echelon_crdt::{EventId, Sample};
use echelon_incident::Topology;

use crate::DiskError;
use crate::disk::{Row, Saver, Table};

impl Saver {
    /// The places, in order of arrival, of the events to look through. `None` if that has been done before.
    pub fn unsearched_events(&self) -> Result<Option<Range<u64>>, DiskError> {
        let is_done = self.get::<bool>(&Row::MaydaysAdopted.key())?.is_some();
        Ok((!is_done).then_some(0..self.meta.ledger.counts.criticals))
    }

    /// Takes the next event from those places. An id that is missing or unsound ends the search.
    pub fn next_event(&self, places: &mut Range<u64>, tree: &Topology) -> Result<Option<(EventId, Sample)>, DiskError> {
        for place in places {
            let id: Option<EventId> = self.get(&Table::CriticalOrder.nth(place))?;
            let Some(id) = id.filter(|id| id.fits(tree)) else { break };
            if let Some(event) = self.critical(id)? {
                return Ok(Some((id, event)));
            }
        }
        Ok(None)
    }
}
