//! Finds the critical events that are tries of one write, by their token.

use std::collections::BTreeSet;

use echelon_crdt::{EventId, EventToken, Sample};
use echelon_incident::NodeId;

use super::Saver;
use super::schema::{Table, decode, put};
use crate::{DiskError, Write};

fn prefix(device: NodeId, token: EventToken) -> Vec<u8> {
    Table::Tokens.key(&[&device.0.to_be_bytes()[..], &token].concat())
}

/// For an event that has this place in the order of arrival.
pub(super) fn put_token(id: EventId, token: Option<EventToken>, place: u64) -> Option<Write> {
    let key = [prefix(id.device(), token?), place.to_be_bytes().into()].concat();
    Some(put(key, &id))
}

impl Saver {
    /// In order of arrival. A salvage may have lost any of them.
    pub fn tries(&self, device: NodeId, token: EventToken) -> Result<Vec<EventId>, DiskError> {
        let (first, mut named) = (prefix(device, token), Vec::new());
        self.disk.scan(&first, &[&first[..], &[u8::MAX]].concat(), &mut |_, bytes| {
            named.extend(decode::<EventId>(bytes));
            true
        })?;
        let mut tries = Vec::new();
        for id in named.into_iter().filter(|id| id.device() == device) {
            tries.extend(self.critical(id)?.filter(|event| event.stamp().token == Some(token)).map(|_| id));
        }
        let unsaved =
            self.criticals.iter().filter(|(id, event)| id.device() == device && event.stamp().token == Some(token));
        tries.extend(unsaved.map(|(id, _)| id));
        Ok(tries)
    }

    /// How many of a device's critical events have the token of another. `None` while any waits to be saved.
    pub fn later_tries(&self, device: NodeId) -> Result<Option<u32>, DiskError> {
        if self.criticals.iter().any(|(id, event)| id.device() == device && event.stamp().token.is_some()) {
            return Ok(None);
        }
        let (first, last) = (prefix(device, [0; _]), prefix(device, [u8::MAX; _]));
        let (mut write, mut tries, mut later) = (Vec::new(), BTreeSet::new(), 0);
        self.disk.scan(&first, &[&last[..], &[u8::MAX]].concat(), &mut |key, bytes| {
            if let Some(next) = key.get(..first.len()).filter(|next| *next != write) {
                (write, tries) = (next.to_vec(), BTreeSet::new());
            }
            later += u32::from(decode::<EventId>(bytes).is_ok_and(|id| tries.insert(id)) && tries.len() > 1);
            true
        })?;
        Ok(Some(later))
    }

    /// Whether another try of the same write came here before this one.
    pub fn is_later_try(&self, id: EventId, event: &Sample) -> Result<bool, DiskError> {
        let Some(token) = event.stamp().token else { return Ok(false) };
        Ok(self.tries(id.device(), token)?.first().is_some_and(|&first| first != id))
    }
}
