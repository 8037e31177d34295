//! A node's radios on shared nets, and which neighbours each one reaches.

mod courier;

use std::collections::VecDeque;

use echelon_crdt::{CommandId, LONG_AGO, SECOND, Time};
use echelon_incident::{Incident, NodeId, Role, Tier};
use echelon_link::{Question, RadioId};
use echelon_turns::{Access, Letter};

use self::courier::Courier;
use super::roll_call::RollCall;
use super::unplaced::Knocking;
use super::{Exchange, Key, Peers, Sessions};
use crate::replica::Replica;

use crate::wire::Item;

/// A child turns to the standby once its head has given it no letter for this long, and four periods more.
const LOST_AFTER: Time = 8 * SECOND;
const LOST_IN_CROWD_AFTER: Time = 25 * SECOND;
/// A head that is back has the net to itself for this long, and two periods more, to win back the children that hear it.
const RETURNING_FOR: Time = 8 * SECOND;
/// Each child needs several turns for that, and a standby that called meanwhile would halve them.
const RETURNING_IN_CROWD_PERIODS: Time = 8;
/// A station that has missed more turns in a row is kept silent by more than a crowd.
const MISSES_IN_CROWD_MAX: u8 = 4;

pub struct Net {
    pub role: Role,
    pub access: Access,
    /// Welcomes, resets and the like, which belong to no session and so can't be made again from its state.
    pub answers: VecDeque<Letter>,
    /// When the net's head last sent this child anything.
    pub served_at: Time,
    /// When a station's turn last took more than what is urgent, and the bytes of readings that it usually has for one.
    pub bulk_at: Time,
    pub usual_bytes: usize,
    pub roll_call: RollCall<Question>,
    /// When a broadcast may next take summaries, and when one last did.
    pub news_at: Time,
    pub news_sent_at: Time,
    /// When a head next looks for children that have dropped out.
    pub seeks_at: Time,
    /// Whether this standby has begun to call its head's children.
    pub stands_in: bool,
    /// Since when this device has had no way to a post but a repeater.
    pub cut_off_since: Option<Time>,
    pub(super) knocking: Knocking,
}

impl Net {
    /// Anyone can draw an answer, so the oldest gives way.
    const ANSWERS_MAX: usize = 32;

    pub fn new(role: Role, access: Access, served_at: Time) -> Self {
        Self {
            role,
            roll_call: RollCall::new(access.second()),
            access,
            answers: VecDeque::new(),
            served_at,
            bulk_at: LONG_AGO,
            usual_bytes: 0,
            news_at: LONG_AGO,
            news_sent_at: LONG_AGO,
            seeks_at: LONG_AGO,
            stands_in: false,
            cut_off_since: None,
            knocking: Knocking::default(),
        }
    }

    pub fn is_head_returning(&self, now: Time) -> bool {
        let periods = if self.has_busy_head() { RETURNING_IN_CROWD_PERIODS } else { 2 };
        now - self.access.head_back_at() < RETURNING_FOR + periods * self.access.period()
    }

    fn has_busy_head(&self) -> bool {
        self.access.is_crowded() && !self.access.is_head_silent()
    }

    /// Whether this child has had a letter from its head as lately as it can expect.
    pub fn is_served(&self, now: Time) -> bool {
        let least = if self.has_busy_head() { LOST_IN_CROWD_AFTER } else { 0 };
        let rested = self.access.rested(self.access.net(), self.served_at);
        now - self.served_at <= least.max(LOST_AFTER + 4 * self.access.period() + rested)
    }

    /// Whether a head and its child still hear each other, and only lack the air to confirm their link. The standby has the same
    /// channel, so giving that link up would double the load.
    pub fn is_only_crowded_for(&self, now: Time, peer: NodeId) -> bool {
        self.has_busy_head()
            && match self.role {
                Role::Child => peer == self.access.net() && self.is_served(now),
                Role::Head => self.access.misses(peer).is_some_and(|misses| misses <= MISSES_IN_CROWD_MAX),
                Role::Standby => false,
            }
    }

