Status: fixed

# 6303: A rescue was sent to the wrong place

## Found by
Models that followed the manual, scripted handsets and used the pages.

## How it showed
1. Replacing a dead radio erased its holder's position from the roll call, and then gave the spare's, 14 km away. `nearest --to` measured from that.
2. A second gateway on a radio moved a handset's mayday to a mate.
3. **Change route** sent the old zone again, so phones showed "Go north" above a bearing to the south-west.

## Cause
1. A row took the position of the radio that has the name now.
2. Every gateway's positions had the one source.
3. The zone's field was filled in, even when it was folded shut.

## Fix
1. `views/holders.rs` gives the old radio's position while it has a mayday open, or until the spare answers the evacuation in which it was issued, or the person is accounted for. The first version lacked that last end, and a tester froze a spare that the order was not for. The roll call has the doubt `maybe_without_spare`. `nearest --to` goes by a mayday first, and then by the same rule.
2. A gateway's source has its port. One whose memory has calls from an earlier release keeps the old source. [6321](6321-two-gateways-share-a-radios-position.md) is what is left.
3. The zone is dropped unless a box is ticked.

## Test
`safety::spares`, `crates/cli/tests/safety.rs`, `test_a_second_gateway_on_the_radio_moves_no_mayday` and `overtaken.test.js`.

## Cost
A holder who has the spare and has not answered is shown at the old place, with the doubt. A gateway that is restarted on another port no longer moves the maydays that it raised.
