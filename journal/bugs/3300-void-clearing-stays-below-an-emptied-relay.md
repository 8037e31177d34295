Status: open

# 3300: A thief's clearing stays in force below a relay that has lost its disk

## Found by
A model that read its own design for [void records](../void-records.md). A second model then showed it in the simulator.

## How it showed
A stolen `ic` added a crew in another division, and that crew cleared a visitor's mayday. The crew was retired over 14 hours later. The deputy then revoked `ic` while the caller's strike team was down, and the team came back on an empty disk.
After 15 minutes the mayday was open on the deputy, the division and the team. It was still closed on the caller's crew and on the caller's radio.

## Cause
This is from reading. A crew forgets a retired unit of another division, but keeps that unit's clearings. It learns that one is void only from a neighbour that holds the void change. The emptied team holds neither that change nor the clearing, so it has nothing to pass down.

## Fix
None has been tried. A node could keep the change that gave a key for as long as it keeps a clearing by that key. Command has the mayday meanwhile.

## Test
`void_records::open_3300_it_is_undone_below_a_relay_that_has_lost_its_disk`, in the `slow` suite, is expected to fail.
