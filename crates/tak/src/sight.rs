//! The one judgment of whether a list is whole and current, and so of what it proves by lacking something.

use std::collections::{BTreeSet, HashMap, HashSet};

use echelon_api::{Commands, CommandsQuery, CursorQuery, Maydays, MaydaysQuery, Request, Stale, StateFilter, Tally};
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
    pub is_command: bool,
    /// Of the units above it.
    pub in_reach: BTreeSet<String>,
    pub reaches_command: bool,
    /// A unit on the way to command may be out of reach, with orders and clearings of its own.
    pub reaches_all_above: bool,
    /// Whether orders that an outage held back may be on their way.
    pub is_behind: bool,
}

impl Sight {
    /// `boot` is the node's start as of before the read.
    async fn of(node: &Node, boot: String, is_stale: bool, unheard: &[String]) -> Result<Self, CallError> {
        let status = ask!(node, Request::Status => Status)?;
        let reaches_command = !status.revoked && status.chain.last().is_none_or(|command| command.in_reach);
        let reaches_all_above = reaches_command && status.chain.iter().all(|above| above.in_reach);
        let in_reach = status.chain.iter().filter(|above| above.in_reach).map(|above| above.unit.clone()).collect();
        require_boot(node, &boot).await?;
        let (lacks_units, is_command) = (!unheard.is_empty(), status.tier == "ic");
        Ok(Self {
            boot,
            is_stale,
            lacks_units,
            is_command,
            in_reach,
            reaches_command,
            reaches_all_above,
            is_behind: false,
        })
    }

    fn of_orders(self, list: &Commands) -> Self {
        Self { is_behind: list.partial.as_ref().is_some_and(|partial| !partial.behind.is_empty()), ..self }
    }

    /// Whether the list has all that the units above have done, but for what is on its way.
    pub fn is_current(&self) -> bool {
        !self.is_stale && !self.is_behind && self.reaches_all_above
    }

    /// Whether an order that the node once held, and now lacks, has ended.
    pub fn rules_out_lost_orders(&self) -> bool {
        !self.is_stale && !self.is_behind && self.reaches_command
    }

    /// Whether the node would still hold a thing that it held in the start `seen_in`, unless that has ended.
    pub fn would_hold(&self, seen_in: &str) -> bool {
        !self.is_stale || (self.lacks_units && seen_in == self.boot)
    }
}

pub async fn boot(node: &Node) -> Result<String, CallError> {
    Ok(ask!(node, Request::Revisions(CursorQuery::default()) => Revisions)?.boot)
}

async fn require_boot(node: &Node, expected: &str) -> Result<(), CallError> {
    let is_same = boot(node).await? == expected;
    is_same.then_some(()).ok_or_else(|| CallError::Unreachable("it has just started again".into()))
}

pub async fn commands(node: &Node, request: Request) -> Result<(Commands, Sight), CallError> {
    let boot = boot(node).await?;
    let list = ask!(node, request => Commands)?;
    let sight = Sight::of(node, boot, list.stale, &list.unheard).await?.of_orders(&list);
    Ok((list, sight))
}

/// The newest orders of any state, among which are the notices that clear maydays.
pub async fn notices(node: &Node) -> Result<Vec<Tally>, CallError> {
    let query = CommandsQuery { unit: None, state: Some(StateFilter::All), stale: Some(Stale::Ok) };
    Ok(ask!(node, Request::Tallies(query) => Tallies)?.tallies)
}

/// What has become of a mayday that a list lacks.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fate {
    Cleared,
    /// The node has neither it nor its clearing.
    Missing,
}

/// A list of open maydays, with all its pages.
#[derive(Default)]
pub struct Listing {
    pub list: Maydays,
    pub sight: Sight,
}

impl Listing {
    pub async fn read(node: &Node, query: MaydaysQuery) -> Result<Self, CallError> {
        let boot = boot(node).await?;
        let unit = query.unit.clone();
        let mut list = ask!(node, Request::Maydays(query) => Maydays)?;
        let mut ids: HashSet<_> = list.maydays.iter().map(|mayday| mayday.id.clone()).collect();
        while let Some(from) = list.rest.take() {
            let query = MaydaysQuery { unit: unit.clone(), from: Some(from), ..MaydaysQuery::default() };
            let page = ask!(node, Request::Maydays(query) => Maydays)?;
            list.maydays.extend(page.maydays.into_iter().filter(|mayday| ids.insert(mayday.id.clone())));
            (list.rest, list.stale) = (page.rest, list.stale || page.stale);
        }
        Ok(Self { sight: Sight::of(node, boot, list.stale, &list.unheard).await?, list })
    }

