//! A *transfer* is a long broadcast that outlives rounds. Its first parts are about enough for the usual station. Each of its
//! *listeners* then says in its turn how many more it lacks, and the caller sends new parts for the one that lacks most.
//!
//! So a station that is unlucky, or whose parts gave way to an order, costs a few parts and not the whole again. Nothing here is proof
//! of delivery: the owner learns that from each listener's session, and says so in [`Transfers::review`].

use std::collections::BTreeMap;

use echelon_incident::NodeId;

use crate::frame::{Letter, Part, check};
use crate::parts::{Lack, cut, enough};

/// A station in a fade holds up only its own.
const TRANSFERS_MAX: usize = 3;
/// A part's number has eight bits.
const PARTS_SENT_MAX: usize = 200;
/// The chance that the first parts leave some listener short, and that later ones do. A part costs about a quarter of a round.
const FIRST_RISK: f64 = 0.6;
const LATER_RISK: f64 = 0.3;
/// A listener that says nothing of a transfer has missed all of it, or had no room to say so. It is sent this many, to draw an answer.
const PARTS_FOR_SILENT: usize = 2;
/// One that stays silent has it all, and can't read it.
const SILENCES_MAX: u8 = 3;

struct Listener {
    /// The owner's name for this listener's share.
    frame: u64,
    /// Since the last parts went: whether it has been heard, and what it has said that it lacks.
    is_heard: bool,
    lacks: Option<usize>,
    silences: u8,
}

struct Transfer {
    letter: Letter,
    of: [u8; 2],
    part_bytes: usize,
    sent: usize,
    /// How many of the last parts gave way to an order.
    unsent: usize,
    listeners: BTreeMap<NodeId, Listener>,
}

impl Transfer {
    fn next_parts(&mut self, count: usize) -> Vec<(Letter, Option<Part>)> {
        self.listeners.values_mut().for_each(|it| (it.is_heard, it.lacks) = (false, None));
        let first = self.sent;
        (self.sent, self.unsent) = (first + count, 0);
        cut(&self.letter, self.part_bytes, first..self.sent)
    }

    fn short(&self) -> impl Iterator<Item = usize> {
        self.listeners.values().filter(|it| it.is_heard).map(|it| it.lacks.unwrap_or(PARTS_FOR_SILENT))
    }
}

#[derive(Default)]
pub(crate) struct Transfers(Vec<Transfer>);

impl Transfers {
    pub fn has_room(&self) -> bool {
        self.0.len() < TRANSFERS_MAX
    }

    /// Returns the first parts. They leave each listener no more than this `risk` of being short.
    pub fn begin(
        &mut self,
        letter: Letter,
        part_bytes: usize,
        frames: Vec<(NodeId, u64)>,
        loss: f64,
        risk: f64,
    ) -> Vec<(Letter, Option<Part>)> {
        let needed = letter.bytes.len().div_ceil(part_bytes);
        let count = enough(needed, loss, risk.min(FIRST_RISK / frames.len().max(1) as f64)).max(needed);
        let listener = |(id, frame)| (id, Listener { frame, is_heard: false, lacks: None, silences: 0 });
        let listeners = frames.into_iter().map(listener).collect();
        let mut transfer = Transfer { of: check(&letter.bytes), letter, part_bytes, sent: 0, unsent: 0, listeners };
        let parts = transfer.next_parts(count);
        self.0.push(transfer);
        parts
    }

    /// For each frame of a station, with what that says it lacks.
    pub fn hear(&mut self, from: NodeId, lacks: &[Lack]) {
        for transfer in &mut self.0 {
            let Some(listener) = transfer.listeners.get_mut(&from) else { continue };
            listener.is_heard = true;
            if let Some(lack) = lacks.iter().find(|lack| lack.of == transfer.of) {
                let most = transfer.letter.bytes.len().div_ceil(transfer.part_bytes);
                (listener.lacks, listener.silences) = (Some(usize::from(lack.parts).clamp(1, most)), 0);
            }
        }
    }

    /// Keeps the listeners that `is_awaited` says have yet to acknowledge their frames, and are still there. Returns all others, and
    /// those for which more parts would be of no use.
    pub fn review(&mut self, is_awaited: impl Fn(NodeId, u64) -> bool) -> Vec<(NodeId, u64)> {
        let mut ended = Vec::new();
        for Transfer { listeners, sent, .. } in &mut self.0 {
            let has_ended = |&id: &NodeId, it: &mut Listener| {
                let is_hopeless = *sent >= PARTS_SENT_MAX || (it.lacks.is_none() && it.silences >= SILENCES_MAX);
                !is_awaited(id, it.frame) || (it.is_heard && is_hopeless)
            };
            ended.extend(listeners.extract_if(.., has_ended).map(|(id, it)| (id, it.frame)));
        }
        self.0.retain(|transfer| !transfer.listeners.is_empty());
        ended
    }

    /// For parts that were dropped before they went. As many go next, with no need to ask.
    pub fn take_back(&mut self, parts: impl Iterator<Item = Part>) {
        for part in parts {
            self.0.iter_mut().filter(|transfer| transfer.of == part.of).for_each(|transfer| transfer.unsent += 1);
        }
    }

    /// More parts, for the listeners that have been heard and are still short.
    pub fn resume(&mut self, loss: f64) -> Vec<(Letter, Option<Part>)> {
        let mut parts = Vec::new();
        for transfer in self.0.iter_mut().filter(|transfer| transfer.sent < PARTS_SENT_MAX) {
            let risk = LATER_RISK / transfer.short().count() as f64;
            let count = transfer.short().max().map_or(0, |most| enough(most, loss, risk)).max(transfer.unsent);
            if count == 0 {
                continue;
            }
            transfer.listeners.values_mut().for_each(|it| it.silences += u8::from(it.is_heard && it.lacks.is_none()));
            parts.extend(transfer.next_parts(count));
        }
        parts
    }

    pub fn has_parts_due(&self) -> bool {
        self.0.iter().any(|it| it.sent < PARTS_SENT_MAX && (it.unsent > 0 || it.short().next().is_some()))
    }

    /// Each listener that has yet to say how it has fared, with whether its last turn said nothing of that.
    pub fn unheard(&self) -> impl Iterator<Item = (NodeId, bool)> {
        let all = self.0.iter().flat_map(|transfer| &transfer.listeners);
        all.filter(|(_, it)| !it.is_heard).map(|(&id, it)| (id, it.silences > 0))
    }
}

#[cfg(test)]
mod tests;
