//! Where a verdict goes: to standard output as a table, and to a file as JSON if one was asked for.

use std::fmt::Display;
use std::path::Path;

use serde::Serialize;

use crate::Error;

/// Done before a run, so that a bad path fails at once, and a run that is stopped leaves no earlier verdict behind.
pub fn clear_report(file: Option<&Path>) -> Result<(), Error> {
    write(file, "")
}

pub fn publish_report(file: Option<&Path>, report: &(impl Display + Serialize)) -> Result<(), Error> {
    println!("{report}");
    write(file, &(serde_json::to_string_pretty(report).expect("a report serialises") + "\n"))
}

fn write(file: Option<&Path>, text: &str) -> Result<(), Error> {
    file.map_or(Ok(()), |path| std::fs::write(path, text).map_err(Error::file(path)))
}
