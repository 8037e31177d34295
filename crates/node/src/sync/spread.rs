//! Which neighbours a delta goes to. It is never sent back to the one that it came from.
//!
//! What is urgent doesn't wait for routes. For its first seconds a command also goes to the unit that stands by for its
//! target, over standby links, and to each device from the next crew in the ring. A copy that has not crossed by then
//! is withdrawn.
//!
//! A cancellation or an expiry follows any device that a side serves, whether as a member, as a guest or on a detour. A
//! cancellation goes ahead alone. Units that lack an ended command's body get that later, in one item with its end, so
//! that they can give its roll call.

use echelon_crdt::{CommandId, Entry, IdSet, Receipts, SECOND, Time};
use echelon_incident::{NodeId, Tier, Topology};

use super::Replicating;
use crate::peer::Exchange;
use crate::peer::Source;
use crate::peer::{Class, Key, Outbox, Part};
use crate::period::Timer;
use crate::replica::{Interest, Replica};

/// How long a command is worth sending over spare links as well. That rides out a fade or a dead relay.
pub const FRESH_FOR: Timer = Timer::new(4 * SECOND, 3);
/// How long after issuing a routine command someone is likely to be watching its roll call.
const AWAITED_FOR: Time = 30 * SECOND;

/// After this, a routine command's receipts are no longer worth frames of their own on the busiest links.
const LATE_AFTER: Timer = Timer::new(8 * SECOND, 3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    Up,
    Down,
    /// A link that is neither end's way up.
    Spare,
}

/// Whether a command may go from `me` to `peer` over a link that neither uses as its way up.
pub(super) fn backs_up(tree: &Topology, me: NodeId, peer: NodeId, exchange: &Exchange, is_evacuation: bool) -> bool {
    let crew = exchange.interest.tops().first().copied();
    let (parent, spare_parent) = if tree.is_device(peer) {
        (crew, crew.and_then(|crew| tree.ring_next(crew)))
    } else {
        (tree.parent(peer), tree.standby(peer))
    };
    let across = is_evacuation && tree.tier(me) == Tier::Division && tree.tier(peer) == Tier::Division;
    parent == Some(me) || spare_parent == Some(me) || across
}

