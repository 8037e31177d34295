//! Rows of kind `repeater`. Such a row has one name, in any of the four columns, and is in no unit.

use super::columns::NONE;
use super::outline::Outline;
use super::{Problems, Reader, Row, claim_address};
use crate::address::Addresses;
use crate::{DEPUTY_NAME, FirstRepeater, name};

#[derive(Debug, PartialEq)]
pub struct RepeaterRow {
    pub repeater: FirstRepeater,
    /// Whether its address was written with no port.
    pub is_portless: bool,
    row: usize,
}

impl Reader<'_> {
    pub(super) fn take_repeater(
        &mut self,
        row: &Row,
        (address, is_portless): (Option<Addresses>, bool),
        kbps: Option<f64>,
    ) -> Result<(), String> {
        let names = self.columns.tiers.map(|index| row.cell(index));
        let [name] = Vec::from_iter(names.into_iter().filter(|cell| !["", NONE].contains(cell)))[..] else {
            return Err(
                "a repeater has one name and is in no unit; write the name under device, and - for each unit. \
                        Give a device another kind"
                    .to_owned(),
            );
        };
        name::check(name).map_err(|problem| format!("the name {name:?} {problem}"))?;
        address.iter().try_for_each(|address| claim_address(&mut self.addressed, address, row))?;
        let repeater = FirstRepeater { name: name.to_owned(), address, kbps };
        self.repeaters.push(RepeaterRow { repeater, is_portless, row: row.number });
        Ok(())
    }
}

/// Once the other nodes have their names.
pub(super) fn check_names(repeaters: &[RepeaterRow], outline: &Outline, problems: &mut Problems) {
    for (place, RepeaterRow { repeater: FirstRepeater { name, .. }, row, .. }) in repeaters.iter().enumerate() {
        let earlier = repeaters[..place].iter().map(|other| (other.repeater.name.as_str(), other.row));
        let mut others =
            outline.entries.iter().map(|it| (it.name.as_str(), it.row)).chain(earlier).chain([(DEPUTY_NAME, 0)]);
        match others.find(|(other, _)| name::fold(other) == name::fold(name)) {
            Some((_, 0)) => problems.add(*row, format!("{name:?} is the name of a command post; choose another")),
            Some((_, other)) => problems.add(*row, format!("{name:?} is also a name in row {other}; rename one")),
            None => {}
        }
    }
}
