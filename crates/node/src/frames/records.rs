//! Turns a queued key into its item, from the record as it is at this moment.

use std::cmp::Reverse;

use echelon_crdt::{Card, CommandId, EventId, IdSet, IssuedAt, Receipts, Sample, Time};
use echelon_incident::NodeId;

use crate::DiskError;
use crate::disk::Saver;
use crate::peer::Exchange;
use crate::peer::schedule::behind_cards::crews_of_owed_cards;
use crate::peer::{Class, Key, Outbox, Part};
use crate::replica::{Call, Replica};
use crate::sync::{Custody, Hearsay, bare, dates_item, mayday_ages_item};
use crate::telemetry::{Recent, encode_marked};
use crate::wire::{Age, Background, Dating, Item, Signed, Stay, Whereabouts};

/// The rest go in a later frame.
const RECEIPT_RUNS_MAX: usize = 40;
/// For an area, so that those inside and those outside fit one frame.
const DENSE_RUNS_MAX: usize = 72;
/// Each takes five bytes.
const PROOFS_MAX: usize = 24;

/// What a frame for one neighbour is filled from.
pub struct Records<'a> {
    pub replica: &'a Replica,
    pub recent: &'a Recent,
    pub custody: &'a Custody,
    pub saver: &'a Saver,
    pub hearsay: &'a Hearsay,
    pub now: Time,
    /// Whether that neighbour is our upstream.
    pub is_upstream: bool,
    /// The room for items in the largest packet that the radio takes to it.
    pub room_bytes: usize,
}

