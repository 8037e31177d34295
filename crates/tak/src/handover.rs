//! The gateway's memory is of one node. If the gateway is pointed at another, only what handsets have sent goes along.

use tracing::warn;

use crate::node::Owner;
use crate::server::Gateway;

/// For a node's first answer, while no feed or errand runs.
pub fn adopt(gateway: &Gateway) {
    let owner = gateway.node.owner();
    let former = gateway.memory.owner.send_replace(Some(owner.clone()));
    let Some(Owner { name: former, .. }) = former.filter(|former| *former != owner) else { return };
    // A radio that is replaced under a running gateway has the same orders, and raises again a call that the first died with. A
    // memory from the disk may be of an incident that is long over.
    if former == owner.name && gateway.role.borrow().is_some() {
        return;
    }
    warn!(former, "the gateway's memory is of another node, so it drops that node's orders, maydays and answers");
    gateway.feeds.orders.send_replace(Default::default());
    gateway.feeds.maydays.send_replace(Default::default());
    gateway.uplink.calls.0.send_replace(Vec::new());
    gateway.uplink.errands.drop_words(gateway, &format!("It was for another radio, {former}."));
    gateway.post.write_off_ends(&format!(
        "This is another radio now, {}. The orders and maydays that {former} showed you are no longer followed, and may \
         still stand. If you need help, call again.",
        owner.name
    ));
}
