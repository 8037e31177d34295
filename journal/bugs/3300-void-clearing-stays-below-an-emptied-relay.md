Status: fixed

# 3300: A thief's clearing stays in force below a relay that has lost its disk

## Found by
A model that read its own design for [void records](../void-records.md). A second model then showed it in the simulator.

## How it showed
A stolen `ic` added a crew in another division, and that crew cleared a visitor's mayday. The crew was retired over 14 hours later. The deputy then revoked `ic` while the caller's strike team was down, and the team came back on an empty disk.
After 15 minutes the mayday was open on the deputy, the division and the team. It was still closed on the caller's crew and on the caller's radio.

## Cause
This is from reading. A crew forgets a retired unit of another division, but keeps that unit's clearings. It learns that one is void only from a neighbour that holds the void change. The emptied team holds neither that change nor the clearing, so it has nothing to pass down.

## Fix
A node keeps the changes of each unit whose clearing it holds. It can then tell by itself that the clearing is void. It reads its clearings only when it has history to drop.
A neighbour still sends the void change to a node whose earlier release had dropped it.

## Test
`void_records::it_is_undone_below_a_relay_that_has_lost_its_disk`, in the `slow` suite, which failed before the fix.
