//! How many copies of one record may be on their way at once. What is known to be lost always goes again.
//!
//! Copies are free on an idle link. But on a half-duplex radio they take the air from the peer, and a long round trip has room for
//! a dozen of each.

use crate::peer::{Class, Exchange, Key};

/// A comparison, or an order that lacks its age, stands still until each of these has crossed.
pub fn is_question_or_answer(key: Key) -> bool {
    matches!(key, Key::Advert | Key::Remark(_) | Key::Dates(..))
}

impl Exchange {
    pub fn is_worth_a_copy(&self, class: Class, key: Key) -> bool {
        let most = match key {
            // The next one follows in a few seconds.
            Key::MaydayFix(_) => 1,
            Key::Confirmation(_) | Key::Holdings(..) => 2,
            _ if self.scheduler.yields_from.is_none_or(|first| class < first) => return true,
            _ if is_question_or_answer(key) => 4,
            _ => 2,
        };
        self.outbox.copies(class, key) < most
    }

    /// That answer carries the acknowledgment of its question. If it is lost the question comes again, so it needs no prompt one itself.
    pub fn owes_only_mates(&self) -> bool {
        self.outbox.waiting(Class::Roster).filter(|key| !key.is_periodic()).eq([Key::Mates])
    }

    /// Whether such a record of the roster class has gone only once.
    pub fn owes_second_copy(&self, that: impl Fn(Key) -> bool) -> bool {
        self.outbox.has_any(Class::Roster, |key| that(key) && self.outbox.copies(Class::Roster, key) == 1)
    }
}

#[cfg(test)]
mod tests {
    use echelon_incident::NodeId;

    use super::*;

    #[test]
    fn copies_leave_the_air_to_a_peer_that_is_catching_up() {
        let copies = |yields_from, key| {
            let mut exchange = Exchange::default();
            exchange.scheduler.yields_from = yields_from;
            exchange.outbox.mark(Class::Roster, key);
            let goes = |&frame: &u64| {
                exchange.outbox.carried(Class::Roster, key, frame);
                exchange.is_worth_a_copy(Class::Roster, key)
            };
            1 + (1..12).take_while(goes).count()
        };
        let keys = [Key::Advert, Key::Card(NodeId(9)), Key::MaydayFix(NodeId(9).into())];
        assert_eq!(keys.map(|key| copies(None, key)), [12, 12, 1]);
        assert_eq!(keys.map(|key| copies(Some(Class::Maydays), key)), [4, 2, 1]);
    }
}
