//! Joins a net's transfers to the sessions. A transfer is one frame of each listener's session, which is *held* while its parts go:
//! nothing takes it for lost. Its records count as delivered only when the listener acknowledges that frame.

use echelon_incident::NodeId;
use echelon_link::Ask;
use echelon_turns::Letter;

use super::Sending;
use super::bulletin::Bulletin;
use crate::frames::Framing;
use crate::frames::fill::Filled;
use crate::peer::schedule::turn::{Carries, Turn};
use crate::peer::{Class, Key, Net};
use crate::wire::Remark;

/// What a transfer adds for its listeners alone, among them all, and what a few verdicts take.
const OWN_BYTES_MAX: usize = 900;
const VERDICTS_BYTES: usize = 30;

impl Framing<'_> {
    /// Adds the rest of what each listener's comparison waits for.
    pub(super) fn add_own_shares(&mut self, sending: &Sending, bulletin: &mut Bulletin) {
        let is_behind = |id: &NodeId| self.peers[id].exchange.as_ref().is_some_and(|it| it.resync.is_answering());
        let behind = Vec::from_iter(bulletin.carried().map(|(id, _)| id).filter(is_behind));
        let room = (OWN_BYTES_MAX / behind.len().max(1)).saturating_sub(VERDICTS_BYTES);
        let share = |&id: &NodeId| {
            let outbox = &self.peers[&id].exchange.as_ref()?.outbox;
            let is_own = |key: &Key| match *key {
                Key::Remark(serial) => matches!(outbox.remark(self.now, serial), Some(Remark::Verdict(_))),
                key => matches!(key, Key::Receipts(..)),
            };
            let keys = outbox.waiting(Class::Roster).filter(is_own).map(|key| (Class::Roster, key)).collect();
            let turn = Turn { carries: Carries::Keys(keys), is_bulk: true, fill_bytes: Some(room), ..Turn::default() };
            Some((id, self.compose(id, turn, sending.net.item_bytes())?))
        };
        bulletin.add(behind.iter().filter_map(share).collect());
    }

    /// Adds the verdicts that each listener can have once it has read the rest. By letters those would take two more rounds: one for
    /// the acknowledgment of the broadcast, and one for the verdicts.
    pub(super) fn add_verdicts(&self, bulletin: &mut Bulletin) {
        let verdicts = |(id, sent)| {
            let mut payload = Vec::new();
            self.peers[&id].exchange.as_ref()?.add_riding_verdicts(sent, &mut payload, VERDICTS_BYTES);
            Some((id, Filled { payload, ask: Ask::Never, token: Default::default() }))
        };
        bulletin.add(bulletin.carried().filter_map(verdicts).filter(|(_, it)| !it.payload.is_empty()).collect());
    }

    /// For a broadcast that has just been sealed for these stations.
    pub(super) fn begin_transfer(&mut self, sending: &mut Sending, letter: Letter, stations: &[NodeId], risk: f64) {
        let hold = |&id: &NodeId| Some((id, self.endpoint.session_mut(id)?.hold_last_frame()?));
        let frames = stations.iter().filter_map(hold).collect();
        sending.net.access.begin_transfer(&mut sending.grant, letter, frames, risk);
    }

    /// The records of a listener that is given up go back to its outbox.
    pub(super) fn review_transfers(&mut self, net: &mut Net) {
        // A radio that has just been revoked could read the rest.
        let is_secret = self.endpoint.has_net_key();
        let is_awaited = |id, frame| {
            is_secret && self.endpoint.session(id).is_some_and(|it| it.is_holding(frame) && !it.is_in_doubt())
        };
        for (id, frame) in net.access.review_transfers(is_awaited) {
            self.endpoint.session_mut(id).into_iter().for_each(|session| session.give_up_held(frame));
            self.settle_frames(id);
        }
    }
}
