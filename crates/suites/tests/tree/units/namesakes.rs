//! A retired unit or radio may still be on the ground when its name is given again.

use echelon_api::{ErrorCode, NewDevice, Request, body_of};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const OLD_CREW: &str = "retired:d1-s1-c1";

/// `CREW` is retired while it and its radio are off.
fn after_an_unheard_retirement() -> Cluster {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    [CREW, DEVICE].into_iter().for_each(|node| cluster.kill(node));
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster
}

#[track_caller]
fn conflict(cluster: &mut Cluster, request: Request) -> String {
    let error = cluster.call("ic", request).unwrap_err();
    assert_eq!(error.code, ErrorCode::Conflict, "{error}");
    error.message
}

/// Bugs 2020 and 2021.
#[test]
fn a_retirement_that_could_mean_either_unit_does_nothing_and_each_can_be_named() {
    let mut cluster = after_an_unheard_retirement();
    cluster.call("ic", addition(CREW, STRIKE)).unwrap();
    enrol(&mut cluster, newcomer("b3", CREW));
    let code = units_at(&mut cluster, "ic").units.pop().unwrap().code.unwrap();
    for gone in [false, true] {
        let message = conflict(&mut cluster, retirement(CREW, gone));
        assert!(message.contains(OLD_CREW) && message.contains(&code), "{message}");
    }
    assert!(cluster.at("ic").status().doubts.iter().any(|doubt| doubt.text.contains(OLD_CREW)));
    for (name, device) in [(OLD_CREW, DEVICE), (&code, "b3")] {
        assert_eq!(cluster.call("ic", retirement(name, true)).map(body_of!(UnitRetired)).unwrap().devices, [device]);
        assert_eq!(cluster.at("ic").status().doubts, []);
    }
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect("the roll call is whole", |cluster| cluster.at("ic").roll_call(&order).partial.is_none());
}

#[test]
fn the_name_means_the_unit_that_is_still_awaited_once_its_namesake_has_gone() {
    let mut cluster = after_an_unheard_retirement();
    cluster.call("ic", addition(CREW, STRIKE)).unwrap();
    let code = units_at(&mut cluster, "ic").units.pop().unwrap().code.unwrap();
    cluster.call("ic", retirement(&code, true)).unwrap();
    assert_eq!(cluster.call("ic", retirement(CREW, true)).map(body_of!(UnitRetired)).unwrap().devices, [DEVICE]);
}

#[test]
fn an_evacuation_of_the_name_goes_to_both() {
    let mut cluster = after_an_unheard_retirement();
    cluster.call("ic", addition(CREW, STRIKE)).unwrap();
    enrol(&mut cluster, newcomer("b3", CREW));
    let order = cluster.at("ic").evacuate(CREW);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&order).pending, ["b3", DEVICE]);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect("it is told", |cluster| cluster.at(DEVICE).inbox().len() == 1);
    cluster.expect("it confirms", |cluster| cluster.at("ic").roll_call(&order).pending == ["b3"]);
}

/// Bug 2022.
#[test]
fn the_name_of_a_radio_that_may_not_know_of_its_retirement_is_taken_only_on_request() {
    let mut cluster = after_an_unheard_retirement();
    let again = newcomer(DEVICE, "d1-s1-c2");
    for request in [enrolment(again.clone()), addition(DEVICE, STRIKE)] {
        assert!(conflict(&mut cluster, request).contains("retire d1-s1-c1 as gone"));
    }
    cluster.call("ic", enrolment(NewDevice { replace: true, ..again.clone() })).unwrap();

    for settlement in [retirement(CREW, true), revocation(DEVICE)] {
        let mut cluster = after_an_unheard_retirement();
        cluster.call("ic", settlement).unwrap();
        enrol(&mut cluster, again.clone());
    }
}

/// The retired relay may have taken in a radio of which no one else knows.
#[test]
fn the_roll_call_of_both_is_not_whole_without_the_retired_one() {
    let mut cluster = Cluster::changing("1x1x2x1", false, &[(STRIKE, "1")], 1);
    cluster.kill(CREW);
    cluster.call("ic", retirement(CREW, false)).unwrap();
    let keys = [addition(CREW, STRIKE), enrolment(newcomer("b3", CREW))].map(|it| key_from(&mut cluster, "ic", it));
    cluster.arrive("d1-s1-c3");
    ["d1-s1-c3", "d1-s1-c3-u1"].into_iter().zip(keys).for_each(|(node, key)| cluster.start_new(node, &key));
    cluster.run_for(MINUTE);
    let order = cluster.at("ic").evacuate(CREW);
    cluster.run_for(MINUTE);
    assert!(cluster.at("ic").roll_call(&order).partial.is_some());
    cluster.call("ic", retirement(OLD_CREW, true)).unwrap();
    cluster.expect("it is whole", |cluster| cluster.at("ic").roll_call(&order).partial.is_none());
}
