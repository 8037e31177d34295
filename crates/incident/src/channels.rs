//! What people call each net's channel. A label is only shown, to whoever must turn the knob.

use serde::{Deserialize, Serialize};

use crate::{SettingError, name};

/// Lines of `UNIT = LABEL`. They are one text, as a table of thousands would take a device megabytes to read.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Channels(String);

impl Channels {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Of the net that the unit of this name heads.
    pub fn label(&self, unit: &str) -> Option<&str> {
        self.0.lines().filter_map(split).find(|(name, _)| name.eq_ignore_ascii_case(unit)).map(|(_, label)| label)
    }

    pub(crate) fn check_label(label: &str) -> Result<(), String> {
        if label.contains('=') { Err("holds an equals sign; write it without".to_owned()) } else { name::check(label) }
    }

    pub(crate) fn validate(&self) -> Result<(), SettingError> {
        let mut units = Vec::new();
        for line in self.0.lines().filter(|line| !line.trim().is_empty()) {
            let refusal = || SettingError(format!("channels has the line {line:?}; write each as UNIT = LABEL"));
            units.push(split(line).ok_or_else(refusal)?.0);
        }
        units.sort_unstable();
        match units.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(SettingError(format!("channels has two lines for {:?}; remove one", pair[0]))),
            None => Ok(()),
        }
    }
}

fn split(line: &str) -> Option<(&str, &str)> {
    let (unit, label) = line.rsplit_once('=')?;
    Some((unit.trim(), label.trim())).filter(|(unit, label)| !unit.is_empty() && !label.is_empty())
}

impl<'a> FromIterator<(&'a str, &'a str)> for Channels {
    fn from_iter<T: IntoIterator<Item = (&'a str, &'a str)>>(labels: T) -> Self {
        Self(labels.into_iter().flat_map(|(unit, label)| [unit, " = ", label, "\n"]).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_that_could_name_the_wrong_channel_is_refused() {
        for (text, problem) in [("Engine 7 TAC 4", "UNIT = LABEL"), ("E7 = 4\n\nE8 = 4\nE7=5", "two lines for \"E7\"")]
        {
            assert!(Channels(text.to_owned()).validate().unwrap_err().0.contains(problem));
        }
    }
}
