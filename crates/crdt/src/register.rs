//! Records with one writer, where the higher version wins.

use std::collections::BTreeSet;

use echelon_incident::{Departure, DepartureId, Incident, NodeId, RadioSignature, Topology};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Duty, Incarnation, Join, Lineage, Mark, OWN_MOVE, Values, Visits, fingerprint, raise};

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
    /// The counts of own moves that its crew's version had before it was raised with no move, since the last real one.
    #[serde(skip)]
    pub raised_from: Vec<u64>,
    /// Other capabilities, which may have been set later than the card's. Only its holder can tell, and any write ends the question.
    #[serde(skip)]
    pub maybe_set: Option<Values>,
    /// How many of its critical events are later tries of others. Any node that has them may raise it.
    #[serde(skip)]
    pub later_tries: u32,
    #[serde(skip)]
    pub duty: Duty,
    /// The radio's signature, if its crew [needs one](Card::to_prove).
    #[serde(skip)]
    pub proof: Option<Box<RadioSignature>>,
    /// The tags of the last departures of its crew that are known to be earlier than its arrival there. The radio names those that
    /// it held, and any unit adds those that its own clock proves.
    #[serde(skip)]
    pub came_after: BTreeSet<[u8; 4]>,
}

impl Provenance {
    /// Only a card of a lost disk calls for a second raise. It keeps a card within one item, whatever a captured device sends.
    const RAISES_MAX: usize = 16;
    /// A crew has one last departure of its own, and one for each moved team that it has been in. To leave one out only binds the radio.
    const DEPARTURES_MAX: usize = 16;

    pub fn name_departures(&mut self, tags: impl IntoIterator<Item = [u8; 4]>) {
        self.came_after.extend(tags);
        self.came_after = self.came_after.iter().copied().take(Self::DEPARTURES_MAX).collect();
    }
}

/// Few cards have been raised, or have a question, later tries or a duty, and the others spend no byte on that.
#[derive(Serialize, Deserialize)]
enum Past<P, Raises> {
    Blank,
    Plain(P),
    Raised(P, Raises),
    Asking(P, Raises, Values),
    Retried(P, Raises, Option<Values>, u32),
    DutyAlone(Duty),
    Whole(P, Raises, Option<Values>, u32, Duty),
    Proved(P, Raises, Option<Values>, u32, Duty, Box<RadioSignature>),
    AfterDepartures(P, Raises, Option<Values>, u32, Duty, Option<Box<RadioSignature>>, BTreeSet<[u8; 4]>),
}

fn unless_blank<S: Serializer>(past: &Provenance, serializer: S) -> Result<S::Ok, S::Error> {
    let form = match (&past.raised_from[..], &past.maybe_set) {
        _ if *past == Provenance::default() => Past::Blank,
        _ if *past == (Provenance { duty: past.duty, ..Provenance::default() }) => Past::DutyAlone(past.duty),
        (raises, other) if !past.came_after.is_empty() => {
            let (proof, came_after) = (past.proof.clone(), past.came_after.clone());
            Past::AfterDepartures(past, raises, other.clone(), past.later_tries, past.duty, proof, came_after)
        }
        (raises, other) if let Some(proof) = &past.proof => {
            Past::Proved(past, raises, other.clone(), past.later_tries, past.duty, proof.clone())
        }
        (raises, other) if past.duty.was_ever_set() => {
            Past::Whole(past, raises, other.clone(), past.later_tries, past.duty)
        }
        (raises, other) if past.later_tries > 0 => Past::Retried(past, raises, other.clone(), past.later_tries),
        ([], None) => Past::Plain(past),
        (raises, None) => Past::Raised(past, raises),
        (raises, Some(other)) => Past::Asking(past, raises, other.clone()),
    };
    form.serialize(serializer)
}

