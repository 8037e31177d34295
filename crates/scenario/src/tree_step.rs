//! The steps that change the tree.

use serde::Deserialize;
use toml::Table;

use crate::step::{parse, take};

#[derive(Debug, Clone, PartialEq)]
pub struct TreeStep {
    /// The post that is asked.
    pub issuer: String,
    pub verb: TreeVerb,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum TreeVerb {
    /// The step's nodes are the parents.
    AddUnit {
        shape: UnitShape,
    },
    MoveUnit {
        to: String,
    },
    ReplaceRelay {
        #[serde(default = "yes")]
        stolen: bool,
    },
    Retire {
        /// Whether the post retires it again, as gone, once its radios are off.
        #[serde(default)]
        gone: bool,
    },
}

/// A unit's number of children, and theirs, down to devices. `5x10` is a strike team.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct UnitShape(pub Vec<u32>);

fn yes() -> bool {
    true
}

impl TryFrom<String> for UnitShape {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let counts: Result<_, _> = text.split(['x', 'X']).map(|count| count.trim().parse()).collect();
        counts.map(Self).map_err(|_| format!("shape {text:?} must be like \"4x5x10\", \"5x10\" or \"20\""))
    }
}

impl TreeStep {
    pub(crate) fn from_keys(verb: String, mut keys: Table) -> Result<Self, String> {
        let issuer = take(&mut keys, "issuer")?.unwrap_or_else(|| "ic".to_owned());
        Ok(Self { issuer, verb: parse(Table::from_iter([(verb, keys.into())]))? })
    }
}

impl TreeVerb {
    /// As `do` gives it.
    pub fn name(&self) -> &'static str {
        match self {
            Self::AddUnit { .. } => "add_unit",
            Self::MoveUnit { .. } => "move_unit",
            Self::ReplaceRelay { .. } => "replace_relay",
            Self::Retire { .. } => "retire",
        }
    }
}
