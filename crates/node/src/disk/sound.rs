//! Whether a record that could be decoded is one that this node could have written.

use echelon_crdt::{Action, CommandId, Entry, IdSet, Time};
use echelon_incident::{NodeId, Tier, Tree};

use super::schema::{Counts, InboxLine, Logged, Meta};

/// Over 30,000 years, and far enough from the ends of the type that no sum of times overflows.
const TIME_MAX: Time = 1 << 60;
const COUNT_MAX: u64 = 1 << 60;

pub fn time(time: Time) -> bool {
    (-TIME_MAX..TIME_MAX).contains(&time)
}

pub fn devices(tree: &Tree, ids: &IdSet) -> bool {
    ids.is_within(tree.ids_below(NodeId::IC, Tier::Device))
}

pub fn meta(Meta { clock, ledger, .. }: &Meta) -> bool {
    let Counts { inbox, criticals, chunks, replies } = ledger.counts;
    time(*clock)
        && [inbox, criticals, chunks, replies, ledger.first_chunk, ledger.history_bytes].iter().all(|&n| n < COUNT_MAX)
}

fn command_id(tree: &Tree, id: CommandId) -> bool {
    tree.is_unit(id.issuer()) && (1..u32::MAX).contains(&id.number)
}

fn action(tree: &Tree, action: Action) -> bool {
    !matches!(action, Action::Reassign { to, .. } if !tree.is_crew(to))
}

pub fn command(tree: &Tree, id: CommandId, entry: &Entry) -> bool {
    command_id(tree, id)
        && tree.has(entry.header.target)
        && time(entry.issued.time())
        && entry.body.as_ref().is_none_or(|body| action(tree, body.action))
}

pub fn inbox_line(tree: &Tree, line: &InboxLine) -> bool {
    command_id(tree, line.id) && action(tree, line.action)
}

pub fn logged(tree: &Tree, entry: &Logged) -> bool {
    tree.is_device(entry.track.device) && entry.last < u32::MAX
}
