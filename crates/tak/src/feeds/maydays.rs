//! The maydays that are open at the node, and those that no longer are.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use echelon_api::{Mayday, MaydaysQuery, Position};
use echelon_daemon::CallError;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::or_pause;
use crate::moment::Moment;
use crate::node::{HOLD_S, may_pass};
use crate::server::Gateway;
use crate::sight::{Fate, Listing};
use crate::uplink;

/// Of the maydays that have ended. Those that a handset has yet to hear the end of come on top.
const ENDED_KEPT: usize = 2_000;
/// A held read does not end for a new fix at the same point, so this is how often an alert's age is renewed.
const FOLLOW_S: f64 = 2.0;
/// The list changes with each caller's every move, so it is not read more often than this.
const PAUSE: Duration = Duration::from_millis(200);
const OUT_OF_VIEW_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub struct Open {
    pub mayday: Mayday,
    #[serde(skip, default = "Moment::now")]
    read_at: Moment,
    /// The start of the node that last held it.
    boot: String,
}

impl Open {
    /// Where the caller was last known to be, and how long ago.
    pub fn whereabouts(&self) -> (Option<Position>, Option<Duration>) {
        let Mayday { position, age_ms, last_position, last_position_age_ms, .. } = self.mayday;
        let age_ms = if last_position.is_some() { last_position_age_ms } else { age_ms };
        (
            last_position.or(position),
            age_ms.map(|ms| Duration::from_millis(ms).saturating_add(self.read_at.least_age())),
        )
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum End {
    Cleared,
    /// The node has neither it nor a clearing: its caller is no longer in the unit, or it was lost with a disk.
    OutOfView,
}

/// Each list is newest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Board {
    pub open: Vec<Open>,
    /// ATAK shows an alert until it is cancelled, so a handset that was away is told of these.
    pub ended: Vec<(Mayday, End)>,
    /// By id, those that have been listed again after an end, each with a number for its last opening.
    #[serde(default)]
    pub reopened: BTreeMap<String, u64>,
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

    /// Whether it was last listed as that of a radio that has been revoked or replaced.
    pub fn is_revoked(&self, id: &str) -> bool {
        let mut all = self.open.iter().map(|open| &open.mayday).chain(self.ended.iter().map(|(mayday, _)| mayday));
        all.any(|mayday| mayday.id == id && mayday.revoked)
    }

    /// For one that the gateway has just raised: it may be cleared before any list has it.
    pub fn add(&mut self, mayday: Mayday, boot: String) {
        if self.open.iter().all(|open| open.mayday.id != mayday.id) {
            self.open.insert(0, Open { mayday, read_at: Moment::now(), boot });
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
        let open = |mayday: &Mayday| Open { mayday: mayday.clone(), read_at: Moment::now(), boot: sight.boot.clone() };
        let before = std::mem::replace(&mut self.open, listed.map(open).collect());
        let listed: HashSet<_> = self.open.iter().map(|open| open.mayday.id.clone()).collect();
        self.open.extend(before.into_iter().filter(|open| !listed.contains(&open.mayday.id)));
        let back = self.ended.extract_if(.., |(mayday, _)| listed.contains(&mayday.id));
        self.reopened.extend(back.map(|(mayday, _)| (mayday.id, rand::random())));
        self.is_loaded = true;
    }

    /// `before` were open before the list was read.
    fn end_by(&mut self, listing: &Listing, before: &[Open], fates: &HashMap<String, Fate>) {
        for Open { mayday: Mayday { id, .. }, boot, .. } in before.iter().rev() {
            match fates.get(id) {
                Some(Fate::Cleared) => self.end(id, End::Cleared),
                Some(Fate::Missing) if listing.rules_out(id, boot) => self.end(id, End::OutOfView),
                _ => {}
            }
        }
    }
}

pub async fn follow(gateway: &Gateway) {
    tokio::join!(follow_list(gateway), follow_out_of_view(gateway));
}

/// A clearing can reach the node after its caller has left, and changes no list.
async fn follow_out_of_view(gateway: &Gateway) {
    loop {
        sleep(OUT_OF_VIEW_EVERY).await;
        or_pause(ask_of_out_of_view(gateway).await).await;
    }
}

async fn ask_of_out_of_view(gateway: &Gateway) -> Result<(), CallError> {
    let out = &gateway.feeds.maydays;
    let id_of = |(mayday, end): &(Mayday, End)| (*end == End::OutOfView).then(|| mayday.id.clone());
    let ids = Vec::from_iter(out.borrow().ended.iter().filter_map(id_of));
    if ids.is_empty() {
        return Ok(());
    }
    let (listing, no_start) = (Listing::read(&gateway.node, MaydaysQuery::default()).await?, String::new());
    let fates = listing.fates(&gateway.node, ids.iter().map(|id| (id, false, &no_start))).await?;
    out.send_modify(|board| {
        let cleared = board.ended.iter_mut().filter(|(mayday, _)| fates.get(&mayday.id) == Some(&Fate::Cleared));
        cleared.for_each(|(_, end)| *end = End::Cleared);
    });
    Ok(())
}

async fn follow_list(gateway: &Gateway) {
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
    gateway.uplink.review_carrier(gateway, &listing);
    let take = |board: &mut Board| board.take(&listing, |id| gateway.uplink.calls.is_cancelled(id));
    // No alert waits for an inquiry, but those from the gateway's disk are not sent before the first.
    if out.borrow().is_loaded {
        out.send_modify(take);
    }
    let is_own = |mayday: &Mayday| mayday.device == gateway.node_name() && !mayday.revoked;
    let fates = listing
        .fates(&gateway.node, before.iter().map(|open| (&open.mayday.id, is_own(&open.mayday), &open.boot)))
        .await?;
    let owed = gateway.post.owed_to_any();
    out.send_modify(|board| {
        take(board);
        board.end_by(&listing, &before, &fates);
        // Its alert would otherwise stay on the map beside those that stand for it.
        let unfollowed = board.ended.iter_mut().filter(|(_, end)| *end == End::OutOfView);
        unfollowed
            .filter(|(mayday, _)| gateway.uplink.calls.is_outlived(&mayday.id))
            .for_each(|(_, end)| *end = End::Cleared);
        let kept = board.ended.len().min(ENDED_KEPT);
        for (forgotten, _) in board.ended.extract_if(kept.., |(mayday, _)| !owed.contains(&mayday.id)) {
            board.reopened.remove(&forgotten.id);
        }
    });
    // The node has lost that clearing with its disk.
    for Mayday { id, .. } in listing.list.maydays.iter().filter(|mayday| gateway.uplink.calls.is_cancelled(&mayday.id))
    {
        match uplink::clear(&gateway.node, id).await {
            Err(error) if may_pass(&error) => return Err(error),
            _ => {}
        }
    }
    Ok(listing.list.next)
}

#[cfg(test)]
mod tests {
    use echelon_api::Maydays;

    use super::*;
    use crate::sight::Sight;

    #[test]
    fn no_number_of_open_maydays_hides_one_or_its_clearing() {
        let listing = |count| {
            let maydays = (0..count).map(|id: u32| Mayday { id: id.to_string(), ..Mayday::default() }).collect();
            Listing { list: Maydays { maydays, ..Maydays::default() }, sight: Sight::default() }
        };
        let mut board = Board::default();
        board.take(&listing(3_001), |_| false);
        let before = board.open.clone();
        board.take(&listing(3_000), |_| false);
        board.end_by(&listing(3_000), &before, &[("3000".to_owned(), Fate::Cleared)].into());
        assert_eq!((board.open.len(), board.ended.len()), (3_000, 1));
    }

    #[test]
    fn only_a_clearing_clears_a_mayday_and_one_that_is_listed_again_is_open_again() {
        let mut board = Board::default();
        // In `ended`, a capital is one that is not known to be cleared.
        for (listed, is_stale, boot, cleared, open, ended) in [
            ("a", false, "1", "", "a", ""),
            ("", true, "2", "", "a", ""),
            ("", true, "2", "", "a", ""),
            ("b", true, "2", "", "ba", ""),
            ("b", false, "2", "a", "b", "a"),
            ("a", true, "2", "b", "a", "b"),
            ("dc", true, "3", "a", "dc", "ab"),
            ("", false, "3", "c", "", "Dcab"),
            ("d", false, "3", "", "d", "cab"),
        ] {
            let maydays = listed.chars().map(|id| Mayday { id: id.into(), ..Mayday::default() }).collect();
            let sight = Sight { boot: boot.into(), is_stale, lacks_units: is_stale, ..Sight::default() };
            let listing = Listing { list: Maydays { maydays, ..Maydays::default() }, sight };
            let before = board.open.clone();
            let lacked = before.iter().map(|open| &open.mayday.id).filter(|id| !listing.has(id));
            let fates = lacked.map(|id| (id.clone(), if id == cleared { Fate::Cleared } else { Fate::Missing }));
            board.take(&listing, |_| false);
            board.end_by(&listing, &before, &fates.collect());
            let shown =
                |(Mayday { id, .. }, end): &(_, End)| if *end == End::Cleared { id.clone() } else { id.to_uppercase() };
            assert_eq!(board.open.iter().map(|open| open.mayday.id.as_str()).collect::<String>(), open);
            assert_eq!(board.ended.iter().map(shown).collect::<String>(), ended);
        }
    }
}
