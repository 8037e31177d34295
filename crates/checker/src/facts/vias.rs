//! Through whom replies said that nodes were reached, and which replies waited for a repeater.

use std::collections::BTreeMap;

use echelon_api::Partial;
use echelon_incident::NodeId;

use super::{Read, Setup};
use crate::findings::Findings;
use crate::report::Promise;

pub struct Ways {
    pub read: Read,
    /// The unit of which it would name each device that has a carrier. A status speaks of its own node alone.
    pub covers: Option<NodeId>,
    /// By the node that is reached.
    pub carriers: BTreeMap<NodeId, NodeId>,
}

#[derive(Default)]
pub struct Vias {
    pub ways: Vec<Ways>,
    /// Each reply that gave a repeater as behind.
    pub behind: Vec<(Read, NodeId)>,
}

impl Vias {
    /// Each of `named` is a carrier, and one whom it reaches.
    pub fn note<'a>(
        &mut self,
        setup: &Setup,
        (read, covers): (Read, Option<NodeId>),
        named: impl Iterator<Item = (&'a String, &'a String)>,
        findings: &mut Findings,
    ) {
        let mut carriers = BTreeMap::new();
        for (carrier, name) in named {
            let pair = setup.tree.find(name).zip(setup.tree.find(carrier));
            // A radio or a unit that has just come may go by its code.
            let is_sound =
                pair.is_none_or(|(node, carrier)| node != carrier && carriers.insert(node, carrier).is_none());
            findings.check(Promise::CountedOnce, is_sound, || {
                format!("{} gave {name} as via {carrier}, which is itself or a second way", setup.shown(read))
            });
        }
        self.ways.push(Ways { read, covers, carriers });
    }

    /// A repeater is never out of reach, as no one is in it. What it carries may be behind.
    pub fn note_partial(&mut self, setup: &Setup, read: Read, partial: Option<&Partial>, findings: &mut Findings) {
        let Some(Partial { out_of_reach, behind, .. }) = partial else { return };
        let repeater = |name: &String| setup.tree.find(name).filter(|&it| setup.tree.is_repeater(it));
        if let Some(name) = out_of_reach.iter().find(|name| repeater(name).is_some()) {
            findings
                .fail(Promise::CountedOnce, || format!("{} was partial for the repeater {name}", setup.shown(read)));
        }
        self.behind.extend(behind.iter().filter_map(repeater).map(|repeater| (read, repeater)));
    }
}
