//! Which commands exist, and when each stood.

use std::collections::BTreeMap;

use echelon_api::{CommandKind, CommandState, EntryType};
use echelon_incident::NodeId;

use crate::facts::commands::{Id, Issue, Wording};
use crate::facts::{Call, Facts, Fate, Read, Write};
use crate::history::Micros;
use crate::spans::{NEVER, Spans};
use crate::time::{AGE_ERROR_MAX, GRACE, SECOND, Secs};

/// Whether a command stands at the check.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum End {
    Standing,
    Gone,
    /// Nodes may differ: it expires near the check, a stolen relay issued or cancelled it, or its issuer or target has gone.
    Either,
}

#[derive(Clone, Copy)]
pub struct Order<'a> {
    pub id: Id,
    pub issue: &'a Issue,
    pub call: Call,
    pub issuer: NodeId,
    /// The unit within which it binds. For a replacement, that is the issuer of the order which began its evacuation.
    pub within: NodeId,
    pub target: NodeId,
    /// If it has any, it is only for these, and goes to all of the target.
    pub list: &'a [NodeId],
    /// It was issued between these two times.
    pub sent: Micros,
    pub done: Micros,
    /// When its issuer may have lost it with a disk, or [`NEVER`].
    pub lost: Micros,
    /// Whether some disk still holds it.
    pub survives: bool,
    /// Whether its issuer lost it, and another node kept it.
    pub rescued: bool,
    /// The first call that may have cancelled it, or its replacement, or [`NEVER`].
    pub cancel_sent: Micros,
    /// The first call that may have replaced it, or [`NEVER`].
    pub replace_sent: Micros,
    /// The first time at which a node may have expired a replacement of it, or [`NEVER`].
    pub may_lapse: Micros,
    /// Whether another replacement of its evacuation may have been given, which it does not replace.
    pub has_rival: bool,
    /// The first call that cancelled it, unless another route may take its place.
    pub cancel: Option<Call>,
    /// Whether only a stolen relay was asked to cancel it. A node that learns of the theft may then undo that.
    pub is_falsely_cancelled: bool,
    /// It expires no sooner than the first, and every node knows so by the second.
    pub expiry: (Micros, Micros),
    /// By the history's clock it has expired by then, whoever knows.
    pub expired: Micros,
    pub end: End,
}

impl Order<'_> {
    pub fn is_reassign(&self) -> bool {
        self.issue.command.kind == CommandKind::Reassign
    }

    /// The order that began its evacuation.
    pub fn first(&self) -> Id {
        self.issue.replaces.first().copied().unwrap_or(self.id)
    }

    /// The orders that would bind as it does, with one target each.
    pub fn parts(&self) -> impl Iterator<Item = Self> {
        let targets = self.list.iter().copied().chain(self.list.is_empty().then_some(self.target));
        targets.map(|target| Self { target, list: &[], ..*self })
    }

    /// It certainly stands until then.
    pub fn stands_until(&self) -> Micros {
        self.ended_by_call().min(self.expiry.0)
    }

    /// A route that has been replaced, or withdrawn for a rival, may have the lists of a cancellation without its state saying so.
    pub fn may_list_as_cancelled(&self, at: Micros) -> bool {
        (self.replace_sent <= at || self.has_rival) && self.cancel_sent.min(self.may_lapse) <= at
    }

    /// The first call that may have cancelled or replaced it.
    pub fn ended_by_call(&self) -> Micros {
        self.cancel_sent.min(self.replace_sent)
    }
}

/// What clients saw of one id, anywhere.
#[derive(Debug, Clone, Copy, Default)]
struct Seen {
    on_surviving_disk: bool,
    cancelled_on_surviving_disk: bool,
    standing_at_the_end: bool,
}

pub struct Orders<'a> {
    facts: &'a Facts,
    /// By id. `None` for an id that belongs to no call.
    by_id: Vec<Option<Order<'a>>>,
    /// By node: the commands whose target it is.
    addressed: Vec<Vec<Id>>,
    /// By an evacuation's first order, its later ones.
    later_routes: BTreeMap<Id, Vec<Id>>,
}

/// Whether a node's account of a command is what this call asked for.
pub fn matches(facts: &Facts, write: &Write<Issue>, wording: &Wording) -> bool {
    let command = &write.value.command;
    command.kind == wording.kind
        && write.value.by == wording.by
        && (write.value.is_clearing || command.text == wording.text)
        && (command.to == wording.to || wording.to.is_none() && command.kind != CommandKind::Reassign)
        && wording.target.as_ref().is_none_or(|target| *target == command.target)
        && facts.setup.tree.find(&wording.issuer) == Some(write.call.node)
}

