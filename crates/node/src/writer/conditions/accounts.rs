//! Keeps an account from covering an "unable" unseen.

use std::collections::BTreeMap;

use echelon_api::{ApiError, ErrorCode, NewAccount};
use echelon_crdt::{CommandId, Entry, IdSet};

use super::overtaken;
use crate::client::Outcome;
use crate::writer::{Draft, Drafting};

/// A refusal may have to cross the air.
const NAMED_IN_REFUSAL: usize = 3;

/// Whom an account is of.
#[derive(Default)]
pub(in crate::writer) struct Cover {
    pub devices: IdSet,
    /// Those of them who have answered "unable", and why.
    pub unable: BTreeMap<String, String>,
    /// Those of its kind on which a person has answered.
    pub left_out: Vec<String>,
}

fn in_brief(all: impl ExactSizeIterator<Item = String>) -> String {
    let more = all.len().checked_sub(NAMED_IN_REFUSAL + 1).map(|rest| format!("and {} more", rest + 1));
    Vec::from_iter(all.take(NAMED_IN_REFUSAL).chain(more)).join(", ")
}

impl Drafting<'_> {
    /// `find` gives the devices that an account names, or that are of its kind.
    pub(in crate::writer) fn cover(
        &self,
        draft: &Draft,
        (id, entry): (CommandId, &Entry),
        asked: &NewAccount,
        find: impl Fn(&NewAccount) -> Outcome<IdSet>,
    ) -> Outcome<Cover> {
        let all = find(asked)?;
        if asked.remove {
            return Ok(Cover { devices: all, ..Cover::default() });
        }
        let named = if asked.kind.is_some() { find(&NewAccount { kind: None, ..asked.clone() })? } else { all.clone() };
        let roll = self.roll(id, entry);
        let carried = IdSet::union([&roll.unable, &roll.accepted]).intersection(&all).minus(&named);
        let (devices, left_out) = (all.minus(&carried), self.sorted_names(&carried));
        if devices.is_empty() {
            let names = in_brief(left_out.into_iter());
            let message = format!(
                "a person has answered on each of that kind: {names}. Name those who are safe; nothing was saved"
            );
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let names = self.sorted_names(&devices.intersection(&roll.unable));
        let mut reasons = if names.is_empty() { BTreeMap::new() } else { self.reasons(id, &roll) };
        let unable = BTreeMap::from_iter(
            names.into_iter().map(|name| (name.clone(), reasons.remove(&name).unwrap_or_default())),
        );
        let is_unseen = |&(name, why): &(&String, &String)| {
            // A leader's roll call may have had no room for the reason, and its radio says which answers it has read.
            let is_it = |seen: &String| seen == why || (seen.is_empty() && draft.leader.is_some());
            draft.condition.seen_unable.as_ref().is_some_and(|seen| !seen.get(name).is_some_and(is_it))
        };
        let show =
            |(name, why): (&String, &String)| if why.is_empty() { name.clone() } else { format!("{name} (\"{why}\")") };
        let unseen = Vec::from_iter(unable.iter().filter(is_unseen).map(show));
        if !unseen.is_empty() {
            let names = in_brief(unseen.into_iter());
            return Err(overtaken(format!(
                "this would cover the answer UNABLE of {names}, so nothing was saved; make sure that they are safe, or leave them out"
            )));
        }
        Ok(Cover { devices, unable, left_out })
    }
}
