# Judging replies that claim to be whole

## The problem
Outside tests found several false all-clears, and the swarm had passed with all of them. The checker skipped every unit that had moved, allowed any crew 75 s of silence, and read neither `targets_age_ms` nor messages.
Nor did it ever require a reply to become whole, so a node that always said `partial` would have passed.

## What we chose
Each claim gets one rule for being false and one for never coming. [The checker's page](../docs/dev/checker.md#whole-replies) has them.

| option | why, or why not |
| --- | --- |
| Ask only whether a roll call lacks a real newcomer | It needs a seed in which someone joins the very crew that was forgotten |
| Ask whether word can have come from each crew in which a newcomer would be bound | Chosen. It fails whether or not anyone has joined, and reuses the checker's binding of devices for crews |
| Require the age to cover only crews that the reader knows of | The manual promises every crew of the target, and bug 2003 is just the crew that it does not know of |

Messages, shifts and retirements as gone are drawn by `--extras`, from random numbers of their own. So no earlier seed or pinned scenario plays anything new.

## What the rules found on the node of `a63f5bab`

| rule | scenarios that failed | bug |
| --- | --- | --- |
| a crew's answer, and the age | seeds 66 and 99 of the first 100 | [2001](bugs/2001-all-clear-past-a-moving-crew.md) |
| roll calls and lists of orders become whole | 4 of 268 pinned. Two were only late, on bad links | [2116](bugs/2116-a-word-that-is-never-offered-again.md) |
| messages | 5 of 250 seeds | [2115](bugs/2115-message-saved-and-never-sent.md) |
| lists of maydays become whole | about 15 of the first 100, with no bad link. Each was whole after 300 quiet seconds | 2014 |

Once 2001, 2115 and 2116 were fixed, none was wrong of the first 100 seeds, the 24 with areas and the 4,000 with bad links. Of the last, 474 were late.
Two pinned scenarios with bad links, 699 and 2303, were still partial at the check.

## Planted bugs
Each was switched on in a scenario that passes without it. Three of those were written for the bug, and the directed suites were not run with them.

| bug in `scripts/planted_bugs.toml` | scenario | the checker said |
| --- | --- | --- |
| `whole-past-a-moving-crew` | seed 66 | passed for whole, with no answer from a crew |
| `whole-as-of-now` | a crew is cut off, and then two pending radios of another return one by one | was whole as of a moment with no word since |
| `crew-never-answers-an-order-to-itself` | an evacuation of one crew | was still partial |
| `message-awaits-no-one` | a warning to a crew with a dead radio | said that everyone had it |
| `maydays-never-whole` | seed 1 | was still partial |
| `only-the-issuer-shows-a-doubt` | seeds 35, 39 and 56 | `ic` and the issuer differ on who is in doubt |

The second got past 13 seeds and our first written scenarios. The bench reads roll calls by long-polls, which may show any moment since they were sent, and stops once no one is pending.
So a false age is seen only in a poll that begins after the crew has fallen silent. Plain reads of whole roll calls every few seconds would make that rule much sharper.

## Wrong guesses
The first rule on a sender's wait blamed about ten seeds of 100, in which the sender's radio had been replaced. The new radio is only a reader of that message.
The checker's own ideal history gave a roll call as whole past a ridge, and had to be mended.

## Still not judged or drawn
- A list of maydays that is falsely whole, and its `absent`.
- Single resources. The checker's tree gives each unit a process and links of its own, and a hosted unit has neither.
- New addresses, a replaced post and a later deputy.
- A link that neither end has an address for, which is the limit in bug 1003. The checker counts it as a path, and so blames seed 91002762.

## Three more rules

| rule | on the gate |
| --- | --- |
| No node keeps a doubt to itself, which ends the excuse of bug 1750 | Nothing failed |
| The holder of an emptied radio no longer walks to a founding crew | Nothing failed |
| Lists of maydays become whole | Seeds 8, 23188, 41365 and 66224 were late |

In all four, callers were still changing crews near the heal or after it, some by reassignments that had been held up. A caller marks its frames until it has compared with a crew.
If its last frame to the old crew has the mark, that crew says `behind` for the 58 s that it shows the caller as present. It hears no presence from other divisions, so it can't tell that radio from one that fell silent with a mayday unsent.
We weighed dropping the mark when a card puts the caller elsewhere. That card may come from the caller itself, ahead of the mayday, so it risks a false all-clear to save some seconds of doubt.
The rule therefore does not hold within 75 s of a caller's move.

## Fresh seeds

Each run is `echelon sim --audiences --extras --season deputy,add_unit,move_unit,retire,replace_relay --swarm FIRST..LAST`.
The three options had hardly been run together, and most of the wrong seeds needed two of them.

| build | first seed | seeds | wrong | late with no bad link |
| --- | ---: | ---: | ---: | ---: |
| `10142a9f` | 2380001 | about 700, as we stopped it | 31 | 4 |
| a draft of `c0e90f04` | 2381001 | 600 | 5 | 6 |

We shrank a wrong seed by leaving out steps and load while its message stayed. That gave bugs [2381](bugs/2381-checker-blames-four-true-waits.md) in the checker, and [2383](bugs/2383-retirement-never-returns-to-its-post.md), [2385](bugs/2385-old-division-never-hears-of-a-caller.md) and [2386](bugs/2386-revoked-radio-passes-for-outside.md) in the node.
The second run gave [2388](bugs/2388-checker-and-two-posts-changes.md) in the checker, a list of maydays that stays stale after a caller's crew has gone home (2381099), and two rows of [1583](bugs/1583-six-more-wrong-seeds.md). Its late seeds were not traced.
