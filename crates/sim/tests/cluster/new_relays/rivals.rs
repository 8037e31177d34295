//! Both posts give one unit a new relay, each unknown to the other.

use super::*;

#[test]
fn whichever_relay_is_started_works_when_both_posts_have_made_one() {
    for (unit, stolen) in [(CREW, [false; 2]), (STRIKE, [true, false]), ("d1", [true; 2])] {
        for started in 0..2 {
            let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
            cluster.partition([&["ic"], &["ic2"]]);
            let keys = [0, 1].map(|at| key_from(&mut cluster, ["ic", "ic2"][at], new_relay(unit, stolen[at], None)));
            cluster.heal();
            cluster.start_new(unit, &keys[started]);
            let order = cluster.at(unit).evacuate(unit);
            cluster.run_for(MINUTE);
            assert!(reaches_command(&mut cluster, DEVICE), "{unit}");
            for post in ["ic", "ic2"] {
                assert_eq!(cluster.at(post).roll_call(&order).applied, 1, "{unit} at {post}");
            }
        }
    }
}
