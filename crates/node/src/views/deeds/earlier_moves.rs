//! A move takes the place of the one before, which may be a thief's too. Only the post's own record still tells of that one.

use echelon_crdt::fingerprint;
use echelon_incident::{Deed, TreeChange};

use super::{Key, Row, View};
use crate::client::Outcome;
use crate::disk::record::Fact;

impl View<'_> {
    /// Another signer's move that this one had not seen, and that holds if this one is void.
    pub(super) fn rival_move(&self, change: &TreeChange, key: &Key) -> Option<&TreeChange> {
        let moves = self.incident.tree.changes_of(change.unit).filter(|it| change.is_move() && it.is_move());
        moves.filter(|it| !it.is_under(key)).max_by_key(|it| it.version()).map(|it| &**it)
    }

    /// A change's row, and one for each move of its unit that the same relay made just before it. `back` says which relay that is.
    pub(super) fn with_earlier_moves(&self, change: &TreeChange, row: Row, back: u32) -> Outcome<Vec<Row>> {
        let (tree, record, mut rows) = (&self.incident.tree, self.own_record()?, vec![row]);
        let Some(former) = change.parents().nth(1) else { return Ok(rows) };
        let relay_since = record.changes_of(change.by)?.iter().nth_back(back as usize).map_or(0, |entry| entry.number);
        let mut moves =
            Vec::from_iter(record.changes_of(change.unit)?.into_iter().filter_map(|entry| match entry.fact {
                Fact::UnitMoved { by, to } => Some((entry, by, to)).filter(|_| tree.is_unit(to)),
                _ => None,
            }));
        moves.pop();
        if moves.last().is_none_or(|&(.., to)| to != former) {
            return Ok(rows);
        }
        while let Some((entry, _, to)) = moves.pop_if(|(entry, by, _)| *by == change.by && entry.number >= relay_since)
        {
            let is_first_ever = rows.len() == change.version().generation as usize;
            let first_parent = || tree.without(&[change.id()]).parent(change.unit).filter(|_| is_first_ever);
            let Some(from) = moves.last().map(|&(.., to)| to).or_else(first_parent) else { break };
            let id = hex::encode(&fingerprint(&(change.unit, entry.number)).to_be_bytes()[..6]);
            let learned_ms = if entry.start == self.incarnation { entry.ms } else { 0 };
            rows.last_mut().expect("it has the change's own").earlier = Some(id.clone());
            rows.push(Row {
                id,
                what: format!("moved {} under {}", self.name(change.unit), self.name(to)),
                min_age_ms: self.uptime_ms().saturating_sub(learned_ms),
                moved: Some([change.unit, from].map(|unit| self.sure_name(unit))),
                record: Deed::Other(Vec::new()).to_text(),
                ..Row::default()
            });
        }
        Ok(rows)
    }
}
