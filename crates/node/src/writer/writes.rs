//! Checks each kind of write, and adds it to a draft. A write that is refused adds nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use echelon_api::{
    ApiError, CommandKind, CommandState, Emitted, ErrorCode, EventClass, Issued, KIND_BYTES_MAX, NewCommand, NewEvent,
    Reply, Request, TEXT_BYTES_MAX, is_mayday_kind,
};
use echelon_crdt::{
    Action, Area, Body, Cancel, Card, CommandId, Entry, EventId, EventToken, Header, IdSet, IssuedAt, Join, Movers,
    Note, Receipts, Route, Sample, Stamp, Track, fingerprint,
};
use echelon_incident::NodeId;

use super::Draft;
use super::Drafting;
use crate::client::{Measured, Whereabout, check_length};
use crate::client::{Outcome, bad_request};
use crate::disk::{Effect, Logged, Row, put, put_mayday, put_receipts};
use crate::replica::Call;
use crate::replica::{is_mayday, parse_clearing};
use crate::signing::{Statement, may_replace, proof_of, seal_of, token};
use crate::sync::to_list;
use crate::telemetry::{Update, badness};

/// Over a division. Their list must fit one item, at up to 12 bytes each.
const MOVERS_MAX: u64 = 2_500;
/// How many earlier moves a reassignment names. Only their ages put it after any others.
const NAMED_MAX: usize = 128;