fn or_blank<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Provenance, D::Error> {
    Ok(match Past::deserialize(deserializer)? {
        Past::Blank => Provenance::default(),
        Past::DutyAlone(duty) => Provenance { duty, ..Provenance::default() },
        Past::Whole(past, raised_from, maybe_set, later_tries, duty) => {
            Provenance { raised_from, maybe_set, later_tries, duty, ..past }
        }
        Past::Proved(past, raised_from, maybe_set, later_tries, duty, proof) => {
            Provenance { raised_from, maybe_set, later_tries, duty, proof: Some(proof), ..past }
        }
        Past::AfterDepartures(past, raised_from, maybe_set, later_tries, duty, proof, came_after) => {
            Provenance { raised_from, maybe_set, later_tries, duty, proof, came_after, ..past }
        }
        Past::Plain(past) => past,
        Past::Raised(past, raised_from) => Provenance { raised_from, ..past },
        Past::Asking(past, raised_from, other) => Provenance { raised_from, maybe_set: Some(other), ..past },
        Past::Retried(past, raised_from, maybe_set, later_tries) => {
            Provenance { raised_from, maybe_set, later_tries, ..past }
        }
    })
}

type CrewRank<'a> =
    (&'a Register<NodeId>, Option<[u8; 4]>, &'a Lineage, Option<Mark>, &'a Visits, &'a [u64], Option<u64>);

