//! Reads the layers' rows in the order of their keys. Memory holds only the first and last key of each page.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::ops::Bound;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use echelon_node::{Visit, Write};

use super::pages::{Pages, Place, Row};
use super::{PROGRESS, Salvage, parts};
use crate::witness::LastCommit;
use crate::{FILE, Load, StoreError};

/// A layer, and the number of a page in its main file.
pub type PageId = (usize, u32);

pub struct Index {
    pub layers: Vec<Pages>,
    /// It leaves out the rows before this key.
    from: Vec<u8>,
    lanes: Vec<Lane>,
    /// The sum of the hashes of every version of every row.
    pub total: i64,
    /// The pages that have since been rewritten or freed.
    pub outdated: Vec<PageId>,
    /// The pages of the rows that it leaves out.
    pub passed: Vec<PageId>,
    has_failed: AtomicBool,
}

/// One page that has rows.
struct Span {
    first: Box<[u8]>,
    last: Box<[u8]>,
    layer: usize,
    place: Place,
    /// The sum of its rows' hashes.
    total: i64,
}

/// Pages whose keys don't overlap, in order. Each level of a sound tree makes about one lane.
#[derive(Default)]
struct Lane {
    spans: Vec<Span>,
    /// The rows of the page that was read last, by its position. Nearly every read needs the pages at the top of the tree.
    cache: Mutex<Option<(usize, Arc<[Row]>)>>,
}

fn total_of(rows: &[Row]) -> i64 {
    rows.iter().map(|row| row.hash).fold(0, i64::wrapping_add)
}

fn key_of(row: &Row) -> &[u8] {
    parts(&row.write).0
}

/// The values of the last resort's rows in outdated pages, by key.
type OldVersions = BTreeMap<Vec<u8>, Vec<u8>>;

impl Index {
    pub fn read(folders: &[PathBuf], load: Load, from: &[u8]) -> Result<(Self, OldVersions), StoreError> {
        let open = |folder: &PathBuf| Pages::open(&folder.join(FILE), load, LastCommit::read(folder).map(|it| it.end));
        let layers = Result::<Vec<_>, _>::from_iter(folders.iter().map(open))?;
        let (mut spans, mut outdated, mut passed) = (Vec::new(), Vec::new(), Vec::new());
        let mut old_versions = OldVersions::new();
        for (layer, pages) in layers.iter().enumerate() {
            for mut page in pages.all()?.filter(|page| !page.rows.is_empty()) {
                let id = page.place.in_main().map(|number| (layer, number));
                if !page.is_current {
                    let last_resort = page.rows.iter().map(|row| &row.write).filter(|row| row.is_last_resort());
                    old_versions.extend(last_resort.map(parts).map(|(key, value)| (key.to_vec(), value.to_vec())));
                    outdated.extend(id);
                    continue;
                }
                for row in page.rows.extract_if(.., |row| !(from..PROGRESS).contains(&key_of(row))) {
                    passed.extend(row.chain.iter().map(|&number| (layer, number)));
                }
                let keys = page.rows.iter().map(key_of);
                let Some((first, last)) = keys.clone().min().zip(keys.max()) else {
                    passed.extend(id);
                    continue;
                };
                let (place, total) = (page.place, total_of(&page.rows));
                spans.push(Span { first: first.into(), last: last.into(), layer, place, total });
            }
        }
        let total = spans.iter().map(|span| span.total).fold(0, i64::wrapping_add);
        let (from, lanes, has_failed) = (from.to_vec(), into_lanes(spans), AtomicBool::default());
        Ok((Self { layers, from, lanes, total, outdated, passed, has_failed }, old_versions))
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    pub fn verify(&self) -> Result<(), StoreError> {
        self.lanes.iter().flat_map(|lane| &lane.spans).try_for_each(|span| self.read_span(span).map(drop))
    }

    fn read_span(&self, span: &Span) -> Result<Vec<Row>, StoreError> {
        let mut rows = self.layers[span.layer].rows_at(span.place);
        rows.retain(|row| (self.from.as_slice()..PROGRESS).contains(&key_of(row)));
        if total_of(&rows) != span.total {
            self.has_failed.store(true, Ordering::Relaxed);
            return Err(StoreError::Damaged("a page that was salvaged no longer reads as it did".into()));
        }
        rows.sort_by(|one, other| key_of(one).cmp(key_of(other)));
        Ok(rows)
    }

    fn rows_at(&self, lane: &Lane, position: usize) -> Result<Arc<[Row]>, StoreError> {
        let cache = || lane.cache.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, rows)) = cache().clone().filter(|&(cached, _)| cached == position) {
            return Ok(rows);
        }
        let rows = Arc::<[Row]>::from(self.read_span(&lane.spans[position])?);
        *cache() = Some((position, rows.clone()));
        Ok(rows)
    }
}

