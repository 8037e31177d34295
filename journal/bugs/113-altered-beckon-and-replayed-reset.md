Status: fixed

# 113: One altered beckon stranded a radio, and a replayed reset ended a live link

## Found by

A model testing from outside.

## How it showed

A radio on an empty disk got one beckon with a flipped bit, and ignored 69 true ones after it. One recorded reset, played 300 times, opened 20 new sessions and was not counted.

## Cause

Neither packet is authenticated. The first beckon became the radio's only guide, and was dropped only for a live link. Any reset was believed after 1 s of silence.

## Fix

A lost radio follows the last eight beckons. A reset quotes the last four bytes of the frame that it answers, in place of its sender's number. It is believed if that is one of
the session's last 16 frames, or if more than 16 have gone unanswered and it comes from the peer's address. Any other from a peer's address counts as a replay.

## What failed

- Keeping the marks of all unanswered frames would grow with an outage. Once 16 are unanswered, there is no working link to protect.
- A random number in each reset, with a list of those seen, would stop only as many recordings as the list holds.

## Cost

Wire 4 changes the reset, at the same 9 bytes. Each session keeps 80 B more. Whoever hears a frame can still forge a reset for it, which costs a handshake.

## Test

`guests::no_false_beckon_shuts_out_the_true_one`, and the link's `a_recorded_reset_is_counted_and_ends_no_idle_session`. Both fail without the fix. On real processes 300 replays opened
no session, and all were counted. `a_forged_reset_is_ignored_while_the_peer_is_heard` now quotes the latest frame, as a reset for the first is refused earlier.
