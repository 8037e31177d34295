//! Where an enrolled radio's code stood for its name.

use std::collections::BTreeMap;

use echelon_api::Reply;
use echelon_incident::NodeId;

use super::{Read, Setup};

/// By node and code, the first and the last read that had it.
#[derive(Default)]
pub struct Codes(pub BTreeMap<(NodeId, String), [Read; 2]>);

impl Codes {
    pub fn note(&mut self, setup: &Setup, read: Read, reply: &Reply) {
        let names: Vec<&String> = match reply {
            Reply::Events(page) => page.events.iter().map(|event| &event.origin).collect(),
            Reply::Maydays(list) => list.maydays.iter().map(|mayday| &mayday.device).collect(),
            Reply::Commands(list) => list.commands.iter().map(|command| &command.target).collect(),
            _ => return,
        };
        for code in names.into_iter().filter(|name| setup.tree.find(name).is_none()) {
            self.0.entry((read.node, code.clone())).or_insert([read; 2])[1] = read;
        }
    }
}
