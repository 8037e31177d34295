Status: fixed

# 4041: On a net with small frames, a stray could never open a session

## Found by
A trace of the frames in [seed 1004](3800-1004.toml) of bug 3800.

## How it showed
At an MTU of 200, a stray that restarted or joined another crew got no order for as long as it strayed. It had an escort every second or two, and sent an empty frame in each.

## Cause
A stray's turn is one frame at most, sent twice. At that MTU a hello is longer than a frame's room, so it never fitted. Every test of strays had used the usual MTU.

## Fix
Such a hello takes the air of both copies, in two parts. Most are lost on one of their hops, so it is tried four times as often. On 30 seeds, a restarted stray had confirmed an evacuation after 9 to 23 s.

## Test
`crew_mates`: `a_strays_hello_is_carried_where_no_frame_can_hold_it`.
