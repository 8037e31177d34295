//! A node's bans of its TAK gateway's certificates.

use std::sync::Arc;

use echelon_api::{ApiError, ErrorCode};
use echelon_incident::Ban;

use super::{Draft, Drafting};
use crate::client::{Outcome, bad_request};
use crate::disk::{Effect, Row, put};

impl Drafting<'_> {
    /// Banning a certificate again signs the same record, and so changes nothing.
    pub(super) fn draft_ban(&self, draft: &mut Draft, asked: &echelon_api::Ban) -> Outcome<echelon_api::Ban> {
        let fingerprint = hex::FromHex::from_hex(&asked.certificate)
            .map_err(|_| bad_request("certificate must be a fingerprint of 32 hexadecimal digits"))?;
        let (ban, amendments) = (Arc::new(Ban::sign(fingerprint, self.credentials)), &self.replica.amendments);
        if amendments.bans_by(self.me).count() >= Ban::PER_NODE_MAX && !amendments.records().contains_key(&ban.id()) {
            let message = format!("a node keeps {} bans at most, and this one has as many", Ban::PER_NODE_MAX);
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        draft.own.writes.push(put(Row::Amendment(ban.id()).key(), &ban));
        draft.own.effects.push(Effect::Amendment(ban));
        draft.amends = true;
        Ok(echelon_api::Ban { certificate: hex::encode(fingerprint) })
    }
}
