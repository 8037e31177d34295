//! A device drops a card that its crew lacks. If that card had brought a caller into its strike team, it may be the last
//! news of where the caller is, so the device goes on listing the mayday, and calls its list stale.
//!
//! No unit can believe a device about another's move, but the caller can tell its own by the tag. So the card goes to the
//! caller, which takes the move back. A newer card or a clearing also ends the doubt.

use echelon_crdt::Card;
use echelon_incident::NodeId;

use crate::change::Change;
use crate::peer::{Class, Key, Source};
use crate::replica::LastMove;
use crate::sync::Replicating;
use crate::sync::spread::Way;
use crate::wire::Remark;

/// A link with this many messages waiting takes none of these. They are sent again for as long as the doubt lasts.
const REMARKS_MAX: usize = 8;

impl Replicating<'_> {
    /// Whether a device lists this caller's maydays only by a card that it has dropped. No comparison covers them then.
    pub(super) fn is_in_doubt(&self, device: NodeId) -> bool {
        self.replica.lost_move(device).is_some() && self.is_stray(device)
    }

    pub(super) fn ask_after_lost_moves(&mut self) {
        let maydays = &self.replica.maydays;
        let lost = maydays.callers().filter_map(|device| Some((device, self.replica.lost_move(device)?.clone())));
        let lost: Vec<_> = lost.collect();
        let in_doubt = lost.iter().filter(|&&(device, _)| self.is_in_doubt(device));
        // The answer to each is its clearing, or the caller's card, if there is one.
        for id in self.newest_maydays(in_doubt.flat_map(|&(device, _)| maydays.open_of(device))) {
            self.send_for_confirmation(id, None);
        }
        lost.into_iter().for_each(|(device, card)| self.send_lost_move(device, &card, None));
    }

    pub(in crate::sync) fn receive_lost_move(&mut self, device: NodeId, card: Card, from: NodeId) {
        if device == self.me {
            self.changes.push_back(Change::Reminded(Box::new(card), from));
        } else if !self.is_device {
            self.send_lost_move(device, &card, Some(from));
        }
    }

    /// Any crew of the caller's team may be serving it, or a strange one.
    fn send_lost_move(&mut self, device: NodeId, card: &Card, source: Source) {
        let now = self.now;
        self.each_onward(source, |replica, peer, way, exchange| {
            let side = &exchange.interest;
            let leads_there = match way {
                Way::Up => true,
                Way::Down => peer == device || (!side.is_device() && side.wants_maydays_of(replica, device)),
                Way::Spare => false,
            };
            let goes = leads_there && exchange.outbox.remark_count() < REMARKS_MAX;
            if goes {
                exchange.outbox.post(now, Class::Roster, Remark::LostMove(device, Box::new(card.clone())));
            }
            goes
        });
    }

    /// For a move that has proved to be this device's own. The crew that brought it has not merged it.
    pub(crate) fn take_back_own_move(&mut self, card: &Card, from: NodeId) {
        self.merge_card(self.me, card, LastMove::by(self.now), Some(from));
        self.answer_source(Some(from), Key::Card(self.me), true);
    }
}
