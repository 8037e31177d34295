//! `ic` is stolen and keeps running.

use std::fs;

use rustix::process::Signal;

use crate::ground::{Ground, host, names};

fn steal_ic(ground: &mut Ground) {
    fs::rename(ground.folder("ic").path(), ground.folder("thief").path()).unwrap();
    ground.stop("ic", Signal::KILL);
    let thief = ground.command("node incident/nodes/thief --api 127.0.0.1:0");
    ground.start_with("thief", thief);
}

/// The dozer works directly for the thief.
fn with_a_dozer(port: u16) -> Ground {
    let (rows, deputy) = ("-,-,Ash,a1,-,\n-,-,-,dozer,-,", format!("--deputy={}:{}", host(), port + 9));
    let mut ground = Ground::made(port, &[",,", "-,-,Ash"], rows, &format!("{deputy} --confirm-rows"));
    ground.start("ic ic2 Ash a1");
    ground.until("summary --node ic2", |summary| summary["present"] == 1);
    steal_ic(&mut ground);
    ground.start("dozer");
    ground.until("summary --node ic2", |summary| summary["present"] == 2 && summary["stale"] != true);
    ground
}

#[test]
fn a_single_resource_leaves_a_stolen_post_for_its_spare_at_another_address() {
    let mut ground = with_a_dozer(21_820);
    ground.ok(&format!("post replace ic --address {}:21828", host()));
    ground.start("ic");
    ground.until("summary", |summary| summary["present"] == 2 && summary["stale"] != true);
    ground.assert_evacuates("ic", "a1 dozer");
}

#[test]
fn a_single_resource_leaves_a_revoked_post_that_has_no_spare() {
    let ground = with_a_dozer(21_840);
    // The list of these does not fit a packet.
    (0..8).for_each(|number| _ = ground.until(&format!("order notice Ash n{number} --node thief"), |_| true));
    let list = ground.until("post deeds ic --back 0 --node ic2", |list| list["deeds"][7].is_object());
    let last = list["deeds"][7]["id"].as_str().unwrap();
    ground.ok(&format!("post revoke ic --back 0 --after {last} --unsure keep --node ic2"));
    ground
        .until("status dozer", |status| [0, 1].map(|post| status["posts"][post]["in_reach"] == true) == [false, true]);
}

#[test]
fn the_authority_shuts_a_stolen_post_out_and_all_that_it_retired_or_revoked_comes_back() {
    let mut ground = Ground::new(21_800);
    ground.refused("unit add ic3 --deputy", "the deputy is named ic2");
    ground.refused("unit add ic2 --deputy --under Alpha", "cannot be used with");
    ground.ok(&format!("unit add ic2 --deputy --address {}:21810", host()));
    ground.ok("enrol a3 --crew Ash");
    ground.start("ic2 a3");
    ground.until("summary --node ic2", |summary| summary["present"] == 4 && summary["stale"] != true);

    steal_ic(&mut ground);
    for misdeed in ["revoke a1", "unit retire Birch --gone", "enrol spy --crew Ash", "unit move Ash --under T2"] {
        ground.until(&format!("{misdeed} --node thief"), |_| true);
    }
    ground.until("status a1", |status| status["revoked"] == true);
    ground.until("status Ash", |status| status["parent"] == "T2");
    ground.refused("post replace ic2 --dir incident/nodes/thief", "only authority.key");
    ground.refused("unit replace ic2 --out usurper --node thief", "authority.key");

    ground.ok(&format!("post replace ic --address {}:21811", host()));
    ground.start("ic");
    let list = ground.until("post deeds ic --node ic2", |list| list["deeds"][4].is_object() && list["stale"] != true);
    let mut deeds = list["deeds"].as_array().unwrap().iter();
    let last = deeds.find(|deed| deed["what"] == "enrolled a3").unwrap()["id"].as_str().unwrap();
    ground.refused("post revoke ic --after 123 --node ic2", "no deed");
    // These were seconds apart, so any may have overtaken another.
    ground.refused(&format!("post revoke ic --after {last} --node ic2"), "(revoked a1)");
    let void = ground.json(&format!("post revoke ic --after {last} --unsure void --node ic2"));
    assert_eq!(names(&void["deeds"], "what"), "enrolled spy moved Ash under T2 retired Birch revoked a1");
    ground.refused(&format!("post revoke ic --after none --void {last} --stale --node ic2"), "stay valid for good");

    // A revoked radio asks again at each start, and otherwise only every five minutes.
    ground.until("summary Ash --node Ash", |summary| summary["devices"] == 3);
    ground.stop("a1", Signal::KILL);
    ground.start("a1");
    ground.until("roster ic", |roster| names(&roster["members"], "device") == "a1 a2 a3 b1");
    ground.assert_evacuates("ic", "a1 a2 a3 b1");
    ground.assert_evacuates("T1", "a1 a2 a3");
    ground.until("status thief", |status| status["links"].as_array().unwrap().iter().all(|link| link["up"] == false));
}

/// Bug 2054.
#[test]
fn an_honest_dozer_stays_in_its_division_though_the_thief_put_the_first_radio_there() {
    let mut ground = Ground::new(21_860);
    ground.ok(&format!("unit add ic2 --deputy --address {}:21870", host()));
    ground.start("ic2");
    steal_ic(&mut ground);
    ground.until("enrol spy --crew Alpha --node thief", |_| true);
    ground.until("post deeds ic --back 0 --node ic2", |list| list["deeds"][2].is_object() && list["stale"] != true);
    ground.ok("enrol dozer --crew Alpha --node ic2");
    ground.start("dozer");
    let void = ground.json("post revoke ic --back 0 --after none --node ic2");
    assert_eq!(names(&void["deeds"], "what"), "enrolled spy");
    let roll = ground.json("order evacuate Alpha Leave --node ic2");
    ground.until(&format!("orders {} --node ic2", roll["id"].as_str().unwrap()), |roll| roll["applied"] == 4);
}

