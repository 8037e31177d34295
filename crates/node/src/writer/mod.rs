//! The writer: this node's own writes. Those are its clients' events, commands, answers and changes to the roster, and on a
//! device its inbox and its card.
//!
//! [`Drafting`] works them out for the next batch, and [`Writing`] gives them effect once that is saved.

mod accounts;
mod alerts;
mod answers;
mod archive;
mod areas;
mod bans;
mod cancellations;
mod clearings;
mod conditions;
mod draft;
mod duty;
mod enrol;
mod fixes;
mod inbox;
mod late_entries;
mod limits;
mod messages;
mod own;
mod own_card;
mod patience;
mod questions;
mod reassigned;
mod relays;
mod routes;
mod stays;
mod twins;
mod units;
mod writes;

use std::ops::Deref;

use draft::Draft;
use echelon_crdt::{Card, IdSet, Receipts};
use echelon_incident::{Credentials, NodeId};
use ed25519_dalek::SigningKey;
pub use late_entries::LateEntries;
pub use own::Own;

use crate::change::{Change, Forgotten};
use crate::client::Lookup;
use crate::disk::Effect;
use crate::sync::{Replicating, Replicator};
use crate::wire::Section;

/// All that a draft is made from. It can change neither the replica nor the disk.
pub struct Drafting<'a> {
    pub own: &'a mut Own,
    /// It is told which commands the inbox waits for.
    pub replicator: &'a mut Replicator,
    pub lookup: Lookup<'a>,
    pub credentials: &'a Credentials,
    pub signing_key: &'a SigningKey,
}

impl<'a> Deref for Drafting<'a> {
    type Target = Lookup<'a>;

    fn deref(&self) -> &Self::Target {
        &self.lookup
    }
}

/// The writer at work. What it changes of the replica, it hands to the replicator.
pub struct Writing<'a> {
    pub own: &'a mut Own,
    pub sync: Replicating<'a>,
}

