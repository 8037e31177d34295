//! What this radio's clients have been told of each order by its relays. A write goes with that, as it may arrive minutes later.

use std::collections::VecDeque;

use echelon_api::Reply;
use echelon_incident::NodeId;

use super::SetbackMark;

const KEPT_MAX: usize = 256;

/// The last so many, the oldest first.
pub struct Recent<K, V>(VecDeque<(K, V)>);

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: PartialEq, V> Recent<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.0.iter().find(|(other, _)| other == key).map(|(_, value)| value)
    }

    pub fn set(&mut self, key: K, value: Option<V>) {
        self.0.retain(|(other, _)| *other != key);
        self.0.extend(value.map(|value| (key, value)));
        self.0.drain(..self.0.len().saturating_sub(KEPT_MAX));
    }
}

#[derive(Default)]
pub struct Seen {
    /// By relay and order, the mark of the last roll call.
    pub marks: Recent<(NodeId, String), SetbackMark>,
    /// By order, the other routes that stood beside it.
    pub rivals: Recent<String, Vec<String>>,
}

impl Seen {
    pub fn note(&mut self, reply: &Reply) {
        let mut note = |id: &String, rivals: &Vec<String>| {
            self.rivals.set(id.clone(), Some(rivals.clone()).filter(|all| !all.is_empty()));
        };
        match reply {
            Reply::RollCall(call) => note(&call.command.id, &call.command.rivals),
            Reply::Commands(list) => list.commands.iter().for_each(|order| note(&order.id, &order.rivals)),
            Reply::Cancelled(order) => note(&order.id, &order.rivals),
            Reply::Issued(order) => note(&order.id, &order.rivals),
            _ => {}
        }
    }
}
