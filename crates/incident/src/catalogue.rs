//! The readings and capabilities that devices may report. On the wire each is known by its place here.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::SettingError;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadingKind {
    pub name: String,
    /// Values are kept as whole multiples of this.
    #[serde(default = "default_resolution")]
    pub resolution: f64,
    /// The extreme that must survive when events are folded away.
    #[serde(default)]
    pub worst: Worst,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Worst {
    #[default]
    Neither,
    Highest,
    Lowest,
}

impl Worst {
    /// What to multiply a value by, so that higher is worse.
    pub fn sign(self) -> Option<i32> {
        match self {
            Self::Neither => None,
            Self::Highest => Some(1),
            Self::Lowest => Some(-1),
        }
    }
}

fn default_resolution() -> f64 {
    0.1
}

impl ReadingKind {
    /// The largest magnitude of a reading, in steps of its resolution.
    pub const STEPS_MAX: i32 = 1_000_000_000;

    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), resolution: default_resolution(), worst: Worst::Neither }
    }

    /// `None` if the value is out of range or not a number.
    pub fn quantise(&self, value: f64) -> Option<i32> {
        let steps = (value / self.resolution).round();
        (steps.abs() <= f64::from(Self::STEPS_MAX)).then_some(steps as i32)
    }

    pub fn value(&self, steps: i64) -> f64 {
        // Dividing gives 0.3 where multiplying gives 0.30000000000000004.
        steps as f64 / self.resolution.recip()
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Catalogue {
    pub capabilities: Vec<String>,
    pub readings: Vec<ReadingKind>,
}

impl Default for Catalogue {
    fn default() -> Self {
        let readings = [
            ("battery_pct", Worst::Neither),
            ("water_l", Worst::Neither),
            ("temperature_c", Worst::Neither),
            ("humidity_pct", Worst::Lowest),
            ("wind_kph", Worst::Highest),
            ("wind_deg", Worst::Neither),
            ("altitude_m", Worst::Neither),
        ];
        Self {
            capabilities: ["medic", "sawyer", "thermal_camera", "pump_lpm"].map(str::to_owned).into(),
            readings: readings.map(|(name, worst)| ReadingKind { worst, ..ReadingKind::new(name) }).into(),
        }
    }
}

impl Catalogue {
    /// The most readings, and the most capabilities.
    pub const ENTRIES_MAX: usize = 32;

    pub fn reading(&self, name: &str) -> Option<u8> {
        self.readings.iter().position(|kind| kind.name == name).map(|index| index as u8)
    }

    pub fn capability(&self, name: &str) -> Option<u8> {
        self.capabilities.iter().position(|known| known == name).map(|index| index as u8)
    }

    pub(crate) fn validate(&self) -> Result<(), SettingError> {
        validate_names("capability", self.capabilities.iter())?;
        validate_names("reading", self.readings.iter().map(|kind| &kind.name))?;
        match self.readings.iter().find(|kind| !(1e-9..=1e9).contains(&kind.resolution)) {
            Some(ReadingKind { name, resolution, .. }) => {
                Err(SettingError(format!("the resolution of {name} is {resolution}; give a number from 1e-9 to 1e9")))
            }
            None => Ok(()),
        }
    }
}

fn validate_names<'a>(what: &str, names: impl Iterator<Item = &'a String>) -> Result<(), SettingError> {
    let mut seen = BTreeSet::new();
    for name in names {
        if name.is_empty() || !name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_') {
            return Err(SettingError(format!("{what} name {name:?} must be letters, digits and underscores")));
        }
        if !seen.insert(name) {
            return Err(SettingError(format!("{what} {name} is listed twice in the catalogue")));
        }
    }
    if seen.len() > Catalogue::ENTRIES_MAX {
        let (count, most) = (seen.len(), Catalogue::ENTRIES_MAX);
        return Err(SettingError(format!("the catalogue has {count} {what} names; the most is {most}")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_round_to_the_resolution_and_print_plainly() {
        let kind = ReadingKind::new("wind_kph");
        assert_eq!(kind.quantise(0.26), Some(3));
        assert_eq!(kind.value(3), 0.3);
        assert_eq!(kind.quantise(f64::NAN), None);
        assert_eq!(kind.quantise(1e12), None);
    }

    #[test]
    fn a_name_listed_twice_is_refused() {
        let mut catalogue = Catalogue::default();
        catalogue.capabilities.push("medic".into());
        assert!(catalogue.validate().unwrap_err().0.contains("medic is listed twice"));
    }
}
