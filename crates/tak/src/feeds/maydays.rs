//! The maydays that are open at the node, and those that no longer are.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use echelon_api::{Mayday, MaydaysQuery, Position, Request, Stale, UnitQuery};
use echelon_daemon::CallError;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::or_pause;
use crate::node::{HOLD_S, Node, ask, may_pass};
use crate::server::Gateway;
use crate::sight::Listing;
use crate::uplink;

/// Twice the callers that the node lists on one page. Those that a handset has yet to hear the end of come on top.
const KEPT_MAX: usize = 2_000;
/// A held read does not end for a new fix at the same point, so this is how often an alert's age is renewed.
const FOLLOW_S: f64 = 2.0;
/// The list changes with each caller's every move, so it is not read more often than this.
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Serialize, Deserialize)]
pub struct Open {
    pub mayday: Mayday,
    #[serde(skip, default = "Instant::now")]
    read_at: Instant,
    /// The start of the node that last held it.
    boot: String,
}

impl Open {
    /// Where the caller was last known to be, and how long ago.
    pub fn whereabouts(&self) -> (Option<Position>, Option<Duration>) {
        let Mayday { position, age_ms, last_position, last_position_age_ms, .. } = self.mayday;
        let age_ms = if last_position.is_some() { last_position_age_ms } else { age_ms };
        (last_position.or(position), age_ms.map(|ms| Duration::from_millis(ms).saturating_add(self.read_at.elapsed())))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum End {
    Cleared,
    /// Its caller is no longer in the unit, so this node will not learn what becomes of it.
    OutOfView,
}

/// Each list is newest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Board {
    pub open: Vec<Open>,
    /// ATAK shows an alert until it is cancelled, so a handset that was away is told of these.
    pub ended: Vec<(Mayday, End)>,
    /// Whether the node has been read since the gateway started.
    #[serde(skip)]
    pub is_loaded: bool,
}

impl Board {
    /// Without what changes by the second, and would be wrong after a restart.
    pub fn lasting(&self) -> Self {
        let mut board = self.clone();
        for Open { mayday, .. } in &mut board.open {
            (mayday.age_ms, mayday.last_position, mayday.last_position_age_ms) = (None, None, None);
        }
        board
    }

    /// For one that the gateway has just raised: it may be cleared before any list has it.
    pub fn add(&mut self, mayday: Mayday, boot: String) {
        if self.open.iter().all(|open| open.mayday.id != mayday.id) {
            self.open.insert(0, Open { mayday, read_at: Instant::now(), boot });
        }
    }

    pub fn end(&mut self, id: &str, end: End) {
        if let Some(open) = self.open.extract_if(.., |open| open.mayday.id == id).next() {
            self.ended.retain(|(mayday, _)| mayday.id != id);
            self.ended.insert(0, (open.mayday, end));
        }
    }

