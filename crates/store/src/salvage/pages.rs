//! Finds the rows in a damaged store's pages. SQLite can reach a row only through the file's header and every page above
//! it, but a row's own hash vouches for it wherever it lies. The layout is that of sqlite.org/fileformat.html.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::Path;

use echelon_node::Write;

use crate::blocks::{self, number_at, read_at};
use crate::log::{self, End, Log};
use crate::{Load, StoreError, rows};

/// The first byte of the two kinds of page that hold rows.
const INTERIOR: u8 = 0x02;
const LEAF: u8 = 0x0a;
/// Where the first page names the first of the pages that list the free ones.
const FREE_LIST_AT: usize = 32;
const FIRST_BYTES: &[u8] = b"SQLite format 3\0";
/// The root of the table of rows.
const ROOT: u32 = 2;

pub struct Pages {
    pub page_bytes: usize,
    main: Option<File>,
    log_file: Option<File>,
    log: Log,
    /// For each page with any frame in the log, the offset of the last.
    in_log: BTreeMap<u32, u64>,
    /// For each page with a sound frame in the log, the offset of the last.
    newest: BTreeMap<u32, u64>,
    /// The versions of pages that a damaged commit replaced. It may have moved their rows to a page that is lost.
    before_damage: BTreeSet<(u32, Option<u64>)>,
}

/// Where one version of a page lies. Older versions come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// In the log, if it is there.
    offset: Option<u64>,
    number: u32,
}

impl Place {
    /// Its number, unless it is in the log.
    pub fn in_main(self) -> Option<u32> {
        self.offset.is_none().then_some(self.number)
    }
}

pub struct Row {
    pub write: Write,
    pub hash: i64,
    /// The pages of the main file that it goes on in, if it is long.
    pub chain: Vec<u32>,
}

/// One version of a page.
pub struct Page {
    pub rows: Vec<Row>,
    /// If not, it has since been rewritten or freed, so its rows may have been changed or deleted.
    pub is_current: bool,
    pub place: Place,
}

impl Pages {
    pub fn open(path: &Path, load: Load, witnessed: Option<End>) -> Result<Self, StoreError> {
        let (main, log_file) = (blocks::open(path)?, log::open(path)?);
        if main.as_ref().is_some_and(blocks::all_fail)
            && log_file.as_ref().is_none_or(|log| read_at(log, 0, 1).is_none())
        {
            return Err(StoreError::Unreadable);
        }
        let page_bytes = log::page_bytes(path, load);
        let log = log_file.as_ref().map(|file| Log::read(file, page_bytes, witnessed)).transpose()?.unwrap_or_default();
        let (mut newest, mut before_damage) = (BTreeMap::new(), BTreeSet::new());
        for frame in log.frames.iter().filter(|frame| frame.is_sound) {
            let replaced = newest.insert(frame.page, frame.offset);
            before_damage.extend((!frame.is_of_whole_commit).then_some((frame.page, replaced)));
        }
        let in_log = log.frames.iter().map(|frame| (frame.page, frame.offset)).collect();
        Ok(Self { page_bytes: page_bytes as usize, main, log_file, log, in_log, newest, before_damage })
    }

    /// Every version of every page, older versions first.
    pub fn all(&self) -> io::Result<impl Iterator<Item = Page>> {
        let free = self.free_pages();
        // A freed page keeps its old rows. If the list of those is lost with the header, a whole tree tells as much.
        let tree =
            self.read(1).is_none_or(|first| !first.starts_with(FIRST_BYTES)).then(|| self.tree_pages()).flatten();
        let is_in_use = move |number| tree.as_ref().map_or(!free.contains(&number), |tree| tree.contains(&number));
        let main_bytes = self.main.as_ref().map(File::metadata).transpose()?.map_or(0, |about| about.len());
        let count = u32::try_from(main_bytes.div_ceil(self.page_bytes as u64)).unwrap_or(u32::MAX);
        let in_main = (1..=count).map(|number| Place { number, offset: None });
        let in_log = self.log.frames.iter().map(|frame| Place { number: frame.page, offset: Some(frame.offset) });
        Ok(in_main.chain(in_log).map(move |place @ Place { number, offset }| {
            let is_newest = offset >= self.newest.get(&number).copied() && is_in_use(number);
            let is_current = is_newest || self.before_damage.contains(&(number, offset));
            Page { rows: self.rows_at(place), is_current, place }
        }))
    }

    pub fn rows_at(&self, Place { number, offset }: Place) -> Vec<Row> {
        let page = offset.map_or_else(|| self.read_main(number), |offset| self.read_log(offset));
        self.rows_of(&page.unwrap_or_default()).collect()
    }

    fn read_main(&self, number: u32) -> Option<Vec<u8>> {
        let (main, offset) = (self.main.as_ref()?, u64::from(number.checked_sub(1)?) * self.page_bytes as u64);
        read_at(main, offset, self.page_bytes).or_else(|| {
            // The file may have been cut off inside this page.
            let left = main.metadata().ok()?.len().checked_sub(offset).filter(|&left| left < self.page_bytes as u64)?;
            let mut page = read_at(main, offset, left as usize)?;
            page.resize(self.page_bytes, 0);
            Some(page)
        })
    }

