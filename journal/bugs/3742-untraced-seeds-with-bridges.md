Status: open

# 3742: Random scenarios with bridges that are not traced

Each is drawn by `echelon sim --swarm-scenario SEED --reach`, and was seen on `f0c3d851`. They have no test.

| seed | result |
| --- | --- |
| [5130](3742-5130.toml) | wrong. `d1-s1-c2-u1` moves to an added crew while it is cut off. It gets no order after the heal, and the bench is still asking it to join that crew 240 s later. The history ends with no check |
| 5049 | late. A list of maydays is still partial at the check |
| 5105 | late. A device's status has no `via` after 60 s with no other way |
| 5124, 5168 | late. Needless repeats, perhaps those of [K32](K32-needless-repeats.md) |

5130 fails on `89809471` too. There that radio starts again at 157 s, and at the end has its first crew as its parent and reaches no unit. So it has lost its disk, and does not know the added crew beside it.
That would make it a sibling of [3925](3925-radios-ignore-a-new-repeater.md). Its frames were not read.
