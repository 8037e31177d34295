//! What goes into the record, and into which batch.

use echelon_crdt::{CommandId, Entry, IdSet, Receipts, Time};
use echelon_incident::{NodeId, Tier};

use super::Recorder;
use super::facts::{Fact, GapCause, Wording};
use crate::change::Change;
use crate::disk::{Effect, InboxLine, LineKind, OwnWrites, Saver, Saving};
use crate::replica::Replica;
use crate::{DiskError, Write};

type Facts = Vec<(Fact, IdSet)>;

/// Those that an order is for by this node's roster. No list names them all: `ic` keeps none for an order to everyone, and a
/// division gets only part of another's.
fn bound_here(replica: &Replica, id: CommandId, entry: &Entry) -> IdSet {
    let leaving = (!replica.tree().leaving().is_empty()).then(|| replica.leaving_under(id, entry));
    let (all, me) =
        (IdSet::union(leaving.into_iter().chain([replica.bound_by(id, entry)])), replica.own_interest().tops()[0]);
    if replica.tree().is_post(me) { all } else { all.intersection(&replica.placed_in(me)) }
}

impl Recorder {
    /// For those of these devices that have no such line yet.
    fn target(&mut self, id: CommandId, entry: Option<&Entry>, devices: &IdSet) -> Option<(Fact, IdSet)> {
        let new = self.targeted.get(&id).map_or_else(|| devices.clone(), |known| devices.minus(known));
        let order = Wording::of(id, entry.filter(|_| !new.is_empty())?)?;
        self.targeted.entry(id).or_default().insert_all(&new);
        Some((Fact::Listed(order, Receipts::LISTED), new))
    }

    /// An order to everyone has no list that would name them.
    fn target_newcomers(&mut self, now: Time, replica: &Replica) {
        let newcomers = std::mem::take(&mut self.newcomers);
        for id in replica.standing().take_while(|_| !newcomers.is_empty()) {
            let Some(entry) = replica.commands().get(&id).filter(|entry| entry.area().is_none()) else { continue };
            let bound = bound_here(replica, id, entry).intersection(&newcomers);
            self.target(id, Some(entry), &bound).into_iter().for_each(|(fact, devices)| self.note(now, fact, &devices));
        }
    }

    /// What `after` has that `before` lacked.
    fn news_of_command(&mut self, replica: &Replica, id: CommandId, before: Option<&Entry>, after: &Entry) -> Facts {
        let (named, mut facts) = (|| after.targets().map(|target| target.0).collect(), Facts::new());
        let rung = |rung| replica.receipts.get(&id).and_then(|all| all.rung(rung)).cloned().unwrap_or_default();
        // One that comes after its end was not for today's members, if anyone can have moved into its target.
        let is_left_to_list = after.expired && replica.needs_list(id, after);
        let bound = || if is_left_to_list { IdSet::default() } else { bound_here(replica, id, after) };
        if before.is_none_or(|before| before.body.is_none())
            && let Some(order) = Wording::of(id, after)
        {
            let (mut sure, mut unsure) = (rung(Receipts::APPLIED), rung(Receipts::MAYBE));
            let (bound, enrolled) = (bound().minus(&rung(Receipts::LATE)), replica.amendments.enrolled());
            let maybe_late =
                if after.expired { bound.intersection(enrolled).minus(&named()) } else { IdSet::default() };
            let list = if after.area().is_some() { &mut unsure } else { &mut sure };
            list.insert_all(&IdSet::union([bound.minus(&maybe_late), rung(Receipts::LISTED)]));
            unsure.insert_all(&maybe_late.minus(&sure));
            facts.push((Fact::Order(order.clone()), named()));
            facts.extend(after.area().map(|area| (Fact::Area(id, area.to_string()), named())));
            let leader = after.body.as_ref().and_then(|body| body.action.leader());
            facts.extend(leader.map(|leader| (Fact::OrderedBy(id, leader), named())));
            let zone = after.body.as_ref().and_then(|body| body.action.zone()).map(|zone| geo::Point::from(zone).x_y());
            facts.extend(zone.map(|(lon, lat)| (Fact::Zone(id, format!("POINT ({lon} {lat})")), named())));
            // Those that an earlier replacement names have their line from that one.
            let is_earlier = |old| {
                after
                    .replaces()
                    .iter()
                    .filter_map(|it| replica.commands().get(it))
                    .any(|it| it.replaces().contains(old))
            };
            let olds = after.replaces().iter().filter(|old| !is_earlier(old));
            facts.extend(olds.map(|&old| (Fact::Replaced { id: old, by: id }, named())));
            facts.extend(self.target(id, Some(after), &sure));
            facts.push((Fact::Listed(order, Receipts::MAYBE), unsure));
        }
        let is_cancelled = |entry: &Entry| entry.cancel.is_some() && !entry.has_lapsed(id);
        if let Some(cancel) = after.cancel.as_ref().filter(|_| is_cancelled(after) && !before.is_some_and(is_cancelled))
        {
            let targeted = self.targeted.get(&id).cloned().unwrap_or_else(bound);
            let concerned = IdSet::union(Receipts::MAY_HAVE.map(rung).into_iter().chain([named(), targeted]));
            facts.push((Fact::Cancelled { id, target: after.header.target, by: cancel.by }, concerned));
        }
        facts
    }

