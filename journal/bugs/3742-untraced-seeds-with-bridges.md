Status: open

# 3742: Random scenarios with bridges that are not traced

Each is drawn by `echelon sim --swarm-scenario SEED --reach`, and was seen on `f0c3d851`. Only the first has a test.

| seed | result |
| --- | --- |
| [5130](3742-5130.toml) | wrong. `d1-s1-c2-u1` moves to an added crew while it is cut off. It gets no order after the heal, and the bench is still asking it to join that crew 240 s later. The history ends with no check |
| 5049 | late. A list of maydays is still partial at the check |
| 5105 | late. A device's status has no `via` after 60 s with no other way |
| 5124, 5168 | late. Needless repeats, perhaps those of [K32](K32-needless-repeats.md) |

## 5130
Its history shows this. The radio joined `d3-s1-c1`, a crew of an added division, while it was cut off. It lost its disk before any node had heard of that move, and came back in range of that crew alone.
So it knows no address in range, and no node knows that it is there. Its holder can't name the crew either, as the radio has never heard of it.

A private link has no broadcast, so one end must guess. A post could hand every absent radio's address to every added crew, as it does to [a new repeater](3925-radios-ignore-a-new-repeater.md).
But that is radios times crews, and a season adds thousands of crews. It would mend this seed and no real incident, so it was not built. It is [124](124-radio-beside-an-unknown-team.md) again, and the cure is the same.

The test is `open_a_radio_on_an_empty_disk_finds_an_added_crew_of_another_team`, in `links`.
