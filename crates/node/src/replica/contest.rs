//! The contest for a call sign's crew. It outlives a radio: a replacement takes it up where the last one left it.

use std::cmp::Ordering;

use echelon_crdt::{
    Card, CommandId, Entry, IssuedAt, Mark, OWN_MOVE, Precedence, Receipts, Register, Span, Time, Values, fingerprint,
    load_version, store_version,
};
use echelon_incident::{Heritage, NodeId};

use super::{LastMove, Replica};

/// An enrolment names the latest of them. The new radio inherits the outcomes of the others in their receipts.
const OVERRULED_MAX: usize = 32;

impl Replica {
    /// Where a reassignment puts a device, unless that was over before this radio had the call sign. A new radio starts its
    /// versions afresh.
    pub fn move_for(&self, id: CommandId, entry: &Entry, device: NodeId) -> Option<Register<NodeId>> {
        let value = entry.body.as_ref()?.action.destination()?;
        let (radio, version) = self.listing_in(id, entry, device)?;
        // A captured issuer must not make a radio sign a version that it can't outbid.
        if version >= Card::PROVED_FROM && version / OWN_MOVE > self.card(radio).crew.version / OWN_MOVE + 1 {
            return None;
        }
        let version = self.cards().get(&radio).map_or(version, |card| card.carry_over_raises(version));
        if radio == device {
            return Some(Register { version, value });
        }
        let is_named = |heritage: &Heritage| heritage.overruled.contains(&id.mark());
        let is_over =
            self.amendments.heritage(device).is_some_and(is_named) || version <= self.over_up_to(radio, device);
        // The versions of a thief's radio say nothing of this one's own moves, so only their ages can put those in order.
        let own_moves =
            if self.amendments.speaks_for(device, radio) { 0 } else { self.card(device).crew.version / OWN_MOVE };
        (!is_over).then_some(Register { version: own_moves * OWN_MOVE + version % OWN_MOVE, value })
    }

    /// Whether a reassignment may be for an earlier radio of this device's call sign.
    pub fn is_inherited(&self, entry: &Entry, device: NodeId) -> bool {
        let names = |radio| entry.body.as_ref().and_then(|body| body.action.version_for(entry.header.target, radio));
        let mut radios = self.amendments.with_predecessors(device);
        names(device).is_none()
            && radios.any(|radio| radio != device && (self.names_no_one(entry) || names(radio).is_some()))
    }

    /// The version up to which the reassignments of an earlier radio have lost to a move of its own, or of a radio after it.
    /// News of such a move may come after the enrolment.
    fn over_up_to(&self, radio: NodeId, heir: NodeId) -> u64 {
        let Some(newcomer) = self.amendments.newcomer(heir) else { return 0 };
        let Some(place) = newcomer.replaces.iter().position(|&other| other == radio) else { return 0 };
        let signed = newcomer.moves.get(place).map_or(0, |&stored| load_version(stored.into()));
        signed.max(self.beaten_by_own_moves(&newcomer.replaces[place..]))
    }

    /// The same from the cards alone, for the first of these radios.
    fn beaten_by_own_moves(&self, radios: &[NodeId]) -> u64 {
        let last_own_move = |&radio: &NodeId| self.card(radio).crew.version / OWN_MOVE * OWN_MOVE;
        let [first, later @ ..] = radios else { return 0 };
        if later.iter().any(|radio| last_own_move(radio) > 0) { u64::MAX } else { last_own_move(first) }
    }

    /// A device's card. That of a radio that has yet to move names the move that its enrolment does.
    pub fn card_in_contest(&self, device: NodeId) -> Card {
        let mut card = self.card(device);
        if card.crew.version == 0 {
            card.past.order = self.amendments.heritage(device).and_then(|heritage| heritage.decided_by);
        }
        card
    }

    /// Where an earlier radio had gone, by its holder's move or by an order that has ended, if `ic` had not heard of that when it enrolled the next, and nothing has moved
    /// the call sign since but an order which that move has overruled.
    pub fn unheard_crew_of_predecessor(&self, device: NodeId) -> Option<NodeId> {
        let mut heir = device;
        for &last in self.amendments.newcomer(device)?.replaces.iter().rev() {
            let (card, left) = (self.card_in_contest(heir), self.card(last));
            let is_over = |id| heir == device && self.move_for(id, &self.commands[&id], heir).is_none();
            let has_moved = card.crew.version > 0 && !card.cause_in(&self.commands).is_some_and(is_over);
            if has_moved || card.past.order == Some(enrolment_mark(heir)) {
                return None;
            }
            let heard = *self.amendments.newcomer(heir)?.moves.last()?;
            let is_unheard = match (left.crew.version / OWN_MOVE).cmp(&(load_version(heard.into()) / OWN_MOVE)) {
                Ordering::Equal => left.past.order.is_some_and(|mark| self.is_lost_to_heir(mark, heir, device)),
                own_moves => own_moves.is_gt(),
            };
            if heard < u32::MAX && is_unheard {
                return Some(left.crew.value).filter(|&crew| crew != self.crew_of(device));
            }
            heir = last;
        }
        None
    }

