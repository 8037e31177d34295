//! A leader's radio counts only itself while its relay does not answer. A wait must not forget whom the relay last gave as missing.

use std::time::Instant;

use anyhow::Result;
use echelon_api::{ErrorCode, Partial, RollCall, grow_ages};
use echelon_daemon::CallError;

#[derive(Default)]
pub struct LastWhole {
    /// The last read that the relay answered, and when it came.
    held: Option<(RollCall, Instant)>,
    /// Its age, if it has stood in for the latest read.
    pub age_ms: Option<u64>,
}

impl LastWhole {
    /// `leads` are the units whose relays may answer this node's reads. A stand-in is partial, so no wait succeeds on it.
    pub fn or_last(&mut self, read: Result<RollCall>, leads: &[String]) -> Result<RollCall> {
        let (mut lost, next) = match (&read, &self.held) {
            (Ok(own), Some((held, _))) if own.command.state == held.command.state => {
                let part = own.partial.iter().filter(|it| it.whole_on.is_some());
                (part.flat_map(|it| it.out_of_reach.clone()).collect(), Some(&own.next))
            }
            (Err(error), Some(_)) if is_out_of_view(error) => (leads.to_vec(), None),
            _ => (Vec::new(), None),
        };
        lost.retain(|unit| leads.contains(unit));
        let Some((held, at)) = self.held.as_ref().filter(|_| !lost.is_empty()) else {
            let read = read?;
            let part = read.partial.iter().filter(|it| it.whole_on.is_some());
            let is_own = part.flat_map(|it| &it.out_of_reach).any(|unit| leads.contains(unit));
            (self.held, self.age_ms) = ((!leads.is_empty() && !is_own).then(|| (read.clone(), Instant::now())), None);
            return Ok(read);
        };
        let (age_ms, mut value) = (at.elapsed().as_millis() as u64 + 1, serde_json::to_value(held)?);
        grow_ages(&mut value, age_ms);
        let mut old: RollCall = serde_json::from_value(value)?;
        let Partial { out_of_reach, .. } = old.partial.get_or_insert_default();
        out_of_reach.extend(lost);
        (old.targets_age_ms, old.next, self.age_ms) = (None, next.cloned().unwrap_or(old.next), Some(age_ms));
        Ok(old)
    }
}

fn is_out_of_view(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(CallError::Refused(it)) if it.code == ErrorCode::OutOfView)
}
