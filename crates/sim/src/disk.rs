//! A disk in memory. Entries are packed into small pages, as 45,000 disks must fit one process.
//!
//! Neighbours save much the same records. So pages begin at keys that don't depend on the order of the writes, and
//! disks whose pages come out the same share one copy.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::{Arc, RwLock};

use echelon_node::{Disk, DiskError, Visit, Write};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// A page is searched from its start and copied when it changes, so it is kept small.
const PAGE_BYTES: usize = 1024;
/// Keys that differ only in these bits of their last byte belong in one page.
const RUN_BITS: u8 = 31;
/// An entry is its key's length in two bytes, its value's in four, the key and the value.
const LENGTHS_BYTES: usize = 6;

/// The keys and values of a disk.
pub type Image = BTreeMap<Vec<u8>, Vec<u8>>;

/// Each page is filed under a key that is at or before all of its own, and after all of the page before.
#[derive(Debug, Clone, Default)]
pub(crate) struct Pages(BTreeMap<Key, Page>);

/// Nearly every key fits inline, so a search follows no pointer to compare one.
type Key = SmallVec<[u8; 16]>;
type Page = Arc<[u8]>;

/// Under each key, the page that any of a group of disks last wrote.
#[derive(Default)]
pub(crate) struct Twins(FxHashMap<Key, Page>);

impl Twins {
    /// A smaller page is not worth the search.
    const PAGE_BYTES_MIN: usize = 256;
    const PAGES_MAX: usize = 2048;

    fn share(&mut self, filed_under: &[u8], page: &mut Page) {
        if page.len() < Self::PAGE_BYTES_MIN {
            return;
        }
        match self.0.get_mut(filed_under) {
            Some(twin) if twin == page => *page = twin.clone(),
            Some(other) => *other = page.clone(),
            None => {
                if self.0.len() == Self::PAGES_MAX {
                    self.0.clear();
                }
                self.0.insert(filed_under.into(), page.clone());
            }
        }
    }
}

struct Entry<'a> {
    span: Range<usize>,
    key: &'a [u8],
    value: &'a [u8],
}

fn entries(page: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let (key_bytes, rest) = page[start..].split_first_chunk()?;
        let (value_bytes, rest) = rest.split_first_chunk()?;
        let (key, rest) = rest.split_at(u16::from_le_bytes(*key_bytes).into());
        let value = &rest[..u32::from_le_bytes(*value_bytes) as usize];
        let span = start..start + LENGTHS_BYTES + key.len() + value.len();
        start = span.end;
        Some(Entry { span, key, value })
    })
}

/// Where the key's entry is, or the empty span where it would go.
fn place(page: &[u8], key: &[u8]) -> Range<usize> {
    match entries(page).find(|entry| entry.key >= key) {
        Some(entry) if entry.key == key => entry.span,
        Some(entry) => entry.span.start..entry.span.start,
        None => page.len()..page.len(),
    }
}

fn up_to(key: &[u8]) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Bound::Unbounded, Bound::Included(key))
}

fn first_of_run(key: &[u8]) -> Key {
    let mut first: Key = key.into();
    first.last_mut().into_iter().for_each(|last| *last &= !RUN_BITS);
    first
}

impl Pages {
    pub(crate) fn of(image: &Image) -> Self {
        let mut pages = Self::default();
        image.iter().for_each(|(key, value)| pages.put(key, value));
        pages
    }

    pub(crate) fn image(&self) -> Image {
        self.iter(&[]).map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
    }

    pub(crate) fn into_filed(self) -> impl Iterator<Item = (Box<[u8]>, Page)> {
        self.0.into_iter().map(|(key, page)| (key.into_boxed_slice(), page))
    }

