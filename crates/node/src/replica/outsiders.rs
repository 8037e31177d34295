//! Whose claim that it is outside an order's area can still be taken.
//!
//! A device says that once, and confirms the order as soon as it is bound. So its claim holds only while such a receipt could
//! have come: not while it is silent, nor just after it returns, as news of its presence can overtake the receipt.

use std::collections::BTreeSet;

use echelon_crdt::{Area, CommandId, Entry, IdSet, Receipts, SECOND, Time};
use echelon_incident::NodeId;

use super::Replica;

/// By then, whatever a device did in its absence has crossed.
const RECEIPT_TAKES: Time = 60 * SECOND;

#[derive(Default)]
pub struct Outsiders {
    /// The orders to areas that the replica holds.
    pub(super) orders: BTreeSet<CommandId>,
    /// Those who have lately become present, after saying that they are outside one. Each waits for a position of that time or later.
    returned: Vec<(Time, IdSet)>,
}

impl Replica {
    pub fn orders_to_areas(&self) -> impl Iterator<Item = (CommandId, &Entry, &Area)> {
        let entries = self.outsiders.orders.iter().filter_map(|id| self.commands.get_key_value(id));
        entries.filter_map(|(&id, entry)| Some((id, entry, entry.area()?)))
    }

    fn said_outside(&self) -> IdSet {
        IdSet::union(self.outsiders.orders.iter().filter_map(|id| self.receipts.get(id)?.rung(Receipts::OUTSIDE)))
    }

    /// These have become present.
    pub(super) fn note_returned_outsiders(&mut self, devices: &IdSet) {
        let returned = self.said_outside().intersection(devices);
        self.outsiders.returned.extend((!returned.is_empty()).then_some((self.reviewed_at, returned)));
    }

    /// At every tick.
    pub(super) fn review_returned_outsiders(&mut self) {
        let mut returned = std::mem::take(&mut self.outsiders.returned);
        if returned.is_empty() {
            return;
        }
        let areas = Vec::from_iter(self.orders_to_areas().map(|(id, _, area)| (id, area.on_ground())));
        returned.retain_mut(|(at, devices)| {
            let is_accounted_for = |device| {
                let fix = self.latest(device).1.fix.filter(|fix| fix.at >= Some(*at));
                let mut unconfirmed = areas.iter().filter(|&&(id, _)| !self.has_receipt(id, Receipts::APPLIED, device));
                fix.is_some_and(|fix| unconfirmed.all(|(_, area)| !area.takes_in(fix.point)))
            };
            *devices = devices.iter().filter(|&device| !is_accounted_for(NodeId(device))).collect();
            !devices.is_empty() && self.reviewed_at < *at + RECEIPT_TAKES
        });
        self.outsiders.returned = returned;
    }

    /// Those who have said that they are outside some area, and may have gone in unheard.
    pub fn doubted_outsiders(&self) -> IdSet {
        let absent = self.said_outside().minus(&self.present).minus(&IdSet::of(self.me.0));
        IdSet::union(self.outsiders.returned.iter().map(|(_, devices)| devices).chain([&absent]))
    }

    /// Whether it stands, or has expired so lately that the devices' last receipts may be on their way.
    pub fn takes_first_word(&self, entry: &Entry) -> bool {
        !entry.expired || entry.expires_at().is_some_and(|at| self.reviewed_at < at + RECEIPT_TAKES)
    }

    /// Those of these radios that have said that they have saved their retirement, after any receipt that they owed.
    pub fn confirmed_retirees(&self, radios: &IdSet) -> IdSet {
        let retirements = self.tree().changes().iter().filter(|held| held.change.retirees().is_some());
        IdSet::union(retirements.map(|held| held.saved_by.intersection(radios)))
    }

    /// Those of `said` whose claim holds. No receipt of an expired order will follow a return, so then only the claim of those who
    /// `stayed` outside to its end counts.
    pub fn still_outside(&self, entry: &Entry, said: &IdSet, stayed: &IdSet) -> IdSet {
        let doubted = if self.takes_first_word(entry) { self.doubted_outsiders() } else { said.clone() };
        said.minus(&doubted.minus(stayed)).minus(&self.amendments.contested())
    }
}
