//! Whether a record that could be decoded is one that this node could have written.

use echelon_crdt::{Card, CommandId, Entry, IdSet, Receipts, Time, Track, TrackId};
use echelon_incident::{Incident, NodeId, Topology};

use super::schema::{Counts, InboxLine, Logged, Meta};

/// Over 30,000 years, and far enough from the ends of the type that no sum of times overflows.
const TIME_MAX: Time = 1 << 60;
const COUNT_MAX: u64 = 1 << 60;

pub fn time(time: Time) -> bool {
    (-TIME_MAX..TIME_MAX).contains(&time)
}

pub fn meta(Meta { clock, ledger, .. }: &Meta) -> bool {
    let Counts { inbox, criticals, chunks, replies } = ledger.counts;
    time(*clock)
        && [inbox, criticals, chunks, replies, ledger.first_chunk, ledger.history_bytes].iter().all(|&n| n < COUNT_MAX)
}

pub fn command(tree: &Topology, id: CommandId, entry: &Entry) -> bool {
    entry.header.fits(tree, id)
        && time(entry.issued.time())
        && entry.body.as_ref().is_none_or(|body| body.action.fits(tree))
}

pub fn card(Incident { tree, settings, .. }: &Incident, (device, card): &(NodeId, Card)) -> bool {
    tree.is_device(*device) && card.fits(tree) && card.has_capabilities_within(settings.catalogue.capabilities.len())
}

pub fn track(Incident { tree, settings, .. }: &Incident, (id, track): &(TrackId, Track)) -> bool {
    tree.is_device(id.device) && track.snapshot.readings.fits(settings.catalogue.readings.len())
}

pub fn receipts(tree: &Topology, (id, receipts, leavers): &(CommandId, Option<Receipts>, Option<IdSet>)) -> bool {
    tree.is_unit(id.issuer())
        && receipts.iter().flat_map(Receipts::rungs).all(|(rung, nodes)| Receipts::fits(tree, rung, nodes))
        && leavers.iter().all(|devices| tree.are_devices(devices))
}

pub fn inbox_line(tree: &Topology, line: &InboxLine) -> bool {
    line.id.fits(tree) && line.action.fits(tree)
}

pub fn logged(tree: &Topology, entry: &Logged) -> bool {
    tree.is_device(entry.track.device) && entry.last < u32::MAX
}
