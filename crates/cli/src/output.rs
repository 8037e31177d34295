//! All that the verbs print goes through here, so that no one's text can drive the reader's terminal.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Result;
use echelon_api::Position;
use serde::Serialize;
use unicode_width::UnicodeWidthStr;

/// What a pipe holds.
const BUFFER_BYTES: usize = 64 * 1024;
const COLUMN_GAP: usize = 2;
/// Of a degree. A node keeps no more.
const PLACES: usize = 5;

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
    json_text(&serde_json::to_string(value)?)
}

pub fn json_text(json: &str) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", harmless_json(json))?)
}

/// Lines of CSV, or of JSON. They keep their ends, and a cell of CSV its tabs.
pub fn file_text(text: &str, is_json: bool) -> Result<()> {
    let spell = |c: char| match c {
        '\t' | '\r' | '\n' => c.into(),
        _ if is_json => harmless_json(&c.to_string()).into_owned(),
        _ => harmless(&c.to_string()).into_owned(),
    };
    Ok(io::stdout().write_all(escape(text, spell).as_bytes())?)
}

/// Compact JSON has such characters only inside strings, where an escape means the same.
fn harmless_json(json: &str) -> Cow<'_, str> {
    escape(json, |c| format!("\\u{:04x}", u32::from(c)))
}

pub fn table<const N: usize>(
    head: [&'static str; N],
    rows: impl IntoIterator<Item = [impl AsRef<str>; N]>,
) -> Result<()> {
    Feed::new(head.map(|title| (title, 0))).print(rows)
}

pub fn columns<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    Feed { head: None, widths: [0; N] }.print(rows)
}

/// How many columns of a terminal some harmless text takes.
fn width(text: &str) -> usize {
    if text.is_ascii() { text.len() } else { text.width() }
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

    pub fn print(&mut self, rows: impl IntoIterator<Item = [impl AsRef<str>; N]>) -> Result<()> {
        Ok(self.write(rows, &mut io::stdout().lock())?)
    }

    /// The cells wait in one string, as a long table's time goes on touching new memory.
    fn write(&mut self, rows: impl IntoIterator<Item = [impl AsRef<str>; N]>, to: &mut impl Write) -> io::Result<()> {
        let (mut cells, mut sizes) = (String::new(), Vec::new());
        let mut add = |row: [&str; N]| {
            sizes.push(std::array::from_fn::<_, N, _>(|column| {
                let cell = harmless(row[column]);
                let width = width(&cell);
                self.widths[column] = self.widths[column].max(width);
                cells += &cell;
                (cell.len() as u32, width as u32)
            }));
        };
        self.head.take().into_iter().for_each(&mut add);
        rows.into_iter().for_each(|row| add(row.each_ref().map(AsRef::as_ref)));

        let (mut rest, mut text) = (cells.as_bytes(), Vec::new());
        for row in sizes {
            for ((bytes, width), widest) in row.into_iter().zip(self.widths) {
                text.extend_from_slice(rest.split_off(..bytes as usize).unwrap_or_default());
                text.resize(text.len() + widest - width as usize + COLUMN_GAP, b' ');
            }
            while text.pop_if(|byte| *byte == b' ').is_some() {}
            text.push(b'\n');
            if text.len() >= BUFFER_BYTES {
                to.write_all(&text)?;
                text.clear();
            }
        }
        to.write_all(&text)
    }
}

/// A command line that can be pasted into a shell.
pub fn command(args: &[impl AsRef<str>]) -> Result<String> {
    Ok(format!("echelon {}", shlex::try_join(args.iter().map(AsRef::as_ref))?))
}

/// An enum's variant as the API spells it.
pub fn word(value: impl Serialize) -> String {
    serde_json::to_string(&value).unwrap_or_default().trim_matches('"').to_owned()
}

pub fn pairs(map: &BTreeMap<String, impl Display>) -> String {
    map.iter().map(|(name, value)| format!("{name}={value}")).collect::<Vec<_>>().join(" ")
}

pub fn place(position: Option<Position>) -> String {
    position.map(|Position { lat, lon }| format!("{lat:.PLACES$},{lon:.PLACES$}")).unwrap_or_default()
}

/// The cells for where a device last was, and how long ago.
pub fn last_position(lat: Option<f64>, lon: Option<f64>, age_ms: Option<u64>, lack: &str) -> [String; 2] {
    match lat.zip(lon) {
        Some((lat, lon)) => [place(Some(Position { lat, lon })), age(age_ms)],
        None => [lack.to_owned(), String::new()],
    }
}

pub fn degrees(angle: f64) -> String {
    format!("{angle:.PLACES$}")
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
        let mut part = |cells: [&str; 2]| {
            let mut text = Vec::new();
            feed.write([cells], &mut text).unwrap();
            String::from_utf8(text).unwrap()
        };
        assert_eq!(part(["a", "one"]), "A   B\na   one\n");
        assert_eq!([part(["long", "two"]), part(["a", "3"])], ["long  two\n", "a     3\n"]);
        assert_eq!(part(["火", "\t"]), "火    \\t\n");
    }

    #[test]
    fn ages_round_up() {
        assert_eq!([Some(101), Some(10_001), Some(120_001), None].map(age), ["0.2 s", "11 s", "3 min", "unknown"]);
    }
}
