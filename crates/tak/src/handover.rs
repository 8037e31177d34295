//! The gateway's memory is of one node. If the gateway is pointed at another, only what handsets have sent goes along.

use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::server::Gateway;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub name: String,
    /// The fingerprint of its token, as another incident or a replacement radio has the same name.
    pub token: String,
}

/// For the node's first answer, before any feed or errand has run.
pub fn adopt(gateway: &Gateway, owner: Owner) {
    let former = gateway.memory.owner.send_replace(Some(owner.clone()));
    let Some(Owner { name: former, .. }) = former.filter(|former| *former != owner) else { return };
    warn!(former, "the gateway's memory is of another node, so it drops that node's orders, maydays and answers");
    gateway.feeds.orders.send_replace(Default::default());
    gateway.feeds.maydays.send_replace(Default::default());
    gateway.uplink.calls.0.send_replace(Vec::new());
    gateway.uplink.errands.drop_answers(gateway, &format!("It was for another radio, {former}."));
    gateway.post.write_off_ends(&format!(
        "This is another radio now, {}. The orders and maydays that {former} showed you are no longer followed, and may \
         still stand. If you need help, call again.",
        owner.name
    ));
}