impl Records<'_> {
    /// `None` if the record is gone, or no longer worth sending.
    pub fn read(&self, exchange: &Exchange, key: Key) -> Result<Option<Item>, DiskError> {
        let Self { replica, saver, now, .. } = *self;
        let catalogue = &replica.incident.settings.catalogue;
        let encode =
            |id: EventId, sample: &Sample| encode_marked(catalogue, now, &[sample], saver.is_unnamed(id.track));
        Ok(match key {
            // No node shows the event of an open mayday without listing it, whichever way it comes.
            Key::Critical(id) | Key::Mayday(id) if replica.maydays.open().contains_key(&id) => {
                saver.mayday(&replica.maydays, id)?.map(|Call { event: sample, witness }| {
                    let side = &exchange.interest;
                    let is_for_team_mate = side.is_device() && !side.members().contains(id.device().0);
                    let witness = witness.filter(|_| is_for_team_mate || replica.is_of_device());
                    let whereabouts = replica
                        .location(replica.maydays.caller(id))
                        .map(|at| Whereabouts::new(now, at, Some((id, &sample))));
                    let background = Background {
                        rank: replica.rank_of_start(id.track).unwrap_or(0),
                        maybe_cleared_by: replica.maydays.open()[&id].maybe_cleared_by,
                    };
                    let wants_confirmation = self.custody.awaits_confirmation(id)
                        && exchange.advert().is_none_or(|advert| advert.attachment.is_none());
                    // A mover's card is half as long as its mayday.
                    let is_known = self.is_upstream && exchange.outbox.has_card_of_caller(id.device());
                    let moved =
                        self.card(id.device()).filter(|_| !is_known).and_then(|(card, stay)| Some((card, stay?)));
                    Item::Mayday {
                        id,
                        sample: encode(id, &sample),
                        whereabouts,
                        background,
                        witness,
                        moved,
                        wants_confirmation,
                    }
                })
            }
            Key::Critical(id) => {
                let sample = match self.custody.event(id) {
                    Some(event) => Some(encode(id, event)),
                    None => saver.critical(id)?.as_ref().map(|event| encode(id, event)),
                };
                sample.map(|sample| Item::Critical { track: id.track, number: id.number, sample })
            }
            Key::Amendment(id) => saver.amendment(replica, id)?.map(Item::Amendment),
            Key::Clearing(id) => saver.clearing(&replica.maydays, id)?.map(|clearing| Item::Clearing { id, clearing }),
            Key::Holdings(track, is_answer) => {
                let held = saver.track(replica, track)?.unwrap_or_default().criticals;
                Some(Item::Holdings { track, criticals: held.runs().take(Item::RUNS_MAX).collect(), is_answer })
            }
            // The latest goes as readings, with its times.
            Key::Start(id) if replica.tracks_in_order(id.device).last().is_some_and(|&(latest, _)| latest == id) => {
                None
            }
            Key::Start(id) => saver.track(replica, id)?.map(|track| Item::Start {
                id,
                track: bare(track),
                is_unnamed: saver.is_unnamed(id),
            }),
            _ => self.item(exchange, key),
        })
    }

    /// For the records that are all in memory.
    fn item(&self, exchange: &Exchange, key: Key) -> Option<Item> {
        let Self { replica, now, .. } = *self;
        let age = |at: Option<Time>| at.map(|at| Age::at_least(now - at));
        Some(match key {
            Key::Advert => Item::Advert { version: exchange.ours.0, advert: exchange.ours.1.clone() },
            Key::Remark(serial) => Item::Remark { serial, remark: exchange.outbox.remark(now, serial)? },
            Key::Command(id, part) => self.command(exchange, id, part)?,
            Key::Receipts(id, rung) => Item::Receipts { id, rung, devices: self.receipts(exchange, id, rung)? },
            Key::Account(id, account) => {
                Item::Account { id, account: replica.receipts.get(&id)?.account(account)?.clone() }
            }
            Key::Answer(id, device) | Key::Details(id, device) => {
                let said = replica.receipts.get(&id)?.said(device).filter(|said| !said.is_first())?;
                Item::Answer { id, device, said: said.clone() }
            }
            Key::Message(id) => crate::sync::message_item(replica, now, id)?,
            Key::MessageReceipts(id) => {
                crate::sync::message_receipts_item(replica, (!self.is_upstream).then_some(&exchange.interest), id)?
            }
            Key::MessageClosed(id) => Item::MessageClosed(id),
            Key::Faults => exchange.faults.as_ref()?.item(),
            Key::Vias(page) => exchange.vias.as_ref()?.item(page)?,
            Key::AskForMates => Item::AskForMates,
            Key::Mates => crate::sync::mates_item(replica, now, &exchange.interest)?,
            Key::Confirmation(id) => Item::Confirmation(id),
            Key::MaydayAges(first, is_question) => mayday_ages_item(replica, now, first, is_question)?,
            Key::MaydayFix(caller) => {
                let whereabouts = Whereabouts::new(now, replica.location(caller)?, None);
                Item::MaydayFix { device: caller.device, source: caller.source, whereabouts }
            }
            Key::Card(device) => self.card(device).map(|(card, stay)| Item::Card { device, card, stay })?,
            Key::Watermark => {
                let watermark = exchange.telemetry.watermark()?;
                Item::Watermark { units: watermark.units.clone(), age: Age::at_least(now - watermark.at) }
            }
            Key::Summary(unit) => {
                let summary = replica.summaries.get(&unit)?;
                Item::Summary {
                    unit,
                    age: age(summary.at),
                    oldest: age(summary.oldest),
                    totals: summary.totals.clone(),
                    members: summary.members,
                    is_settled: summary.is_settled,
                }
            }
            Key::TreeChange(id) => Item::TreeChange {
                change: replica.tree().change(id)?.change.clone(),
                age: age(replica.tree_changed_at.get(&id).copied()),
            },
            Key::TreeSaved(id) => {
                let held = replica.tree().change(id)?;
                let nodes = match self.is_upstream {
                    true => held.saved_by.iter().filter(|&node| replica.speaks_for(NodeId(node))).collect(),
                    false => exchange.interest.surroundings(replica.tree()).share_of(held),
                };
                Item::TreeSaved { id, nodes: Some(nodes).filter(|nodes| !nodes.is_empty())? }
            }
            Key::Departure(key) => Item::Departure(replica.tree().departure(key)?.clone()),
            Key::Dates(stream, is_question) => dates_item(replica, now, stream.command(0), is_question, exchange),
            Key::LaterDates(first) => dates_item(replica, now, first, false, exchange),
            Key::Gap(stream) => exchange.gap_item(replica, stream)?,
            Key::Sweep(stream) => Item::Sweep { stream, sweep: replica.sweeps().get(&stream)?.clone() },
            Key::Critical(_)
            | Key::Mayday(_)
            | Key::Amendment(_)
            | Key::Clearing(_)
            | Key::Holdings(..)
            | Key::Start(_) => return None,
            Key::Track(_) | Key::Past(..) | Key::Cleared(..) => return None,
        })
    }

    fn card(&self, device: NodeId) -> Option<(Card, Option<Stay>)> {
        let (card, moved) = (self.replica.cards().get(&device)?, self.replica.last_move(device));
        let length = Age::at_most(self.now - moved.by);
        let slack = moved.earliest().map(|earliest| Age::at_least(self.now - earliest - length.span()));
        let stay = (card.crew.version > 0).then_some(Stay { length, slack });
        Some((card, stay))
    }

    fn command(&self, exchange: &Exchange, id: CommandId, part: Part) -> Option<Item> {
        let entry = self.replica.commands().get(&id)?;
        let may_lead_to_issuer = self.is_upstream || exchange.interest.has_over(self.replica.tree(), id.issuer());
        // Among orders it would hold up those that stand, so a unit gets it with the next comparison.
        let is_for_roll_call = || {
            may_lead_to_issuer
                || (exchange.interest.is_device() && exchange.interest.wants_ended_body(self.replica, id))
                || !(exchange.interest.is_device() || exchange.outbox.is_queued(Class::Orders, Key::Command(id, part)))
        };
        let needs_ended_body = || match (part, &exchange.interest) {
            (Part::Cancel, side) => side.wants_words_with_cancel(self.replica, id, entry),
            (_, side) => !side.is_device() || side.wants_ended_body(self.replica, id),
        };
        let is_only_said = self.replica.is_only_said_expired(id);
        let signed = match part {
            _ if is_only_said && (part != Part::Body || exchange.interest.is_device()) => return None,
            Part::Body if is_only_said || (self.replica.is_of_device() && entry.expired && entry.cancel.is_none()) => {
                Signed::SaidExpired(entry.body.clone()?)
            }
            Part::Header => Signed::Nothing,
            // A unit needs the body for the roll call, and a device's may be the last copy.
            Part::Body | Part::Cancel
                if let (Some(cancel), Some(body)) = (&entry.cancel, &entry.body)
                    && (self.replica.is_of_device() || needs_ended_body()) =>
            {
                Signed::Ended(cancel.clone(), body.clone())
            }
            // In a dead command's place goes its header, so that later ones don't wait for it.
            Part::Body if entry.cancel.is_some() || (entry.is_dead() && !is_for_roll_call()) => Signed::Nothing,
            // A replaced order must not be shown by a node that its replacement has yet to reach.
            Part::Body if self.hearsay.has(id) || entry.replaced => Signed::Hearsay(entry.body.clone()?),
            Part::Body => Signed::Body(entry.body.clone()?),
            Part::Cancel => Signed::Cancel(entry.cancel.clone()?),
        };
        let is_barred = self.replica.amendments.bars.on(id).is_some_and(|radios| radios.contains(exchange.peer.0));
        let signed = match signed.body().and_then(|_| exchange.list_for(self.replica, id)) {
            // Whatever a list says, a radio that may be acting on an order must learn of its end.
            _ if is_barred && signed.body().is_some() => Signed::Cancel(entry.cancel.clone()?),
            Some(list) => signed.kept_from(list),
            None => signed,
        };
        let least = self.now - self.replica.surely_issued_by(id, self.now);
        let (dated, age, least) = match (entry.issued, entry.expires_at().filter(|_| entry.expired && !is_only_said)) {
            // The peer must find it expired, however its own bounds differ.
            (issued, Some(expires_at)) => {
                let span = self.now.max(expires_at) - issued.time();
                (if issued.known().is_some() { Dating::Close } else { Dating::Unknown }, Age::at_least(span), Time::MAX)
            }
            (IssuedAt::Known(at), _) => (Dating::Close, Age::at_least(self.now - at), least),
            (IssuedAt::Between(earliest, _), _) => (Dating::Loose, Age::at_least(self.now - earliest), least),
            (IssuedAt::Before(at), _) => (Dating::Unknown, Age::at_most(self.now - at), least),
        };
        let slack = Age::at_least(age.span() - least.min(age.span()));
        Some(Item::Command { id, header: entry.header.clone(), dated, age, slack, signed })
    }

    /// The edge of an area cuts through crews, and people answer one by one.
    fn is_scattered(&self, id: CommandId, rung: u8) -> bool {
        matches!(rung, Receipts::ACCEPTED | Receipts::SAFE)
            || self.replica.commands().get(&id).is_some_and(|entry| entry.area().is_some())
    }

    pub fn in_dense_form(&self, item: &Item) -> Option<Item> {
        let &Item::Receipts { id, rung, ref devices } = item else { return None };
        // With fewer, it is shorter to leave out the id of the item before.
        let is_worth_it = devices.runs().len() > size_of::<CommandId>() / 2
            && Receipts::is_of_devices(rung)
            && self.is_scattered(id, rung);
        is_worth_it.then(|| Item::DenseReceipts { id, rung, devices: devices.into() })
    }

    /// Going up, what is owed is widened to the whole runs that we hold, which join up as a roll call fills.
    fn receipts(&self, exchange: &Exchange, id: CommandId, rung: u8) -> Option<IdSet> {
        let runs_max = if self.is_scattered(id, rung) { DENSE_RUNS_MAX } else { RECEIPT_RUNS_MAX };
        let owed = exchange.outbox.owed_receipts(id, rung)?;
        if rung == Outbox::CREW_PROOFS {
            return Some(owed.runs().take(PROOFS_MAX).collect());
        }
        let held = self.replica.receipts.get(&id)?.rung(rung)?;
        let all = fullest_runs(owed, if self.is_upstream { held } else { owed }, runs_max);
        Some(if Receipts::is_of_crews(rung) {
            all.minus(&crews_of_owed_cards(self.replica, &exchange.outbox))
        } else {
            all
        })
    }
}

/// Of the runs of `held` that have some of `owed`, those that have the most. Frames repeat them for a whole round trip.
fn fullest_runs(owed: &IdSet, held: &IdSet, runs_max: usize) -> IdSet {
    let mut runs = Vec::from_iter(owed.runs().flat_map(|run| held.runs_meeting(run)));
    runs.dedup();
    if runs.len() > runs_max {
        runs.sort_by_cached_key(|run| Reverse(owed.runs_meeting(run.clone()).map(|part| part.len()).sum::<usize>()));
    }
    runs.into_iter().take(runs_max).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ragged_roll_call_sends_the_runs_that_confirm_the_most() {
        let owed = IdSet::from_iter([1..2, 3..4, 10..11, 12..13, 14..15, 20..22]);
        let held = IdSet::from_iter([0..2, 3..9, 10..15, 20..22, 30..90]);
        assert_eq!(fullest_runs(&owed, &held, 2), IdSet::from_iter([10..15, 20..22]));
        assert_eq!(fullest_runs(&owed, &held, 4), held.minus(&(30..90).into()));
    }
}
