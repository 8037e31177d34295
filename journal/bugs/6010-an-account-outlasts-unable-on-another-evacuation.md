Status: open

# 6010: An account outlasts an `unable` to another evacuation

## Found by
A model, while fixing [the same for `safe`](6000-setbacks-stayed-on-their-route.md). A tester then showed it on real processes, and also with a `safe` that had waited or was on a lost disk.

## How it showed
Someone was accounted for on one evacuation, and then answered `unable` to a later one. The earlier still had them as accounted for, and `--wait safe` on it exited 0.

## Cause
The first fix ended only a `safe` that the radio held. A radio is not sent accounts, and no other node orders the records of two evacuations.

## A fix that is held back
In [the patch](../unable-on-earlier-evacuations.patch), the radio gives that `unable` on every other evacuation in force that it has answered, or that is earlier. A rule for readers alone would lapse with the later order's sweep, and differ on an issuer that lacks that order.
It made both tests below pass. But it turned three right checks red, so it was taken out again:

| check | why |
| --- | --- |
| The audit | It names people as unable on orders that they never answered so, 67 times in one run, and takes away their `accepted`. That is against promise 7 |
| `tallies_put_standing_evacuations_first_and_give_a_device_only_its_own` | It went by ages, which are loose, so it answered a later order and silenced its alarm. The patch now goes by one issuer's numbers, which mends this |
| `a_safe_that_has_waited_is_taken_only_if_it_followed_an_unable_to_another_evacuation` | The refusal no longer named the other evacuation |

## What to try
A setback that ends `safe` and accounts, and is no answer. It could go on later evacuations too, as it would silence no alarm. A `safe` that had waited is already refused.

## Test
`open_an_unable_ends_an_account_on_an_earlier_evacuation_and_leaves_a_later_one_unanswered` and `open_an_old_disks_unable_to_a_later_evacuation_ends_safe_on_the_earlier`.
