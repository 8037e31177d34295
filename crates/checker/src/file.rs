//! Histories as files of JSON Lines.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;

use crate::history::Record;
use crate::roll_log::RollLog;
use crate::{Checker, HistoryError, Report};

/// Writes a history. Give it a buffered sink.
pub struct Writer<W> {
    sink: W,
    rolls: RollLog,
}

impl<W: Write> Writer<W> {
    pub fn new(sink: W) -> Self {
        Self { sink, rolls: RollLog::default() }
    }

    pub fn write(&mut self, record: &Record) -> io::Result<()> {
        serde_json::to_writer(&mut self.sink, self.rolls.shorten(record).as_ref().unwrap_or(record))?;
        self.sink.write_all(b"\n")
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}

/// Checks a history that a [`Writer`] wrote.
pub fn check_file(path: &Path) -> Result<Report, HistoryError> {
    let name = path.display();
    let file = File::open(path).map_err(|error| HistoryError(format!("can't open {name}: {error}")))?;
    let mut checker = None;
    for (index, line) in BufReader::new(file).lines().enumerate() {
        take_line(&mut checker, line).map_err(|error| HistoryError(format!("{name}, line {}: {error}", index + 1)))?;
    }
    checker.map(Checker::finish).ok_or_else(|| HistoryError(format!("{name} is empty; write one with --history")))
}

fn take_line(checker: &mut Option<Checker>, line: io::Result<String>) -> Result<(), Box<dyn std::error::Error>> {
    let record = serde_json::from_str(&line?)?;
    match checker {
        Some(checker) => checker.feed(&record)?,
        None => *checker = Some(Checker::new(&record)?),
    }
    Ok(())
}
