//! Reads the store on a thread of its own, so that a read which never returns is to the node one that has failed.

use std::cell::Cell;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;
use std::{io, mem, thread};

use echelon_node::{Disk, DiskError, Node, Visit};

use crate::boot::NoRows;

/// The node does nothing else meanwhile, and its neighbours go round one that is silent for much longer.
const PATIENCE: Duration = Duration::from_secs(10);
/// Most visits stop early, so the first chunk of a scan has few rows, and each has twice as many as the last.
const FIRST_ROWS: usize = 2;
const CHUNK_BYTES: usize = 16 << 10;

enum Ask {
    Scan {
        from: Vec<u8>,
        to: Vec<u8>,
    },
    /// For the latest scan that has not ended. A visit may begin one of its own.
    GoOn(bool),
}

#[derive(Default)]
struct Chunk {
    rows: Vec<(Vec<u8>, Vec<u8>)>,
    bytes: usize,
    end: Option<Result<(), DiskError>>,
}

/// For a node that has started. Its start has a time limit of its own.
pub fn time_reads(node: &mut Node) -> io::Result<()> {
    let disk = node.disk_mut();
    *disk = Box::new(TimedReader::start(mem::replace(disk, Box::new(NoRows)))?);
    Ok(())
}

struct TimedReader {
    asks: mpsc::Sender<Ask>,
    chunks: Receiver<Chunk>,
    patience: Duration,
    /// While a chunk is overdue, how many scans have been given up besides its own.
    overdue: Cell<Option<usize>>,
}

impl TimedReader {
    fn start(disk: Box<dyn Disk + Send>) -> io::Result<Self> {
        let ((asks, asked), (answers, chunks)) = (mpsc::channel(), mpsc::sync_channel(1));
        thread::Builder::new().name("read".into()).spawn(move || {
            serve(&*disk, &asked, &answers);
            drop(disk);
        })?;
        Ok(Self { asks, chunks, patience: PATIENCE, overdue: Cell::default() })
    }

    fn ask(&self, ask: Ask) {
        self.asks.send(ask).expect("the reader's thread is running");
    }

    fn stop_scan(&self) {
        match self.overdue.get() {
            Some(others) => self.overdue.set(Some(others + 1)),
            None => self.ask(Ask::GoOn(false)),
        }
    }

    /// `None` at once while an earlier read has yet to return.
    fn next_chunk(&self, ask: Ask) -> Option<Chunk> {
        if let Some(others) = self.overdue.get() {
            let Ok(late) = self.chunks.try_recv() else {
                self.overdue.set(Some(others + usize::from(matches!(ask, Ask::GoOn(_)))));
                return None;
            };
            self.overdue.set(None);
            (0..others + usize::from(late.end.is_none())).for_each(|_| self.stop_scan());
        }
        self.ask(ask);
        self.chunks.recv_timeout(self.patience).inspect_err(|_| self.overdue.set(Some(0))).ok()
    }
}

impl Disk for TimedReader {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        let mut ask = Ask::Scan { from: from.to_vec(), to: to.to_vec() };
        loop {
            let chunk = self.next_chunk(mem::replace(&mut ask, Ask::GoOn(true)));
            let Chunk { rows, end, .. } =
                chunk.ok_or_else(|| DiskError("a read of the disk has not returned".into()))?;
            match (rows.iter().all(|(key, value)| visit(key, value)), end) {
                (true, None) => {}
                (true, Some(end)) => return end,
                (false, end) => {
                    if end.is_none() {
                        self.stop_scan();
                    }
                    return Ok(());
                }
            }
        }
    }
}

/// The store must be closed before it is opened again, unless a read of it hangs.
impl Drop for TimedReader {
    fn drop(&mut self) {
        self.asks = mpsc::channel().0;
        while self.chunks.recv_timeout(self.patience).is_ok() {}
    }
}

/// Does each scan that is asked for, until it is told whether the one that called it is to go on.
fn serve(disk: &dyn Disk, asked: &Receiver<Ask>, answers: &SyncSender<Chunk>) -> bool {
    loop {
        let (from, to) = match asked.recv().unwrap_or(Ask::GoOn(false)) {
            Ask::Scan { from, to } => (from, to),
            Ask::GoOn(goes_on) => return goes_on,
        };
        let (mut chunk, mut rows_max, mut is_wanted) = (Chunk::default(), FIRST_ROWS, true);
        let end = disk.scan(&from, &to, &mut |key, value| {
            chunk.rows.push((key.to_vec(), value.to_vec()));
            chunk.bytes += key.len() + value.len();
            if chunk.rows.len() < rows_max && chunk.bytes < CHUNK_BYTES {
                return true;
            }
            rows_max = 2 * chunk.rows.len();
            is_wanted = answers.send(mem::take(&mut chunk)).is_ok() && serve(disk, asked, answers);
            is_wanted
        });
        if is_wanted {
            // No one listens once the node is stopping.
            let _ = answers.send(Chunk { end: Some(end), ..chunk });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It has a row for each key of one byte. A read of the key 200 waits for a word.
    struct Rows(Receiver<()>);

    impl Disk for Rows {
        fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
            (from[0]..to[0]).all(|key| (key != 200 || self.0.recv().is_ok()) && visit(&[key], &[]));
            Ok(())
        }
    }

    fn keys(disk: &dyn Disk, [from, to]: [u8; 2], mut goes_on: impl FnMut(u8) -> bool) -> Result<Vec<u8>, DiskError> {
        let mut keys = Vec::new();
        let mut visit = |key: &[u8], _: &[u8]| {
            keys.push(key[0]);
            goes_on(key[0])
        };
        disk.scan(&[from], &[to], &mut visit).map(|()| keys)
    }

    #[test]
    fn scans_nest_stop_early_and_go_on_in_step_after_a_read_that_hung() {
        let (release, waits) = mpsc::channel();
        let mut reader = TimedReader::start(Box::new(Rows(waits))).unwrap();
        reader.patience = Duration::from_millis(200);
        assert!(keys(&reader, [0, 100], |_| keys(&reader, [190, 250], |_| true).is_err()).is_err());
        reader.patience = PATIENCE;
        release.send(()).unwrap();
        while keys(&reader, [0, 1], |_| true).is_err() {
            thread::yield_now();
        }
        let nested = |last| keys(&reader, [0, 100], |key| key < last) == Ok(Vec::from_iter(0..=last));
        assert_eq!(keys(&reader, [0, 100], nested), Ok(Vec::from_iter(0..100)));
    }
}
