Status: fixed, as a doubt

# 126: A radio that carried an order to a cut-off crew did not show it

## Found by
A model that tested the fix of [116](116-own-copy-vouches-for-itself.md) from outside. That fix caused it.

## How it showed
`ic` evacuated a crew behind a ridge. A radio of the next crew had the order, rebooted, and walked over to join that crew. The crew and its other radio
showed the order, from that very copy. The carrier listed it as standing, and its inbox stayed empty while the ridge lasted.

## Cause
A radio showed its own copy from before a start only once a unit had a copy from elsewhere. Promise 13 asks for that, and promise 5 asks that no one miss an evacuation.

## Fix
When no one in reach can say whether the order stands, the crew looks at its receipts. If another radio that it hears has the order in its inbox, it tells the carrier so, which then shows it too.
So no one is left behind by a crew that is acting on it. That is a guess, and the safe one: the order may have been cancelled, for the carrier as for its mates. All of them show it as `unconfirmed`.

A carrier that is the crew's only live target still shows nothing until the crew reaches a better copy. No rule can be right there. In one history the order stands, and in the other it was cancelled while the radio was off.
The radio's disk, the crew's disk and every packet between them are the same in both. Promise 13 chooses not to show it.

But to hide an evacuation is the unsafe side. So the radio's status has the doubt `withheld_evacuation`, which quotes the order and tells its holder to ask. The inbox and the roll call stay as they were.
The doubt comes once the radio has heard that no one can say, or after 30 s with no answer. Raised at once, it would flash a cancelled evacuation at every such start.

## What failed
Undoing 116 brings back an evacuation that was cancelled while the radio was off. A repeat with a reason of its own was rejected on paper. A repeat must be obeyed whatever its reason, so that is the same
as undoing 116, and it would break clients that know three reasons.

## Cost
The carrier shows the order up to 2 s after its mate's receipt has reached the crew.

## Test
`ended_orders::old_copies::a_radio_shows_the_order_that_it_has_carried_to_a_cut_off_crew_once_that_crew_s_radios_do` failed without the fix.
In `ended_orders::doubts`, `a_radio_tells_its_holder_of_an_evacuation_that_it_keeps_out_of_the_inbox` has both histories of the lone carrier. It and `a_carrier_that_follows_its_mates_is_as_unsure_as_they_are` failed without the doubts.

On real processes the carrier showed nothing in 60 s before the fix, and showed the order in 11 s after it.
