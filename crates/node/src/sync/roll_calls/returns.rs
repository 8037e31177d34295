//! A radio that has lost its disk may go back into an area, and die before it has its "safe" back. The units above it see that from its
//! position. An issuer or a target that it has left gets no position, so its crew records a setback for the start that gave the fix.

use echelon_crdt::{Said, Setback, Verdict};
use echelon_incident::NodeId;

use crate::sync::Replicating;

impl Replicating<'_> {
    /// At every tick. If that start has said "safe" since, it says so again once it has the setback.
    pub(in crate::sync) fn tell_issuers_of_returns(&mut self) {
        let (replica, mut returns) = (&*self.replica, Vec::new());
        if self.is_device || !replica.tree().is_crew(self.me) || !self.progress.ready {
            return;
        }
        for (id, entry, area) in replica.orders_to_areas() {
            let target = Some(entry.header.target).filter(|&target| replica.tree().is_unit(target));
            let mut holders = replica.routes().evacuations.issuers(id).chain(target);
            let is_elsewhere = holders.any(|unit| !replica.tree().may_command(unit, self.me));
            let Some(radios) = replica.may_return_into(id, entry).filter(|_| is_elsewhere) else { continue };
            let (receipts, area) = (&replica.receipts[&id], area.on_ground());
            let with_setback = |radio| {
                let said = receipts.said(radio).filter(|_| receipts.verdict(radio) == Some(Verdict::Safe))?;
                replica.is_back_inside(radio, said.by.last(), said.safe()?, &area).then_some(())?;
                let setback = Setback { start: replica.location(radio)?.start, last: 1, last_unable: 0 };
                Some((id, radio, Said { others: said.others.with([&setback]), ..said.clone() }))
            };
            returns
                .extend(radios.intersection(self.route.interest.members()).iter().map(NodeId).filter_map(with_setback));
        }
        for (id, radio, said) in returns {
            if let Some(receipts) = self.replica.receipts.get_mut(&id)
                && receipts.hear(radio, &said)
                && let Some(joined) = receipts.said(radio).cloned()
            {
                self.spread_answer(id, radio, &joined, None);
            }
        }
    }
}
