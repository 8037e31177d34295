//! Messages as clients sent them, and as nodes showed them.

use echelon_api::{CursorQuery, Message, NewMessage};

use super::{Read, Write};

pub struct List {
    pub read: Read,
    pub messages: Vec<Message>,
    /// Whether it is all that the node held.
    pub is_whole: bool,
}

#[derive(Default)]
pub struct Messages {
    pub said: Vec<Write<NewMessage>>,
    pub lists: Vec<List>,
}

impl Messages {
    pub(super) fn page(&mut self, read: Read, query: &CursorQuery, page: &echelon_api::Messages) {
        self.lists.push(List { read, messages: page.messages.clone(), is_whole: query.after.is_none() && !page.more });
    }

    pub(super) fn one(&mut self, read: Read, message: &Message) {
        self.lists.push(List { read, messages: vec![message.clone()], is_whole: false });
    }
}
