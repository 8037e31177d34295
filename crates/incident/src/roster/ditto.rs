//! Cells that stand for the one above, or for nothing.

use super::sheet::Row;
use crate::name;

/// A cell of nothing but these is a ditto mark, in any language.
const MARKS: &str = "\"'`´‘’‚“”„«»′″〃〝〞〟＂^↑⬆々";
/// Without the dashes, dots and spaces that are written around them.
const WORDS: [&str; 10] = ["ditto", "dito", "idem", "ibid", "sameasabove", "asabove", "seeabove", "//", "||", "同上"];
/// Each is a ditto, unless it is a name.
const DOUBTFUL: [&str; 7] = ["do", "dto", "id", "same", "above", "s/a", "saa"];
/// What people and programs write in place of a name that they lack.
const BLANKS: [&str; 10] = ["n/a", "na", "none", "nil", "null", "nan", "blank", "empty", "tbd", "tba"];
/// Those of them that people are called.
const PEOPLE: [&str; 5] = ["na", "nil", "null", "nan", "blank"];

fn is_dash(c: char) -> bool {
    matches!(c, '-' | '\u{2010}'..='\u{2015}')
}

fn is_padding(c: char) -> bool {
    is_dash(c) || matches!(c, ' ' | '.' | '(' | ')')
}

/// A dash may be in quotation marks, or behind the apostrophe with which an exporter guards against formulas.
fn is_only_dashes(cell: &str) -> bool {
    let within = cell.trim_matches(|c| MARKS.contains(c) || c == ' ');
    !within.is_empty() && within.chars().all(is_dash)
}

fn bare(cell: &str) -> String {
    cell.to_lowercase().chars().filter(|&c| !is_padding(c)).collect()
}

pub fn is_ditto(cell: &str) -> bool {
    let bare = bare(cell);
    let is_mark = !bare.is_empty() && bare.chars().all(|c| MARKS.contains(c)) && !is_only_dashes(cell);
    is_mark || WORDS.contains(&bare.as_str()) || (bare == "do" && cell.starts_with(is_padding))
}

/// Whether a unit's name is more likely a ditto or a blank. Taken for a name, it would leave those people out of their
/// real unit's orders.
pub fn is_doubtful_name(cell: &str) -> bool {
    DOUBTFUL.iter().chain(&BLANKS).any(|&word| word == bare(cell))
        || name::fold(cell).chars().all(|c| c.is_ascii_punctuation() || c == ' ')
        || is_only_dashes(cell)
}

/// Whether a device's name more likely says that its unit has none. Every roll call would wait for such a radio.
pub fn is_doubtful_device(cell: &str) -> bool {
    let bare = bare(cell);
    is_only_dashes(cell) || (BLANKS.contains(&bare.as_str()) && !PEOPLE.contains(&bare.as_str()))
}

/// Whether a spreadsheet has written an error, or a formula, in place of a value. Each language has its own words for
/// the errors, so they are known by their form: `#REF!`, `#NAME?`, `#N/A`, `#NV`. `#2` and `#Alpha` are names.
pub fn is_failed_formula(cell: &str) -> bool {
    let is_error = |word: &str| {
        let is_shouted = word.chars().count() > 1 && word.chars().all(|c| c.is_uppercase() || "#_.".contains(c));
        word.ends_with(['!', '?']) || is_shouted || (word.contains('/') && !word.contains(char::is_numeric))
    };
    cell.strip_prefix('#').is_some_and(is_error)
        || cell.strip_prefix("Err:").is_some_and(|code| code.parse::<u16>().is_ok())
        || cell.strip_prefix('=').is_some_and(|formula| formula.contains(char::is_alphanumeric))
}

/// Gives each ditto the text of the cell above. One with no text above it stays.
pub fn fill_in(rows: &mut [Row]) {
    for below in 1..rows.len() {
        let (above, [row, ..]) = rows.split_at_mut(below) else { unreachable!("the index is in range") };
        for (cell, above) in row.cells.iter_mut().zip(&above[below - 1].cells) {
            if is_ditto(cell) && !above.is_empty() {
                cell.clone_from(above);
            }
        }
    }
}
