//! The tree as the rows spell it out, and the one name that each node gets in it.

use std::collections::HashMap;

use super::Problems;
use super::columns::{NONE, TIERS};
use crate::address::Addresses;
use crate::{Amounts, name};

/// A node, in the order in which the rows first mention it.
#[derive(Default)]
pub struct Entry {
    /// It is empty for a hosted unit.
    pub name: String,
    /// Whether a row says that this unit has no device.
    pub may_be_empty: bool,
    pub kind: String,
    pub capabilities: Amounts,
    pub address: Option<Addresses>,
    /// The rate of its uplink.
    pub kbps: Option<f64>,
    pub is_portless: bool,
    /// For a device, the units that its holder leads, as the row spells them.
    pub leads: Vec<String>,
    /// The label of the net that it heads, and the first row to give it.
    pub channel: Option<(String, usize)>,
    /// The first row to mention it.
    pub row: usize,
    /// 0 for `ic`, and 4 for a device.
    pub depth: usize,
    pub parent: usize,
    pub children: Vec<usize>,
}

const DEVICE_DEPTH: usize = TIERS.len();

pub struct Outline {
    /// `ic` is the first.
    pub entries: Vec<Entry>,
    /// Units by parent and spoken name. Devices by folded name alone, as a call sign is one device wherever it is listed.
    known: HashMap<(Option<usize>, String), usize>,
}

impl Outline {
    pub fn new() -> Self {
        Self { entries: vec![Entry { name: "ic".to_owned(), ..Entry::default() }], known: HashMap::new() }
    }

    /// The node at the end of a path from a division down, which is added if it is a new one.
    pub fn reach(&mut self, row: usize, path: &[&str]) -> Result<&mut Entry, String> {
        let mut parent = 0;
        for (&name, depth) in path.iter().zip(1..) {
            let (tier, fresh) = (TIERS[depth - 1], self.entries.len());
            let (key, name) = match name {
                NONE => ((Some(parent), NONE.to_owned()), ""),
                _ if depth < DEVICE_DEPTH => ((Some(parent), name::spoken(name)), name),
                _ => ((None, name::fold(name)), name),
            };
            let index = *self.known.entry(key).or_insert(fresh);
            if index == fresh {
                self.entries.push(Entry { name: name.to_owned(), row, depth, parent, ..Entry::default() });
                self.entries[parent].children.push(index);
            }
            let Entry { name: first, row: first_row, .. } = &self.entries[index];
            if depth == DEVICE_DEPTH && index != fresh {
                let spelled = if first == name { String::new() } else { format!(" as {first:?}") };
                return Err(format!(
                    "device {name:?} is a duplicate: row {first_row} has it{spelled}; give each device its own name"
                ));
            }
            if first != name {
                return Err(format!(
                    "{tier} {name:?} is {first:?} in row {first_row}; spell it one way, or give a second unit a distinct name"
                ));
            }
            parent = index;
        }
        Ok(&mut self.entries[parent])
    }

    /// The entries in the order of their ids.
    pub fn breadth_first(&self) -> Vec<usize> {
        let mut order = vec![0];
        for next in 0..self.entries.len() {
            order.extend(&self.entries[order[next]].children);
        }
        order
    }

    /// Puts its parent's name before that of each unit that shares its own with a device, or with a unit of its tier
    /// or a higher one. Returns the new names.
    pub fn qualify(&mut self, problems: &mut Problems) -> Vec<String> {
        let mut depths: HashMap<String, [u32; DEVICE_DEPTH + 1]> = HashMap::new();
        self.entries.iter().for_each(|entry| depths.entry(name::fold(&entry.name)).or_default()[entry.depth] += 1);
        let (mut qualified, mut taken) = (Vec::new(), HashMap::new());
        for index in self.breadth_first() {
            let Entry { ref name, depth, mut parent, row, .. } = self.entries[index];
            if name.is_empty() {
                continue;
            }
            while self.entries[parent].name.is_empty() {
                parent = self.entries[parent].parent;
            }
            let counts = depths[&name::fold(name)];
            if (1..DEVICE_DEPTH).contains(&depth) && counts[..=depth].iter().sum::<u32>() + counts[DEVICE_DEPTH] > 1 {
                self.entries[index].name = format!("{}-{name}", self.entries[parent].name);
                qualified.push(self.entries[index].name.clone());
            }
            let Entry { name, children, may_be_empty, .. } = &self.entries[index];
            match taken.insert(name::fold(name), row) {
                Some(0) => problems.add(row, format!("{name:?} is the name of incident command; choose another")),
                Some(other) => problems.add(row, format!("{name:?} also names a unit of row {other}; rename one")),
                None => {}
            }
            if let Err(problem) = name::check(name) {
                problems.add(row, format!("the name {name:?} {problem}"));
            }
            if (1..DEVICE_DEPTH).contains(&depth) && children.is_empty() && !may_be_empty {
                let advice = "check its spelling, or if it is empty, give it a row with - for the device";
                problems.add(row, format!("no device is in {name:?}; {advice}"));
            }
        }
        qualified
    }
}
