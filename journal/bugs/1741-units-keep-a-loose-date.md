Status: partly fixed

# 1741: Units keep the loose date of a cancelled order, so radios doubt it needlessly

## Found by
Swarm seed 1580237, at `9f440dfe`.

## How it showed
`ic` cancelled an evacuation 6 ms after it gave it. All six radios showed the cancellation with `maybe_unseen`, though they had been running for 34 s.

## Cause
A log of each hop's date showed that the division could date that frame only as later than the start of its session, which was 34 s before. Each unit passed the loose bounds on.
The radios asked for a closer date, as [945](945-needless-doubt-of-an-early-leaver.md) has them do. But units neither asked nor told each other the ages of cancelled orders, so the crews had none to give.

## Fix
A unit asks for the age of a cancelled order that it has dated loosely. A unit that has asked is told those ages for the rest of the session, and passes them on.

## What failed
At first every unit was told them, which took out a special case. That changed the traffic after every restart, and two tests of restarts failed: one of a mass cancellation, and one of a deadline on a slow link.

## Cost
About 3 B for each cancelled order in the dates of a unit that has asked.

## Test
`ended_orders::lost_entries::a_unit_asks_for_the_age_of_a_cancelled_order_that_it_has_dated_loosely`, which failed without the fix. It gets its loose frame from a pause, so it rests on no draw.

## Two seeds that looked like it
Seeds 91004466 and 93000840 have the same needless doubt. A log of each hop's date showed another cause. A radio carried the cancelled order round a break, and no unit takes an age from a radio.
The checker allows for that only if the carrier has shown the order, and in 91004466 the carrier's copy was already cancelled. In 93000840 the issuer was in reach again moments later, so a radio that asked might have been told.

We tried that: a radio and its units also asked for the age of a cancelled order that had none, and the radio waited 5 s. Both seeds then had the same doubt, 5.7 s later. The question goes up the crew's uplink, which was down in both.
It only delayed a cancellation, so it was taken out. The doubt is right for that radio: an order that is older than its start would have come in the same packets, and a carrier that could make an order look younger could hide its cancellation.

In [91004466](1741-91004466.toml) the radio's own link was down, so another crew of its team served it, and it was that crew's uplink that the order was carried round. The checker looked only at the radio's own crew. It now looks at each crew
of the team while the radio's own link is down, and the seed passes. `another_crews_broken_uplink_leaves_an_order_unseen_only_by_a_radio_that_has_turned_to_that_crew` has the cases that stay wrong.

[93000840](1741-93000840.toml) is still wrong, and the checker is right to say so. The crew that serves the radio has a working ring link to the issuer, and so could have had the age.
It showed in 17 of 20 redraws at `578d68a4`. `open_seeds::open_a_cancelled_order_that_a_radio_has_carried_brings_no_needless_doubt` plays it. Two seeds of [4063](4063-five-wrong-seeds-on-links.md#the-needless-doubts) have the same cause.
