Status: open

# 275: After an upgrade from 0.2.0, a radio stays in doubt about a reassignment, and the roll call has it as applied

## Found by
A model testing from outside, on real processes.

## How it shows
Under 0.2.0 a strike team reassigned a radio to the crew that it was in. Later, while the radio was off, `ic` reassigned it elsewhere. After the upgrade the radio stays, and asks its holder. The roll call has no one pending.

## Cause
By reading, the two orders give the card the same version, and neither names the other. The upgrade has lost their ages, so the radio can't tell which was later, and staying is the promised answer.

The roll call is what is wrong. An earlier release's reassignment asks for no outcome, so it counts whoever has it in the inbox.

## What was tried
Nothing yet. A radio that is in doubt about such an order could say so with a receipt of its own, which the roll call would count as pending until an outcome follows.

## Test
`old_reassignments::open_an_old_reassignment_is_not_applied_by_a_radio_that_stays_in_doubt`.
