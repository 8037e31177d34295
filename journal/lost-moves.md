# Giving up a move that has lost

## The problem

One post moves a unit while the other retires its new parent. The retirement wins, and the unit stays where it was. No record said that the unit had heard this, so every node kept it under the retired parent too,
and that chain's list of maydays was `stale` until a person moved the unit again ([3541](bugs/3541-maydays-stay-stale-after-moves-and-a-retirement.md)).

## The rule

A crew that has the retirement on its disk signs a departure with the cause `Lost`. A unit is out of the retired chain once each crew that may be in it has signed one. That chain's evacuations follow its radios, as after any departure.

- The departure has an id of its own: the move's tag with each bit flipped.
- The crew first hears each radio that has a mayday open, which might have joined another crew of the retired chain.
- A unit saves a lost move without waiting for the new parent, which may have gone home. Until then its old chain doubted its callers too.

Nothing is sent unless a move has lost to a retirement.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| A post moves the unit back by itself | It would end the alarm before a person had seen it, and could beat the move that a person makes at the other post |
| The unit adds itself to those who have saved the retirement | That is unsigned and names no radios, so an evacuation would lose the crew |
| A second departure under the move's own id | An order that names the first would spare the second. A list of both teams could then miss a crew that ends in a third |
| One named after the retirement, as for a revoked post | A second move to the same parent would share its id, and the rules that order departures go by their moves |
| A word from the team, and then one from each crew | It needs a second kind of record for a case that takes the retirement of a whole division |
| **One more departure for the same move, under another id** | It is stored, compared, ordered and dropped like any other |

## What it gains

We took 80 drawn scenarios with a deputy, and added a partition, a mayday, such a move, the retirement and evacuations by both chains. About half had `--audiences --extras`. The build also had [the true slack](true-slack.patch).
Before the change we ran only the first six and four others, and four of those ten had a list still stale at the check. After it, none of the 80 had. Five had some other finding:

| seeds | finding | cause |
| --- | --- | --- |
| 760048, 760073 | a roll call lacks the unit | the checker ([4061](bugs/4061-checker-and-a-unit-that-is-sent-back.md)) |
| 760039 | a radio stays on the roster | the bench. One post replaced the radio as the other retired it, so the new one rightly stays, and the bench switched it off by its name. The same before the change, and not mended |
| 760027 | late: the list was stale while the caller was dead | the wait for callers, which the checker allows only after a move that stands |
| 760028 | late: a roster lacks a radio | the same before the change, and not traced |

## What is left

- Until a team's last crew has given the move up, the retired chain binds them all.
- By reading: if the retirement turns out to be a thief's, the move stands again. Should a post that has never heard of the move then retire that parent, the crew counts as out at once.