fn sightings(facts: &Facts) -> Vec<Seen> {
    let mut seen = vec![Seen::default(); facts.commands.names.len()];
    let mut sight = |id: Id, node: NodeId, at: Micros, cancelled: bool, stands_finally: bool| {
        let (seen, faults) = (&mut seen[id.0 as usize], facts.faults.of(node));
        let survives = faults.keeps(at) && faults.lost_unsaved_at(at) == NEVER;
        seen.on_surviving_disk |= survives;
        seen.cancelled_on_surviving_disk |= survives && cancelled;
        seen.standing_at_the_end |= stands_finally;
    };
    for (id, Read { node, at, is_final, .. }, state) in facts.commands.states() {
        sight(id, node, at, state == CommandState::Cancelled, is_final && state == CommandState::Standing);
    }
    for (device, inbox) in facts.setup.tree.nodes().zip(&facts.inboxes) {
        for entry in &inbox.appearances {
            sight(entry.id, device, entry.seen, entry.kind == EntryType::Cancelled, false);
        }
    }
    seen
}

/// The call behind each id, and by when it had happened.
fn calls_by_id(facts: &Facts) -> Vec<Option<(&Write<Issue>, Micros)>> {
    let commands = &facts.commands;
    let mut calls = vec![None; commands.names.len()];
    for write in &commands.issues {
        if let Some(id) = write.value.id {
            calls[id.0 as usize] = Some((write, write.call.done));
        }
    }
    let mut unanswered: Vec<_> = commands.issues.iter().filter(|write| write.call.fate == Fate::Unknown).collect();
    // A clearing's notice may have any text, so it is tried last.
    unanswered.sort_by_key(|write| write.value.is_clearing);
    for (call, name) in calls.iter_mut().zip(&commands.names).filter(|(call, _)| call.is_none()) {
        let Some((read, wording)) = &name.wording else { continue };
        let found = unanswered.iter().position(|write| write.call.sent <= read.at && matches(facts, write, wording));
        *call = found.map(|place| (unanswered.remove(place), read.at));
    }
    calls
}

impl<'a> Orders<'a> {
    pub fn new(facts: &'a Facts) -> Self {
        let (seen, tree) = (sightings(facts), &facts.setup.tree);
        let mut cancels = vec![Vec::new(); seen.len()];
        for cancel in facts.commands.cancels.iter().filter(|cancel| cancel.call.fate != Fate::Refused) {
            cancels[cancel.value.0 as usize].push(cancel.call);
        }
        // A node holds nothing before it is added, and never gives up what it held when it went.
        let down = |node| {
            let faults = facts.faults.of(node);
            let came = tree.added_with(node).map_or(0, |_| faults.starts.first().copied().unwrap_or(NEVER));
            faults.dead.within(came, faults.gone.unwrap_or(NEVER))
        };
        let anyone_dead = tree.nodes().fold(Spans::default(), |all, node| all.or(&down(node)));
        let addressed = vec![Vec::new(); tree.node_count() as usize];
        let mut orders = Self { facts, by_id: Vec::new(), addressed, later_routes: BTreeMap::new() };
        for (index, call) in calls_by_id(facts).into_iter().enumerate() {
            let order =
                call.map(|call| order(facts, Id(index as u32), call, seen[index], &cancels[index], &anyone_dead));
            if let Some(order) = &order {
                orders.addressed[order.target.0 as usize].push(order.id);
                if order.first() != order.id {
                    orders.later_routes.entry(order.first()).or_default().push(order.id);
                }
            }
            orders.by_id.push(order);
        }
        orders.weigh_replacements(&seen);
        orders
    }

    fn weigh_replacements(&mut self, seen: &[Seen]) {
        let issues = self.facts.commands.issues.iter();
        let calls = Vec::from_iter(issues.filter(|it| it.call.fate != Fate::Refused && !it.value.replaces.is_empty()));
        for write in &calls {
            let (replaces, is_it) = (&write.value.replaces, |order: &&Order| std::ptr::eq(order.issue, &write.value));
            let new = self.iter().find(is_it).copied();
            let expiry = write.value.command.expires_s.map_or(NEVER, |it| write.call.sent + Micros::from(it) * SECOND);
            let is_over = new.map_or(NEVER, |new| new.cancel_sent);
            for id in replaces {
                let Some(old) = &mut self.by_id[id.0 as usize] else { continue };
                old.replace_sent = old.replace_sent.min(write.call.sent);
                (old.cancel_sent, old.cancel) = (old.cancel_sent.min(is_over.max(write.call.sent)), None);
                // It runs out with its replacement, and that is no cancellation.
                old.expiry.0 = old.expiry.0.min(expiry);
                old.may_lapse = old.may_lapse.min(expiry.saturating_sub(AGE_ERROR_MAX).max(write.call.sent));
                // A replacement that may be lost is settled by what the nodes end up with.
                let is_sure = new.is_some_and(|new| new.survives) || !seen[id.0 as usize].standing_at_the_end;
                if old.end != End::Gone && is_sure {
                    old.end = if write.call.is_stolen { End::Either } else { End::Gone };
                }
            }
            let Some(Order { id, .. }) = new else { continue };
            let is_rival = |other: &Issue| !std::ptr::eq(other, &write.value) && other.replaces[0] == replaces[0];
            let within = self.get(replaces[0]).map(|first| first.issuer);
            let new = self.by_id[id.0 as usize].as_mut().expect("it was found");
            new.within = within.unwrap_or(new.issuer);
            new.has_rival = calls.iter().any(|other| is_rival(&other.value));
            new.cancel = new.cancel.filter(|_| !new.has_rival);
        }
    }

