//! How a crew's receipt crosses a link that its cards do not take.
//!
//! That receipt says that the cards of the crew's radios have come ahead of it (`sync/roll_calls/crews.rs`). A crew that no radio has
//! joined needs none, and its id goes as it is. Any other's comes with the cards, by the next upstream.

use echelon_crdt::{CommandId, IdSet};
use echelon_incident::NodeId;

use crate::peer::{Class, Outbox};
use crate::replica::Replica;

/// The crews that a radio may have left since the issue. It may have gone to one that had answered already, so that only its card
/// puts it on the roll call.
fn crews_left(replica: &Replica, id: CommandId) -> IdSet {
    let issued = replica.commands().get(&id).and_then(|entry| entry.issued.earliest());
    let movers = replica.travelled().iter().map(NodeId).filter(|&radio| Some(replica.last_move(radio).by) >= issued);
    movers.flat_map(|radio| replica.card(radio).past.visits.0).map(|visit| visit.crew.0).collect()
}

/// Queues crews' receipts on a link that may not have had their cards.
pub(super) fn owe_without_cards(replica: &Replica, outbox: &mut Outbox, id: CommandId, rung: u8, crews: &IdSet) {
    let has_joined =
        |radio| replica.card(NodeId(radio)).crew.version > 0 || replica.amendments.enrolled().contains(radio);
    let is_as_founded = |&crew: &u32| !replica.on_roster(&replica.placed_in(NodeId(crew))).iter().any(has_joined);
    let plain = crews.minus(&crews_left(replica, id)).iter().filter(is_as_founded).collect();
    outbox.owe_receipts(Class::Urgent, id, rung, &plain);
}