fn into_lanes(mut spans: Vec<Span>) -> Vec<Lane> {
    spans.sort_by(|one, other| one.first.cmp(&other.first));
    let mut lanes = Vec::<Lane>::new();
    for span in spans {
        match lanes.iter_mut().find(|lane| lane.spans.last().is_some_and(|last| last.last < span.first)) {
            Some(lane) => lane.spans.push(span),
            None => lanes.push(Lane { spans: vec![span], ..Lane::default() }),
        }
    }
    lanes
}

/// All that the layers have under one key.
pub struct Found {
    /// The newest version. It is a deletion if the row is left out.
    pub row: Write,
    /// The sum of the hashes of its versions in pages.
    pub total: i64,
    /// The pages that no later key needs.
    pub spent: Vec<PageId>,
}

/// How far one lane has been read.
struct Cursor<'a> {
    lane: &'a Lane,
    position: usize,
    /// That page's rows, once they are needed, and how many of them have been passed.
    page: Option<(Arc<[Row]>, usize)>,
}

impl Cursor<'_> {
    /// No row that is left has a lesser key.
    fn least(&self) -> Option<&[u8]> {
        match &self.page {
            Some((rows, passed)) => Some(key_of(&rows[*passed])),
            None => Some(&self.lane.spans.get(self.position)?.first),
        }
    }
}

/// Merges the lanes and the mending's changes. It reads a page only when it comes to that page's keys.
pub struct Merge<'a> {
    salvage: &'a Salvage,
    from: Vec<u8>,
    cursors: Vec<Cursor<'a>>,
    changes: Peekable<std::collections::btree_map::Range<'a, Vec<u8>, Vec<u8>>>,
}

impl<'a> Merge<'a> {
    pub fn new(salvage: &'a Salvage, from: &[u8]) -> Self {
        let cursor = |lane: &'a Lane| Cursor {
            lane,
            position: lane.spans.partition_point(|span| *span.last < *from),
            page: None,
        };
        let changes = salvage.changes.range::<[u8], _>((Bound::Included(from), Bound::Unbounded)).peekable();
        Self { salvage, from: from.to_vec(), cursors: salvage.index.lanes.iter().map(cursor).collect(), changes }
    }

    /// Visits deleted rows too. Returns false if `visit` has.
    pub fn visit_before(&mut self, end: &[u8], visit: Visit<'_>) -> Result<bool, StoreError> {
        while let Some(found) = self.next_before(end)? {
            let (key, value) = parts(&found.row);
            if !visit(key, value) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn next_before(&mut self, end: &[u8]) -> Result<Option<Found>, StoreError> {
        let Some(key) = self.next_key(end)? else { return Ok(None) };
        let (mut total, mut spent, mut newest) = (0i64, Vec::new(), None::<((usize, Place), Write)>);
        for cursor in &mut self.cursors {
            while let Some((rows, passed)) = cursor.page.as_mut().filter(|(rows, passed)| key_of(&rows[*passed]) == key)
            {
                let (row, &Span { layer, place, .. }) = (&rows[*passed], &cursor.lane.spans[cursor.position]);
                total = total.wrapping_add(row.hash);
                spent.extend(row.chain.iter().map(|&number| (layer, number)));
                if newest.as_ref().is_none_or(|(version, _)| *version < (layer, place)) {
                    newest = Some(((layer, place), row.write.clone()));
                }
                *passed += 1;
                if *passed == rows.len() {
                    spent.extend(place.in_main().map(|number| (layer, number)));
                    (cursor.position, cursor.page) = (cursor.position + 1, None);
                }
            }
        }
        let Salvage { keep, load, .. } = self.salvage;
        let row = match (self.changes.next_if(|(changed, _)| **changed == key), newest) {
            (Some((_, value)), _) => Write::Put { key, value: value.clone() },
            (None, Some((_, row))) if keep.covers(&row, *load) => row,
            _ => Write::Delete { key },
        };
        Ok(Some(Found { row, total, spent }))
    }

    /// Reads each page that may have that key.
    fn next_key(&mut self, end: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        loop {
            let changed = self.changes.peek().map(|(key, _)| key.as_slice());
            let least = self.cursors.iter().filter_map(Cursor::least).chain(changed).min();
            let Some(key) = least.filter(|&key| key < end).map(<[u8]>::to_vec) else { return Ok(None) };
            let is_unread = |cursor: &&mut Cursor| cursor.page.is_none() && cursor.least() == Some(&key);
            let Some(cursor) = self.cursors.iter_mut().find(is_unread) else { return Ok(Some(key)) };
            let rows = self.salvage.index.rows_at(cursor.lane, cursor.position)?;
            let passed = rows.partition_point(|row| *key_of(row) < *self.from);
            cursor.page = Some((rows, passed));
        }
    }
}
