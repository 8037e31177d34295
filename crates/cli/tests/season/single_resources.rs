//! Devices and crews that work directly for a higher unit, and units that have no one yet.

use std::fs;

use rustix::process::Signal;

use crate::ground::{Ground, host, names};

#[test]
fn an_incident_of_crews_alone_outlives_its_posts_disk_and_then_its_post() {
    let rows = "-,-,Ash,a1,-,\n-,-,-,chief,-,\n-,-,Oak,-,,";
    let mut ground = Ground::made(23_600, &[",,", "-,-,Ash", "-,-,Oak"], rows, &format!("--deputy={}:23699", host()));
    assert_eq!(fs::read_dir(ground.path("incident/nodes")).unwrap().count(), 6);
    ground.start("ic ic2 Ash a1 chief");
    // The empty crew's relay is off, and holds up no all-clear.
    ground.until("summary", |summary| summary["present"] == 2 && summary["stale"] != true);
    ground.assert_evacuates("ic", "a1 chief");

    fs::write(ground.path("roster.csv"), "crew,device\nAsh,a1\n-,chief\n-,dozer\nElm,e1\nOak,-\n").unwrap();
    let changes = || names(&ground.json("enrol --roster roster.csv --apply")["changes"], "change");
    assert_eq!([changes(), changes()], ["add_unit enrol enrol", ""]);
    ground.start("Elm e1 dozer");
    ground.assert_evacuates("Elm", "e1");

    ground.stop("ic", Signal::KILL);
    fs::remove_dir_all(ground.folder("ic").data()).unwrap();
    ground.start("ic");
    ground.until("summary", |summary| summary["present"] == 4 && summary["stale"] != true);
    ground.assert_evacuates("ic", "a1 chief dozer e1");

    ground.stop("ic", Signal::KILL);
    let order = ground.json("order evacuate ic Leave --node ic2");
    ground.until(&format!("orders {} --node ic2", order["id"].as_str().unwrap()), |roll| roll["applied"] == 4);
}
