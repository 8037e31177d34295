//! Commands and critical events whose only copies are on nodes that a move has left with no need of them.

use echelon_api::{Answer, CommandKind, CommandState, NewCommand};
use echelon_incident::Settings;
use echelon_radio::LinkOverride;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const ELSEWHERE: &str = "d1-s2-c1";

fn walk_over(cluster: &mut Cluster, crew: &str) {
    cluster.walk(DEVICE, crew);
    cluster.at(DEVICE).call(place(crew)).unwrap();
}

/// The device leaves its team, and then every node outside that team loses its disk. `ic` gets `disk` for its own.
fn strand(cluster: &mut Cluster, disk: StartDisk) {
    walk_over(cluster, ELSEWHERE);
    cluster.run_for(MINUTE);
    let lost = ["d1", "d1-s2", ELSEWHERE, "d1-s2-c1-u1", "d1-s2-c1-u2", DEVICE];
    lost.into_iter().for_each(|node| cluster.kill(node));
    cluster.restart("ic", disk);
    lost.into_iter().for_each(|node| cluster.start(node, StartDisk::Empty));
    walk_over(cluster, ELSEWHERE);
}

#[test]
fn a_command_follows_a_device_out_of_the_only_team_that_holds_it() {
    let mut cluster = Cluster::ready("1x2x1x2", 1);
    let id = cluster.at("ic").evacuate(DEVICE);
    cluster.expect_delivery(DEVICE, &id);
    strand(&mut cluster, StartDisk::Empty);
    cluster.expect_delivery(DEVICE, &id);
}

#[test]
fn a_cancellation_returns_to_its_issuer_from_there() {
    let mut cluster = Cluster::ready("1x2x1x2", 1);
    cluster.kill(DEVICE);
    let id = cluster.at("ic").evacuate(DEVICE);
    let old = cluster.snapshot("ic");
    cluster.at("ic").call(cancel(&id)).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.start(DEVICE, StartDisk::Kept);
    strand(&mut cluster, old);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).command.state, CommandState::Cancelled);
}

#[test]
fn a_device_brings_its_old_team_the_command_that_all_there_have_lost() {
    let mut cluster = Cluster::ready("1x2x1x2", 1);
    let ridge = cluster.cut(STRIKE);
    cluster.kill(MATE);
    let id = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.expect_delivery(DEVICE, &id);
    [STRIKE, CREW].into_iter().for_each(|unit| cluster.kill(unit));
    walk_over(&mut cluster, ELSEWHERE);
    cluster.mend(ridge);
    [STRIKE, CREW].into_iter().for_each(|unit| cluster.start(unit, StartDisk::Empty));
    cluster.start(MATE, StartDisk::Kept);
    cluster.expect_delivery(MATE, &id);
}

#[test]
fn a_critical_event_leaves_the_only_team_that_holds_it_when_word_of_a_move_overtakes_the_comparison() {
    for step in 0..20 {
        let mut cluster = Cluster::ready("1x2x1x2", step);
        cluster.cut(STRIKE);
        let critical = cluster.at(DEVICE).emit_critical("help");
        cluster.run_for(10 * SECOND);
        [STRIKE, CREW].into_iter().for_each(|node| cluster.kill(node));
        cluster.heal();
        cluster.restart(DEVICE, StartDisk::Empty);
        cluster.start(STRIKE, StartDisk::Kept);
        cluster.run_for(step * SECOND / 100);
        walk_over(&mut cluster, ELSEWHERE);
        cluster.expect("ic has the event", |cluster| cluster.at("ic").has_critical(&critical));
    }
}

#[test]
fn a_critical_event_from_an_earlier_start_returns_from_the_team_that_its_device_has_left() {
    let mut cluster = Cluster::ready("1x2x1x2", 1);
    let critical = cluster.at(DEVICE).emit_critical("help");
    cluster.run_for(10 * SECOND);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(20 * SECOND);
    strand(&mut cluster, StartDisk::Empty);
    [STRIKE, CREW].into_iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.expect("ic has the event", |cluster| cluster.at("ic").has_critical(&critical));
}

#[test]
fn a_reassignments_receipt_goes_with_the_first_frames_to_the_new_crew() {
    let mut cluster = Cluster::ready("1x2x1x2", 1);
    let slow = LinkOverride { delay_ms: Some(1000.0), loss: Some(0.0), ..LinkOverride::default() };
    let reassign = NewCommand { kind: CommandKind::Reassign, to: Some(ELSEWHERE.to_owned()), ..evacuation(DEVICE) };
    let id = cluster.at("ic").issue(reassign);
    cluster.expect_delivery(DEVICE, &id);
    cluster.walk(DEVICE, ELSEWHERE);
    cluster.change_uplink(DEVICE, slow);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&id).applied, 1);
}

#[test]
fn an_answer_that_a_detour_left_in_the_division_that_its_device_joins_does_not_wait_for_a_routine_comparison() {
    const MOVER: &str = "d2-s1-c1-u1";
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let order = cluster.at("ic").evacuate("ic");
    cluster.run_for(20 * SECOND);
    cluster.kill("ic");
    cluster.run_for(30 * SECOND);
    cluster.at(MOVER).call(answer(&order, Answer::Unable)).unwrap();
    cluster.run_for(5 * SECOND);
    ["d2", "d2-s1", "d2-s1-c1"].into_iter().for_each(|unit| cluster.kill(unit));
    cluster.run_for(20 * SECOND);
    cluster.start("ic", StartDisk::Kept);
    cluster.run_for(10 * SECOND);
    cluster.walk(MOVER, CREW);
    cluster.at(MOVER).call(place(CREW)).unwrap();
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&order).unable, [MOVER]);
}

#[test]
fn an_emptied_issuer_is_stale_until_it_has_the_command_that_only_the_old_division_holds() {
    const AWAY: &str = "d2-s1-c1";
    let mut cluster = ready_with("2x1x1x1", Settings { neighbours: false, ..Settings::default() });
    // Every comparison covers a stream's first command.
    let first = cluster.at("ic").evacuate("ic");
    let id = cluster.at("ic").evacuate(DEVICE);
    cluster.expect_delivery(DEVICE, &id);
    walk_over(&mut cluster, AWAY);
    cluster.run_for(MINUTE);
    cluster.change_uplink("d1", LinkOverride { delay_ms: Some(1_000.0), loss: Some(0.0), ..LinkOverride::default() });
    let ridge = cluster.cut("d1");
    let lost = ["ic", "d2", "d2-s1", AWAY, "d2-s1-c1-u1"];
    lost.into_iter().chain([DEVICE]).for_each(|node| cluster.kill(node));
    lost.into_iter().for_each(|node| cluster.start(node, StartDisk::Empty));
    cluster.run_for(MINUTE);
    cluster.mend(ridge);
    cluster
        .expect("ic is current", |cluster| cluster.at("ic").is_ready() && cluster.at("ic").status().unheard.is_empty());
    assert_eq!(cluster.at("ic").standing(), [first, id]);
}
