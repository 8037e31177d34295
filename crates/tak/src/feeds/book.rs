//! The orders that the gateway knows of.

use std::collections::HashSet;

use echelon_api::{Command, CommandState, Doubt, RepeatReason};
use serde::{Deserialize, Serialize};

/// More than a node lists, so that none comes back as news. Those that a handset has yet to hear the end of come on top.
const ENDED_KEPT: usize = 2_048;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub command: Command,
    /// What the device could not prove, if it took the order as a repeat.
    pub repeat: Option<RepeatReason>,
    /// Those of its inbox entries since it last began or ended.
    #[serde(default)]
    pub doubts: Vec<Doubt>,
    /// Whether it came as one of a device's alerts, ahead of its entry and of its issuer's earlier orders.
    #[serde(default)]
    pub is_early: bool,
    /// The later order of its issuer that came first.
    #[serde(default)]
    pub overtaken_by: Option<String>,
    /// The start of the node in which it was seen to arrive. Any other start has it from its disk.
    pub arrived_in: Option<String>,
    /// Whether it counts as ended only because a node that would hold it lacks it.
    pub is_missing: bool,
    /// Whether it is missing because the node has been moved from under it.
    #[serde(default)]
    pub is_left: bool,
    /// Whether it stands, but is of a unit that the node has left. In a feed, a move has taken it out of the node's list.
    #[serde(default)]
    pub is_former: bool,
    /// It is drawn anew whenever the order may read as it once did, as an app shows only the first chat of each subject.
    #[serde(default)]
    pub spell: u64,
    /// Whether the node lacks it, and can't tell whether it has ended or was lost with a disk.
    #[serde(skip)]
    pub is_unheld: bool,
}

impl From<Command> for Order {
    fn from(command: Command) -> Self {
        Self {
            command,
            repeat: None,
            doubts: Vec::new(),
            is_early: false,
            overtaken_by: None,
            arrived_in: None,
            is_missing: false,
            is_left: false,
            is_former: false,
            spell: 0,
            is_unheld: false,
        }
    }
}

impl Order {
    pub fn stands(&self) -> bool {
        self.command.state == CommandState::Standing
    }

    /// That of the chat which tells of it as it is now.
    pub fn subject(&self) -> String {
        let Command { id, state, unmoved, .. } = &self.command;
        let unmoved = unmoved.map(|unmoved| format!(" {unmoved:?}")).unwrap_or_default();
        let spell = if self.spell == 0 { String::new() } else { format!(" again {}", self.spell) };
        format!("{id} {state:?}{unmoved}{spell}")
    }

    /// Whether its end may not be one.
    fn may_stand_again(&self) -> bool {
        self.is_missing || self.command.doubts.iter().any(|doubt| doubt.code == "stolen_cancellation")
    }

    pub fn missing(command: Command) -> Self {
        Self { is_missing: true, ..Command { state: CommandState::Expired, ..command }.into() }
    }

    pub fn left(command: Command) -> Self {
        Self { is_left: true, ..Self::missing(command) }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Book {
    /// In the order in which they came or ended, but on a unit each issuer's standing ones are in its own order. One that was seen to end never stands again, whatever disk the node
    /// restarts on.
    pub orders: Vec<Order>,
    /// How far the inbox has been read.
    pub after: Option<String>,
    /// Whether the orders go out. They wait for the node to be ready, as an old disk may hold one that was cancelled since.
    #[serde(skip)]
    pub is_open: bool,
    /// Whether it has every order but those that are on their way. That lasts only while the node answers.
    #[serde(skip)]
    pub is_current: bool,
    /// The node, if that is a unit. The orders to its parts are not here.
    #[serde(skip)]
    pub unit: Option<String>,
    /// The node's start, while it has not heard since then from those who could have cancelled an order.
    #[serde(skip)]
    pub stale_start: Option<String>,
}

impl Book {
    pub fn find(&self, id: &str) -> Option<&Order> {
        self.orders.iter().find(|order| order.command.id == id)
    }

    pub fn standing(&self) -> impl Iterator<Item = &Command> {
        self.orders.iter().filter(|order| order.stands()).map(|order| &order.command)
    }

    /// Whether the node has it from its disk, and would not know of a cancellation.
    pub fn is_unchecked(&self, order: &Order) -> bool {
        self.stale_start.is_some() && self.stale_start != order.arrived_in
    }

    pub fn take(&mut self, mut order: Order) {
        if let Some(index) = self.orders.iter().position(|known| known.command.id == order.command.id) {
            let known = &mut self.orders[index];
            let is_end_of_left = known.is_left && !order.is_missing;
            if known.stands() == order.stands() && !is_end_of_left {
                order.doubts.retain(|doubt| !known.doubts.contains(doubt));
                known.doubts.extend(order.doubts);
                known.command.doubts = order.command.doubts;
                if known.stands() {
                    if known.command.unmoved != order.command.unmoved {
                        known.spell = rand::random();
                    }
                    (known.command.unmoved, known.command.note) = (order.command.unmoved, order.command.note);
                }
                return;
            }
            if !(known.stands() || known.may_stand_again()) {
                return;
            }
            order.spell = if known.stands() { known.spell } else { rand::random() };
            self.orders.remove(index);
        }
        if !order.stands() {
            order.command.text.clear();
        }
        self.orders.push(order);
    }

    /// For a standing order that its issuer gave before the `later` ones, though it may have come after them. For those that
    /// are `unordered`, that is a guess.
    pub fn take_before<'a>(
        &mut self,
        order: Order,
        later: impl IntoIterator<Item = &'a Command>,
        unordered: &[String],
    ) {
        if self.find(&order.command.id).is_some_and(|known| known.stands() || !known.may_stand_again()) {
            return;
        }
        let later: HashSet<_> = later.into_iter().map(|command| &command.id).collect();
        self.take(order);
        if let Some(place) = self.orders.iter().position(|known| known.stands() && later.contains(&known.command.id)) {
            let overtaken_by = Some(self.orders[place].command.id.clone()).filter(|id| !unordered.contains(id));
            let order = self.orders.pop().expect("it has just been taken");
            self.orders.insert(place, Order { repeat: Some(RepeatReason::OrderUnknown), overtaken_by, ..order });
        }
    }

    /// For one that was seen to end.
    pub fn take_again(&mut self, command: Command) {
        self.orders.retain(|order| order.command.id != command.id);
        self.orders.push(Order { spell: rand::random(), ..command.into() });
    }

    pub fn set_unheld(&mut self, id: &str, is_unheld: bool) {
        self.orders.iter_mut().filter(|order| order.command.id == id).for_each(|order| order.is_unheld = is_unheld);
    }

    pub fn set_former(&mut self, id: &str, is_former: bool) {
        for order in self.orders.iter_mut().filter(|order| order.command.id == id && order.is_former != is_former) {
            (order.is_former, order.spell) = (is_former, rand::random());
        }
    }

    pub fn trim(&mut self, owed: &HashSet<String>) {
        let excess = self.orders.iter().filter(|order| !order.stands()).count().saturating_sub(ENDED_KEPT);
        let spare = |order: &mut Order| !order.stands() && !owed.contains(&order.command.id);
        let oldest = self.orders.len().saturating_sub(ENDED_KEPT);
        self.orders.extract_if(..oldest, spare).take(excess).for_each(drop);
    }
}

#[cfg(test)]
pub mod tests {
    use echelon_api::CommandKind;

