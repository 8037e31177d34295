Status: fixed

# 720: A caller's old position outranks its newest

## Found by
The swarm, in seeds 77203488 and 88101324, among 12,000.

## How it showed
At the check, some of a team's nodes listed a mayday at an earlier position than their own maps had, or than the other crews had. Its age was true.

## Cause
A caller's position travels with its mayday as well as in its tracks. It had a version, which was its start's rank and count of events, but it did not name the start. To mend the rank after a lost disk,
a position that seemed later by its time took over the version of the one held. Times are only bounds, so that could go the wrong way, and nothing undid it.

In 77203488 a radio had restarted 60 times. Its newest position came with a bound that was 104 s too old. One from before the restarts then had the later time and the higher count, took the newest one's version, and won every tie by its time.
In 88101324 a strike team was going back and forth between two disks. A position 1.6 s older than the last beat it on that team and on one of its crews. We worked both out from the replies and the code, and did not log the versions.

## Fix
A position names its start (`replica/maydays/locations.rs`). Within one start the count of events decides, and times play no part. Between starts the rank decides. A time can only raise the rank of a whole start,
and only by proof: the position was taken after the other had come. With no lost disk, and with the ranks known, the order is now exact.

## What is left
After two lost disks in a row, a start whose rank was raised can tie with or beat a still later one, if that one's positions have no age. The next dated position ends that, and there is a doubt meanwhile ([2302](2302-undated-call-loses-with-no-doubt.md)).

## What failed
Letting the tracks overrule the held position whenever they have caught up with it was ruled out on paper. A crew that the caller has left keeps old tracks, and would have pushed its wrong order up for ever.

## Cost
Counted: 1 B in a mayday, or 5 B if the position is of a later start, and 5 B in each report of a caller's position. A mayday's row has up to 6 B more, with the rank of [347](347-earlier-starts-call-listed-as-newest.md). Older rows open, and name their start by its rank.

## Test
Both scenarios are in `scenarios/once-failed/`, and failed before the fix.
