# Tracing the last wrong answers

## The problem

Eleven results had been judged wrong and left untraced, or traced only by reading ([3601](bugs/3601-untraced-seeds-with-new-features.md), [3540](bugs/3540-issuer-releases-a-retired-radio-that-stays-on.md),
[3541](bugs/3541-maydays-stay-stale-after-moves-and-a-retirement.md), [3420](bugs/3420-old-team-moves-on.md)). Each was traced from its history alone, with no change to the node.
Four were faults of the node's rules, two of the checker's, and the rest were slow nets. The options below were weighed on paper unless they have numbers.

To tell a slow net from a loss, we lengthened the quiet period:

| seed | wrong findings at 60 s | at 300 s | at 700 s |
| --- | ---: | ---: | ---: |
| `--radios` 134100004 | 1,168 | 34 | 0 |
| `--radios` 134100006 | 698 | 180 | 0 |
| `--leaders` 19 | 83 | 1 | 0 |
| `--routes` 403 | 477 | 0 | |

The one finding of seed 19 at 300 s was a true fault, which the other 82 had hidden. Its summary gave an age of 382 s and an oldest member of 303 s, which only a summary given in a unit's place can do.

## A burst of fixes

A course keeps 128 fixes. [3247](bugs/3247-burst-of-fixes-binds-an-outsider.md) let a later fix replace those that there was no room for, and we took seed 216 to be that bug. It was not: the radio is bound in the
half second before the next fix, and once bound stays so. All four runs of seeds 216 and 64 were wrong before, and none is now.

| option | why, or why not |
| --- | --- |
| Keep more | It moves the bug |
| Merge neighbours in the list | Two sources' fixes can't be merged, as each is replaced only by its own source |
| **One fix for each source, whose error and times cover all that were dropped** | It is judged like any other fix, so "dropped means inside" is gone. The circle can be up to twice as wide as the burst, which errs on the safe side |

## A summary whose date stands still

Of two summaries the later won. One that is given in a unit's place is dated by that unit's watermark, which stands still under a backlog. Retired units already had an exception for this.

| option | why, or why not |
| --- | --- |
| Send the time of folding too | It is exact, but changes the bytes of every summary for a guest's sake |
| A neighbour's later frame wins | A new upstream's older copy would win from its second frame on |
| Take any that may be later by its bounds | Each hop rounds the date down anew, so the next node would refuse it |
| Take other totals if both are over 20 s old, and it is at most 20 s older | Built. With both teams dead, a radio that changed crews took that crew's older copy. The pinned scenario 8529 showed it, as its losses were drawn anew and it was late |
| **The same, only if that neighbour's own totals have changed** | A summary is sent again until 24 s after its date, so the last try is taken. Ages stay true, as each keeps its own |

We first tested it with a flood on private links. That does not hold a watermark back, as readings are coarsened there, so the test now sends the summaries itself.

## A retired radio that left with a serving crew

| option | why, or why not |
| --- | --- |
| The division keeps the radio's card | It would get no later one, and would await the radio for good |
| A post says that the radio stays on, and later that it has gone | Two rungs, and the division releases the radio until the first arrives |
| Any followed retiree waits for a post's word | The usual day, on which a moved crew goes home, would cost air and a wait |
| **It waits only if the departure's crew still serves** | The unsafe outcome needs a proof, and the usual day sends nothing new |

The post's word shares rung 47 with `LEFT_BEHIND`, which only reassignments use. A new rung would take one of the last seven parts that comparisons have for answers.

A radio that is released so, and then joins yet another serving crew, is awaited by the posts and not by the division until it confirms. It had been off the ground since the order.

## A move that lost to a retirement

The first fix left the scenario failing, on another division. The tie-break had fallen the other way, and showed what remains: a unit stays under the retired parent. A crew now [gives such a move up](lost-moves.md).

## When a crew has departed

The checker dated a crew's own move by its status, which changes once the move is on its disk. The departure waits for the new parent's word and for the crew to catch up, which took about 30 s on a slow net.
It now goes by the first list of units, on any node, that has the crew under one parent, or by 60 s of a steady path to that parent. Crews in a moved team were already judged so.

## Not tried

[2370](bugs/2370-orders-outrun-a-revocation.md) still needs a list on each copy of an order, and [1580](bugs/1580-roll-call-names-an-unheard-leaver.md) quicker handshakes. Neither is a limit, as the node could do better.