    /// What a unit's own writes will be noted as, once they take effect.
    fn news_of_writes(&mut self, replica: &Replica, effects: &[Effect]) -> Facts {
        let mut facts = Facts::new();
        for effect in effects {
            match effect {
                Effect::Command(id, entry) => {
                    facts.append(&mut self.news_of_command(replica, *id, replica.commands().get(id), entry))
                }
                Effect::Clearing(id, clearing) => {
                    facts.push((Fact::of_clearing(*id, clearing), IdSet::of(id.device().0)))
                }
                Effect::Account(id, account) => facts.push((Fact::of_account(*id, account), account.devices.clone())),
                Effect::Amendment(amendment) => facts.extend(Fact::of_amendment(amendment)),
                Effect::TreeChange(change) => facts.extend(Fact::of_tree_change(change)),
                _ => {}
            }
        }
        // A refused order's id is given out again, and a saved one's targets are noted again.
        facts.iter().filter_map(|(fact, _)| fact.wording()).for_each(|order| _ = self.targeted.remove(&order.id));
        facts
    }
}

impl Saver {
    /// At the start, before anything is merged.
    pub fn open_record(
        &mut self,
        replica: &Replica,
        me: NodeId,
        tier: Tier,
        is_disk_empty: bool,
    ) -> Result<(), DiskError> {
        let now = self.meta.clock;
        let Some(mut recorder) = Recorder::new(tier, self.incarnation, now) else { return Ok(()) };
        recorder.resume(&*self.disk, is_disk_empty, self.lines_shown())?;
        recorder.recall_accounts(replica);
        let mut is_said = false;
        self.scan_inbox(recorder.head.inbox, |line| {
            if !std::mem::replace(&mut is_said, true) {
                let gap = Fact::Gap { cause: GapCause::Undated, since: recorder.head.wall };
                recorder.note(now, gap, &IdSet::default());
            }
            recorder.note_shown(now, me, &line);
            true
        })
        .map_err(|unread| unread.1)?;
        self.recorder = Some(Box::new(recorder));
        Ok(())
    }

    /// `None` except on a post or a division.
    pub fn units_recorder(&mut self) -> Option<&mut Recorder> {
        self.recorder.as_deref_mut().filter(|recorder| !recorder.is_of_device)
    }

    /// For what a unit has learned of one node.
    pub fn note(&mut self, now: Time, node: NodeId, fact: impl FnOnce() -> Fact) {
        if let Some(recorder) = self.units_recorder() {
            recorder.note(now, fact(), &IdSet::of(node.0));
        }
    }

    /// The replica has just joined a part of the command.
    pub fn note_command(&mut self, now: Time, replica: &Replica, id: CommandId, before: Option<&Entry>) {
        let Some(recorder) = self.units_recorder() else { return };
        for (fact, nodes) in recorder.news_of_command(replica, id, before, &replica.commands()[&id]) {
            recorder.note(now, fact, &nodes);
        }
    }

