//! Who has a command, by name.

use std::collections::BTreeSet;

use echelon_api::{Answer, Reply, RollCall, RollCallQuery};
use echelon_crdt::{CommandId, Entry, IdSet, Join, Receipts, fingerprint};
use echelon_incident::NodeId;
use serde::Serialize;

use super::Outcome;
use super::listing::{Lane, Read, Rows};
use super::names::digest;
use crate::Node;

pub fn answer_of(rung: u8) -> Option<Answer> {
    (rung != Receipts::APPLIED).then_some(if rung % 2 == 1 { Answer::Accepted } else { Answer::Unable })
}

/// The rung that says `answer` over all that the device has said before. `None` if the ladder is used up.
pub fn rung_for(receipts: &Receipts, device: NodeId, answer: Answer) -> Option<u8> {
    (receipts.highest(device).unwrap_or(Receipts::APPLIED)..Receipts::RUNGS)
        .find(|&rung| answer_of(rung) == Some(answer))
}

#[derive(Default, Serialize)]
pub(super) struct Roll {
    pub applied: IdSet,
    pub accepted: IdSet,
    pub unable: IdSet,
    pub pending: IdSet,
    pub left: IdSet,
}

/// A roll call whose counts are set, and whose lists are being named.
struct RollRows {
    call: RollCall,
    /// The unable, pending, left, applied and accepted.
    lists: [(IdSet, BTreeSet<String>); 5],
    has_all_names: bool,
}

impl Rows for RollRows {
    fn add(&mut self, node: &Node, device: NodeId) {
        for (_, names) in self.lists.iter_mut().filter(|(devices, _)| devices.contains(device.0)) {
            names.insert(node.name(device));
        }
    }

    fn finish(self: Box<Self>) -> Reply {
        let [unable, pending, left, applied, accepted] = self.lists.map(|(_, names)| Vec::from_iter(names));
        let [applied_names, accepted_names] = [applied, accepted].map(|names| self.has_all_names.then_some(names));
        Reply::RollCall(RollCall { unable, pending, left, applied_names, accepted_names, ..self.call })
    }
}

impl Node {
    /// Below the issuer, a node answers for its own devices only.
    pub(super) fn roll(&self, id: CommandId, entry: &Entry) -> Roll {
        let (replica, tree, target) =
            (&self.replica, &self.incident.tree, self.replica.amendments.heir(entry.header.target));
        let mut roll = Roll::default();
        for (rung, devices) in replica.receipts.get(&id).into_iter().flat_map(Receipts::rungs) {
            let devices = &replica.on_roster(devices);
            roll.applied.join(devices);
            match answer_of(rung) {
                Some(Answer::Accepted) => (_, roll.unable) = (roll.accepted.join(devices), roll.unable.minus(devices)),
                Some(Answer::Unable) => (_, roll.accepted) = (roll.unable.join(devices), roll.accepted.minus(devices)),
                None => {}
            }
        }
        let mut bound = replica.members(target);
        let mut leavers = replica.leavers.get(&id).map(|devices| replica.on_roster(devices)).unwrap_or_default();
        if tree.is_device(target) && !replica.binds(id.issuer(), &entry.header, target) {
            leavers = std::mem::take(&mut bound);
        }
        (roll.pending, roll.left) = (bound.minus(&roll.applied), leavers.minus(&bound).minus(&roll.applied));
        if !tree.contains(self.me, id.issuer()) {
            let own = replica.members(self.me);
            for devices in [&mut roll.applied, &mut roll.accepted, &mut roll.unable, &mut roll.pending, &mut roll.left]
            {
                *devices = devices.intersection(&own);
            }
        }
        roll
    }

    /// Changes whenever the roll call may have, and costs far less.
    pub(super) fn roll_call_trigger(&self, name: &str) -> u64 {
        let id = self.parse_command_id(name);
        let receipts = id.and_then(|id| self.replica.receipts.get(&id)).into_iter().flat_map(Receipts::rungs);
        let entry = id.and_then(|id| self.replica.commands().get(&id));
        let state = entry.map_or(0, |entry| u64::from(entry.expired) + u64::from(entry.cancel.is_some()));
        self.replica.moves + state + receipts.map(|(_, devices)| devices.len()).sum::<u64>()
    }

    /// With `may_wait`, gives `None` while it is the same as that of `query.after`, which it sets if there is none.
    pub(super) fn roll_call(&self, name: &str, query: &mut RollCallQuery, may_wait: bool) -> Outcome<Option<Read>> {
        let stale = self.require_ready(query.stale)?;
        let (id, entry, body) = self.find_command(name)?;
        let roll = self.roll(id, entry);
        let command = self.describe(id, entry, body);
        let next = digest(fingerprint(&(&roll, command.state)));
        if may_wait
            && (query.after.is_some() || !roll.pending.is_empty())
            && *query.after.get_or_insert(next.clone()) == next
        {
            return Ok(None);
        }
        let call = RollCall {
            command,
            targets: roll.applied.len() + roll.pending.len() + roll.left.len(),
            applied: roll.applied.len(),
            accepted: roll.accepted.len(),
            unable: Vec::new(),
            pending: Vec::new(),
            left: Vec::new(),
            applied_names: None,
            accepted_names: None,
            next,
            stale,
        };
        let has_all_names = query.names.unwrap_or(false);
        let [applied, accepted] = if has_all_names { [roll.applied, roll.accepted] } else { Default::default() };
        let lists = [roll.unable, roll.pending, roll.left, applied, accepted].map(|devices| (devices, BTreeSet::new()));
        let mut named = IdSet::default();
        lists.iter().for_each(|(devices, _)| _ = named.join(devices));
        Ok(Some(Read::listing(Lane::RollCall, named, RollRows { call, lists, has_all_names })))
    }
}
