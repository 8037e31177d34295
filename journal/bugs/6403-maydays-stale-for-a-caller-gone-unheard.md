Status: fixed

# 6403: The checker wants a current list of maydays where no word of a caller can come

## Found by
Seed 77500005 of `echelon sim --nets --swarm`, at `32c7234d`. In seed 66000306, with `--audiences --extras --routes --answers --leaders`, the crew's team is moved after the crew has gone.

## How it showed
A division, a team, a crew and two radios still gave their maydays as stale after 600 quiet seconds. A model that tested it saw the same after 1,500.

## Cause
One post moved a caller's crew, and the other retired it. The nets were so far behind that the crew and the caller were switched off before either had confirmed anything.
An old chain lists a moved crew's caller [as stale](../../docs/tree.md) until that crew has heard the caller again, as the caller may have left it first. Here no word can come, and the two histories
look the same to every node. The doubt ends with a clearing, or with `unit retire --gone`, which the manual asks for when radios are off already. The scenario does neither.

The same seed is also minutes late on its nets, which is [1833](1833-nets-lag-after-a-move.md).

## Fix
The checker allows a stale list of maydays that has such a caller: one that has gone home unheard, in a crew that has been moved, alone or with its team, and has gone home unheard too. Unlike the allowance that was refused in
[3541](3541-maydays-stay-stale-after-moves-and-a-retirement.md), it never holds while the crew or the caller is on.
It holds only for a unit that the move left, and only if the crew had not surely saved that move. Our first form held for any reader and any earlier move, and a second reader refused it.

## Test
`open_seeds` plays [a small scenario](6403-caller-gone-unheard.toml), which the checker called wrong on four seeds of four. It also shows that a stale list on `ic` or in the new chain is still wrong.
`moved_crews::a_caller_whose_moved_crew_went_home_unheard_is_in_doubt_until_that_is_retired_as_gone` shows that the doubt ends.
