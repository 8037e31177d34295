//! Reads the roster that a spreadsheet saves: a row for each device, with the units that it is in.

mod columns;
mod ditto;
mod doubts;
mod leaders;
mod outline;
mod repeaters;
mod sheet;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;

use columns::{ABSENT, Columns, NONE, TIERS};
use outline::Outline;
pub use repeaters::RepeaterRow;
use sheet::{Row, Sheet};

use crate::address::{Addresses, Dialled};
use crate::{Amounts, Catalogue, Channels, Listing, Listings, NodeId, REPEATER, SettingError, Shape, Tree, name};

/// The `kind` of a row that gives the address of a unit's own node.
const RELAY: &str = "relay";
const PROBLEMS_SHOWN: usize = 20;

#[derive(Debug, PartialEq)]
pub struct Roster {
    pub tree: Tree,
    /// The catalogue that was given, with any capabilities that the columns add.
    pub catalogue: Catalogue,
    /// Where nodes listen.
    pub addresses: BTreeMap<NodeId, SocketAddr>,
    /// The units that are dialled by DNS names, or at several addresses.
    pub named: BTreeMap<NodeId, Addresses>,
    /// The rates of units' uplinks.
    pub kbps: BTreeMap<NodeId, f64>,
    /// The radios that lead each unit that has any. `None` if the file has no such column.
    pub leaders: Option<BTreeMap<NodeId, Vec<NodeId>>>,
    /// The nodes whose addresses were written with no port.
    pub portless: BTreeSet<NodeId>,
    pub channels: Channels,
    /// They are no part of `tree`.
    pub repeaters: Vec<RepeaterRow>,
    /// The titles of the columns that were left out.
    pub unused_columns: Vec<String>,
    /// The units whose names had to take their parents' before them.
    pub qualified: Vec<String>,
    /// How each row that may be a slip has been read. Nothing should be made before a person has confirmed these.
    pub doubts: Vec<String>,
}

/// All that is wrong, by row, so that one round of edits can mend it.
#[derive(Default)]
struct Problems(BTreeMap<usize, String>);

impl Problems {
    fn add(&mut self, row: usize, problem: String) {
        self.0.entry(row).or_insert(problem);
    }

    fn refuse_any(&self) -> Result<(), SettingError> {
        let shown = self.0.iter().take(PROBLEMS_SHOWN).map(|(row, problem)| format!("row {row}: {problem}"));
        let rest = (self.0.len() > PROBLEMS_SHOWN).then(|| format!("and {} more rows", self.0.len() - PROBLEMS_SHOWN));
        if self.0.is_empty() { Ok(()) } else { Err(SettingError(shown.chain(rest).collect::<Vec<_>>().join("\n"))) }
    }
}

impl Roster {
    /// An address that has no port gets `port`.
    pub fn read(bytes: &[u8], catalogue: Catalogue, port: u16) -> Result<Self, SettingError> {
        Self::read_for(bytes, catalogue, port, false)
    }

    /// Channels are read only for an incident that has nets, as another's roster may list each person's voice channel.
    pub fn read_for(bytes: &[u8], mut catalogue: Catalogue, port: u16, has_nets: bool) -> Result<Self, SettingError> {
        let sheet = Sheet::read(bytes)?;
        if !(1..=Shape::DEVICES_MAX).contains(&(sheet.rows.len() as u64)) {
            let (count, most) = (sheet.rows.len(), Shape::DEVICES_MAX);
            return Err(SettingError(format!("there are {count} rows under the header; list 1 to {most} devices")));
        }
        let columns = Columns::find(&sheet, &mut catalogue, has_nets)?;
        let is_ragged = sheet.rows.iter().any(|row| row.cells.len() < sheet.header.cells.len());
        let mut reader = Reader {
            header: &sheet.header,
            is_ragged,
            columns,
            port,
            outline: Outline::new(),
            repeaters: Vec::new(),
            addressed: HashMap::new(),
        };
        let mut problems = Problems::default();
        for row in &sheet.rows {
            reader.take(row).unwrap_or_else(|problem| problems.add(row.number, problem));
        }
        problems.refuse_any()?;
        let Reader { mut outline, columns, repeaters, .. } = reader;
        let leaders = leaders::find(&outline, &mut problems);
        let qualified = outline.qualify(&mut problems);
        repeaters::check_names(&repeaters, &outline, &mut problems);
        if outline.entries.len() == 1 {
            problems.add(sheet.header.number, "no device is listed below it; add a row for each".to_owned());
        }
        problems.refuse_any()?;

        let order = outline.breadth_first();
        let ids: HashMap<usize, NodeId> =
            order.iter().copied().zip((0..).map(NodeId)).take_while(|_| !leaders.is_empty()).collect();
        let leaders = leaders.iter().map(|(unit, radios)| (ids[unit], radios.iter().map(|radio| ids[radio]).collect()));
        let leaders = columns.leads.map(|_| leaders.collect());
        let entries: Vec<_> = order.into_iter().map(|index| &outline.entries[index]).collect();
        let mut fan_outs = entries.iter().map(|entry| entry.children.len() as u32);
        let tree = Tree::from_fan_outs(|_| fan_outs.next().expect("every unit has an entry"));
        let listings = entries.iter().map(|entry| Listing {
            name: &entry.name,
            kind: &entry.kind,
            capabilities: entry.capabilities.clone(),
        });
        let (mut addresses, mut named) = (BTreeMap::new(), BTreeMap::new());
        for (node, address) in
            tree.nodes().zip(&entries).filter_map(|(node, entry)| Some((node, entry.address.clone()?)))
        {
            if let Some(address) = address.as_ip() {
                addresses.insert(node, address);
            } else {
                addresses.insert(node, address.listening());
                named.insert(node, address);
            }
        }
        let kbps = tree.nodes().zip(&entries).filter_map(|(node, entry)| Some((node, entry.kbps?))).collect();
        let portless = tree.nodes().filter(|node| entries[node.0 as usize].is_portless).collect();
        let tree = tree.with_listings(Listings::new(&listings.collect::<Vec<_>>()));
        let doubts = doubts::find(&sheet, &columns);
        let channels = entries.iter().filter_map(|entry| Some((&*entry.name, &*entry.channel.as_ref()?.0))).collect();
        Ok(Self {
            tree,
            catalogue,
            addresses,
            named,
            kbps,
            leaders,
            portless,
            channels,
            repeaters,
            unused_columns: columns.unused,
            qualified,
            doubts,
        })
    }
}

