//! Sends a message after the radios that have left its unit with their crews. The rule is that of evacuations
//! (`Topology::followed_among`), so nothing here decides whom it follows.

use echelon_crdt::{IdSet, Message, MessageId, Rulings};
use echelon_incident::{Departure, NodeId};

use crate::peer::{Class, Key, Source};
use crate::sync::Replicating;
use crate::sync::spread::Way;

impl Replicating<'_> {
    /// A departure is new here.
    pub(in crate::sync) fn send_messages_after(&mut self, departure: &Departure) {
        let old = self.replica.messages.open.iter().filter(|(_, filed)| filed.spared_crews.contains(departure.crew.0));
        for (id, rulings) in Vec::from_iter(old.map(|(&id, filed)| (id, filed.spared_conversions(self.replica.tree()))))
        {
            self.merge_message_receipts(id, &IdSet::default(), &rulings, None);
        }
        let (replica, radios) = (&*self.replica, self.replica.with_heirs(departure.radios.clone()));
        let follows =
            |message: &&Message| replica.departures_followed_by(message).iter().any(|&(it, _)| it == departure);
        let messages = replica.messages.open.values().map(|filed| &filed.message);
        for id in Vec::from_iter(messages.filter(follows).map(|message| message.id)) {
            self.each_onward(None, |replica, _, way, exchange| {
                let lacking = radios.minus(&replica.messages.open[&id].message.received);
                let goes = way == Way::Down && exchange.interest.served().any(|served| served.meets(&lacking));
                if goes {
                    exchange.outbox.mark(Class::Roster, Key::Message(id));
                }
                goes
            });
        }
    }

    /// A message is new here. Its sender may have been cut off, or have lost its disk.
    pub(super) fn spare_earlier_departures(&mut self, id: MessageId) {
        let message = &self.replica.messages.open[&id].message;
        let followed = self.replica.departures_followed_by(message).into_iter().map(|(departure, _)| departure);
        let earlier = followed.filter(|it| !self.is_device && self.replica.held_departure_before(it, message.at));
        let rulings = Rulings { spared: earlier.map(Departure::id).collect(), ..Rulings::default() };
        self.merge_message_receipts(id, &IdSet::default(), &rulings, None);
        self.follow_unheard(id);
    }

    /// This node may drop the cards of those radios before a post has added them to the departure.
    pub(in crate::sync) fn follow_unheard(&mut self, id: MessageId) {
        let message = &self.replica.messages.open[&id].message;
        let carried_off = self.replica.unheard_followed_by(message);
        if !carried_off.is_empty() && self.route.interest.holds_receipts_of(self.replica, message) && !self.is_device {
            self.merge_message_receipts(id, &IdSet::default(), &Rulings { carried_off, ..Rulings::default() }, None);
        }
    }

    /// A side that got a message before it was spared keeps no receipts but its own, so it would go on offering the message.
    pub(super) fn tell_of_sparing(&mut self, message: &Message, source: Source) {
        let peer = source.and_then(|id| self.peers.get(&id)).filter(|peer| peer.is_attached());
        let side = peer.and_then(|peer| peer.exchange.as_ref()).map(|exchange| &exchange.interest);
        if !message.rulings.spared.is_empty() && side.is_some_and(|side| !side.wants_message(self.replica, message)) {
            self.answer_source(source, Key::Message(message.id), true);
        }
    }

    /// At every tick. A sender holds no roster of another division. So it asks for the names that it lacks, and a post ends the wait
    /// for a radio that has left the incident, once any radio that has replaced it has the message.
    pub(super) fn review_followed(&mut self) {
        let messages = self.replica.messages.open.values().map(|filed| &filed.message);
        let awaited =
            messages.map(|message| (message.id, self.replica.radios_followed_by(message).minus(&message.received)));
        for (id, awaited) in Vec::from_iter(awaited.filter(|(_, awaited)| !awaited.is_empty())) {
            if self.incident.tree.is_post(self.me) {
                let amendments = &self.replica.amendments;
                let gone = awaited.intersection(amendments.retired()).minus(&self.replica.leaving());
                let has_awaited_heir =
                    |&radio: &u32| amendments.successors_of(&IdSet::of(radio)).minus(&gone).meets(&awaited);
                let excused = gone.iter().filter(|radio| !has_awaited_heir(radio)).collect();
                self.merge_message_receipts(id, &excused, &Rulings::default(), None);
            } else {
                let upstream = self.peers.live_upstreams().next().map(|(id, _)| id);
                awaited.iter().for_each(|radio| self.ask_name(NodeId(radio), upstream));
            }
        }
    }
}
