//! Keeps each revocation of a certificate at the node too, as a ban, which other nodes keep for it. So no restore undoes one.
//!
//! Any start may be from a restored folder. So no certificate is *checked* until the node has answered, and has heard a unit. A handset
//! is served meanwhile, and its calls for help go out with a mark. What could undo or misplace another's call waits.
//!
//! That unit may have lost the ban too. So the mark stays, and cancels wait, until the node has heard all that it should. Answers and
//! positions can't wait so long, as that may be a whole outage.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use echelon_api::{Ban, EventClass, EventsQuery, Request};
use tokio::sync::watch::Sender;
use tokio::time::sleep;
use tracing::debug;

use crate::Certificates;
use crate::node::{Finder, Node, RETRY, ask};
use crate::sight;

/// Up to `ab17874`, a device saved a revocation as a critical event of this kind, and this text before the fingerprint.
const EVENT_KIND: &str = "tak_revocation";
const EVENT_TEXT: &str = "A TAK handset is shut out: certificate ";
/// How long `tak-cert` waits for the node.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Good,
    /// The units that the node has heard have no ban of it, but others are unheard.
    Unconfirmed,
    #[default]
    Unchecked,
    Revoked,
}

/// It outlasts the node's restarts, and a restore of the folder.
#[derive(Default)]
pub struct Revocations(Sender<Known>);

#[derive(Default)]
struct Known {
    fingerprints: HashSet<String>,
    /// Of a certificate that is not among them.
    others: Standing,
    /// A start of the node, and how far its events have been read.
    read_to: Option<(String, String)>,
}

impl Revocations {
    /// A handset on loopback has no certificate.
    pub fn standing(&self, fingerprint: Option<&String>) -> Standing {
        let known = self.0.borrow();
        match fingerprint {
            Some(fingerprint) if known.fingerprints.contains(fingerprint) => Standing::Revoked,
            Some(_) => known.others,
            None => Standing::Good,
        }
    }

    /// Gives the folder and the node each the revocations that it lacks.
    pub async fn exchange(&self, node: &Node, certificates: &Certificates) -> Result<()> {
        self.0.send_modify(|known| known.fingerprints.extend(certificates.revocations()));
        let bans = async {
            self.read_events(node).await?;
            anyhow::Ok(ask!(node, Request::Bans => Bans)?)
        };
        let bans = bans.await.inspect(|bans| {
            self.0.send_modify(|known| {
                known.fingerprints.extend(bans.certificates.iter().cloned());
                known.others = known.others.min(match &bans.doubts[..] {
                    [] => Standing::Good,
                    [doubt] if doubt.code == "bans_unconfirmed" => Standing::Unconfirmed,
                    _ => Standing::Unchecked,
                });
            })
        });
        let fingerprints = self.0.borrow().fingerprints.clone();
        let struck = certificates.revoke_all(&fingerprints);
        for certificate in fingerprints.difference(&HashSet::from_iter(bans?.certificates)).cloned() {
            node.call(Request::Ban(Ban { certificate })).await?;
        }
        struck
    }

    async fn read_events(&self, node: &Node) -> Result<()> {
        let boot = sight::boot(node).await?;
        // A unit's events are those of other gateways.
        let mut has_more = ask!(node, Request::Status => Status)?.tier == "device";
        while has_more {
            let after = self.0.borrow().read_to.clone().filter(|(start, _)| *start == boot).map(|(_, after)| after);
            let query = EventsQuery { class: Some(EventClass::Critical), after, ..EventsQuery::default() };
            let page = ask!(node, Request::Events(query) => Events)?;
            let events = page.events.into_iter().filter(|event| event.kind.as_deref() == Some(EVENT_KIND));
            self.0.send_modify(|known| {
                known
                    .fingerprints
                    .extend(events.filter_map(|event| Some(event.text?.strip_prefix(EVENT_TEXT)?.into())));
                known.read_to = Some((boot.clone(), page.next));
            });
            has_more = page.more;
        }
        Ok(())
    }

    pub async fn follow(&self, node: &Node, certificates: &Certificates) {
        loop {
            let exchanged = self.exchange(node, certificates).await;
            _ = exchanged.inspect_err(|error| debug!(%error, "can't exchange revocations"));
            sleep(RETRY).await;
        }
    }
}

/// For `tak-cert`, as no gateway may be running. Returns whether the node has them.
pub fn save_revocations(certificates: &Certificates, find_node: Finder) -> Result<bool> {
    let exchange = async { Revocations::default().exchange(&Node::new(find_node)?, certificates).await };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(async { matches!(tokio::time::timeout(PATIENCE, exchange).await, Ok(Ok(()))) }))
}
