//! Troubles of several steps that are aimed at the same nodes. Steps drawn one by one would seldom line up so.

use echelon_incident::NodeId;
use rand::Rng;

use super::draft::{Choices, Draft};

pub(super) const ALL: [fn(&mut Draft); 6] =
    [cleared_mayday, flood, many_starts, crossed_reassignment, traceless_rollback, swapped_disks];

pub(super) const LOST_DISK: Choices = &[("disk", &["\"empty\"", "\"old\""])];
const SHORT_STOP: Choices = &[("for_s", &["0.1", "3"])];

/// A mayday is cleared on its device or above it. The device may then move, lose its disk or get a new radio.
fn cleared_mayday(draft: &mut Draft) {
    let (at_s, device) = (draft.quiet_moment(), draft.device(NodeId::IC));
    mayday(draft, at_s, device);
    let clearer = above(draft, device);
    let cleared_s = at_s + draft.pick(&[1.0, 3.0, 20.0]);
    draft.step_on(cleared_s, "clear", &[clearer]);
    let then_s = cleared_s + draft.pick(&[-1.0, 0.0, 1.0, 10.0]);
    match draft.rng.random_range(0..4) {
        0 => walk(draft, then_s, device),
        1 => draft.step_on(then_s, "replace", &[device]),
        2 => {
            let victim = draft.pick(&[device, clearer]);
            draft.step_on(then_s + 0.25, "kill", &[victim]);
            draft.some(SHORT_STOP, 1.0);
            draft.some(LOST_DISK, 1.0);
        }
        _ => {}
    }
}

/// One device sends more than its links carry, and a mayday has to get past that.
fn flood(draft: &mut Draft) {
    let (at_s, device) = (draft.moment(), draft.device(NodeId::IC));
    draft.step_on(at_s, "burst", &[device]);
    draft.some(
        &[("count", &["100", "200", "500"]), ("over_s", &["0", "10", "40"]), ("text_bytes", &["0", "40", "200"])],
        1.0,
    );
    let unit = above(draft, device);
    let (other, later_s) = (draft.device(unit), draft.pick(&[1.0, 12.0]));
    mayday(draft, at_s + later_s, other);
}

/// A device or a unit above it starts again and again, perhaps out of reach, while a mayday waits.
fn many_starts(draft: &mut Draft) {
    let (at_s, device) = (draft.moment(), draft.device(NodeId::IC));
    let (every_s, times) = (draft.pick(&[0.3, 1.0]), draft.pick(&[8, 20, 60]));
    let unit = above(draft, device);
    let node = draft.pick(&[device, unit]);
    if draft.rng.random_bool(0.5) {
        isolate(draft, at_s, node, every_s * f64::from(times) + 2.0);
    }
    mayday(draft, at_s, device);
    draft.step_on(at_s + 1.0, "kill", &[node]);
    draft.repeat(every_s, times);
    draft.key("for_s", 0.1);
}

/// A device, or a unit that it is in, is reassigned at about the time that it moves by itself or is reassigned again.
fn crossed_reassignment(draft: &mut Draft) {
    let (at_s, device) = (draft.moment(), draft.device(NodeId::IC));
    if draft.rng.random_bool(0.5) {
        let (node, for_s) = (above(draft, device), draft.pick(&[5.0, 30.0]));
        isolate(draft, at_s - 2.0, node, for_s);
    }
    let reassign = |draft: &mut Draft, at_s| {
        let issuers: Vec<_> = draft.tree.lineage(device).skip(2).collect();
        let issuer = draft.pick(&issuers);
        let targets: Vec<_> = draft.tree.lineage(device).take_while(|&node| node >= issuer).chain([device]).collect();
        let target = draft.pick(&targets);
        draft.step_on(at_s, "command", &[target]);
        draft.command(issuer, "reassign");
    };
    reassign(draft, at_s);
    let then_s = at_s + draft.pick(&[-1.0, 0.0, 0.1, 2.0, 15.0]);
    if draft.rng.random_bool(0.7) { walk(draft, then_s, device) } else { reassign(draft, then_s) }
}

/// A unit gives an order and hears a mayday behind a ridge. Some or all there then go back to disks from before that.
fn traceless_rollback(draft: &mut Draft) {
    let (at_s, unit) = (draft.moment(), draft.unit());
    let span_s = draft.pick(&[2.0, 8.0]);
    if unit != NodeId::IC {
        let for_s = span_s + draft.pick(&[1.0, 30.0]);
        draft.step_on(at_s, "cut", &[unit]);
        draft.key("for_s", for_s);
    }
    order(draft, at_s + 0.5, unit);
    let device = draft.device(unit);
    mayday(draft, at_s + 0.5, device);
    let chance = draft.pick(&[0.5, 0.9, 1.0]);
    let mut victims: Vec<_> = draft.tree.nodes().filter(|&node| draft.tree.contains(unit, node)).collect();
    victims.retain(|_| draft.rng.random_bool(chance));
    draft.step_on(at_s + span_s, "kill", &victims);
    draft.word("disk", "old");
    draft.key("old_by_s", span_s);
    draft.some(SHORT_STOP, 1.0);
    order(draft, at_s + span_s + 4.0, unit);
}

