//! Commands that are one write: a retry that its issuer could not know for one, or an order to a name that two radios have.
//!
//! Each is a command of its own to the protocol. People see one entry and one roll call, and to cancel one is to cancel all.

use std::borrow::Cow;
use std::collections::BTreeSet;

use echelon_crdt::{Body, CommandId, Entry, IdSet, Join, Receipts};
use echelon_incident::NodeId;

use crate::replica::Replica;

impl Replica {
    /// The others that it holds, by id.
    pub fn twins(&self, id: CommandId) -> impl Iterator<Item = (CommandId, &Entry)> {
        let own = self.commands.get(&id).filter(|entry| entry.body.as_ref().is_some_and(|body| body.token.is_some()));
        let candidates = own.into_iter().flat_map(move |own| {
            let others = self.commands.range(CommandId::all_of(id.issuer()));
            others.filter(move |&(&other, entry)| other != id && self.say_the_same(own, entry))
        });
        candidates.map(|(&id, entry)| (id, entry))
    }

    /// An issuer's commands whose twin is cancelled, and that it has yet to cancel. It will, once it holds both.
    pub fn twins_of_cancelled(&self, issuer: NodeId) -> BTreeSet<CommandId> {
        let token = |entry: &Entry| entry.body.as_ref()?.token;
        let cancelled = self.cancelled.range(CommandId::all_of(issuer));
        let ended = BTreeSet::from_iter(cancelled.filter_map(|(id, _)| token(&self.commands[id])));
        if ended.is_empty() {
            return BTreeSet::new();
        }
        let is_suspect = |entry: &Entry| entry.cancel.is_none() && token(entry).is_some_and(|it| ended.contains(&it));
        let suspects = self.commands.range(CommandId::all_of(issuer)).filter(|(_, entry)| is_suspect(entry));
        suspects.map(|(&id, _)| id).filter(|&id| self.twins(id).any(|(_, twin)| twin.cancel.is_some())).collect()
    }

    /// Whether its twin is cancelled, and no one is known to have been shown it. Lists leave such a one out.
    pub fn is_void_twin(&self, id: CommandId) -> bool {
        let is_shown =
            |all: &Receipts| [Receipts::APPLIED, Receipts::SHOWN].iter().any(|&rung| all.rung(rung).is_some());
        self.commands[&id].cancel.is_none()
            && self.twins(id).any(|(_, twin)| twin.cancel.is_some())
            && !self.receipts.get(&id).is_some_and(is_shown)
    }

    /// A token is short, so it alone proves nothing.
    fn say_the_same(&self, one: &Entry, other: &Entry) -> bool {
        let gist = |body: &Body| {
            (body.token, std::mem::discriminant(&body.action), body.action.destination(), body.action.zone())
        };
        let name = |node| echelon_incident::name::lower(&self.name(node));
        let names = |entry: &Entry| BTreeSet::from_iter(entry.targets().map(name));
        one.body.as_deref().zip(other.body.as_deref()).is_some_and(|(a, b)| gist(a) == gist(b) && a.text == b.text)
            && (one.is_evacuation(), one.area()) == (other.is_evacuation(), other.area())
            && one.replaces().is_empty() == other.replaces().is_empty()
            && (one.targets().eq(other.targets()) || names(one) == names(other))
    }

    /// Whether a list shows another in its place: the first of those that stand, or else the first.
    pub fn is_lesser_twin(&self, id: CommandId, is_listed: impl Fn(CommandId) -> bool) -> bool {
        let is_dead = self.commands.get(&id).is_some_and(Entry::is_dead);
        self.twins(id).any(|(twin, entry)| (entry.is_dead(), twin) < (is_dead, id) && is_listed(twin))
    }

    /// Twins expire apart. These radios have had only tries that have expired, though this one stands.
    pub fn with_only_expired_twins(&self, id: CommandId) -> IdSet {
        let twins = self.commands.get(&id).filter(|entry| !entry.is_dead()).into_iter().flat_map(|_| self.twins(id));
        let (expired, others): (Vec<_>, _) = twins.partition(|(_, twin)| twin.expired);
        let applied =
            |all: Vec<(CommandId, _)>| self.on_any_of(all.into_iter().map(|(id, _)| id), &[Receipts::APPLIED]);
        applied(expired).minus(&applied(others)).minus(&self.rung_of(id, Receipts::APPLIED))
    }

    /// With those of its twins. Until a cancellation has reached all of them, it is they that differ.
    pub fn receipts_of(&self, id: CommandId) -> Option<Cow<'_, Receipts>> {
        let is_cancelled = |entry: &Entry| entry.cancel.is_some();
        let alike = self.twins(id).filter(|(_, twin)| is_cancelled(twin) == is_cancelled(&self.commands[&id]));
        let mut all = alike.map(|(twin, _)| twin).chain([id]).filter_map(|id| self.receipts.get(&id));
        let first = Cow::Borrowed(all.next()?);
        Some(all.fold(first, |mut joined, more| {
            joined.to_mut().join(more);
            joined
        }))
    }
}
