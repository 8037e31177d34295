//! Rows whose text could be an honest row's or a slip's. Only the operator can tell, and a slip would leave someone out of their real
//! unit's orders.

use std::collections::{HashMap, HashSet};

use super::columns::{Columns, NONE, TIERS};
use super::sheet::{Row, Sheet};
use crate::name;

/// The `kind` that says that a device has none, and that no cell is missing.
const NO_KIND: &str = "-";

/// A sentence for each, in the order of the rows.
pub(super) fn find(sheet: &Sheet, columns: &Columns) -> Vec<String> {
    let mut doubts = [shifted(sheet, columns), zeros(sheet, columns), dashes(sheet, columns)].concat();
    doubts.sort();
    doubts.into_iter().map(|(row, doubt)| format!("Row {row} reads as {doubt}.")).collect()
}

/// A row that lacks a cell before its device has each later cell one column early, so its device becomes a crew and its kind a
/// device. It is then alone in its crew, with no kind that another row has, and with nothing in the last column.
fn shifted(sheet: &Sheet, columns: &Columns) -> Vec<(usize, String)> {
    let Some(kind) = columns.kind else { return Vec::new() };
    let [division, team, crew, device] = columns.tiers;
    let crew_of = |row: &Row| [division, team, crew].map(|index| name::fold(row.cell(index)));
    let (mut kinds, mut crews) = (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
    for row in &sheet.rows {
        *kinds.entry(name::fold(row.cell(kind))).or_default() += usize::from(!row.cell(kind).is_empty());
        *crews.entry(crew_of(row)).or_default() += 1;
    }
    let is_doubted = |row: &&Row| {
        let has_odd_kind = row.cell(kind) != NO_KIND && kinds[&name::fold(row.cell(kind))] <= 1;
        let may_be_short = row.cell(sheet.header.cells.len() - 1).is_empty();
        let has_both = [crew, device].iter().all(|&index| !["", NONE].contains(&row.cell(index)));
        has_both && crews[&crew_of(row)] == 1 && has_odd_kind && may_be_short
    };
    let doubt = |row: &Row| {
        let (crew, device) = (row.cell(crew), row.cell(device));
        (row.number, format!("crew {crew:?}, device {device:?}, alone in its crew, so a cell may be missing before it"))
    };
    sheet.rows.iter().filter(is_doubted).map(doubt).collect()
}

/// Some write a dash for a ditto. The row then names a unit that the row above has under a parent.
fn dashes(sheet: &Sheet, columns: &Columns) -> Vec<(usize, String)> {
    let doubt = |rows: &[Row]| {
        let [above, path] = [&rows[0], &rows[1]].map(|row| columns.tiers.map(|index| row.cell(index)));
        let depth = (0..TIERS.len() - 1).find(|&depth| path[depth] == NONE && above[depth] != NONE)?;
        let same = (depth + 1..TIERS.len() - 1).find(|&it| path[it] == above[it] && !["", NONE].contains(&path[it]))?;
        let (tier, parent) = (TIERS[depth], above[depth]);
        Some((
            rows[1].number,
            format!("a second {:?}, in no {tier}, where the row above has one in {parent:?}", path[same]),
        ))
    };
    sheet.rows.windows(2).filter_map(doubt).collect()
}

/// A spreadsheet's lookup of an empty cell gives `0`. Each such unit is doubted at its first row.
fn zeros(sheet: &Sheet, columns: &Columns) -> Vec<(usize, String)> {
    let (mut doubts, mut seen) = (Vec::new(), HashSet::new());
    for row in &sheet.rows {
        let path = columns.tiers.map(|index| row.cell(index));
        for depth in (0..TIERS.len() - 1).filter(|&depth| path[depth] == "0" && seen.insert(path[..=depth].to_vec())) {
            doubts
                .push((row.number, format!("{} \"0\", which is what a formula gives for an empty cell", TIERS[depth])));
        }
    }
    doubts
}