impl Drafting<'_> {
    pub(super) fn draft_write(&self, draft: &mut Draft, request: &Request) -> Outcome<Reply> {
        self.require_on_roster()?;
        match request {
            Request::Emit { event, .. } => {
                self.refuse_false_clearing(event)?;
                self.require_room_for(draft, event)?;
                let token = self.event_token(event, &draft.write);
                self.draft_event(draft, event, Stamp { token, ..Stamp::default() }).map(Reply::Emitted)
            }
            Request::SetCapabilities(capabilities) => {
                self.require_device("has capabilities")?;
                let values = self.parse_capabilities(capabilities)?;
                draft.own.card_written.capabilities = true;
                self.own.card.set(self.draft_card(draft), values, self.incarnation, self.progress.may_apply);
                Ok(Reply::Capabilities(capabilities.clone()))
            }
            Request::SetDuty(duty) => {
                self.require_device("goes on or off shift")?;
                let shift = if duty.on { echelon_crdt::Shift::On } else { echelon_crdt::Shift::Off };
                draft.own.effects.push(Effect::Shift(shift));
                let past = &mut self.draft_card(draft).past;
                past.duty = past.duty.then(shift);
                Ok(Reply::Duty(*duty))
            }
            Request::Place(placement) => {
                self.require_device("moves")?;
                let crew = self.find_crew(&placement.crew)?;
                draft.own.card_written.crew = true;
                self.own.card.place(self.draft_card(draft), crew, self.incarnation, self.progress.may_apply);
                Ok(Reply::Placed(placement.clone()))
            }
            Request::Issue { command, .. } => self.draft_order(draft, command).map(Reply::Issued),
            Request::Enrol { device, .. } => self.draft_enrolment(draft, device).map(Reply::Enrolled),
            Request::Revoke { revocation, .. } => self.draft_revocation(draft, revocation).map(Reply::Revoked),
            Request::AddUnit { unit, .. } => self.draft_addition(draft, unit).map(Reply::UnitAdded),
            Request::ChangeUnit { name, change, .. } => self.draft_unit_change(draft, name, change).map(Reply::Unit),
            Request::RetireUnit { name, retirement, .. } => {
                self.draft_retirement(draft, name, retirement.gone).map(Reply::UnitRetired)
            }
            Request::Warrant(warrant) => self.draft_warrant(draft, warrant).map(Reply::Warranted),
            Request::Archive(asked) => self.draft_archiving(draft, asked).map(Reply::Archived),
            Request::Ban(ban) => self.draft_ban(draft, ban).map(Reply::Banned),
            Request::Cancel { id, .. } => self.draft_cancel(draft, id),
            Request::Answer { id, answer, .. } => self.draft_answer(draft, id, answer).map(Reply::Answered),
            Request::Account { id, account, .. } => {
                self.draft_account(draft, id, account, draft.leader).map(Reply::Accounted)
            }
            Request::Say { message, .. } => self.draft_message(draft, message).map(Reply::Said),
            Request::ClearMayday { id, clearing, .. } => {
                self.draft_clearing(draft, id, &clearing.text).map(Reply::Cleared)
            }
            _ => unreachable!("only writes are queued"),
        }
    }

    fn draft_card<'a>(&self, draft: &'a mut Draft) -> &'a mut Card {
        draft.own.needs_meta = true;
        draft.card.get_or_insert_with(|| self.replica.card(self.me))
    }

    /// Only a critical event has one.
    pub(super) fn event_token(&self, event: &NewEvent, write: &[u8]) -> Option<EventToken> {
        let is_critical = event.class == EventClass::Critical || event.kind.as_deref().is_some_and(is_mayday_kind);
        (is_critical && !write.is_empty()).then(|| token(self.signing_key, write))
    }

    pub(super) fn emitted(&self, id: EventId, class: EventClass, ignored: Vec<String>) -> Emitted {
        let log = self.log_name(id.track, class);
        Emitted { id: format!("{log}.{}", id.number), log, number: id.number.into(), ignored }
    }

    /// A mayday's seal is added to `stamp`.
    pub(super) fn draft_event(&self, draft: &mut Draft, event: &NewEvent, mut stamp: Stamp) -> Outcome<Emitted> {
        self.require_device("reports events")?;
        check_length("text", event.text.as_deref().unwrap_or_default(), TEXT_BYTES_MAX)?;
        check_length("kind", event.kind.as_deref().unwrap_or_default(), KIND_BYTES_MAX)?;
        let Measured { point, readings, mut ignored } = self.parse_measured(event)?;
        let (fix, moves_radio) = point.map(|point| self.draft_fix(event, point, &mut ignored)).unzip();
        let id = self.own_track;
        let track = draft.track.get_or_insert_with(|| self.replica.tracks()[&id].clone());
        if event.kind.as_deref().is_some_and(is_mayday_kind) {
            let proof = proof_of(self.signing_key, id.event(track.snapshot.criticals + 1), stamp.token);
            stamp.seal = Some(seal_of(self.me, proof));
        }
        let source = stamp.seal.and(self.source_of_mayday(event, fix));
        let note = Note { kind: event.kind.clone(), text: event.text.clone(), stamp, source };
        let (at, note) = (self.date_of(event), (note != Note::default()).then(|| Box::new(note)));
        let mut sample = Sample { at, point: None, readings, note };
        let class = if is_mayday(&sample) { EventClass::Critical } else { event.class };
        let position = fix.filter(|_| moves_radio == Some(true)).map(|fix| fix.shown());
        match class {
            EventClass::Telemetry => {
                position.into_iter().for_each(|it| (sample.point, sample.at) = (Some(it.point), it.at))
            }
            EventClass::Critical => sample.point = point,
        }
        let position = position.or(track.snapshot.fix);
        track.snapshot.observe(&sample);
        track.snapshot.fix = position;
        let mut delta = Update { id, track: Track { rank: track.rank, ..Track::default() }, samples: Vec::new() };
        let number = match class {
            EventClass::Telemetry => {
                track.snapshot.telemetry += 1;
                let number = track.snapshot.telemetry;
                delta.track.worst = badness(&self.incident.settings.catalogue, &sample.readings);
                track.worst.join(&delta.track.worst);
                track.whole.insert(number);
                draft.own.writes.push(
                    draft.own.ledger.append_history(self.incarnation, &[Logged::whole(id, number, sample.clone())]),
                );
                delta.samples.push(sample);
                number
            }
            EventClass::Critical => {
                track.snapshot.criticals += 1;
                let number = track.snapshot.criticals;
                track.criticals.insert(number);
                draft.own.writes.extend(draft.own.ledger.append_critical(self.incarnation, id.event(number), &sample));
                let effect = if is_mayday(&sample) {
                    let drafted =
                        draft.own.effects.iter().filter(|effect| matches!(effect, Effect::Mayday(..))).count();
                    let order = self.replica.maydays.next_order() + drafted as u64;
                    draft.own.writes.push(put_mayday(
                        id.event(number),
                        order,
                        &Call { event: sample.clone(), witness: None },
                        None,
                    ));
                    Effect::Mayday
                } else {
                    Effect::Critical
                };
                draft.own.effects.push(effect(id.event(number), sample));
                number
            }
        };
        delta.track.snapshot = track.snapshot.clone();
        draft.own.effects.push(Effect::Track(delta));
        draft.own.effects.extend(fix.map(Effect::Fix));
        Ok(self.emitted(id.event(number), class, ignored))
    }

    /// If the name was given to several radios, the reply is for the latest.
    fn draft_order(&self, draft: &mut Draft, command: &NewCommand) -> Outcome<Issued> {
        let mut orders = self.addressees(command)?;
        check_length("text", &command.text, TEXT_BYTES_MAX)?;
        if command.expires_s == Some(0) {
            return Err(bad_request(
                "expires_s is 0; give at least 1, or leave it out for a command that stands until cancelled",
            ));
        }
        let (last, action) = orders.pop().expect("an order has a target");
        // With no key to make them twins, they take the id that the first will have.
        if !orders.is_empty() && draft.write.is_empty() {
            draft.write = fingerprint(&self.next_command(draft).0).to_be_bytes().into();
        }
        for (target, action) in orders {
            self.draft_command(draft, command, target, action)?;
        }
        self.draft_command(draft, command, last, action)
    }

    /// Its id, and the commands that it follows.
    fn next_command(&self, draft: &Draft) -> (CommandId, Box<[CommandId]>) {
        let follow = |last: CommandId| (last.stream.command(last.number + 1), Box::default());
        draft
            .last_issued
            .map_or_else(|| self.replicator.orders.issuing(self.replica, self.me, self.incarnation).next(), follow)
    }

    /// `action` is for an order that has an audience, or that carries a mayday's clearing.
    pub(super) fn draft_command(
        &self,
        draft: &mut Draft,
        command: &NewCommand,
        target: NodeId,
        action: Option<Action>,
    ) -> Outcome<Issued> {
        let action = match (command.kind, &command.to) {
            (CommandKind::Evacuate, None) => action.unwrap_or(Action::Evacuate),
            (CommandKind::Notice, None) => match action {
                Some(action) => action,
                None if parse_clearing(target, &command.text).is_some() => Action::LiteralNotice,
                None => Action::Notice,
            },
            (CommandKind::Reassign, Some(to)) => {
                let (berth, movers) = (self.find_crew_berth(to, |_| true)?, Arc::new(self.movers(draft, target)?));
                self.draft_berth(draft, &berth);
                Action::Reassign { to: berth.unit, movers }
            }
            (CommandKind::Reassign, None) => return Err(bad_request("a reassign needs `to`, the crew to join")),
            (_, Some(_)) => return Err(bad_request("only a reassign takes `to`; leave it out")),
        };

        let action = draft.leader.map(|asker| action.led_by(asker.leader)).unwrap_or(action);

        let (id, after) = self.next_command(draft);
        draft.last_issued = Some(id);
        let header = Header { target, expires_s: command.expires_s, after };
        let token = (!draft.write.is_empty()).then(|| self.order_token(draft));
        let shuts_out = self.replica.notes.just_shut_out.iter().map(|&(radio, _)| radio).collect();
        let departures = self.replica.departures_to_sign(target, &action);
        let mut body =
            Body { action, text: command.text.clone(), token, shuts_out, departures, signature: [0; 64].into() };
        body.signature = Statement::of_command(id, &header, &body).sign_marked(self.signing_key, &draft.mark);
        let entry = Entry { body: Some(Arc::new(body)), ..Entry::new(header, IssuedAt::Known(self.now)) };
        let mut receipts = Receipts::default();
        let listed = receipts.add(Receipts::LISTED, &self.first_listed(id, &entry));
        let issued = self.issued(id, &entry);
        draft.add_entry(id, entry);
        if !listed.is_empty() {
            draft.own.writes.push(put_receipts(id, &receipts));
        }
        draft.own.effects.push(Effect::Listed(id, listed));
        Ok(issued)
    }

    pub(super) fn issued(&self, id: CommandId, entry: &Entry) -> Issued {
        let in_target = self.replica.addressed_by(id, entry);
        let (mut devices, mut others_inside) = (in_target.len(), None);
        if let Some(area) = entry.area().map(Area::on_ground) {
            let is = |whereabout, device| self.whereabout(NodeId(device), &area) == whereabout;
            devices -= in_target.iter().filter(|&device| is(Whereabout::Outside, device)).count() as u64;
            let others = self.replica.members(self.me).minus(&in_target);
            others_inside = Some(self.sorted_names(&others.iter().filter(|&it| is(Whereabout::Inside, it)).collect()));
        }
        let first = entry.replaces().first().filter(|first| self.replica.commands().contains_key(first));
        let rivals = first.map(|&first| self.replica.routes().in_force(first).collect::<Vec<_>>()).unwrap_or_default();
        let rivals =
            self.command_names(rivals.into_iter().filter(|rival| *rival != id && !entry.replaces().contains(rival)));
        Issued { id: self.command_name(id), issuer: self.name(self.me), devices: Some(devices), others_inside, rivals }
    }

    /// Each device that is in the target now, with a version above its card's and above every reassignment known of it.
    fn movers(&self, draft: &Draft, target: NodeId) -> Outcome<Movers> {
        let drafted = draft
            .own
            .effects
            .iter()
            .filter_map(|effect| if let Effect::Command(id, entry) = effect { Some((id, entry)) } else { None });
        let earlier: Vec<_> =
            self.replica.commands().iter().chain(drafted).filter(|(_, entry)| entry.is_reassignment()).collect();
        let mut after = BTreeSet::new();
        let next_version = |device| {
            let card = self.replica.card_in_contest(device);
            after.extend(card.last_move());
            let mut highest = card.crew.version;
            for (id, entry) in &earlier {
                // The device may have obeyed this one since it wrote that card.
                if let Some(order) =
                    self.replica.move_for(**id, entry, device).filter(|order| order.version >= card.crew.version)
                {
                    after.insert(id.mark());
                    highest = highest.max(order.version);
                }
            }
            (device, highest.saturating_add(1))
        };
        let members = self.replica.members(target);
        if members.len() > MOVERS_MAX {
            let message = format!(
                "{} has {} devices, and one reassignment moves {MOVERS_MAX} at most; name a smaller unit",
                self.name(target),
                members.len()
            );
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        let movers = members.iter().map(NodeId).map(next_version).collect();
        Ok(Movers { after: after.into_iter().take(NAMED_MAX).collect(), asks_outcome: true, ..movers })
    }

    fn draft_cancel(&self, draft: &mut Draft, name: &str) -> Outcome<Reply> {
        let forgery =
            self.parse_command_id(name).and_then(|id| self.replicator.roster.forgeries.of(id)).map(|it| &it.forgery);
        // A stolen relay's order is kept nowhere here, but its cancellation finds those who have it. A route is kept from now on, for the
        // sake of its answers.
        if let Some(crate::wire::Forgery::Command(id, header, signed)) = forgery
            && let (Some(body), None) = (signed.body(), self.in_full(*id))
        {
            let mut entry = Entry::new(header.clone(), IssuedAt::Before(self.now));
            entry.cancel = Some(self.signed_cancel(*id, &entry, Box::default()));
            entry.body =
                Some(body.clone()).filter(|it| !it.action.replaces().is_empty() && may_replace(self.incident, *id, it));
            draft.add_entry(*id, entry.clone());
            return Ok(Reply::Cancelled(self.describe(*id, &entry, body)));
        }
        let (id, entry, body) = self.find_command(name)?;
        self.require_authority_over(id, "cancel")?;
        if entry.replaced {
            return Err(self.already_replaced(id, "cancel"));
        }
        self.keep_old_clearing(draft, entry)?;
        let command = self.describe(id, &self.draft_end(draft, id, entry)?, body);
        Ok(Reply::Cancelled(echelon_api::Command { state: CommandState::Cancelled, ..command }))
    }

    pub(super) fn valid_cancel(&self, id: CommandId, entry: &Entry) -> Option<Arc<Cancel>> {
        entry.cancel.clone().filter(|_| !crate::signing::is_cancelled_by_thief(self.incident, id, entry))
    }

    /// It leaves standing the rivals that do, or else those that its caller has `seen`.
    pub(super) fn cancelled(&self, id: CommandId, entry: &Entry, seen: &BTreeSet<CommandId>) -> Entry {
        let rivals = || {
            let standing = self.replica.rivals_of(id).into_iter().filter(|_| !self.replica.is_void_route(id));
            let mut all = Vec::from_iter(standing);
            if all.is_empty() {
                all.extend(seen);
            }
            all.into_iter().take(Route::REPLACES_MAX).collect()
        };
        let cancel = self.valid_cancel(id, entry).unwrap_or_else(|| self.signed_cancel(id, entry, rivals()));
        Entry { cancel: Some(cancel), ..entry.clone() }
    }

    pub(super) fn signed_cancel(&self, id: CommandId, entry: &Entry, rivals: Box<[CommandId]>) -> Arc<Cancel> {
        let mut cancel = Cancel { by: self.me, rivals, signature: [0; 64].into() };
        cancel.signature = Statement::of_cancel(id, &entry.header, &cancel).sign(self.signing_key);
        Arc::new(cancel)
    }

    /// For a command that is being issued. A disk that has never caught up has everyone at home, which is worth nothing.
    fn first_listed(&self, id: CommandId, entry: &Entry) -> IdSet {
        let (replica, heard) = (self.replica, &self.progress.heard);
        let placed = if self.saver.meta.filled { replica.on_the_ground_in(self.me) } else { heard.members(replica) };
        IdSet::union([to_list(replica, id, entry, &placed), replica.leaving_under(id, entry)])
    }
}

impl Draft {
    pub(super) fn add_entry(&mut self, id: CommandId, entry: Entry) {
        self.own.writes.push(put(Row::Command(id).key(), &(id, &entry)));
        self.own.effects.push(Effect::Command(id, entry));
        self.own.needs_meta = true;
    }
}
