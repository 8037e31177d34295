//! Where the code of an enrolled radio or an added unit stood for its name.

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
            Reply::Commands(list) => {
                list.commands.iter().flat_map(|command| command.to.iter().chain([&command.target])).collect()
            }
            Reply::Roster(roster) if !setup.header.additions.is_empty() => {
                roster.members.iter().map(|member| &member.crew).collect()
            }
            _ => return,
        };
        for code in
            names.into_iter().filter(|name| setup.tree.find(name).is_none() || setup.tree.added_by_code(name).is_some())
        {
            self.0.entry((read.node, code.clone())).or_insert([read; 2])[1] = read;
        }
    }
}
