//! The list of open maydays, with those of a device's own that a unit has cleared.

use std::cmp::Reverse;

use echelon_api::{ClearedMayday, Mayday, Maydays, MaydaysQuery};
use echelon_crdt::{Clearing, EventId, fingerprint};
use echelon_incident::{NodeId, Tier};

use super::View;
use crate::client::Outcome;
use crate::client::{digest, position};
use crate::sync::cleared_by_old_notices;

const LISTED_MAX: usize = 1_000;

impl View<'_> {
    /// The node whose devices a query is about.
    fn mayday_scope(&self, name: Option<&str>) -> Outcome<NodeId> {
        let tree = &self.incident.tree;
        let widest = tree.ancestor(self.replica.unit_of(self.me), Tier::Strike).unwrap_or(self.me);
        match name {
            None => Ok(if self.is_device { widest } else { self.me }),
            Some(name) if name == self.name(self.me) => Ok(self.me),
            name => {
                let what = "only its descendants' and its own strike team's maydays";
                self.unit_in_view(name, what, |unit| tree.contains(widest, unit))
            }
        }
    }

    /// With `may_wait`, gives `None` while the list is the same as that of `query.after`.
    pub(super) fn maydays(&self, query: &MaydaysQuery, may_wait: bool) -> Outcome<Option<Maydays>> {
        let scope = self.mayday_scope(query.unit.as_deref())?;
        let (members, noticed) = (self.replica.placed_in(scope), cleared_by_old_notices(self.replica));
        let open = self.replica.maydays.open().iter();
        // The caller's enrolment may have yet to come.
        let is_in_scope = |device| {
            let mut crews = self.replica.dropped_crew(device).into_iter().chain([self.replica.crew_of(device)]);
            [device, self.replica.amendments.current_radio(device)].contains(&scope)
                || crews.any(|crew| self.incident.tree.contains(scope, crew))
        };
        let open = open.filter(|(id, _)| is_in_scope(id.device()) && !noticed.contains(id));
        let (unnamed, mut open): (Vec<_>, Vec<_>) = open
            .map(|(&id, open)| (id, open.order))
            .partition(|(id, _)| self.replica.awaits_name(id.device(), self.now));
        let (stale, unheard) = self.staleness(scope);
        let is_in_doubt = |&(id, _): &(EventId, u64)| {
            let is_by_roster =
                id.device() == scope || self.incident.tree.contains(scope, self.replica.crew_of(id.device()));
            self.replica.maydays.undecided.contains_key(&id)
                || (!is_by_roster && self.replica.lost_move(id.device()).is_some())
        };
        let lacks_any = !unnamed.is_empty() || self.replicator.mayday_watch().lacks_any_of(&members);
        let stale = stale || lacks_any || open.iter().any(is_in_doubt);
        let next = digest(fingerprint(&(&open, stale, &unheard)));
        if may_wait && query.after.as_ref() == Some(&next) {
            return Ok(None);
        }
        let (maydays, has_unread) = self.describe_maydays(&mut open);
        let (stale, cleared) = (stale || has_unread, self.own_cleared_maydays());
        Ok(Some(Maydays { maydays, total: open.len() as u64, next, stale, unheard, cleared }))
    }

    /// Each comes with its order of arrival. The devices take turns to fill the page, so that no flood hides another's.
    /// Also returns whether the disk has failed to give any, which is never a device's newest.
    fn describe_maydays(&self, open: &mut [(EventId, u64)]) -> (Vec<Mayday>, bool) {
        open.sort_unstable_by_key(|&(id, order)| (id.device(), Reverse(order)));
        let by_device = open.chunk_by(|one, other| one.0.device() == other.0.device());
        let mut turns: Vec<_> = by_device.flat_map(|of_device| of_device.iter().enumerate()).collect();
        turns.sort_unstable_by_key(|&(turn, &(_, order))| (turn, Reverse(order)));
        let (mut page, mut has_unread) = (self.page(LISTED_MAX), false);
        for &(_, &(id, order)) in &turns {
            if !page.has_room() {
                break;
            }
            // A failing disk is slow, so it is asked only once.
            let is_skipped = has_unread && self.replica.maydays.open()[&id].call.is_none();
            match (!is_skipped).then(|| self.describe_mayday(id)) {
                Some(Ok(mayday)) => page.push((order, mayday)),
                _ => has_unread = true,
            }
        }
        let mut listed = page.into_entries();
        listed.sort_unstable_by_key(|&(order, _)| Reverse(order));
        (listed.into_iter().map(|(_, mayday)| mayday).collect(), has_unread)
    }

    fn describe_mayday(&self, id: EventId) -> Outcome<Mayday> {
        let (event, device) =
            (self.saver.mayday(&self.replica.maydays, id)?.map(|call| call.event).unwrap_or_default(), id.device());
        let fix = self.replica.location(device).map(|location| location.fix);
        Ok(Mayday {
            id: self.mayday_name(id),
            device: self.name(device),
            crew: self.name(self.replica.dropped_crew(device).unwrap_or(self.replica.crew_of(device))),
            text: event.text().to_owned(),
            age_ms: self.age_ms(event.at),
            position: event.point.map(position),
            last_position: fix.map(|fix| position(fix.point)),
            last_position_age_ms: self.age_ms(fix.and_then(|fix| fix.at)),
            revoked: self.replica.amendments.retired().contains(device.0),
        })
    }

    fn own_cleared_maydays(&self) -> Vec<ClearedMayday> {
        let describe = |(at, id, clearing): &(_, EventId, Clearing)| {
            let Clearing::ByUnit { unit, text, .. } = clearing else { return None };
            let learned_ms = self.age_ms(Some(*at))?;
            Some(ClearedMayday { id: self.mayday_name(*id), by: self.name(*unit), text: text.clone(), learned_ms })
        };
        self.replicator.mayday_watch().ended().filter_map(describe).collect()
    }
}
