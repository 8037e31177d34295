//! Reads SQLite's write-ahead log without SQLite, which takes the first bad frame for the log's end and says nothing.
//!
//! The log is a header and then frames, each with a new version of one page. A frame's checksum goes on from the one
//! before it, and its salt tells it from the frames that were there before the log last started again.

use std::fs::File;
use std::io;
use std::path::Path;

use crate::StoreError;
use crate::blocks::{self, number_at, read_at};
use crate::format::{Load, log_of};
use crate::witness::LastCommit;

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;

type Pair = [u32; 2];

fn pair_at(bytes: &[u8], at: usize) -> Pair {
    [at, at + 4].map(|at| number_at(bytes, at).expect("the header is whole"))
}

/// Reads a word as the machine that wrote the log does.
type ByteOrder = fn([u8; 4]) -> u32;

fn checksum(word: ByteOrder, from: Pair, bytes: &[u8]) -> Pair {
    bytes.as_chunks().0.as_chunks().0.iter().fold(from, |[first, second], &[even, odd]| {
        let first = first.wrapping_add(word(even)).wrapping_add(second);
        [first, second.wrapping_add(word(odd)).wrapping_add(first)]
    })
}

/// The log's header and its byte order, unless that is spoilt.
fn sound_header(log: &File) -> Option<(Vec<u8>, ByteOrder)> {
    let header = read_at(log, 0, HEADER_BYTES)?;
    let word: ByteOrder = if header[3] & 1 == 1 { u32::from_be_bytes } else { u32::from_le_bytes };
    let is_sound = checksum(word, [0; 2], &header[..24]) == pair_at(&header, 24) && pair_at(&header, 16) != [0; 2];
    is_sound.then_some((header, word))
}

/// That of the store at `path`, which may have been made on another tier. Only if both headers are spoilt does it go by `load`.
pub fn page_bytes(path: &Path, load: Load) -> u32 {
    let in_log = File::open(log_of(path)).ok().and_then(|log| number_at(&sound_header(&log)?.0, 8));
    let in_main = || Some(number_at(&read_at(&File::open(path).ok()?, 16, 4)?, 0)? >> 16);
    let is_ours = |bytes: &u32| [Load::Device, Load::Unit].map(Load::page_bytes).contains(bytes);
    in_log.filter(is_ours).or_else(|| in_main().filter(is_ours)).unwrap_or(load.page_bytes())
}

/// Where a commit ends.
#[derive(Debug, Clone, Copy, Default)]
pub struct End {
    pub salt: Pair,
    pub frames: u64,
}

impl End {
    /// Of a log that has this many frames now.
    pub fn of(log: &File, frames: u32) -> Option<Self> {
        Some(Self { salt: pair_at(&read_at(log, 0, HEADER_BYTES)?, 16), frames: frames.into() })
    }
}

pub struct Frame {
    pub page: u32,
    /// Where the page's bytes are in the log.
    pub offset: u64,
    /// Whether its checksum follows from the frame before it.
    pub is_sound: bool,
    /// Whether every frame of its commit is there, and is sound.
    pub is_of_whole_commit: bool,
}

#[derive(Default)]
pub struct Log {
    /// Those of the commits that succeeded, oldest first.
    pub frames: Vec<Frame>,
    /// Whether SQLite would lose some of them.
    pub is_broken: bool,
}

