//! Checks a history of client calls against Echelon's promises, and takes its measures.

pub mod history;

use std::fmt;
use std::io::{self, Write};
use std::path::Path;

use history::{Micros, Record};

/// The history itself is unusable. A broken promise is not an error: it is in the [`Report`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct HistoryError(pub String);

/// Serialises to the JSON report, and displays as the table.
#[derive(Debug, Clone, serde::Serialize)]
pub struct Report {
    /// Whether no promise was broken.
    pub ok: bool,
}

impl fmt::Display for Report {
    fn fmt(&self, _: &mut fmt::Formatter<'_>) -> fmt::Result {
        todo!()
    }
}

pub struct Checker {}

impl Checker {
    /// `first` is the history's first record, the header.
    pub fn new(_first: &Record) -> Result<Self, HistoryError> {
        todo!()
    }

    /// Takes each later record, in time order.
    pub fn feed(&mut self, _record: &Record) -> Result<(), HistoryError> {
        todo!()
    }

    /// After `Phase::Heal`: the earliest time for `Phase::Check`. Ask again when it comes, as a late write or move
    /// can put it off.
    pub fn quiet_until_us(&mut self) -> Micros {
        todo!()
    }

    pub fn finish(self) -> Report {
        todo!()
    }
}

/// Writes a history as JSON Lines. Give it a buffered sink.
pub struct Writer<W>(W);

impl<W: Write> Writer<W> {
    pub fn new(sink: W) -> Self {
        Self(sink)
    }

    pub fn write(&mut self, record: &Record) -> io::Result<()> {
        serde_json::to_writer(&mut self.0, record)?;
        self.0.write_all(b"\n")
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

pub fn check_file(_path: &Path) -> Result<Report, HistoryError> {
    todo!()
}
