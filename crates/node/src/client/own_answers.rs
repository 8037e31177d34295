//! What a radio's holder has answered to an order, on all its routes.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{CommandId, Receipts, Said, Verdict, fingerprint};

use super::{Lookup, digest};

pub struct OwnAnswers<'a> {
    /// The order that began it.
    pub first: CommandId,
    /// By route. One that has come back from a lost disk may be a verdict alone.
    pub all: BTreeMap<CommandId, (Verdict, Option<&'a Said>)>,
}

impl OwnAnswers<'_> {
    /// `None` if there is no answer.
    pub fn mark(&self) -> Option<String> {
        let parts = self.all.iter().map(|(id, &(verdict, said))| (id, verdict as u8, said));
        (!self.all.is_empty()).then(|| digest(fingerprint(&Vec::from_iter(parts))))
    }
}

impl Lookup<'_> {
    /// `drafted` are the receipts that the next batch changes.
    pub fn own_answers<'a>(&'a self, id: CommandId, drafted: &'a BTreeMap<CommandId, Receipts>) -> OwnAnswers<'a> {
        let replica = self.replica;
        let first = replica.commands().get(&id).and_then(|entry| entry.replaces().first().copied()).unwrap_or(id);
        let routes = BTreeSet::from_iter(replica.routes().replacements.of(first).chain([first, id]));
        let answer = |route| {
            let receipts = drafted.get(&route).or(replica.receipts.get(&route))?;
            Some((route, (receipts.verdict(self.me)?, receipts.said(self.me))))
        };
        OwnAnswers { first, all: routes.into_iter().filter(|_| self.is_device).filter_map(answer).collect() }
    }
}