impl Log {
    /// A bad frame is usually the end, where a power cut tore a commit or a refused one was written over. But a commit is
    /// only ever continued once it has been synced, so one that is continued beyond a bad frame proves damage. So does a
    /// bad frame before `witnessed`, the end of a commit that is known to have succeeded.
    pub fn read(file: &File, page_bytes: u32, witnessed: Option<End>) -> io::Result<Self> {
        let (header, sound_header) = (read_at(file, 0, HEADER_BYTES), sound_header(file));
        let word = sound_header.as_ref().map_or(u32::from_ne_bytes as ByteOrder, |&(_, word)| word);
        let mut salt = sound_header.map(|(header, _)| pair_at(&header, 16));
        let mut last_checksum = header.as_ref().map(|header| pair_at(header, 24));
        let witnessed = witnessed.filter(|end| end.frames > 0).unwrap_or_default();
        // Counts of frames: up to the last that succeeded, up to where SQLite stops, and up to the present commit.
        let (mut log, mut committed, mut reachable, mut ended) = (Self::default(), 0, 0, 0);
        let (mut is_past_bad, mut is_proved, mut follows_commit) = (salt.is_none(), false, false);
        let (mut follows_ours, mut is_commit_whole) = (salt.is_some(), true);

        let frame_bytes = FRAME_HEADER_BYTES + page_bytes as usize;
        for index in 0..file.metadata()?.len().saturating_sub(HEADER_BYTES as u64) / frame_bytes as u64 {
            let start = HEADER_BYTES as u64 + index * frame_bytes as u64;
            let Some(bytes) = read_at(file, start, frame_bytes) else {
                (last_checksum, is_past_bad, is_proved, follows_commit) = (None, true, false, false);
                is_commit_whole = false;
                continue;
            };
            let ([page, pages_if_commit], own_salt, own_checksum) =
                (pair_at(&bytes, 0), pair_at(&bytes, 8), pair_at(&bytes, 16));
            let expected = last_checksum
                .map(|last| checksum(word, checksum(word, last, &bytes[..8]), &bytes[FRAME_HEADER_BYTES..]));
            let is_chained = page != 0 && expected == Some(own_checksum);
            let is_witnessed = |salt| salt == witnessed.salt && index < witnessed.frames;
            if is_chained || is_witnessed(own_salt) {
                salt.get_or_insert(own_salt);
            }
            let has_salt = salt == Some(own_salt);
            // The checksum does not cover the salt, so it vouches for a frame in which only that is spoilt.
            let (is_sound, is_ours) = (is_chained && has_salt, has_salt || (is_chained && follows_ours));
            if is_ours {
                let offset = start + FRAME_HEADER_BYTES as u64;
                log.frames.push(Frame { page, offset, is_sound: is_chained, is_of_whole_commit: false });
            }
            is_past_bad |= !is_sound;
            is_commit_whole &= is_ours && is_chained;
            is_proved = is_sound && (is_proved || follows_commit);
            (follows_ours, follows_commit) = (is_ours, is_ours && pages_if_commit != 0);
            if follows_commit {
                log.frames[ended..].iter_mut().for_each(|frame| frame.is_of_whole_commit = is_commit_whole);
                (ended, is_commit_whole) = (log.frames.len(), true);
                reachable = if is_past_bad { reachable } else { ended };
            }
            if (follows_commit && (is_proved || !is_past_bad)) || salt.is_some_and(is_witnessed) {
                committed = log.frames.len();
            }
            last_checksum = Some(own_checksum);
        }
        log.frames.truncate(committed);
        log.is_broken = committed > reachable;
        Ok(log)
    }
}

/// The log of the store at `path`, if it has one.
pub fn open(path: &Path) -> io::Result<Option<File>> {
    blocks::open(&log_of(path))
}

/// Gives the log of the closed store at `path`, unless SQLite would lose commits of it.
pub fn check(path: &Path, load: Load, last: Option<LastCommit>) -> Result<Option<File>, StoreError> {
    let Some(file) = open(path)? else { return Ok(None) };
    let page_bytes = page_bytes(path, load);
    let log = Log::read(&file, page_bytes, last.map(|last| last.end))?;
    if log.is_broken {
        return Err(StoreError::Damaged("its log is spoilt, and has saved commits beyond that".into()));
    }
    // SQLite would take it for a new store, and delete the log.
    if !log.frames.is_empty() && (!path.try_exists()? || path.metadata()?.len() < page_bytes.into()) {
        return Err(StoreError::Damaged("its main file is empty or gone, and its log is not".into()));
    }
    Ok(Some(file))
}
