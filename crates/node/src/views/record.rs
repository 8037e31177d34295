//! Pages of the record: its filters, and its entries as lines.

mod names;

use echelon_api::{ApiError, ErrorCode, RecordLine, RecordPage, RecordQuery, Recorded};
use echelon_crdt::{IdSet, Receipts};
use echelon_incident::NodeId;

use self::names::Names;
use super::{View, page_bytes};
use crate::client::record::{DAY_MS, parse_time, start_name, time_text};
use crate::client::{Outcome, bad_request};
use crate::coding::{hex, parse_hex};
use crate::disk::record::{Fact, Filter, GapCause, Noted, Record, Subject, WallMs};

/// About a millisecond's work.
const PAGE_LINES: usize = 2_000;
/// About what a line takes as JSON, without its text.
const LINE_BYTES: usize = 200;

/// Its `kind` and its text.
fn describe_gap(cause: GapCause, since: WallMs, is_unread: bool) -> (&'static str, String) {
    let since = if since == WallMs::MIN { "its first start".to_owned() } else { time_text(since) };
    let again = "What it fetches again has the time of that.";
    match cause {
        GapCause::EmptyDisk if is_unread => (
            "store_unread",
            "The node can't open its store. The earlier lines are missing until it can, and those that follow are not saved.".to_owned(),
        ),
        GapCause::EmptyDisk => (
            "empty_disk",
            format!("The node started on an empty disk. If it has run before, that record is lost. {again}"),
        ),
        GapCause::Upgrade => ("upgrade", "The record begins here. The release that ran before kept none.".to_owned()),
        GapCause::Restart => (
            "restart",
            format!(
                "The node started. It has no lines since {since}: it was off for some of that time, or this disk is an older copy."
            ),
        ),
        GapCause::OldDisk => (
            "old_disk",
            format!("This disk has proved to be an older copy. The lines from {since} to this start are lost. {again}"),
        ),
        GapCause::FullDisk => ("full_disk", format!("The disk was full or failing. Lines since {since} are lost.")),
        GapCause::Damage => {
            ("damage", "The disk was damaged. Any of the lines before this one may be lost.".to_owned())
        }
        GapCause::Undated => (
            "undated",
            format!(
                "The entries that follow with an ms of 0 were saved after {since}, before the node stopped. It can't tell if it showed them then."
            ),
        ),
        GapCause::Archived => ("archived", "The lines up to here have been moved to an archive.".to_owned()),
    }
}

fn what(fact: &Fact, is_of_unit: bool) -> Recorded {
    match *fact {
        Fact::Order(_) => Recorded::Order,
        Fact::Listed(_, Receipts::LISTED) => Recorded::Targeted,
        Fact::Listed(..) => Recorded::MaybeTargeted,
        Fact::Receipt(_, Receipts::APPLIED) => Recorded::Received,
        Fact::Receipt(_, Receipts::ENDED) => Recorded::CancellationReceived,
        Fact::Receipt(_, Receipts::OVERRULED) => Recorded::Overruled,
        Fact::Receipt(_, Receipts::OUTSIDE) => Recorded::Outside,
        Fact::Receipt(_, Receipts::LATE) => Recorded::NotTargeted,
        Fact::Receipt(..) => Recorded::ShownUnsaved,
        Fact::Answer { is_unable: true, .. } => Recorded::Unable,
        Fact::Answer { .. } => Recorded::Accepted,
        Fact::Safe { is_details: true, .. } => Recorded::SafeDetails,
        Fact::Safe { .. } => Recorded::Safe,
        Fact::SafeWithdrawn(_) => Recorded::SafeWithdrawn,
        Fact::Account { is_removal: true, .. } => Recorded::AccountRemoved,
        Fact::Account { .. } => Recorded::Accounted,
        Fact::Cancelled { .. } => Recorded::Cancelled,
        Fact::Shown { is_cancelled: true, .. } => Recorded::CancellationShown,
        Fact::Shown { .. } => Recorded::Shown,
        Fact::Area(..) => Recorded::Area,
        Fact::Zone(..) => Recorded::Zone,
        Fact::OrderedBy(..) => Recorded::OrderedBy,
        Fact::Leaders { .. } => Recorded::Leaders,
        Fact::Replaced { .. } => Recorded::Replaced,
        Fact::Message { .. } => Recorded::Message,
        Fact::Mayday(..) => Recorded::Mayday,
        Fact::Cleared { .. } => Recorded::Cleared,
        Fact::Moved { .. } => Recorded::Moved,
        Fact::Enrolled => Recorded::Enrolled,
        Fact::Revoked => Recorded::Revoked,
        Fact::UnitAdded { .. } => Recorded::UnitAdded,
        Fact::UnitMoved { .. } => Recorded::UnitMoved,
        Fact::UnitAddress { .. } => Recorded::UnitAddress,
        Fact::UnitRate { .. } => Recorded::UnitRate,
        Fact::Retired { .. } if is_of_unit => Recorded::UnitRetired,
        Fact::Retired { .. } => Recorded::Released,
        Fact::RelayReplaced { .. } => Recorded::RelayReplaced,
        Fact::RelayDistrusted { .. } => Recorded::RelayDistrusted,
        Fact::Voided { .. } => Recorded::Voided,
        Fact::Contact(true) => Recorded::Contact,
        Fact::Contact(false) => Recorded::ContactLost,
        Fact::Clock(_) => Recorded::Clock,
        Fact::Gap { .. } => Recorded::Gap,
    }
}

