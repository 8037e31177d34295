//! Names as they were. A name can pass to another radio or unit, and a post's revocation can void one.

use echelon_crdt::IdSet;
use echelon_incident::{NodeId, name};

use crate::client::{Outcome, bad_request};
use crate::disk::record::{Fact, Noted, Record};
use crate::views::View;

struct Voided {
    number: u64,
    node: NodeId,
    name: String,
    parent: NodeId,
}

pub struct Names<'a> {
    view: &'a View<'a>,
    record: Record<'a>,
    /// From the top of the tree down, and then oldest first.
    voided: Vec<Voided>,
}

impl<'a> Names<'a> {
    pub fn read(view: &'a View<'a>, record: Record<'a>) -> Outcome<Self> {
        let (tree, mut voided) = (&view.incident.tree, Vec::new());
        for Noted { number, fact, nodes, .. } in record.voided()?.into_iter().filter(|it| tree.are_nodes(&it.nodes)) {
            let Fact::Voided { name, parent } = fact else { continue };
            voided.extend(nodes.iter().map(NodeId).map(|node| Voided { number, node, name: name.clone(), parent }));
        }
        voided.sort_by_key(|it| tree.tier(it.node));
        Ok(Self { view, record, voided })
    }

    /// In the entry with this number. A voided id can be given out again.
    pub fn at(&self, number: u64, node: NodeId) -> String {
        let former = || self.voided.iter().filter(|it| it.node == node);
        let is_nameless = || {
            self.view.incident.tree.listing(node).is_none() && !self.view.replica.amendments.enrolled().contains(node.0)
        };
        let then = former().find(|it| it.number >= number).or_else(|| former().next_back().filter(|_| is_nameless()));
        then.map_or_else(|| self.view.name(node), |it| it.name.clone())
    }

    /// The units, or else the radios, that have had this name.
    fn bearers(&self, name: &str, are_units: bool) -> Outcome<Vec<NodeId>> {
        let (replica, tree) = (self.view.replica, &self.view.incident.tree);
        let mut all = name::matching(name, self.voided.iter().map(|it| (it.node, it.name.as_str())));
        let latest = replica.find(name);
        // A unit's code means that unit alone.
        let call_sign = latest.filter(|&node| tree.is_device(node)).map(|radio| replica.name(radio));
        all.extend(replica.namesakes(call_sign.as_deref().unwrap_or(name)).into_iter().chain(latest));
        // A line has a radio's code if this node lacks its enrolment.
        all.extend(tree.find_code(name).filter(|&node| all.is_empty() && tree.is_device(node)));
        let Some(&any) = all.last() else { return Err(self.view.unknown_name(name)) };
        all.retain(|&node| tree.is_unit(node) == are_units);
        if all.is_empty() {
            let (name, [is, is_not]) =
                (self.at(u64::MAX, any), if are_units { ["device", "unit"] } else { ["unit", "device"] });
            return Err(bad_request(format!("{name} is a {is}; give it as the {is}, not the {is_not}")));
        }
        Ok(all)
    }

    pub fn radios_named(&self, name: &str) -> Outcome<IdSet> {
        Ok(self.bearers(name, false)?.into_iter().map(|radio| radio.0).collect())
    }

    /// An investigator must not lose a device's lines because it has since been moved.
    pub fn ever_in(&self, name: &str) -> Outcome<IdSet> {
        let (replica, tree, named) = (self.view.replica, &self.view.incident.tree, self.bearers(name, true)?);
        let moved = tree.changes().iter().filter(|held| held.change.is_move()).map(|held| held.change.unit);
        let former = moved.filter(|&other| named.iter().any(|&unit| tree.has_ever_commanded(unit, other)));
        let mut tops = Vec::from_iter(former.chain(named.iter().map(|&unit| tree.place(unit))));
        for it in self.voided.iter().filter(|it| tree.is_unit(it.node) && tree.is_unit(it.parent)) {
            tops.extend(tops.iter().any(|&top| tree.contains(top, it.parent)).then_some(it.node));
        }
        let units = IdSet::union(tops.iter().map(|&top| tree.units_in(top)));
        let enrolled = IdSet::union([replica.amendments.enrolled(), &self.voided.iter().map(|it| it.node.0).collect()]);
        let devices =
            |&top: &NodeId| [tree.listed_in(top), tree.spares_in(top).intersection(&enrolled), replica.placed_in(top)];
        // The deputy has the top's place, and is in no unit.
        let named = named.iter().map(|unit| unit.0).collect();
        Ok(IdSet::union(tops.iter().flat_map(devices).chain([self.record.visitors(&units)?, units, named])))
    }
}
