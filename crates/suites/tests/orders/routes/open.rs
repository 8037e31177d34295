//! Open bugs in who is safe.

use echelon_api::Answer;

use super::answers::{not_safe, say};
use super::*;

#[test]
#[should_panic(expected = "bug 6012")]
fn open_an_unable_stays_in_view_when_its_radio_is_replaced() {
    let (mut cluster, id) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    say(&mut cluster, DEVICE, &id, Answer::Unable, "Trapped");
    new_radio(&mut cluster, DEVICE);
    assert_eq!(not_safe(&mut cluster, &id), [(DEVICE.to_owned(), echelon_api::WhyNotSafe::Unable)], "bug 6012");
}
