//! A cut-off issuer's evacuation names a newcomer to a crew that is then moved, though the order has ended or no post is running.

use echelon_api::NewCommand;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const ROOKIE: &str = "Sawyer";

/// `d1` is cut off, `ic` enrols a radio that stays off, and `d1` gives an order that ends. Its crew is moved before or after that.
fn after_the_heal(is_cancelled: bool, is_moved_first: bool, seed: u64) -> (Cluster, String) {
    let mut cluster = Cluster::changing("2x1x2x1", false, &[], seed);
    cluster.run_for(20 * SECOND);
    cluster.partition([&["d1"], &["ic", STRIKE, CREW, "d1-s1-c2"]]);
    cluster.call("ic", enrolment(newcomer(ROOKIE, CREW))).unwrap();
    cluster.run_for(MINUTE);
    let id = cluster.at("d1").issue(NewCommand { expires_s: (!is_cancelled).then_some(30), ..evacuation("d1") });
    for is_first in [true, false] {
        cluster.run_for(if is_first { 8 * SECOND } else { 40 * SECOND });
        if is_cancelled && !is_first {
            cluster.call("d1", cancel(&id)).unwrap();
        }
        if is_first == is_moved_first {
            cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
            cluster.relink(CREW, "d2-s1");
        }
    }
    cluster.run_for(30 * SECOND);
    cluster.heal();
    (cluster, id)
}

#[test]
fn no_roll_call_of_an_ended_evacuation_is_whole_without_the_newcomer() {
    let mut wrong = Vec::new();
    for (case, seed) in [(false, false), (false, true), (true, false), (true, true)].repeat(4).into_iter().zip(1..) {
        let (mut cluster, id) = after_the_heal(case.0, case.1, seed);
        let is_whole = cluster.run_until(MINUTE, |cluster| cluster.at("d1").roll_call(&id).partial.is_none());
        for node in ["d1", "ic"] {
            let roll = cluster.at(node).roll_call(&id);
            let is_named = [roll.pending, roll.left, roll.maybe_left].concat().contains(&ROOKIE.into());
            wrong.extend((!is_whole || !is_named).then_some((case, seed, node, is_whole)));
            cluster.run_for(20 * SECOND);
        }
    }
    assert_eq!(wrong, [], "bug 2409");
}

/// Until the heal. With `is_crew_hidden`, the crew hears of the enrolment only after it has saved its move.
fn before_the_heal(post: &str, is_crew_hidden: bool, seed: u64) -> (Cluster, String) {
    let mut cluster = Cluster::changing("2x1x2x1", post == "ic2", &[], seed);
    cluster.run_for(20 * SECOND);
    cluster.partition([&["d1"], &["ic", STRIKE]]);
    let ridge = is_crew_hidden.then(|| cluster.cut(post));
    cluster.call(post, enrolment(newcomer(ROOKIE, CREW))).unwrap();
    cluster.run_for(MINUTE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(10 * SECOND);
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    cluster.run_for(30 * SECOND);
    ridge.into_iter().for_each(|ridge| cluster.mend(ridge));
    cluster.run_for(30 * SECOND);
    (cluster, id)
}

#[test]
fn a_gone_crew_names_its_newcomer_though_the_post_that_enrolled_it_is_off() {
    let cases = [("ic", 20, false), ("ic", 20, true), ("ic2", 0, false), ("ic2", 0, true)];
    for (case @ (post, off_for_s, crew_restarts), seed) in cases.repeat(2).into_iter().zip(1..) {
        let (mut cluster, id) = before_the_heal(post, false, seed);
        cluster.kill(post);
        if crew_restarts {
            cluster.restart(CREW, StartDisk::Kept);
        }
        cluster.run_for(off_for_s * SECOND);
        cluster.heal();
        for step in 0..480 {
            if step == 240 {
                cluster.start(post, StartDisk::Kept);
            }
            cluster.run_for(SECOND / 4);
            let roll = cluster.at("d1").roll_call(&id);
            assert!(roll.partial.is_some() || roll.pending.contains(&ROOKIE.into()), "bug 2701, {case:?}: {roll:?}");
        }
        let roll = cluster.at("d1").roll_call(&id);
        assert_eq!((roll.partial, roll.pending), (None, vec![ROOKIE.into()]), "{case:?}");
    }
}

#[test]
fn a_newcomer_that_only_a_dead_deputy_can_date_is_named_and_one_that_came_later_is_not() {
    let (mut cluster, id) = before_the_heal("ic2", true, 1);
    cluster.kill("ic2");
    cluster.heal();
    cluster.run_for(MINUTE);
    let named = |cluster: &mut Cluster| {
        let roll = cluster.at("d1").roll_call(&id);
        [roll.pending, roll.maybe_left].concat()
    };
    assert_eq!(named(&mut cluster), [ROOKIE], "bug 2701");
    cluster.call("ic", enrolment(newcomer("Latecomer", CREW))).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(named(&mut cluster), [ROOKIE]);
}
