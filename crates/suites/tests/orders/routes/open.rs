//! Open bugs in who is safe.

use echelon_api::Answer;

use super::answers::{account_for, not_safe, say};
use super::*;

#[test]
#[should_panic(expected = "bug 6010")]
fn open_an_unable_to_a_later_evacuation_ends_an_account_on_an_earlier_one() {
    let (mut cluster, first) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    account_for(&mut cluster, DEVICE, &first);
    let later = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery(DEVICE, &later);
    say(&mut cluster, DEVICE, &later, Answer::Unable, "The zone is burning");
    assert_eq!(not_safe(&mut cluster, &first).len(), 1, "bug 6010");
}

#[test]
#[should_panic(expected = "bug 6011")]
fn open_one_lost_disk_drops_no_unable_of_a_division_that_has_gone_home() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[], 1);
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &id);
    say(&mut cluster, DEVICE, &id, Answer::Unable, "Trapped");
    [DEVICE, CREW, STRIKE, "d1"].into_iter().for_each(|node| cluster.kill(node));
    cluster.call("ic", retirement("d1", true)).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(not_safe(&mut cluster, &id).len(), 2);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    assert_eq!(not_safe(&mut cluster, &id).len(), 2, "bug 6011");
}
