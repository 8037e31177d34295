//! Maydays as devices raised them, as nodes listed them, and as clients cleared them.

use std::collections::HashMap;

use echelon_api as api;
use echelon_incident::NodeId;

use super::commands::Id;
use super::events::{Events, Spot};
use super::{Read, Setup, Write};
use crate::findings::Findings;
use crate::report::Promise;
use crate::time::Secs;

/// A mayday's id, as its place in [`Maydays::all`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MaydayId(pub u32);

pub struct Mayday {
    pub name: String,
    pub device: NodeId,
    /// The place of its call among the device's.
    pub sample: usize,
}

pub struct List {
    pub read: Read,
    /// `None` for a device's own strike team.
    pub unit: Option<NodeId>,
    pub stale: bool,
    /// The units that its `partial` names.
    pub unseen: Vec<NodeId>,
    /// Whether all that are open fitted in the reply.
    pub is_whole: bool,
    /// Sorted, each with where its device was last seen.
    pub open: Vec<(MaydayId, Option<Spot>)>,
}

impl List {
    pub fn has(&self, id: MaydayId) -> bool {
        self.last_spot(id).is_some()
    }

    pub fn last_spot(&self, id: MaydayId) -> Option<Option<Spot>> {
        self.open.binary_search_by_key(&id, |open| open.0).ok().map(|place| self.open[place].1)
    }
}

#[derive(Default)]
pub struct Maydays {
    ids: HashMap<String, MaydayId>,
    pub all: Vec<Mayday>,
    pub lists: Vec<List>,
    pub clearings: Vec<Write<MaydayId>>,
    /// The notices with which units have told of their clearings.
    pub notices: HashMap<Id, MaydayId>,
}

impl Maydays {
    pub fn get(&self, id: MaydayId) -> &Mayday {
        &self.all[id.0 as usize]
    }

    pub fn find(&self, name: &str) -> Option<MaydayId> {
        self.ids.get(name).copied()
    }

    /// Notes which call an id belongs to.
    pub fn name(&mut self, name: &str, device: NodeId, sample: usize) -> MaydayId {
        let id = *self.ids.entry(name.to_owned()).or_insert(MaydayId(self.all.len() as u32));
        let mayday = Mayday { name: name.to_owned(), device, sample };
        match self.all.get_mut(id.0 as usize) {
            Some(known) => *known = mayday,
            None => self.all.push(mayday),
        }
        id
    }

    pub fn list(
        &mut self,
        setup: &Setup,
        events: &Events,
        (read, unit): (Read, Option<NodeId>),
        list: &api::Maydays,
        findings: &mut Findings,
    ) {
        let sight = |shown: &api::Mayday| {
            Some((self.sight(setup, events, read, shown, findings)?, shown.last_position.map(Spot::new)))
        };
        let mut open: Vec<_> = list.maydays.iter().filter_map(sight).collect();
        open.sort_unstable_by_key(|open| open.0);
        let count = list.maydays.len() as u64;
        findings.check(Promise::Critical, open.is_sorted_by(|a, b| a.0 < b.0) && count <= list.total, || {
            format!("{} listed a mayday twice, or more than its total of {}", setup.shown(read), list.total)
        });
        self.lists.push(List {
            read,
            unit,
            stale: list.stale,
            unseen: setup.unseen(list.partial.as_ref()),
            is_whole: count >= list.total,
            open,
        });
    }

    /// An id that no reply has given belongs to a call that has not been answered.
    fn sight(
        &mut self,
        setup: &Setup,
        events: &Events,
        read: Read,
        shown: &api::Mayday,
        findings: &mut Findings,
    ) -> Option<MaydayId> {
        let known = self.find(&shown.id).map(|id| self.get(id));
        // A node that has waited long for a radio's name gives its code, with which the id begins.
        let by_code = known.filter(|_| shown.id.split('.').next() == Some(&shown.device)).map(|known| known.device);
        let call = setup.device(&shown.device).or(by_code).and_then(|device| {
            let emissions = events.of(device);
            let is_same = |&index: &usize| {
                let detail = emissions.details.get(&index).filter(|detail| detail.is_mayday());
                detail.is_some_and(|detail| detail.text.as_deref().unwrap_or("") == shown.text)
                    && emissions.sample(index).spot() == shown.position.map(Spot::new)
            };
            let is_free =
                |&index: &usize| !self.all.iter().any(|other| (other.device, other.sample) == (device, index));
            let index = match known {
                Some(known) => Some(known.sample).filter(|index| known.device == device && is_same(index)),
                None => emissions.doubtful.iter().copied().filter(is_same).find(is_free),
            };
            Some((device, index?))
        });
        findings.check(Promise::Critical, call.is_some(), || {
            format!("{} listed a mayday that no one sent in that form: {shown:?}", setup.shown(read))
        });
        let (device, index) = call?;
        findings.check_settled(Promise::Converged, !read.is_final || setup.device(&shown.device).is_some(), || {
            format!("{} still had only the code of the radio that sent the mayday {}", setup.shown(read), shown.id)
        });
        if let Some(age_ms) = shown.age_ms {
            let saved = events.of(device).sample(index).done();
            findings.check(Promise::TrueAge, setup.header.clocks.dated(read.sent, age_ms) <= saved, || {
                let (who, id) = (setup.shown(read), &shown.id);
                format!("{who} listed the mayday {id} as {age_ms} ms old, but it was saved by {}", Secs(saved))
            });
        }
        Some(self.find(&shown.id).unwrap_or_else(|| self.name(&shown.id, device, index)))
    }
}
