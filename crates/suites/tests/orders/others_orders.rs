//! Commands for others cost a link a few bytes in all, and hold up nothing there.

use echelon_node::wire::{Advert, Attachment, Item};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const ELSEWHERE_IN_THE_TREE: &str = "d2-s1-c1-u1";

/// `ic` has just issued 2,000 notices to devices of the first division.
fn flooded(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready("4x1x1x2", seed);
    cluster.run_for(10 * SECOND);
    for target in [DEVICE, MATE].iter().cycle().take(2_000) {
        cluster.begin_call("ic", issue(notice(target)));
        cluster.run_for(SECOND / 1_000);
    }
    cluster
}

#[test]
fn an_evacuation_does_not_wait_for_them() {
    for (seed, target) in (1..).zip(["d3", "ic"]) {
        let mut cluster = flooded(seed);
        let id = cluster.at("ic").evacuate(target);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.at("d3-s1-c1-u1").doubt_of(&id), None);
        assert!(cluster.at("d3-s1-c1-u1").counter("held_commands") <= 2);
    }
}

#[test]
fn nor_does_it_after_a_restart_of_the_whole_division() {
    let mut cluster = flooded(3);
    ["d2", "d2-s1", "d2-s1-c1", ELSEWHERE_IN_THE_TREE].iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    cluster.run_for(10 * SECOND);
    let id = cluster.at("ic").evacuate("d2");
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.at(ELSEWHERE_IN_THE_TREE).doubt_of(&id), None);
}

#[test]
fn a_restarted_device_gets_the_next_order_after_many_alternating_ones() {
    for pairs in [100, 150] {
        let mut cluster = Cluster::ready("4x1x1x2", 4);
        for _ in 0..pairs {
            for target in [DEVICE, ELSEWHERE_IN_THE_TREE] {
                cluster.begin_call("ic", issue(notice(target)));
                cluster.run_for(SECOND / 2);
            }
        }
        cluster.run_for(30 * SECOND);
        cluster.restart(ELSEWHERE_IN_THE_TREE, StartDisk::Kept);
        cluster.run_for(60 * SECOND);
        let id = cluster.at("ic").evacuate("ic");
        cluster.run_for(120 * SECOND);

        assert_eq!(cluster.at(ELSEWHERE_IN_THE_TREE).doubt_of(&id), None, "{pairs} pairs");
    }
}

/// The team that stands by for a crew gets gaps for that crew's commands, and has a link to the crew.
#[test]
fn no_device_is_sent_a_gap_that_names_its_own_crew() {
    let mut cluster = Cluster::ready("1x3x1x1", 5);
    let crew = cluster.id(CREW);
    let mut device = Captured::take(&mut cluster, DEVICE);
    device.link(&mut cluster, CREW);
    let advert = Advert { crew: Some(crew), attachment: Some(Attachment::default()), ..Advert::default() };
    device.say(&mut cluster, CREW, &[Item::Advert { version: 1, advert }]);
    for target in [CREW, "d1-s2-c1", "d1-s3-c1"].iter().cycle().take(30) {
        cluster.begin_call("ic", issue(notice(target)));
        device.run_for(&mut cluster, 2 * SECOND);
    }

    let gaps =
        device.heard.iter().filter_map(|(_, item)| if let Item::Gap { gap, .. } = item { Some(gap) } else { None });
    let (useless, useful): (Vec<_>, Vec<_>) = gaps.partition(|gap| gap.targets.contains(crew.0));
    assert!(useless.is_empty() && !useful.is_empty(), "{useless:?}");
}
