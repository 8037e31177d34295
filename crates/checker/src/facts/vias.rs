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
pub struct Vias(pub Vec<Ways>);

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
        self.0.push(Ways { read, covers, carriers });
    }
}

/// No reply waits for a repeater, whether it flies or has landed.
pub fn check_partial(setup: &Setup, read: Read, partial: Option<&Partial>, findings: &mut Findings) {
    let mut names = partial.into_iter().flat_map(|partial| partial.out_of_reach.iter().chain(&partial.behind));
    if let Some(name) = names.find(|name| setup.tree.find(name).is_some_and(|it| setup.tree.is_repeater(it))) {
        findings.fail(Promise::CountedOnce, || format!("{} was partial for the repeater {name}", setup.shown(read)));
    }
}