    pub(crate) fn from_filed<'a>(pages: impl Iterator<Item = (&'a [u8], Page)>) -> Self {
        Self(pages.map(|(key, page)| (key.into(), page)).collect())
    }

    fn apply(&mut self, batch: &[Write], twins: &mut Twins) {
        for write in batch {
            match write {
                Write::Put { key, value } => self.put(key, value),
                Write::Delete { key } => self.delete(key),
            }
        }
        for Write::Put { key, .. } | Write::Delete { key } in batch {
            if let Some((filed_under, page)) = self.page_of(key) {
                twins.share(filed_under, page);
            }
        }
    }

    fn page_of(&mut self, key: &[u8]) -> Option<(&[u8], &mut Page)> {
        self.0.range_mut::<[u8], _>(up_to(key)).next_back().map(|(filed_under, page)| (&**filed_under, page))
    }

    /// Starts a page at `key`, where none starts yet.
    fn split_at(&mut self, key: Key) {
        let rest = self.page_of(&key).map_or_else(Page::default, |(_, page)| {
            let (kept, rest) = page.split_at(place(page, &key).start);
            let rest = Page::from(rest);
            if !rest.is_empty() {
                *page = kept.into();
            }
            rest
        });
        self.0.insert(key, rest);
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        let key_bytes = u16::try_from(key.len()).expect("a key is under 64 KiB").to_le_bytes();
        let value_bytes = u32::try_from(value.len()).expect("a value is under 4 GiB").to_le_bytes();
        let first = first_of_run(key);
        if self.page_of(key).is_none_or(|(filed_under, _)| *filed_under < *first) {
            self.split_at(first);
        }
        let (_, page) = self.page_of(key).expect("the key's run has a page");
        let span = place(page, key);
        *page = [&page[..span.start], &key_bytes, &value_bytes, key, value, &page[span.end..]].concat().into();
        if page.len() > PAGE_BYTES {
            let middle = entries(page).skip(1).find(|entry| entry.span.end > page.len() / 2);
            middle.map(|entry| entry.key.into()).into_iter().for_each(|key| self.split_at(key));
        }
    }

    fn delete(&mut self, key: &[u8]) {
        let Some((filed_under, page)) = self.page_of(key) else { return };
        let span = place(page, key);
        if span.len() == page.len() {
            let filed_under = filed_under.to_vec();
            self.0.remove(&*filed_under);
        } else {
            *page = [&page[..span.start], &page[span.end..]].concat().into();
        }
    }

    /// In byte order, from `from` on.
    fn iter<'a>(&'a self, from: &'a [u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let first = self.0.range::<[u8], _>(up_to(from)).next_back().map_or(from, |(filed_under, _)| filed_under);
        let pages = self.0.range::<[u8], _>((Bound::Included(first), Bound::Unbounded));
        let entries = pages.flat_map(|(_, page)| entries(page)).skip_while(move |entry| entry.key < from);
        entries.map(|entry| (entry.key, entry.value))
    }
}

/// A node reads it while its station writes it, though never at the same moment.
#[derive(Debug, Clone, Default)]
pub(crate) struct SharedDisk {
    pages: Arc<RwLock<Pages>>,
}

impl SharedDisk {
    pub(crate) fn new(pages: Pages) -> Self {
        Self { pages: Arc::new(RwLock::new(pages)) }
    }

    pub(crate) fn apply(&self, batch: &[Write], twins: &mut Twins) {
        self.pages.write().expect("a panic ends the run").apply(batch, twins);
    }

    pub(crate) fn copy(&self) -> Pages {
        self.pages.read().expect("a panic ends the run").clone()
    }
}

impl Disk for SharedDisk {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        for (key, value) in self.pages.read().expect("a panic ends the run").iter(from) {
            if key >= to || !visit(key, value) {
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        vec(prop::sample::select(&[0, 1, 31, 32, 70][..]), 0..4)
    }

    fn write() -> impl Strategy<Value = Write> {
        let put =
            |bytes_max| (key(), vec(any::<u8>(), 0..bytes_max)).prop_map(|(key, value)| Write::Put { key, value });
        prop_oneof![4 => put(100), 1 => put(2 * PAGE_BYTES), 4 => key().prop_map(|key| Write::Delete { key })]
    }

    #[test]
    fn disks_share_what_they_saved_in_any_order() {
        let puts: Vec<_> = (0..=255).map(|id| Write::Put { key: vec![b'C', id], value: vec![id; 12] }).collect();
        let (mut one, mut other, twins) = (Pages::default(), Pages::default(), &mut Twins::default());
        one.apply(&puts, twins);
        other.apply(&puts.into_iter().rev().collect::<Vec<_>>(), twins);
        assert_eq!(one.0.values().zip(other.0.values()).filter(|(one, other)| Arc::ptr_eq(one, other)).count(), 8);
    }

    proptest! {
        #[test]
        fn scans_match_an_ordered_map(batch in vec(write(), 0..400), from in key(), to in key(), limit in 1..200usize) {
            let disk = SharedDisk::default();
            // Another disk is a step ahead, and then goes its own way.
            let (other, twins) = (SharedDisk::default(), &mut Twins::default());
            for writes in batch.chunks(7) {
                other.apply(writes, twins);
                disk.apply(writes, twins);
            }
            other.apply(&batch[..batch.len() / 2], twins);
            let mut model = BTreeMap::new();
            for write in batch {
                match write {
                    Write::Put { key, value } => model.insert(key, value),
                    Write::Delete { key } => model.remove(&key),
                };
            }
            let mut seen = Vec::new();
            disk.scan(&from, &to, &mut |key, value| {
                seen.push((key.to_vec(), value.to_vec()));
                seen.len() < limit
            })?;
            let expected: Vec<_> = model.into_iter().filter(|(key, _)| (&from..&to).contains(&key)).take(limit).collect();
            prop_assert_eq!(seen, expected);
        }
    }
}
