//! Where a verdict goes: to standard output as a table, and to a file as JSON if one was asked for.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;

use serde::Serialize;

use crate::Error;

/// Done before a run, so that a bad path fails at once, and a run that is stopped leaves no earlier verdict behind.
pub fn clear_report(file: Option<&Path>) -> Result<(), Error> {
    write(file, "")
}

pub fn publish_report(file: Option<&Path>, report: &(impl Display + Serialize)) -> Result<(), Error> {
    print(format_args!("{report}\n"));
    write(file, &(serde_json::to_string_pretty(report).expect("a report serialises") + "\n"))
}

fn write(file: Option<&Path>, text: &str) -> Result<(), Error> {
    file.map_or(Ok(()), |path| std::fs::write(path, text).map_err(Error::file(path)))
}

/// Like `print!`, but a reader such as `head` may leave early. The exit status still gives the verdict.
pub fn print(text: impl Display) {
    if let Err(error) = write!(io::stdout(), "{text}") {
        assert!(error.kind() == io::ErrorKind::BrokenPipe, "can't write to standard output: {error}");
    }
}
