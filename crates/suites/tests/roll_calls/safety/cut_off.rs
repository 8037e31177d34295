//! What a division's part of a roll call says of its own teams.

use super::*;

#[test]
#[should_panic(expected = "bug 6320")]
fn open_a_divisions_part_of_a_roll_call_names_its_team_that_is_cut_off() {
    let (mut cluster, id) = ordered("2x1x1x1", evacuation("ic"));
    [STRIKE, CREW, DEVICE].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(2 * MINUTE);
    let lost = |call: RollCall| call.partial.unwrap_or_default().out_of_reach;
    assert!(lost(read(&mut cluster, "ic", &id).unwrap()).contains(&STRIKE.to_owned()));
    assert!(lost(read(&mut cluster, "d1", &id).unwrap()).contains(&STRIKE.to_owned()), "bug 6320");
}
