//! A row that lacks a cell before its device has each later cell one column early. Its device becomes a crew, and its kind a device.

use std::collections::HashMap;

use super::Problems;
use super::columns::Columns;
use super::sheet::{Row, Sheet};
use crate::name;

/// Such a row is alone in its crew, has another row's kind for a name, and has no kind that another row has.
pub(super) fn find(sheet: &Sheet, columns: &Columns, problems: &mut Problems) {
    let Some(kind) = columns.kind else { return };
    let [division, team, crew, device] = columns.tiers;
    let crew_of = |row: &Row| [division, team, crew].map(|index| name::fold(row.cell(index)));
    let (mut kinds, mut crews) = (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
    for row in &sheet.rows {
        *kinds.entry(name::fold(row.cell(kind))).or_default() += usize::from(!row.cell(kind).is_empty());
        *crews.entry(crew_of(row)).or_default() += 1;
    }
    for row in &sheet.rows {
        let [as_name, as_kind] = [device, kind].map(|index| name::fold(row.cell(index)));
        let is_a_kind = as_name != as_kind && kinds.get(&as_name).is_some_and(|&rows| rows > 0);
        if is_a_kind && kinds[&as_kind] <= 1 && crews[&crew_of(row)] == 1 {
            let name = row.cell(device);
            let problem = format!(
                "the device is {name:?}, which is another row's kind, so a cell may be missing before it; put that in, or make {name:?} its kind too"
            );
            problems.add(row.number, problem);
        }
    }
}
