Status: fixed

# 6010: An account outlasts an `unable` to another evacuation

## Found by
A model, while fixing [the same for `safe`](6000-setbacks-stayed-on-their-route.md). A tester then showed it on real processes, and also with a `safe` that had waited or was on a lost disk.

## How it showed
Someone was accounted for on one evacuation, and then answered `unable` to a later one. The earlier still had them as accounted for, and `--wait safe` on it exited 0.

## Cause
The first fix ended only a `safe` that the radio held. A radio is not sent accounts, and no other node orders the records of two evacuations.

## Fix
The radio gives that `unable` on every other evacuation in force that it has answered, or that is earlier. A rule for readers alone would lapse with the later order's sweep, and differ on an issuer that lacks that order.

## What is left
An account on a later evacuation that the person has yet to answer stands. To answer that for them would silence its alarm.

## Cost
An `accepted` on another evacuation becomes `unable`, and an earlier one's alarm ends. The checker allows such an answer on any evacuation that had been given.

## Test
`an_unable_ends_an_account_on_an_earlier_evacuation_and_leaves_a_later_one_unanswered` and `an_old_disks_unable_to_a_later_evacuation_ends_safe_on_the_earlier`.

## A fault of the fix
It went by ages alone, which are loose. So an `unable` also answered an order that its issuer had given just afterwards, and silenced that one's alarm. `tallies_put_standing_evacuations_first_and_give_a_device_only_its_own` showed it.
Within one issuer's start, the numbers now decide. Two issuers' orders still go by their ages, so two that were given within moments of each other can be taken in the wrong order.
