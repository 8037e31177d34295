//! The one way in which a handset is told the node's doubts: each one's own text, in a chat of its own, whatever its code.

use std::collections::HashSet;

use echelon_api::Doubt;

use crate::feeds::Feeds;
use crate::words;

/// A chat's subject and text. An app shows one subject once, on however many connections it comes.
pub type Chat = (String, String);

/// The subjects of the present doubts that one connection has been sent.
#[derive(Default)]
pub struct Voiced(HashSet<String>);

impl Voiced {
    /// `shown` are the ids of the orders that the connection has been sent.
    pub fn news(&mut self, feeds: &Feeds, shown: &HashSet<String>) -> Vec<Chat> {
        let before = std::mem::take(&mut self.0);
        let is_news = |(subject, _): &Chat| self.0.insert(subject.clone()) && !before.contains(subject);
        all(feeds, shown).into_iter().filter(is_news).collect()
    }
}

/// The node's own come last, where a chat's reader looks first.
fn all(feeds: &Feeds, shown: &HashSet<String>) -> Vec<Chat> {
    let chat = |id: &str, about: &str, Doubt { text, .. }: &Doubt| {
        (format!("doubt {id} {text}"), format!("IN DOUBT{about}: {text}"))
    };
    let mut chats = Vec::new();
    let board = feeds.maydays.borrow();
    for mayday in board.open.iter().map(|open| &open.mayday).filter(|_| board.is_loaded) {
        let about = |doubt| chat(&mayday.id, &format!(" about the mayday of {}", mayday.device), doubt);
        chats.extend(mayday.doubts.iter().map(about));
    }
    for order in feeds.orders.borrow().orders.iter().filter(|order| shown.contains(&order.command.id)) {
        let about = |doubt| chat(&order.command.id, &format!(" about order {}", words::number(&order.command)), doubt);
        chats.extend(order.doubts.iter().chain(&order.command.doubts).map(about));
    }
    chats.extend(feeds.doubts.borrow().iter().map(|((_, doubt), spell)| chat(&spell.to_string(), "", doubt)));
    chats
}