/// An issuer goes back and forth between two disks, and gives an order on each. One of those may go unheard.
fn swapped_disks(draft: &mut Draft) {
    let (at_s, issuer) = (draft.moment(), draft.unit());
    let (every_s, times) = (draft.pick(&[3.0, 12.0]), draft.rng.random_range(2..=4));
    draft.step_on(at_s, "kill", &[issuer]);
    draft.repeat(every_s, times);
    draft.word("disk", "swapped");
    draft.key("for_s", 0.1);
    order(draft, at_s + every_s / 2.0, issuer);
    draft.repeat(every_s, times);
    if draft.rng.random_bool(0.7) {
        let turn = draft.pick(&[0.0, 0.0, 1.0]);
        isolate(draft, at_s + turn * every_s, issuer, every_s);
    }
}

/// A device joins another crew without walking there. It then raises a mayday, and is ordered out.
pub(super) fn guest(draft: &mut Draft) {
    let (at_s, device) = (draft.moment() / 2.0, draft.device(NodeId::IC));
    draft.step_on(at_s, "stay", &[device]);
    draft.some(&[("for_s", &["8", "30", "90"])], 0.4);
    if draft.rng.random_bool(0.5) {
        walk(draft, at_s + 1.0, device);
    } else {
        draft.step_on(at_s + 1.0, "command", &[device]);
        draft.command(NodeId::IC, "reassign");
    }
    let then_s = at_s + draft.pick(&[2.0, 6.0, 20.0]);
    mayday(draft, then_s, device);
    order(draft, then_s, NodeId::IC);
}

/// A device shows an order, and is off while that is cancelled. It comes back without the entry, and perhaps elsewhere.
pub(super) fn lost_entry(draft: &mut Draft) {
    let (at_s, device) = (draft.quiet_moment() / 2.0, draft.device(NodeId::IC));
    let target = above(draft, device);
    let issuers: Vec<_> = draft.tree.lineage(target).filter(|&node| node != device).collect();
    let (issuer, shown_s) = (draft.pick(&issuers), draft.pick(&[2.0, 8.0]));
    draft.step_on(at_s, "command", &[target]);
    draft.word("issuer", &draft.tree.name(issuer));
    draft.key("cancel_after_s", shown_s + 1.0);
    if draft.rng.random_bool(0.3) {
        walk(draft, at_s + shown_s / 2.0, device);
    }
    draft.step_on(at_s + shown_s, "kill", &[device]);
    draft.some(&[("for_s", &["2", "10"])], 1.0);
    draft.some(LOST_DISK, 1.0);
}

/// A caller goes round its crew, which goes round its team twice. The caller's last report comes as the crew's uplink fails again.
pub(super) fn second_detour(draft: &mut Draft) {
    let (at_s, device) = (draft.moment() / 10.0, draft.device(NodeId::IC));
    let crew = draft.tree.parent(device).expect("a device has a crew");
    draft.step_on(at_s, "cut_uplink", &[device]);
    mayday(draft, at_s, device);
    let first_s = draft.pick(&[20.0, 30.0]);
    draft.step_on(at_s, "cut_uplink", &[crew]);
    draft.key("for_s", first_s);
    let again_s = at_s + first_s + draft.pick(&[5.0, 15.0]);
    draft.step_on(again_s, "cut_uplink", &[crew]);
    draft.step_on(again_s + 0.2, "burst", &[device]);
    draft.word("class", "telemetry");
    draft.key("over_s", 0);
    // It then saves nothing more, whatever the load.
    draft.step_on(again_s + 0.5, "disk_full", &[device]);
}

/// The device, or a unit above its home.
fn above(draft: &mut Draft, device: NodeId) -> NodeId {
    let lineage: Vec<_> = draft.tree.lineage(device).collect();
    draft.pick(&lineage)
}

/// Cuts a node off from its children too.
fn isolate(draft: &mut Draft, at_s: f64, node: NodeId, for_s: f64) {
    let nodes: Vec<_> = draft.tree.children(node).chain([node]).collect();
    draft.step_on(at_s, "cut", &nodes);
    draft.key("for_s", for_s);
}

pub(super) fn mayday(draft: &mut Draft, at_s: f64, device: NodeId) {
    draft.step_on(at_s, "burst", &[device]);
    draft.word("kind", "mayday");
    draft.key("over_s", 0);
}

fn walk(draft: &mut Draft, at_s: f64, device: NodeId) {
    draft.step_on(at_s, "move", &[device]);
    draft.word("to", "any");
}

fn order(draft: &mut Draft, at_s: f64, unit: NodeId) {
    draft.step_on(at_s, "command", &[unit]);
    draft.command(unit, "evacuate");
}
