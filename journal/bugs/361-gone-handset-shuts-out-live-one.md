Status: fixed, as a doubt

# 361: A handset that is long gone shuts out the only live one

## Found by
A model testing from outside, on real processes. It repeated, and its control passed. It came with the fix of [344](344-handset-moves-radios-own-mayday.md), and was in no release.

## How it showed
A handset left. Over a minute later the radio restarted behind a ridge, and its holder called by its API. A new handset was refused the position, and command drew the mayday at the old one's point, 44 km away.

## Cause
The gateway judged whether a handset was still there by the age of the node's position, and took an unknown age for a recent one.

## Fix
The gateway keeps on its own disk when it last heard the handset that gives the position, and whether that one has gone (`Presence`). The node's ages count only if the machine has booted since, and not for a point that was placed by hand.

One case can't be told. The machine goes off before the gateway has seen the handset gone, the node can't date its position, and the holder calls in the first 65 s after the boot.
That looks the same as a short reboot with the holder's handset still there, so the position stays with that handset. But the first fix of each other handset then goes to command too (`other_point.rs`).
It is a mayday that stays at its point, and says that the call's own point is from before the restart and may be old.

## What failed
A report in place of the second mayday was ruled out on paper. It would be on no map and not beside the call, and team-mates would never get it.

## Cost
The gateway writes its memory every 5 s while a handset reports. In the case that can't be told, there is one more mayday for each other handset, and someone must clear it.

## Test
`test_a_handset_that_left_long_before_a_restart_shuts_out_no_other` in `interop/test_tak_holders.py` failed before the fix. `test_command_gets_both_points_if_a_boot_hides_whether_the_first_handset_had_gone` fails on `ab17874`. It stands in for a boot by changing the boot's id in the gateway's file.
