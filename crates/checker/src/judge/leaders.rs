//! That a leader's request becomes an order. Whose name the order bears is judged where a node's texts are matched to a call.

use crate::facts::Fate;
use crate::findings::{Breach, Findings};
use crate::report::Promise;
use crate::time::{GRACE, Secs};
use crate::truth::Truth;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    for write in &truth.facts.commands.issues {
        let Some(leader) = write.value.by.as_ref().and_then(|name| truth.tree.find(name)) else { continue };
        let (relay, sent) = (write.call.node, write.call.sent);
        let had_its_chance = sent + GRACE <= truth.facts.now
            && truth.steady(leader, relay).covers(sent, sent + GRACE)
            && truth.facts.faults.of(relay).keeps(sent);
        // A refusal that comes after its client has given up is in no reply.
        let mut olds = write.value.replaces.iter().filter_map(|&id| truth.orders.get(id));
        let may_be_refused = olds.any(|old| old.cancel_sent.min(old.expiry.0) <= sent + GRACE);
        if had_its_chance && !may_be_refused {
            let is_given = || truth.orders.iter().any(|order| std::ptr::eq(order.issue, &write.value));
            findings.check_as(Breach::Late, Promise::Delivered, write.call.fate != Fate::Unknown || is_given(), || {
                let (leader, relay) = (truth.name(leader), truth.name(relay));
                format!("{leader} asked {relay} for an order at {}, which was neither given nor refused", Secs(sent))
            });
        }
    }
}