struct Reader<'a> {
    header: &'a Row,
    /// Whether any row leaves out its last cells.
    is_ragged: bool,
    columns: Columns,
    port: u16,
    outline: Outline,
    repeaters: Vec<RepeaterRow>,
    /// The row that gave each address.
    addressed: HashMap<Dialled, usize>,
}

fn claim_address(addressed: &mut HashMap<Dialled, usize>, addresses: &Addresses, row: &Row) -> Result<(), String> {
    addresses.each().iter().try_for_each(|address| match addressed.insert(address.clone(), row.number) {
        Some(other) => Err(format!("the address {address} is a duplicate: row {other} has it; give each its own")),
        None => Ok(()),
    })
}

impl Reader<'_> {
    /// A comma that is meant as text moves each later cell into the next column.
    fn check_columns(&self, row: &Row) -> Result<(), String> {
        const ADVICE: &str = "put quotation marks around a cell with a comma";
        let (cells, titles) = (row.cells.len(), self.header.cells.len());
        if let Some(stray) = row.cells.iter().skip(titles).find(|cell| !cell.is_empty()) {
            return Err(format!("{stray:?} is past the last column; {ADVICE}"));
        }
        if cells > titles {
            return Err(format!("it has {cells} cells, and the header {titles}; {ADVICE}, or remove the extra comma"));
        }
        // Where rows leave out their last empty cells, the count shows nothing.
        let moves_a_name = |&index: &usize| self.columns.tiers.iter().any(|&tier| tier != ABSENT && tier + 1 >= index);
        match row.maybe_split().filter(moves_a_name).filter(|_| self.is_ragged) {
            Some(index) => {
                let (start, rest) = (row.cell(index - 1), row.cell(index));
                Err(format!("{start:?} and {rest:?} may be one cell; {ADVICE}, or remove the space between them"))
            }
            None => Ok(()),
        }
    }

    fn take(&mut self, row: &Row) -> Result<(), String> {
        let Self { header, columns, .. } = &*self;
        let about = |index: usize, advice: String| format!("{} is {:?}; {advice}", header.cell(index), row.cell(index));
        self.check_columns(row)?;
        if let Some(index) = columns.tiers.into_iter().find(|&index| ditto::is_failed_formula(row.cell(index))) {
            return Err(about(index, "that is no name, so mend its formula or write the name out".to_owned()));
        }
        if let Some(index) =
            columns.tiers.into_iter().chain(columns.kind).find(|&index| ditto::is_ditto(row.cell(index)))
        {
            return Err(about(index, "there is nothing above it to repeat, so write it out".to_owned()));
        }
        let is_doubtful =
            |index: &&usize| !["", NONE].contains(&row.cell(**index)) && ditto::is_doubtful_name(row.cell(**index));
        if let Some(&index) = columns.tiers[..TIERS.len() - 1].iter().find(is_doubtful) {
            return Err(about(
                index,
                "that may mean the one above, or none, so write out the unit's name, or a plain - for none".to_owned(),
            ));
        }
        if row.cell(columns.tiers[3]) != NONE && ditto::is_doubtful_device(row.cell(columns.tiers[3])) {
            let advice = "that may mean no device, so give its call sign, or a plain - for none";
            return Err(about(columns.tiers[3], advice.to_owned()));
        }
        let kind = columns.kind.map_or("", |index| row.cell(index));
        name::check(kind).map_err(|problem| format!("the kind {problem}"))?;
        let is_repeater = kind.eq_ignore_ascii_case(REPEATER);
        let is_of_unit =
            is_repeater || (kind.eq_ignore_ascii_case(RELAY) && ["", NONE].contains(&row.cell(columns.tiers[3])));
        let address = columns.address.filter(|&index| !row.cell(index).is_empty()).map(|index| {
            columns::address(row.cell(index), self.port, is_of_unit).map_err(|advice| about(index, advice))
        });
        let address = address.transpose()?;
        let has_port = columns.address.is_some_and(|index| row.cell(index).parse::<Addresses>().is_ok());
        let kbps = columns
            .kbps
            .filter(|&index| !["", NONE].contains(&row.cell(index)))
            .map(|index| columns::kbps(row.cell(index), is_of_unit).map_err(|advice| about(index, advice)));
        let kbps = kbps.transpose()?;
        let amounts = columns.capabilities.iter().map(|&(index, place)| {
            columns::amount(row.cell(index)).map(|amount| (place, amount)).map_err(|advice| about(index, advice))
        });
        let capabilities: Amounts = amounts.filter(|pair| !matches!(pair, Ok((_, 0)))).collect::<Result<_, _>>()?;

        let leads = columns.leads.into_iter().flat_map(|index| row.cell(index).split(';')).map(str::trim);
        let leads = Vec::from_iter(leads.filter(|unit| !["", NONE].contains(unit)).map(str::to_owned));

        if is_repeater && !(leads.is_empty() && capabilities.is_empty()) {
            return Err("a repeater has no capabilities and leads no unit; clear those cells".to_owned());
        } else if is_repeater {
            return self.take_repeater(row, (address, !has_port), kbps);
        }
        let cells = columns.tiers.map(|index| row.cell(index));
        let (path, rest) = cells.split_at(cells.iter().take_while(|cell| !cell.is_empty()).count());
        let is_relay = kind.eq_ignore_ascii_case(RELAY)
            && (address.is_some() || kbps.is_some())
            && rest.iter().all(|cell| cell.is_empty());
        if !rest.is_empty() && !is_relay {
            return Err(format!("{} is empty; fill it in on every row, even under a merged cell", TIERS[path.len()]));
        }
        let is_device = rest.is_empty() && path.last() != Some(&NONE);
        let path = &path[..path.iter().rposition(|&cell| cell != NONE).map_or(0, |last| last + 1)];
        let entry = self.outline.reach(row.number, path)?;
        entry.may_be_empty |= rest.is_empty();
        if let Some(first) = kbps.and_then(|kbps| entry.kbps.replace(kbps)) {
            return Err(format!("an earlier row gives {:?} {first} kbps; remove one", entry.name));
        }
        if let Some(address) = address {
            entry.is_portless = !has_port;
            claim_address(&mut self.addressed, &address, row)?;
            if let Some(first) = entry.address.replace(address) {
                let other = self.addressed[&first.each()[0]];
                return Err(format!("the relay of {:?} is a duplicate: row {other} has it; remove one", entry.name));
            }
        }
        if is_device {
            (entry.kind, entry.capabilities, entry.leads) = (kind.to_owned(), capabilities, leads);
        } else if !leads.is_empty() {
            return Err("only a device leads a unit; name the device, or clear `leads`".to_owned());
        } else if !capabilities.is_empty() {
            return Err("only a device has capabilities; name the device, or clear them".to_owned());
        }
        self.take_channels(row, path)
    }

    /// Any one of a unit's rows may give its channel.
    fn take_channels(&mut self, row: &Row, path: &[&str]) -> Result<(), String> {
        for (index, depth) in self.columns.channels.into_iter().zip([2, 3]) {
            let unit = path.get(..depth).filter(|unit| unit.last() != Some(&NONE));
            let is_given = |label: &str| !label.is_empty() && (unit.is_some() || label != NONE);
            let Some(index) = index.filter(|&index| is_given(row.cell(index))) else { continue };
            let (title, label) = (self.header.cell(index), row.cell(index));
            Channels::check_label(label).map_err(|problem| format!("{title} {problem}"))?;
            if ditto::is_ditto(label) || ditto::is_failed_formula(label) || ditto::is_doubtful_name(label) {
                return Err(format!("{title} is {label:?}; write the channel out, or leave it empty"));
            }
            let unit = unit.ok_or_else(|| format!("{title} is for a {}; clear it here", TIERS[depth - 1]))?;
            let entry = self.outline.reach(row.number, unit)?;
            let (first, first_row) = entry.channel.get_or_insert_with(|| (label.to_owned(), row.number));
            if name::fold(first) != name::fold(label) {
                return Err(format!(
                    "{title} is {label:?}, but row {first_row} has {first:?} for {:?}; a net has one channel",
                    entry.name
                ));
            }
        }
        Ok(())
    }
}
