//! A leader's cancellation means what it meant when it was asked.

use super::*;

/// The leader and `ic` have each changed the route of an order to `target`, and the leader has read of both.
fn with_rivals(target: &str) -> (Cluster, [String; 2]) {
    let mut cluster = led("d1");
    let old = cluster.at("d1").evacuate(target);
    cluster.run_for(10 * SECOND);
    cluster.partition([&["ic", "ic2"], &["d1", "d1-s1", "d1-s2"]]);
    let change = |text| NewCommand { replaces: vec![old.clone()], ..NewCommand::new(CommandKind::Evacuate, "", text) };
    let routes = [(DEVICE, "north"), ("ic", "east")].map(|(node, text)| cluster.at(node).issue(change(text)));
    cluster.heal();
    cluster.expect_delivery(FAR, &routes[1]);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.at(DEVICE).roll_call(&routes[0]).command.rivals, [routes[1].as_str()]);
    (cluster, routes)
}

#[test]
fn a_late_withdrawal_of_one_route_does_not_call_the_evacuation_off() {
    // The leader's radio holds the routes of the first, and has only read of those of the second.
    for target in ["d1", "d1-s2"] {
        let (mut cluster, [north, east]) = with_rivals(target);
        cluster.cut(DEVICE);
        assert_eq!(ask(&mut cluster, cancel(&north)).unwrap_err().code, ErrorCode::OutcomeUnknown);
        cluster.call("ic", cancel(&east)).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.heal();
        cluster.expect("the relay has replied", |it| !last_request(it).1);
        cluster.run_for(MINUTE);
        for node in ["ic", FAR] {
            assert!(!cluster.at(node).standing().is_empty(), "{node}, {target}");
        }

        // Once the leader has read of that, a cancellation calls it off.
        cluster.at(DEVICE).roll_call(&north);
        ask(&mut cluster, cancel(&north)).unwrap();
        cluster.expect("it is off", |it| ["ic", FAR].iter().all(|node| it.at(node).standing().is_empty()));
    }
}

#[test]
fn a_leader_who_cancels_each_route_calls_the_evacuation_off() {
    let mut cluster = led("d1");
    let old = cluster.at(CREW).evacuate(CREW);
    cluster.run_for(10 * SECOND);
    cluster.cut(CREW);
    let routes =
        [CREW, "d1"].map(|unit| cluster.at(unit).issue(NewCommand { replaces: vec![old.clone()], ..evacuation("") }));
    cluster.heal();
    routes.iter().for_each(|id| cluster.expect_delivery(DEVICE, id));
    cluster.cut(DEVICE);
    routes.iter().for_each(|id| _ = cluster.begin_call(DEVICE, cancel(id)));
    cluster.run_for(20 * SECOND);
    cluster.heal();
    cluster.expect("it is off", |it| ["ic", MATE].iter().all(|node| it.at(node).standing().is_empty()));
}
