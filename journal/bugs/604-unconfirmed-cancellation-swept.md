Status: fixed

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

A lost radio never confirms, and promise 12 asks for a bound. At first that was 64 commands for each issuer. But a radio can hold only the commands that stood when it or its team was last heard, and their number
does not grow with the outage. So there is no limit for a command with a receipt, or one issued by two minutes after that time.

A unit saves when each of its absent devices was last heard (`replica/silences.rs`), so that holds after the issuer's restart too. At first a restart lost those times.
It also keeps when each crew went out of reach. At first a team was judged by its radios alone, so one that took an order behind a ridge while they were all off kept nothing.

The limit of 64 is left for guesses: a radio that was silent well before the issue and may have come back unheard while the issuer was off, and one that is heard after the cancellation, or whose team is, and does not confirm it.
Unexpired commands come first, then evacuations, then the newest. Past that the order is swept, and the issuer saves a count for each radio that had not confirmed. Its lists of commands then have the doubt `may_still_obey`, with the names and counts.
That ends once the radio has been in contact for a minute, in which its inbox gets the cancellations, or when it is replaced or revoked. An order with an expiry is not counted, as that has passed by the sweep.
Only the issuer has the count, so it goes with that disk. An issuer below `ic` can't hear a radio that has gone to another division, and keeps the doubt.

The orders themselves can't be kept for a radio that comes back unheard. In one history it returns behind a ridge and takes the orders that its crew holds, and that crew loses its disk and comes back. In the other it is lost for good. The issuer's disk and packets are the same in both.
The first needs every order kept, and promise 12 forbids that in the second.

## What failed
The first lifting of the limit counted any team-mate that was absent just then. A model that read it saw that one which comes and goes would keep every order of a season, and
`a_team_mate_that_comes_and_goes_keeps_few_orders_for_a_radio_that_was_lost_with_its_crew` failed until that was mended.

These were ruled out on paper. Waiting for every pending target keeps every order that is cancelled during an outage, so memory would follow its length. Waiting only for those with
receipts misses a radio whose receipt was cut off. Keeping the roll call on disk would need no bound, but relays refuse receipts for a swept command, so it could never fill.

## Cost
Every holder keeps the commands that a lost radio may have until it returns or is revoked, and up to 64 more of each issuer. A unit has one more row, which it writes at most every ten minutes. It has another of about 10 B for each radio with a count. In the memory test's outage of twelve hours, a device outside the ridge peaked at 50,959 B with the wait and 49,566 B without.

## Test
`sweeps.rs`: `an_order_stays_until_an_hour_after_those_who_have_it_confirm_its_cancellation` and `an_order_stays_for_a_radio_that_got_it_from_a_team_that_was_cut_off_since`, which both
failed without the fix. `an_issuer_names_a_lost_radio_in_the_roll_call_of_every_order_that_it_may_have_and_keeps_no_others` failed under the first bound.
`a_restarted_issuer_keeps_every_order_from_before_a_radio_fell_silent_and_few_others` failed without the saved times, and `every_order_stays_that_a_crew_took_behind_a_ridge_while_its_radios_were_off` without those of crews.
`reassignments::unsaved::any_number_of_cancellations_wait_for_a_radio_that_is_present_with_a_full_disk` holds that the limit spares a radio which has shown its orders unsaved.
`an_issuer_names_a_radio_whose_cancellations_it_has_swept_until_that_catches_up_or_is_revoked` covers the doubt.

One test required a lost radio that had applied 641 orders to keep only 64 in memory. It now requires that of a radio with no receipts and a restarted issuer, if the radio had been off for 15 minutes at the issue and its crew is in reach.

`compaction.rs`'s first test required the sweep of an order that a dead radio had applied. Its radio now confirms before it dies, and returns on a disk from before the cancellation.

## A second reading
We took this rest for a limit, and a second reader, a model, did not accept that. If an issuer loses its disk, it forgets which radios never confirmed a cancellation that it has swept, and no longer says `may_still_obey`.
The names are on one disk only because they are not sent. The reader thought that they could go with the sweep. But the sweep of a stream that has nothing left stays on each disk, and is never sent to an emptied issuer.

So before a sweep the issuer marks each such radio in the receipts of one cancellation that it keeps, and keeps that one until the radio confirms it or is revoked. Receipts come back after a lost disk, and the doubt names
those who are marked. Only the count is lost. The marked cancellation is one of the 64, unless more radios than that need one each.
`an_issuer_that_loses_its_disk_still_names_a_radio_whose_cancellations_it_had_swept` covers it.
