//! The roster file that `init` and `enrol --roster` are given.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use echelon_incident::{Catalogue, Roster};

const NAMES_SHOWN: usize = 12;

pub fn read(file: &Path, catalogue: &Catalogue, port: u16, has_nets: bool, is_confirmed: bool) -> Result<Roster> {
    let bytes = fs::read(file).with_context(|| format!("can't read the roster {}", file.display()))?;
    let roster = Roster::read_for(&bytes, catalogue.clone(), port, has_nets)
        .map_err(|problems| anyhow!("{} can't be used, and nothing was made:\n{problems}", file.display()))?;
    let doubts = &roster.doubts;
    ensure!(
        is_confirmed || doubts.is_empty(),
        "{} has rows that may be slips, and nothing was made:\n{}\nMend any that is wrong. If they are right, give --confirm-rows.",
        file.display(),
        doubts.join("\n")
    );
    Ok(roster)
}

/// A line for each list that is not empty.
pub fn notes<const N: usize>(lists: [(&str, &[String]); N]) -> Vec<String> {
    let note = |(title, names): (&str, &[String])| {
        let (shown, rest) = names.split_at(names.len().min(NAMES_SHOWN));
        let more = if rest.is_empty() { String::new() } else { format!(" and {} more", rest.len()) };
        format!("{title}: {}{more}", shown.join(", "))
    };
    lists.into_iter().filter(|(_, names)| !names.is_empty()).map(note).collect()
}
