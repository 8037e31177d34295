//! A node that restarts can't know how old its open maydays are. Its neighbours tell it, in about three bytes for each.

use std::ops::RangeInclusive;

use echelon_crdt::{EventId, Time};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::peer::{Class, Key, Source};
use crate::replica::Replica;
use crate::sync::Replicating;
use crate::wire::{Age, Item};

/// The ages of this many numbers in a row go together. They fit one frame.
const BLOCK: u32 = Item::MAYDAY_AGES_MAX as u32;

/// The first of its block.
pub(in crate::sync) fn block_of(id: EventId) -> EventId {
    id.track.event(id.number / BLOCK * BLOCK)
}

fn block_from(first: EventId) -> RangeInclusive<EventId> {
    first..=first.track.event(first.number.saturating_add(BLOCK - 1))
}

/// `None` if it would neither tell nor ask anything.
pub fn mayday_ages_item(replica: &Replica, now: Time, first: EventId, is_question: bool) -> Option<Item> {
    let open = replica.maydays.open().range(block_from(first)).filter(|_| replica.speaks_for(first.device()));
    let ages = open.filter_map(|(id, open)| Some(((id.number - first.number) as u8, Age::at_least(now - open.at?))));
    let ages: Vec<_> = ages.collect();
    (is_question || !ages.is_empty()).then_some(Item::MaydayAges { first, ages, is_question })
}

impl Replicating<'_> {
    pub(in crate::sync) fn receive_mayday_ages(
        &mut self,
        from: NodeId,
        built_at: Time,
        first: EventId,
        ages: &[(u8, Age)],
    ) {
        for &(offset, age) in ages {
            let id = first.track.event(first.number.saturating_add(offset.into()));
            self.date_mayday(id, Some(built_at - age.span()), Some(from));
        }
    }

    /// Passes the age on if this node had none.
    pub(super) fn date_mayday(&mut self, id: EventId, at: Option<Time>, source: Source) {
        if self.replica.maydays.date(id, at) {
            self.changes.push_back(Change::Maydays);
            self.spread(
                source,
                |replica, side| side.wants_maydays_of(replica, id.device()),
                |outbox| outbox.mark(Class::Roster, Key::MaydayAges(block_of(id), false)),
            );
        }
    }
}
