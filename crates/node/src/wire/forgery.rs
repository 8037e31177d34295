//! Something that a stolen relay has signed, unknown to the post that replaced it. It goes to the posts as evidence, and has no effect.

use echelon_crdt::{Clearing, CommandId, EventId, Header};
use echelon_incident::{Incident, NodeId};
use serde::{Deserialize, Serialize};

use super::Signed;
use crate::signing::Statement;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Forgery {
    /// An order, or a cancellation.
    Command(CommandId, Header, Signed),
    Clearing(EventId, Clearing),
}

impl Forgery {
    /// The unit whose stolen key made it, if one did.
    pub fn thief(&self, incident: &Incident) -> Option<NodeId> {
        let (statement, unit, signature) = match self {
            Self::Command(id, header, signed) => match (signed.cancel(), signed.body()) {
                (Some(cancel), _) => (Statement::Cancel(*id, header), cancel.by, &cancel.signature),
                (None, body) => (Statement::of_command(*id, header, body?), id.issuer(), &body?.signature),
            },
            Self::Clearing(id, Clearing::SealedByUnit { unit, text, seal, signature, copied_from }) => {
                (Statement::ClearSealed(copied_from.unwrap_or(*id), *seal, text), *unit, signature)
            }
            Self::Clearing(id, Clearing::ByUnit { unit, text, signature }) => {
                (Statement::Clear(*id, text), *unit, signature)
            }
            Self::Clearing(..) => return None,
        };
        statement.is_by_thief(incident, unit, signature).then_some(unit)
    }
}
