//! Where a replacement radio must end. The contest for a call sign's crew does not begin again with each radio.

use echelon_incident::NodeId;

use crate::facts::Fate;
use crate::history::Micros;
use crate::spans::NEVER;
use crate::time::SECOND;
use crate::truth::Truth;
use crate::truth::orders::Order;
use crate::truth::placement::Cause;

/// A choice is surely the later by this much, though its age has come by way of an enrolment.
const LATER_BY: Micros = 15 * SECOND;

/// The crew of a reassignment, or of an enrolment that names one, that is surely the last choice for a replaced call sign. There is
/// none if a unit has restarted, as that loses ages, or if the present radio has moved itself.
pub fn last_word(truth: &Truth, device: NodeId) -> Option<NodeId> {
    let (faults, placement) = (&truth.facts.faults, truth.placements.of(device));
    let changes =
        truth.facts.changes.iter().filter(|write| write.value.device == device && write.call.fate != Fate::Refused);
    let enrolment =
        changes.clone().max_by_key(|write| write.call.sent).filter(|write| write.call.fate == Fate::Saved)?;
    let losses = faults.of(device).losses.iter();
    let radio =
        losses.filter(|loss| loss.is_new_radio).map(|loss| loss.started).find(|&at| at >= enrolment.call.sent)?;

    let may_list =
        |order: &&Order| order.is_reassign() && (order.target == device || placement.units.contains(&order.target));
    let orders: Vec<&Order> = truth.orders.iter().filter(may_list).collect();
    let own_moves =
        placement.moves.iter().filter(|moved| moved.cause == Cause::Own).map(|moved| moved.version.done).max();
    let first = orders.iter().map(|order| order.sent).fold(enrolment.call.sent, Micros::min);
    if own_moves >= Some(enrolment.call.sent)
        || truth.tree.units().any(|unit| faults.of(unit).started_within(first, NEVER))
    {
        return None;
    }

    let named = changes.filter(|write| write.value.names_crew).map(|write| write.call.done).max();
    let last = orders.iter().max_by_key(|order| order.done);
    if enrolment.value.names_crew && last.is_none_or(|order| order.done < enrolment.call.sent) {
        return enrolment.value.crew;
    }
    let last = last.filter(|order| order.stands_until() == NEVER)?;
    let others = orders.iter().filter(|order| order.id != last.id).map(|order| order.done).chain(named).max();
    let is_last = others.is_none_or(|done| done.saturating_add(LATER_BY) < last.sent)
        && own_moves.is_none_or(|done| truth.knew_since(device, last.issuer, last.sent) > done);
    let shown =
        placement.moves.iter().find(|moved| moved.cause == Cause::Order(last.id) && moved.version.done > radio)?;
    is_last.then_some(shown.version.value)
}
