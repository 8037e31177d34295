//! A relay moves to a new address, and can't tell a child that no one knows where to dial.

use rustix::process::Signal;

use crate::ground::{Ground, host};

/// No crew runs, so a search would find none.
fn with_a_dozer(port: u16, options: &str) -> Ground {
    let units = [",,", "Alpha,,", "Alpha,-,Ash"];
    let mut ground = Ground::made(port, &units, "Alpha,-,-,dozer,-,\nAlpha,-,Ash,-,,", options);
    ground.start("ic Alpha dozer");
    ground.roll_call(&ground.evacuate("Alpha"), "dozer", "");
    ground
}

fn replace_alpha(ground: &mut Ground, port: u16, options: &str) {
    ground.ok(format!("unit replace Alpha --address {}:{port} --out incident/nodes/Spare {options}", host()).trim());
    ground.start("Spare");
}

#[test]
fn a_dozer_beside_nets_finds_the_spare_of_a_burnt_relay() {
    let mut ground = with_a_dozer(24_100, "--nets crew");
    ground.stop("Alpha", Signal::KILL);
    replace_alpha(&mut ground, 24_109, "");
    ground.assert_evacuates("dozer", "dozer");
}

#[test]
fn a_dozer_with_no_crew_in_range_leaves_a_stolen_relay_for_its_spare() {
    let mut ground = with_a_dozer(24_110, "");
    replace_alpha(&mut ground, 24_119, "--stolen");
    ground.assert_evacuates("dozer", "dozer");
}

#[test]
fn a_dozer_that_was_off_learns_the_key_of_the_post_that_gave_the_address() {
    let mut ground = with_a_dozer(24_120, "");
    ["dozer", "Alpha", "ic"].into_iter().for_each(|node| _ = ground.stop(node, Signal::KILL));
    ground.ok("post replace ic");
    ground.start("ic");
    ground.until("status", |status| status["state"] == "ready");
    replace_alpha(&mut ground, 24_129, "");
    ground.start("dozer");
    ground.assert_evacuates("dozer", "dozer");
}

/// The crew's relay is where no one dials it, as behind NAT, and its device has no other crew to ask.
#[test]
fn a_crew_and_its_device_each_find_a_parent_that_can_not_dial_them() {
    let mut ground = Ground::made(24_130, &[",,", "Alpha,,", "Alpha,-,Ash"], "Alpha,-,Ash,a1,-,", "");
    ground.start("ic Alpha Ash a1");
    ground.roll_call(&ground.evacuate("Alpha"), "a1", "");
    ["Alpha", "Ash"].into_iter().for_each(|node| _ = ground.stop(node, Signal::KILL));
    replace_alpha(&mut ground, 24_139, "");
    let elsewhere = ground.command(&format!("node incident/nodes/Ash --api 127.0.0.1:0 --listen {}:24138", host()));
    ground.start_with("Ash", elsewhere);
    ground.until("status Ash", |status| status["links"][0]["up"] == true);

    ground.ok(&format!("unit address Ash {}:24138", host()));
    ground.assert_evacuates("Alpha", "a1");
}
