//! A mayday follows the radio, and a radio with a GPS of its own may be where the caller is not.
//!
//! So a call follows the radio only while its caller's last point is on the receiver's recent trail. Once it is not, the call is raised
//! apart, and every node draws its earlier maydays at that point. A caller who has fallen silent may have been left behind.

use std::collections::BTreeMap;
use std::time::Duration;

use echelon_api::Position;

use super::calls::{Call, Heard, State};
use super::emergencies::{Emergency, SAME_PLACE_DEGREES};
use crate::cot::Alert;
use crate::moment::Moment;
use crate::server::Gateway;

const METRES_PER_DEGREE: f64 = 111_000.0;
/// A handset's fix may be this many fixes ahead of the receiver's.
const LEAD: f64 = 2.0;
/// How long a gateway that has started waits for its handsets to say where they are.
const RETURN_WAIT: Duration = Duration::from_secs(20);

fn is_off(trail: &[Position], point: Position, degrees: f64) -> bool {
    let ahead = trail.last_chunk().map(|[from, to]: &[Position; 2]| Position {
        lat: to.lat + LEAD * (to.lat - from.lat),
        lon: to.lon + LEAD * (to.lon - from.lon),
    });
    let is_far = |fix: &Position| (fix.lat - point.lat).abs().max((fix.lon - point.lon).abs()) > degrees;
    !trail.is_empty() && trail.iter().chain(&ahead).all(is_far)
}

/// The last open call of an alert that says whether its caller is with the radio.
fn last_word(calls: impl IntoIterator<Item = Call>) -> Option<Call> {
    let tells = |call: &Call| call.state == State::Open && (!call.is_passed_on || call.has_left());
    calls.into_iter().filter(tells).max_by_key(|call| call.serial)
}

/// Whether the radio's GPS has it away from this alert's point.
pub fn has_left(gateway: &Gateway, alert: &Alert, trail: &[Position]) -> bool {
    let Some(point) = alert.position else { return false };
    // A caller at the edge must not open a mayday with every step.
    let was_away = last_word(gateway.uplink.calls.of_alert(&alert.uid)).is_some_and(|call| call.has_left());
    let reach = SAME_PLACE_DEGREES / if was_away { 2.0 } else { 1.0 };
    let error = alert.error_m.filter(|_| alert.is_rough).unwrap_or(0.0) / METRES_PER_DEGREE;
    is_off(trail, point, reach + error)
}

/// The call as its caller would make it at the last place that it has given.
fn as_last_heard(gateway: &Gateway, call: &Call) -> Option<Heard> {
    let mut heard = call.clone().take_alert()?;
    let fix = heard.handset.as_ref().and_then(|uid| gateway.histories.with(uid, |past| past.last_fix()));
    if let Some((point, at)) = fix.filter(|(_, at)| at.least_age() < heard.heard_at.least_age()) {
        let Emergency { alert, caller, .. } = &mut heard.emergency;
        (alert.position, alert.error_m, alert.is_rough) = (Some(point), None, false);
        (*caller, heard.heard_at) = (heard.handset.clone(), at);
    }
    Some(heard)
}

/// Raises apart each call whose caller the radio has left, or who has left it. An app may send its alert only once.
pub fn review(gateway: &Gateway, trail: &[Position], started_at: Moment) {
    let (calls, errands) = (&gateway.uplink.calls, &gateway.uplink.errands);
    let mut by_alert = BTreeMap::<_, Vec<_>>::new();
    for call in calls.0.borrow().iter().filter(|call| call.state == State::Open && !trail.is_empty()) {
        by_alert.entry(call.uid.clone()).or_default().push(call.clone());
    }
    let is_settled = |call: &Call| {
        errands.last_cancel(&call.uid, u64::MAX).is_none()
            && errands.0.borrow().emergencies().all(|waiting| waiting.alert.uid != call.uid)
    };
    for call in by_alert.into_values().filter_map(last_word).filter(|call| !call.has_left() && is_settled(call)) {
        let Some(Heard { emergency, handset, notes, heard_at }) = as_last_heard(gateway, &call) else { continue };
        let may_return = started_at.least_age() < RETURN_WAIT.min(heard_at.least_age());
        if !may_return && has_left(gateway, &emergency.alert, trail) {
            errands.raise_again(gateway, emergency.left(), handset, notes, heard_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handset_in_a_fast_engine_is_on_its_trail() {
        let north = |metres: i32| Position { lat: 40.0 + f64::from(metres) / METRES_PER_DEGREE, lon: -120.0 };
        let trail = Vec::from_iter((0..10).map(|second| north(30 * second)));
        let verdicts = [-100, 15, 270, 360, 400].map(|metres| is_off(&trail, north(metres), SAME_PLACE_DEGREES));
        assert_eq!(verdicts, [true, false, false, false, true]);
    }
}
