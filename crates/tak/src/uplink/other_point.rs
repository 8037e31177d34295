//! After a boot, the gateway may not know whether the handset that gave the radio's position was still there when the holder called.
//!
//! The position stays with that handset, as it may be the caller's. But a handset that is there now may be the caller's instead, so
//! command gets its point too. That goes as a mayday which stays at its point, since only those are on every map and beside the call.

use echelon_api::Position;

use super::{Emergency, Errand};
use crate::cot::Alert;
use crate::cot::write::Contact;
use crate::handset::Notes;
use crate::server::Gateway;

const WHAT: &str = "Other point for this radio's mayday";
const WHY: &str =
    "That mayday's point is from before the radio restarted, and may be old. This is another handset on the radio.";
const TOLD: &str = "This radio has a mayday open, at a point that may be old. Command is sent your position beside it.";

/// For a handset whose fix has been refused, as another gives the radio's position. It is raised once for each call and handset.
pub fn raise_other_point(gateway: &Gateway, handset: &Contact, point: Position, notes: &Notes) {
    let uplink = &gateway.uplink;
    let Some(uid) = call_in_doubt(gateway).map(|id| format!("{id} {}", handset.uid)) else { return };
    let is_waiting = uplink.errands.0.borrow().emergencies().any(|waiting| waiting.alert.uid == uid);
    if is_waiting || !uplink.calls.of_alert(&uid).is_empty() {
        return;
    }
    let (what, callsign, remarks) = (WHAT.into(), Some(handset.callsign.clone()), WHY.into());
    let alert = Alert {
        uid,
        what,
        callsign,
        remarks,
        position: Some(point),
        error_m: None,
        is_rough: false,
        is_damaged: false,
    };
    let emergency = Emergency { alert, caller: Some(handset.uid.clone()), first_part: None, is_passed_on: true };
    // The handset has not called, so it is told nothing of how a call has fared.
    uplink.errands.add(gateway, Errand::Raise(emergency), super::Giver::default());
    notes.say(TOLD);
}

/// The id of the newest call that was raised on the radio itself, if its point is in doubt.
fn call_in_doubt(gateway: &Gateway) -> Option<String> {
    let (uplink, board) = (&gateway.uplink, gateway.feeds.maydays.borrow());
    let call = *uplink.holders_calls(gateway, board.open.iter().map(|open| &open.mayday)).first()?;
    let is_kept = uplink.holder().is_none() && uplink.positions.present_carrier().is_some();
    (board.is_loaded && is_kept && uplink.positions.presence.borrow().is_in_doubt_at(call)).then(|| call.id.clone())
}
