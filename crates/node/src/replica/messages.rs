//! The messages that are still being passed on, and who needs each. All others are on disk alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_crdt::{IdSet, Incarnation, Message, MessageId, Rulings, Time, fingerprint};
use echelon_incident::{Addressed, Cause, Departure, NodeId, Topology};

use super::{Interest, Replica};

/// A sender is refused past this. Others take twice as many of it, as a lost disk may have sent some.
pub const OPEN_MESSAGES_MAX: usize = 256;

/// A point in this node's log of messages.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LogPoint {
    pub count: u32,
    /// Covers all that came before, so that no other disk's log has it.
    pub chain: u64,
}

/// A message as one node keeps it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Filed {
    pub message: Message,
    /// The log just after it. It has a count of 0 until it is in the log.
    pub point: LogPoint,
    /// The start that dated it.
    pub start: Incarnation,
    /// When this node got it.
    pub since: Time,
    /// Whether clients read it here. Otherwise this node only passes it on.
    pub is_shown: bool,
    /// Whether a post has said that it need be passed on no more.
    pub is_closed: bool,
    /// The crews that it spared under a release that had no departures.
    pub spared_crews: IdSet,
}

impl Filed {
    /// The departures that were converted for its spared crews. A crew that saves a move after its upgrade may sign one more.
    pub fn spared_conversions(&self, tree: &Topology) -> Rulings {
        let crews = self.spared_crews.minus(&self.message.rulings.carried_off);
        let all = crews.iter().flat_map(|crew| tree.departures_of(NodeId(crew)));
        Rulings {
            spared: all.filter(|it| it.cause == Cause::Converted).map(|it| it.id()).collect(),
            ..Rulings::default()
        }
    }
}

#[derive(Default)]
pub struct Messages {
    pub open: BTreeMap<MessageId, Filed>,
    /// Those that are no longer open, until that is saved.
    pub leaving: BTreeMap<MessageId, Filed>,
    /// By their counts in the log, those that may not be on disk yet.
    pub unsaved: BTreeMap<u32, MessageId>,
    pub end: LogPoint,
    /// How many this start has sent.
    pub sent: u32,
}

impl Messages {
    pub fn get(&self, id: MessageId) -> Option<&Filed> {
        self.open.get(&id).or_else(|| self.leaving.get(&id))
    }

    pub fn open_of(&self, from: NodeId) -> impl DoubleEndedIterator<Item = &Filed> {
        self.open.range(MessageId::all_of(from)).map(|(_, filed)| filed)
    }

    /// Puts an open one at the end of the log, unless it is in it. Returns its count if so.
    /// One that is not shown stays out, as a reader's cursor would pass it.
    pub fn log(&mut self, id: MessageId) -> Option<u32> {
        let filed = self.open.get_mut(&id).filter(|filed| filed.is_shown && filed.point.count == 0)?;
        self.end = LogPoint { count: self.end.count.saturating_add(1), chain: fingerprint(&(self.end.chain, id)) };
        filed.point = self.end;
        self.unsaved.insert(self.end.count, id);
        Some(self.end.count)
    }
}

impl Interest {
    /// The sender and the units above it do, wherever it has gone, and so do the unit that it is for and those above that.
    pub fn holds_receipts_of(&self, replica: &Replica, message: &Message) -> bool {
        let (tree, from) = (replica.tree(), message.id.from);
        self.has_over(tree, message.to)
            || if tree.is_device(from) { self.serves(from) } else { self.has_over(tree, from) }
    }

    /// A crew may serve any device of its strike team.
    pub fn wants_message(&self, replica: &Replica, message: &Message) -> bool {
        let tree = replica.tree();
        let is_near = |unit| self.touches(tree, if self.is_device() { unit } else { tree.team_of(unit) });
        self.holds_receipts_of(replica, message)
            || self.is_witness_for(tree, replica.unit_of(message.id.from))
            || replica.ground_of_message(message).into_iter().any(is_near)
            || self.serves_any(&replica.radios_followed_by(message))
    }

    fn serves_any(&self, radios: &IdSet) -> bool {
        self.served().any(|served| served.meets(radios))
    }

    /// Any other side keeps only its own devices' and crews' receipts.
    pub fn share_of_message(&self, replica: &Replica, message: &Message, nodes: &IdSet) -> IdSet {
        let units = self.tops().iter().filter(|_| !self.is_device()).map(|&top| replica.tree().units_in(top));
        match self.holds_receipts_of(replica, message) {
            true => nodes.clone(),
            false => IdSet::union(self.served().cloned().chain(units)).intersection(nodes),
        }
    }

    pub fn rulings_of(&self, replica: &Replica, message: &Message) -> Rulings {
        if self.holds_receipts_of(replica, message) { message.rulings.clone() } else { Rulings::default() }
    }
}

