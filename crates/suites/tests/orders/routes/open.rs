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
