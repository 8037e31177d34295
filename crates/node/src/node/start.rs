//! Reads a disk back at a start. Nothing read is taken as current, and no time in it as known.

mod tracks;

use std::sync::Arc;

use echelon_crdt::{
    Card, CommandId, Entry, Header, IdSet, Incarnation, IssuedAt, Receipts, StreamId, Sweep, Time, Totals,
};
use echelon_incident::{Amendment, Credentials, Departure, Held, Incident, NodeId, Tier, TreeChange};

use crate::disk::{
    Attic, CommandRow, FORMAT_VERSION, InboxLine, Ledger, LineKind, Meta, Row, Saver, Table, check_catalogue, get, old,
    read_maydays, sound,
};
use crate::replica::{Published, Replica, Silences};
use crate::writer::{LateEntries, Own};

use crate::telemetry::{AllPeaks, Recent};
use crate::{Disk, DiskError, StartError};

pub struct Found {
    pub clock: Time,
    pub replica: Replica,
    pub recent: Recent,
    pub own: Own,
    pub saver: Saver,
}

impl From<DiskError> for StartError {
    fn from(error: DiskError) -> Self {
        Self::Damaged(error.0)
    }
}

pub fn read_back(
    incident: &Arc<Incident>,
    credentials: &Credentials,
    disk: Box<dyn Disk + Send>,
    incarnation: Incarnation,
) -> Result<Found, StartError> {
    let (me, tier) = (credentials.node, incident.tree.tier(credentials.node));
    let mut meta = read_meta(&*disk, credentials)?;
    check_catalogue(&*disk, incident)?;
    let (incident, converted) = &read_tree(&*disk, incident, credentials)?;
    let (mut recent, mut attic) = (Recent::new(tier), Attic::default());
    let mut replica = read_replica(&*disk, incident, me, meta.clock, &mut recent.peaks, &mut attic)?;
    credentials.enrolment.iter().for_each(|enrolment| _ = replica.join_amendment(enrolment));

    let (mut own, mut unproved) = (Own::new(meta.clock), Vec::new());
    let (mut places, mut lines) = (0.., Vec::new());
    Table::Inbox.each(
        &*disk,
        |line| sound::inbox_line(&incident.tree, line),
        |line: InboxLine| {
            let place = places.next().filter(|_| replica.commands().contains_key(&line.id));
            lines.extend(place.map(|place| (place, line.clone())));
            if line.kind == LineKind::Void {
                return;
            }
            own.enter(&line);
            own.card.recall(&line, &replica, me);
            if !replica.commands().contains_key(&line.id) {
                // Without a sweep its row was lost, and the inbox must still know it when it comes again.
                let sweep = get::<(StreamId, Sweep)>(&*disk, &Row::Sweep(line.id.stream).key()).ok().flatten();
                if let Some((_, sweep)) = sweep.filter(|(_, sweep)| sweep.numbers.contains(line.id.number)) {
                    own.command_was_swept(line.id, None, &sweep.numbers);
                }
            } else if line.kind.is_order() {
                unproved.extend(LateEntries::is_unproved(&replica, line.id, me).then_some(line.id));
                replica.receipts.entry(line.id).or_default().add(Receipts::APPLIED, &IdSet::of(me.0));
            }
        },
    )?;
    let with_meta = meta.ledger.counts;
    let Ledger { counts, history_bytes, .. } = &mut meta.ledger;
    let tails = [
        (Table::CriticalOrder, &mut counts.criticals),
        (Table::History, &mut counts.chunks),
        (Table::ReplyOrder, &mut counts.replies),
    ];
    for (table, count) in tails {
        table.scan(&*disk, &table.nth(*count), |(): (), bytes| {
            *count += 1;
            *history_bytes += if table == Table::History { bytes as u64 } else { 0 };
            true
        })?;
    }

    if incident.tree.is_device(me) {
        tracks::read_recent(&*disk, &incident.tree, &meta, &mut recent)?;
    }
    let format = get::<u32>(&*disk, &Table::Format.key(&[]))?;
    let clock = meta.clock;
    let mut saver = Saver::new(disk, incarnation, meta, tier);
    saver.attic = attic;
    saver.hold_lines(replica.commands(), lines);
    saver.open_record(&replica, me, tier, format.is_none())?;
    if saver.meta.ledger.counts != with_meta {
        // An event has been saved since, which proves them as well as their receipts would have.
        unproved.drain(..).for_each(|id| saver.mark(clock, Row::Receipts(id)));
    }
    if tier == Tier::Device {
        own.late = LateEntries::of_disk(&saver, &unproved);
        own.inbox_may_grow |= !unproved.is_empty();
    }
    old::upgrade(format, converted, &mut replica, &mut saver, me, clock)?;
    Ok(Found { clock, replica, recent, own, saver })
}

/// Also returns the rows that an earlier release wrote in another form, which are to be saved afresh.
fn read_tree(
    disk: &dyn Disk,
    incident: &Arc<Incident>,
    credentials: &Credentials,
) -> Result<(Arc<Incident>, Vec<Row>), DiskError> {
    let mut all = Vec::from_iter(credentials.tree_changes.iter().cloned().map(Held::from));
    Table::TreeChanges.each(
        disk,
        |(change, _): &(Arc<TreeChange>, IdSet)| change.is_well_formed(&incident.tree),
        |(change, saved_by)| all.push(Held { change, saved_by }),
    )?;
    let mut departures = Vec::new();
    Table::Departures.each(disk, |it: &Arc<Departure>| it.is_well_formed(&incident.tree), |it| departures.push(it))?;
    if all.is_empty() && departures.is_empty() {
        return Ok((incident.clone(), Vec::new()));
    }
    let (tree, converted) = old::with_moves_converted(&incident.tree.with_departures(departures), all);
    Ok((Arc::new(incident.with_tree(tree)), converted))
}

