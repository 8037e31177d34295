# Orders to a list or an area

## The problem
Fire follows terrain, and an order could only follow the tree. A commander who had to clear a drainage gave one order for each crew that he guessed was there, and watched
a roll call for each. The positions at `ic` are up to 15 s old when all is well, and hours old for the very people who matter most.

## Where the audience goes
Only the last was built. The others were weighed.

| option | for | against |
| --- | --- | --- |
| one order for each name, joined as twins are | no new record | 500 orders of 80 B are 23 s of a link |
| the issuer turns the polygon into a list | no geometry on a radio | it goes by old positions, and misses whoever walks in |
| a set in the header | each side could be sent only what it needs | the header's signed bytes are frozen, and 37 places read its target |
| in the body, and sent only to the sides that it names | less air for a short list from `ic` | a node that has only the header or the cancellation can't tell who needs it, so the two ends of a comparison would list different records |
| **in the body, and sent to the whole target** | routes, gaps, comparisons and cancellations work unchanged, and a plain order keeps its bytes | every radio under the issuer gets about 2 B for each name |

A list's header names the issuer's own unit, not the lowest one that covers the names. A listed device or crew can move anywhere under the issuer, and must stay bound.

## An area binds everyone, as far as the protocol knows
`Replica::binds` ignores the polygon. So lists, leavers, latecomers, heirs and cancellations needed no new case, and a silent device is pending with no rule of its own. Only the inbox asks the fix, and the roll call takes
those who have said `outside` out at the end.

That word is a set which only grows, but it describes a moment. Three things end it at a reader: the device's receipt, its silence, and its return. The last was not in the first sketch. Presence is passed on at once, while a late receipt was
gathered for some ticks at each unit, so a radio that had walked in behind a ridge could have shown as outside on its return. Receipts of areas are now never gathered, and one who returns stays pending until a later position shows it outside.

After the expiry no receipt can follow a return, so that wait of 60 s cleared radios which had been inside and never had the order. A radio now says once more, as it sees the order expire, that it is still outside. Only that word counts from 60 s later.

Any other code that waits for every bound radio's receipt must count `outside` too. A moved crew did not, and stayed in its old division for good. `--audiences` seed 498 found it.

## Time
One simulated division, `1x40x5x10`, with every device reporting. Figures are p99 in ms, of five orders of each kind before and two after. Other changes landed between the two runs.

| Order | applied, before | confirmed, before | applied, after | confirmed, after |
| --- | ---: | ---: | ---: | ---: |
| everyone | 485 | 984 | 427 | 899 |
| an area with 2% of the devices | 618 | 1,513 | 605 | 997 |
| an area with 30% | 574 | 2,134 | 669 | 1,149 |
| a list of 30 crews | 579 | 1,095 | 704 | 1,097 |

An area's edge cuts through crews, so its receipts never join into long runs, and a frame held only 40 runs. `DenseReceipts` takes about a byte for each.

Among 40,000 devices (`scenarios/area.toml`, seed 41001, one run) every promise held, and **the target was missed**. The p99s were 444 and 1,217 for everyone, 581 and 1,397 for 2%, and 557 and 1,252 for 30%.
The target allows an area 110 ms more than 400 and 900. It cost 113 to 137 ms more to apply, and 35 to 180 more to confirm. So most of the miss is the plain order's own.

`nearest` at that size takes 12.5 ms of CPU, and 22.5 with a capability that everyone has, against a target of 20. The machine's load was about 100, which inflates CPU time too. The difference is the lookup of each
device's capabilities. Testing the distance first would skip nearly all of those, and has not been tried, as speed work waits for the open wrong answers. The console's frame rate was not measured with an area drawn.

## What a radio does without a fix
The rule binds any device with no fix from the last minute, and a start has none. So every restart would have evacuated its holder, however far away. One that had said `outside` now waits 10 s. The first version failed its own test, as that
receipt was saved lazily and the restart lost it. It is now saved at once, but sent before that.

The speed comes from two fixes at least 0.5 s apart, and is capped at 70 m/s. Without the cap, a receiver that jumps 5 km in 2 s would bind its holder to every area nearby.

## The checker
It takes a list for its parts, and reuses every rule. For an area it works out two sets of times from the fixes that each device was asked to save, with a projection of its own. The load ends at the heal, so 60 s later every device is bound. The
quiet period waits for that.

`echelon sim --audiences --swarm 1..400` failed on 5 seeds without a bad link: 126, 147, 198, 288 and 363. Each fails on the same promise without `--audiences`.