impl Writing<'_> {
    /// For a write that has been saved.
    pub fn apply(&mut self, effect: Effect) {
        match effect {
            Effect::Track(update) => {
                self.sync.counters.events_saved += update.samples.len() as u64;
                self.sync.merge_update(update, None);
            }
            Effect::Fix(fix) => self.own_fix_was_saved(fix),
            Effect::Critical(id, sample) => {
                self.sync.counters.events_saved += 1;
                self.sync.merge_critical(id, sample, None);
            }
            Effect::Mayday(id, sample) => {
                self.sync.counters.events_saved += 1;
                self.sync.own_mayday_was_saved(id, sample);
                self.follow_sources(true);
            }
            Effect::Clearing(id, clearing) => self.sync.own_clearing_was_saved(id, clearing),
            Effect::Shift(shift) => self.own.card.duty = duty::DutySource::Holder(shift),
            Effect::Card(card, written) => self.own_card_was_saved(&card, written),
            Effect::Reassigned(id, issued) => self.own.card.reassigned(id, issued),
            Effect::Command(id, entry) => self.sync.own_command_was_saved(id, &entry),
            Effect::Listed(id, devices) => self.sync.list_as_saved(id, &devices),
            Effect::Receipt(id, rung) => self.own_receipt_was_saved(id, rung),
            Effect::Answer(id, is_unable, reason, detail) => self.sync.give_own_answer(id, is_unable, &reason, detail),
            Effect::Account(id, account) => self.sync.merge_account(id, &account, None),
            Effect::Message(message) => self.sync.own_message_was_saved(message),
            Effect::Amendment(amendment) => {
                let revocation = amendment.revoked_name().map(|_| (amendment.id(), self.sync.now));
                self.sync.replica.amendments.revoked_at.extend(revocation);
                self.sync.merge_amendment(&amendment, None);
            }
            Effect::TreeChange(change) => self.sync.merge_tree_change(&change, Some(self.sync.now), None),
            Effect::Inbox(line) => {
                if line.kind.is_order() && self.sync.saver.has_unsaved_line(line.id) {
                    self.sync.merge_receipts(line.id, Receipts::SHOWN, &IdSet::of(self.sync.me.0), None);
                }
                if line.kind.is_order() {
                    self.sync.saver.save_soon(self.sync.now + late_entries::PROVED_WITHIN);
                }
                let recorder = self.sync.saver.recorder.iter_mut();
                recorder.for_each(|recorder| recorder.note_shown(self.sync.now, self.sync.me, &line));
                self.own.enter(&line);
            }
        }
    }

    /// For what a device does while its disk fails. A receipt waits for the batch that saves it.
    pub fn apply_unsaved(&mut self, effect: Effect) {
        match effect {
            Effect::Receipt(id, rung) => _ = self.own.owed_outcomes.insert((id, rung)),
            effect => self.apply(effect),
        }
    }

    pub fn tick(&mut self) {
        self.follow_sources(false);
        self.judge_areas();
        self.withdraw_safe_if_belied(None);
        self.tell_of_mayday_in_safe();
        self.lose_patience();
        self.outrun_lost_cards();
        self.outrun_unheard_shifts(false);
        self.seek_proof();
        self.review_stays();
        self.sync.tell_ages_of_doubted_enrolments();
        self.sync.review_post_starts(&self.own.starts_to_order);
        let amendments = &self.sync.replica.amendments;
        let is_any_dated = amendments.enrolled_there_by.keys().any(|&radio| self.sync.replica.is_on_roster(radio));
        self.own.reviews_revocations = self.sync.incident.tree.is_post(self.sync.me)
            && (self.own.amendments_reviewed != amendments.records().len()
                || is_any_dated
                || !self.own.starts_to_order.is_empty());
    }

    /// Every arm that does not return has the inbox looked at again, and the empty ones do no more than that.
    pub fn note(&mut self, change: &Change) {
        match *change {
            Change::Command | Change::Vouched => self.review_late_entries(),
            Change::OwnMove { .. }
            | Change::Tree(_)
            | Change::Departure(_)
            | Change::Gap
            | Change::DateWaitEnded
            | Change::Receipts {
                rung:
                    Receipts::LISTED
                    | Receipts::MAYBE
                    | Receipts::OVERRULED
                    | Receipts::MOVED
                    | Receipts::SHOWN
                    | Receipts::CARRIED_OFF,
            }
            | Change::DiskRefused { .. } => {}
            Change::OutOfReach { stream, ref numbers, is_lost } => self.own.inbox.give_up(stream, numbers, is_lost),
            Change::Swept(ref sweep, ref ended) => {
                ended.iter().for_each(|(id, entry)| self.own.command_was_swept(*id, entry.clone(), &sweep.numbers));
            }
            Change::Compared(Section::Orders, _) | Change::OwnCardKnown if self.sync.progress.may_apply => {
                self.own.has_compared = true;
                self.settle_own_card();
                self.sync.stand_by_first_answers();
            }
            Change::DiskWasOld(ref forgotten) => self.stand_by(forgotten),
            Change::Reminded(ref card, by) => return self.check_reminder(card, by),
            _ => return,
        }
        self.judge_areas();
        self.own.inbox_may_grow = true;
    }

    fn check_reminder(&mut self, card: &Card, by: NodeId) {
        if card.tag.is_some() && card.tag == own_card::tag_of(&card.crew, self.sync.signing_key) {
            // The tag covers only the move.
            let own = self.sync.replica.card(self.sync.me);
            let mut card = card.clone();
            card.take_capabilities_of(&own);
            card.past.duty = own.past.duty;
            self.weigh_own_card(self.sync.me, &card);
            self.sync.take_back_own_move(&card, by);
        } else {
            self.sync.counters.signatures_refused += 1;
        }
    }

    /// What this start has written comes after all that its disk had forgotten.
    fn stand_by(&mut self, forgotten: &Forgotten) {
        self.own_disk_was_old();
        match *forgotten {
            Forgotten::Receipt(id) => self.sync.stand_by_first_answer(id, false),
            // Its holder is shown this crew, so the next start must not go back on it.
            Forgotten::Card => self.sync.saver.save_soon(self.sync.now),
            _ => {}
        }
    }
}
