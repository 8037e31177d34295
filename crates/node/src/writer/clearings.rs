//! A client's clearing of a mayday.

use echelon_api::{
    ApiError, CLEAR_KIND, Cleared, CommandKind, ErrorCode, EventClass, NewCommand, NewEvent, TEXT_BYTES_MAX,
};
use echelon_crdt::{Action, Clearing, Entry, EventId, Stamp, TrackId};
use echelon_incident::NodeId;

use super::{Draft, Drafting};
use crate::client::{Outcome, bad_request, check_length};
use crate::disk::{Effect, put_clearing};
use crate::replica::{cleared_by, clearing_text, parse_clearing};
use crate::signing::{Statement, proof_of, seal_of, sign_clearing};

/// The notice that tells a device's holder of a clearing lasts a shift. The clearing itself is for good.
const NOTICE_EXPIRES_S: u32 = 12 * 3_600;

impl Drafting<'_> {
    /// A mayday that this node may clear, and the clearing that it has already.
    fn find_mayday(&self, name: &str) -> Outcome<(EventId, Option<Clearing>)> {
        let (maydays, id) = (&self.replica.maydays, self.parse_mayday_name(name));
        let may_clear = |radio: NodeId| {
            self.replica.placed_in(self.me).contains(radio.0) || self.replica.amendments.speaks_for(self.me, radio)
        };
        let is_listed = |id: &EventId| may_clear(id.device()) && maydays.open().contains_key(id);
        let known = id.map(|id| self.saver.clearing(maydays, id)).transpose()?.flatten();
        let known = known.filter(|clearing| id.is_none_or(|id| !maydays.is_open_despite(id, clearing)));
        let may_be_ours = |id: EventId| match self.progress.ready {
            true => !may_clear(id.device()) && self.staleness(self.me).0,
            false => !is_listed(&id) && known.is_none(),
        };
        if !self.is_device && id.is_some_and(may_be_ours) {
            return Err(self.cannot_tell(&format!("whether mayday {name:?} is its own"), "clear it from a unit above"));
        }
        // The answer must not depend on whether the mayday has got here yet.
        if let Some(caller) = id.map(|id| id.device()).filter(|&caller| !may_clear(caller)) {
            let message = format!("only {} or a unit above it can clear this mayday", self.name(caller));
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        let Some(id) = id.filter(|id| known.is_some() || maydays.open().contains_key(id)) else {
            let message = format!("this node holds no mayday {name:?}; give an id from its list of maydays");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        };
        Ok((id, known))
    }

    /// Every node takes a device's event of this kind and text for a clearing, so a client can send only one that surely clears nothing.
    /// Any start of which this radio knows nothing may be its own, on a disk that it has lost.
    pub(super) fn refuse_false_clearing(&self, event: &NewEvent) -> Outcome<()> {
        let is_of_kind = event.class == EventClass::Critical && event.kind.as_deref() == Some(CLEAR_KIND);
        let Some(text) = event.text.as_deref().filter(|_| is_of_kind) else { return Ok(()) };
        let Some((named, _)) = parse_clearing(self.me, text) else { return Ok(()) };
        let (maydays, start) = (&self.replica.maydays, named.track.incarnation);
        let of = |device| TrackId { device, ..named.track }.event(named.number);
        let radios = Vec::from_iter(self.replica.amendments.with_replaced(self.me));
        let is_open = |device| maydays.open().contains_key(&of(device));
        let is_accounted_for = start == self.incarnation
            || maydays.callers().any(is_open)
            || radios.iter().any(|&radio| maydays.is_cleared(of(radio)) == Some(true));
        if !is_accounted_for || radios.into_iter().any(is_open) {
            return Err(bad_request(
                "an event of the kind `clear` with this text could clear a mayday; nothing was saved. \
                 To clear it, use POST /v1/maydays/{id}/clear. Otherwise give another kind",
            ));
        }
        Ok(())
    }

    /// A notice is about to be cancelled. If it is release 0.2's only record of a clearing, the mayday must not open again.
    pub(super) fn keep_old_clearing(&self, draft: &mut Draft, notice: &Entry) -> Outcome<()> {
        let is_only_record = !notice.is_dead() && notice.header.expires_s.is_none();
        if let Some((id, reason)) = cleared_by(notice).filter(|(id, _)| is_only_record && id.fits(&self.incident.tree))
            && self.replica.maydays.open().get(&id).is_none_or(|open| open.seal.is_none())
            && self.saver.clearing(&self.replica.maydays, id)?.is_none()
        {
            let clearing = sign_clearing(self.signing_key, self.me, id, reason);
            draft.own.writes.push(put_clearing(id, &clearing));
            draft.own.effects.push(Effect::Clearing(id, clearing));
        }
        Ok(())
    }

    /// Of an open mayday.
    fn own_clearing(&self, id: EventId) -> Outcome<Clearing> {
        let stamp = self.saver.mayday(&self.replica.maydays, id)?.map(|call| call.event.stamp()).unwrap_or_default();
        let proof = proof_of(self.signing_key, id, stamp.token);
        Ok(match self.replica.maydays.open()[&id].seal {
            None => Clearing::Own(None),
            Some(seal) if seal == seal_of(id.device(), proof) => Clearing::ByCaller(proof, None),
            Some(seal) => {
                let signature = Statement::ClearSealed(id, seal, "").sign_as_radio(self.credentials);
                Clearing::ByRadio { seal, signature: Box::new(signature), copied_from: None }
            }
        })
    }

    /// Of an open mayday, with the action of the notice that carries it.
    fn unit_clearing(&self, id: EventId, reason: &str) -> (Clearing, Action) {
        let (unit, text) = (self.me, reason.to_owned());
        match self.replica.maydays.open()[&id].seal {
            Some(seal) => {
                let signature = Statement::ClearSealed(id, seal, reason).sign(self.signing_key);
                (
                    Clearing::SealedByUnit { unit, text, seal, signature, copied_from: None },
                    Action::ClearSealed(Box::new((seal, signature))),
                )
            }
            None => {
                let signature = Statement::Clear(id, reason).sign(self.signing_key);
                (Clearing::ByUnit { unit, text, signature }, Action::Clear(Box::new(signature)))
            }
        }
    }

    pub(super) fn draft_clearing(&self, draft: &mut Draft, name: &str, reason: &str) -> Outcome<Cleared> {
        let (id, known) = self.find_mayday(name)?;
        check_length("text", reason, TEXT_BYTES_MAX - clearing_text(id, "").len() - 1)?;
        // The notice's text must give the signed reason back.
        let reason = reason.trim();
        let (text, first_effect) = (clearing_text(id, reason), draft.own.effects.len());
        let (clearing, notice) = match known {
            Some(known) if let Some((unit, _)) = known.by_unit().filter(|_| !self.is_device) => {
                let message = format!("this mayday has been cleared already, by {}", self.name(unit));
                return Err(ApiError::new(ErrorCode::Conflict, message));
            }
            // It may not have reached the disk yet.
            Some(known) => {
                draft.own.writes.push(put_clearing(id, &known));
                return Ok(Cleared { id: self.mayday_name(id), notice: None });
            }
            None if self.is_device => {
                self.require_room_for_own_clearing(id.device())?;
                let (class, kind, text) = (EventClass::Critical, Some(CLEAR_KIND.to_owned()), Some(text));
                let clearing = self.own_clearing(id)?;
                let proof = if let Clearing::ByCaller(proof, _) = clearing { Some(proof) } else { None };
                let event = NewEvent { kind, text, ..NewEvent::new(class) };
                self.draft_event(draft, &event, Stamp { proof, ..Stamp::default() })?;
                (clearing, None)
            }
            None => {
                let (kind, target) = (CommandKind::Notice, self.name(id.device()));
                let notice = NewCommand { expires_s: Some(NOTICE_EXPIRES_S), ..NewCommand::new(kind, target, text) };
                let (clearing, action) = self.unit_clearing(id, reason);
                (clearing, Some(self.draft_command(draft, &notice, id.device(), Some(action))?.id))
            }
        };
        draft.own.writes.push(put_clearing(id, &clearing));
        // Its notice or event would find it on the disk, and take it to be counted already.
        draft.own.effects.insert(first_effect, Effect::Clearing(id, clearing));
        Ok(Cleared { id: self.mayday_name(id), notice })
    }
}