/// The deputy has put Birch directly under Alpha, and the thief then moves it to each of these in turn.
fn after_thiefs_moves(port: u16, parents: &[&str]) -> Ground {
    let mut ground = Ground::new(port);
    ground.ok(&format!("unit add ic2 --deputy --address {}:{}", host(), port + 10));
    ground.start("ic2");
    ground.until("unit move Birch --under T2 --node ic2", |_| true);
    ground.ok("unit move Birch --under T1 --node ic2");
    ground.ok("enrol b2 --crew Birch --node ic2");
    ground.ok("unit move Birch --under Alpha --direct --node ic2");
    steal_ic(&mut ground);
    let await_parent = |post: &str, parent: &str| {
        let is_it = |unit: &serde_json::Value| unit["name"] == "Birch" && unit["parent"] == parent;
        ground.until(&format!("units --node {post}"), |list| list["units"].as_array().unwrap().iter().any(is_it));
    };
    await_parent("thief", "Alpha");
    for parent in parents {
        ground.until(&format!("unit move Birch --under {parent} --node thief"), |_| true);
        await_parent("ic2", parent);
    }
    ground
}

/// Bugs 2202 to 2204. The key of `b2` brings an earlier move back.
#[test]
fn a_unit_goes_back_to_where_the_last_honest_move_put_it() {
    for (port, parents) in [(21_900, &["T1"][..]), (21_920, &["T1", "T2", "T1"])] {
        let mut ground = after_thiefs_moves(port, parents);
        let void = ground.until("post revoke ic --back 0 --after none --node ic2", |_| true);
        assert_eq!(void["deeds"].as_array().unwrap().len(), parents.len());
        ground.start("b2");
        ground.until("summary Birch --node ic2", |summary| summary["present"] == 2);
        ground.until("status Birch", |status| status["parent"] == "Alpha");
    }
}

/// Bug 2207. Runs in one second are like runs on a clock that has fallen back.
#[test]
fn each_new_relay_of_a_post_comes_after_the_last_whatever_the_clock_says() {
    let incident = crate::common::Incident::new();
    let serials = ["a", "b", "c", "d"].map(|folder| {
        incident.ok(&format!("post replace ic --out {folder}"));
        let (_, key) = echelon_daemon::folder::NodeFolder::open(&incident.path(folder)).unwrap().identity().unwrap();
        key.tree_changes[0].version().generation
    });
    assert!(serials.is_sorted_by(|one, next| one < next), "{serials:?}");
}

/// Bug 2261.
#[test]
fn no_move_back_keeps_a_unit_that_the_thief_added_or_leads_to_one() {
    let ground = after_thiefs_moves(21_940, &[]);
    let add = |name: &str, parent: &str, port: u16| {
        format!("add {name} --under {parent} --address {}:{port} --out {name}", host())
    };
    for misdeed in [
        &add("Ghost", "T1", 21_958),
        "move Ghost --under T2",
        "move Ash --under T2",
        "retire T1 --gone",
        &add("T1", "Alpha", 21_959),
    ] {
        ground.until(&format!("unit {misdeed} --node thief"), |_| true);
    }
    ground.until("post deeds ic --back 0 --node ic2", |list| list["deeds"][4].is_object() && list["stale"] != true);
    ground.ok("post revoke ic --back 0 --after none --node ic2");
    let units = &ground.json("units --node ic2")["units"];
    assert_eq!(names(units, "name"), "Alpha Ash Birch T1 T2 ic ic2");
    assert!(units.as_array().unwrap().iter().any(|unit| unit["name"] == "Ash" && unit["parent"] == "T1"), "{units}");
}

/// Bug 2405.
#[test]
fn the_deputy_names_a_relay_before_the_last_and_its_record_has_its_own_lines() {
    let mut ground = Ground::made(21_170, &[",,", "-,-,Ash"], "-,-,Ash,a1,-,", &format!("--deputy={}:21179", host()));
    ground.start("ic2 Ash");
    for back in [1, 2] {
        ground.ok("post replace ic");
        ground.start("ic");
        ground.until(&format!("post deeds ic --back {back} --node ic2"), |_| true);
        assert_eq!(ground.ok("post deeds ic --node ic2").contains("--back 2"), back == 2);
        ground.stop("ic", Signal::KILL);
    }
    ground.start("ic");
    crate::common::eventually(|| ground.ok("record").contains(",contact,,,,ic2,").then_some(()));
    assert!(ground.ok("record --unit ic2").contains(",contact,,,,ic2,"));
}

/// Bug 2457.
#[test]
fn a_revocation_that_is_refused_moves_no_unit() {
    let ground = Ground::new(21_960);
    ground.ok("unit move Birch --under T1");
    ground.ok("init other --shape 1x1x1x1");
    for (option, cause) in [("", "call the other post"), (" --dir other --node incident/nodes/ic", "another incident")]
    {
        ground.refused(&format!("post revoke ic --back 0 --after none --stale --unsure void{option}"), cause);
        let units = &ground.json("units")["units"];
        let is_unmoved = |unit: &serde_json::Value| unit["name"] == "Birch" && unit["parent"] == "T1";
        assert!(units.as_array().unwrap().iter().any(is_unmoved), "{units}");
    }
}
