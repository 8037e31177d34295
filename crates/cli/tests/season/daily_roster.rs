//! `enrol --roster`

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;

use rustix::process::Signal;

use crate::common::eventually;
use crate::ground::{Ground, host, names};

const FOUNDERS: &str = "Alpha,T1,Ash,a1,-,\nAlpha,T1,Ash,a2,-,\nAlpha,T2,Birch,b1,-,";

#[track_caller]
fn changes(ground: &Ground, options: &str) -> String {
    names(&ground.json(format!("enrol --roster roster.csv {options}").trim())["changes"], "change")
}

/// Passes calls on to an API, but hangs up in place of a reply that has a key.
fn losing_keys(api: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let (mut node, mut buffer) = (TcpStream::connect(api).unwrap(), vec![0; 1 << 16]);
            let (mut from, mut to) = (client.try_clone().unwrap(), node.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || {
                while let Ok(count @ 1..) = node.read(&mut buffer)
                    && !String::from_utf8_lossy(&buffer[..count]).contains("\"key\":")
                    && client.write_all(&buffer[..count]).is_ok()
                {}
                client.shutdown(Shutdown::Both)
            });
        }
    });
    address
}

#[test]
fn a_run_that_ends_between_an_addition_and_its_folder_is_finished_by_the_next() {
    let mut ground = Ground::new(21_200);
    let lossy = losing_keys(ground.folder("ic").api().unwrap());
    for (rows, lost, list) in
        [("Alpha,T1,Ash,a3,-,", "a3", "roster"), ("Alpha,T1,Ash,a3,-,\nAlpha,T1,Oak,o1,-,", "Oak", "units")]
    {
        ground.write_roster(&format!("{FOUNDERS}\n{rows}"));
        ground.refused(&format!("enrol --roster roster.csv --apply --api {lossy}"), "run this again");
        assert!(ground.ok(list).contains(lost) && !ground.folder(lost).path().exists());
        changes(&ground, "--apply");
        assert_eq!(changes(&ground, "--apply"), "");
    }
    ground.start("a3 Oak o1");
    ground.assert_evacuates("T1", "a1 a2 a3 o1");
}

#[test]
fn a_file_with_any_problem_changes_nothing() {
    let ground = Ground::new(21_300);
    let before = ground.json("units");
    for (rows, cause) in [
        ("Alpha,T1,Oak,o1,-,".to_owned(), "is a duplicate"),
        ("Alpha,T1,Oak,Birch,-,".to_owned(), "the name of a unit under T2"),
        ("Alpha,T1,b1,x,-,".to_owned(), "the name of a device in Birch"),
        ("Alpha,T1,Birch,x,-,".to_owned(), "has none of the devices"),
        (format!("Alpha,T1,Oak,,relay,{}:21301", host()), "where \"Alpha\" is"),
        ("Alpha,T1,Oak,,relay,192.0.2.1\nAlpha,T1,Pine,p1,-,".to_owned(), "\"Pine\" is new, and no one could dial"),
    ] {
        ground.write_roster(&format!("Alpha,T1,Oak,o1,-,\n{rows}"));
        ground.refused("enrol --roster roster.csv --apply --remove-missing", cause);
    }
    ground.write_roster(&format!(
        "{FOUNDERS}\nAlpha,T1,Oak,o1,-,\nAlpha,,,,relay,{0}\nAlpha,T2,,,relay,{0}:21399",
        host()
    ));
    ground.refused("enrol --roster roster.csv --apply --out no/such", "can't be made");
    assert_eq!(changes(&ground, ""), "add_unit address enrol");
    assert_eq!(ground.json("units"), before);
    assert_eq!(names(&ground.json("roster")["members"], "device"), "a1 a2 b1");
}

#[test]
fn a_unit_is_known_again_when_it_is_spelled_otherwise_or_gains_or_loses_a_namesake() {
    let ground = Ground::new(21_400);
    let units = || names(&ground.json("units")["units"], "name");
    ground.write_roster(&format!("{}\nAlpha,T2,Ash,x1,-,", FOUNDERS.replace("T1", "t-01")));
    assert_eq!(changes(&ground, "--apply"), "add_unit enrol");
    assert_eq!(units(), "Alpha Ash Birch T1 T2 T2-Ash ic");
    assert_eq!(changes(&ground, ""), "");

    ground.write_roster("Alpha,T2,Birch,b1,-,\nAlpha,T3,Ash,x1,-,");
    assert_eq!(changes(&ground, "--apply --remove-missing"), "add_unit missing_unit move_unit");
    assert_eq!(units(), "Alpha Birch T2 T2-Ash T3 ic");
    assert_eq!(changes(&ground, ""), "");
}

