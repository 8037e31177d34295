//! Which column is which, and what its cells mean.

use std::collections::HashSet;

use super::sheet::{Row, Sheet};
use crate::address::Addresses;
use crate::{Catalogue, SettingError, uplinks};

pub const TIERS: [&str; 4] = ["division", "strike_team", "crew", "device"];
/// A roster may lack the columns of so many of those, from the first.
pub const OPTIONAL_TIERS: usize = 2;
/// The place of a column that it lacks, where every row has [`NONE`].
pub const ABSENT: usize = usize::MAX;
/// In a tier's column, it says that the row has no such unit, or no device.
pub const NONE: &str = "-";
/// For each of those, what else it may be called where nothing has that name.
const OTHER_TITLES: [&[&str]; 4] = [
    &["div", "division/group", "div/group"],
    &["strike", "strike team/task force", "st/tf", "task force"],
    &["resource", "resource name", "resource identifier"],
    &["callsign", "radio call sign"],
];
const CHANNELS: [[&str; 2]; 2] = [["strike_team_channel", "team_channel"], ["crew_channel", "channel"]];

pub struct Columns {
    pub tiers: [usize; 4],
    pub kind: Option<usize>,
    pub address: Option<usize>,
    pub kbps: Option<usize>,
    pub leads: Option<usize>,
    /// Of the strike team's net, and of the crew's.
    pub channels: [Option<usize>; 2],
    /// Each with its place in the catalogue.
    pub capabilities: Vec<(usize, u8)>,
    /// The titles of the others.
    pub unused: Vec<String>,
}

/// `Strike Team`, `strike-team` and `StrikeTeam` are one title.
fn key(title: &str) -> String {
    title.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

fn position(header: &Row, title: &str) -> Option<usize> {
    header.cells.iter().position(|cell| key(cell) == key(title))
}

fn tier_position(header: &Row, tier: usize) -> Option<usize> {
    [TIERS[tier]].iter().chain(OTHER_TITLES[tier]).find_map(|title| position(header, title))
}

pub fn missing_tiers(row: &Row) -> Vec<&'static str> {
    (0..TIERS.len()).filter(|&tier| tier_position(row, tier).is_none()).map(|tier| TIERS[tier]).collect()
}

/// The place of each tier's column, if the row names all that it must.
pub fn tier_positions(row: &Row) -> Option<Vec<usize>> {
    (0..TIERS.len()).map(|tier| tier_position(row, tier).or((tier < OPTIONAL_TIERS).then_some(ABSENT))).collect()
}

/// Whether a row is the header of some list, though it may call its tiers by titles that we don't know. `tiers` are the
/// places of this list's.
pub fn is_any_header(row: &Row, tiers: &[usize]) -> bool {
    let in_place: Vec<usize> = (0..TIERS.len()).filter(|&tier| tier_position(row, tier) == Some(tiers[tier])).collect();
    missing_tiers(row).len() <= 1 || in_place.len() > 1 || in_place == [TIERS.len() - 1]
}

/// Whether a later header has each column where the first has it, however it is spelled.
pub fn repeats(header: &Row, row: &Row) -> bool {
    let tiers = tier_positions(header).unwrap_or_default();
    let is_same = |index| tiers.contains(&index) || key(header.cell(index)) == key(row.cell(index));
    tier_positions(row).as_ref() == Some(&tiers) && (0..header.cells.len().max(row.cells.len())).all(is_same)
}

impl Columns {
    /// A column of nothing but ticks is added to the catalogue. One of other numbers may as well be telephones.
    pub fn find(
        Sheet { header, rows }: &Sheet,
        catalogue: &mut Catalogue,
        has_nets: bool,
    ) -> Result<Self, SettingError> {
        let tiers = [0, 1, 2, 3].map(|tier| tier_position(header, tier).unwrap_or(ABSENT));
        let [kind, address, kbps] = ["kind", "address", "kbps"].map(|title| position(header, title));
        let channels =
            CHANNELS.map(|titles| titles.iter().find_map(|title| position(header, title)).filter(|_| has_nets));
        // An earlier release took a column of ticks with that title for a capability.
        let is_capability = |&index: &usize| {
            catalogue.capabilities.iter().any(|name| name == "leads")
                || add_ticked(&mut catalogue.clone(), "leads", rows, index).is_some()
        };
        let leads = position(header, "leads").filter(|index| !is_capability(index));
        let mut columns =
            Self { tiers, kind, address, kbps, leads, channels, capabilities: Vec::new(), unused: Vec::new() };
        let mut used = Vec::new();
        for (index, title) in header.cells.iter().enumerate().filter(|(_, title)| !title.is_empty()) {
            if used.contains(&key(title)) {
                let number = header.number;
                return Err(SettingError(format!("row {number}: two columns are named {title:?}; remove one")));
            }
            if !tiers.contains(&index) && ![kind, address, kbps, leads, channels[0], channels[1]].contains(&Some(index))
            {
                let known = catalogue.capabilities.iter().position(|name| key(name) == key(title));
                let Some(place) = known.or_else(|| add_ticked(catalogue, title, rows, index)) else {
                    columns.unused.push(title.clone());
                    continue;
                };
                catalogue.validate()?;
                columns.capabilities.push((index, place as u8));
            }
            used.push(key(title));
        }
        columns.capabilities.sort_by_key(|&(_, place)| place);
        columns.refuse_mistitled_tier(header, rows)?;
        Ok(columns)
    }

