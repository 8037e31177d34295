Status: open

# 800: The roll call on `ic` omits a target that the issuer has in doubt

## Found by
Swarm seed 39, once the checker compared `maybe_left` between nodes.

## How it showed
`d1` gave a notice to `d1-s2-c2`, and later died. While it was dead, a radio of `d2` spent 3 s in that crew, did not get the notice, and went on to other crews of `d1`.
`d1` came back on an empty disk, and `ic` restarted. At the check `d1` named the radio under `maybe_left`.
`ic` had it in no list, and gave "9 of 9 applied", neither `stale` nor `partial`. The manual says that both give such a name.

## Cause
By reading, a stay whose times are lost is worked out by each node for itself (`undated_leavers` in `views/roll_call.rs`), and is on no replicated list.
`ic` does that only for a device that is from outside the issuer's division and is now outside it too (`answers_for` in `sync/leavers.rs`).

## Fix
None yet. The issuer could put such a name on the [second list](../roll-calls.md), once no proof can come.
But that list only grows, and a cancellation follows it, while today's doubt ends when proof comes. The issuer can't tell a true target from one that left before the issue, so it would send both.

`ic` could instead work out the doubt for every visitor, which sends nothing. By reading, that would cover this seed, but not a device of the issuer's own division.

## What failed
Neither was built.

## Cost
None, as nothing has changed.

## Test
The commit "Let no node keep a doubt about a true target to itself" has the checker's rule and its history. It is reverted, as it fails seed 39.
