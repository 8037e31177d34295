//! Makes the disks of a season far faster than it is lived.
//!
//! The rows are written directly, by the node's own encoders, as if none had ever been moved or indexed. A real node then runs
//! alone on the store, in virtual time, until it has done that work.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use echelon_crdt::{Card, Clearing, Fix, IdSet, Note, Point, Register, Sample, Snapshot, Track, TrackId};
use echelon_incident::{Credentials, Incident, NodeId, Tier};
use echelon_node::rows::{self, Call, Head, Meta, Noted, Row, Table, put};
use echelon_node::{Node, Output, Write};
use echelon_store::{Load, Store};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::orders::{SHIFT_MS, facts_of};
use crate::shifts::{Season, Shift};

/// 2026-06-01.
pub const FIRST_DAY_MS: i64 = 1_780_272_000_000;
/// Of the starts. That is 20,000 a day.
const CRITICAL_SHARE: f64 = 0.25;
/// Of those. The last shift's 200 are open.
const MAYDAY_SHARE: f64 = 0.02;
const TELEMETRY_EVENTS: u32 = 43_200;
const SECOND: u64 = 1_000_000;
const MINUTE: u64 = 60 * SECOND;

/// The same on every node.
fn write_starts(device: NodeId, season: &Season, last_shift: u32, meta: &mut Meta, writes: &mut Vec<Write>) {
    let random = &mut StdRng::seed_from_u64(device.0.into());
    for (shift, rank) in season.service[&device].clone().zip(1..) {
        let (id, has_critical) = (TrackId { device, incarnation: random.random() }, random.random_bool(CRITICAL_SHARE));
        let point =
            Point { lat: random.random_range(3_400_000..3_500_000), lon: -random.random_range(11_800_000..11_900_000) };
        let readings = FromIterator::from_iter((0..3).map(|place| (place, random.random_range(0..100))));
        let (fix, criticals) = (Some(Fix { point, at: None }), has_critical.into());
        let snapshot = Snapshot { telemetry: TELEMETRY_EVENTS, criticals, fix, readings, ..Snapshot::default() };
        let (whole, held, worst) =
            (IdSet::from(1..TELEMETRY_EVENTS + 1), IdSet::from(1..criticals + 1), snapshot.readings.clone());
        writes.push(put(Row::Track(id).key(), &(id, Track { rank, snapshot, worst, whole, criticals: held })));
        if has_critical {
            let is_mayday = random.random_bool(MAYDAY_SHARE);
            let (kind, text) =
                (if is_mayday { "mayday" } else { "spot_fire" }, "Two acres across the line, at the saddle");
            let note = Note { kind: Some(kind.to_owned()), text: Some(text.to_owned()), ..Note::default() };
            let event = Sample { at: None, point: Some(point), readings: Default::default(), note: Some(note.into()) };
            let order = meta.ledger.counts.criticals;
            writes.extend(meta.ledger.append_critical([0; 4], id.event(1), &event));
            writes.extend(is_mayday.then(|| match shift == last_shift {
                true => rows::put_mayday(id.event(1), order, &Call { event, witness: None }, None),
                false => rows::put_clearing(id.event(1), &Clearing::Own(None)),
            }));
        }
    }
}

fn write_card(device: NodeId, season: &Season) -> Write {
    let mut card = Card::at_home(season.tree.parent(device).expect("it has a crew"), Default::default());
    card.capabilities = Register { version: 9, value: [(0, 1)].into_iter().collect() };
    put(Row::Card(device).key(), &(device, card))
}

/// A unit holds the tracks of the devices that have ended up below it. Only `ic` gets a record.
pub fn write(data: &Path, credentials: &Credentials, season: &Season, shifts: &[Shift]) -> Result<()> {
    let (me, tree, (mut store, _)) = (credentials.node, &season.tree, Store::open(data, Load::Unit)?);
    let is_near = |node| tree.contains(tree.division_of(me), node);
    let (mut meta, mut head) = (Meta::of_empty_disk(credentials.certificate), Head::default());
    let (devices, random) = (Vec::from_iter(season.service.keys().copied()), &mut StdRng::seed_from_u64(1));
    // Tracks go in by device, as that takes a two-hundredth of the writing. Their slices lie between the shifts' other rows.
    let mut slices = devices.chunks(devices.len().div_ceil(shifts.len()));
    for (shift, number) in shifts.iter().zip(0..) {
        let mut writes = Vec::new();
        for &device in slices.next().unwrap_or_default().iter().filter(|&&device| is_near(device)) {
            writes.push(write_card(device, season));
            if tree.contains(me, device) {
                write_starts(device, season, shifts.len() as u32 - 1, &mut meta, &mut writes);
            }
        }
        let standing = shift.changes.iter().filter_map(|held| tree.change(held.change.id()));
        for held in standing
            .filter(|it| tree.tier(me) <= Tier::Division || is_near(it.change.unit) || !tree.is_spent(&it.change))
        {
            writes.push(put(Row::TreeChange(held.change.id()).key(), &(&held.change, &held.saved_by)));
        }
        let enrolments = shift.enrolments.iter().filter(|enrolment| is_near(enrolment.id().device));
        writes.extend(enrolments.map(|enrolment| put(Row::Amendment(enrolment.id()).key(), enrolment)));
        if tree.is_post(me) {
            let facts =
                facts_of(shift, number, season.serving.len() as f64 / 40_000.0, random).into_iter().zip(head.next..);
            let began = u64::from(number) * SHIFT_MS;
            let entries = Vec::from_iter(facts.map(|((at, fact, nodes), number)| Noted {
                number,
                start: [1; 4],
                ms: began + at,
                wall: FIRST_DAY_MS + (began + at) as i64,
                fact,
                nodes,
            }));
            writes.extend(head.append(entries.iter()).into_iter().chain([head.put()]));
        }
        store.commit(&writes)?;
    }
    meta.filled = true;
    let format = put(Table::Format.key(&[]), &rows::FORMAT_VERSION);
    Ok(store.commit(&[format, put(Table::Meta.key(&[]), &meta), put(Row::MaydaysAdopted.key(), &true)])?)
}

/// Runs the node until half an hour has passed in which it has saved little but its clock.
pub fn settle(data: &Path, incident: &Arc<Incident>, credentials: &Credentials) -> Result<()> {
    let (mut store, reader) = Store::open(data, Load::Unit)?;
    let mut node = Node::new(incident.clone(), credentials.clone(), Box::new(reader), [1; 32], 0)?;
    let (mut now, mut busy_at) = (0, 0);
    while now < busy_at + 30 * MINUTE {
        match node.poll_output(now) {
            Some(Output::Persist(batch)) => {
                store.commit(&batch)?;
                node.handle_persisted(now, Ok(()));
                busy_at = if batch.len() > 3 { now } else { busy_at };
            }
            Some(_) => {}
            // A node that is catching up takes a longer step for a pause, and begins its waits again.
            None => now += if now < 2 * MINUTE { SECOND } else { MINUTE },
        }
    }
    Ok(())
}
