//! The column `leads`, in which a device's row names the units that its holder leads.

use std::collections::BTreeMap;

use super::Problems;
use super::columns::TIERS;
use super::outline::Outline;
use crate::{LEADERS_MAX, name};

/// Each unit's leaders, by their places in the outline. Crews of two teams may share a name, so the row's own units come first.
pub fn find(outline: &Outline, problems: &mut Problems) -> BTreeMap<usize, Vec<usize>> {
    let entries = &outline.entries;
    let lineage =
        |index: usize| std::iter::successors(Some(index), |&it| Some(entries[it].parent)).take_while(|&it| it != 0);
    let mut all = BTreeMap::<usize, Vec<usize>>::new();
    for (device, entry) in entries.iter().enumerate() {
        for given in &entry.leads {
            let is_named = |&unit: &usize| {
                entries[unit].depth < TIERS.len() && name::spoken(&entries[unit].name) == name::spoken(given)
            };
            let is_in_division = |&unit: &usize| lineage(unit).last() == lineage(device).last();
            let mut units = Vec::from_iter(lineage(device).filter(is_named));
            if units.is_empty() {
                units.extend((1..entries.len()).filter(is_named).filter(is_in_division));
            }
            let [unit] = units[..] else {
                let count = if units.is_empty() { "no unit of its division has" } else { "several units have" };
                problems.add(
                    entry.row,
                    format!("leads is {given:?}, and {count} that name; give one crew, strike team or division"),
                );
                continue;
            };
            let leaders = all.entry(unit).or_default();
            leaders.extend((!leaders.contains(&device)).then_some(device));
            if leaders.len() > LEADERS_MAX {
                problems.add(
                    entry.row,
                    format!("{given:?} has {LEADERS_MAX} leaders in earlier rows, which is the most; remove one"),
                );
            }
        }
    }
    all
}
