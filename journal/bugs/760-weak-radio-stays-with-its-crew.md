Status: fixed

# 760: A radio with a weak transmitter stays with a crew that barely hears it

## Found by
A model testing from outside. The crew got 3 to 7% of the radio's packets, another was in good range, and the mayday took over 60 s in 3 of 16 trials.

## How it showed
We passed 3% of the radio's packets to its crew in the simulator, and had it raise a mayday of 1,000 B after a minute or two. The table has the seconds until `ic` listed it, over 16 seeds.

| the crew in good range | before | after |
| --- | ---: | ---: |
| of its own team | 3 to 4 | 3 to 4 |
| of another team | 9 to 34 | 3 to 4 |
| of another division | not run | 3 to 5 |

No simulated run took over 60 s, so the report's own figure was not reproduced.

## Cause
A lossy link is given up to 50 s before it counts as dead, so one that passes the odd frame never does. The radio reached `ic` by it, so it did not search, and it dropped any other team's crew that it had found.

## Fix
A link that has long been lossy is *faint*, and counts for nothing in either decision. The radio keeps it, hails the other crews, and sends through one that answers, as a guest. It leaves that one when its own crew hears it again.

## What failed
My first guess was that the mayday waited for a good crew of the same team that was not the standby. In 96 runs of that, the longest wait was 10 s.

## Cost
Counted: a radio with only faint links sends 8 hails a second, which take about a tenth of its air, or 40 while it has a mayday open. Its status names the other crew as a `stranger`.

## Test
`spare_paths::weak`. Its first test failed with the fix switched off.