    /// The earlier orders of its evacuation.
    pub fn replaced_by(&self, order: &Order<'a>) -> impl Iterator<Item = &Order<'a>> {
        order.issue.replaces.iter().filter_map(|&id| self.get(id))
    }

    /// Every other order of its evacuation, whether earlier, later or a rival.
    pub fn other_routes(&self, order: &Order) -> impl Iterator<Item = &Order<'a>> {
        let (first, own) = (order.first(), order.id);
        let routes = self.later_routes.get(&first).into_iter().flatten().copied().chain([first]);
        routes.filter(move |&id| id != own).filter_map(|id| self.get(id))
    }

    pub fn get(&self, id: Id) -> Option<&Order<'a>> {
        self.by_id[id.0 as usize].as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Order<'a>> {
        self.by_id.iter().flatten()
    }

    pub fn addressed_to(&self, node: NodeId) -> impl Iterator<Item = &Order<'a>> {
        self.addressed[node.0 as usize].iter().filter_map(|&id| self.get(id))
    }

    /// Whether one command was issued after another by the same unit, which still had that one. One start of a leader's radio has its
    /// requests given in turn, however long they wait.
    pub fn follows(&self, later: &Order, earlier: &Order) -> bool {
        let leader = later.issue.by.as_ref().filter(|_| later.issue.by == earlier.issue.by);
        let is_next = leader.and_then(|name| self.facts.setup.tree.find(name)).is_some_and(|leader| {
            later.sent > earlier.sent && !self.facts.faults.of(leader).started_within(earlier.sent, later.sent)
        });
        later.issuer == earlier.issuer && (later.sent > earlier.done || is_next) && later.done < earlier.lost
    }

    pub fn describe(&self, order: &Order) -> String {
        let (id, command) = (self.facts.commands.name(order.id), &order.issue.command);
        let (issuer, sent) = (self.facts.setup.tree.name(order.issuer), Secs(order.sent));
        let to = echelon_api::audience_in_words(&command.target, &command.targets, command.area.is_some());
        format!("command {id} ({:?} from {issuer} to {to}, issued at {sent})", command.kind)
    }
}

fn order<'a>(
    facts: &Facts,
    id: Id,
    (write, done): (&'a Write<Issue>, Micros),
    seen: Seen,
    cancels: &[Call],
    anyone_dead: &Spans,
) -> Order<'a> {
    let (Call { node: issuer, sent, fate, is_stolen, .. }, issue) = (write.call, &write.value);
    let faults = facts.faults.of(issuer);
    let lost = if is_stolen { sent } else { faults.lost_at(faults.over_by(sent, done)) };
    let kept_by_issuer = fate == Fate::Saved && lost == NEVER;
    let survives = kept_by_issuer || seen.on_surviving_disk;

    // A node can't know how long it was off, so time may stand still for a command while all who hold it are dead.
    let expiry = |dead: &Spans| {
        issue.command.expires_s.map_or((NEVER, NEVER), |seconds| {
            let (life, stood_still) = (Micros::from(seconds) * SECOND, dead.within(sent, facts.now).total());
            (sent + life, done + life + stood_still + GRACE)
        })
    };
    // An issuer's copy of its disk may hold the only one, and is off from when it is taken until it is put back.
    let copies = faults.losses.iter().filter(|loss| loss.as_of >= sent).map(|loss| (loss.as_of, loss.started));
    let anyone_off = copies.collect::<Spans>().or(anyone_dead);
    let (expires, expired) = expiry(if kept_by_issuer { &faults.dead } else { &anyone_off });

    let saved = || cancels.iter().filter(|call| call.fate == Fate::Saved);
    let cancel_survives =
        seen.cancelled_on_surviving_disk || saved().any(|call| facts.faults.of(call.node).keeps(call.done));
    // A cancellation that may be lost, or never happened, is settled by what the nodes end up with.
    let cancelled = cancels.iter().any(|call| !call.is_stolen) && (cancel_survives || !seen.standing_at_the_end);
    let is_falsely_cancelled = !cancels.is_empty() && cancels.iter().all(|call| call.is_stolen);
    let is_orphan = [issuer, issue.target].iter().any(|&node| !facts.setup.tree.exists(node));
    let end = if !survives || cancelled || expired < facts.check {
        End::Gone
    } else if expires <= facts.now + GRACE || is_stolen || is_falsely_cancelled || is_orphan {
        End::Either
    } else {
        End::Standing
    };
    Order {
        id,
        issue,
        call: write.call,
        issuer,
        within: issuer,
        target: issue.target,
        list: &issue.list,
        sent,
        done,
        lost,
        survives,
        rescued: survives && lost != NEVER,
        cancel_sent: cancels.first().map_or(NEVER, |call| call.sent),
        replace_sent: NEVER,
        may_lapse: NEVER,
        has_rival: false,
        cancel: saved().next().copied(),
        is_falsely_cancelled,
        expiry: (expires, expiry(&anyone_off).1),
        expired: issue.command.expires_s.map_or(NEVER, |seconds| done + Micros::from(seconds) * SECOND),
        end,
    }
}