impl Card {
    pub const PROVED_FROM: u64 = 1 << 60;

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
        let Provenance { moved_by, visits: Visits(visits), set_by, raised_from, .. } = &self.past;
        tree.is_crew(self.crew.value)
            && raised_from.len() <= Provenance::RAISES_MAX
            && self.past.came_after.len() <= Provenance::DEPARTURES_MAX
            && [moved_by, set_by].iter().all(|lineage| lineage.starts.len() <= Lineage::STARTS_MAX)
            && visits.len() <= Visits::MAX
            && visits.iter().all(|visit| tree.is_crew(visit.crew))
    }

    /// Whether the radio may have moved into its crew before that departed, as the card does not name the departure or a later one.
    pub fn may_predate(&self, tree: &Topology, departure: &Departure) -> bool {
        let crew = self.crew.value;
        let named = Vec::from_iter(self.past.came_after.iter().map(|&tag| DepartureId { crew, tag }));
        crew == departure.crew && !self.past.visits.0.is_empty() && tree.is_unknown_to(&named, departure)
    }

    /// What the radio must sign, if the version of its crew is one that only a lie leads to. A relay can forge any lower one, and the
    /// radio can then always outbid it.
    pub fn to_prove(&self) -> Option<Vec<u8>> {
        let Register { version, value: NodeId(crew) } = self.crew;
        (version >= Self::PROVED_FROM)
            .then(|| [&b"echelon 8 move"[..], &version.to_be_bytes(), &crew.to_be_bytes()].concat())
    }

    pub fn is_proved_as_needed(&self, incident: &Incident, device: NodeId) -> bool {
        match (self.to_prove(), &self.past.proof) {
            (Some(statement), Some(proof)) => proof.radio == device && proof.holds(incident, &statement),
            (statement, proof) => statement.is_none() && proof.is_none(),
        }
    }

    /// The higher wins a join.
    pub fn crew_rank(&self) -> CrewRank<'_> {
        (
            &self.crew,
            self.tag,
            &self.past.moved_by,
            self.past.order,
            &self.past.visits,
            &self.past.raised_from,
            self.past.proof.as_ref().map(fingerprint),
        )
    }

    pub fn capabilities_rank(&self) -> (&Register<Values>, &Lineage, &Option<Values>) {
        (&self.capabilities, &self.past.set_by, &self.past.maybe_set)
    }

    /// Whether all its capabilities are among the first so many of a catalogue.
    pub fn has_capabilities_within(&self, count: usize) -> bool {
        self.capabilities.value.fits(count) && self.past.maybe_set.as_ref().is_none_or(|other| other.fits(count))
    }

    /// What it can do whichever way its question is answered.
    pub fn sure_capabilities(&self) -> Values {
        let Some(other) = &self.past.maybe_set else { return self.capabilities.value.clone() };
        self.capabilities
            .value
            .iter()
            .filter_map(|(place, amount)| Some((place, amount.min(other.get(place)?))))
            .collect()
    }

    /// With all that goes with them.
    pub fn take_capabilities_of(&mut self, other: &Self) {
        self.capabilities = other.capabilities.clone();
        (self.past.set_by, self.past.maybe_set) = (other.past.set_by.clone(), other.past.maybe_set.clone());
    }

    /// The device writes its crew again, above a card that it has ruled against.
    pub fn overrule_crew(&mut self, theirs: &Self, start: Incarnation) {
        self.past.visits = Visits(self.visits_beyond(theirs));
        let ours = std::mem::replace(&mut self.crew, theirs.crew.clone());
        if ours.value != theirs.crew.value {
            self.crew.place(ours.value);
        }
        // The reassignments that it has obeyed are still done with.
        self.crew.version = self.crew.version.max(self.with_own_count(ours.version));
        self.note_raise(ours.version);
        if ours.value == theirs.crew.value {
            self.past.order = self.past.order.or(theirs.past.order);
        } else {
            self.past.visits.leave(theirs.crew.value, self.crew.version, false);
        }
        self.past.visits.take_in(&theirs.past.visits);
        // It is still the move that a reassignment may name.
        let mover = self.past.moved_by.last().unwrap_or(start);
        self.past.moved_by = self.past.moved_by.after(&theirs.past.moved_by, mover);
    }

    /// Raises a move that others may have heard of clear of any that a lost disk may have made.
    pub fn leap(&mut self) {
        let before = self.crew.version;
        self.crew.leap();
        self.note_raise(before);
    }

    fn note_raise(&mut self, from: u64) {
        let counts = &mut self.past.raised_from;
        if from / OWN_MOVE != self.crew.version / OWN_MOVE {
            counts.push(from / OWN_MOVE);
            counts.drain(..counts.len().saturating_sub(Provenance::RAISES_MAX));
        }
    }

    fn with_own_count(&self, version: u64) -> u64 {
        self.crew.version / OWN_MOVE * OWN_MOVE + version % OWN_MOVE
    }

    /// The version that a reassignment stands for. A raise is no move, so an issuer that had not heard of it has missed nothing.
    pub fn carry_over_raises(&self, version: u64) -> u64 {
        if self.past.raised_from.contains(&(version / OWN_MOVE)) { self.with_own_count(version) } else { version }
    }

    pub fn overrule_capabilities(&mut self, theirs: &Self, start: Incarnation) {
        self.capabilities.version = theirs.capabilities.version.saturating_add(1);
        self.past.set_by = self.past.set_by.after(&theirs.past.set_by, start);
    }
}

impl Join for Card {
    fn join(&mut self, other: &Self) -> bool {
        let Provenance { later_tries, duty, .. } = self.past;
        let has_moved = other.crew_rank() > self.crew_rank();
        if has_moved {
            let set_by = std::mem::take(&mut self.past.set_by);
            (self.crew, self.tag) = (other.crew.clone(), other.tag);
            self.past = Provenance { set_by, maybe_set: self.past.maybe_set.take(), ..other.past.clone() };
        }
        let has_more_proof = !other.past.came_after.is_empty() && other.crew_rank() == self.crew_rank() && {
            let before = self.past.came_after.clone();
            self.past.name_departures(other.past.came_after.iter().copied());
            self.past.came_after != before
        };
        let is_set = other.capabilities_rank() > self.capabilities_rank();
        if is_set {
            self.take_capabilities_of(other);
        }
        self.past.later_tries = later_tries.max(other.past.later_tries);
        self.past.duty = duty.max(other.past.duty);
        has_moved || has_more_proof || is_set || self.past.later_tries > later_tries || self.past.duty > duty
    }
}