#[test]
fn no_one_is_removed_unasked_or_sent_to_a_crew_that_is_not_there() {
    let mut ground = Ground::new(21_500);
    let devices = |ground: &Ground| names(&ground.json("roster")["members"], "device");
    ground.write_roster("Alpha,T1,Ash,a1,-,\nAlpha,T3,Oak,b1,-,");
    assert_eq!(changes(&ground, "--apply"), "add_unit add_unit awaits_crew awaits_moves awaits_moves missing_device");
    assert_eq!(devices(&ground), "a1 a2 b1");
    assert_eq!(changes(&ground, "--apply --remove-missing"), "awaits_crew awaits_moves awaits_moves missing_device");
    assert_eq!(devices(&ground), "a1 b1");

    ground.start("T3 Oak");
    eventually(|| changes(&ground, "--apply --remove-missing").is_empty().then_some(()));
    assert_eq!(names(&ground.json("units")["units"], "name"), "Alpha Ash Oak T1 T3 ic");
    assert_eq!(names(&ground.json("orders")["commands"], "kind"), "reassign");
    ground.assert_evacuates("T3", "b1");
}

#[test]
fn a_radio_that_is_off_is_ordered_once_and_a_later_roster_takes_that_back() {
    let mut ground = Ground::new(21_600);
    ground.stop("a2", Signal::TERM);
    ground.write_roster(&FOUNDERS.replace("T1,Ash,a2", "T2,Birch,a2"));
    assert_eq!([changes(&ground, "--apply"), changes(&ground, "--apply")], ["reassign", "moving"]);
    ground.write_roster(FOUNDERS);
    assert_eq!([changes(&ground, "--apply"), changes(&ground, "--apply")], ["reassign", ""]);
    ground.start("a2");
    ground.roll_call(ground.json("orders")["commands"][1]["id"].as_str().unwrap(), "a2", "");
    // The receipt may come before the record of the move.
    eventually(|| changes(&ground, "").is_empty().then_some(()));
    ground.assert_evacuates("Ash", "a1 a2");
}

/// Bugs 2021 and 2022.
#[test]
fn a_crew_that_left_with_its_radios_off_returns_and_leaves_again() {
    let mut ground = Ground::new(21_260);
    ["b1", "Birch"].into_iter().for_each(|node| _ = ground.stop(node, Signal::KILL));
    let without = "Alpha,T1,Ash,a1,-,\nAlpha,T1,Ash,a2,-,\nAlpha,T2,-,-,,";
    ground.write_roster(without);
    assert_eq!(changes(&ground, "--apply --remove-missing"), "missing_unit");
    let units = ground.json("units")["units"].clone();
    ground.write_roster(FOUNDERS);
    ground.refused("enrol --roster roster.csv --apply", "\"b1\" was retired, but may still be on the ground");
    assert_eq!(ground.json("units")["units"], units);

    ground.write_roster(&FOUNDERS.replace("b1", "b2"));
    assert_eq!(changes(&ground, "--apply"), "add_unit enrol");
    ground.refused("unit retire Birch --gone", "d1-s2-c1");
    ground.write_roster(without);
    assert_eq!(changes(&ground, "--apply --remove-missing"), "missing_unit");
    assert_eq!(names(&ground.json("unit retire d1-s2-c1 --gone")["devices"], ""), "b1");
}

/// Bug 2061.
#[test]
fn the_later_of_two_issuers_reassignments_is_the_one_under_way() {
    let mut ground = Ground::new(21_270);
    ground.stop("a2", Signal::KILL);
    ground.ok("order reassign a2 --to Birch --node Alpha");
    ground.until("orders", |list| list.to_string().contains("Birch"));
    ground.ok("order reassign a2 --to T1");
    ground.write_roster(&FOUNDERS.replace("T1,Ash,a2", "T2,Birch,a2"));
    assert_eq!(changes(&ground, "--apply"), "reassign");
    ground.start("a2");
    ground.until("roster", |roster| names(&roster["members"], "crew") == "Ash Birch Birch");
}

#[test]
fn a_crew_is_known_by_its_devices_when_it_takes_the_place_of_a_namesake() {
    let units = [",,", "A,,", "A,T1,", "A,T2,", "A,T1,Crew", "A,T2,Crew"];
    let mut ground = Ground::made(21_280, &units, "A,T1,Crew,a1,-,\nA,T2,Crew,b1,-,", "");
    ground.start("ic A T1 T2 T1-Crew T2-Crew");
    ground.until("status", |status| status["state"] == "ready");
    ground.write_roster("A,T1,Crew,b1,-,\nA,T2,-,-,,");
    assert_eq!(changes(&ground, ""), "missing_unit move_unit");
}

#[test]
fn no_radio_is_sent_to_a_relay_that_only_has_a_running_team_under_it() {
    let mut ground = Ground::new(21_290);
    ground.write_roster("Alpha,T1,Ash,a1,-,\nZulu,-,-,a2,-,\nZulu,T2,Birch,b1,-,");
    assert_eq!(changes(&ground, "--apply --confirm-rows"), "add_unit awaits_crew move_unit");
    ground.until("summary Zulu --stale", |summary| summary["present"] == 1);
    assert_eq!(changes(&ground, "--confirm-rows"), "awaits_crew");
    ground.start("Zulu");
    eventually(|| (changes(&ground, "--confirm-rows") == "reassign").then_some(()));
}

