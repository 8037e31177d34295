Status: open

# 6533: A unit's list of leaders changes with no word, or can't be changed

## Found by
Models that tested real processes at `32c7234d`.

## How it showed
- Replacing a leader's radio ends the right. `enrol` does not say so, and the leader learns it when giving an order.
- If a thief's radio was named a leader, it stays listed after `post revoke`. Every `lead` for that unit then fails, so no leader can be removed.
- `lead` commands that run together all succeed, and undo each other.

## Cause
From reading. `lead` reads the whole list and writes it back, with no condition. `leader_names` leaves out retired radios, but not void ones.

## Fix
None yet.

## Test
The first is in `crates/cli/tests/season/open.rs`, and the second in `open_bugs::thefts`. The third is a race, and has none.
