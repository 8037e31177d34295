Status: open

# 1833: Nets take minutes to settle after the tree changes

## Found by
The [field check](../outside-check-field.md), on real processes, with crews of about four.

## How it shows
In every run of the plan `nets-tree`, something had not settled after two quiet minutes.

| build | seed | what was left |
| --- | --- | --- |
| `9f440dfe` | 1 | A crew had moved into a team, whose roll call was still `behind` another of its crews after 122 s |
| before `be9dd4bc` | 4 | An added crew and its two devices were still `catching_up` after 134 s |
| `e1b25fcf` | 1 | A crew had moved to another division. After 127 s its replaced radio was still `catching_up`, and its devices lacked their new team's messages |
| `f7256277` | 2 | A crew came back on an empty disk 7 s before its team was moved, and was still `catching_up` after 128 s |
| `0e7f8641` | 1 | The same as on `e1b25fcf`, and that radio lacked two of its new team's maydays |

Orders and maydays missed their 60 s in each of these runs. The plan `nets`, in which only devices move, was late in four of five runs, but every node was ready at the end.

## Cause
Not traced. The same changes settle in time on private links. It may be one with [1160](1160-crowded-nets-fall-behind.md) and [1550](1550-nets-that-do-not-recover.md).

## Fix
One likely cause is mended, [2041](2041-quick-modem-idles-the-net.md), and so is [2043](2043-a-crew-that-arrives-misses-the-minute.md). On [ten fresh seeds](../net-checks.md), `nets` now passes every time, and `nets-tree` is late in four.

With [lists](../net-lists.md) and the changes to turns that came with them, [3004's second scenario](3004-120000249.toml) keeps every promise in 8 of 12 draws, against 7 of 20. Lists alone changed nothing there.
Its two crews need about 6 kB each across a channel of 9.6 kbps that another team shares. Then a crew holds its answers until 64 free doors have gone by, and radios hand in old orders one stream at a time.
In the scenario with two moves, each crew's departure comes only once that crew is ready, and makes the whole team compare again.

## Test
`python3 -m audit.field --binary target/release/echelon --seed 2 --plans nets-tree` has shown it on real processes.

`net_starts::open_nets_are_current_a_minute_after_lost_disks_and_two_moves_in_the_tree` plays the like in the simulator: a team and its crew return on empty disks, a crew moves into that team, and the team moves to another division.
With four crews of ten in each team, all of six seeds had partial replies after a quiet minute, and four had a node still catching up. With three crews of four, 12 of 12 kept every promise. These were not traced.

`open_nets_settle_after_a_move_amid_lost_disks_and_replaced_radios` is expected to fail too. Its scenario is not traced, and is put here only by its symptoms.
