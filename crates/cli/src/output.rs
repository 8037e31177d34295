//! All that the verbs print goes through here, so that no one's text can drive the reader's terminal.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Result;
use echelon_api::Position;
use serde::Serialize;
use tabwriter::TabWriter;

/// What a pipe holds.
const BUFFER_BYTES: usize = 64 * 1024;

/// Control codes, and the marks that reorder or break a line.
fn is_harmful(c: char) -> bool {
    c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn escape(text: &str, spell: impl Fn(char) -> String) -> Cow<'_, str> {
    // Megabytes of printable ASCII are usual, and this test of them is vectorised.
    if text.bytes().fold(true, |plain, byte| plain & matches!(byte, b' '..=b'~')) {
        return text.into();
    }
    let mut escaped = String::with_capacity(text.len());
    for c in text.chars() {
        if is_harmful(c) { escaped += &spell(c) } else { escaped.push(c) }
    }
    escaped.into()
}

pub fn harmless(text: &str) -> Cow<'_, str> {
    escape(text, |c| c.escape_default().to_string())
}

pub fn line(text: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", harmless(&text.to_string()))?)
}

/// In few writes, however many there are.
pub fn lines(texts: impl IntoIterator<Item = String>) -> Result<()> {
    let mut writer = io::BufWriter::with_capacity(BUFFER_BYTES, io::stdout().lock());
    texts.into_iter().try_for_each(|text| writeln!(writer, "{}", harmless(&text)))?;
    Ok(writer.flush()?)
}

pub fn json(value: &impl Serialize) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", harmless_json(&serde_json::to_string(value)?))?)
}

/// Compact JSON has such characters only inside strings, where an escape means the same.
fn harmless_json(json: &str) -> Cow<'_, str> {
    escape(json, |c| format!("\\u{:04x}", u32::from(c)))
}

pub fn table<const N: usize>(head: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    columns([head.map(str::to_owned)].into_iter().chain(rows))
}

pub fn columns<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    let mut writer = TabWriter::new(io::BufWriter::with_capacity(BUFFER_BYTES, io::stdout().lock()));
    for row in rows {
        writeln!(writer, "{}", row.each_ref().map(|cell| harmless(cell)).join("\t"))?;
    }
    Ok(writer.flush()?)
}

/// A table that is printed in parts, as its rows come. Its columns never narrow, so the parts line up.
pub struct Feed<const N: usize> {
    head: Option<[&'static str; N]>,
    widths: [usize; N],
}

impl<const N: usize> Feed<N> {
    /// Each column's title, and the width that its usual cells need.
    pub fn new(columns: [(&'static str, usize); N]) -> Self {
        Self { head: Some(columns.map(|(title, _)| title)), widths: columns.map(|(_, width)| width) }
    }

    pub fn print(&mut self, rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
        lines(self.lay_out(rows))
    }

    fn lay_out(&mut self, rows: impl IntoIterator<Item = [String; N]>) -> Vec<String> {
        let rows: Vec<_> = self.head.take().map(|head| head.map(str::to_owned)).into_iter().chain(rows).collect();
        for row in &rows {
            self.widths = std::array::from_fn(|column| self.widths[column].max(row[column].chars().count()));
        }
        let pad = |row: &[String; N]| {
            let cells: Vec<_> = row.iter().zip(self.widths).map(|(cell, width)| format!("{cell:width$}")).collect();
            cells.join("  ").trim_end_matches(' ').to_owned()
        };
        rows.iter().map(pad).collect()
    }
}

/// An enum's variant as the API spells it.
pub fn word(value: impl Serialize) -> String {
    serde_json::to_string(&value).unwrap_or_default().trim_matches('"').to_owned()
}

pub fn pairs(map: &BTreeMap<String, impl Display>) -> String {
    map.iter().map(|(name, value)| format!("{name}={value}")).collect::<Vec<_>>().join(" ")
}

pub fn place(position: Option<Position>) -> String {
    position.map(|Position { lat, lon }| format!("{lat:.5},{lon:.5}")).unwrap_or_default()
}

pub fn yes_or_no(flag: bool) -> String {
    if flag { "yes" } else { "NO" }.to_owned()
}

/// Rounded up, so that nothing looks fresher than it is.
pub fn age(ms: Option<u64>) -> String {
    match ms {
        None => "unknown".to_owned(),
        Some(ms @ ..10_000) => format!("{:.1} s", ms.div_ceil(100) as f64 / 10.0),
        Some(ms @ ..120_000) => format!("{} s", ms.div_ceil(1000)),
        Some(ms @ ..7_200_000) => format!("{} min", ms.div_ceil(60_000)),
        Some(ms) => format!("{} h", ms.div_ceil(3_600_000)),
    }
}

pub fn warn_if_stale(stale: bool) -> Result<()> {
    if stale { line("STALE: the node is still catching up, so this may be old or incomplete.") } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "é\u{1b}[2J\u{9b}\r\n\t\u{7f}\u{202e}火";

    #[test]
    fn text_keeps_its_letters_and_loses_its_control_codes() {
        assert_eq!(harmless(HOSTILE), r"é\u{1b}[2J\u{9b}\r\n\t\u{7f}\u{202e}火");
    }

    #[test]
    fn json_is_harmless_and_means_the_same() {
        let json = harmless_json(&serde_json::to_string(HOSTILE).unwrap()).into_owned();
        assert_eq!(harmless(&json), json);
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), HOSTILE);
    }

    #[test]
    fn the_parts_of_a_feed_line_up() {
        let mut feed = Feed::new([("A", 2), ("B", 0)]);
        let mut part = |cells: [&str; 2]| feed.lay_out([cells.map(str::to_owned)]);
        assert_eq!(part(["a", "one"]), ["A   B", "a   one"]);
        assert_eq!([part(["long", "two"]), part(["a", "3"])], [["long  two"], ["a     3"]]);
    }

    #[test]
    fn ages_round_up() {
        assert_eq!([Some(101), Some(10_001), Some(120_001), None].map(age), ["0.2 s", "11 s", "3 min", "unknown"]);
    }
}
