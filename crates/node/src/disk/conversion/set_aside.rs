//! The values for which a conversion found no place, as text under their saved names.
//!
//! Until the node has reached `ic` its catalogue may be mended again, and they may yet return to their events. After that, a device
//! reports its own in a critical event, as neither a range of telemetry nor a card has any text.

use std::collections::BTreeMap;

use echelon_api::{Doubt, EventClass, NewEvent, TEXT_BYTES_MAX};

use crate::disk::{Row, Saver, Table, get, put};
use crate::{Disk, Write};

const KIND: &str = "unplaced_values";

/// Each name, and what is to be told of its values. That is empty if they are others', or have been told in their events' texts.
type Saved = Vec<(String, String)>;

fn key() -> Vec<u8> {
    Table::Originals.key(&[])
}

fn read(disk: &dyn Disk) -> Option<Saved> {
    get(disk, &key()).ok().flatten()
}

pub(super) fn names_on(disk: &dyn Disk) -> Vec<String> {
    read(disk).into_iter().flatten().map(|(name, _)| name).collect()
}

#[derive(Default)]
pub struct SetAside(BTreeMap<String, Option<Spread>>);

#[derive(Clone, Copy)]
struct Spread {
    last: f64,
    lowest: f64,
    highest: f64,
}

impl SetAside {
    /// `to_tell` is the value, if it is this node's to report. Later ones come later.
    pub(super) fn add(&mut self, name: &str, to_tell: Option<f64>) {
        let held = self.0.entry(name.to_owned()).or_default();
        if let Some(last) = to_tell {
            let (lowest, highest) = held.map_or((last, last), |held| (held.lowest.min(last), held.highest.max(last)));
            *held = Some(Spread { last, lowest, highest });
        }
    }

    pub fn names(&self) -> Vec<&str> {
        self.0.keys().map(String::as_str).collect()
    }

    pub(super) fn row(&self) -> Option<Write> {
        let tell = |(name, spread): (&String, &Option<Spread>)| {
            let text = match spread {
                None => String::new(),
                Some(Spread { last, lowest, highest }) if lowest == highest => format!("{name}={last}"),
                Some(Spread { last, lowest, highest }) => format!("{name}={last} (from {lowest} to {highest})"),
            };
            (name.clone(), text)
        };
        (!self.0.is_empty()).then(|| put(key(), &self.0.iter().map(tell).collect::<Saved>()))
    }
}

impl Saver {
    pub fn doubt_of_unplaced_values(&self) -> Option<Doubt> {
        let names = Some(names_on(&*self.disk)).filter(|names| !names.is_empty())?;
        let text = format!(
            "This node saved values under names that its catalogue now lacks: {}. If a name was misspelt, give the right one \
             under [renamed] in settings.toml and restart the node, before it reaches ic. Otherwise a radio sends them as text.",
            names.join(", ")
        );
        Some(Doubt::new(KIND, text))
    }

    /// For the batch that records that `ic` has been reached: the events to report, and the write that says that this is done.
    pub fn unplaced_values_due(&self) -> Option<(Vec<NewEvent>, Write)> {
        let is_due =
            self.is_dirty(Row::Catalogue) && self.accepted.as_ref().is_some_and(|accepted| accepted.has_linked);
        let values =
            is_due.then(|| read(&*self.disk))??.into_iter().map(|(_, text)| text).filter(|text| !text.is_empty());
        let mut texts: Vec<String> = Vec::new();
        for value in values {
            match texts.last_mut().filter(|text| text.len() + ", ".len() + value.len() <= TEXT_BYTES_MAX) {
                Some(text) => *text += &format!(", {value}"),
                None => texts.push(format!("Saved earlier, under names that the catalogue lacks: {value}")),
            }
        }
        let event =
            |text| NewEvent { kind: Some(KIND.to_owned()), text: Some(text), ..NewEvent::new(EventClass::Critical) };
        Some((texts.into_iter().map(event).collect(), Write::Delete { key: key() }))
    }
}