    fn read_log(&self, offset: u64) -> Option<Vec<u8>> {
        read_at(self.log_file.as_ref()?, offset, self.page_bytes)
    }

    /// A bad frame counts, as it may be the page's only version, and the frame before it may be what is spoilt.
    fn read(&self, number: u32) -> Option<Vec<u8>> {
        match self.in_log.get(&number) {
            Some(&offset) => self.read_log(offset),
            None => self.read_main(number),
        }
    }

    fn free_pages(&self) -> BTreeSet<u32> {
        let mut free = BTreeSet::new();
        let mut next = self.read(1).and_then(|first| number_at(&first, FREE_LIST_AT));
        while let Some(number) = next
            && let Some(list) = self.read(number).filter(|list| ![INTERIOR, LEAF].contains(&list[0]))
            && free.insert(number)
        {
            let count = number_at(&list, 4).unwrap_or(0) as usize;
            free.extend((0..count).map_while(|index| number_at(&list, 8 + 4 * index)));
            next = number_at(&list, 0);
        }
        free
    }

    /// `None` unless each page of the table can be reached from its root.
    fn tree_pages(&self) -> Option<BTreeSet<u32>> {
        let (mut tree, mut waiting) = (BTreeSet::new(), vec![ROOT]);
        while let Some(number) = waiting.pop() {
            let page = self.read(number).filter(|page| [INTERIOR, LEAF].contains(&page[0]) && tree.insert(number))?;
            if page[0] == INTERIOR {
                // The last child is named in the header.
                for at in cells_of(&page).chain([8]) {
                    waiting.push(number_at(&page, at)?);
                }
            }
        }
        Some(tree)
    }

    fn rows_of<'a>(&'a self, page: &'a [u8]) -> impl Iterator<Item = Row> + 'a {
        // The cells of an interior page start with the number of a child.
        let child_bytes = if page.first() == Some(&INTERIOR) { 4 } else { 0 };
        let records = cells_of(page).filter_map(move |at| self.record(page.get(at + child_bytes..)?));
        records.filter_map(|(record, chain)| row_of(&record, chain))
    }

    /// A long record goes on in a chain of pages, each of which starts with the number of the next.
    fn record(&self, mut cell: &[u8]) -> Option<(Vec<u8>, Vec<u32>)> {
        let length = take_varint(&mut cell)?;
        let [least, most] = [32, 64].map(|share| (self.page_bytes - 12) * share / 255 - 23);
        if length <= most {
            return Some((cell.get(..length)?.to_vec(), Vec::new()));
        }
        let in_cell = Some(least + (length - least) % (self.page_bytes - 4)).filter(|&n| n <= most).unwrap_or(least);
        let (mut record, mut next) = (cell.get(..in_cell)?.to_vec(), number_at(cell, in_cell)?);
        let mut chain = BTreeSet::new();
        while record.len() < length {
            let page = self.read(next).filter(|_| chain.insert(next))?;
            record.extend(&page[4..]);
            next = number_at(&page, 0)?;
        }
        record.truncate(length);
        // If the log has a page, the version in the main file may hold other rows.
        Some((record, chain.into_iter().filter(|number| !self.in_log.contains_key(number)).collect()))
    }
}

/// Where each starts.
fn cells_of(page: &[u8]) -> impl Iterator<Item = usize> {
    let short_at = |at: usize| Some(usize::from(u16::from_be_bytes(*page.get(at..)?.first_chunk()?)));
    let (header_bytes, count) = match page.first() {
        Some(&INTERIOR) => (12, short_at(3)),
        Some(&LEAF) => (8, short_at(3)),
        _ => (0, None),
    };
    (0..count.unwrap_or(0)).map_while(move |index| short_at(header_bytes + 2 * index))
}

/// None of ours takes more than four bytes.
fn take_varint(bytes: &mut &[u8]) -> Option<usize> {
    let last = bytes.iter().take(4).position(|byte| byte & 0x80 == 0)?;
    Some(bytes.split_off(..=last)?.iter().fold(0, |number, byte| number << 7 | usize::from(byte & 0x7f)))
}

/// A record is the length of its header, the types of its three columns, and then those. A blob's type gives its length.
fn row_of(mut record: &[u8], chain: Vec<u32>) -> Option<Row> {
    let [_, key_type, _, value_type] = [(); 4].map(|()| take_varint(&mut record));
    let blob_bytes = |column_type: Option<usize>| Some(column_type?.checked_sub(12)? / 2);
    let key = record.split_off(..blob_bytes(key_type)?)?;
    let (saved_hash, value) = record.split_at(record.len().checked_sub(blob_bytes(value_type)?)?);
    let hash = rows::hash(key, value);
    // SQLite keeps a small number in fewer bytes.
    let is_sound = saved_hash.len() >= 6 && hash.to_be_bytes().ends_with(saved_hash);
    is_sound.then(|| Row { write: Write::Put { key: key.to_vec(), value: value.to_vec() }, hash, chain })
}
