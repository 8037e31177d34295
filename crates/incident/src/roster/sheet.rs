//! Turns a file that a spreadsheet saved into tidy cells, numbered as the spreadsheet numbers its rows.

use std::collections::HashSet;

use super::columns::{self, ABSENT, NONE, OPTIONAL_TIERS, TIERS};
use super::ditto;
use crate::{SettingError, name};

/// A row added after the last. If it does not come out as one, a quotation mark has swallowed the rest of the file.
const END: &str = "\u{3}";
const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];
/// How far down the header may be.
const TITLE_ROWS_MAX: usize = 100;

pub struct Row {
    pub number: usize,
    pub cells: Vec<String>,
    /// Whether a quotation mark that was meant as a ditto has opened a cell, or one that was meant to open a cell has not.
    has_stray_mark: bool,
    /// Whether each delimiter that has text after it has a space first.
    is_spaced: bool,
    /// The first cell that has a comma and a space before it, and no quotation marks.
    first_spaced: Option<usize>,
    /// If it has several lines, each as the row that it would be without quotation marks.
    lines: Vec<Vec<String>>,
}

impl Row {
    pub fn cell(&self, index: usize) -> &str {
        self.cells.get(index).map_or(if index == ABSENT { NONE } else { "" }, String::as_str)
    }

    /// A cell that may be the rest of the one before it, as it is spaced like a sentence and the others are not.
    pub fn maybe_split(&self) -> Option<usize> {
        self.first_spaced.filter(|_| !self.is_spaced)
    }
}

pub struct Sheet {
    pub header: Row,
    /// Without blank rows, or the header's repeats at the top of later pages. Dittos are filled in.
    pub rows: Vec<Row>,
}

impl Sheet {
    pub fn read(bytes: &[u8]) -> Result<Self, SettingError> {
        let text = decode(bytes)?;
        let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
            let top = rows(&text, delimiter).take(TITLE_ROWS_MAX);
            top.map(move |row| (columns::missing_tiers(&row), row.number, delimiter))
        });
        let (missing, number, delimiter) = candidates.min_by_key(|(missing, ..)| missing.len()).expect("END is a row");
        if missing.len() == TIERS.len() {
            return Err(SettingError(format!("no row names the columns; add one that has {}", TIERS.join(", "))));
        }
        let needed = &TIERS[OPTIONAL_TIERS..];
        let missing = Vec::from_iter(missing.into_iter().filter(|tier| needed.contains(tier)));
        if !missing.is_empty() {
            let (missing, all) = (missing.join(" or "), needed.join(" and "));
            return Err(SettingError(format!("row {number}: no column is named {missing}; a roster needs {all}")));
        }

        let mut rows: Vec<Row> = rows(&text, delimiter).skip_while(|row| row.number < number).collect();
        if let Some(Row { number, .. }) = rows.pop().filter(|last| last.cells != [END]) {
            return Err(SettingError(format!("row {number}: a quotation mark is never closed; close or remove it")));
        }
        if let Some(Row { number, .. }) = find_swallower(&rows) {
            let advice = "write out what it stands for, or save the file from a spreadsheet";
            return Err(SettingError(format!("row {number}: a lone quotation mark joins several cells; {advice}")));
        }
        let header = rows.remove(0);
        let tiers = columns::tier_positions(&header).expect("the header has every tier");
        if let Some(number) = find_list_above(&text, &header) {
            let advice = format!("put the header of row {} above every device, or remove this row", header.number);
            return Err(SettingError(format!("row {number}: this looks like a part of the roster; {advice}")));
        }
        rows.retain(|row| !columns::repeats(&header, row) && row.cells.iter().any(|cell| !cell.is_empty()));
        if let Some(Row { number, .. }) = rows.iter().find(|row| columns::is_any_header(row, &tiers)) {
            let advice = format!("give every list the columns of row {}", header.number);
            return Err(SettingError(format!("row {number}: this header names other columns; {advice}")));
        }
        ditto::fill_in(&mut rows);
        Ok(Self { header, rows })
    }
}

