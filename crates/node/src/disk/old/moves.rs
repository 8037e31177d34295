//! Up to records 5, a crew that had saved a move was listed in that move's `saved_by`, with the radios that it took along.
//!
//! Each such crew gets an unsigned departure here, so that the tree is as it was before the upgrade. The crew's own relay signs its
//! departure once it runs this release, and that takes the place of the unsigned ones.

use std::sync::Arc;

use echelon_crdt::IdSet;
use echelon_incident::{Cause, Departure, Held, NodeId, Topology};

use crate::disk::Row;

/// Returns the tree with these stored changes, and the rows that now differ from the disk's.
pub fn with_moves_converted(tree: &Topology, mut stored: Vec<Held>) -> (Topology, Vec<Row>) {
    let mut saved = Vec::new();
    for held in stored.iter_mut().filter(|held| held.change.is_move()) {
        let awaited = held.saved_by.intersection(&held.change.awaited());
        let crews = IdSet::from_iter(awaited.iter().filter(|&unit| tree.is_crew(NodeId(unit))));
        if !crews.is_empty() {
            held.saved_by = held.saved_by.minus(&crews);
            saved.push((held.clone(), crews));
        }
    }
    let tree = tree.with_changes(stored);
    let departures = Vec::from_iter(saved.iter().flat_map(|(held, crews)| departures_of(&tree, held, crews)));
    let moves = saved.iter().map(|(held, _)| Row::TreeChange(held.change.id()));
    let rows = Vec::from_iter(moves.chain(departures.iter().map(|it| Row::Departure(it.key()))));
    (if rows.is_empty() { tree } else { tree.with_departures(departures) }, rows)
}

/// A team's crews shared one list of radios. Each crew gets all of it, but for the radios whose home is one of the others.
fn departures_of(tree: &Topology, held: &Held, crews: &IdSet) -> impl Iterator<Item = Arc<Departure>> {
    crews.iter().map(NodeId).map(move |crew| {
        let is_ours =
            |&radio: &u32| tree.parent(NodeId(radio)).is_none_or(|home| home == crew || !crews.contains(home.0));
        let radios = held.saved_by.intersection(&tree.devices()).iter().filter(is_ours).collect();
        Arc::new(Departure { radios, ..tree.departure_by(crew, &held.change, Cause::Converted) })
    })
}
