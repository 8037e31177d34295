//! Sends a message after the radios that have left its unit with their crews. The rule is that of evacuations
//! (`Topology::followed_among`), so nothing here decides whom it follows.

use echelon_crdt::{IdSet, Memo, MemoId, Rulings};
use echelon_incident::{Departure, NodeId};

use crate::peer::{Class, Key, Source};
use crate::sync::Replicating;
use crate::sync::spread::Way;

impl Replicating<'_> {
    /// A departure is new here.
    pub(in crate::sync) fn send_memos_after(&mut self, departure: &Departure) {
        let (replica, radios) = (&*self.replica, self.replica.with_heirs(departure.radios.clone()));
        let follows = |memo: &&Memo| replica.departures_followed_by(memo).iter().any(|&(it, _)| it == departure);
        let memos = replica.memos.open.values().map(|filed| &filed.memo);
        for id in Vec::from_iter(memos.filter(follows).map(|memo| memo.id)) {
            self.each_onward(None, |replica, _, way, exchange| {
                let lacking = radios.minus(&replica.memos.open[&id].memo.received);
                let goes = way == Way::Down && exchange.interest.served().any(|served| served.meets(&lacking));
                if goes {
                    exchange.outbox.mark(Class::Roster, Key::Memo(id));
                }
                goes
            });
        }
    }

    /// A message is new here. Its sender may have been cut off, or have lost its disk.
    pub(super) fn spare_earlier_departures(&mut self, id: MemoId) {
        let memo = &self.replica.memos.open[&id].memo;
        let followed = self.replica.departures_followed_by(memo).into_iter().map(|(departure, _)| departure);
        let earlier = followed.filter(|it| !self.is_device && self.replica.held_departure_before(it, memo.at));
        let rulings = Rulings { spared: earlier.map(Departure::id).collect(), ..Rulings::default() };
        self.merge_memo_receipts(id, &IdSet::default(), &rulings, None);
        self.follow_unheard(id);
    }

    /// This node may drop the cards of those radios before a post has added them to the departure.
    pub(in crate::sync) fn follow_unheard(&mut self, id: MemoId) {
        let memo = &self.replica.memos.open[&id].memo;
        let carried_off = self.replica.unheard_followed_by(memo);
        if !carried_off.is_empty() && self.route.interest.holds_receipts_of(self.replica, memo) && !self.is_device {
            self.merge_memo_receipts(id, &IdSet::default(), &Rulings { carried_off, ..Rulings::default() }, None);
        }
    }

    /// A side that got a message before it was spared keeps no receipts but its own, so it would go on offering the message.
    pub(super) fn tell_of_sparing(&mut self, memo: &Memo, source: Source) {
        let peer = source.and_then(|id| self.peers.get(&id)).filter(|peer| peer.is_attached());
        let side = peer.and_then(|peer| peer.exchange.as_ref()).map(|exchange| &exchange.interest);
        if !memo.rulings.spared.is_empty() && side.is_some_and(|side| !side.wants_memo(self.replica, memo)) {
            self.answer_source(source, Key::Memo(memo.id), true);
        }
    }

    /// At every tick. A sender holds no roster of another division. So it asks for the names that it lacks, and a post ends the wait
    /// for a radio that has left the incident, once any radio that has replaced it has the message.
    pub(super) fn review_followed(&mut self) {
        let memos = self.replica.memos.open.values().map(|filed| &filed.memo);
        let awaited = memos.map(|memo| (memo.id, self.replica.radios_followed_by(memo).minus(&memo.received)));
        for (id, awaited) in Vec::from_iter(awaited.filter(|(_, awaited)| !awaited.is_empty())) {
            if self.incident.tree.is_post(self.me) {
                let amendments = &self.replica.amendments;
                let gone = awaited.intersection(amendments.retired()).minus(&self.replica.leaving());
                let has_awaited_heir =
                    |&radio: &u32| amendments.successors_of(&IdSet::of(radio)).minus(&gone).meets(&awaited);
                let excused = gone.iter().filter(|radio| !has_awaited_heir(radio)).collect();
                self.merge_memo_receipts(id, &excused, &Rulings::default(), None);
            } else {
                let upstream = self.peers.live_upstreams().next().map(|(id, _)| id);
                awaited.iter().for_each(|radio| self.ask_name(NodeId(radio), upstream));
            }
        }
    }
}