    use super::*;

    pub fn command(serial: u32, state: CommandState) -> Command {
        let (id, issuer, target, text) = (format!("ic.1.0.{serial}"), "ic".into(), "d1".into(), "Go".into());
        Command {
            id,
            issuer,
            by: None,
            kind: CommandKind::Evacuate,
            target,
            text,
            to: None,
            state,
            unmoved: None,
            note: None,
            doubts: Vec::new(),
            area: None,
            zone: None,
            replaces: Vec::new(),
            replaced_by: Vec::new(),
            rivals: Vec::new(),
            spared: false,
            target_names: Vec::new(),
        }
    }

    #[test]
    fn an_order_stands_again_only_if_it_had_gone_missing() {
        let standing = command(1, CommandState::Standing);
        for (end, stands_again) in [
            (Order::missing(standing.clone()), true),
            (command(1, CommandState::Cancelled).into(), false),
            (command(1, CommandState::Expired).into(), false),
        ] {
            let mut book = Book::default();
            [standing.clone().into(), end, standing.clone().into()].into_iter().for_each(|order| book.take(order));
            assert_eq!(book.standing().count(), usize::from(stands_again));
        }
    }

    #[test]
    fn an_order_that_a_thief_cancelled_stands_again_in_a_chat_of_its_own() {
        let standing = command(1, CommandState::Standing);
        let doubts = vec![Doubt::new("stolen_cancellation", "It may still hold.")];
        let mut book = Book::default();
        let turns = [standing.clone(), Command { doubts, ..command(1, CommandState::Cancelled) }, standing];
        let subjects = turns.map(|command| {
            book.take(command.into());
            book.orders[0].subject()
        });
        assert_eq!((book.standing().count(), HashSet::from(subjects).len()), (1, 3));
    }

    #[test]
    fn an_order_that_was_overtaken_takes_its_place_and_is_marked() {
        let [first, second, third] = [1, 2, 3].map(|serial| command(serial, CommandState::Standing));
        for (unordered, overtaken_by) in [(vec![], Some(third.id.clone())), (vec![third.id.clone()], None)] {
            let mut book = Book::default();
            book.take_before(first.clone().into(), [&third], &unordered);
            book.take_before(third.clone().into(), [], &unordered);
            book.take_before(first.clone().into(), [&second, &third], &unordered);
            book.take_before(second.clone().into(), [&third], &unordered);
            let late = Order { repeat: Some(RepeatReason::OrderUnknown), overtaken_by, ..second.clone().into() };
            assert_eq!(book.orders, [first.clone().into(), late, third.clone().into()]);
        }
    }

    #[test]
    fn an_end_that_a_handset_has_yet_to_hear_outlasts_any_number_of_others() {
        let mut book = Book::default();
        (0..3_000).for_each(|serial| book.take(command(serial, CommandState::Cancelled).into()));
        book.trim(&["ic.1.0.0".to_owned()].into());
        assert_eq!((book.orders.len(), book.find("ic.1.0.0").is_some()), (ENDED_KEPT + 1, true));
    }
}
