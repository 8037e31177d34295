//! Where radios stood while their range did not follow their moves.

use echelon_incident::NodeId;
use rustc_hash::FxHashMap;

use crate::history::Micros;
use crate::spans::{NEVER, Spans};

/// By device: each crew beside which it stayed, and when.
#[derive(Debug, Default)]
pub struct Stays(FxHashMap<NodeId, Vec<(NodeId, Spans)>>);

impl Stays {
    pub fn set(&mut self, device: NodeId, at: Micros, beside: Option<NodeId>) {
        let stays = self.0.entry(device).or_default();
        stays.iter_mut().for_each(|(_, spans)| spans.switch(at, false));
        stays.extend(beside.map(|crew| (crew, [(at, NEVER)].into_iter().collect())));
    }

    pub fn of(&self, device: NodeId) -> &[(NodeId, Spans)] {
        self.0.get(&device).map_or(&[], Vec::as_slice)
    }
}
