Status: fixed

# 945: A radio that never restarted says that it may have shown an order

## Found by
Swarm seed [6100802](945-6100802.toml), at `aaa3e12a`.

## How it showed
A radio left a team for another division 2.3 s before `d2` gave that team a notice. The cancellation followed the radio, which showed it with the doubt `maybe_unseen`.
It had been running for 38 s at the issue, and no node had restarted. The doubt is on the safe side, but the checker knows no cause for it.

## Cause
A log of the date that each hop gave the order showed two causes. Both of our guesses for this seed were wrong: a copy with no age from another radio, and the links' delay.

- The cancellation came in the first frame on a link that had been idle since the start. Such a frame may have been made at any time since, so the order was dated between 17 s before the start and 41 s after it.
  The next frame, a second later, dated it closely, but the entry had been saved by then.
- In seed [6003491](945-6003491.toml) a crew's uplink was down, and a radio brought it the order. No unit believes a radio's ages, as a captured one could then hide a cancellation. So the crew's other radios truly
  could not know, and their doubt was right. [6003974](945-6003974.toml) has the same steps, and no longer draws the fault.

## Fix
A radio asks for a closer date when a cancellation's bounds straddle its start, as it does for a standing order, and waits for that for 5 s at most. A unit's answer to a radio now has the ages of cancelled orders too.

For the second cause the checker was wrong. It excused an order that came round a break only if the radio had no path, and a path may run through another radio. It now also accepts the doubt where the crew's uplink
has been down since the issue, and a radio of its team that had been shown the order could be heard by it.
At first a radio of any team would do, which a second reader rejected. No history tests that edge.

## What failed
An earlier excuse in the checker had no traced cause, and a second reader, a model, did not accept it.

## Cost
About 3 B for each cancelled order in a radio's dates. A radio that has lost its disk may show such a cancellation a round trip later.

## Test
`ended_orders::lost_entries::a_radio_that_was_only_cut_off_confirms_unseen_what_was_given_and_cancelled_meanwhile`, and for the checker
`an_order_may_be_unseen_if_a_radio_that_had_it_has_carried_it_round_a_crews_broken_uplink`.

The first of those also passes with the wait taken out, so it does not show the fault. No test does, and the fix rests on the log alone.
