//! A change to the roster of a running incident, signed by a post. A [`Ban`] travels as one too, but is signed by its own node.
//!
//! An id has one key for good. A replacement is a new id that takes over the name, so nothing that the lost radio
//! said can pass for the new one's, and amendments form a set that only grows: no later one revives a key.

use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use crate::layout::{self, layouts};
use crate::{Amounts, Ban, Credentials, DepartureId, Incident, Listing, NodeId, mark_test, name, sign_marked};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newcomer {
    /// One of its home crew's spare ids.
    pub device: NodeId,
    pub name: String,
    pub kind: String,
    pub capabilities: Amounts,
    /// Every earlier radio of that name, so that this record alone shuts them all out.
    pub replaces: Vec<NodeId>,
    /// For each of those, the version up to which its reassignments are over.
    pub moves: Vec<u32>,
}

/// What `ic` knew of the contest for a call sign's crew, so that a new radio does not reopen it. Moves go by their marks.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heritage {
    /// The move that put the call sign in the new radio's crew, which may be this enrolment.
    pub decided_by: Option<[u8; 4]>,
    /// Standing reassignments that came before that move, and the tags of the revocations that came before this enrolment.
    pub overruled: Vec<[u8; 4]>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    Enrol(Box<Newcomer>),
    Revoke(NodeId),
    /// An enrolment for a call sign that has been moved or reassigned.
    Replace(Box<Newcomer>, Box<Heritage>),
    Ban(Box<Ban>),
    /// A revocation that a person asked for, with the name that they gave. They meant every radio that had it by then.
    RevokeName(NodeId, String),
    /// Either kind of enrolment, with the start of its post that made it.
    InStart(Box<Newcomer>, Option<Box<Heritage>>, [u8; 4]),
    /// The same in a crew that has moved, with the last of that crew's departures that its post held.
    AfterDepartures(Box<Newcomer>, Option<Box<Heritage>>, [u8; 4], Vec<DepartureId>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    pub change: Edit,
    pub signature: Signature,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AmendmentId {
    /// The one that is enrolled or revoked, or the node that bans.
    pub device: NodeId,
    pub tag: u32,
}

/// The format of what `ic` signs. Disks and keys keep signatures, so these bytes can never change.
enum Signed {}

layouts! { Signed:
    struct Newcomer {
        device: NodeId, name: String, kind: String, capabilities: Amounts, replaces: Vec<NodeId>, moves: Vec<u32>,
    }
    struct Heritage { decided_by: Option<[u8; 4]>, overruled: Vec<[u8; 4]> }
    struct Ban { by: NodeId, fingerprint: [u8; 16], key: [u8; 32], key_certificate: Signature }
    enum Edit {
        0 = Enrol { 0: Box<Newcomer> }, 1 = Revoke { 0: NodeId }, 2 = Replace { 0: Box<Newcomer>, 1: Box<Heritage> },
        3 = Ban { 0: Box<Ban> }, 4 = RevokeName { 0: NodeId, 1: String },
        5 = InStart { 0: Box<Newcomer>, 1: Option<Box<Heritage>>, 2: [u8; 4] },
        6 = AfterDepartures { 0: Box<Newcomer>, 1: Option<Box<Heritage>>, 2: [u8; 4], 3: Vec<DepartureId> },
    }
}

impl Newcomer {
    pub fn listing(&self) -> Listing<'_> {
        Listing { name: &self.name, kind: &self.kind, capabilities: self.capabilities.clone() }
    }
}

impl Edit {
    /// In the shortest form that has all of this.
    pub fn enrol(newcomer: Newcomer, heritage: Heritage, start: [u8; 4], departures: Vec<DepartureId>) -> Self {
        let heritage = (heritage != Heritage::default()).then(|| Box::new(heritage));
        match departures.is_empty() {
            true => Self::InStart(Box::new(newcomer), heritage, start),
            false => Self::AfterDepartures(Box::new(newcomer), heritage, start, departures),
        }
    }

    fn signed_bytes(&self) -> Vec<u8> {
        layout::to_bytes::<Signed>(&("echelon 1 amendment", self))
    }
}

impl Amendment {
    pub fn sign(change: Edit, ic: &Credentials) -> Self {
        Self::sign_marked(change, ic, &[])
    }

    /// One change makes a record of its own under each [mark](sign_marked).
    pub fn sign_marked(change: Edit, ic: &Credentials, mark: &[u8]) -> Self {
        Self { signature: sign_marked(&ic.signing_key(), mark, &change.signed_bytes()), change }
    }

