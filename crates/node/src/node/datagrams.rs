//! Hands a datagram to the link layer, and each item in it to the part that it is for.

use echelon_incident::{NodeId, Radio, Tier};
use echelon_link::{Address, Incoming, Mismatch, RadioId, Refusal};

use super::Node;
use crate::change::Change;
use crate::coding::Malformed;
use crate::frames::Items;
use crate::peer::says_held_back;
use crate::sync::Origin;
use crate::wire::{Item, Remark};
use echelon_link::Frame;

impl Node {
    /// Gives the node another radio. The driver names it in the [`Address`] of each datagram that comes on it.
    pub fn add_radio(&mut self, settings: Radio) -> RadioId {
        self.endpoint.add_radio(settings)
    }

    /// The units that should have a link open to this one, and have none. It may be that they can't dial it.
    pub fn silent_callers(&self) -> Vec<NodeId> {
        let is_up = |id: NodeId| {
            let session = self.endpoint.session(id).filter(|session| session.has_heard());
            self.peers.get(&id).zip(session).is_some_and(|(peer, session)| {
                peer.is_up(self.now, Some(session.confirmed_at()))
                    && !peer.has_missed_probe(self.now - session.heard_at())
            })
        };
        self.incident.callers_of(self.me).into_iter().filter(|&id| !is_up(id)).collect()
    }

    /// Where a neighbour's last genuine datagram came from, unless that was on a net.
    pub fn last_heard_at(&self, peer: NodeId) -> Option<Address> {
        self.endpoint.address_of(peer).filter(|address| address.station().is_none())
    }

    pub(super) fn receive_datagram(&mut self, from: Address, bytes: &[u8]) {
        let incoming = self.endpoint.receive(self.now, from, bytes);
        self.take_incoming(incoming);
    }

    pub(super) fn take_incoming(&mut self, incoming: Incoming) {
        match incoming {
            Incoming::Frame { peer, opened, is_first, frame } => {
                if opened {
                    self.open_exchange(peer);
                }
                // Only now is the link shown as up.
                self.changes.extend(is_first.then_some(Change::Link));
                if self.replica.reach().meets(&self.incident.tree.posts()) {
                    self.saver.catalogue_was_accepted(self.now, &self.incident.settings.catalogue);
                }
                self.receive_frame(peer, frame);
            }
            Incoming::Opened(peer) => self.open_exchange(peer),
            Incoming::Answer(welcome) if self.framer().dismisses(welcome.peer) => self.counters.handshakes_refused += 1,
            Incoming::Answer(welcome) if self.asks_for_berth(welcome.peer) => {
                self.framer().transmit(welcome);
                self.replicator().add_berth();
            }
            Incoming::Answer(welcome) => self.framer().transmit(welcome),
            Incoming::Dismissed(reason) if self.framer().protests(&reason) => {}
            Incoming::Dismissed(reason) => self.replicator().receive_dismissal(&reason),
            Incoming::Protest(enrolment) => self.replicator().receive_protest(&enrolment),
            Incoming::Summoned(news) => self.replicator().receive_summons(&news),
            Incoming::Reset(peer) => self.framer().seek_new_session(peer),
            Incoming::WornOut(peer) => {
                self.counters.keys_worn_out += 1;
                self.framer().seek_new_session(peer);
            }
            Incoming::Beckoned(crew) => self.router().follow_beckon(crew),
            Incoming::Hailed(reach, invitation) if self.router().leads_beyond(&reach) => {
                // The next hail may be long in coming.
                [invitation.clone(), invitation].into_iter().for_each(|copy| self.framer().transmit(copy));
            }
            Incoming::Invited(unit) => {
                self.router().follow_invitation(unit).into_iter().for_each(|hello| self.framer().transmit(hello));
            }
            Incoming::Tipped(tip) => self.router().follow_tip(tip),
            Incoming::Hailed(..) | Incoming::Ignored => {}
            Incoming::Refused(refusal, hint) => {
                *match refusal {
                    Refusal::Malformed => &mut self.counters.packets_malformed,
                    Refusal::Unreadable => &mut self.counters.packets_unreadable,
                    Refusal::Replayed => &mut self.counters.packets_replayed,
                    Refusal::Stranger => &mut self.counters.handshakes_refused,
                } += 1;
                hint.into_iter().for_each(|hint| self.framer().transmit(hint));
            }
        }
    }

