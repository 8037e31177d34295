//! A crew that lacks the news of a revocation must serve the radio. What that radio reports goes no further than the news has come.

use echelon_api::EventClass;
use echelon_sim::{Cluster, SECOND, StartDisk};

use crate::maydays::{critical, list};
use crate::support::*;

/// The crew had the news, and is now cut off on an empty disk. The radio was out of range, and is back. Also gives its event from before.
pub fn with_emptied_crew() -> (Cluster, String) {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let out_of_range = cluster.cut(DEVICE);
    cluster.at(DEVICE).emit(fix(1.0));
    let earlier = cluster.at(DEVICE).emit_critical("spot fire");
    cluster.run_for(SECOND);
    revoke(&mut cluster, DEVICE);
    cluster.expect("the crew has the news", |cluster| cluster.at(CREW).counter("held_amendments") == 1);
    cluster.cut(CREW);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.mend(out_of_range);
    cluster.run_for(5 * SECOND);
    (cluster, earlier)
}

#[test]
fn an_emptied_crew_passes_on_only_the_maydays_of_a_revoked_radio_and_what_it_saved_before() {
    let (mut cluster, earlier) = with_emptied_crew();
    let later = cluster.at(DEVICE).emit_critical("false alarm");
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    cluster.at(DEVICE).emit(fix(2.0));
    cluster.run_for(20 * SECOND);
    assert!(cluster.at(CREW).has_critical(&later), "the crew can't know better");
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    let telemetry = cluster.at("ic").page(EventClass::Telemetry, None).events;
    assert!(telemetry.iter().filter(|event| event.whole).all(|event| event.last == 1), "{telemetry:?}");

    for restarted in [None, Some(("ic", StartDisk::Empty)), Some((STRIKE, StartDisk::Kept))] {
        restarted.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
        cluster.run_for(2 * MINUTE);
        for node in [STRIKE, "d1", "ic"] {
            let shown = [&earlier, &later, &mayday].map(|id| cluster.at(node).has_critical(id));
            assert_eq!(shown, [true, false, true], "{node}");
            assert!(list(&mut cluster, node).maydays[0].revoked);
        }
    }
    let sent = |cluster: &mut Cluster| [CREW, STRIKE, "d1"].map(|node| cluster.at(node).counter("resync_records"));
    let before = sent(&mut cluster);
    cluster.run_for(5 * MINUTE);
    assert_eq!(sent(&mut cluster), before, "comparisons agree");
}

#[test]
fn an_emptied_crew_passes_on_nothing_from_a_radio_that_was_revoked() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill(DEVICE);
    revoke(&mut cluster, DEVICE);
    cluster.expect("the crew has the news", |cluster| cluster.at(CREW).counter("held_amendments") == 1);
    cluster.cut(CREW);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.start(DEVICE, StartDisk::Kept);
    let event = cluster.at(DEVICE).emit_critical("false alarm");
    cluster.run_for(2 * MINUTE);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert!(!cluster.at("ic").has_critical(&event));
}
