//! Copied disk images give several radios one identity.

use std::collections::BTreeSet;

use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

fn copy_of(cluster: &Cluster, name: &str) -> Guest {
    Guest::start(cluster, name, ELSEWHERE, cluster.disk(name), 0).unwrap()
}

#[test]
fn two_running_copies_of_one_identity_raise_an_alarm() {
    for (name, neighbour) in [(DEVICE, CREW), (CREW, STRIKE)] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        let mut copy = copy_of(&cluster, name);
        copy.expect(&mut cluster, "the alarm", |_, cluster| cluster.at(neighbour).counter("identity_clashes") > 0);
    }
}

#[test]
fn restarts_and_swapped_radios_raise_no_alarm() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let old = cluster.snapshot(DEVICE);
    for (disk, rest) in [(StartDisk::Kept, 1), (StartDisk::Kept, 2), (old, 1), (StartDisk::Empty, 20)] {
        cluster.restart(DEVICE, disk);
        cluster.run_for(rest * SECOND);
    }
    cluster.kill(DEVICE);
    copy_of(&cluster, DEVICE).run_for(&mut cluster, MINUTE);
    assert_eq!(cluster.at(CREW).counter("identity_clashes"), 0);
}

#[test]
fn neither_copys_events_overwrite_the_others() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let mut sent = vec![(cluster.at(DEVICE).emit_critical("before"), "before".to_owned())];
    let mut copy = copy_of(&cluster, DEVICE);
    for round in 0..10 {
        let [first, second] = ["original", "copy"].map(|who| format!("{who} {round}"));
        sent.extend([(cluster.at(DEVICE).emit_critical(&first), first), (copy.emit_critical(&second), second)]);
        copy.run_for(&mut cluster, 3 * SECOND);
    }
    assert_eq!(sent.iter().map(|(id, _)| id).collect::<BTreeSet<_>>().len(), sent.len(), "ids collide: {sent:?}");

    copy.expect(&mut cluster, "ic has as many", |_, cluster| cluster.at("ic").criticals().len() >= sent.len());
    let mut shown: Vec<_> =
        cluster.at("ic").criticals().into_iter().map(|event| (event.id, event.text.unwrap())).collect();
    shown.sort();
    sent.sort();
    assert_eq!(shown, sent);
}
