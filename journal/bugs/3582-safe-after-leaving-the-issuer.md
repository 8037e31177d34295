Status: fixed

# 3582: Someone who has left the issuer's unit can stay safe despite a mayday or a fix

## Found by
A model, in [the outside check of safety](../outside-check-safety.md), on real processes of `79721b0f`.

## Steps
1. `d1` evacuates an area of `d1`. A radio answers `safe` from outside it, and moves to a crew of `d2`.
2. Replace it with `enrol --replace`, and start the new radio. The order is not for that one, so its inbox is empty.

The call sign keeps the old radio's `safe`, though [the manual](../../docs/safety.md) says that a new radio must answer again. Nothing that the new radio does ends it:

| The new radio | Result |
| --- | --- |
| reports from inside the area, every 3 s for 75 s | Both posts and `d1` count it as safe, and `--wait safe` on `ic` exits with 0. It was run once |
| calls mayday | The posts say `mayday`, but `d1` counts it as safe, in 2 of 2 runs. After 65 s, `--wait safe` on `d1` exited with 0 |

A radio that is not replaced does withdraw its answer from `d2`, even after a lost disk.

An account needs no new radio. `d1` accounted for someone who had moved to `d2`, and who then called mayday. After 30 s `--wait safe` on `d1` exited with 0, and gave no doubt.
The manual says to read that roll call on a post, but the reply itself does not.

## Cause
A call sign kept its last radio's `safe` when the order was not for the new one, which could then never withdraw it. A unit was sent only the maydays of those in it.

## Fix
No radio inherits `safe`. A side that holds an evacuation's roll call also gets the maydays of everyone who has said `safe` to it or is named in an account. [The journal](../false-safe.md) has the options and the limits.

## Test
`roll_calls safety::leavers`. All four failed before the fix.
