Status: fixed

# 3520: A radio waited for a stolen relay's order that it would refuse

## Found by
The pinned scenario `tree-2282`, after a change had drawn its losses afresh. The same wait shows at `389950af`, in one redraw of six.

## How it showed
A radio moved to another strike team after its division's relay had been replaced as stolen. The new relay's orders, an evacuation among them, entered its inbox 56 s later.

## Cause
One order of the old relay had reached the new team, and had not reached the post, so it counted as the thief's. The new relay's orders follow it.
The radio asked for it, its crew sent it, and the radio refused it, 125 times. No one said that it was out of reach, so the radio waited until its patience ended.

## Fix
A node that refuses a thief's order from the way to its issuer treats that number as out of reach. Later orders enter at once, as repeats.

## Test
`new_relays::a_radio_does_not_wait_for_a_stolen_relays_order_that_its_new_crew_had_taken`.
