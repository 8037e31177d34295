//! What a node says of whom it has heard, and the proof that one of those was in touch after a start.
//!
//! A link counts as alive for some seconds after it has died, so a neighbour may say that a node is in touch that has in
//! fact been silent since before we started. We challenge that node through the neighbour, and wait for its response.

use echelon_crdt::{IdSet, Time};
use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    /// The units that the sender has heard from since its start, however long ago.
    pub heard: IdSet,
    /// Whether that leaves out cards of the other strike teams, which go last where there are nets.
    pub has_cards_to_come: bool,
    /// Those whose records are all coming through now: units, and devices that have turned to another crew. It stands
    /// in for a unit's own word, when that unit is on a detour.
    pub in_touch: IdSet,
    /// Of those that the receiver says are in touch, the ones that should prove it.
    pub challenge: Option<Challenge>,
    pub response: Option<Challenge>,
    pub caught_up: CaughtUp,
    /// How often the sender has seen this link come back to life.
    pub returns: u8,
    /// To an upstream, the issuers whose receipts are held up here or further down.
    pub late_copies: IdSet,
    pub muster: Option<Box<Muster>>,
}

/// For a unit that has given an order before it has caught up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Muster {
    /// Whether the sender is one.
    pub is_asking: bool,
    /// Whether its own digest differs from the last answer's.
    pub differs: bool,
    /// If the receiver is one.
    pub answer: Option<EarlyWord>,
}

/// A word that has waited for no record. It counts only where the receiver's own digest is the same.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyWord {
    pub heard: IdSet,
    pub caught_up: CaughtUp,
    /// Of the records that say who is where.
    pub digest: [u8; 8],
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaughtUp {
    /// Those in reach from which all has come that an outage held back.
    pub units: IdSet,
    /// The receiver's `returns`, as of which that holds.
    pub as_of: u8,
}

impl Word {
    pub(crate) fn intersection(&self, other: &Self) -> Self {
        let responses = self.response.as_ref().zip(other.response.as_ref());
        Self {
            heard: self.heard.intersection(&other.heard),
            has_cards_to_come: self.has_cards_to_come || other.has_cards_to_come,
            in_touch: self.in_touch.intersection(&other.in_touch),
            response: responses
                .map(|(a, b)| Challenge { since: a.since.min(b.since), nodes: a.nodes.intersection(&b.nodes) }),
            ..Self::default()
        }
    }

    /// Those that have responded to a challenge of ours from `since` or later.
    pub(crate) fn responders(&self, since: Time) -> IdSet {
        let response = self.response.as_ref().filter(|response| response.since >= since);
        response.map(|response| response.nodes.clone()).unwrap_or_default()
    }

    /// Its sets of nodes, but for `heard`.
    pub fn nodes(&self) -> impl Iterator<Item = &IdSet> {
        let early =
            self.muster.iter().flat_map(|muster| &muster.answer).flat_map(|it| [&it.heard, &it.caught_up.units]);
        self.challenge.iter().chain(&self.response).map(|challenge| &challenge.nodes).chain(early).chain([
            &self.in_touch,
            &self.caught_up.units,
            &self.late_copies,
        ])
    }

    /// A device speaks only for itself.
    pub fn is_of_device(&self, device: NodeId) -> bool {
        let is_own = |response: &Challenge| response.nodes.iter().all(|id| id == device.0);
        [&self.heard, &self.in_touch, &self.caught_up.units, &self.late_copies].iter().all(|units| units.is_empty())
            && self.response.as_ref().is_none_or(is_own)
            && self.muster.is_none()
    }

    /// A device says no more than this.
    pub fn of_device(self) -> Self {
        Self { challenge: self.challenge, response: self.response, returns: self.returns, ..Self::default() }
    }
}

/// As a challenge, the nodes that should respond. As a response, those that have.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    /// On the challenger's clock. A response repeats the latest that it follows.
    pub since: Time,
    pub nodes: IdSet,
}

impl Challenge {
    /// No session is older than our start, so for our own sake any response will do.
    pub(crate) const OWN: Time = 0;

    /// One challenge for all that several ask. A response to the latest is a response to each.
    pub(crate) fn merged(all: impl Iterator<Item = Self>) -> Option<Self> {
        all.filter(|one| !one.nodes.is_empty())
            .reduce(|a, b| Self { since: a.since.max(b.since), nodes: IdSet::union([a.nodes, b.nodes]) })
    }
}