fn read_meta(disk: &dyn Disk, credentials: &Credentials) -> Result<Meta, StartError> {
    let certificate = credentials.certificate;
    match get::<u32>(disk, &Table::Format.key(&[]))? {
        None => Ok(Meta::of_empty_disk(certificate)),
        Some(1..=FORMAT_VERSION) => {
            let meta: Option<Meta> = get(disk, &Table::Meta.key(&[]))?;
            let meta = meta
                .filter(sound::meta)
                .ok_or_else(|| StartError::Damaged("its meta record is missing or unsound".to_owned()))?;
            let foreign = "this data belongs to another node or incident; move the data folder away to start afresh";
            if meta.certificate == certificate { Ok(meta) } else { Err(StartError::Refused(foreign.to_owned())) }
        }
        Some(version) => Err(StartError::Refused(format!(
            "this data is in format {version}, and this release reads format {FORMAT_VERSION}; run a newer Echelon"
        ))),
    }
}

fn read_replica(
    disk: &dyn Disk,
    incident: &Arc<Incident>,
    me: NodeId,
    clock: Time,
    all_peaks: &mut AllPeaks,
    attic: &mut Attic,
) -> Result<Replica, StartError> {
    let (tree, catalogue) = (&incident.tree, &incident.settings.catalogue);
    let mut replica = Replica::new(incident.clone(), me, clock);
    replica.maydays = read_maydays(disk, incident, clock)?;
    replica.messages = crate::disk::read_messages(disk, tree)?;
    // Without them an issuer only keeps some cancellations for longer.
    replica.notes.hidden_places = get(disk, &Row::HiddenPlaces.key())?.unwrap_or_default();
    replica.notes.hidden_places.retain(|span| tree.is_device(span.ward));
    replica.notes.just_shut_out = get(disk, &Row::JustShutOut.key()).ok().flatten().unwrap_or_default();
    replica.notes.just_shut_out.retain(|&(radio, at)| tree.is_device(radio) && at <= clock);
    replica.amendments.bars.restore(get(disk, &Row::Bars.key()).ok().flatten().unwrap_or_default(), tree, clock);
    let silences: Silences = get(disk, &Row::Silences.key()).ok().flatten().unwrap_or_default();
    replica.silences = silences.into_iter().filter(|&(at, _)| sound::time(at)).collect();
    Table::Retirements.each(
        disk,
        |&(radio, _)| tree.is_device(radio),
        |(radio, newest)| _ = replica.notes.newest_at_retirement.insert(radio, newest),
    )?;
    Table::Unconfirmed.each(
        disk,
        |&(radio, _)| tree.is_device(radio),
        |(radio, count)| _ = replica.notes.unconfirmed.insert(radio, count),
    )?;
    replica.is_loading = true;
    let asleep = tracks::read_resting(disk, &mut replica)?;
    Table::Amendments.each(
        disk,
        |amendment: &Arc<Amendment>| amendment.is_well_formed(incident),
        |amendment| _ = replica.join_amendment(&amendment),
    )?;
    Table::Cards.each(
        disk,
        |row| sound::card(incident, row),
        |(device, card): (NodeId, Card)| _ = replica.join_card(device, &card),
    )?;
    *attic = tracks::read_tracks(disk, &mut replica, asleep, clock, all_peaks)?;
    replica.is_loading = false;
    replica.retree(tree.clone());
    Table::Commands.each(
        disk,
        |row: &CommandRow| sound::command(tree, row.id, &row.entry),
        |CommandRow { id, entry, is_secondhand, settled_at }| {
            replica.notes.settled_at.extend(settled_at.filter(|&at| sound::time(at)).map(|at| (id, at)));
            replica.secondhand.extend(is_secondhand.then_some(id));
            // No command stands behind a released number, so none waits for it.
            let is_released = entry.release.is_some() && entry.body.is_none();
            let header = Header { expires_s: entry.header.expires_s.or(is_released.then_some(0)), ..entry.header };
            let (issued, expired) = (IssuedAt::Before(entry.issued.time()), entry.expired || is_released);
            replica.join_entry(id, &Entry { header, issued, expired, release: None, ..entry }, clock);
        },
    )?;
    replica.note_unnamed_on_disk();
    Table::Receipts.each(
        disk,
        |row| sound::receipts(tree, row),
        |(id, receipts, leavers): (CommandId, Option<Receipts>, Option<IdSet>)| {
            let mut receipts = receipts.unwrap_or_default();
            receipts.add(Receipts::LISTED, &leavers.unwrap_or_default());
            replica.receipts.insert(id, receipts);
        },
    )?;
    Table::Sweeps.each(
        disk,
        |(stream, _): &(StreamId, Arc<Sweep>)| tree.is_unit(stream.issuer),
        |(stream, sweep): (StreamId, Arc<Sweep>)| {
            if replica.is_live(stream, |_, _| true) {
                replica.join_sweep(stream, sweep);
            }
        },
    )?;
    Table::Summaries.each(
        disk,
        |(unit, _)| tree.is_unit(*unit),
        |(unit, mut totals): (NodeId, Totals)| {
            totals.capabilities.resize(catalogue.capabilities.len(), 0);
            totals.readings.resize(catalogue.readings.len(), Default::default());
            replica.summaries.insert(unit, Published { at: None, oldest: None, totals, members: 0, is_settled: false });
        },
    )?;
    Ok(replica)
}