    pub async fn of_unit(node: &Node, unit: &str) -> Result<Self, CallError> {
        Self::read(node, MaydaysQuery { unit: Some(unit.to_owned()), ..MaydaysQuery::default() }).await
    }

    pub fn has(&self, id: &str) -> bool {
        self.list.maydays.iter().any(|mayday| mayday.id == id)
    }

    /// Of those that it lacks, and that the node can answer for. Only a clearing ends a mayday. Each comes as its id, whether this very radio raised it, and
    /// the start of the node that last held it.
    pub async fn fates(
        &self,
        node: &Node,
        maydays: impl IntoIterator<Item = (&String, bool, &String)>,
    ) -> Result<HashMap<String, Fate>, CallError> {
        let mut fates = HashMap::new();
        let listed: HashSet<_> = self.list.maydays.iter().map(|mayday| &mayday.id).collect();
        for (id, is_own, seen_in) in maydays.into_iter().filter(|(id, ..)| !listed.contains(id)) {
            let query = MaydaysQuery { id: Some(id.clone()), ..MaydaysQuery::default() };
            let fate = match ask!(node, Request::Maydays(query) => Maydays) {
                Ok(Maydays { is_cleared: Some(true), .. }) => Fate::Cleared,
                Ok(Maydays { is_cleared: Some(false), total: 0, .. }) => Fate::Missing,
                // A node of the release before `id`.
                Err(CallError::Refused(refusal)) if refusal.message.contains("unknown field `id`") => {
                    let Some(fate) = self.fate_by_signs(node, id, is_own, seen_in).await? else { continue };
                    fate
                }
                Ok(_) | Err(CallError::Refused(_)) => continue,
                Err(error) => return Err(error),
            };
            fates.insert(id.clone(), fate);
        }
        if !fates.is_empty() {
            require_boot(node, &self.sight.boot).await?;
        }
        Ok(fates)
    }

    /// For a node that can't be asked for a clearing.
    async fn fate_by_signs(
        &self,
        node: &Node,
        id: &str,
        is_own: bool,
        seen_in: &str,
    ) -> Result<Option<Fate>, CallError> {
        let is_whole = self.list.total <= self.list.maydays.len() as u64;
        // No caller leaves the view of its own radio or of command, and one start loses no disk.
        let stays_in_view = is_own || self.sight.is_command;
        let is_noticed = async || {
            let is_it = |notice: &Tally| notice.clears.as_deref() == Some(id);
            notices(node).await.map(|notices| notices.iter().any(is_it))
        };
        let is_cleared = (is_whole && stays_in_view && seen_in == self.sight.boot)
            || self.list.cleared.iter().any(|cleared| cleared.id == id)
            || is_noticed().await?;
        Ok(if is_cleared { Some(Fate::Cleared) } else { is_whole.then_some(Fate::Missing) })
    }

    /// Whether a mayday that was open in the start `seen_in` is gone from this node's view, and not just on its way back.
    pub fn rules_out(&self, id: &str, seen_in: &str) -> bool {
        // A disk that fails to give some makes the list short, and stale.
        let is_whole = !self.sight.is_stale || self.list.total <= self.list.maydays.len() as u64;
        is_whole && self.sight.would_hold(seen_in) && !self.has(id)
    }
}

#[cfg(test)]
mod tests {
    use echelon_api::Mayday;

    use super::*;

    #[test]
    fn a_list_of_orders_that_is_behind_rules_none_out() {
        for (partial, is_whole) in [("null", true), (r#"{"absent": 1}"#, true), (r#"{"behind": ["d1"]}"#, false)] {
            let list = serde_json::from_str(&format!(r#"{{"commands": [], "partial": {partial}}}"#)).unwrap();
            let sight = Sight { reaches_command: true, reaches_all_above: true, ..Sight::default() }.of_orders(&list);
            assert_eq!([sight.is_current(), sight.rules_out_lost_orders()], [is_whole; 2], "{partial}");
        }
    }

    #[test]
    fn only_a_list_that_would_have_a_mayday_rules_it_out() {
        for (ids, total, is_stale, lacks_units, seen_in, is_over) in [
            ("", 0, false, false, "earlier", true),
            ("a", 1, false, false, "this", false),
            ("b", 1, true, true, "this", true),
            ("b", 2, true, true, "this", false),
            ("", 0, true, true, "earlier", false),
            ("", 0, true, false, "this", false),
        ] {
            let maydays = ids.chars().map(|id| Mayday { id: id.into(), ..Mayday::default() }).collect();
            let sight = Sight { boot: "this".into(), is_stale, lacks_units, ..Sight::default() };
            let listing = Listing { list: Maydays { maydays, total, ..Maydays::default() }, sight };
            assert_eq!(listing.rules_out("a", seen_in), is_over, "{ids} {total} {is_stale} {seen_in}");
        }
    }
}
