//! A unit whose move is not yet saved everywhere is bound by more chains than the one that its status has.

use echelon_api::{Request, Status, Superior};
use echelon_daemon::CallError;

use crate::node::{Node, ask};

/// A unit's status, whose `chain` goes on with the units of those other chains.
pub async fn status_with_all_chains(node: &Node) -> Result<Status, CallError> {
    let mut status = ask!(node, Request::Status => Status)?;
    if ["ic", "division"].contains(&status.tier.as_str()) {
        return Ok(status);
    }
    let (units, mut next) = (ask!(node, Request::Units => Units)?.units, vec![status.node.clone()]);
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
