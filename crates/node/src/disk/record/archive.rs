//! Drops the start of the record, once a client has a copy. One row says where the record now begins, and the rows before that go
//! a few spans at a time.

use std::ops::Range;

use super::facts::{Fact, GapCause, Noted, WallMs};
use super::index::{Indexing, SPAN_BYTES, Span, archive_key, archived_ahead_key, scan, span_key};
use super::search::Record;
use crate::disk::{Table, get, put};
use crate::{Disk, DiskError, Write};

/// The gap that stands for all that has been archived. It has the number and the time of the last of that.
pub(super) fn archived(disk: &dyn Disk) -> Result<Option<Noted>, DiskError> {
    get(disk, &archive_key())
}

/// The first and last times that archived lines may have beyond that gap's own, as a clock was wrong.
pub(super) fn archived_ahead(disk: &dyn Disk) -> Result<Option<(WallMs, WallMs)>, DiskError> {
    get(disk, &archived_ahead_key())
}

impl Record<'_> {
    /// The time now, by the wall clock.
    pub fn wall(self, now: echelon_crdt::Time) -> WallMs {
        self.recorder.wall(self.ms(now))
    }

    /// Since this start.
    pub fn ms(self, now: echelon_crdt::Time) -> u64 {
        self.recorder.ms(now)
    }

    /// The rows that drop as many spans as have no line of the times that are `kept`, and the last time before those that they have.
    pub fn archive(self, kept: Range<WallMs>) -> Result<Option<(Vec<Write>, WallMs)>, DiskError> {
        let (mut spans, mut whole, mut last) = (Vec::new(), None, None);
        let (earlier, mut ahead) = (archived(self.disk)?, Vec::from_iter(archived_ahead(self.disk)?));
        let mut first = earlier.as_ref().map_or(0, |gap| gap.number.saturating_add(1));
        scan(self.disk, [first, u64::MAX].map(span_key), |span: Span, _| {
            (!kept.contains(&span.latest)).then(|| spans.push(span)).is_some()
        })?;
        let mut latest = None;
        for span in spans {
            let mut ahead_from = if span.earliest < kept.end { span.latest } else { span.earliest };
            if span.latest < kept.start {
                latest = latest.max(Some(span.latest));
            } else if span.earliest < kept.end {
                super::index::scan_log(self.disk, first, |entry, _| {
                    match entry.wall < kept.end {
                        true => latest = latest.max(Some(entry.wall)),
                        false => ahead_from = ahead_from.min(entry.wall),
                    }
                    entry.number < span.last
                })?;
            }
            if latest >= Some(kept.start) {
                break;
            }
            ahead.extend((span.latest >= kept.end).then_some((ahead_from, span.latest)));
            (whole, first) = (latest.map(|wall| (span.last, wall)), span.last.saturating_add(1));
        }
        let Some((number, wall)) = whole else { return Ok(None) };
        super::index::scan_log(self.disk, number, |entry, _| last.replace(entry).is_some())?;
        let (fact, nodes) = (Fact::Gap { cause: GapCause::Archived, since: WallMs::MIN }, Default::default());
        let gap = last.map(|last| put(archive_key(), &Noted { number, wall, fact, nodes, ..last }));
        ahead.extend(earlier.filter(|earlier| earlier.wall > wall).map(|earlier| (wall, earlier.wall)));
        let ahead = ahead.into_iter().reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
        let ahead = ahead.map(|times| put(archived_ahead_key(), &times));
        Ok(gap.map(|gap| (ahead.into_iter().chain([gap]).collect(), wall)))
    }
}

/// Deletes the rows of the first spans that have been archived, up to the size of one large span.
pub(super) fn drop_first_spans(disk: &dyn Disk) -> Result<Vec<Write>, DiskError> {
    let Some(gap) = archived(disk)? else { return Ok(Vec::new()) };
    let (mut keys, mut next, mut bytes) = (Vec::new(), 0, 0);
    while bytes < SPAN_BYTES.end {
        let mut first = None;
        scan(disk, [next, gap.number.saturating_add(1)].map(span_key), |span: Span, _| first.replace(span).is_some())?;
        let Some(span) = first.filter(|span| (next..u64::MAX).contains(&span.last)) else { break };
        let (mut index, log) = (Indexing::default(), [next, span.last + 1].map(|number| Table::Record.nth(number)));
        disk.scan(&log[0], &log[1], &mut |key, _| {
            keys.push(key.to_vec());
            true
        })?;
        scan(disk, log, |entry, bytes| {
            index.add(entry, bytes);
            true
        })?;
        (next, bytes, index.span) = (span.last + 1, bytes + index.bytes, Some(span));
        keys.extend(index.into_rows().into_iter().map(|(Write::Put { key, .. } | Write::Delete { key })| key));
    }
    Ok(keys.into_iter().map(|key| Write::Delete { key }).collect())
}
