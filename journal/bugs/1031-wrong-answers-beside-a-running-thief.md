Status: fixed

# 1031: Wrong answers while a stolen relay keeps running

## Found by
The swarm, with `--season replace_relay,deputy`. Of about 230 seeds, 31 were wrong. After the first fix below, 8 of 250 were. After the next four, 9 of about 600 were.

## How it showed, its causes and the fixes
| seeds | what was seen | cause | fix |
| --- | --- | --- | --- |
| 9004, 9018 and most others | A unit had no working relay | Two posts had replaced it, and the key that lost was the one started | [Both work until one claims](../new-relays.md#two-posts-two-relays) |
| 9033, 9063, probably 7131 | A new relay or its child never caught up | The thief at the same address could not read their frames, and its resets ended their sessions every few seconds | A reset says which relay sent it, and a dead one's is ignored |
| 9192, 7301 | A mayday that only a team-mate held never came back | The word that it was raised was the stolen relay's | That word outlasts a theft |
| by reading | A mayday was listed again by a node that had a true clearing too | A node keeps the first clearing | It falls back on another unit's notice, and the caller's own clearing takes a unit's place |
| 9180 | A name dropped from a roll call | [1260](1260-name-drops-with-a-replaced-visitor.md) | |
| 9285, probably 9489 | An emptied radio gave its orders as current, without some | Its session was with the thief, so it ignored the new relay's resets | It asks an unknown relay for its key |
| 9341 | The true relay was shut out | Its rival got a link during an outage, and claimed | The younger holds a link through 300 s of silence, and dials a dead neighbour again |
| 9448 | A mayday ended closed by a thief | A second theft kept all that the post held, a stolen rival's clearing too | A doubted key keeps nothing |
| 12082 | A post took a stolen rival's order | The other post had replaced that rival, which then no longer counted as a suspect | Every rival is one until a claim |
| 12096 | A radio obeyed a thief long after the news | It had the order as a team-mate, and then joined that crew | An inbox takes no order that is known to be a thief's |

Three more were the checker's.

| seeds | its rule | why that was wrong | its rule now |
| --- | --- | --- | --- |
| 9075 | No mayday is listed again once any true clearing has been sent | The post's clearing was behind a ridge, and the promise is that a thief's is undone | The same, unless only a thief's can have reached that node |
| 9182, 9313, probably 9112 | A unit passes nothing on while its new relay is off | The thief was running and relaying, so those ages and that presence were true | A thief counts as running for each neighbour until that surely has the news |
| 9129, 9448 | All of a unit's stolen calls are one thief's | A unit can be robbed twice | Each call goes by the theft of its own relay |

## What failed
We took the false presence and the false ages for two relays' sessions taking turns. Seed 9112 no longer failed by the time that we traced the others. The first hold on a link was 30 s, which an ordinary outage outlasted.

## Cost
One byte in a new relay's resets, and about five with its hellos.

## Test
`new_relays` has a test for each row of the first table. Each failed before its fix, but for the fall back on a notice and the second dial, which have none that did. The checker's `thefts` tests its first two rules from both sides.
