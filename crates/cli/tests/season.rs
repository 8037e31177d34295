//! An incident whose tree changes while it runs, on real processes.

mod common;
#[path = "season/daily_roster.rs"]
mod daily_roster;
#[path = "season/ground.rs"]
mod ground;
#[path = "season/new_addresses.rs"]
mod new_addresses;
#[path = "season/open.rs"]
mod open;
#[path = "season/refusals.rs"]
mod refusals;
#[path = "season/single_resources.rs"]
mod single_resources;
#[path = "season/stolen_post.rs"]
mod stolen_post;

use std::fs;
use std::sync::atomic::Ordering;

use ground::{Ground, host, names};
use rustix::process::{Signal, kill_process};

#[test]
fn after_each_change_to_the_tree_an_evacuation_is_confirmed_by_exactly_the_right_names() {
    let mut ground = Ground::new(21_000);

    for line in
        ["unit add Bravo --under ic", "unit add T3 --under Bravo", "unit add Cedar --under T3", "enrol c1 --crew Cedar"]
    {
        ground.ok(line);
    }
    ground.start("Bravo T3 Cedar c1");
    ground.assert_evacuates("Bravo", "c1");
    ground.assert_evacuates("ic", "a1 a2 b1 c1");

    // A lone dozer needs no relay but its division's, which is running already.
    assert_eq!(ground.json("enrol dozer --crew Bravo")["crew"], "Bravo");
    ground.start("dozer");
    ground.assert_evacuates("T3", "c1");
    ground.assert_evacuates("Bravo", "c1 dozer");
    ground.assert_evacuates("ic", "a1 a2 b1 c1 dozer");
    // Its list is of the orders that bind it, and does not pass for the whole division's.
    ground.until("orders --node dozer", |list| list["unit"] == "dozer" && list["partial"].is_null());
    ground.ok("revoke dozer");

    // The team is frozen, so it hears nothing of its move, and both divisions' evacuations wait for it.
    let signal_team = |signal| ["T2", "Birch", "b1"].map(|name| kill_process(ground.pid(name), signal).unwrap());
    signal_team(Signal::STOP);
    assert_eq!(ground.json("unit move T2 --under Bravo")["also_under"][0], "Alpha");
    let [old, new] = ["Alpha", "Bravo"].map(|division| ground.evacuate(division));
    ground.roll_call(&old, "a1 a2", "b1");
    ground.roll_call(&new, "c1", "b1");
    signal_team(Signal::CONT);
    ground.roll_call(&new, "b1 c1", "");
    ground.until(&format!("orders {old}"), |roll| roll["targets"] == 3 && names(&roll["pending"], "").is_empty());
    ground.until("units", |list| !list.to_string().contains("also_under"));
    for id in [old, new] {
        ground.ok(&format!("cancel {id}"));
    }
    ground.assert_evacuates("Alpha", "a1 a2");
    ground.assert_evacuates("Bravo", "b1 c1");

    ground.ok("mayday Trapped --node c1");
    ground.until("maydays", |list| list["total"] == 1);
    let earlier = ground.evacuate("Bravo");
    ground.roll_call(&earlier, "b1 c1", "");
    assert_eq!(names(&ground.json("unit retire Cedar")["devices"], ""), "c1");
    ground.until(&format!("orders {earlier}"), |roll| names(&roll["released"], "device") == "c1");
    ground.assert_evacuates("ic", "a1 a2 b1");

    ground.write_roster("Alpha,T1,Ash,a1,-,\nBravo,T2,Birch,a2,-,\nBravo,T2,Birch,b1,-,\nAlpha,T3,Elm,e1,-,");
    let changes = || names(&ground.json("enrol --roster roster.csv --apply")["changes"], "change");
    assert_eq!(changes(), "add_unit enrol move_unit reassign");
    assert!(["", "moving"].contains(&changes().as_str()));
    ground.start("Elm e1");
    ground.until("enrol --roster roster.csv", |report| names(&report["changes"], "change").is_empty());
    ground.until("units", |list| !list.to_string().contains("also_under"));
    ground.assert_evacuates("Alpha", "a1 e1");
    ground.assert_evacuates("Bravo", "a2 b1");

    // The stolen relay keeps running, at the address that its radio has been dialling.
    ground.ok(&format!("unit replace Ash --stolen --address {}:21099 --out incident/nodes/Spare", host()));
    ground.start("Spare");
    let of_spare = ground.until("order evacuate Ash Leave --key k --node Spare", |order| order["id"].is_string());
    ground.roll_call(of_spare["id"].as_str().unwrap(), "a1", "");
    let of_thief = ground.json("order evacuate Ash Trap --node Ash");
    ground.assert_evacuates("ic", "a1 a2 b1 e1");
    assert!(!ground.shows("a1", of_thief["id"].as_str().unwrap()));

    // A burnt one's successor is at the same address.
    ground.stop("Birch", Signal::KILL);
    ground.ok("unit replace Birch");
    ground.start("Birch");
    ground.assert_evacuates("Bravo", "a2 b1");

    assert_eq!(names(&ground.json("maydays")["maydays"], "device"), "c1");
    assert!(ground.reports.load(Ordering::Relaxed) > 0);
}

