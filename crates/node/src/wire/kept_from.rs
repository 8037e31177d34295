//! How a copy of an order names the revoked radios that its receiver may not know of, and how two units find that there are none.

use std::sync::Arc;

use echelon_crdt::{Body, Cancel, IdSet, fingerprint};
use echelon_incident::Topology;
use serde::{Deserialize, Serialize};

use super::Signed;
use super::dense::DenseSet;

/// Stands for a set of radios. That of no radio is zero.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RadiosDigest([u8; 6]);

impl From<&IdSet> for RadiosDigest {
    fn from(radios: &IdSet) -> Self {
        let [digest @ .., _, _] = if radios.is_empty() { 0 } else { fingerprint(radios) }.to_le_bytes();
        Self(digest)
    }
}

/// What one unit tells another of the revocations that it has. One that has said nothing has the default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    /// Of the radios whose revocations it holds.
    pub(crate) held: RadiosDigest,
    /// Whether it has been told of others, and waits for those.
    pub(crate) awaits_more: bool,
    /// Of the last long list that it has had from the receiver.
    pub(crate) last_list: RadiosDigest,
}

/// It is not signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RadioList {
    Whole(DenseSet),
    /// A long one that the receiver has said that it has.
    Again(RadiosDigest),
}

impl RadioList {
    /// With so many runs, an order of any size is still within `Item::BYTES_MAX`.
    pub(crate) const RUNS_MAX: usize = 12_000;

    /// Whether its digest is shorter.
    pub(crate) fn is_long(radios: &IdSet) -> bool {
        radios.runs().len() > 2
    }

    pub fn of(radios: &IdSet) -> Self {
        Self::Whole(radios.into())
    }

    pub(super) fn fits(&self, tree: &Topology) -> bool {
        let Self::Whole(dense) = self else { return true };
        dense.expand().is_some_and(|radios| radios.runs().len() <= Self::RUNS_MAX && tree.are_devices(&radios))
    }
}

/// The form that the copy would have without its list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unlisted {
    Body,
    Hearsay,
    Ended(Arc<Cancel>),
}

impl Signed {
    pub fn kept_from(self, list: RadioList) -> Self {
        let listed = |body: Arc<Body>, form| Self::KeptFrom(body, Box::new((form, list)));
        match self {
            Self::Body(body) => listed(body, Unlisted::Body),
            Self::Hearsay(body) => listed(body, Unlisted::Hearsay),
            Self::Ended(cancel, body) => listed(body, Unlisted::Ended(cancel)),
            other => other,
        }
    }

    /// Undoes `kept_from`.
    pub(crate) fn without_list(self) -> (Self, Option<RadioList>) {
        let Self::KeptFrom(body, listed) = self else { return (self, None) };
        let (form, list) = *listed;
        let signed = match form {
            Unlisted::Body => Self::Body(body),
            Unlisted::Hearsay => Self::Hearsay(body),
            Unlisted::Ended(cancel) => Self::Ended(cancel, body),
        };
        (signed, Some(list))
    }
}
