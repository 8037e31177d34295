Status: partly fixed

# An order that some radios still obeyed vanished at the sweep

## Found by
A model testing from outside, in the console.

## How it showed
Everyone was evacuated, a team was cut off, and the order was cancelled. An hour later "4 of 8 devices may still obey it" became "No orders". On the team's
return the order vanished from its phones, and was never struck out.

## Cause
The issuer swept a command an hour after its cancellation, whoever had confirmed that.

## Fix
The issuer does not sweep while a target that may have the command has not confirmed (`sync/outstanding.rs`), and the hour counts from the last time that this was so.
A target may have it if it has a receipt, was heard within two minutes of the issue or since, or is cut off with a team of which that is true. After the issuer's restart, any may.

Promise 12 forces a bound, as a lost radio never confirms: 64 commands for each issuer. Unexpired ones come first, then evacuations, then those with a receipt, then the newest.
Past that the order still vanishes from the lists, and only the inbox gets its cancellation.

## What failed
These were ruled out on paper. Waiting for every pending target keeps every order that is cancelled during an outage, so memory would follow its length. Waiting only for those with
receipts misses a radio whose receipt was cut off. Keeping the roll call on disk would need no bound, but relays refuse receipts for a swept command, so it could never fill.

## Cost
Every holder keeps up to 64 more commands of each issuer. In the memory test's outage of twelve hours, a device outside the ridge peaked at 50,959 B with the wait and 49,566 B without.

## Test
`sweeps.rs`: `an_order_stays_until_an_hour_after_those_who_have_it_confirm_its_cancellation` and `an_order_stays_for_a_radio_that_got_it_from_a_team_that_was_cut_off_since`, which both
failed without the fix. `open_an_issuer_names_a_lost_radio_in_any_number_of_roll_calls` shows the bound.

`compaction.rs`'s first test required the sweep of an order that a dead radio had applied. Its radio now confirms before it dies, and returns on a disk from before the cancellation.
