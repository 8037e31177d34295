//! What every node of an incident is told in advance: the tree, the catalogue, the radios and the keys.

pub mod address;
mod amendment;
mod ban;
mod callers;
mod catalogue;
mod channels;
mod departure;
mod deputy;
mod id_set;
mod keys;
pub mod layout;
mod leaders;
mod listings;
pub mod name;
mod nets;
mod ranges;
mod repeaters;
mod roster;
mod settings;
mod shape;
mod topology;
mod tree;
mod tree_change;
pub mod uplinks;

use std::sync::{Arc, OnceLock};

pub use amendment::{Amendment, AmendmentId, Edit, Heritage, Newcomer};
pub use ban::Ban;
pub use catalogue::{Catalogue, ReadingKind, Worst};
pub use channels::Channels;
pub use departure::{Cause, Departure, DepartureId, DepartureKey};
pub use deputy::DEPUTY_NAME;
pub use id_set::IdSet;
pub use keys::{Authority, Credentials, Deed, PublicKeys, RadioSignature, is_signed, mark_test, sign_marked};
pub use leaders::LEADERS_MAX;
pub use listings::{Amounts, Listing, Listings};
pub use nets::{NetSettings, Role, Waits};
pub use ranges::Ranges;
pub use repeaters::{FirstRepeater, REPEATER};
pub use roster::{RepeaterRow, Roster};
pub use settings::{Duplex, Radio, SettingError, Settings, within};
pub use shape::Shape;
pub use topology::{Addressed, Held, Rank, Topology};
pub use tree::{NodeId, Tier, Tree};
pub use tree_change::{Act, Part, Retirees, TreeChange, TreeChangeId, Version, signature_digest};

/// Everything public about an incident. Every node starts from the same one.
#[derive(Debug, Clone)]
pub struct Incident {
    /// What a node asks.
    pub tree: Topology,
    /// The tree as `init` numbered it, for what makes an incident or tests one.
    pub founding: Arc<Tree>,
    /// The changes that add the repeaters that it began with, which `tree` has too.
    pub first_repeaters: Arc<[Arc<TreeChange>]>,
    pub settings: Settings,
    pub keys: Arc<PublicKeys>,
    /// Whether the roster has capabilities by their places, and its file does not say what those stood for.
    pub has_unnamed_capabilities: bool,
    fingerprint: OnceLock<[u8; 32]>,
}

impl Incident {
    pub fn new(tree: Tree, settings: Settings, authority: &Authority) -> Result<Self, SettingError> {
        settings.validate()?;
        let keys = authority.public_keys(&tree);
        Ok(Self::from_parts(tree, settings, keys))
    }

    pub fn from_parts(tree: Tree, settings: Settings, keys: PublicKeys) -> Self {
        let (founding, keys) = (Arc::new(tree), Arc::new(keys));
        Self {
            tree: Topology::from(founding.clone()).with_keys(keys.clone()),
            founding,
            first_repeaters: Arc::default(),
            settings,
            keys,
            has_unnamed_capabilities: false,
            fingerprint: OnceLock::new(),
        }
    }

    /// With the changes to the tree that these credentials bring. `None` unless all are of this incident.
    pub fn as_known_to(&self, credentials: &Credentials) -> Option<Self> {
        credentials.tree_changes.iter().try_fold(self.clone(), |known, change| {
            let holds = change.is_well_formed(&known.tree) && change.is_genuine(&known);
            holds.then(|| known.with_tree(known.tree.with_changes([change.clone()])))
        })
    }

    /// Whether these are a node's of this incident, with its enrolment if it needs one.
    pub fn owns(&self, credentials: &Credentials) -> bool {
        self.as_known_to(credentials).is_some_and(|known| known.has_issued(credentials))
    }

    fn has_issued(&self, credentials: &Credentials) -> bool {
        let is_enrolled = |enrolment: &Amendment| {
            enrolment.newcomer().is_some_and(|newcomer| newcomer.device == credentials.node)
                && enrolment.is_well_formed(self)
                && enrolment.is_genuine(self)
        };
        let (tree, node) = (&self.tree, credentials.node);
        let is_listed = tree.is_listed(node) && (!tree.is_deputy(node) || tree.deputy().is_some());
        self.keys.issued(&self.tree, credentials) && credentials.enrolment.as_deref().map_or(is_listed, is_enrolled)
    }

    /// The start of [`Self::fingerprint`], for clients.
    pub fn fingerprint_text(&self) -> String {
        blake3::Hash::from(self.fingerprint()).to_hex()[..16].to_owned()
    }

    /// Covers all that two nodes must agree on to understand each other's frames. It is worked out once, as it
    /// reads the whole tree and a simulator's nodes share one incident.
    pub fn fingerprint(&self) -> [u8; 32] {
        let agreed = (self.keys.authority_bytes(), &*self.founding, &self.settings.catalogue);
        *self
            .fingerprint
            .get_or_init(|| blake3::hash(&postcard::to_stdvec(&agreed).expect("settings serialise")).into())
    }
}
