//! The one judgment of whether a list is whole and current, and so of what it proves by lacking something.

use std::collections::HashMap;

use echelon_api::{Commands, CursorQuery, Maydays, MaydaysQuery, Request, Status};
use echelon_daemon::CallError;

use crate::node::{Node, ask};

/// How far one reply sees.
#[derive(Debug, Clone, Default)]
pub struct Sight {
    /// The start of the node that gave it. Any start may be from an old or empty disk.
    pub boot: String,
    pub is_stale: bool,
    /// Whether it is stale for want of units that the node has not heard, as opposed to a failing disk.
    pub lacks_units: bool,
    pub reaches_command: bool,
}

impl Sight {
    /// `boot` is the node's start as of before the read.
    async fn of(node: &Node, boot: String, is_stale: bool, unheard: &[String]) -> Result<Self, CallError> {
        let reaches_command = reaches_command(&ask!(node, Request::Status => Status)?);
        if self::boot(node).await? != boot {
            return Err(CallError::Unreachable("it has just started again".into()));
        }
        Ok(Self { boot, is_stale, lacks_units: !unheard.is_empty(), reaches_command })
    }

    /// Whether the list has all that command has done, but for what is on its way.
    pub fn is_current(&self) -> bool {
        !self.is_stale && self.reaches_command
    }

    /// Whether the node would still hold a thing that it held in the start `seen_in`, unless that has ended.
    pub fn would_hold(&self, seen_in: &str) -> bool {
        !self.is_stale || (self.lacks_units && seen_in == self.boot)
    }
}

pub fn reaches_command(status: &Status) -> bool {
    !status.revoked && status.chain.last().is_none_or(|command| command.in_reach)
}

pub async fn boot(node: &Node) -> Result<String, CallError> {
    Ok(ask!(node, Request::Revisions(CursorQuery::default()) => Revisions)?.boot)
}

pub async fn commands(node: &Node, request: Request) -> Result<(Commands, Sight), CallError> {
    let boot = boot(node).await?;
    let list = ask!(node, request => Commands)?;
    let sight = Sight::of(node, boot, list.stale, &list.unheard).await?;
    Ok((list, sight))
}

/// A list of open maydays.
#[derive(Default)]
pub struct Listing {
    pub list: Maydays,
    pub sight: Sight,
}

impl Listing {
    pub async fn read(node: &Node, query: MaydaysQuery) -> Result<Self, CallError> {
        let boot = boot(node).await?;
        let list = ask!(node, Request::Maydays(query) => Maydays)?;
        Ok(Self { sight: Sight::of(node, boot, list.stale, &list.unheard).await?, list })
    }

    pub async fn of_unit(node: &Node, unit: &str) -> Result<Self, CallError> {
        Self::read(node, MaydaysQuery { unit: Some(unit.to_owned()), ..MaydaysQuery::default() }).await
    }

    pub fn has(&self, id: &str) -> bool {
        self.list.maydays.iter().any(|mayday| mayday.id == id)
    }

    /// Whether a mayday that was open in the start `seen_in` is over, provided that its device is still in the unit.
    pub fn rules_out(&self, id: &str, device: &str, seen_in: &str) -> bool {
        self.list.cleared.iter().any(|cleared| cleared.id == id)
            || (!self.has(id) && self.sight.would_hold(seen_in) && self.has_all_of(device))
    }

    /// Devices take turns to fill a page, so one that has missed a whole turn has no more.
    fn has_all_of(&self, device: &str) -> bool {
        let mut counts = HashMap::<&str, usize>::new();
        self.list.maydays.iter().for_each(|mayday| *counts.entry(&mayday.device).or_default() += 1);
        let own = counts.get(device).copied().unwrap_or_default();
        self.list.total == self.list.maydays.len() as u64
            || (!self.sight.is_stale && counts.values().any(|&count| count > own + 1))
    }
}

#[cfg(test)]
mod tests {
    use echelon_api::Mayday;

    use super::*;

    #[test]
    fn only_a_list_that_would_have_a_mayday_rules_it_out() {
        for (devices, total, is_stale, lacks_units, seen_in, is_over) in [
            ("", 0, false, false, "earlier", true),
            ("", 0, true, true, "this", true),
            ("", 0, true, true, "earlier", false),
            ("", 0, true, false, "this", false),
            ("bc", 3, false, false, "this", false),
            ("bbc", 9, false, false, "this", true),
            ("abbc", 9, false, false, "this", false),
        ] {
            let maydays = devices.chars().map(|device| Mayday { device: device.into(), ..Mayday::default() }).collect();
            let sight = Sight { boot: "this".into(), is_stale, lacks_units, reaches_command: true };
            let listing = Listing { list: Maydays { maydays, total, ..Maydays::default() }, sight };
            assert_eq!(listing.rules_out("a.1", "a", seen_in), is_over, "{devices} {total} {is_stale} {seen_in}");
        }
    }
}