/// Bug 2209.
#[test]
fn a_radio_that_is_left_in_a_retired_crew_is_not_in_that_crews_namesake() {
    let mut ground = Ground::new(21_250);
    ground.stop("Alpha", Signal::KILL);
    ground.ok("move Birch --node a2");
    ground.ok("unit retire Birch --gone");
    ground.start("Alpha");
    ground.until("units", |list| list.to_string().contains("needs_crew"));
    ground.stop("Birch", Signal::KILL);
    ground.write_roster("Alpha,T1,Ash,a1,-,\nAlpha,T2,Birch,a2,-,");
    assert_eq!(changes(&ground, "--apply"), "add_unit awaits_crew");
    ground.write_roster("Alpha,T1,Ash,a1,-,\nAlpha,T2,Birch,-,,");
    assert_eq!(changes(&ground, ""), "missing_device");
}

/// Bug 2215.
#[test]
fn a_roster_changes_nothing_while_two_units_have_one_name() {
    let mut ground = Ground::new(21_230);
    ground.ok(&format!("unit add ic2 --deputy --address {}:21239", host()));
    ground.stop("Alpha", Signal::KILL);
    ground.ok(&format!("unit add Oak --under T1 --address {}:21237", host()));
    ground.stop("ic", Signal::KILL);
    ground.start("ic2");
    ground.until(&format!("unit add Oak --under T1 --address {}:21238 --node ic2 --out twin", host()), |_| true);
    ground.start("ic Alpha");
    ground.until("units", |list| list.to_string().contains("one_name_two_units") && list["stale"] != true);
    ground.write_roster(&format!("{FOUNDERS}\nAlpha,T1,Ash,a3,-,\nAlpha,T1,Oak,o1,-,"));
    ground.refused("enrol --roster roster.csv --apply", "more than one unit");
    assert_eq!(names(&ground.json("roster")["members"], "device"), "a1 a2 b1");
}

/// Bug 2265.
#[test]
fn namesakes_stay_where_they_are_when_only_their_people_change_places() {
    let units = [",,", "A,,", "A,T1,", "A,T2,", "A,T1,Crew", "A,T2,Crew"];
    let mut ground = Ground::made(21_220, &units, "A,T1,Crew,a1,-,\nA,T2,Crew,b1,-,", "");
    ground.start("ic A T1 T2 T1-Crew T2-Crew a1 b1");
    ground.until("summary", |summary| summary["present"] == 2);
    ground.write_roster("A,T1,Crew,b1,-,\nA,T2,Crew,a1,-,");
    assert_eq!(changes(&ground, ""), "reassign reassign");
    ground.write_roster(&format!("A,T1,Crew,,relay,{}:21224\nA,T1,Crew,b1,-,\nA,T2,-,-,,", host()));
    assert_eq!(changes(&ground, ""), "awaits_moves missing_device reassign");
}

/// Bug 2404.
#[test]
fn no_radio_is_sent_to_a_crew_that_only_has_a_radio_which_a_neighbour_serves() {
    let mut ground = Ground::new(21_190);
    ground.write_roster("Alpha,T1,Ash,a1,-,\nAlpha,T1,Oak,a2,-,\nAlpha,T1,Oak,o1,-,\nAlpha,T2,Birch,b1,-,");
    assert_eq!(changes(&ground, "--apply"), "add_unit awaits_crew enrol");
    ground.start("o1");
    ground.until("summary Oak --stale", |summary| summary["present"] == 1);
    assert_eq!(changes(&ground, ""), "awaits_crew");
    ground.start("Oak");
    eventually(|| (changes(&ground, "") == "reassign").then_some(()));
}

#[test]
fn the_first_roster_names_leaders_and_a_later_one_changes_them() {
    let mut ground = Ground::made(21_700, &[",,", "Alpha,,", "Alpha,T1,", "Alpha,T1,Ash"], "Alpha,T1,Ash,a1,-,", "");
    let path = ground.path("roster.csv");
    let relays = std::fs::read_to_string(&path).unwrap().replace("address\n", "address,leads\n");
    let write = |[one, other]: [&str; 2]| {
        let devices = format!("Alpha,T1,Ash,a1,-,,{one}\nAlpha,T1,Ash,a2,-,,{other}");
        std::fs::write(&path, relays.replace("Alpha,T1,Ash,a1,-,", &devices)).unwrap();
    };
    write(["Alpha", ""]);
    std::fs::remove_dir_all(ground.path("incident")).unwrap();
    ground.ok("init --roster roster.csv --kbps 1000");
    ground.start("ic Alpha T1 Ash a1 a2");
    ground.until("summary", |summary| summary["present"] == 2 && summary["stale"] != true);
    assert_eq!(ground.json("order evacuate Alpha south --node a1 --wait")["by"], "a1");
    assert_eq!(changes(&ground, ""), "");

    write(["", "Ash"]);
    assert_eq!(changes(&ground, "--apply"), "leaders leaders");
    ground.until("status --node a1", |status| status["leads"].is_null());
    ground.until("status --node a2", |status| status["leads"][0] == "Ash");
}
