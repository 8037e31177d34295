//! Finds the faults of this machine's equipment, which the node passes up for `health`.

use std::collections::BTreeMap;

use echelon_api::{Doubt, FaultKind, Status};
use echelon_incident::{NodeId, Topology};
use echelon_node::{Cause, Micros, Mismatch};

/// Twice the loss that radios are expected to have.
const POOR_LOSS: f64 = 0.6;
/// A link is poor only if it is so at this many looks in a row, so that a burst of losses is no fault.
const POOR_LOOKS: u32 = 3;
/// A node that can't link keeps trying, so one that has not for this long has been mended or switched off.
const MISMATCH_LASTS: Micros = 120_000_000;

#[derive(Default)]
pub struct Equipment {
    poor_looks: u32,
    /// When each node last claimed another wire format.
    other_wires: BTreeMap<NodeId, Micros>,
}

fn kind_of(doubt: &Doubt) -> Option<FaultKind> {
    match doubt.code.as_str() {
        Doubt::ALARM_FAILING => Some(FaultKind::Alarm),
        "disk_filling" => Some(FaultKind::DiskFilling),
        "store_unread" => Some(FaultKind::DiskFailing),
        "maybe_wrong_channel" => Some(FaultKind::Modem),
        code => code.starts_with("radio_").then_some(FaultKind::Modem),
    }
}

impl Equipment {
    pub fn note(&mut self, now: Micros, tree: &Topology, Mismatch { peer, cause, .. }: Mismatch) {
        if matches!(cause, Cause::Wire(_)) && tree.has(peer) {
            self.other_wires.insert(peer, now);
        }
    }

    pub fn look(&mut self, now: Micros, me: NodeId, status: &Status) -> Vec<(FaultKind, NodeId)> {
        let mut uplinks = status.links.iter().filter(|link| link.role == "parent");
        let is_poor = uplinks.any(|link| link.up && link.loss_out.max(link.loss_in) > POOR_LOSS);
        self.poor_looks = if is_poor { self.poor_looks.saturating_add(1) } else { 0 };
        self.other_wires.retain(|_, at| now < *at + MISMATCH_LASTS);
        let own = (status.doubts.iter().filter_map(kind_of))
            .chain(status.cannot_save.then_some(FaultKind::DiskFailing))
            .chain((self.poor_looks >= POOR_LOOKS).then_some(FaultKind::PoorLink));
        own.map(|kind| (kind, me)).chain(self.other_wires.keys().map(|&peer| (FaultKind::WireFormat, peer))).collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    fn status(loss_in: f64, codes: &[&str]) -> Status {
        let link = |role, loss_in| json!({"peer": "p", "up": true, "role": role, "loss_out": 0.3, "loss_in": loss_in, "sent_bytes": 0, "received_bytes": 0});
        let (links, doubts) = (
            [link("parent", loss_in), link("child", 0.9)],
            Vec::from_iter(codes.iter().map(|code| Doubt::new(code, ""))),
        );
        from_value(
            json!({"node": "n", "tier": "crew", "state": "ready", "links": links, "counters": {}, "doubts": doubts}),
        )
        .unwrap()
    }

    #[test]
    fn only_an_uplink_that_stays_poor_is_a_fault() {
        let mut equipment = Equipment::default();
        let faults =
            [0.8, 0.8, 0.4, 0.8, 0.8, 0.8, 0.3].map(|loss| equipment.look(0, NodeId(1), &status(loss, &[])).len());
        assert_eq!(faults, [0, 0, 0, 0, 0, 1, 0]);
    }

    #[test]
    fn only_the_doubts_of_equipment_are_faults() {
        let status = status(0.3, &["radio_unplugged", "maybe_off_shift", "disk_filling"]);
        let faults = Equipment::default().look(0, NodeId(1), &status);
        assert_eq!(faults, [(FaultKind::Modem, NodeId(1)), (FaultKind::DiskFilling, NodeId(1))]);
    }
}
