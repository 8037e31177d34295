Status: open

# 945: A radio that never restarted says that it may have shown an order

## Found by
Swarm seed [6100802](945-6100802.toml), at `aaa3e12a`.

## How it showed
A radio left a team for another division 2.3 s before `d2` gave that team a notice. The cancellation followed the radio, which showed it with the doubt `maybe_unseen`.
It had been running for 38 s at the issue, and no node had restarted. The doubt is on the safe side, but the checker knows no cause for it.

## Cause
It has not been traced. The radio could not prove the order younger than its start (`is_of_this_start` in `writer/cancellations.rs`).
One guess is that another radio, which passed through the target on its way to that division, brought a copy with no age. Another is that the links' delay of 600 ms widened the bounds.

## Fix
None is built. First log what `date_command` gives at each hop.

## Test
None but the scenario, which depends on its draw.

Seeds [6003491](945-6003491.toml) and [6003974](945-6003974.toml) gave the same doubt on `b9407f9c`, in a crew whose uplink was down. They were not traced either.
The checker was made to excuse them. A second reader, a model, did not accept that without a cause, and it is reverted.
