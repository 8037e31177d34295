Status: open

# 3731: An expired copy dates its order a little too early

## Found by
Reading, after [3702](3702-safe-looks-half-a-second-newer.md). No drawn scenario has shown it, but the test below does.

## How it could show
A radio leaves an order's target a moment before the issue. A unit that later gets an expired copy of the order lists the radio under `left`, where it should have `maybe_left`.
The moment is what the links have added to the order's age, which was 0.2 to 0.5 s in the cases of 3702.

## Cause
`frames/records.rs` sends an expired copy with a slack of zero, and the receiver takes `issued_by` from it. `roll_calls/leavers.rs` compares that with the time of the move.

## Fix
None yet. [A patch](../true-slack.patch) has an expired copy carry its true slack, and deletes `surely_issued_by`. The test of 3702 passes with it. It was not applied, for three reasons.

- **It is not the whole cause.** `Leavers::judge` compares the issue with the latest time at which the stay can have ended, and that is late by the card's delay. With the patch, a live issuer behind a link of 1 s still listed as `left` a radio that had gone 1.2 s before the order.
- **By reading, it loses true names.** A unit that has restarted has no bound to send, so every leaver becomes uncertain, and `would_go_unnamed` lists none of those for an expired order. To name one too many is the lesser mistake.
- It changed the reports of 3 of the first 30 seeds of the swarm, so it redraws the pinned scenarios.

A whole fix takes the patch, the earliest end of the stay (`LastMove::earliest`), and `maybe_left` for expired orders too.

## What failed
The first test had a live issuer, and failed with and without the patch, which showed the other cause. A long last hop shows nothing either, as the receiver dates the issue from the frame's arrival. The long link must be an earlier hop.

## Test
`roll_calls::visitors::open_an_expired_copy_makes_no_leaver_of_a_visitor_who_left_just_before_the_order`. With one link of 1 s, each of six moves from 0.1 to 1.2 s before the order showed it, and one of 2 s did not.