    /// Those that belong on the net.
    pub fn children<'a>(&self, replica: &'a Replica) -> impl Iterator<Item = NodeId> + use<'a> {
        let (tree, head) = (replica.tree(), self.access.net());
        let children = if tree.is_crew(head) { replica.members(head) } else { tree.child_set(head) };
        Vec::from_iter(children.iter()).into_iter().map(NodeId).filter(|&child| !tree.is_hosted(child))
    }

    /// So that they need not all knock.
    pub fn invite_children(&mut self, replica: &Replica) {
        self.children(replica).for_each(|child| self.access.invite(child));
    }

    pub fn answer(&mut self, to: NodeId, bytes: Vec<u8>) {
        let letter = Letter { to: Some(to), bytes };
        let says_the_same =
            |other: &Letter| other.to == letter.to && [other, &letter].iter().all(|it| Sessions::is_reset(&it.bytes));
        self.answers.retain(|other| *other != letter && !says_the_same(other));
        self.answers.drain(..(self.answers.len() + 1).saturating_sub(Self::ANSWERS_MAX));
        self.answers.push_back(letter);
    }
}

pub struct Nets {
    /// To the link layer they are all one radio, so a session outlasts a move from one to another.
    pub radio: RadioId,
    pub all: Vec<Net>,
    /// The radio that the frame in hand came on.
    pub hearing: Role,
    /// Whether what the neighbours are owed may have changed.
    pub is_stirred: bool,
}

impl Nets {
    pub fn get(&self, role: Role) -> Option<&Net> {
        self.all.iter().find(|net| net.role == role)
    }

    pub fn get_mut(&mut self, role: Role) -> Option<&mut Net> {
        self.all.iter_mut().find(|net| net.role == role)
    }

    pub fn due(&self) -> Option<Time> {
        self.all.iter().map(|net| net.access.due()).min()
    }
}

impl Peers {
    /// How much of the time `since` then a link on a net has been quiet only because its station rests.
    pub fn rested(&self, id: NodeId, since: Time) -> Time {
        self.nets.iter().flat_map(|nets| &nets.all).map(|net| net.access.rested(id, since)).max().unwrap_or(0)
    }

    pub fn net_mut(&mut self, role: Role) -> Option<&mut Net> {
        self.nets.as_mut()?.get_mut(role)
    }

    /// Whether this child has no way up, but hears a net whose caller should soon serve it.
    pub fn is_joining_net(&self, now: Time) -> bool {
        let net = self.nets.as_ref().and_then(|nets| nets.get(Role::Child));
        net.is_some_and(|net| now < net.access.leaves_at()) && self.live_upstreams().next().is_none()
    }
}

/// What a session on a net has sent lately.
#[derive(Default)]
pub struct OnNet {
    /// The radio that its last frame came on.
    pub heard_on: Option<Role>,
    /// When its first frame came.
    pub opened_at: Option<Time>,
    /// While the station is behind with orders, the evacuation that goes ahead of the rest.
    pub head_of_backlog: Option<CommandId>,
    pub letter_at: Time,
    /// When a caller may next tell this station who is present.
    pub presence_at: Time,
    /// As of its last letter: whether the net had no air to spare, and whether cards kept coming, so that one was always on its way.
    pub is_crowded: bool,
    pub is_changing: bool,
    /// Likewise, whether the receipts of a command were likely to be on their way.
    is_confirming: bool,
    /// When the last few letters with cards came, the latest first.
    pub cards_at: [Option<Time>; 3],
    /// When a command last came.
    ordered_at: Option<Time>,
    /// The commands and maydays that the peer has just acknowledged, each with when, and the units that its side then stood for.
    given: VecDeque<(Time, Key)>,
    given_for: Vec<NodeId>,
    pub courier: Courier,
}