    /// These are new on the rung.
    pub fn note_receipts(&mut self, now: Time, replica: &Replica, id: CommandId, rung: u8, new: &IdSet) {
        let Some(recorder) = self.units_recorder() else { return };
        let entry = replica.commands().get(&id);
        if rung == Receipts::APPLIED || (rung == Receipts::LISTED && entry.is_some_and(|entry| entry.area().is_none()))
        {
            recorder.target(id, entry, new).into_iter().for_each(|(fact, devices)| recorder.note(now, fact, &devices));
        }
        match Fact::of_rung(id, rung, entry) {
            // A first answer that comes behind a later one is no news.
            Some(answer @ (Fact::Answer { .. } | Fact::Safe { .. })) => {
                let is_news = |&device: &u32| replica.receipts[&id].said(NodeId(device)).is_none_or(|it| it.is_first());
                recorder.note(now, answer, &new.iter().filter(is_news).collect());
            }
            Some(fact) => recorder.note(now, fact, new),
            None => {}
        }
    }
}

impl Recorder {
    pub fn note_shown(&mut self, now: Time, me: NodeId, line: &InboxLine) {
        if !matches!(line.kind, LineKind::Void | LineKind::Twin) {
            let order = Wording::new(line.id, &line.action, &line.text, None);
            self.note(now, Fact::Shown { order, is_cancelled: !line.kind.is_order() }, &IdSet::of(me.0));
        }
    }

    /// A neighbour has brought one of this node's own writes.
    pub fn note_old_disk(&mut self, now: Time) {
        if !std::mem::replace(&mut self.is_disk_known_old, true) {
            self.note(now, Fact::Gap { cause: GapCause::OldDisk, since: self.resumed_from }, &IdSet::default());
        }
    }

    pub fn note_change(&mut self, now: Time, replica: &Replica, change: &Change) {
        match change {
            Change::Amendment(amendment) if !self.is_of_device => {
                Fact::of_amendment(amendment).for_each(|(fact, nodes)| self.note(now, fact, &nodes));
                if let Some(newcomer) = amendment.newcomer() {
                    self.newcomers.insert(newcomer.device.0);
                    self.review_accounts(now, replica, Some(newcomer.device));
                }
            }
            Change::Tree(news) if !self.is_of_device => {
                let fact =
                    Fact::of_tree_change(&news.change).filter(|_| news.before.change(news.change.id()).is_none());
                fact.into_iter().for_each(|(fact, nodes)| self.note(now, fact, &nodes));
                self.review_accounts(now, replica, None);
            }
            Change::DiskWasOld(_) => self.note_old_disk(now),
            _ => {}
        }
    }
}

impl Saving<'_> {
    /// At every tick.
    pub fn note_contacts(&mut self) {
        let Some(recorder) = self.saver.units_recorder() else { return };
        if recorder.targeted.len() > self.replica.commands().len() {
            recorder.targeted.retain(|id, _| self.replica.commands().contains_key(id));
        }
        recorder.forget_accounts(self.replica);
        recorder.target_newcomers(self.now, self.replica);
        let now_in_contact = self.replica.in_contact();
        if now_in_contact != recorder.in_contact {
            let before = std::mem::take(&mut recorder.in_contact);
            // Lines give only names, and a revoked radio's may be a working one's.
            let lost = before.minus(&now_in_contact).minus(self.replica.amendments.shut_out());
            recorder.note(self.now, Fact::Contact(false), &lost);
            recorder.note(self.now, Fact::Contact(true), &now_in_contact.minus(&before));
            recorder.in_contact = now_in_contact;
        }
    }

    /// The record's part of a batch. The index waits for one that no client waits for.
    pub(in crate::disk) fn write_record(&mut self, draft: &OwnWrites) -> Vec<Write> {
        let inbox = self.saver.lines_shown();
        let is_awaited = !draft.acknowledgments.is_empty();
        let Saver { recorder: Some(recorder), disk, has_held_back, is_failing, .. } = self.saver else {
            return Vec::new();
        };
        let mut writes = Vec::new();
        if *has_held_back {
            recorder.hold_back();
        } else {
            let own = if recorder.is_of_device {
                Facts::new()
            } else {
                recorder.news_of_writes(self.replica, &draft.effects)
            };
            writes = recorder.write(self.now, own, inbox);
        }
        if !(is_awaited || *has_held_back || *is_failing) {
            writes.extend(
                recorder
                    .write_index(&**disk, self.replica.tracks().len() as u64)
                    .inspect_err(|_| self.counters.disk_errors += 1)
                    .unwrap_or_default(),
            );
        }
        writes.extend(recorder.write_head());
        writes
    }
}