    pub fn has_mark(&self, ic: &Credentials, mark: &[u8]) -> bool {
        mark_test(&ic.signing_key(), mark)(&self.change.signed_bytes(), &self.signature)
    }

    pub fn id(&self) -> AmendmentId {
        let device = match &self.change {
            Edit::Enrol(newcomer)
            | Edit::Replace(newcomer, _)
            | Edit::InStart(newcomer, ..)
            | Edit::AfterDepartures(newcomer, ..) => newcomer.device,
            Edit::Revoke(device) | Edit::RevokeName(device, _) => *device,
            Edit::Ban(ban) => ban.by,
        };
        let [a, b, c, d, ..] = *self.signature.r_bytes();
        AmendmentId { device, tag: u32::from_be_bytes([a, b, c, d]) }
    }

    pub fn newcomer(&self) -> Option<&Newcomer> {
        match &self.change {
            Edit::Enrol(newcomer)
            | Edit::Replace(newcomer, _)
            | Edit::InStart(newcomer, ..)
            | Edit::AfterDepartures(newcomer, ..) => Some(newcomer),
            Edit::Revoke(_) | Edit::RevokeName(..) | Edit::Ban(_) => None,
        }
    }

    pub fn heritage(&self) -> Option<&Heritage> {
        match &self.change {
            Edit::Replace(_, heritage) => Some(heritage),
            Edit::InStart(_, heritage, _) | Edit::AfterDepartures(_, heritage, ..) => heritage.as_deref(),
            _ => None,
        }
    }

    pub fn start(&self) -> Option<[u8; 4]> {
        if let Edit::InStart(.., start) | Edit::AfterDepartures(.., start, _) = self.change {
            Some(start)
        } else {
            None
        }
    }

    /// For an enrolment, the last departures of its crew that its post held. One from a release without departures names none.
    pub fn departures(&self) -> &[DepartureId] {
        if let Edit::AfterDepartures(.., departures) = &self.change { departures } else { &[] }
    }

    pub fn revoked_name(&self) -> Option<&str> {
        if let Edit::RevokeName(_, name) = &self.change { Some(name) } else { None }
    }

    pub fn ban(&self) -> Option<&Ban> {
        if let Edit::Ban(ban) = &self.change { Some(ban) } else { None }
    }

    /// The devices whose keys it kills.
    pub fn retires(&self) -> &[NodeId] {
        match &self.change {
            Edit::Revoke(device) | Edit::RevokeName(device, _) => std::slice::from_ref(device),
            _ => self.newcomer().map_or(&[], |newcomer| &newcomer.replaces),
        }
    }

    pub fn is_well_formed(&self, Incident { tree, settings, .. }: &Incident) -> bool {
        let is_sound = |Newcomer { device, name, kind, capabilities, replaces, .. }: &Newcomer| {
            let is_listed = |&(place, amount): &(u8, i32)| {
                usize::from(place) < settings.catalogue.capabilities.len() && amount >= 0
            };
            tree.is_spare(*device)
                && !replaces.contains(device)
                && name::check(name).and(name::check(kind)).is_ok()
                && capabilities.iter().all(is_listed)
        };
        self.retires().iter().all(|&device| tree.is_device(device))
            && self.newcomer().is_none_or(is_sound)
            && self.departures().iter().all(|departure| tree.is_crew(departure.crew))
            && self.revoked_name().is_none_or(|name| name::check(name).is_ok())
            && self.ban().is_none_or(|ban| tree.has(ban.by))
    }

    pub fn is_under(&self, key: &[u8; 32]) -> bool {
        crate::is_signed(key, &self.change.signed_bytes(), &self.signature)
    }

    pub fn is_by(&self, incident: &Incident, post: NodeId) -> bool {
        let key = incident.keys.unit(&incident.tree, post);
        key.is_some_and(|key| self.is_under(key.as_bytes()))
    }

    /// Whether a revoked post has signed it, or for a ban its signer's certificate, and the revocation does not keep that.
    pub fn is_by_thief(&self, incident @ Incident { tree, keys, .. }: &Incident) -> bool {
        let mut robbed = tree.chain_of_command(tree.top()).filter(|&post| tree.was_robbed(post));
        robbed.any(|post| match self.ban() {
            Some(_) => !self.is_genuine(incident),
            None => keys.is_by_thief(tree, post, &self.change.signed_bytes(), &self.signature),
        })
    }

    pub fn is_genuine(&self, incident: &Incident) -> bool {
        let bytes = self.change.signed_bytes();
        match self.ban() {
            Some(ban) => ban.signed_with(self.signature).holds(incident, &bytes),
            None => incident.keys.is_by_post(&incident.tree, &bytes, &self.signature),
        }
    }
}