impl Exchange {
    /// Whether the session crosses a net on which a routine comparison would cost much, and find only what is on its way.
    pub fn is_on_busy_net(&self) -> bool {
        self.is_on_changing_net() || self.on_net.as_ref().is_some_and(|on_net| on_net.is_confirming)
    }

    /// The same, whatever commands have come.
    pub fn is_on_changing_net(&self) -> bool {
        self.on_net.as_ref().is_some_and(|on_net| on_net.is_crowded || on_net.is_changing)
    }

    /// For each key that the peer acknowledges.
    pub fn note_given(&mut self, now: Time, key: Key) {
        let Some(on_net) = &mut self.on_net else { return };
        on_net.given.retain(|&(at, _)| now - at < OnNet::CROSSES_FOR && on_net.given_for == self.interest.tops());
        if matches!(key, Key::Command(..) | Key::Mayday(_)) {
            on_net.given.push_back((now, key));
            on_net.given_for = self.interest.tops().to_vec();
        } else {
            on_net.given.shrink_to_fit();
        }
    }

    /// For a record that a comparison shows a device to have, while that device is catching up.
    pub fn note_held(&mut self, now: Time, key: Key) {
        if self.awaits_word() {
            key.event().into_iter().for_each(|id| _ = self.outbox.withdraw_mayday(id));
            self.outbox.forget(key);
            self.note_given(now, key);
        }
    }

    /// On a net a question waits so long for its turn that what it asks for may have come meanwhile.
    pub fn was_just_given(&self, now: Time, key: Key) -> bool {
        let on_net = self.on_net.iter().filter(|on_net| on_net.given_for == self.interest.tops());
        on_net.flat_map(|on_net| &on_net.given).any(|&(at, given)| given == key && now - at < OnNet::CROSSES_FOR)
    }

    /// A command that the peer asks for is then queued behind others, as such a net may never be without those.
    pub fn is_on_crowded_net(&self) -> bool {
        self.on_net.as_ref().is_some_and(|on_net| on_net.is_crowded)
    }
}

impl OnNet {
    const CHANGING_FOR: Time = 12 * SECOND;
    const CONFIRMING_PERIODS: Time = 10;
    const CROSSES_FOR: Time = 25 * SECOND;

    pub fn note_item(&mut self, now: Time, item: &Item) {
        self.courier.note_item(now, item);
        if matches!(item, Item::Command { .. }) {
            self.ordered_at = Some(now);
        }
        if matches!(item, Item::Card { .. }) && self.cards_at[0] != Some(now) {
            self.cards_at.rotate_right(1);
            self.cards_at[0] = Some(now);
        }
    }

    pub fn note_letter(&mut self, now: Time, role: Role, is_crowded: bool, period: Time) {
        self.is_confirming = self.ordered_at > Some(now - Self::CONFIRMING_PERIODS * period);
        (self.heard_on, self.is_crowded) = (Some(role), is_crowded);
        self.opened_at.get_or_insert(now);
        self.is_changing =
            self.cards_at[0] > Some(now - Self::CHANGING_FOR) && self.cards_at[2] > Some(now - 3 * Self::CHANGING_FOR);
    }
}

/// Whether two nodes have no link of their own, so that only a net can join them.
pub fn share_net(incident: &Incident, one: NodeId, other: NodeId) -> bool {
    let tree = &incident.tree;
    let (upper, lower) = (tree.tier(one).min(tree.tier(other)), tree.tier(one).max(tree.tier(other)));
    if tree.is_repeater(one) || tree.is_repeater(other) {
        return lower == Tier::Device && incident.settings.allows_radio(lower, Role::Child);
    }
    // A single resource or a crew directly under a division has private links.
    incident.settings.net.as_ref().is_some_and(|net| net.carries(lower))
        && lower as usize - upper as usize <= 1
        && !(tree.is_hosted(one) || tree.is_hosted(other))
}