    /// Those that the list lacks stay open.
    fn take(&mut self, Listing { list, sight }: &Listing, is_cancelled: impl Fn(&str) -> bool) {
        let listed = list.maydays.iter().filter(|mayday| !is_cancelled(&mayday.id));
        let open = |mayday: &Mayday| Open { mayday: mayday.clone(), read_at: Instant::now(), boot: sight.boot.clone() };
        let before = std::mem::replace(&mut self.open, listed.map(open).collect());
        let listed: HashSet<_> = self.open.iter().map(|open| open.mayday.id.clone()).collect();
        self.open.extend(before.into_iter().filter(|open| !listed.contains(&open.mayday.id)));
        self.open.truncate(KEPT_MAX);
        self.ended.retain(|(mayday, _)| !listed.contains(&mayday.id));
        self.is_loaded = true;
    }
}

pub async fn follow(gateway: &Gateway) {
    let mut after = None;
    loop {
        after = or_pause(read(gateway, after).await).await;
        sleep(PAUSE).await;
    }
}

/// Returns the cursor for the next read.
async fn read(gateway: &Gateway, after: Option<String>) -> Result<String, CallError> {
    let out = &gateway.feeds.maydays;
    // Only these are sure to be older than the list.
    let before = out.borrow().open.clone();
    let wait = Some(if before.is_empty() { HOLD_S } else { FOLLOW_S });
    let listing = Listing::read(&gateway.node, MaydaysQuery { after, wait, ..MaydaysQuery::default() }).await?;
    let take = |board: &mut Board| board.take(&listing, |id| gateway.uplink.calls.is_cancelled(id));
    // No alert waits for an inquiry, but those from the gateway's disk are not sent before the first.
    if out.borrow().is_loaded {
        out.send_modify(take);
    }
    let mut inquiry = Inquiry { gateway, listing: &listing, crews: HashMap::new(), members: None };
    let mut ends = Vec::new();
    for open in before.iter().filter(|open| !listing.has(&open.mayday.id)) {
        ends.extend(inquiry.end_of(open).await.ok().flatten().map(|end| (&open.mayday.id, end)));
    }
    let owed = gateway.post.owed_to_any();
    out.send_modify(|board| {
        take(board);
        ends.into_iter().rev().for_each(|(id, end)| board.end(id, end));
        let kept = board.ended.len().min(KEPT_MAX);
        board.ended.extract_if(kept.., |(mayday, _)| !owed.contains(&mayday.id)).for_each(drop);
    });
    // The node has lost that clearing with its disk.
    for Mayday { id, .. } in listing.list.maydays.iter().filter(|mayday| gateway.uplink.calls.is_cancelled(&mayday.id))
    {
        unless_refused(uplink::clear(&gateway.node, id).await)?;
    }
    Ok(listing.list.next)
}

/// Finds out what has become of the maydays that a list lacks.
struct Inquiry<'a> {
    gateway: &'a Gateway,
    listing: &'a Listing,
    /// A crew's list may be whole and current while the node's is not.
    crews: HashMap<String, Option<Listing>>,
    members: Option<HashSet<String>>,
}

impl Inquiry<'_> {
    async fn end_of(&mut self, Open { mayday, boot, .. }: &Open) -> Result<Option<End>, CallError> {
        let (node, Mayday { id, device, crew, .. }) = (&self.gateway.node, mayday);
        let is_own = *device == self.gateway.node_name();
        if self.listing.rules_out(id, boot) {
            let is_in_view = is_own || mayday.revoked || self.is_in_view(device).await?;
            return Ok(Some(if is_in_view { End::Cleared } else { End::OutOfView }));
        }
        let unit = if is_own { device } else { crew };
        if !self.crews.contains_key(unit) {
            self.crews.insert(unit.clone(), unless_refused(Listing::of_unit(node, unit).await)?);
        }
        let is_lacking = self.crews[unit].as_ref().is_some_and(|listing| listing.rules_out(id, boot));
        Ok((is_lacking && (is_own || members(node, crew).await?.contains(device))).then_some(End::Cleared))
    }

    async fn is_in_view(&mut self, device: &str) -> Result<bool, CallError> {
        let node = &self.gateway.node;
        if self.members.is_none() {
            let status = ask!(node, Request::Status => Status)?;
            let unit = match status.chain.get(1).filter(|_| self.gateway.is_device()) {
                Some(strike_team) => &strike_team.unit,
                None if status.chain.is_empty() => return Ok(true),
                None => &status.node,
            };
            self.members = Some(members(node, unit).await?);
        }
        Ok(self.members.as_ref().is_some_and(|members| members.contains(device)))
    }
}

async fn members(node: &Node, unit: &str) -> Result<HashSet<String>, CallError> {
    let query = UnitQuery { unit: Some(unit.to_owned()), stale: Some(Stale::Ok) };
    Ok(ask!(node, Request::Roster(query) => Roster)?.members.into_iter().map(|member| member.device).collect())
}

fn unless_refused<T>(result: Result<T, CallError>) -> Result<Option<T>, CallError> {
    match result {
        Err(error) if !may_pass(&error) => Ok(None),
        result => result.map(Some),
    }
}