impl View<'_> {
    pub(super) fn record(&self, query: &RecordQuery) -> Outcome<RecordPage> {
        let record = self.own_record()?;
        let names = Names::read(self, record)?;
        let filter = self.record_filter(&names, query)?;
        let (first, first_node) = match (&query.after, filter.subject) {
            (Some(cursor), _) => self.parse_record_cursor(cursor)?,
            (None, Some(subject)) => (record.first_about(subject)?, 0),
            (None, None) => (0, 0),
        };
        let (mut lines, mut next_node) = (Vec::new(), 0);
        let mut room = page_bytes(self.incident.tree.tier(self.me)).min(PAGE_LINES * LINE_BYTES);
        let about = |node, number, mut line: RecordLine| {
            *if self.incident.tree.is_unit(node) { &mut line.unit } else { &mut line.device } =
                Some(names.at(number, node));
            line
        };
        let next = record.search(&filter, first, &mut |entry| {
            let Some(line) = self.common_part(&names, &entry) else { return true };
            let done = IdSet::from(0..if entry.number == first { first_node } else { 0 });
            let nodes = match entry.fact {
                Fact::Cancelled { target, .. } => IdSet::of(target.0),
                ref fact if fact.is_caveat() => IdSet::of(self.me.0),
                _ => entry.nodes.minus(&done),
            };
            for node in nodes.iter().map(NodeId) {
                if room == 0 {
                    next_node = node.0;
                    return false;
                }
                room = room.saturating_sub(LINE_BYTES + line.text.as_ref().map_or(0, String::len));
                let what = what(&entry.fact, self.incident.tree.is_unit(node));
                lines.push(about(node, entry.number, RecordLine { what, ..line.clone() }));
            }
            true
        })?;
        // If the check passes before the last page, the earlier ones were whole too. If it fails, their cursor is refused.
        if next.is_none() && self.saver.is_unchecked {
            lines.push(about(self.me, u64::MAX, self.gap_of_unchecked_store(record)));
        }
        let next = next.map(|number| format!("{}.{number}.{next_node}", hex(self.incarnation)));
        Ok(RecordPage { lines, next, start: Some(start_name(self.incarnation)) })
    }

    /// It tells of this read alone, so it is not saved.
    fn gap_of_unchecked_store(&self, record: Record<'_>) -> RecordLine {
        let text =
            "The node's store has yet to pass its check. If it is damaged, any line may be missing from this copy.";
        RecordLine {
            time: time_text(record.wall(self.now)),
            what: Recorded::Gap,
            text: Some(text.to_owned()),
            kind: Some("store_unchecked".to_owned()),
            start: start_name(self.incarnation),
            ms: record.ms(self.now),
            ..RecordLine::default()
        }
    }

    /// Entries that were shown unsaved have lost their numbers after a restart.
    fn parse_record_cursor(&self, cursor: &str) -> Outcome<(u64, u32)> {
        let parse = || {
            let [start, number, node] = Vec::from_iter(cursor.split('.')).try_into().ok()?;
            Some((parse_hex(start)?, (number.parse().ok()?, node.parse().ok()?)))
        };
        match parse() {
            Some((start, place)) if start == self.incarnation => Ok(place),
            Some(_) => {
                Err(ApiError::new(ErrorCode::Conflict, "this node has restarted since that page; read from the first"))
            }
            None => Err(bad_request(format!("after is {cursor:?}; give the `next` of an earlier page"))),
        }
    }

    fn record_filter(&self, names: &Names, query: &RecordQuery) -> Outcome<Filter> {
        let from = query.from.as_ref().map_or(Ok(WallMs::MIN), |text| parse_time("from", text, 0))?;
        let to = query.to.as_ref().map_or(Ok(WallMs::MAX), |text| parse_time("to", text, DAY_MS))?;
        if from > to {
            return Err(bad_request(format!("from, {}, is after to, {}", time_text(from), time_text(to))));
        }
        let parse_subject = |id: &String| {
            let subject = self.parse_mayday_name(id).map(Subject::Mayday);
            let subject = subject.or_else(|| self.parse_command_id(id).map(Subject::Order));
            subject.ok_or_else(|| bad_request(format!("{id:?} is not the id of an order or a mayday")))
        };
        let of_unit = query.unit.as_ref().map(|name| names.ever_in(name)).transpose()?;
        let of_device = query.device.as_ref().map(|name| names.radios_named(name)).transpose()?;
        let nodes = [of_unit, of_device].into_iter().flatten().reduce(|one, other| one.intersection(&other));
        Ok(Filter { nodes, subject: query.id.as_ref().map(parse_subject).transpose()?, times: from..to })
    }

    /// What all of an entry's lines share. `None` for one that this node can't have written.
    fn common_part(&self, names: &Names, Noted { number, start, ms, wall, fact, nodes }: &Noted) -> Option<RecordLine> {
        let tree = &self.incident.tree;
        let target = if let Fact::Cancelled { target, .. } = *fact { Some(target) } else { None };
        if !tree.are_nodes(nodes) || ![fact.by(), fact.to(), target].into_iter().flatten().all(|node| tree.has(node)) {
            return None;
        }
        let id = match fact.subject() {
            Some(Subject::Order(id)) => Some(tree.has(id.issuer()).then(|| self.command_name(id))?),
            Some(Subject::Mayday(id)) => Some(tree.has(id.device()).then(|| self.mayday_name(id))?),
            None => None,
        };
        let (kind, text) = match (fact, fact.wording()) {
            (&Fact::Gap { cause, since }, _) => Some(describe_gap(cause, since, self.saver.unread.is_some())).unzip(),
            (&Fact::Replaced { by, .. }, _) => (None, Some(tree.has(by.issuer()).then(|| self.command_name(by))?)),
            (Fact::Leaders { radios, .. }, _) => {
                let names = radios.iter().filter(|&&radio| tree.has(radio)).map(|&radio| names.at(*number, radio));
                (None, Some(Vec::from_iter(names).join(", ")).filter(|text| !text.is_empty()))
            }
            (&Fact::Clock(by), _) => {
                let way = if by < 0 { "back" } else { "forward" };
                (None, Some(format!("The wall clock has jumped {way} by {} s.", (by.unsigned_abs() + 500) / 1_000)))
            }
            (_, order) => {
                (order.map(|order| order.kind()), fact.text().filter(|text| !text.is_empty()).map(str::to_owned))
            }
        };
        Some(RecordLine {
            time: time_text(*wall),
            id,
            text,
            by: fact.by().map(|node| names.at(*number, node)),
            kind: kind.map(str::to_owned),
            to: fact.to().map(|node| names.at(*number, node)),
            expires_s: fact.wording().and_then(|order| order.expires_s),
            start: start_name(*start),
            ms: *ms,
            ..RecordLine::default()
        })
    }
}