#[test]
fn an_addition_is_safe_to_repeat_and_one_that_is_refused_disturbs_nothing() {
    let mut ground = Ground::new(21_100);
    let key = |ground: &Ground, name: &str| fs::read(ground.folder(name).path().join("node.key")).unwrap();
    let (units, birch) = (ground.json("units"), key(&ground, "Birch"));
    ground.stop("Birch", Signal::TERM);
    for (line, cause) in [
        ("add ash --under T2", "is the name of a unit already"),
        ("add Birch --under T1", "is the name of a crew already"),
        ("add a1 --under T1", "another name"),
        ("add Oak --under T9", "T9"),
        ("add Oak --under Ash", "only devices are below a crew"),
        ("add Oak --under T1 --address 0.0.0.0:1", "no address of a relay"),
        ("add Oak --under T1 --out no/such", "its folder can't be made"),
        ("add Oak --under T1 --node Alpha", "only a command post"),
        ("move Ash --under Alpha", "must be under a strike team"),
    ] {
        ground.refused(&format!("unit {line}"), cause);
    }
    assert_eq!((ground.json("units"), key(&ground, "Birch")), (units, birch));
    assert!(!ground.folder("Oak").path().exists() && !ground.path("incident/retired").exists());

    let add = "unit add Oak --under T1 --key k";
    let (first, oak) = (ground.json(add), key(&ground, "Oak"));
    fs::remove_dir_all(ground.folder("Oak").path()).unwrap();
    assert_eq!(ground.json(add), first);
    ground.start("Oak");
    assert_eq!((ground.json(add), key(&ground, "Oak")), (first, oak));
    ground.ok("unit retire Oak");
    ground.refused(add, "no longer in the tree");

    // Running nodes don't read this again, so it is never dialled.
    fs::write(ground.path("incident/addresses.txt"), "ic 192.0.2.1:17000").unwrap();
    ground.refused("unit add Pine --under T1", "--address");
}

#[test]
fn units_are_dialled_by_the_dns_names_that_a_roster_or_a_post_gives() {
    // Below the ports that the system hands out, as any other socket could get one of those before its node starts.
    let mut free = (23_750..23_800).filter_map(|port| std::net::UdpSocket::bind(("0.0.0.0", port)).ok());
    let sockets = [(); 2].map(|()| free.next().unwrap());
    let [ic, birch] = sockets.each_ref().map(|socket| format!("localhost:{}", socket.local_addr().unwrap().port()));
    let [for_ic, for_birch] = sockets;
    let mut ground = Ground::made(23_700, &["-,-,Ash"], &format!(",,,,relay,{ic}\n-,-,Ash,a1,-,"), "");
    drop(for_ic);
    ground.start("ic Ash a1");
    ground.until("summary", |summary| summary["present"] == 1);
    assert_eq!(names(&ground.json("enrol --roster roster.csv")["changes"], "change"), "");
    ground.refused("unit address Ash ash.example", "no address of a relay");
    ground.ok(&format!("unit add Birch --under ic --tier crew --address {birch}"));
    ground.ok("enrol b1 --crew Birch");
    ground.stop("Ash", Signal::KILL);
    drop(for_birch);
    ground.start("Birch b1");
    ground.assert_evacuates("Birch", "b1");
}