impl Replica {
    /// The departures from a message's unit that it does not spare, each with its radios.
    pub fn departures_followed_by(&self, message: &Message) -> Vec<(&Departure, IdSet)> {
        self.followed_by_among(message, self.tree().departures())
    }

    /// The radios that those leave out.
    pub fn unheard_followed_by(&self, message: &Message) -> IdSet {
        IdSet::union(self.followed_by_among(message, self.unheard.additions()).into_iter().map(|(_, radios)| radios))
    }

    fn followed_by_among<'a>(&self, message: &Message, all: &'a [Arc<Departure>]) -> Vec<(&'a Departure, IdSet)> {
        let (tree, to) = (self.tree(), Addressed { issuer: message.to, named: &IdSet::of(message.to.0) });
        let is_spared = |it: &Departure| message.rulings.spared.contains(&it.id()) || tree.is_over(it);
        let may_follow = message.is_for_devices(tree) && !tree.is_crew(message.to);
        if may_follow { tree.followed_among(all, to, is_spared).collect() } else { Vec::new() }
    }

    /// The radios that a message is for wherever they are.
    pub fn radios_followed_by(&self, message: &Message) -> IdSet {
        let taken = self.departures_followed_by(message).into_iter().map(|(_, radios)| radios);
        self.with_heirs(IdSet::union(taken.chain([message.rulings.carried_off.intersection(&self.tree().devices())])))
    }

    pub fn with_heirs(&self, radios: IdSet) -> IdSet {
        IdSet::union([self.amendments.successors_of(&radios), radios])
    }

    /// Whether a crew that has answered a message is out of its unit, though no departure here says so. A crew's next move takes it
    /// out too, and can overtake that departure.
    pub fn lacks_a_departure_for(&self, message: &Message) -> bool {
        let tree = self.tree();
        let answered = message.received.intersection(&tree.moved_crews()).minus(&message.rulings.carried_off);
        let has_departed = |crew| tree.departures_of(crew).iter().any(|it| it.left.contains(message.to.0));
        answered
            .minus(tree.retired())
            .iter()
            .map(NodeId)
            .any(|crew| !tree.may_contain(message.to, crew) && !has_departed(crew))
    }

    /// How many of the relays that answer for a message's unit may have been a thief's. A stolen post can have made one for any unit.
    pub fn thefts_for(&self, message: &Message) -> u32 {
        self.count_thefts(message, true)
    }

    /// Whether its unit's receipt may be a stolen relay's. No relay gives another for a message that is closed.
    pub fn may_be_with_thief(&self, message: &Message) -> bool {
        let has_void_relay = self.tree().void_relays_of(self.tree().host_of(message.to)).next().is_some();
        message.rulings.thefts < self.count_thefts(message, has_void_relay)
            && self.messages.open.contains_key(&message.id)
    }

    fn count_thefts(&self, message: &Message, counts_posts: bool) -> u32 {
        let (tree, host) = (self.tree(), self.tree().host_of(message.to));
        let changes = [host].into_iter().chain(tree.other_post(host)).flat_map(|unit| tree.changes_of(unit));
        let revoked_posts = if counts_posts && !tree.is_post(host) { tree.short_revocations().count() } else { 0 };
        (changes.filter(|change| change.tells_of_theft()).count() + revoked_posts) as u32
    }

    /// A hosted unit goes by the name of its host, for which either post may answer.
    pub fn addressees_of(&self, message: &Message) -> IdSet {
        IdSet::from_iter([message.to.0, self.tree().host_of(message.to).0])
    }

    pub fn is_received(&self, message: &Message) -> bool {
        message.received.meets(&self.addressees_of(message)) && !self.may_be_with_thief(message)
    }

    /// The devices that a message is for, and that have no receipt.
    pub fn yet_to_receive(&self, message: &Message) -> Option<IdSet> {
        let sender = IdSet::of(self.amendments.current_radio(message.id.from).0);
        let all = || {
            let followed = IdSet::union([self.radios_followed_by(message), self.unheard_followed_by(message)]);
            let followed = [self.on_roster(&followed), self.leaving().intersection(&followed)];
            IdSet::union([self.on_the_ground_in(message.to), self.leaving_in(message.to)].into_iter().chain(followed))
        };
        message.is_for_devices(self.tree()).then(|| all().minus(&message.received).minus(&sender))
    }

    /// Under which id this node gives a message its receipt, if it is for this node.
    pub fn receives_as(&self, message: &Message) -> Option<NodeId> {
        let (tree, me) = (self.tree(), self.tree().place(self.me));
        let is_mate = self.is_of_device() && me != message.id.from && message.is_for_devices(tree);
        ([message.to, tree.host_of(message.to)].contains(&me)
            || is_mate
            || self.is_crew_of(&self.ground_of_message(message)))
        .then_some(me)
    }
}
