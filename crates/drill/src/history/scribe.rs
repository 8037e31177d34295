//! Writes one life's history.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use echelon_checker::RollLog;
use echelon_checker::history::{Entry, Record};

use super::{Machine, NOTES, Note, Opening, READS, WRITES};

/// Beyond this many batches of reads, the conductor waits for the disk.
const BATCHES_MAX: usize = 1024;
const COMPRESSION_LEVEL: i32 = 1;

/// A compressed file that is readable up to its last flush, whatever then becomes of the process.
struct Lines {
    /// Whether a flush reaches the disk.
    sync: bool,
    encoder: zstd::Encoder<'static, File>,
    text: Vec<u8>,
}

impl Lines {
    fn create(path: &Path, sync: bool) -> io::Result<Self> {
        let mut encoder = zstd::Encoder::new(File::create_new(path)?, COMPRESSION_LEVEL)?;
        encoder.include_checksum(true)?;
        Ok(Self { sync, encoder, text: Vec::new() })
    }

    fn append(&mut self, records: impl IntoIterator<Item = Record>) -> io::Result<()> {
        for Record { at_us, entry } in records {
            self.text.clear();
            serde_json::to_writer(&mut self.text, &(at_us, entry))?;
            self.text.push(b'\n');
            self.encoder.write_all(&self.text)?;
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.encoder.flush()?;
        if self.sync { self.encoder.get_ref().sync_data() } else { Ok(()) }
    }

    fn close(self) -> io::Result<()> {
        self.encoder.finish()?.sync_all()
    }
}

pub struct Scribe {
    folder: PathBuf,
    writes: Lines,
    reads: SyncSender<Vec<Record>>,
    reads_thread: JoinHandle<io::Result<()>>,
    notes: Sender<Note>,
    notes_thread: JoinHandle<io::Result<()>>,
}

impl Scribe {
    /// With `sync`, writes are on the disk before they are made, and reads and notes soon after they come.
    pub fn start(parent: &Path, opening: Opening, notes: (Sender<Note>, Receiver<Note>), sync: bool) -> Result<Self> {
        let folder = parent.join(format!("run-{:016x}-host-{}-at-{}", opening.run, opening.host, opening.at_us));
        let start = || -> io::Result<Self> {
            fs::create_dir_all(&folder)?;
            let (writes, read_lines) =
                (Lines::create(&folder.join(WRITES), sync)?, Lines::create(&folder.join(READS), sync)?);
            let mut note_file = File::create_new(folder.join(NOTES))?;
            write_note(&mut note_file, &Note::Opening(Box::new(opening)), true)?;
            [&folder, parent].into_iter().try_for_each(|path| File::open(path)?.sync_all())?;
            let ((reads, batches), (notes, note_queue)) = (mpsc::sync_channel(BATCHES_MAX), notes);
            let reads_thread = thread::spawn(move || write_reads(read_lines, &batches));
            let notes_thread = thread::spawn(move || write_notes(note_file, &note_queue, sync));
            Ok(Self { folder: folder.clone(), writes, reads, reads_thread, notes, notes_thread })
        };
        start().with_context(|| failure(&folder))
    }

    /// Once it returns, the writes and faults among these outlive the process.
    pub fn write(&mut self, records: Vec<Record>) -> Result<()> {
        let (mut writes, mut reads) = (Vec::new(), Vec::new());
        for record in records {
            match record.entry {
                Entry::Read { .. } => reads.push(record),
                Entry::Phase(_) => {
                    reads.push(record.clone());
                    writes.push(record);
                }
                _ => writes.push(record),
            }
        }
        let write = || {
            // A flush takes as much room as a record. An outcome can wait for the next: at worst it counts as unknown.
            let is_urgent =
                writes.iter().any(|record| self.writes.sync || !matches!(record.entry, Entry::Return { .. }));
            self.writes.append(writes)?;
            if is_urgent {
                self.writes.flush()?;
            }
            let has_failed = self.notes_thread.is_finished() || (!reads.is_empty() && self.reads.send(reads).is_err());
            if has_failed {
                Err(io::Error::other("its reads or notes were not saved; is the disk full?"))
            } else {
                Ok(())
            }
        };
        write().with_context(|| failure(&self.folder))
    }

    pub fn close(self, machine: Machine) -> Result<PathBuf> {
        let join = |thread: JoinHandle<_>| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        drop(self.reads);
        let closed = self.writes.close().and(join(self.reads_thread)).and_then(|()| {
            // If the thread has gone, joining it tells why.
            let _ = self.notes.send(Note::Closing(machine));
            join(self.notes_thread)
        });
        closed.with_context(|| failure(&self.folder))?;
        Ok(self.folder)
    }
}

fn failure(folder: &Path) -> String {
    format!("can't write the history in {}", folder.display())
}

fn write_reads(mut lines: Lines, batches: &Receiver<Vec<Record>>) -> io::Result<()> {
    let mut rolls = RollLog::default();
    while let Ok(first) = batches.recv() {
        let waiting = batches.try_iter().take(BATCHES_MAX).flatten();
        lines.append(first.into_iter().chain(waiting).map(|record| rolls.shorten(&record).unwrap_or(record)))?;
        lines.flush()?;
    }
    lines.close()
}

fn write_notes(mut file: File, notes: &Receiver<Note>, sync: bool) -> io::Result<()> {
    for note in notes {
        let is_last = matches!(note, Note::Closing(_));
        write_note(&mut file, &note, sync || is_last)?;
        if is_last {
            break;
        }
    }
    Ok(())
}

fn write_note(file: &mut File, note: &Note, sync: bool) -> io::Result<()> {
    file.write_all((serde_json::to_string(note)? + "\n").as_bytes())?;
    if sync { file.sync_data() } else { Ok(()) }
}