/// A title may be passed over, but not a row with enough cells to be a device's, by any delimiter.
fn find_list_above(text: &str, header: &Row) -> Option<usize> {
    let width = TIERS.len() - columns::missing_tiers(header).len().max(1);
    DELIMITERS.into_iter().find_map(|delimiter| {
        // A form's labels have colons, and a sentence has a space after each comma.
        let is_title =
            |row: &Row| row.cells.iter().any(|cell| cell.ends_with(':')) || (row.is_spaced && !header.is_spaced);
        let is_wide = |row: &Row| row.cells.iter().filter(|cell| !cell.is_empty()).count() >= width;
        let above: Vec<Row> =
            rows(text, delimiter).take_while(|row| row.number < header.number).filter(is_wide).collect();
        let shares_a_unit = |row: &Row| {
            let mut others = above.iter().filter(|next| next.number > row.number);
            others.any(|next| row.cells.iter().zip(&next.cells).any(|(one, two)| !one.is_empty() && one == two))
        };
        above.iter().find(|row| shares_a_unit(row) || !is_title(row)).map(|row| row.number)
    })
}

/// Two stray marks make one cell of all between them. A note may have several lines too, but those don't read as rows of
/// this roster. The header is the first row.
fn find_swallower(rows: &[Row]) -> Option<&Row> {
    let (header, tiers) = (&rows[0], columns::tier_positions(&rows[0]).expect("the header has every tier"));
    let units = || tiers[..TIERS.len() - 1].iter().copied();
    let known: HashSet<(usize, &str)> =
        rows.iter().flat_map(|row| units().map(|index| (index, row.cell(index)))).collect();
    let is_row = |line: &&Vec<String>| {
        let is_known = |&index: &usize| {
            line.get(index).is_some_and(|unit| known.contains(&(index, unit)) || ditto::is_ditto(unit))
        };
        units().filter(is_known).count() > 1 || line.len() == header.cells.len()
    };
    rows.iter().find(|row| row.has_stray_mark || row.lines.iter().filter(is_row).count() > 1)
}

/// Text that is pasted from mail brings marks of direction with it. After a space, CSV takes a quotation mark for text.
fn tidy(cell: &str) -> String {
    let quoted = cell.strip_prefix(' ').and_then(|rest| rest.trim().strip_prefix('"')?.strip_suffix('"'));
    name::tidy(&quoted.filter(|text| !text.is_empty()).unwrap_or(cell).replace(['\u{200e}', '\u{200f}', '\u{61c}'], ""))
}

/// UTF-8, or whatever a byte-order mark says, with `\n` after each line.
fn decode(bytes: &[u8]) -> Result<String, SettingError> {
    const ADVICE: &str = "save the sheet as \"CSV UTF-8\"";
    if bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0") {
        return Err(SettingError(format!("this is a workbook, not a CSV file; {ADVICE}")));
    }
    let text = encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n");
    match text.lines().position(|line| line.contains([char::REPLACEMENT_CHARACTER, '\0'])) {
        Some(index) => Err(SettingError(format!("row {}: the text is not valid UTF-8; {ADVICE}", index + 1))),
        None => Ok(format!("{}\n{END}", text.trim_end_matches(['\n', '\u{1a}']))),
    }
}

fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let reader =
        csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    let mut number = 0;
    reader.into_records().map(move |record| {
        let record = record.expect("text in memory, in rows of any length, can always be read");
        // The reader passes over empty lines, but a spreadsheet counts them.
        let start = record.position().map_or(0, |position| position.byte() as usize);
        number += 1 + text.as_bytes()[start..].iter().take_while(|&&byte| byte == b'\n').count();
        let border = char::from(delimiter);
        let has_stray_mark = |cell: &str| {
            let text = cell.trim_matches(' ');
            let is_left_open =
                cell.starts_with(' ') && text.starts_with('"') && text.len() > 1 && text.matches('"').count() == 1;
            is_left_open || text.starts_with(border)
        };
        let unquoted = record.iter().collect::<Vec<_>>().join(&border.to_string());
        let lines = unquoted.split('\n').filter(|_| unquoted.contains('\n'));
        Row {
            number,
            cells: record.iter().map(tidy).collect(),
            has_stray_mark: record.iter().any(has_stray_mark),
            is_spaced: record.iter().skip(1).all(|cell| cell.is_empty() || cell.starts_with(' ')),
            first_spaced: (1..record.len()).find(|&index| {
                delimiter == b','
                    && record[index].starts_with(' ')
                    && record[index].trim_start().starts_with(|first| first != '"')
            }),
            lines: lines.map(|line| line.split(border).map(tidy).collect()).collect(),
        }
    })
}
