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
1004 was a fault of its own, [4041](4041-a-strays-hello-fits-no-frame.md), and now keeps every promise.

1008 is still wrong a minute after the heal. With `quiet_s = 400` all has converged but one team's list of maydays, which is `stale` after a crew of that team was moved and retired. That looks like [3541](3541-maydays-stay-stale-after-moves-and-a-retirement.md), and was not traced.

The rest is probably want of air. An escort takes the air of five turns, and a round has three at most. With nine strays behind one mate at a delay of 100 ms, the net was busy 66% of the time and 15% collided. Evacuations took 37 s at the median, and up to 92 s.

## Fix
None for that. Orders could go to all of a mate's strays in one repeat, where each now has its own.

## Test
`links`: `open_one_mate_serves_nine_strays_in_time_on_a_slow_net`. Each of eight seeds was late.
