Status: fixed, as a doubt

# 120: An old gust showed as the worst of a range that was seconds old

## Found by

A model testing from outside.

## How it showed

A sensor reported one gust of 120 kph, and then 10 kph. After a restart of the division, `ic` showed a range of five calm events with 120 as its worst.

## Cause

A link's first entry for a track can't tell which events the peer has, so it carried the worst of the whole start. The receiver put that on the range of new numbers.

## Fix

Each node below `ic` keeps the readings of a track that nothing later has equalled, with their numbers (`telemetry/peaks.rs`). The first entry lists them, and the receiver takes the
first that is past its own count. Only that goes on to the next link.

The peaks are saved at the end of their track's row, and a start takes back those of each device's last track. Memory has those of two tracks for each device, as a start's last events may cross after the next has reported.

A range can still look worse than it was, though never milder:

- past eight peaks of one reading, where the two nearest in value become one;
- once the peaks have been dropped, which is after an hour with no news of the track, or when later starts of its device displace them;
- when an acknowledgment is lost, so that a leap starts before what the receiver has. We had overlooked this one.

Such a range now says so, with the doubt `worst_is_bound`, and the command line prints "no worse than" in place of "worst". One rule covers all three causes: each worst value goes with a number that its event is known to come after.
A range is exact if that number is not before its own start. A value is also proved if it is a record for its track, or if it is the newest reading and that has just changed.
A leap carries one flag, that its values are those of its own events, and each peak of a first entry carries one too. A range that an earlier release saved has the doubt unless it starts at 1.

## What failed

- Leaving out a worst that is no new record would hide a second gust, which is the unsafe mistake.
- On a crowded link we reckoned 20 B more for each device. For 2,000 that is over 20 s of the uplink, while the picture has 60 s to return. So it was left out at first. Measured, it was under 6 s, and crowded links now send them too.
- Working the peaks out again from the history at a start was rejected on paper. An outage can hold back any length of it.
- Sending each worst value's number would make every range exact or name the culprit. By count it takes 2 to 3 bits for each value, on a link that has 7 for each event, so it was not built.
- With no flag on the wire, only a record or the newest value could be proved, and most ranges would have had the doubt. That was judged on paper.
- Asking the peer for its counts first would add a round trip to catching up, and as many bytes.

## Cost

Wire 4 adds a flag to a first entry, and the peaks if there are any. A node keeps up to 96 B for each reading with a bad direction, for each device. By count, a track's row grows by 3 to 7 B for each peak. That and the bytes on the air were not measured.
In one simulated run of 2,000 devices with `ic` off for 20 s, the last position was back after 39.0 s with peaks on the crowded uplink, and 33.4 s without. The median stayed at 18.7 s.

The flags are range-coded, and by count take under half a bit for a leap that has a worst value. A saved peak grows by a byte. In one run of `scenarios/division.toml`, clients were shown 6,286 ranges with a worst value, and 560 had the doubt.

## Test

`readings::a_range_has_the_worst_of_its_own_events` fails without the fix, and a property test in `peaks.rs` shows that no range looks milder.
`a_range_has_the_worst_of_its_own_events_on_a_crowded_link` failed while those sent no peaks.
`a_range_has_the_worst_of_its_own_events_from_before_its_sender_s_restart` and `…_from_before_its_device_s_restart` fail if a start does not take the peaks back.
Those tests also require no doubt, and `a_range_says_that_its_worst_is_only_a_bound_after_many_falling_gusts` requires one.
The checker requires a range with no doubt to have an event with that very value. It held in that run, and on 240 seeds of the swarm.
