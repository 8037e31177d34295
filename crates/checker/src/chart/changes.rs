//! How a tree changes: on paper at a post, and later on the ground.

use echelon_incident::{NodeId, Shape, Tier, Tree};
use serde::{Deserialize, Serialize};

use super::Chart;

/// A unit that a run may add. Its name takes the parent's next unused number.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addition {
    pub parent: String,
    /// How many children it has, how many each of those has, and so on down to devices.
    pub shape: Vec<u32>,
}

impl Addition {
    pub(super) fn parent_in(&self, tree: &Tree) -> Result<NodeId, String> {
        let Self { parent: name, shape } = self;
        let parent = tree.find(name).ok_or_else(|| format!("there is no unit {name:?} to add one under"))?;
        let (tier, example) = match tree.tier(parent) {
            Tier::Ic => ("division", "4x5x10"),
            Tier::Division => ("strike team", "5x10"),
            Tier::Strike => ("crew", "20"),
            Tier::Crew | Tier::Device => {
                return Err(format!("no unit can go under {name}; name a strike team or above"));
            }
        };
        if shape.len() != example.split('x').count() || shape.contains(&0) {
            return Err(format!("a unit under {name} is a {tier}, so its shape must be like {example:?}"));
        }
        let devices = shape.iter().fold(1u64, |product, &n| product.saturating_mul(n.into()));
        if devices.saturating_add(tree.device_count().into()) > Shape::DEVICES_MAX {
            return Err(format!("a unit of that shape would make more than {} devices", Shape::DEVICES_MAX));
        }
        Ok(parent)
    }
}

/// What a post is asked to do. A history gives nodes by name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub enum TreeChange<Node = String> {
    /// Under its [home](Chart::home), with all its [newcomers](Chart::newcomers).
    AddUnit {
        unit: Node,
    },
    MoveUnit {
        unit: Node,
        parent: Node,
    },
    ReplaceRelay {
        unit: Node,
        stolen: bool,
    },
    Retire {
        unit: Node,
    },
    /// It is retired again, as gone, after its radios have been switched off.
    WriteOff {
        unit: Node,
    },
}

impl<Node> TreeChange<Node> {
    pub fn unit(&self) -> &Node {
        let (Self::AddUnit { unit }
        | Self::MoveUnit { unit, .. }
        | Self::ReplaceRelay { unit, .. }
        | Self::Retire { unit }
        | Self::WriteOff { unit }) = self;
        unit
    }
}

impl TreeChange {
    /// Fails on a change that no tree with these slots could take.
    pub fn resolve(&self, chart: &Chart) -> Result<TreeChange<NodeId>, String> {
        let unit = chart.lower_unit(self.unit())?;
        Ok(match self {
            Self::AddUnit { .. } => TreeChange::AddUnit { unit: chart.addition(self.unit())? },
            Self::MoveUnit { parent, .. } => TreeChange::MoveUnit { unit, parent: chart.new_parent(unit, parent)? },
            &Self::ReplaceRelay { stolen, .. } => TreeChange::ReplaceRelay { unit, stolen },
            Self::Retire { .. } => TreeChange::Retire { unit },
            Self::WriteOff { .. } => TreeChange::WriteOff { unit },
        })
    }
}

/// What is done to radios and their links, some time after a post has made a change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "what", rename_all = "snake_case")]
pub enum Groundwork {
    /// A post has given an added unit this id, which is its place in a ring, and this code.
    Numbered { unit: String, id: u32, code: String },
    /// An added unit is there, with all that comes with it. Each node is dead until its first start.
    Arrived { unit: String },
    /// The unit's status has named a new parent, so it has saved a move. It gains its links there, and keeps its old uplink.
    Moved { unit: String, parent: String },
    /// A moved unit has lost its links to its former parents.
    Settled { unit: String },
    /// These retired nodes are switched off for good.
    Gone { nodes: Vec<String> },
}

impl Chart {
    pub fn apply(&mut self, work: &Groundwork) -> Result<(), String> {
        match work {
            Groundwork::Numbered { unit, id, code } => {
                self.numbers.insert(self.lower_unit(unit)?, (*id, code.as_str().into()));
            }
            Groundwork::Arrived { unit } => {
                let unit = self.addition(unit)?;
                self.absent.retain(|node| self.added.get(node) != Some(&unit));
            }
            Groundwork::Moved { unit, parent } => {
                let unit = self.lower_unit(unit)?;
                let (old, parent) = (self.parent(unit), self.new_parent(unit, parent)?);
                self.old_parents.entry(unit).or_default().extend(old);
                self.moved.insert(unit, parent);
            }
            Groundwork::Settled { unit } => drop(self.old_parents.remove(&self.lower_unit(unit)?)),
            Groundwork::Gone { nodes } => {
                for name in nodes {
                    self.absent.insert(self.named(name)?);
                }
            }
        }
        Ok(())
    }

    fn named(&self, name: &str) -> Result<NodeId, String> {
        self.find(name).ok_or_else(|| format!("there is no node {name:?}"))
    }

    fn lower_unit(&self, name: &str) -> Result<NodeId, String> {
        let unit = Some(self.named(name)?).filter(|&node| self.is_unit(node) && !self.is_post(node));
        unit.ok_or_else(|| format!("{name} is not a division, a strike team or a crew"))
    }

    fn addition(&self, name: &str) -> Result<NodeId, String> {
        let unit = Some(self.named(name)?).filter(|&unit| self.added_with(unit) == Some(unit));
        unit.ok_or_else(|| format!("{name} is not one of the run's additions"))
    }

    fn new_parent(&self, unit: NodeId, name: &str) -> Result<NodeId, String> {
        let (parent, tier) = (self.named(name)?, Tier::ALL[self.tier(unit) as usize - 1]);
        match tier {
            Tier::Ic => Err(format!("{} is a division, which has no other parent to move to", self.name(unit))),
            _ if self.tier(parent) == tier => Ok(parent),
            _ => {
                Err(format!("{} can go only under a unit of tier {}, and {name} is none", self.name(unit), tier.name()))
            }
        }
    }
}
