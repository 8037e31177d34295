//! Troubles that could make a roll call look complete when it is not.

use echelon_incident::NodeId;

use super::draft::Draft;

pub(super) const ALL: [fn(&mut Draft); 3] = [newcomer_behind_a_ridge, revoked_target, latecomer];

/// A device joins a crew that has long been cut off, or whose relay has, and a unit above that is then evacuated.
fn newcomer_behind_a_ridge(draft: &mut Draft) {
    let (at_s, member, newcomer) = (draft.moment() / 4.0, draft.device(NodeId::IC), draft.device(NodeId::IC));
    let crew = draft.tree.parent(member).expect("a device has a crew");
    let verb = draft.pick(&["cut", "kill"]);
    draft.step_on(at_s, verb, &[crew]);
    draft.key("for_s", 120);
    join(draft, at_s + 2.0, newcomer, crew);
    let later_s = draft.pick(&[20.0, 80.0, 80.0]);
    evacuate(draft, at_s + later_s, crew);
}

/// A radio is revoked while it has yet to confirm an evacuation, or while another has.
fn revoked_target(draft: &mut Draft) {
    let (at_s, missing) = (draft.quiet_moment(), draft.device(NodeId::IC));
    draft.step_on(at_s - 3.0, "cut", &[missing]);
    draft.key("for_s", 40);
    let target = evacuate(draft, at_s, missing);
    let other = if draft.tree.is_unit(target) { draft.device(target) } else { missing };
    let (revoked, later_s) = (draft.pick(&[missing, other]), draft.pick(&[3.0, 10.0]));
    draft.step_on(at_s + later_s, "replace", &[revoked]);
    draft.some(&[("revoked_for_s", &["2", "20"])], 1.0);
}

/// A device joins a crew at about the time that its evacuation expires, and restarts before anyone has heard.
fn latecomer(draft: &mut Draft) {
    let (at_s, member, device) = (draft.moment(), draft.device(NodeId::IC), draft.device(NodeId::IC));
    let crew = draft.tree.parent(member).expect("a device has a crew");
    draft.step_on(at_s, "cut", &[member, device]);
    draft.key("for_s", 12);
    draft.step_on(at_s, "command", &[crew]);
    draft.key("expires_s", 5);
    let later_s = draft.pick(&[2.0, 8.0]);
    join(draft, at_s + later_s, device, crew);
    draft.step_on(at_s + 10.0, "kill", &[device]);
    draft.key("for_s", 0.1);
}

fn join(draft: &mut Draft, at_s: f64, device: NodeId, crew: NodeId) {
    draft.step_on(at_s, "move", &[device]);
    draft.word("to", &draft.tree.name(crew));
}

/// Returns the target, which is the node or a unit above it.
fn evacuate(draft: &mut Draft, at_s: f64, node: NodeId) -> NodeId {
    let lineage: Vec<_> = draft.tree.lineage(node).collect();
    let target = draft.pick(&lineage);
    let issuers: Vec<_> = draft.tree.lineage(target).filter(|&unit| draft.tree.is_unit(unit)).collect();
    let issuer = draft.pick(&issuers);
    draft.step_on(at_s, "command", &[target]);
    draft.command(issuer, "evacuate");
    target
}
