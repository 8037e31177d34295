# The swarm's gate

## The problem

The gate ran 169 seeds that had once failed, and required each to pass. For 71 of them, most with a link that loses 95%,
that was a test of luck: no design meets every deadline on such a link ([links](links.md#what-no-design-can-do)), and a
hard scenario that passes with one sequence of losses fails with another. One to three unused random draws at a node's
start made 8 to 11 of them fail. So any change to timing broke the gate, whatever its worth, and a sound fix had been
given up for that ([detours](detours.md)). A seed also stood for its scenario only while the generator stayed the same,
so the swarm could not be taught anything.

## The rule

A wrong result fails on any seed. A late one fails too, unless a link in the scenario loses over 75% or runs at under a
third of its rate. Those runs are counted, and the count is compared with that of release `ffcb3ca`.

## Which runs to count

The gate may take about 20 minutes of one core.

| runs | one costs | late at `ffcb3ca` | late ones to expect in 15 minutes |
| --- | ---: | ---: | ---: |
| fresh seeds of the swarm | 0.9 s | 0.3% | 3 |
| a family of its own: two or three devices, and one link that is bad for 75 s or more | 0.16 s | 12.1% | 680 |

Three late runs would not show even a doubling. Running the 71 old scenarios with new seeds was considered and not
measured: they cost as much as any seed of the swarm, and the node had been tuned on them. So `--bad-links` draws the
second family. It uses only steps that `ffcb3ca` knows, so that release's own binary can run the same files. The test holds
a hash of their text, so the family can't drift away from its baseline unnoticed.

```sh manual
for seed in $(seq 20000); do
  echelon sim --bad-links --swarm-scenario "$seed" > s.toml
  path/to/ffcb3ca/echelon sim s.toml > /dev/null 2>&1 || echo "$seed"
done | wc -l
```

That gives 2,425 failures, or p = 0.12125. Its five blocks of 4,000 gave 469, 506, 469, 471 and 510, as chance would have it.
That release's checker does not tell wrong from late, so all its failures count. In all but about 20 of them, the first
example under each broken promise is a missed deadline or a device shown as absent.

## The limit

The gate runs n = 4,000 seeds, against a baseline of m = 20,000. If the node is no worse, the two rates differ by chance
alone, with a standard error of √(p (1 − p) (1/n + 1/m)) = 0.00565. The limit is three of those above p:
4,000 × (0.12125 + 0.01696) = 552.8, so 552 late runs pass.

| the node's true rate | chance that the gate fails |
| ---: | ---: |
| the same as the baseline's | 0.14% |
| 13% | 6% |
| 13.8% | 49% |
| 14.5% | 89% |
| 15.2% | 99% |

So it catches a node that is late a quarter more often, and will miss one that is late a twentieth more often. Two
standard errors would lower the limit only to 530, and fail one sound change in 44. The old gate could not tell a
worsening from a reshuffle at all. The limit doesn't move with the node, so small losses can't add up unseen.

The comparison is a little unfair to today's node. Today's checker also counts needless repeats, stale replies and lists
of maydays as late, which the baseline's did not look at. Even so, at `fd2c4e8` with one unused draw added at each start, 465 of the
4,000 were late and none was wrong. The whole gate then took 23 minutes of one core, on a busy machine.

## Late, or lost for good?

At least nine of the baseline's 20,000 runs end with commands or events still missing. The one that was looked at has a radio's
queue of 30 kB at 2.4 kbps, and a queue drains at that pace even after the heal. A history that ends at the check can't
tell that from a loss, and calling it late unseen would hide real losses. So the swarm plays such a seed again with 300 s of
quiet. Up to the first check it is the same run. It is late only if nothing at all is wrong the second time, and never if
the first run broke a promise that no wait can mend.

## Seeds that once failed

Their scenarios were written out before the generator changed, with twelve more that the journal names, and are judged by the
rule above. That keeps each as a hard case, but not as proof of its bug's absence, as another draw may miss the bug. Most of
those bugs had a directed test already, in `bad_links`, `presence` and `lost_disks`. These had none, and now have one in `regressions`:

| seeds | the fault |
| --- | --- |
| 409, 58993 | fades made a cut of one direction look like a faint link, and a device stayed present |
| 150043 | a device woke from a pause, answered old frames, and was shown as present |
| 2604 | a restarted division on long links was not ready in 60 s |
| 24891, 27388 | a crew stayed on a detour, and never got its parent's summary |
| 4819 | a device kept a stale row of the roster because the next row had changed |
| 93106 | a crew on an old disk lacked events until a routine comparison |
| 93090, 97569 | a rollback with no witness applied a command twice |

Only the last was seen to fail, on the node of `ffcb3ca`. The others are built from the journal's accounts, and passed from the start.

## A test that needed a lost frame

`authentic_relay` failed with 8 of the first 12 numbers of extra draws. Its captured relay waited to hear an evacuation in
full, to learn its id. An evacuation first goes in a short form, so by reading, the test passed only when that frame was lost.
It now takes the id from the issuer's reply and runs ten seeds. It also requires that each lie is counted as refused, as it
could have passed without the lie being heard.

## New troubles

Steps that are drawn one by one seldom hit the same node in the same few seconds, and most faults that were found from outside
needed just that. So a seed now has up to three plots beside its steps ([scenarios](../docs/dev/scenarios.md#swarms)).

- **Floods are short,** at most 500 events, and a node starts at most 60 times. The known faults took 9,000 and 1,040, which
  cost minutes each. Those sizes have tests of their own.
- **Reads fail by chance for a time,** not once at a chosen moment. A single failure would nearly always hit a client's poll,
  as those are most of a node's reads.
- **A new radio takes the old one's seat,** with its links and its name, so the harness needs no growing tree. For the same reason
  no step enrols a new name. The `enrol` and `revoke` suites do that.
- **A device's holder answers when it asks.** Two stored scenarios left an emptied device stranded for good, once the node stopped
  moving itself to a strange crew. The run had looked at its status only as it started, before it had learned of its old moves.
