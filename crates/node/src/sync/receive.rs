//! Checks each item that a neighbour has sent, and merges or answers it.

use echelon_crdt::{CommandId, Entry, Header, IssuedAt, SECOND, Sample, Sighting, Time, TrackId};
use echelon_incident::{AmendmentId, NodeId};

use super::{Replicating, bare};
use crate::coding::Malformed;
use crate::peer::{Key, Peer};
use crate::replica::{Call, LastMove, Published, Watermark, is_mayday};
use crate::signing::{self, Statement};
use crate::telemetry::{Received, Update, decode_marked, decode_samples};
use crate::wire::{Age, Dating, Item, Remark, Signed, Stay};

/// Where an item came from, and the earliest and latest that it can have been encoded.
#[derive(Clone, Copy)]
pub struct Origin {
    pub peer: NodeId,
    pub built_at: Time,
    pub built_by: Time,
    pub sharp: bool,
    /// `None` for an item that came in pieces.
    pub frame: Option<u64>,
}

impl Replicating<'_> {
    fn read_event(&mut self, built_at: Time, track: TrackId, bytes: &[u8]) -> Result<Sample, Malformed> {
        let (mut samples, is_unnamed) = decode_marked(&self.incident.settings.catalogue, built_at, bytes)?;
        self.saver.note_naming(self.now, track, is_unnamed);
        samples.pop().ok_or(Malformed)
    }

    pub fn receive_item(&mut self, origin: Origin, item: Item) -> Result<(), Malformed> {
        let Origin { peer, built_at, built_by, .. } = origin;
        let (source, catalogue) = (Some(peer), &self.incident.settings.catalogue);
        match item {
            Item::Remark { serial, remark } => self.receive_remark(origin, serial, remark),
            Item::Command { id, header, .. } if !self.is_within_authority(id, &header) => {
                self.counters.items_unauthorised += 1;
                self.ask_for_units_of(id, &header, peer);
            }
            Item::Command { id, header, dated, age, slack, signed } => {
                let issued_by = built_by - age.least(slack);
                let issued = match signed {
                    // It has lost the command, so it gave that before this start.
                    Signed::SaidExpired(_) if id.issuer() == self.me && id.stream.incarnation != self.incarnation => {
                        IssuedAt::Before(self.started_at)
                    }
                    _ => self.date_command(origin, dated, age, issued_by),
                };
                let is_expired_copy = slack.span() == 0
                    && header.expires_s.is_some_and(|seconds| age.span() >= Time::from(seconds) * SECOND);
                let has_body = |it: &Self| it.replica.commands().get(&id).is_some_and(|entry| entry.body.is_some());
                let had_body = has_body(self);
                self.receive_command(origin, id, header, issued, age, signed);
                if self.incident.tree.is_unit(peer) {
                    match is_expired_copy {
                        true => self.replica.note_age_of_expired_copy(id, issued_by, self.now),
                        false => self.replica.note_issued_by(id, issued_by),
                    }
                }
                self.list_regained(id);
                if !had_body && has_body(self) {
                    self.list_undated_leavers(id);
                }
                self.note_enrolments_since_expiry(id);
            }
            Item::Gap { stream, gap } if stream.issuer != self.me && self.trusts_header(peer, stream.command(1)) => {
                self.merge_gap(stream, gap, peer)
            }
            Item::Gap { .. } => self.counters.items_unauthorised += 1,
            Item::Receipts { id, rung, devices } => self.merge_receipts(id, rung, &devices, source),
            Item::Account { id, account } => self.receive_account(id, &account, peer),
            Item::Answer { id, device, said } => self.receive_answer(id, device, &said, peer),
            // No version could correct this lie, so the device stays where it is, and gets that crew's orders.
            Item::Card { device, card, .. } if device == self.me && card.crew.version == u64::MAX => {}
            Item::Card { device, card, stay } => {
                let Stay { length, slack } = stay.unwrap_or_default();
                let (is_exact, slack) = (slack.is_some(), built_by - built_at + slack.unwrap_or_default().span());
                self.merge_card(device, &card, LastMove { by: built_by - length.span(), is_exact, slack }, source);
            }

            Item::Amendment(amendment) => self.receive_amendment(&amendment, peer),
            Item::TreeChange { change, age } => {
                // A captured device must not make a unit pass for new.
                let age = age.filter(|_| self.incident.tree.is_unit(peer));
                self.receive_tree_change(&change, age.map(|age| built_at - age.span()), peer);
            }
            Item::TreeSaved { id, nodes } => self.merge_tree_saved(id, &nodes, source),
            Item::Departure(departure) => self.receive_departure(departure, peer),
            Item::Holdings { track, criticals, is_answer } => self.receive_holdings(peer, track, &criticals, is_answer),
            Item::Watermark { units, age } => {
                self.replica.watermarks.insert(peer, Watermark { units, at: built_at - age.span() });
            }
            Item::Summary { unit, age, oldest, totals, members, is_settled } => {
                let time = |age: Option<Age>| age.map(|age| built_at - age.span());
                self.merge_summary(
                    unit,
                    Published { at: time(age), oldest: time(oldest), totals, members, is_settled },
                    peer,
                );
            }
            Item::Critical { track, number, sample } => {
                let sample = self.read_event(built_at, track, &sample)?;
                self.merge_critical(track.event(number), sample, source);
            }
            Item::Mayday { id, sample, whereabouts, background, witness, wants_confirmation, .. } => {
                let sample = Some(self.read_event(built_at, id.track, &sample)?).filter(is_mayday).ok_or(Malformed)?;
                let location = whereabouts.and_then(|told| told.sighting(built_at, Some((id, &sample))));
                let location = location.map(|location| self.located(id.device(), location));
                self.receive_mayday(id, Call { event: sample, witness }, location, background, peer);
                if wants_confirmation {
                    self.confirm_in_time(id, peer);
                }
            }
            Item::Verdict(verdict) => self.receive_verdict(peer, verdict),
            Item::Message { id, to, is_direct, text, age, rulings } => {
                let (at, received, rulings) =
                    (age.map(|age| built_at - age.span()), Default::default(), rulings.on_moves());
                self.merge_message(echelon_crdt::Message { id, to, is_direct, text, at, received, rulings }, source);
            }
            Item::MessageReceipts(id, nodes, rulings) => self.merge_message_receipts(id, &nodes, &rulings, source),
            Item::MessageClosed(id) => self.close_message(id, source),
            Item::Faults(version, faults) => self.peers.receive_faults(peer, version, faults),
            Item::Vias(edition, vias) => self.peers.receive_vias(peer, edition, vias),
            Item::AskForMates => self.peers.queue(peer, crate::peer::Class::Roster, Key::Mates),
            Item::Mates(all) => self.receive_mates(all.fixes(built_at)),
            Item::Confirmation(id) => self.receive_confirmation(id),
            Item::Start { id, track, is_unnamed } => {
                self.saver.note_naming(self.now, id, is_unnamed);
                self.merge_update(Update { id, track: bare(track), samples: Vec::new() }, source);
            }
            Item::MaydayFix { device, source: followed, whereabouts } => {
                let location = whereabouts.sighting(built_at, None).ok_or(Malformed)?;
                let caller = echelon_crdt::Caller { device, source: followed };
                self.merge_location(caller, self.located(device, location), source);
            }
            Item::Clearing { id, clearing } => self.receive_clearing(id, clearing, source),
            Item::MaydayAges { first, ages, is_question } => {
                self.receive_mayday_ages(peer, built_at, first, &ages);
                if is_question {
                    self.answer_source(source, Key::MaydayAges(first, false), true);
                }
            }
            Item::Backfill { track, first, samples } if track != self.own_track => {
                let samples = decode_samples(catalogue, built_at, &samples)?;
                self.merge_backfill(track, first, samples, source);
            }
            Item::Backfill { .. } => {}
            Item::Dates { stream, ages, least_ages, is_question } => {
                self.receive_dates(
                    peer,
                    origin.sharp.then_some(built_at..=built_by),
                    stream,
                    [ages, least_ages],
                    is_question,
                );
            }
            Item::Sweep { stream, sweep } => {
                if Statement::Sweep(stream, &sweep.numbers).is_by(self.incident, stream.issuer, &sweep.signature) {
                    self.merge_sweep(stream, sweep, source);
                } else {
                    self.counters.signatures_refused += 1;
                    self.ask_for_unit(stream.issuer, source);
                }
            }
            // It has been noted with its frame.
            Item::HeldBack | Item::HeldBackUnless(_) => {}
            // These are for other parts, or should have been expanded.
            Item::Advert { .. }
            | Item::Crew { .. }
            | Item::Presence(_)
            | Item::Readings(_)
            | Item::NextCard(_)
            | Item::NextItem(_)
            | Item::DenseReceipts { .. } => {
                return Err(Malformed);
            }
        }
        Ok(())
    }

    /// Only a unit hears enough of a device's tracks to tell that a position is newer than they are.
    fn located(&self, device: NodeId, location: Sighting) -> Sighting {
        if self.is_device { location } else { self.replica.location_by_age(device, location, self.now) }
    }

    fn is_sharp(&self, origin: Origin) -> bool {
        origin.sharp || origin.built_by - origin.built_at <= IssuedAt::ERROR_MAX / 4
    }

    fn date_command(&self, origin: Origin, dated: Dating, age: Age, issued_by: Time) -> IssuedAt {
        match dated {
            // A captured device must not be able to age a command.
            _ if self.incident.tree.is_device(origin.peer) => IssuedAt::Before(self.now),
            Dating::Close if self.is_sharp(origin) => IssuedAt::Known(origin.built_at - age.span()),
            Dating::Close => IssuedAt::Between(origin.built_at - age.span(), origin.built_by - age.span()),
            Dating::Loose => IssuedAt::Between(origin.built_at - age.span(), issued_by),
            Dating::Unknown => IssuedAt::Before(origin.built_by - age.span()),
        }
    }

    fn receive_command(
        &mut self,
        origin: Origin,
        id: CommandId,
        header: Header,
        issued: IssuedAt,
        age: Age,
        signed: Signed,
    ) {
        let (signed, list) = signed.without_list();
        let listed = self.read_list(list, origin.peer);
        if self.refuses_as_swept(id, Some(origin.peer)) {
            return;
        }
        header.after.iter().for_each(|last| self.recall_sweep(last.stream));
        if signed == Signed::Nothing && !self.trusts_header(origin.peer, id) {
            self.counters.items_unauthorised += 1;
            return;
        }
        // After a pause of our own, the frame may have waited for longer than the command stood. If not, it comes again.
        let expires_from = header.expires_s.map(|seconds| origin.built_at - age.span() + Time::from(seconds) * SECOND);
        if !self.is_sharp(origin) && expires_from.is_some_and(|at| at < self.now) {
            return;
        }
        let is_said_expired = matches!(signed, Signed::SaidExpired(_)) && header.expires_s.is_some();
        let expired = is_said_expired && self.replica.takes_word_of_expiry(id);
        let (body, cancel) = (signed.body().cloned(), signed.cancel().cloned());
        let entry = Entry { body, cancel, expired, ..Entry::new(header, issued) };
        if signing::is_genuine(self.incident, id, &entry, self.replica.commands().get(&id))
            && !self.withholds(id, &entry)
        {
            if matches!(signed, Signed::Body(_) | Signed::Hearsay(_)) {
                self.replica.drop_word_of_expiry(id);
            }
            let known = self.replica.commands().get(&id).and_then(|known| known.body.as_ref());
            let is_new = known.is_none();
            if known.zip(entry.body.as_ref()).is_some_and(|(known, body)| known != body) {
                self.note_arrival_of(Key::Command(id, crate::peer::Part::Body));
            }
            if let Some(body) = entry.body.as_ref().filter(|_| self.may_bar(origin.built_at - age.span())) {
                self.keep_from(id, body, &listed, origin.peer);
                if is_new {
                    self.bar_as_ordered(id, body);
                }
            }
            self.merge_entry(id, &entry, Some(origin.peer));
            self.weigh_copy(id, &signed, origin.peer, is_new);
            if is_new && entry.body.is_some() {
                self.spread_ended(id, origin.peer);
            }
            if is_new {
                self.ask_for_closer_date(id, origin.peer);
            }
        } else {
            self.counters.signatures_refused += 1;
            self.give_up_if_thiefs(id, &entry, origin.peer);
            self.ask_for_units_of(id, &entry.header, origin.peer);
            self.report_forgery(crate::wire::Forgery::Command(id, entry.header, signed));
        }
    }

    /// A header alone, like a gap, has no signature, and a false one can hold up real commands. It is taken only from the issuer's
    /// direction, so that a captured relay troubles no one but those who rely on it.
    fn trusts_header(&self, from: NodeId, id: CommandId) -> bool {
        let Some(peer @ Peer { exchange: Some(exchange), .. }) = self.peers.get(&from) else { return false };
        if id.issuer() == self.me {
            return self.replica.commands().contains_key(&id);
        }
        if !peer.is_attached() {
            return peer.is_upstream || peer.is_dialled;
        }
        self.may_be_below(id.issuer()) && exchange.interest.has_over(&self.incident.tree, id.issuer())
    }

    fn receive_remark(&mut self, origin: Origin, serial: u32, remark: Remark) {
        match remark {
            Remark::Probe { .. } | Remark::Verdict(_) | Remark::Mark(..) => {
                self.receive_comparison(origin.peer, serial, remark)
            }
            Remark::Missing(stream, numbers) => self.receive_missing(origin.peer, stream, &numbers),
            Remark::OutOfReach(stream, numbers, is_lost) if self.way_to(stream.issuer) == Some(origin.peer) => {
                self.receive_out_of_reach(stream, &numbers, is_lost)
            }
            Remark::OutOfReach(..) => {}
            Remark::Arrival { from, lasts } => self.receive_arrival(origin.peer, from, &lasts),
            Remark::Doubted(stream, numbers) => self.receive_doubted(origin.peer, stream, &numbers),
            Remark::Standing { stream, numbers, backing } => {
                self.receive_standing(origin.peer, stream, &numbers, backing)
            }
            Remark::HeardAt { to, radio, address } => self.receive_heard_at(to, radio, address, origin.peer),
            Remark::AskWords(id) => self.tell_words(id, origin.peer),
            Remark::AskStock(stream) => self.receive_ask_stock(origin.peer, stream),
            Remark::Stock(stream, stock) => self.receive_stock(origin.peer, stream, &stock),
            Remark::EnrolledAgo(radio, age) => self.date_enrolment(radio, origin.built_by - age.span(), origin.peer),
            Remark::AskStartOrder(starts) => self.tell_start_order(starts, origin.peer),
            Remark::StartOrder(starts, is_so) => self.state.roster.post_starts.note_answer(starts, is_so, origin.peer),
            Remark::IsSaved(device, tag) => self.tell_if_saved(AmendmentId { device, tag }, origin.peer),
            Remark::Saved(device, tag) => self.receive_saved(AmendmentId { device, tag }, origin.peer),
            Remark::ShutOut(radio) => self.receive_shut_out(radio, origin.peer),
            Remark::Revocations(theirs) => self.receive_revocations(serial, theirs, origin.peer),
            Remark::Forgery(evidence) => self.receive_evidence(*evidence, origin.peer),
            Remark::WhoIs(device) => self.tell_name(device, origin.peer),
            Remark::LostMove(device, card) => self.receive_lost_move(device, *card, origin.peer),
            Remark::SinceWhen(device, version) => self.tell_since_when(device, version, origin.peer),
            Remark::Since(device, version, age) => self.receive_since(device, version, age, origin),
            Remark::Leader(hop) => self.state.hops.push((origin.peer, *hop)),
            Remark::Carried(gift) => self.receive_carried(origin, &gift),
            Remark::ForgetBases => {
                self.peers.exchange_mut(origin.peer).into_iter().for_each(|with| with.telemetry.forget_bases())
            }
            Remark::BasesForgotten(devices, frame) => {
                self.peers.exchange_mut(origin.peer).into_iter().for_each(|with| with.readings.forget(&devices, frame))
            }
            Remark::Piece { .. } => self.counters.items_malformed += 1,
        }
    }

    pub fn merge_readings(&mut self, Received { updates, summaries, .. }: Received, from: NodeId) {
        summaries.into_iter().for_each(|(unit, summary)| self.merge_summary(unit, summary, from));
        updates.into_iter().for_each(|update| self.merge_update(update, Some(from)));
    }
}
