//! Shared channels, from the command line.

mod common;
#[allow(dead_code)]
mod supervised;

use common::{DEVICE, Incident};
use supervised::Background;

#[test]
fn every_device_confirms_an_order_by_name_across_both_nets() {
    let home = Incident::empty();
    let mut up = Background::start(&home, "up --shape 1x2x2x3 --nets crew,strike");
    up.until("every node is up", |up| up.output().contains("Ctrl-C"));
    let shown = home.ok("order evacuate ic Leave --wait");
    assert!(shown.contains("12 of 12") && shown.contains("d1-s2-c2-u3"), "{shown}");

    home.ok("unit add Hotshots --under d1-s1");
    up.until("it has started the relay", |up| up.output().contains("Started Hotshots"));
    home.ok("enrol Ortiz --crew Hotshots");
    home.until("status Ortiz", |status| {
        status["nets"][0]["heard"].as_array().is_some_and(|all| all.contains(&"Hotshots".into()))
    });
    home.ok("unit move Hotshots --under d1-s2");
    let is_on_new_net = |net: &serde_json::Value| {
        net["head"] == "d1-s2" && net["heard"].as_array().is_some_and(|all| all.contains(&net["head"]))
    };
    home.until("status Hotshots", |status| {
        status["nets"].as_array().is_some_and(|nets| nets.iter().any(is_on_new_net))
    });
    let shown = home.ok("order evacuate ic Again --wait");
    assert!(shown.contains("13 of 13") && shown.contains("Ortiz"), "{shown}");
}

#[test]
fn a_net_that_cannot_work_is_refused_with_the_arithmetic() {
    let home = Incident::empty();
    for verb in ["init", "up"] {
        let slow = format!("{verb} --shape 1x1x1x20 --nets crew --net-kbps 1.2 --key-up-ms 300");
        home.refused(&slow, "the net of d1-s1-c1 can't work. At 1.2 kbps, with a key-up of 300 ms, its roll call");
        home.refused(&slow, "Five copies of an order take 9.5 s, each of 20 answers 913 ms");
        home.refused(
            &format!("{verb} --shape 1x1x1x2 --nets crew --net-mtu 100"),
            "mtu is 100; give a number from 200",
        );
        home.refused(&format!("{verb} --shape 1x1x1x2 --nets division"), "possible values: crew, strike");
        home.refused(&format!("{verb} --shape 1x1x1x2 --key-up-ms 100"), "--nets");
    }
    assert!(!home.path("incident").exists());
    let made = home.ok("init --shape 1x2x2x20 --nets crew,strike --net-kbps 9.6 --key-up-ms 100");
    assert!(made.contains("expect an evacuation to reach nearly everyone in 2.1 s"), "{made}");
}

#[test]
fn a_node_on_a_net_says_which_radio_it_needs() {
    let home = Incident::empty();
    home.ok("init --shape 1x1x1x2 --nets crew");
    home.refused("up --nets crew,strike", "other radios");
    let node = |options| format!("node incident/nodes/{DEVICE} --listen 127.0.0.1:0 --api 127.0.0.1:0{options}");
    home.refused(&node(""), "give --radio parent=ADDRESS");
    home.refused(&node(" --radio kiss:///dev/ttyUSB0?baud=9600"), "must start with parent=, own= or standby=");
    home.refused(&node(" --radio parent=/dev/ttyUSB0"), "is no radio's address");
}
