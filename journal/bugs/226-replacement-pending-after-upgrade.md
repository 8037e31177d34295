Status: fixed

# 226: A replacement stays pending on a reassignment of 0.2.0

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
The old radio had obeyed the order and then moved home. After the upgrade its replacement was present, and still pending after 70 s, in 3 runs of 3.
`5f514d1` is right, so it came with the fix of 204.

## Cause
Whether a reassignment of 0.2.0 was for a call sign depended on the old radio's receipt. The units have that and a new radio does not, so they awaited a radio that saw no order for itself.
A new radio that was listed as an heir also passed for one that had been there, and was never sent that list.
If the old radio had gone home under 0.2.0, the new one came to the opposite answer, and moved again.

## Fix
The rule reads only the present radio's receipt, and the cards, so every node comes to one answer. `ic` names in the enrolment each such order that an earlier radio has had and has moved since.
An heir's place on the list no longer makes it a target, and an enrolled radio is sent its place on the list of such an order.

An enrolment of an earlier build can't say that. If its radio has yet to get the order, and the last one had gone back into that unit under 0.2.0, it obeys the order, as any newcomer did under 0.2.0.

## What failed
Giving a radio its predecessors' receipts was rejected on paper. A device may not hand back another's receipt, so its digests could differ from its crew's for good.

## Cost
4 B in an enrolment for each such order.

## Test
`upgrade::a_replacement_neither_awaits_nor_repeats_an_old_reassignment_that_the_last_radio_obeyed`, on real processes.