    /// For a peer whose hello has come. A crew of which no news has come may be a single resource's.
    fn asks_for_berth(&self, peer: NodeId) -> bool {
        let tree = &self.incident.tree;
        let is_single = |crew| tree.is_crew(crew) && (tree.is_hosted(crew) || !tree.is_placed(crew));
        tree.is_device(peer)
            && tree.tier(self.me) < Tier::Crew
            && !tree.is_repeater(self.me)
            && self.endpoint.hellos_of(peer).filter_map(|greeting| greeting.crew).any(is_single)
    }

    fn open_exchange(&mut self, id: NodeId) {
        let Some(theirs) = self.endpoint.session(id).map(|session| session.greeting()) else { return };
        if let Ok(last) = self.router().open_exchange(id, theirs) {
            self.replicator().begin_session(id, last.as_deref());
            self.router().review_liveness(id);
            self.note_address(id);
        }
    }

    fn note_address(&mut self, id: NodeId) {
        let me = self.me;
        self.replicator().tell_address_again(id);
        if let Some(address) = self.framer().address_for(me, id) {
            self.replicator().save_heard_at(id, address);
        }
    }

    pub(super) fn receive_frame(&mut self, id: NodeId, Frame { number, built_at, sharp, payload }: Frame) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.wake();
        let holds_back = says_held_back(&payload, &self.replica, id);
        self.changes.extend(self.peers.note_held_back(id, number, holds_back).then_some(Change::Presence));
        self.framer().settle_frames(id);
        self.router().review_liveness(id);
        self.receive_items(Items::new(
            Origin { peer: id, built_at, built_by: self.now, sharp, frame: Some(number) },
            number,
            &payload,
        ));
    }

    fn receive_items(&mut self, mut items: Items) {
        while let Some(item) = self.framer().next_item(&mut items) {
            for item in item.card_within(&self.incident, items.origin.peer).into_iter().chain([item]) {
                let is_malformed = self.receive_item(items.origin, items.frame, item).is_err();
                self.counters.items_malformed += u64::from(is_malformed);
                self.pass_on_changes();
            }
        }
    }

    fn receive_item(&mut self, origin: Origin, frame: u64, item: Item) -> Result<(), Malformed> {
        match item {
            Item::Advert { version, advert } => self.router().receive_advert(origin.peer, version, advert),
            Item::Crew { version, crew } => self.router().receive_crew(origin.peer, version, Some(crew)),
            Item::Presence(report) => self.presence().receive_presence(origin.peer, origin.built_at, report),
            Item::Readings(bytes) => {
                if let Some(mut readings) = self.framer().decode_readings(origin, frame, &bytes)? {
                    readings
                        .namings
                        .iter()
                        .for_each(|&(id, is_unnamed)| self.saver.note_naming(self.now, id, is_unnamed));
                    self.replicator().learn_peaks(&mut readings);
                    self.replicator().merge_readings(readings, origin.peer);
                }
            }
            Item::Remark { serial, remark: piece @ Remark::Piece { .. } } if origin.frame.is_some() => {
                if let Some((origin, bytes)) = self.framer().add_piece(origin, serial, piece) {
                    self.receive_items(Items::new(origin, frame, &bytes));
                }
            }
            Item::Remark { remark: Remark::HeardAt { to, radio, address }, .. }
                if to == self.me && self.incident.tree.is_repeater(to) =>
            {
                self.framer().summon_to_repeater(radio, &address);
            }
            Item::Card { device, ref card, .. } => {
                self.writer().weigh_own_card(device, card);
                return self.replicator().receive_item(origin, item);
            }
            item => return self.replicator().receive_item(origin, item),
        }
        Ok(())
    }

    /// A node that this one can't talk to, if the last datagram showed one. It is unauthenticated, and only for logs.
    pub fn take_mismatch(&mut self) -> Option<Mismatch> {
        self.endpoint.take_mismatch()
    }
}
