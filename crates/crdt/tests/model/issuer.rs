//! The issuer, which uses the real types as `echelon-node` does.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_crdt::{
    Action, Body, Cancel, CommandId, Entry, Header, IdSet, Incarnation, IssuedAt, Issuing, Join, Movers, Receipts,
    StreamId, Sweep, Time,
};
use ed25519_dalek::Signature;
use serde::Serialize;

use crate::bugs::Bug;
use crate::places::{DEVICE, ISSUER, Order, binds, covers, move_for};
use crate::store::{Delta, Part, Store};

/// Signatures are checked before any join, so here they are blanks.
fn signature() -> Signature {
    Signature::from_bytes(&[0; 64])
}

#[derive(Clone, Default, Serialize)]
pub struct Issuer {
    pub store: Store,
    incarnation: Incarnation,
    last_issued: Option<CommandId>,
}

impl Issuer {
    pub fn start(&mut self, name: u8, now: Time, bug: Option<Bug>) {
        self.store.start(now, IssuedAt::Before);
        self.incarnation = if bug == Some(Bug::NamesStreamsFromDisk) { [0; 4] } else { [name; 4] };
        self.last_issued = None;
    }

    fn issuing(&self) -> Issuing<'_> {
        Issuing { log: &self.store.log, issuer: ISSUER, incarnation: self.incarnation, last: self.last_issued }
    }

    pub fn issue(&mut self, order: Order, now: Time, bug: Option<Bug>) -> CommandId {
        let (id, after) = self.issuing().next();
        let after = if bug == Some(Bug::OpensStreamsAfterNothing) { Box::default() } else { after };
        let header = Header { target: order.target(), expires_s: order.expires_s(), after };
        let action = match order {
            Order::Reassign(target, to) => {
                let card = &self.store.place.card;
                let earlier = self.store.log.iter().filter(|_| bug != Some(Bug::IgnoresEarlierReassignments));
                let earlier = earlier.filter_map(|(id, entry)| Some((id.mark(), move_for(entry)?.version)));
                let (marks, versions): (Vec<_>, Vec<_>) =
                    earlier.filter(|&(_, version)| version >= card.crew.version).unzip();
                let version = versions.into_iter().fold(card.crew.version, u64::max) + 1;
                let is_listed = covers(target, card.crew.value) || bug == Some(Bug::ListsEveryone);
                let after = marks.into_iter().chain(card.last_move()).collect();
                let movers = Movers { after, ..is_listed.then_some((DEVICE, version)).into_iter().collect() };
                Action::Reassign { to, movers: Arc::new(movers) }
            }
            Order::To(_) | Order::Brief => Action::Evacuate,
        };
        let body = Some(Arc::new(Body {
            action,
            text: String::new(),
            token: None,
            shuts_out: [].into(),
            departures: [].into(),
            signature: signature(),
        }));
        let entry = Entry { body, ..Entry::new(header, IssuedAt::Known(now)) };
        self.store.merge(&Delta::Command { id, part: Part::Body, entry, issued_by: Some(now) }, now);
        self.last_issued = Some(id);
        id
    }

    /// The standing commands that bind the device where the issuer takes it to be, and don't list it yet.
    pub fn unlisted(&self) -> impl Iterator<Item = CommandId> {
        let crew = &self.store.place.card.crew;
        let bound = self.store.log.iter().filter(move |(_, entry)| entry.standing().is_some() && binds(entry, crew));
        bound.map(|(&id, _)| id).filter(|&id| !self.store.has_receipt(id, Receipts::LISTED))
    }

    pub fn cancel(&mut self, id: CommandId) {
        self.store.log.get_mut(&id).unwrap().cancel = Some(Arc::new(Cancel::new(ISSUER, signature())));
    }

    pub fn sweepable(&self, bug: Option<Bug>) -> BTreeMap<StreamId, IdSet> {
        if bug == Some(Bug::SweepsWhatOrdersStreams) {
            let dead = self.store.log.iter().filter(|(_, entry)| entry.is_dead());
            return dead.map(|(id, _)| (id.stream, IdSet::of(id.number))).collect();
        }
        self.issuing().sweepable(|_, entry| entry.is_dead())
    }

    pub fn sweep(&mut self, now: Time, bug: Option<Bug>) {
        for (stream, mut numbers) in self.sweepable(bug) {
            self.store.sweeps.get(&stream).into_iter().for_each(|last| _ = numbers.join(&last.numbers));
            self.store.merge(&Delta::Sweep(stream, Arc::new(Sweep { numbers, signature: signature() })), now);
        }
    }
}
