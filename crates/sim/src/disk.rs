//! A disk in memory. Entries are packed into small pages, as 45,000 disks must fit one process.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::{Arc, RwLock};

use echelon_node::{Disk, DiskError, Visit, Write};

/// A page is searched from its start and copied when it changes, so it is kept small.
const PAGE_BYTES: usize = 1024;
/// An entry is its key's length in two bytes, its value's in four, the key and the value.
const LENGTHS_BYTES: usize = 6;

/// Each page is filed under a key that is at or before all of its own, and after all of the page before.
#[derive(Debug, Clone, Default)]
pub(crate) struct Pages(BTreeMap<Box<[u8]>, Vec<u8>>);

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

impl Pages {
    pub(crate) fn apply(&mut self, batch: &[Write]) {
        for write in batch {
            match write {
                Write::Put { key, value } => self.put(key, value),
                Write::Delete { key } => self.delete(key),
            }
        }
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        let key_bytes = u16::try_from(key.len()).expect("a key is under 64 KiB").to_le_bytes();
        let value_bytes = u32::try_from(value.len()).expect("a value is under 4 GiB").to_le_bytes();
        let entry = [&key_bytes[..], &value_bytes, key, value].concat();
        let Some((_, page)) = self.0.range_mut::<[u8], _>(up_to(key)).next_back() else {
            self.0.insert(Box::default(), entry);
            return;
        };
        let span = place(page, key);
        page.reserve_exact(entry.len().saturating_sub(span.len()));
        page.splice(span, entry);
        if page.len() <= PAGE_BYTES {
            return;
        }
        let middle = entries(page).skip(1).find(|entry| entry.span.end > page.len() / 2);
        if let Some((first_key, start)) = middle.map(|entry| (entry.key.into(), entry.span.start)) {
            let second_half = page.split_off(start);
            page.shrink_to_fit();
            self.0.insert(first_key, second_half);
        }
    }

    fn delete(&mut self, key: &[u8]) {
        let Some((filed_under, page)) = self.0.range_mut::<[u8], _>(up_to(key)).next_back() else { return };
        page.drain(place(page, key));
        if page.is_empty() {
            let filed_under = filed_under.clone();
            self.0.remove(&filed_under);
        }
    }

    /// In byte order, from `from` on.
    pub(crate) fn iter<'a>(&'a self, from: &'a [u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let first = self.0.range::<[u8], _>(up_to(from)).next_back().map_or(from, |(filed_under, _)| filed_under);
        let pages = self.0.range::<[u8], _>((Bound::Included(first), Bound::Unbounded));
        let entries = pages.flat_map(|(_, page)| entries(page)).skip_while(move |entry| entry.key < from);
        entries.map(|entry| (entry.key, entry.value))
    }
}

/// A node reads it while its station writes it, though never at the same moment.
#[derive(Debug, Clone, Default)]
pub(crate) struct SharedDisk(Arc<RwLock<Pages>>);

impl SharedDisk {
    pub(crate) fn new(pages: Pages) -> Self {
        Self(Arc::new(RwLock::new(pages)))
    }

    pub(crate) fn apply(&self, batch: &[Write]) {
        self.0.write().expect("a panic ends the run").apply(batch);
    }

    pub(crate) fn copy(&self) -> Pages {
        self.0.read().expect("a panic ends the run").clone()
    }
}

impl Disk for SharedDisk {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        for (key, value) in self.0.read().expect("a panic ends the run").iter(from) {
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
        vec(0..5u8, 0..4)
    }

    fn write() -> impl Strategy<Value = Write> {
        let put =
            |bytes_max| (key(), vec(any::<u8>(), 0..bytes_max)).prop_map(|(key, value)| Write::Put { key, value });
        prop_oneof![4 => put(100), 1 => put(2 * PAGE_BYTES), 4 => key().prop_map(|key| Write::Delete { key })]
    }

    proptest! {
        #[test]
        fn scans_match_an_ordered_map(batch in vec(write(), 0..400), from in key(), to in key(), limit in 1..200usize) {
            let disk = SharedDisk::default();
            disk.apply(&batch);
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
