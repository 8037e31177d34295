Status: open

# 3800: On hard nets, strays are served late, and their crews are slow to catch up

## Found by
`echelon sim --swarm` with `--reach --nets`, and the runs in [the journal](../crew-mates.md#figures).

## How it showed
| scenario | result at `0c98bb28` |
| --- | --- |
| [1008](3800-1008.toml): two whole crews stray for over two minutes, on nets with a delay of 100 ms and fades, among kills and moves | A minute after the heal, units are still catching up, and two critical events and one evacuation have not come. The checker calls that wrong. Without its `stray` steps it breaks only `critical` and `caught_up` |
| [1004](3800-1004.toml): a stray joins another crew, at three events a second and 200 moves an hour | Its status gives no `via` after a minute. It was found with no session for 138 s. On a calm net such a radio is carried |
| two strays in each of 40 calm crews, on seeds 7101 to 7103 | One read at `ic` gives no `via` for a stray, always in `d1-s1-c5`. That was at `56bae46a` |

## Cause
Not traced. We did not run 1008 for longer, so we don't know that it ever converges.

## Fix
None. The wait before a radio counts as a stray no longer grows past 9 s on a crowded net, which did not mend 1004.

## Test
There is none.
