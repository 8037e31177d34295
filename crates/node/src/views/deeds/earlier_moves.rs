//! A move takes the place of the one before, which may be a thief's too. Only the post's own record says who made that one.
//! If this post missed it, the later move still names the parent that it gave.

use echelon_crdt::fingerprint;
use echelon_incident::{Deed, NodeId, TreeChange};

use super::{Key, Row, View};
use crate::client::Outcome;
use crate::disk::record::Fact;

impl View<'_> {
    /// Another signer's move that this one had not seen, and that holds if this one is void.
    pub(super) fn rival_move(&self, change: &TreeChange, key: &Key) -> Option<&TreeChange> {
        let moves = self.incident.tree.changes_of(change.unit).filter(|it| change.is_move() && it.is_move());
        moves.filter(|it| !it.is_under(key)).max_by_key(|it| it.version()).map(|it| &**it)
    }

    /// A change's row, and one for each move of its unit just before it that the same relay made, or may have. `back` says which
    /// relay that is.
    pub(super) fn with_earlier_moves(&self, change: &TreeChange, row: Row, back: u32) -> Outcome<Vec<Row>> {
        let (tree, record, mut rows) = (&self.incident.tree, self.own_record()?, vec![row]);
        if !change.is_move() {
            return Ok(rows);
        }
        let relay_since = record.changes_of(change.by)?.iter().nth_back(back as usize).map_or(0, |entry| entry.number);
        let mut moves =
            Vec::from_iter(record.changes_of(change.unit)?.into_iter().filter_map(|entry| match entry.fact {
                Fact::UnitMoved { by, to } => Some((entry, by, to)).filter(|_| tree.is_unit(to)),
                _ => None,
            }));
        moves.pop();
        let mut ids = Vec::from_iter(tree.moves_of(change.unit).map(|it| it.id()));
        ids.sort_unstable();
        let Some(first) = tree.without(&ids).parent(change.unit) else { return Ok(rows) };
        let path = path_before(change, first, Vec::from_iter(moves.iter().map(|&(.., to)| to)));
        for (place, &[from, to]) in path.array_windows().enumerate().rev() {
            let known = moves.pop_if(|&mut (.., known)| known == to);
            if known.as_ref().is_some_and(|(entry, by, _)| *by != change.by || entry.number < relay_since) {
                break;
            }
            let id = hex::encode(&fingerprint(&(change.unit, place, to)).to_be_bytes()[..6]);
            let later = rows.last_mut().expect("it has the change's own");
            later.earlier = Some(id.clone());
            let learned_ms = known.map(|(entry, ..)| if entry.start == self.incarnation { entry.ms } else { 0 });
            let what = format!("moved {} under {}", self.name(change.unit), self.name(to));
            let row = Row {
                id,
                what: if learned_ms.is_some() { what } else { format!("may have {what}") },
                min_age_ms: learned_ms.map_or(later.min_age_ms, |ms| self.uptime_ms().saturating_sub(ms)),
                moved: Some([change.unit, from].map(|unit| self.sure_name(unit))),
                unseen: learned_ms.is_none(),
                record: Deed::Other(Vec::new()).to_text(),
                ..Row::default()
            };
            rows.push(row);
        }
        Ok(rows)
    }
}

/// The parents that a unit had before a move, from the first on. A record that lacks some gives way to the move's own list,
/// which has each parent once.
fn path_before(change: &TreeChange, first: NodeId, recorded: Vec<NodeId>) -> Vec<NodeId> {
    let is_whole =
        recorded.len() >= change.version().generation as usize && recorded.last().copied() == change.parents().nth(1);
    let mut named = Vec::from_iter(change.parents().skip(1).chain([first]));
    named.dedup();
    named.reverse();
    if is_whole { [vec![first], recorded].concat() } else { named }
}