impl Replicating<'_> {
    /// A device is below all its neighbours.
    pub(super) fn is_from_above(&self, source: Source) -> bool {
        source.is_some_and(|id| self.is_device || self.peers.get(&id).is_some_and(|peer| peer.is_upstream))
    }

    /// Visits the links that a delta from `source` might take. All that does not come from above goes up, so `ic` has
    /// everything. `visit` says whether it queued anything.
    pub(super) fn each_onward(
        &mut self,
        source: Source,
        mut visit: impl FnMut(&Replica, NodeId, Way, &mut Exchange) -> bool,
    ) {
        let from_above = self.is_from_above(source);
        for (&id, peer) in self.peers.iter_mut().filter(|&(&id, _)| Some(id) != source) {
            let way = match (peer.is_upstream, peer.is_attached()) {
                (true, _) if from_above => continue,
                (true, _) => Way::Up,
                (false, true) => Way::Down,
                (false, false) => Way::Spare,
            };
            if peer.exchange.as_mut().is_some_and(|exchange| visit(self.replica, id, way, exchange)) {
                peer.wake();
            }
        }
    }

    /// Queues a delta on the way up, and on each link down whose side `wants` it.
    pub(super) fn spread(
        &mut self,
        source: Source,
        wants: impl Fn(&Replica, &Interest) -> bool,
        mut queue: impl FnMut(&mut Outbox),
    ) {
        self.each_onward(source, |replica, _, way, exchange| {
            let goes = way == Way::Up || (way == Way::Down && wants(replica, &exchange.interest));
            if goes {
                queue(&mut exchange.outbox);
            }
            goes
        });
    }

    pub(super) fn spread_command(&mut self, id: CommandId, part: Part, source: Source) {
        let (me, now) = (self.me, self.now);
        let entry = self.replica.commands()[&id].clone();
        // What came over a spare link is already on its way to our upstream, from above.
        let is_issuer_below = self.route.interest.has_over(self.replica.tree(), id.issuer());
        let is_ours =
            is_issuer_below || source.is_none_or(|id| self.peers.get(&id).is_some_and(|peer| peer.is_attached()));
        let is_fresh = part == Part::Cancel || entry.issued.time() > now - FRESH_FOR.at(self.replica.path_period);
        let has_spares = self.incident.settings.neighbours;
        let is_evacuation = entry.is_evacuation();
        // A cancellation may have to follow a device that has left.
        let is_for_us = self.replica.scope(id, &entry).is_some() && part != Part::Cancel;
        let class_up = match is_issuer_below {
            // The deputy's targets are all beyond its upstream, as are those of a route whose unit has been moved away.
            true if self.carries_deputy() || self.replica.is_from_outside(id, &entry) => Class::Orders,
            // So may a unit be that has yet to save its move.
            true if is_evacuation && self.replica.tree().moving_out_of(id.issuer()).next().is_some() => Class::Orders,
            true if is_for_us => Class::Archive,
            _ => Class::Roster,
        };
        let is_stray = self.route.interest.stray_part(self.replica, id, &entry) == Some(part);
        let is_from_ancestor = !self.is_device && self.replica.tree().may_command(id.issuer(), me);
        if is_from_ancestor {
            self.state.orders.note_spread(now, id);
        }
        self.each_onward(source, |replica, peer, way, exchange| {
            if way == Way::Up && is_ours && is_stray {
                exchange.strays.add(id.stream);
                return true;
            }
            let tree = replica.tree();
            // If the target's own node on the peer's tier is dead, the peer's standby links reach those under it.
            let stands_by = || {
                let above_target = replica.scope(id, &entry).and_then(|unit| tree.ancestor(unit, tree.tier(peer)));
                part != Part::Header && above_target.is_some_and(|unit| tree.ring_next(unit) == Some(peer))
            };
            // After a restart, our child units are still on their way back to us, and lack older commands too.
            let is_timely = || is_fresh || (is_from_ancestor && tree.is_unit(peer) && tree.parent(peer) == Some(me));
            let wanted = || exchange.interest.wants_part(replica, id, &entry, part);
            let goes = match way {
                Way::Up if part == Part::Header => is_issuer_below,
                Way::Up => is_ours,
                Way::Down => wanted() || (is_fresh && has_spares && stands_by()),
                Way::Spare => is_timely() && backs_up(tree, me, peer, exchange, is_evacuation) && wanted(),
            };
            if !goes {
                return false;
            }
            if way == Way::Spare {
                exchange.spare_until = Some(now + FRESH_FOR.at(exchange.period));
            }
            if way == Way::Down && !wanted() {
                exchange.standby_copies.push_back((now + FRESH_FOR.at(exchange.period), id, part));
            }
            match way {
                Way::Up => exchange.queue_command_in(class_up, id, part),
                Way::Down | Way::Spare => exchange.queue_order(replica, id, part),
            }
            true
        });
    }

    /// A copy that has not crossed while it was fresh is of no more use, and would hold up that side's own orders.
    pub(super) fn withdraw_standby_copies(&mut self, peer: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(peer).filter(|to| !to.standby_copies.is_empty()) else { return };
        while let Some(&(_, id, part)) = exchange.standby_copies.front().filter(|&&(until, ..)| until <= self.now) {
            exchange.standby_copies.pop_front();
            let entry = self.replica.commands().get(&id);
            let needed = entry.and_then(|entry| exchange.interest.fullest_part(self.replica, id, entry));
            if needed != Some(part) && exchange.outbox.is_queued(Class::Orders, Key::Command(id, part)) {
                exchange.outbox.forget(Key::Command(id, part));
                // It may have taken the place of a part that the side does need.
                needed.into_iter().for_each(|needed| exchange.queue_command(false, id, needed));
            }
        }
        if exchange.standby_copies.is_empty() {
            exchange.standby_copies.shrink_to_fit();
        }
    }

    pub(super) fn spread_receipts(&mut self, id: CommandId, rung: u8, devices: &IdSet, source: Source) {
        let class_up = self.class_of_receipts_up(id);
        let now = self.now;
        // A team that returns applies its backlog over some seconds, and a whole roll call is far shorter than its parts.
        let gathers = rung == Receipts::APPLIED && self.incident.tree.tier(self.me) < Tier::Crew;
        // Command waits for an evacuation's however late they are. One who has come into an area counts as outside it until then.
        let late = self
            .replica
            .commands()
            .get(&id)
            .filter(|entry| entry.area().is_none() && !entry.is_evacuation())
            .filter(|entry| gathers && entry.issued.time() < now - LATE_AFTER.at(self.replica.path_period));
        let are_last = late.filter(|_| class_up != Class::Archive).map(|entry| {
            let awaited = self.replica.members_of_targets(entry).intersection(self.route.interest.members());
            let applied = self.replica.receipts[&id].rung(rung).expect("they have been merged");
            !awaited.minus(applied).iter().any(|device| self.replica.is_present(NodeId(device)))
        });
        let is_own = self.is_device && source.is_none();
        let is_awaited = class_up == Class::Urgent && are_last.is_none();
        if is_own || is_awaited {
            self.guard_receipts(id, rung, devices, source);
        }
        let standby = self.replica.parent().and_then(|parent| self.incident.tree.ring_next(parent));
        let leads_to_issuer = |standby| is_awaited && standby == id.issuer() && !Receipts::is_of_crews(rung);
        let standby = standby.filter(|&standby| is_own || leads_to_issuer(standby));
        let class_down =
            if self.incident.tree.is_deputy(id.issuer()) { self.class_of_awaited(id) } else { Class::Roster };
        self.each_onward(source, |replica, peer, way, exchange| {
            let (class, share) = match way {
                // A second way up shortens the wait of the unluckiest.
                Way::Spare if standby == Some(peer) => {
                    exchange.spare_until = Some(now + FRESH_FOR.at(exchange.period));
                    (if is_own { Class::Roster } else { class_up }, devices.clone())
                }
                Way::Up if let Some(are_last) = are_last => {
                    exchange.outbox.gather_receipts(id, devices, are_last);
                    return are_last;
                }
                Way::Up => (class_up, devices.clone()),
                Way::Down if class_down != Class::Roster && exchange.interest.has_over(replica.tree(), id.issuer()) => {
                    (class_down, devices.clone())
                }
                Way::Down => (Class::Roster, exchange.interest.share_of_receipts(replica, id, rung, devices)),
                Way::Spare => return false,
            };
            exchange.outbox.owe_receipts(class, id, rung, &share);
            !share.is_empty()
        });
    }

    /// Receipts are urgent until they have reached the issuer, unless they are of a backlog of routine commands.
    pub(super) fn class_of_receipts_up(&self, id: CommandId) -> Class {
        let has_arrived = self.route.interest.has_over(self.replica.tree(), id.issuer());
        if has_arrived { Class::Archive } else { self.class_of_awaited(id) }
    }

    /// Whether this is the deputy, or a unit on its way round to `ic`.
    fn carries_deputy(&self) -> bool {
        self.incident.tree.deputy().is_some_and(|deputy| self.route.below.contains(deputy.0))
    }

    fn class_of_awaited(&self, id: CommandId) -> Class {
        let is_routine =
            |entry: &Entry| self.replica.issued_by(id, self.now) < self.now - AWAITED_FOR && !entry.is_evacuation();
        if self.replica.commands().get(&id).is_some_and(is_routine) { Class::Roster } else { Class::Urgent }
    }
}
