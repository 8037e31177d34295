Status: open

# 3780: A repeater that shares a channel with a live head that it can't hear can be late

It is late, and nothing was lost or wrong in the runs.

Take `scenarios/reach-net-repeater.toml` with `shape = "1x2x3x10"`, the crew `d1-s1-c2`, and `do = "cut"` of that crew in place of the strays.
The head then goes on calling, and neither it nor the repeater hears the other. Two of seeds 1 to 8 missed a deadline:

| seed | what was late |
| --- | --- |
| 7 | a critical event from before the bridge reached `ic` 7 s after it was due |
| 6 | a radio's own `status` had no `via` for a moment, 60 s after it had no other way |

Neither was traced. The likely cause is that each radio has two upstreams on one channel, and sends its readings to both. The two callers' bursts also still collide at times.
To try: no readings for the cut-off head while a repeater serves the radio. See [the journal](../repeaters.md#on-a-net).

At `be38bf8f`, three of seeds 1 to 12 were late. In seed 6 the radio's link to the repeater had died, after it had sent only 27 frames in 53 s.

The test is `open_a_repeater_beside_a_hidden_head_brings_back_critical_events_in_time`, in `links`. Each radio there has five critical events waiting. Six of eight seeds were late, and it tries up to 16.
