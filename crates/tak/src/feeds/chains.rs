//! Whose orders a node is under now. Until a move is saved everywhere, more chains bind it than the one that its status has.

use echelon_api::{Command, Request, Status, Superior};
use echelon_daemon::CallError;

use crate::node::{Node, ask};
use crate::server::Role;

/// Whether an order names this node or a unit above it.
pub fn names(status: &Status, order: &Command) -> bool {
    let own = Role::from(status).addressed_as;
    let is_ours = |target: &String| *target == own || status.chain.iter().any(|up| up.unit == *target);
    if order.target_names.is_empty() { is_ours(&order.target) } else { order.target_names.iter().any(is_ours) }
}

/// Whether an order that was for this node is of a unit that it has left: that is its issuer, or else all that it names.
pub fn is_former(status: &Status, order: &Command) -> bool {
    let is_from_above = status.chain.iter().chain(&status.posts).any(|up| up.unit == order.issuer);
    // One that can't place its crew in the tree does not know whom it is under.
    let is_placed = status.chain.is_empty() || status.chain.iter().any(|up| up.unit == "ic");
    is_placed && !(names(status, order) && (is_from_above || order.issuer == status.node))
}

/// A node's status, whose `chain` goes on with the units of those other chains.
pub async fn status_with_all_chains(node: &Node) -> Result<Status, CallError> {
    let mut status = ask!(node, Request::Status => Status)?;
    if ["ic", "division"].contains(&status.tier.as_str()) {
        return Ok(status);
    }
    let units = ask!(node, Request::Units => Units)?.units;
    let mut next = Vec::from_iter(status.chain.iter().map(|up| &up.unit).chain([&status.node]).cloned());
    let mut seen = std::collections::HashSet::new();
    while let Some(name) = next.pop() {
        for above in units.iter().filter(|unit| unit.name == name).flat_map(|it| it.parent.iter().chain(&it.also_under))
        {
            if seen.insert(above) {
                next.push(above.clone());
                status.chain.push(Superior { unit: above.clone(), in_reach: false });
            }
        }
    }
    Ok(status)
}