    /// An unknown column that groups the rows, and comes before the crew's, is likelier a tier than a note.
    fn refuse_mistitled_tier(&self, header: &Row, rows: &[Row]) -> Result<(), SettingError> {
        let missing = missing_tiers(header).join(" or ");
        let groups = |index| HashSet::<_>::from_iter(rows.iter().map(|row| row.cell(index))).len() < rows.len().max(2);
        let is_suspect = |&index: &usize| self.unused.contains(&header.cells[index]) && groups(index);
        match (0..self.tiers[OPTIONAL_TIERS]).filter(|_| !missing.is_empty()).find(is_suspect) {
            Some(index) => Err(SettingError(format!(
                "row {}: no column is named {missing}; if {:?} is that, rename it, and if not, make it the last column",
                header.number, header.cells[index]
            ))),
            None => Ok(()),
        }
    }
}

fn add_ticked(catalogue: &mut Catalogue, title: &str, rows: &[Row], index: usize) -> Option<usize> {
    let words: Vec<_> = title.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).collect();
    let name = words.join("_").to_lowercase();
    // On an assignment list, `type` is a class: a type 1 engine.
    if name.is_empty() || !name.is_ascii() || name == "type" {
        return None;
    }
    let most = rows.iter().try_fold(0, |most, row| Some(amount(row.cell(index)).ok()?.max(most)))?;
    (most == 1).then(|| {
        catalogue.capabilities.push(name);
        catalogue.capabilities.len() - 1
    })
}

pub fn amount(cell: &str) -> Result<i32, String> {
    match cell.to_lowercase().as_str() {
        "" | "-" | "no" | "n" | "false" | "n/a" => Ok(0),
        "yes" | "y" | "true" | "x" | "✓" | "✔" => Ok(1),
        number => {
            // Three zeros could as well be thousands.
            let whole = [".0", ",0", ".00", ",00"].iter().find_map(|zeros| number.strip_suffix(zeros));
            let amount = whole.unwrap_or(number).parse().ok().filter(|&amount| amount >= 0);
            amount.ok_or_else(|| format!("give yes, no, or a whole number from 0 to {} in plain digits", i32::MAX))
        }
    }
}

pub fn kbps(cell: &str, is_relay: bool) -> Result<f64, String> {
    if !is_relay {
        return Err("only a unit's uplink has a rate, so give it in a row of kind `relay`".to_owned());
    }
    // Three digits after a comma or a point could as well be thousands.
    let is_ambiguous = cell.split_once([',', '.']).is_some_and(|(_, decimals)| decimals.len() == 3);
    let kbps = cell.replace(',', ".").parse().ok().filter(|_| !is_ambiguous);
    let kbps = kbps.ok_or("give kilobits a second in plain digits, with two decimals at most, such as 1000 or 9.6")?;
    uplinks::check_kbps("that", kbps).map(|()| kbps).map_err(|problem| problem.0)
}

/// Where a node listens. Without a port, at `port`. A relay may instead have a DNS name, or several addresses, each with its port.
pub fn address(cell: &str, port: u16, is_relay: bool) -> Result<Addresses, String> {
    let address = match crate::address::read(cell, port) {
        Err(_) if is_relay && Addresses::split(cell).count() > 1 => return cell.parse(),
        Err(advice) if is_relay => return cell.parse().map_err(|_| format!("{advice}, or a DNS name with its port")),
        address => address?,
    };
    if address.port() == 0 || address.ip().to_canonical().is_unspecified() {
        return Err("give an IP address and port at which others can dial it, such as 192.0.2.7:17000".to_owned());
    }
    Ok(address.into())
}
