Status: partly fixed

# 1580: A roll call awaits a radio that had left, and does not say that it can't know

## Found by
Seed 39 of `echelon sim --nets --swarm` ([1160](1160-crowded-nets-fall-behind.md)). One draw of [1261](1261-seeds-with-new-relays.md) had the same symptom, but does not recur.

## How it showed
A radio left its crew on an overloaded net. Over a minute later, the team gave that crew a notice. Its roll call was neither stale nor partial, and had the radio as `pending` for 139 s, and then as `left`.

## Cause
The radio's card had not got through. To the issuer, that is the same as a radio that is still in its crew and is cut off. Awaiting it is the safe side, but the reply gave that guess as fact.

## Fix
The roll call of an order to a unit has the doubt `maybe_moved`, which names the pending radios that are absent. An order to everyone, or to a radio by name, has none, as no move changes its targets.
In seed 39, the doubt covers 341 of 415 findings on roll calls. The checker briefly counted those as late. A second reader found that too loose, so they are wrong again.

A radio can also be present while its card is held up, and was then awaited with no doubt. `cdcfdaa6` mended that, and was taken out because the pinned scenarios 33312 and 81305 were late with it.
They were late in [about one redraw in fifteen](../copies-while-catching-up.md) without it too, so it is back, as part of [one gate](../one-gate.md). It keeps presence from overtaking a move:

- A crew takes no proof from a radio that names another crew than its card does.
- A link between units leaves a radio out of its reports while it owes that radio's card, and the move is over 5 s old.
- A link that is only watched takes no cards, so it leaves out every radio that has moved.

It leaves two gaps, by reading. A radio's last proof can be 5 s later than its move, so the doubt can begin 63 s after that, and not 60. And on a new session downward, or from a division, cards that the last
session left behind come with the comparison, which a report can overtake.

## What failed
We first had the listener take no news of an absent radio from a watched link. An emptied deputy then gave a current list with eight radios absent, as it had counted that report as the division's first.

These were weighed, and not built.

- Dropping the name once the card proves that it had left first. A roll call never loses a name, and its list only grows.
- Doubting every pending radio. Each order would then start with a doubt, and people would learn to ignore it.

## Cost
A reply names each such radio twice, and a held read is looked at again when presence changes. A mover whose card is overdue can show as absent until that has crossed.
On the overloaded links of [1261](1261-12149.toml), where an emptied division sends every card again, a radio with a path was absent at `ic` in 5 of 12 draws, and in none without the gate.
To hold only the cards of new moves left that at 6. Also sending three overdue cards at a time as urgent took it to 2, but 7 draws then had a node still catching up at the check, against 5. Neither was kept.

## On nets
Four seeds on overloaded nets still awaited a radio that had left. In the two that were traced, no node had the card: the radio had moved on each time before its handshake ended.
[Quicker handshakes](../net-openings.md) changed their wrong findings so:

| seed | before | after |
| --- | ---: | ---: |
| 92000353 | 37 | 7 |
| 92000369 | 127 | 0 |
| 92000418 | 31 | 38 |
| 92000549 | 17 | 0 |

**Two are still wrong.** In both, every radio moves about every 18 s, the modems take 100 ms, and the net runs at 9.6 kbps or has a key-up of 150 ms. Rounds then last 3 to 6 s, and a card needs at least three.
On the usual radios, with crews of ten that move as often, one seed of four is wrong, where two were. Next, try a knock that carries the hello where the key-up is long, and a hello that carries the card.

One radio was traced on those slow nets. In 60 s it changed nets at least five times. Calls came about every 5 s, and it knocked after only some of them, as a newcomer expects rivals. Only one hello reached the head that it was for, and no session opened.
Bolder knocks were tried, on 12 seeds of the test below. As it is, 10 were wrong. With three other series of odds, two of which make the first knock certain, 8, 9 and 12 were. None was kept.

## Test
`roll_calls::sight::a_roll_call_says_that_a_silent_radio_may_have_left_before_the_order`, and `roll_calls::newcomers::a_roll_call_doubts_each_radio_that_had_long_left_until_its_card_has_come`, which failed without the gate, and the checker's `to_await_one_that_had_long_left_is_wrong_whatever_the_roll_call_doubts`.

`net_movers::open_no_roll_call_awaits_a_radio_that_keeps_moving_among_slow_nets` shows what is left.
