//! A relay moves to a new address, and can't tell a child that no one knows where to dial.

use rustix::process::Signal;

use crate::common::eventually;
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

/// The team's relay is where no one dials it, as behind NAT.
#[test]
fn a_team_whose_division_has_burnt_learns_of_its_move_to_a_new_one() {
    let mut ground = Ground::made(24_140, &[",,", "Alpha,,", "Alpha,T1,", "Alpha,T1,Ash"], "Alpha,T1,Ash,a1,-,", "");
    ground.start("ic Alpha Ash a1");
    let elsewhere = ground.command(&format!("node incident/nodes/T1 --api 127.0.0.1:0 --listen {}:24148", host()));
    ground.start_with("T1", elsewhere);
    ground.roll_call(&ground.evacuate("Alpha"), "a1", "");
    ground.stop("Alpha", Signal::KILL);
    ground.ok(&format!("unit add Bravo --under ic --address {}:24149", host()));
    ground.start("Bravo");
    ground.ok("unit move T1 --under Bravo");
    ground.assert_evacuates("Bravo", "a1");
}

#[test]
fn a_radio_whose_crew_has_burnt_finds_one_that_was_added_since() {
    let mut ground = Ground::made(24_150, &[",,", "Alpha,,", "Alpha,T1,", "Alpha,T1,Ash"], "Alpha,T1,Ash,a1,-,", "");
    ground.start("ic Alpha T1 Ash a1");
    ground.roll_call(&ground.evacuate("Alpha"), "a1", "");
    ground.stop("Ash", Signal::KILL);
    ground.ok(&format!("unit add Birch --under T1 --address {}:24159", host()));
    ground.start("Birch");
    ground.ok("order reassign a1 --to Birch");
    ground.until("status a1", |status| status["parent"] == "Birch");
    ground.assert_evacuates("a1", "a1");
}

#[test]
fn a_relay_listens_at_the_address_that_it_has_been_given() {
    let mut ground = with_a_dozer(24_160, "");
    ground.stop("dozer", Signal::KILL);
    let new = std::net::Ipv4Addr::from_bits(host().to_bits() | 0x80_0000);
    ground.ok(&format!("unit address Alpha {new}:24161"));
    ground.until("status", |_| ground.folder("Alpha").bound().is_some_and(|bound| bound.listen.ip() == new));
    ground.start("dozer");
    ground.assert_evacuates("dozer", "dozer");
}

/// Bug 2340. The radio dials every other unit at a dead address, so only its crew's new relay can tell it.
#[test]
fn a_radio_that_reaches_no_other_unit_is_summoned_by_its_crews_new_relay() {
    let mut ground = Ground::made(24_170, &[",,", "Alpha,,", "Alpha,T1,", "Alpha,T1,Ash"], "Alpha,T1,Ash,a1,-,", "");
    ground.start("ic Alpha T1 Ash");
    let astray = ["ic", "Alpha", "T1"].map(|unit| format!("--peer {unit}={}:24178", host())).join(" ");
    let radio = ground.command(&format!("node incident/nodes/a1 --api 127.0.0.1:0 {astray}"));
    ground.start_with("a1", radio);
    ground.roll_call(&ground.evacuate("Alpha"), "a1", "");
    // No read shows that the crew has left the address with its team.
    std::thread::sleep(std::time::Duration::from_secs(10));
    ground.stop("Ash", Signal::KILL);
    ground.ok(&format!("unit replace Ash --address {}:24179 --out incident/nodes/Spare", host()));
    ground.start("Spare");
    ground.assert_evacuates("Alpha", "a1");
}

/// A stolen `ic` has given Ash a relay at another address, and a1 has linked to it. That relay is now off, and the post is revoked.
/// The true relay has never run, so it can't call the radio back.
fn after_a_thiefs_replacement(port: u16) -> Ground {
    let (units, deputy) = ([",,", "Alpha,,", "Alpha,T1,", "Alpha,T1,Ash"], format!("--deputy={}:{}", host(), port + 9));
    let mut ground = Ground::made(port, &units, "Alpha,T1,Ash,a1,-,", &deputy);
    ground.start("ic ic2 Alpha T1");
    ground.until("status", |status| status["state"] == "ready");
    // A revocation that keeps some deed has a shorter part that rules on none, and the radio is sent only that.
    ground.ok("order notice Alpha Briefing");
    let list = ground.until("post deeds ic --back 0 --node ic2", |list| list["deeds"][0].is_object());
    let last = list["deeds"][0]["id"].as_str().unwrap();
    let address = format!("{}:{}", host(), port + 8);
    ground.ok(&format!("unit replace Ash --address {address} --out incident/nodes/Thief"));
    ground.start("Thief a1");
    ground.until("summary --node ic2", |summary| summary["present"] == 1);
    ["Thief", "ic"].into_iter().for_each(|node| _ = ground.stop(node, Signal::KILL));
    ground.ok(&format!("post revoke ic --back 0 --after {last} --stale --unsure void --node ic2"));
    ground.until("units --node T1", |list| !list.to_string().contains(&address));
    ground
}

fn assert_true_relay_evacuates_a1(ground: &mut Ground) {
    ground.start("Ash");
    let id = ground.json("order evacuate Alpha Leave --node ic2")["id"].as_str().unwrap().to_owned();
    eventually(|| ground.shows("a1", &id).then_some(()));
}

/// Bug 3011.
#[test]
fn a_radio_leaves_the_address_that_a_stolen_post_gave_its_crew() {
    assert_true_relay_evacuates_a1(&mut after_a_thiefs_replacement(24_180));
}

#[test]
fn a_radio_leaves_a_thiefs_relay_that_goes_on_answering_it() {
    let mut ground = after_a_thiefs_replacement(24_190);
    ground.start("Thief");
    ground.until("status Thief", |status| {
        status["links"].as_array().unwrap().iter().any(|link| link["peer"] == "a1" && link["up"] == true)
    });
    assert_true_relay_evacuates_a1(&mut ground);
}
