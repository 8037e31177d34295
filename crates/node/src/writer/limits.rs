//! Refuses the critical event or the clearing that would take a device past its [limits](crate::replica::limits).

use echelon_api::{ApiError, ErrorCode, EventClass, NewEvent, is_mayday_kind};
use echelon_incident::NodeId;

use super::{Draft, Drafting};
use crate::client::Outcome;
use crate::disk::Effect;
use crate::replica::limits::{OWN_CLEARED_MAX, OWN_OPEN_MAX, OWN_RECORDS_MAX};

impl Drafting<'_> {
    /// A mayday is refused only while thousands of others have raised the same alarm.
    pub(super) fn require_room_for(&self, draft: &Draft, event: &NewEvent) -> Outcome<()> {
        let drafted = |is_of_kind: fn(&&Effect) -> bool| draft.own.effects.iter().filter(is_of_kind).count();
        let maydays = || drafted(|effect| matches!(effect, Effect::Mayday(..)));
        let criticals = || drafted(|effect| matches!(effect, Effect::Mayday(..) | Effect::Critical(..))) as u64;
        let is_mayday = event.kind.as_deref().is_some_and(is_mayday_kind);
        let message = if is_mayday && self.replica.maydays.open_of(self.me).count() + maydays() >= OWN_OPEN_MAX {
            format!(
                "this radio has {OWN_OPEN_MAX} maydays open, and they all stand; this one was not saved. Clear one first"
            )
        } else if !is_mayday
            && event.class == EventClass::Critical
            && self.replica.records_of(self.me) + criticals() >= OWN_RECORDS_MAX
        {
            format!(
                "this radio has had {OWN_RECORDS_MAX} critical events and starts; nothing was saved. It still takes maydays \
                 and telemetry. For more, have ic give it a new key with `echelon enrol NAME --replace`"
            )
        } else {
            return Ok(());
        };
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    pub(super) fn require_room_for_own_clearing(&self, caller: NodeId) -> Outcome<()> {
        if self.replica.cleared_count(caller) < OWN_CLEARED_MAX {
            return Ok(());
        }
        let message = format!(
            "{OWN_CLEARED_MAX} maydays of this radio have been cleared, and it can clear no more; this one stands. Have a unit above clear it"
        );
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }
}