    /// Whether `ic` enrolled `heir` in ignorance of this reassignment, and it does not stand for the present radio to obey.
    fn is_lost_to_heir(&self, mark: Mark, heir: NodeId, device: NodeId) -> bool {
        let is_named = |heritage: &Heritage| heritage.decided_by == Some(mark) || heritage.overruled.contains(&mark);
        let is_due = |id: CommandId| id.mark() == mark && self.binds(id, &self.commands[&id], device);
        !self.amendments.heritage(heir).is_some_and(is_named) && !self.standing().any(is_due)
    }

    /// What an earlier radio last said that it can do, if `ic` passed on something else and no one has made a later choice.
    pub fn unheard_capabilities_of_predecessor(&self, device: NodeId) -> Option<Values> {
        let mut heir = device;
        for &last in self.amendments.newcomer(device)?.replaces.iter().rev() {
            let is_named = |heritage: &Heritage| heritage.overruled.contains(&capabilities_mark(heir));
            if self.card(heir).capabilities.version > 0 || self.amendments.heritage(heir).is_some_and(is_named) {
                return None;
            }
            let Register { version, value } = self.card(last).capabilities;
            if version > 0 {
                return Some(value).filter(|value| *value != self.capabilities(device));
            }
            heir = last;
        }
        None
    }

    pub fn span_of(&self, id: CommandId, now: Time) -> Span {
        let by_its_age = self.commands[&id].issued.known().map_or(now, |at| at + IssuedAt::ERROR_MAX);
        Span { earliest: id.earliest(&self.commands, now), latest: self.issued_by(id, now).min(by_its_age) }
    }

    /// When a device's crew was decided. `card` is the one in the contest.
    pub fn decided(&self, device: NodeId, card: &Card, now: Time) -> Span {
        let moved = Span { earliest: None, latest: self.last_move(device).by };
        card.cause_in(&self.commands).map_or(moved, |id| moved.within(self.span_of(id, now)))
    }

    /// An enrolment is new here. The move that it names is no younger than it is.
    pub fn date_heritage(&mut self, device: NodeId, now: Time) {
        let Some(mark) = self.amendments.heritage(device).and_then(|heritage| heritage.decided_by) else { return };
        let last = self.amendments.newcomer(device).and_then(|newcomer| newcomer.replaces.last().copied());
        // The mark of a radio's own move is that of its start, which may have made a later one.
        let is_same = |&last: &NodeId| self.card_in_contest(last).past.order == Some(mark);
        let by = last.filter(is_same).map_or(now, |last| self.decided(last, &self.card_in_contest(last), now).latest);
        if self.card(device).crew.version == 0 {
            self.note_move(device, LastMove::by(by));
        }
    }

    /// For a replacement whose capabilities are given. They are a later choice than any earlier radio's.
    pub fn overrule_capabilities(heritage: &mut Heritage, heir: NodeId) {
        heritage.overruled.push(capabilities_mark(heir));
    }

    /// What `heir` takes over from these radios, with its `moves`. If its crew is named, that is a later choice than all that
    /// this node holds.
    pub fn bequeath(&self, radios: &[NodeId], heir: NodeId, is_crew_named: bool, now: Time) -> (Vec<u32>, Heritage) {
        let Some(&last) = radios.last() else { return Default::default() };
        let card = self.card_in_contest(last);
        let mut moves: Vec<u64> = (0..radios.len())
            .map(|place| self.beaten_by_own_moves(&radios[place..]).max(self.over_up_to(radios[place], last)))
            .collect();
        // A card from before moves had marks has only its version to go by.
        if card.last_move().is_none() && card.crew.version > 0 {
            moves[radios.len() - 1] = card.crew.version;
        }
        let decided = self.decided(last, &card, now);
        let is_overruled = |id: CommandId, order: Register<NodeId>| {
            let was_passed = order.version < card.crew.version && self.has_receipt(id, Receipts::APPLIED, last);
            match card.precedence(&order, card.named(id, &order, &self.commands), self.span_of(id, now), decided) {
                _ if is_crew_named || card.is_decided_by(id, &order) => true,
                _ if self.has_receipt(id, Receipts::OVERRULED, last) => true,
                Precedence::Unknown => was_passed,
                proved => proved == Precedence::Earlier,
            }
        };
        let is_over = |&id: &CommandId| {
            let entry = &self.commands[&id];
            let has_lost = || self.move_for(id, entry, last).is_none_or(|order| is_overruled(id, order));
            self.is_old_and_done(id, radios) || (self.listing_in(id, entry, last).is_some() && has_lost())
        };
        let mut overruled: Vec<CommandId> = self.standing().filter(is_over).collect();
        overruled.sort_by_key(|id| std::cmp::Reverse((self.commands[id].issued.time(), *id)));
        let overruled = overruled.into_iter().take(OVERRULED_MAX).map(CommandId::mark).collect();
        let decided_by = if is_crew_named { Some(enrolment_mark(heir)) } else { card.last_move() };
        // Past what an enrolment can hold, the cards say the rest.
        let moves = moves.into_iter().map(|version| store_version(version).try_into().unwrap_or(u32::MAX)).collect();
        (moves, Heritage { decided_by, overruled })
    }
}

/// That of an enrolment that names a crew.
fn enrolment_mark(device: NodeId) -> Mark {
    (fingerprint(&("enrolled", device)) as u32).to_le_bytes()
}

/// Among the marks of a replacement whose capabilities were given, and not taken from the last radio.
fn capabilities_mark(device: NodeId) -> Mark {
    (fingerprint(&("equipped", device)) as u32).to_le_bytes()
}
