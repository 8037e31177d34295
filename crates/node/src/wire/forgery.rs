//! Something that a stolen relay has signed, unknown to the post that replaced it. It goes to the posts as evidence, and has no effect.

use std::sync::Arc;

use echelon_crdt::{Clearing, CommandId, EventId, Header};
use echelon_incident::{Incident, NodeId, TreeChange};
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::Signed;
use crate::signing::Statement;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Forgery {
    /// An order, or a cancellation.
    Command(CommandId, Header, Signed),
    Clearing(EventId, Clearing),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub forgery: Forgery,
    /// The void change that gave the thief its key, if a stolen post made that relay. No other item brings a void change.
    pub relay: Option<Arc<TreeChange>>,
}

impl Forgery {
    /// What was signed, in which unit's name, and the signature.
    fn signed(&self) -> Option<(Statement<'_>, NodeId, &Signature)> {
        Some(match self {
            Self::Command(id, header, signed) => match (signed.cancel(), signed.body()) {
                (Some(cancel), _) => (Statement::of_cancel(*id, header, cancel), cancel.by, &cancel.signature),
                (None, body) => (Statement::of_command(*id, header, body?), id.issuer(), &body?.signature),
            },
            Self::Clearing(id, Clearing::SealedByUnit { unit, text, seal, signature, copied_from }) => {
                (Statement::ClearSealed(copied_from.unwrap_or(*id), *seal, text), *unit, signature)
            }
            Self::Clearing(id, Clearing::ByUnit { unit, text, signature }) => {
                (Statement::Clear(*id, text), *unit, signature)
            }
            Self::Clearing(..) => return None,
        })
    }
}

impl Evidence {
    pub fn new(incident: &Incident, forgery: Forgery) -> Self {
        let relay = forgery.signed().and_then(|(statement, unit, signature)| {
            incident.tree.void_relays_of(unit).find(|it| statement.is_by_void_relay(incident, it, signature)).cloned()
        });
        Self { forgery, relay }
    }

    /// The unit in whose name a thief has signed it, if one has.
    pub fn thief(&self, incident: &Incident) -> Option<NodeId> {
        let (statement, unit, signature) = self.forgery.signed()?;
        (statement.is_by_thief(incident, unit, signature) || self.is_by_its_relay(incident)).then_some(unit)
    }

    /// Whether the change that comes with it is void, and gave the key that has signed it.
    pub fn is_by_its_relay(&self, incident: &Incident) -> bool {
        self.forgery.signed().zip(self.relay.as_deref()).is_some_and(|((statement, unit, signature), void)| {
            void.unit == unit && void.is_by_thief(incident) && statement.is_by_void_relay(incident, void, signature)
        })
    }
}
