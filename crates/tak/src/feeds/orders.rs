//! Follows the orders that bind whoever carries the node.

use std::collections::HashMap;
use std::time::Duration;

use echelon_api::{
    Command, CommandKind, CommandState, CommandsQuery, CursorQuery, Doubt, EntryType, ErrorCode, InboxEntry, NodeState,
    RepeatReason, Request, RollCallQuery, Stale, StateFilter, Status,
};
use echelon_daemon::CallError;
use tokio::time::{Instant, sleep};

use super::{Book, Doubter, Order, chains, or_pause, publish};
use crate::node::{HOLD_S, Node, ask, code};
use crate::server::Gateway;
use crate::sight::{self, Sight};

/// A unit's revisions change with every reading, so they are not read more often than this.
const UNIT_PAUSE: Duration = Duration::from_millis(200);
/// Longer than a device holds an order back for want of a proof. After that, only its disk keeps one out of the inbox.
const ENTRY_WAIT_MAX: Duration = Duration::from_secs(45);

pub async fn follow(gateway: &Gateway) {
    lose_sight(gateway);
    if gateway.is_device() { follow_inbox(gateway).await } else { follow_unit(gateway).await }
}

/// What was last read of a node says nothing of the orders since.
pub fn lose_sight(gateway: &Gateway) {
    gateway.feeds.orders.send_if_modified(|book| std::mem::take(&mut book.is_current));
}

/// Waits a while if a read failed.
async fn or_lose_sight<T>(gateway: &Gateway, result: Result<T, CallError>) -> Option<T> {
    or_pause(result.inspect_err(|_| lose_sight(gateway))).await
}

fn binds(status: &Status, order: &Command) -> bool {
    !order.spared && chains::names(status, order)
}

/// What the node says of its commands.
struct States<'a> {
    node: &'a Node,
    /// Each issuer's are oldest first, but for those whose place is a guess.
    listed: Vec<Command>,
    unordered: Vec<String>,
    doubts: Vec<Doubt>,
    sight: Sight,
}

impl<'a> States<'a> {
    async fn read(node: &'a Node, stale: Option<Stale>) -> Result<Self, CallError> {
        let query = CommandsQuery { unit: None, state: Some(StateFilter::All), stale };
        let (list, sight) = sight::commands(node, Request::Commands(query)).await?;
        Ok(Self { node, listed: list.commands, unordered: list.unordered, doubts: list.doubts, sight })
    }

