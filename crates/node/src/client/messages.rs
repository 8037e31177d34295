//! A message as clients see it.

use echelon_api::{Message, Partial};
use echelon_crdt::MessageId;
use echelon_incident::NodeId;

use super::{Lookup, Outcome};
use crate::coding::{hex, parse_hex};

impl Lookup<'_> {
    pub fn parse_message_id(&self, text: &str) -> Option<MessageId> {
        let (log, number) = text.rsplit_once(".m.")?;
        let (from, start) = log.rsplit_once('.')?;
        Some(MessageId {
            from: self.incident.tree.find_code(from)?,
            start: parse_hex(start)?,
            number: number.parse().ok()?,
        })
    }

    pub fn find_message(&self, name: &str) -> Outcome<Option<Message>> {
        let filed =
            self.parse_message_id(name).map(|id| self.saver.message(&self.replica.messages, &self.incident.tree, id));
        Ok(filed.transpose()?.flatten().filter(|filed| filed.is_shown).map(|filed| self.show_message(&filed.message)))
    }

    /// For a repeated write. The age and the receipt of its first reply are no longer true.
    pub fn message_again(&self, first: Message) -> Outcome<Message> {
        Ok(self.find_message(&first.id)?.unwrap_or(Message { age_ms: None, ..first }))
    }

    pub fn show_message(&self, message: &echelon_crdt::Message) -> Message {
        let (tree, MessageId { from, start, number }) = (&self.incident.tree, message.id);
        let is_above = |unit| !self.is_device && tree.contains(self.me, unit);
        let has_receipts = from == self.me || is_above(message.to) || is_above(self.replica.unit_of(from));
        // The sender may have gone to another division, which does not hear who joins or leaves that unit.
        let has_roster = tree.contains(tree.division_of(self.replica.unit_of(self.me)), message.to);
        let pending = self.replica.yet_to_receive(message).filter(|_| has_receipts);
        let pending = pending.map(|all| if has_roster { self.sorted_names(&all) } else { Vec::new() });
        let partial = self.sight_of_message(message).filter(|_| pending.is_some() && has_roster);
        Message {
            id: format!("{}.{}.m.{number}", tree.code(from), hex(start)),
            from: self.name(from),
            to: self.name(message.to),
            text: message.text.clone(),
            age_ms: self.age_ms(message.at),
            received: has_receipts.then(|| self.replica.is_received(message)),
            direct_only: self.larger_host(message.to).is_some(),
            stale: pending.is_some() && (!has_roster || partial.is_some() || self.staleness(message.to).0),
            pending,
            partial,
        }
    }

    fn sight_of_message(&self, message: &echelon_crdt::Message) -> Option<Partial> {
        let ground = self.replica.ground_of_message(message);
        let (tree, mut awaited) = (&self.incident.tree, self.yet_to_answer(&ground, &message.received));
        // After an outage its unit's receipt can overtake the moves that this node has missed. A node is told whom it has caught up
        // with only in its own team and chain.
        let own = self.replica.unit_of(self.me);
        let source =
            tree.lineage(message.to).find(|&it| tree.contains(it, own) || tree.contains(tree.team_of(own), it));
        awaited.extend(source.filter(|&it| !self.is_out_of_reach(it) && !self.progress.caught_up.contains(it.0)));
        awaited.extend(self.replica.lacks_a_departure_for(message).then_some(message.to));
        awaited.extend(self.posts_with_additions(|| !self.replica.departures_followed_by(message).is_empty()));
        // A departure can overtake the enrolment of a radio that it names.
        let followed = self.replica.radios_followed_by(message).minus(&message.received);
        let is_coming =
            !tree.may_name_void_changes() && followed.iter().any(|it| self.replica.lacks_enrolment(NodeId(it)));
        awaited.extend(is_coming.then(|| tree.top()));
        let [out_of_reach, behind] =
            [self.hiding_radios_on(&ground), awaited].map(|units| self.names_of_relays(&units));
        Partial { out_of_reach, behind, ..Partial::default() }.if_any()
    }
}
