Status: fixed

# The checker called a four-hour run late

## Found by
A model testing from outside, in the simulator.

## How it showed
Four lists lacked a notice that stood for an hour. Each was read between 30 and 55 ms before the notice's expiry.

## Cause
The checker was wrong. A node counts from the greatest age that a command can have, so that it never applies one late, and so may expire it a little early. `docs/dev/checker.md` lets lists differ for 60 s around
an expiry, and the other rules on lists did. The rule on current lists allowed nothing. Shorter runs never reach the expiry of the background notices.

## Fix
That rule now makes the same allowance. Whether the command reaches each inbox is judged as before.

## What failed
Nothing else was tried.

## Cost
A list that lacks a command in its last 60 s is no longer reported by this rule.

## Test
`a_current_list_may_lack_a_command_only_near_its_expiry`, in the checker's histories, failed without the fix. It also requires a report at 65 s before the expiry.
The four-hour run now holds every promise.
