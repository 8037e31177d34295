//! The node's latest state. Each feed keeps what it last knew while the node does not answer.

mod book;
mod chains;
mod markers;
mod maydays;
mod messages;
mod orders;

use std::collections::BTreeMap;
use std::time::Duration;

use echelon_api::{Doubt, Request, Status};
use echelon_daemon::CallError;
use tokio::sync::watch::Sender;
use tokio::time::sleep;
use tracing::{debug, info, warn};

#[cfg(test)]
pub use book::tests::command;
pub use book::{Book, Order};
pub use markers::Markers;
pub use maydays::{Board, End};

use crate::node::{RETRY, ask};
use crate::server::Gateway;

const STATUS_EVERY: Duration = Duration::from_secs(2);

/// How far up the tree the node's words go.
#[derive(Debug, Clone, PartialEq)]
pub enum Reach {
    Command,
    /// The highest unit in reach.
    Only(Option<String>),
    NoNode,
    Revoked,
}

/// A reply that has doubts of its own, besides those of its rows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubter {
    Orders,
    Status,
}

#[derive(Default)]
pub struct Feeds {
    /// Each with a number for its present spell, so that one which ends and comes back is news again.
    pub doubts: Sender<BTreeMap<(Doubter, Doubt), u64>>,
    /// Unknown until the node has answered or failed to.
    pub reach: Sender<Option<Reach>>,
    pub orders: Sender<Book>,
    pub maydays: Sender<Board>,
    pub markers: Sender<Markers>,
    pub talk: Sender<messages::Talk>,
    /// The units above the node, from its parent.
    pub chain: Sender<Vec<String>>,
}

impl Feeds {
    /// `unit` narrows the markers.
    pub async fn follow(&self, gateway: &Gateway, unit: Option<String>) {
        let node = &gateway.node;
        tokio::join!(
            follow_reach(gateway),
            orders::follow(gateway),
            maydays::follow(gateway),
            messages::follow(gateway),
            markers::follow(node, unit, &self.markers),
        );
    }

    pub fn set_chain(&self, status: &Status) {
        publish(&self.chain, status.chain.iter().map(|above| above.unit.clone()).collect());
    }

    fn set_doubts(&self, doubter: Doubter, doubts: &[Doubt]) {
        let mut all = self.doubts.borrow().clone();
        all.retain(|(other, doubt), _| *other != doubter || doubts.contains(doubt));
        for doubt in doubts {
            // One that two replies have is told once.
            let spell =
                all.iter().find(|((_, other), _)| other == doubt).map_or_else(rand::random, |(_, &spell)| spell);
            all.insert((doubter, doubt.clone()), spell);
        }
        publish(&self.doubts, all);
    }
}

async fn follow_reach(gateway: &Gateway) {
    let (node, out) = (&gateway.node, &gateway.feeds.reach);
    loop {
        let status = ask!(node, Request::Status => Status);
        let reach = status.as_ref().map_or(Reach::NoNode, |status| match status.chain.last() {
            _ if status.revoked => Reach::Revoked,
            Some(command) if !command.in_reach => {
                Reach::Only(status.chain.iter().rfind(|above| above.in_reach).map(|above| above.unit.clone()))
            }
            _ => Reach::Command,
        });
        if reach == Reach::NoNode {
            orders::lose_sight(gateway);
        }
        if let Ok(status) = &status {
            gateway.feeds.set_doubts(Doubter::Status, &status.doubts);
            gateway.feeds.set_chain(status);
        }
        let was_lost = *out.borrow() == Some(Reach::NoNode);
        match status {
            Err(error) if !was_lost => warn!(%error, "lost the node"),
            Ok(_) if was_lost => info!("the node is back"),
            _ => {}
        }
        publish(out, Some(reach));
        sleep(STATUS_EVERY).await;
    }
}

/// Wakes the connections only if there is something new.
pub fn publish<T: PartialEq>(out: &Sender<T>, value: T) {
    if *out.borrow() != value {
        out.send_replace(value);
    }
}

/// Waits a while if a read failed.
pub async fn or_pause<T>(result: Result<T, CallError>) -> Option<T> {
    if let Err(error) = &result {
        debug!(%error, "a read failed");
        sleep(RETRY).await;
    }
    result.ok()
}