    /// The list lacks an order to a unit that the device has left, and all but the newest that have ended. The node
    /// forgets an order only some time after it ends.
    async fn look_up(&self, id: &str) -> Result<Option<Command>, CallError> {
        if let Some(order) = self.listed.iter().find(|order| order.id == id) {
            return Ok(Some(order.clone()));
        }
        let query = RollCallQuery { stale: Some(Stale::Ok), own: Some(true), ..RollCallQuery::default() };
        match ask!(self.node, Request::RollCall { id: id.to_owned(), query } => RollCall) {
            Ok(roll_call) => Ok(Some(roll_call.command)),
            Err(error) if matches!(code(&error), Some(ErrorCode::NotFound | ErrorCode::OutOfView)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn lists(&self, order: &Command) -> bool {
        self.listed.iter().any(|listed| listed.id == order.id)
    }

    /// On a device. An order that an alert has overtaken must not pass for its issuer's latest.
    fn take_in_turn(&self, book: &mut Book, order: Order) {
        let Command { id, issuer, .. } = &order.command;
        let later = self.listed.iter().skip_while(|other| other.id != *id).skip(1);
        let later = later.filter(|it| it.issuer == *issuer && book.find(&it.id).is_some_and(|it| it.is_early));
        match Vec::from_iter(later) {
            later if order.stands() && !later.is_empty() => book.take_before(order, later, &self.unordered),
            _ => book.take(order),
        }
    }

    /// Whether an order has ended in favour of another route, which has yet to be read from the inbox. A handset gets both at once.
    fn awaits_route(&self, ended: &Command, book: &Book) -> bool {
        let is_next = |order: &&Command| {
            order.state == CommandState::Standing
                && !order.spared
                && ended.replaced_by.iter().chain(&ended.rivals).any(|id| *id == order.id)
        };
        let next = Vec::from_iter(self.listed.iter().filter(is_next));
        ended.state != CommandState::Standing
            && !next.is_empty()
            && next.iter().all(|order| book.find(&order.id).is_none())
    }

    /// Whether a route that was seen to be replaced stands again, as what replaced it was a thief's. An old disk would show the same,
    /// but for a replacement that it has and that replaces nothing.
    fn has_returned(&self, order: &Command, book: &Book) -> bool {
        let Some(Order { command: seen, .. }) = book.find(&order.id) else { return false };
        let is_void = |new: &Command| seen.replaced_by.contains(&new.id) && !new.replaces.contains(&order.id);
        (seen.state, order.state) == (CommandState::Replaced, CommandState::Standing)
            && order.replaced_by.is_empty()
            && (self.sight.rules_out_lost_orders() || self.listed.iter().any(is_void))
    }

    /// Whether a move has parted this node from an order that was for it.
    async fn has_left(&self, gateway: &Gateway, status: &Status, order: &Command) -> Result<bool, CallError> {
        if !chains::is_former(status, order) {
            return Ok(false);
        }
        if !gateway.is_device() {
            // A feed also has the orders to the unit's parts.
            return Ok(!(gateway.has_onlookers && self.lists(order)));
        }
        // A reassignment is meant to leave its target behind, and a radio that can't tell its crew takes every order for its own.
        if order.kind == CommandKind::Reassign || status.maybe_crew.is_some() {
            return Ok(false);
        }
        // A status from before the list could call the new unit's order a former one's.
        Ok(chains::is_former(&chains::status_with_all_chains(self.node).await?, order))
    }

    /// Brings one order up to date, of those that have not been seen to end.
    async fn review(&self, order: Order, book: &mut Book, gateway: &Gateway, status: &Status) -> Result<(), CallError> {
        let id = &order.command.id.clone();
        // The start that took it has lost no disk since.
        let would_hold = self.sight.rules_out_lost_orders() || order.arrived_in.as_ref() == Some(&self.sight.boot);
        book.set_unheld(id, false);
        match self.look_up(id).await? {
            Some(command) if self.awaits_route(&command, book) => {}
            Some(command) if command.state != CommandState::Standing => book.take(command.into()),
            _ if order.is_left => {}
            Some(command) => {
                // A stale node may have its chain from an old disk.
                let has_left =
                    (order.is_former || !self.sight.is_stale) && self.has_left(gateway, status, &command).await?;
                if has_left && book.unit.is_some() && !self.lists(&command) {
                    book.take(Order::left(command));
                } else {
                    book.take(command.into());
                    book.set_former(id, has_left);
                }
            }
            None if !would_hold => book.set_unheld(id, true),
            // A former unit's order never comes back to a node that has lost it, so that proves no end.
            None if self.has_left(gateway, status, &order.command).await? && !gateway.has_onlookers => {
                book.take(Order::left(order.command))
            }
            None if order.is_former => book.take(Order::left(order.command)),
            None => book.take(Order::missing(order.command)),
        }
        Ok(())
    }

    /// Ends those of the book's orders that have ended, and publishes it. No trouble with one holds up the others.
    async fn settle(&self, mut book: Book, gateway: &Gateway, status: &Status) -> Result<(), CallError> {
        let mut result = Ok(());
        for order in Vec::from_iter(book.orders.iter().filter(|order| order.stands() || order.is_left).cloned()) {
            result = self.review(order, &mut book, gateway, status).await.and(result);
        }
        for order in Vec::from_iter(self.listed.iter().filter(|order| self.has_returned(order, &book))) {
            book.take_again(order.clone());
        }
        // A doubt about an order's end can come at any time after it.
        for ended in self.listed.iter().filter(|order| order.state != CommandState::Standing) {
            if book.find(&ended.id).is_some() && !self.awaits_route(ended, &book) {
                book.take(ended.clone().into());
            }
        }
        // A device lists an order before its inbox has it. A unit's reassignment may be for others, and never enter.
        let is_to_come = |order: &Command| {
            let is_for_it =
                binds(status, order) && (order.kind != CommandKind::Reassign || order.target == status.node);
            is_for_it && order.state == CommandState::Standing && book.find(&order.id).is_none()
        };
        book.is_current =
            book.is_open && result.is_ok() && self.sight.is_current() && !self.listed.iter().any(is_to_come);
        book.stale_start = self.sight.is_stale.then(|| self.sight.boot.clone());
        book.trim(&gateway.post.owed_to_any());
        publish(&gateway.feeds.orders, book);
        gateway.feeds.set_doubts(Doubter::Orders, &self.doubts);
        result
    }
}

/// A unit has no inbox. Its people are bound by the orders to it and to the units above it.
async fn follow_unit(gateway: &Gateway) {
    let (mut seen, mut after, mut boot, mut place) = (None, None, None, None);
    loop {
        sleep(UNIT_PAUSE).await;
        let query = CursorQuery { after: after.take(), wait: Some(HOLD_S) };
        let revisions = ask!(gateway.node, Request::Revisions(query) => Revisions);
        // After any failure, the orders are read again.
        let seen_before = seen.take();
        let Some(revisions) = or_lose_sight(gateway, revisions).await else { continue };
        let revision = Some((revisions.boot, revisions.commands, revisions.status));
        if revision != seen_before
            && or_lose_sight(gateway, read_unit(gateway, &mut boot, &mut place).await).await.is_none()
        {
            continue;
        }
        (seen, after) = (revision, Some(revisions.next));
    }
}

/// A node's start, whether it was stale, and the units that bound it.
type Place = (String, bool, Vec<String>);

/// `boot` is the node's start at the last read, and `place` is where it was when its former chains' orders were last read.
async fn read_unit(gateway: &Gateway, boot: &mut Option<String>, place: &mut Option<Place>) -> Result<(), CallError> {
    let mut book = gateway.feeds.orders.borrow().clone();
    // Once the orders are going out, a restart of the node holds up neither them nor the doubt that it casts on them.
    let states = States::read(&gateway.node, book.is_open.then_some(Stale::Ok)).await?;
    let status = &chains::status_with_all_chains(&gateway.node).await?;
    let arrived_in = boot.replace(states.sight.boot.clone()).filter(|boot| *boot == states.sight.boot);
    let bound = states.listed.iter().filter(|order| gateway.has_onlookers || binds(status, order));
    let (standing, ended): (Vec<_>, Vec<_>) = bound.partition(|order| order.state == CommandState::Standing);
    ended.into_iter().for_each(|command| book.take(command.clone().into()));
    for (index, &command) in standing.iter().enumerate() {
        let repeat = states.unordered.contains(&command.id).then_some(RepeatReason::OrderUnknown);
        let later = standing[index + 1..].iter().copied().filter(|later| later.issuer == command.issuer);
        let order = Order { repeat, arrived_in: arrived_in.clone(), ..command.clone().into() };
        book.take_before(order, later, &states.unordered);
    }
    // The list lacks those that a move has left behind, and the gateway may not have been there to see them.
    let above = Vec::from_iter(status.chain.iter().map(|up| up.unit.clone()));
    let here = Some((states.sight.boot.clone(), states.sight.is_stale, above));
    if *place != here && !["ic", "division"].contains(&status.tier.as_str()) {
        let query = CommandsQuery { unit: None, state: None, stale: Some(Stale::Ok) };
        for command in ask!(gateway.node, Request::Tallies(query) => Tallies)?.former {
            if book.find(&command.id).is_none() {
                book.take(Order { is_former: true, ..command.into() });
            }
        }
    }
    *place = here;
    (book.is_open, book.unit) = (true, (!gateway.has_onlookers).then(|| status.node.clone()));
    states.settle(book, gateway, status).await
}

async fn follow_inbox(gateway: &Gateway) {
    let mut inbox = Inbox::default();
    loop {
        or_lose_sight(gateway, inbox.advance(gateway).await).await;
    }
}

#[derive(Default)]
struct Inbox {
    /// The start of the node whose inbox has been read to its end. What comes after that has just arrived.
    live_in: Option<String>,
    /// The evacuations that the node lists and the inbox lacks, each with since when.
    awaited: HashMap<String, Instant>,
}

impl Inbox {
    async fn advance(&mut self, gateway: &Gateway) -> Result<(), CallError> {
        let (node, mut book) = (&gateway.node, gateway.feeds.orders.borrow().clone());
        let is_live = self.live_in == Some(sight::boot(node).await?);
        let mut wait = is_live.then_some(if book.is_open && book.is_current { HOLD_S } else { 1.0 });
        let mut entries = Vec::new();
        let mut alerts = loop {
            let page =
                ask!(node, Request::Inbox(CursorQuery { after: book.after.take(), wait: wait.take() }) => Inbox)?;
            book.after = Some(page.next);
            if page.entries.is_empty() {
                break page.alerts;
            }
            entries.extend(page.entries);
        };
        let status = ask!(node, Request::Status => Status)?;
        // The inbox does not tell of expiry.
        let states = States::read(node, Some(Stale::Ok)).await?;
        let arrived_in = self.live_in.clone().filter(|boot| *boot == states.sight.boot);
        // An evacuation whose entry waits for earlier orders goes out now.
        alerts.retain(|alert| book.find(&alert.id).is_none());
        alerts.sort_by_key(|alert| states.listed.iter().position(|order| order.id == alert.id));
        entries.extend(alerts);
        // A new order waits for nothing, and those before it in the inbox go before it.
        book.is_open |= status.state == NodeState::Ready || (arrived_in.is_some() && !entries.is_empty());
        book.is_open = book.is_open || has_fresh_evacuation(node).await?;
        for (index, entry) in entries.iter().enumerate() {
            let is_its_end = |later: &InboxEntry| later.id == entry.id && later.entry_type == EntryType::Cancelled;
            if !entries[index + 1..].iter().any(is_its_end)
                && let Some(command) = command_of(&states, entry, &status.node).await?
            {
                // Those that the command has too may end, and the inbox is not read again.
                let doubts = entry.doubts.iter().filter(|doubt| !command.doubts.contains(doubt)).cloned().collect();
                let is_early = entry.entry_type == EntryType::Alert;
                let order = Order { repeat: entry.reason, doubts, is_early, ..command.into() };
                states.take_in_turn(&mut book, Order { arrived_in: arrived_in.clone(), ..order });
            }
        }
        let bound = states.listed.iter().filter(|order| !states.sight.is_stale && binds(&status, order));
        let is_released = status.doubts.iter().any(|doubt| doubt.code == "retired");
        self.take_overdue(&mut book, bound.filter(|_| !is_released));
        self.live_in = Some(states.sight.boot.clone());
        states.settle(book, gateway, &status).await
    }

    /// An inbox takes nothing while the disk takes no write, and an evacuation can't wait for that.
    fn take_overdue<'a>(&mut self, book: &mut Book, listed: impl IntoIterator<Item = &'a Command>) {
        let before = std::mem::take(&mut self.awaited);
        for command in listed {
            if (command.kind, command.state) == (CommandKind::Evacuate, CommandState::Standing)
                && book.find(&command.id).is_none()
            {
                let since = before.get(&command.id).copied().unwrap_or_else(Instant::now);
                self.awaited.insert(command.id.clone(), since);
                if since.elapsed() > ENTRY_WAIT_MAX {
                    book.take(Order { repeat: Some(RepeatReason::OrderUnknown), ..command.clone().into() });
                }
            }
        }
    }
}

/// Whether an evacuation stands that is not just from the disk. A start knows an order's age only once a neighbour has told it.
async fn has_fresh_evacuation(node: &Node) -> Result<bool, CallError> {
    let query = CommandsQuery { unit: None, state: None, stale: Some(Stale::Ok) };
    let standing = ask!(node, Request::Tallies(query) => Tallies)?.tallies;
    Ok(standing.iter().any(|order| order.command.kind == CommandKind::Evacuate && order.age_ms.is_some()))
}

async fn command_of(states: &States<'_>, entry: &InboxEntry, device: &str) -> Result<Option<Command>, CallError> {
    let InboxEntry { entry_type, id, issuer, by, kind, text, to, area, zone, replaces, .. } = entry.clone();
    match entry_type {
        EntryType::Cancelled => {
            let (target, state) = (device.into(), CommandState::Cancelled);
            Ok(Some(Command {
                id,
                issuer,
                by,
                kind,
                target,
                target_names: Vec::new(),
                area,
                zone,
                replaces,
                replaced_by: Vec::new(),
                rivals: Vec::new(),
                spared: false,
                text,
                to,
                state,
                unmoved: None,
                note: None,
                doubts: Vec::new(),
            }))
        }
        EntryType::Applied | EntryType::Repeat | EntryType::Alert => states.look_up(&id).await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::feeds::command;

    #[tokio::test(start_paused = true)]
    async fn an_evacuation_that_never_enters_the_inbox_goes_out_as_a_repeat() {
        let (mut inbox, mut book) = (Inbox::default(), Book::default());
        let listed = [command(1, CommandState::Standing), command(2, CommandState::Cancelled)];
        for repeats in [vec![], vec![], vec![Some(RepeatReason::OrderUnknown)]] {
            inbox.take_overdue(&mut book, &listed);
            assert_eq!(book.orders.iter().map(|order| order.repeat).collect::<Vec<_>>(), repeats);
            tokio::time::advance(Duration::from_secs(40)).await;
        }
    }
}
