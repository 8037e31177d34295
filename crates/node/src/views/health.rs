//! What is wrong with a unit's radios. Presence, fixes and batteries are in the picture, and the rest is [passed up](crate::peer).

use std::collections::BTreeMap;

use echelon_api::{Fault, FaultKind, Health, Reply, UnitQuery};
use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::NodeId;

use super::View;
use super::listing::{Lane, Read, Rows};
use crate::client::Outcome;
use crate::wire::Faults;

/// A TAK handset at rest may report only every three minutes.
const FIX_LASTS: Time = 5 * 60 * SECOND;
const BATTERY: &str = "battery_pct";
const BATTERY_LOW_PCT: f64 = 20.0;

struct HealthRows {
    all: Health,
    told: Faults,
    battery_place: Option<usize>,
    rows: BTreeMap<(FaultKind, String, NodeId), (Option<String>, String)>,
}

fn advice(kind: FaultKind) -> &'static str {
    match kind {
        FaultKind::Absent => "Out of contact",
        FaultKind::WireFormat => "Its program has another wire format. Install this incident's build",
        FaultKind::Modem => "A modem fails, or can't hear its net. Its status says which",
        FaultKind::Alarm => "Its alarm fails. Its status says why",
        FaultKind::DiskFailing => "Its disk fails, so it confirms no order",
        FaultKind::DiskFilling => "Its disk will be full within a week",
        FaultKind::PoorLink => "Its link loses most packets. Check its antenna",
        FaultKind::LowBattery => "Its battery is low",
        FaultKind::NoFix => "No position from the last 5 minutes",
        FaultKind::Unlisted => "There are more faults below it. Ask its own node",
    }
}

impl Rows for HealthRows {
    fn add(&mut self, view: &View, node: NodeId) {
        let tree = &view.incident.tree;
        let is_device = tree.is_device(node);
        let is_absent =
            node != view.me && if is_device { !view.replica.is_present(node) } else { view.is_out_of_reach(node) };
        // Anyone can claim another wire format, so that is believed only of a node that is not heard in this one.
        let told = self.told.of(node).filter(|&kind| is_absent || kind != FaultKind::WireFormat);
        let mut kinds = Vec::from_iter(told.chain(is_absent.then_some(FaultKind::Absent)));
        let mut battery = None;
        if is_device {
            let (_, latest) = view.replica.latest(node);
            let has_fix = latest.fix.is_some_and(|fix| fix.at >= Some(view.now - FIX_LASTS));
            kinds.extend((!is_absent && !has_fix).then_some(FaultKind::NoFix));
            let steps = latest.readings.iter().find(|&(place, _)| Some(usize::from(place)) == self.battery_place);
            let readings = &view.incident.settings.catalogue.readings;
            battery = steps.map(|(place, steps)| readings[usize::from(place)].value(steps.into()));
            kinds.extend(battery.filter(|&pct| pct <= BATTERY_LOW_PCT).map(|_| FaultKind::LowBattery));
        }
        for kind in kinds {
            let text = match (kind, battery) {
                (FaultKind::LowBattery, Some(pct)) => format!("Its battery is at {pct}%"),
                (FaultKind::Absent, _) if is_device && view.is_off_shift(node) => {
                    "Out of contact, and off shift".into()
                }
                (FaultKind::Absent, _) if !is_device => "No path to its relay".into(),
                _ => advice(kind).to_owned(),
            };
            let unit = view.replica.parent_of(node).filter(|_| !tree.is_post(node)).map(|unit| view.name(unit));
            self.rows.insert((kind, view.name(node), node), (unit, text));
        }
    }

    fn finish(self: Box<Self>) -> Reply {
        let row = |((fault, name, _), (unit, text))| Fault { name, unit, fault, text };
        Reply::Health(Health { faults: self.rows.into_iter().map(row).collect(), ..self.all })
    }
}

impl View<'_> {
    pub(super) fn health(&self, query: &UnitQuery) -> Outcome<Read> {
        self.require_ready(query.stale)?;
        let (tree, node) = (&self.incident.tree, self.own_or_below(query.unit.as_deref(), "health")?);
        let devices = self.replica.members(node);
        let below = if self.is_device { IdSet::default() } else { tree.units_in(tree.place(node)) };
        // A node that has no way up is at fault itself, whatever it knows of those below it.
        let above = self.replica.units_above().chain(tree.other_post(self.me)).filter(|_| node == self.me);
        let has_relay = |&unit: &NodeId| !tree.is_hosted(unit) && !tree.is_retired(unit);
        let below = below.iter().map(NodeId).filter(|&unit| self.replica.is_in_picture(unit));
        let relays: IdSet = below.chain(above).chain([node]).filter(has_relay).map(|unit| unit.0).collect();

        let (stale, unheard) = self.staleness(node);
        let rows = HealthRows {
            all: Health { unit: self.name(node), devices: devices.len(), faults: Vec::new(), stale, unheard },
            told: self.peers.faults(),
            battery_place: self.incident.settings.catalogue.readings.iter().position(|kind| kind.name == BATTERY),
            rows: BTreeMap::new(),
        };
        Ok(Read::listing(Lane::Picture, IdSet::union([devices, relays]), rows))
    }
}
