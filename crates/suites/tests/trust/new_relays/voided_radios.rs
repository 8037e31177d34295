//! What a radio did counts for no more than its enrolment, and that is dated no more closely than its post can know.

use super::posts::{deeds, revoke_post};
use super::*;

/// Bug 2804.
#[test]
fn a_mayday_that_was_cleared_on_a_thiefs_radio_opens_again() {
    for is_kept in [false, true] {
        let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
        let call = NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, None) };
        let id = cluster.at(DEVICE).emit(call);
        cluster.run_for(20 * SECOND);
        let key = key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
        cluster.start_new(DEVICE, &key);
        cluster.run_for(MINUTE);
        cluster.call(DEVICE, Request::ClearMayday { id, clearing: Clearing::default(), key: None }).unwrap();
        cluster.expect("it is cleared", |cluster| open_maydays(cluster, "ic2") == 0);
        cluster.kill("ic");

        let list = deeds(&mut cluster, "ic2", "ic", 0);
        revoke_post(&mut cluster, "ic2", &list, |_| is_kept);
        for restarts in [&[][..], &["ic2", "d1", CREW]] {
            restarts.iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
            cluster.run_for(MINUTE);
            for node in ["ic2", "d1", CREW] {
                assert_eq!(open_maydays(&mut cluster, node), u64::from(!is_kept), "{node}");
            }
        }
    }
}

/// Bug 2805.
#[test]
fn an_enrolment_from_a_lost_disk_does_not_pass_for_new_when_its_radio_brings_it() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    cluster.run_for(20 * SECOND);
    cluster.partition([&["ic"], &["ic2", "d1"]]);
    let key = key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
    cluster.restart("ic", StartDisk::Empty);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    cluster.start_new(DEVICE, &key);
    cluster.run_for(30 * SECOND);
    let list = deeds(&mut cluster, "ic2", "ic", 0).deeds;
    assert_eq!(list.len(), 1);
    assert!(list[0].age_ms.is_none_or(|age_ms| age_ms >= 150_000), "{list:?}");
}
