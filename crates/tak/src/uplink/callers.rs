//! Which handset made each alert. Command draws a mayday at its device, so only the caller may move the device.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tokio::sync::watch::Sender;

/// More than can wait or be remembered.
const CLAIMS_KEPT: usize = 1024;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Caller {
    Named(String),
    /// It had not said who it is. Once its connection has ended, a handset shows that it is the caller by sending the same
    /// alert. The `others` can't, as they were on other connections when it called.
    Unnamed {
        likely: String,
        others: Vec<String>,
    },
}

/// A handset's right to give the device's position.
#[derive(Clone, Copy, PartialEq)]
pub enum Right {
    Sole,
    Equal,
    /// It may be a caller that has left without a name, or a newcomer.
    Unproved,
    None,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    /// The alert's uid.
    alert: String,
    caller: Caller,
    /// They count from 1, so 0 is one that has ended.
    #[serde(skip)]
    connection: u64,
}

/// The newest is last.
#[derive(Default)]
pub struct Callers(pub Sender<VecDeque<Claim>>);

impl Callers {
    pub fn has(&self, alert: &str) -> bool {
        self.0.borrow().iter().any(|claim| claim.alert == alert)
    }

    pub fn came_by(&self, alert: &str, connection: u64) -> bool {
        self.0.borrow().iter().any(|claim| claim.alert == alert && claim.connection == connection)
    }

    /// For an alert that a handset has made itself, while that call is open. The claim outlasts the call.
    pub fn right_of(&self, handset: &String, alert: &str) -> Option<Right> {
        self.0.borrow().iter().find(|claim| claim.alert == alert).map(|claim| match &claim.caller {
            Caller::Named(uid) if uid == handset => Right::Sole,
            Caller::Unnamed { others, .. } if claim.connection == 0 && !others.contains(handset) => Right::Unproved,
            _ => Right::None,
        })
    }

    pub fn leave(&self, connection: u64) {
        self.0.send_if_modified(|claims| {
            claims.iter_mut().filter(|claim| claim.connection == connection).for_each(|claim| claim.connection = 0);
            false
        });
    }

    pub fn claim(&self, alert: &str, caller: Caller, connection: u64) {
        self.0.send_modify(|claims| {
            claims.retain(|claim| claim.alert != alert);
            claims.push_back(Claim { alert: alert.to_owned(), caller, connection });
            claims.drain(..claims.len().saturating_sub(CLAIMS_KEPT));
        });
    }

    /// The handset on this connection has named itself, perhaps after it called.
    pub fn name(&self, handset: &str, connection: u64) {
        let named = Caller::Named(handset.to_owned());
        self.0.send_if_modified(|claims| {
            let is_its = |claim: &&mut Claim| {
                claim.connection == connection
                    || matches!(&claim.caller, Caller::Unnamed { likely, .. } if likely == handset)
            };
            let renamed = claims.iter_mut().filter(is_its).filter(|claim| claim.caller != named);
            renamed.map(|claim| claim.caller = named.clone()).count() > 0
        });
    }
}
