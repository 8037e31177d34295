//! A new radio, or one that has restarted, can't know how long it has been in its crew. The units above it may, and that can
//! prove a reassignment to be the later choice.

use echelon_incident::NodeId;

use crate::change::Change;
use crate::peer::{Class, Source};
use crate::replica::{Interest, LastMove};
use crate::sync::spread::Way;
use crate::sync::{Origin, Replicating};
use crate::wire::{Age, Remark};

/// A link with this many messages waiting takes none of these. The device asks again for as long as its doubt lasts.
const REMARKS_MAX: usize = 32;

impl Replicating<'_> {
    pub(crate) fn ask_since_when(&mut self) {
        let question = Remark::SinceWhen(self.me, self.replica.card(self.me).crew.version);
        self.post_onward(None, &question, |_, way, _| way == Way::Up);
    }

    pub(in crate::sync) fn tell_since_when(&mut self, device: NodeId, version: u64, from: NodeId) {
        if self.is_device {
            return;
        }
        if self.knows_move(device, version) {
            let answer = Remark::Since(device, version, Age::at_most(self.now - self.replica.last_move(device).by));
            self.post_onward(None, &answer, |peer, _, _| peer == from);
        }
        self.post_onward(Some(from), &Remark::SinceWhen(device, version), |_, way, _| way == Way::Up);
    }

    pub(in crate::sync) fn receive_since(&mut self, device: NodeId, version: u64, age: Age, origin: Origin) {
        if !self.is_from_above(Some(origin.peer)) {
            return;
        }
        let (by, last) = (origin.built_by - age.span(), self.replica.last_move(device));
        if self.knows_move(device, version) && by < last.by && !last.is_exact {
            self.replica.note_move(device, LastMove::by(by));
            self.changes.push_back(Change::DateWaitEnded);
        }
        let answer = Remark::Since(device, version, Age::at_most(self.now - by));
        self.post_onward(Some(origin.peer), &answer, |peer, way, side| {
            way == Way::Down && (peer == device || side.serves(device))
        });
    }

    /// A radio that has yet to move was put in its crew by its enrolment.
    fn knows_move(&self, device: NodeId, version: u64) -> bool {
        let card = self.replica.card_in_contest(device);
        card.crew.version == version && (version > 0 || card.last_move().is_some())
    }

    fn post_onward(&mut self, source: Source, remark: &Remark, leads: impl Fn(NodeId, Way, &Interest) -> bool) {
        let now = self.now;
        self.each_onward(source, |_, peer, way, exchange| {
            let goes = leads(peer, way, &exchange.interest) && exchange.outbox.remark_count() < REMARKS_MAX;
            if goes {
                exchange.outbox.post(now, Class::Roster, remark.clone());
            }
            goes
        });
    }
}
