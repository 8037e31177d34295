//! Keeps each revocation of a certificate as a critical event of the radio too, so that a restored folder undoes none.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use echelon_api::{EventClass, EventsQuery, NewEvent, Request};
use tokio::time::sleep;
use tracing::debug;

use crate::Certificates;
use crate::node::{Finder, Node, RETRY, ask};
use crate::sight;

const KIND: &str = "tak_revocation";
/// The certificate's fingerprint follows.
const TEXT: &str = "A TAK handset is shut out: certificate ";
/// How long `tak-cert` waits for the node.
const PATIENCE: Duration = Duration::from_secs(3);

/// What has been read of one start of the node.
#[derive(Default)]
pub struct Revocations {
    boot: String,
    after: Option<String>,
    saved: HashSet<String>,
}

impl Revocations {
    /// Gives the folder and the node each the revocations that only the other has.
    pub async fn exchange(&mut self, node: &Node, certificates: &Certificates) -> Result<()> {
        let boot = sight::boot(node).await?;
        if boot != self.boot {
            *self = Self { boot, ..Self::default() };
        }
        loop {
            let (class, after) = (Some(EventClass::Critical), self.after.clone());
            let page = ask!(node, Request::Events(EventsQuery { class, after, ..EventsQuery::default() }) => Events)?;
            let texts = page.events.into_iter().filter(|event| event.kind.as_deref() == Some(KIND));
            self.saved.extend(texts.filter_map(|event| Some(event.text?.strip_prefix(TEXT)?.to_owned())));
            self.after = Some(page.next);
            if !page.more {
                break;
            }
        }
        certificates.revoke_all(&self.saved)?;
        for certificate in certificates.revocations().difference(&self.saved) {
            let (class, kind, text) = (EventClass::Critical, Some(KIND.into()), Some(format!("{TEXT}{certificate}")));
            let event = NewEvent { class, position: None, readings: [].into(), kind, text };
            node.call(Request::Emit { event, key: Some(format!("{KIND}-{certificate}")) }).await?;
        }
        Ok(())
    }

    pub async fn follow(&mut self, node: &Node, certificates: &Certificates) {
        loop {
            _ = self
                .exchange(node, certificates)
                .await
                .inspect_err(|error| debug!(%error, "can't exchange revocations"));
            sleep(RETRY).await;
        }
    }
}

/// For `tak-cert`, as no gateway may be running. Returns whether the node has them, which a unit never does.
pub fn save_revocations(certificates: &Certificates, find_node: Finder) -> Result<bool> {
    let exchange = async {
        let node = Node::new(find_node)?;
        anyhow::ensure!(ask!(node, Request::Status => Status)?.tier == "device");
        Revocations::default().exchange(&node, certificates).await
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(async { matches!(tokio::time::timeout(PATIENCE, exchange).await, Ok(Ok(()))) }))
}
