//! Records with one writer, where the higher version wins.

use echelon_incident::{NodeId, Topology};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Incarnation, Join, Lineage, Mark, Values, Visits, raise};

/// A writer on an old disk may use a version twice. The value breaks the tie, and a writer that sees its own record
/// beaten writes it again above the winner.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Register<T> {
    pub version: u64,
    pub value: T,
}

impl<T> Register<T> {
    /// Takes a new version even for the same value, so as to beat what an old disk has forgotten.
    pub fn overwrite(&mut self, value: T) {
        *self = Self { version: self.version.saturating_add(1), value };
    }
}

impl<T: Ord + Clone> Join for Register<T> {
    fn join(&mut self, other: &Self) -> bool {
        raise(self, other)
    }
}

/// Where a device is and what it can do. One card for each device is what makes it count once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    /// Its version grows with each move, as [`crate::OWN_MOVE`] tells.
    pub crew: Register<NodeId>,
    pub capabilities: Register<Values>,
    /// A code over `crew` that only the device can make or check. It tells a move that its disk has lost from a relay's lie.
    pub tag: Option<[u8; 4]>,
    #[serde(serialize_with = "unless_blank", deserialize_with = "or_blank")]
    pub past: Provenance,
}

/// How a card came to be as it is. Most are blank, and take one byte.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The starts that made the device's own moves.
    pub moved_by: Lineage,
    /// The reassignment that decided its crew, if one did.
    pub order: Option<Mark>,
    pub visits: Visits,
    /// The starts that set its capabilities.
    pub set_by: Lineage,
}

fn unless_blank<S: Serializer>(past: &Provenance, serializer: S) -> Result<S::Ok, S::Error> {
    (*past != Provenance::default()).then_some(past).serialize(serializer)
}

fn or_blank<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Provenance, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

impl Card {
    /// The card of a device that has never written one. It is never stored or sent.
    pub fn at_home(crew: NodeId, listed: Values) -> Self {
        Self {
            crew: Register { version: 0, value: crew },
            capabilities: Register { version: 0, value: listed },
            tag: None,
            past: Provenance::default(),
        }
    }

    pub fn fits(&self, tree: &Topology) -> bool {
        let Provenance { moved_by, visits: Visits(visits), set_by, .. } = &self.past;
        tree.is_crew(self.crew.value)
            && [moved_by, set_by].iter().all(|lineage| lineage.starts.len() <= Lineage::STARTS_MAX)
            && visits.len() <= Visits::MAX
            && visits.iter().all(|visit| tree.is_crew(visit.crew))
    }

    /// The higher wins a join.
    pub fn crew_rank(&self) -> (&Register<NodeId>, Option<[u8; 4]>, &Lineage, Option<Mark>, &Visits) {
        (&self.crew, self.tag, &self.past.moved_by, self.past.order, &self.past.visits)
    }

    pub fn capabilities_rank(&self) -> (&Register<Values>, &Lineage) {
        (&self.capabilities, &self.past.set_by)
    }

    /// The device writes its crew again, above a card that it has ruled against.
    pub fn overrule_crew(&mut self, theirs: &Self, start: Incarnation) {
        self.past.visits = Visits(self.visits_beyond(theirs));
        let crew = std::mem::replace(&mut self.crew, theirs.crew.clone()).value;
        if crew == theirs.crew.value {
            self.past.order = theirs.past.order;
        } else {
            self.crew.place(crew);
            self.past.order = None;
            self.past.visits.leave(theirs.crew.value, self.crew.version, false);
        }
        self.past.visits.take_in(&theirs.past.visits);
        // It is still the move that a reassignment may name.
        let mover = self.past.moved_by.last().unwrap_or(start);
        self.past.moved_by = self.past.moved_by.after(&theirs.past.moved_by, mover);
    }

    pub fn overrule_capabilities(&mut self, theirs: &Self, start: Incarnation) {
        self.capabilities.version = theirs.capabilities.version.saturating_add(1);
        self.past.set_by = self.past.set_by.after(&theirs.past.set_by, start);
    }
}

impl Join for Card {
    fn join(&mut self, other: &Self) -> bool {
        let has_moved = other.crew_rank() > self.crew_rank();
        if has_moved {
            let set_by = std::mem::take(&mut self.past.set_by);
            (self.crew, self.tag) = (other.crew.clone(), other.tag);
            self.past = Provenance { set_by, ..other.past.clone() };
        }
        let is_set = other.capabilities_rank() > self.capabilities_rank();
        if is_set {
            (self.capabilities, self.past.set_by) = (other.capabilities.clone(), other.past.set_by.clone());
        }
        has_moved || is_set
    }
}
