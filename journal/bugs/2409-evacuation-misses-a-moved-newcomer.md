Status: fixed

# 2409: A cut-off issuer's evacuation misses a newcomer to a crew that is then moved

## Found by
A model testing from outside, on real processes. The build from before 2015's fix has it too.

## How it showed
While `d1` was cut off, `ic` enrolled a radio in one of its crews, and `d1` evacuated itself. Eight seconds later `ic` moved that crew to `d2`. After the heal the newcomer had no order and was on no list, and `--wait` exited 0, in 5 of 5 runs, some with `ic` as the issuer. An added crew was missed in 1 of 2, and so was a radio that the deputy had reassigned.

## Cause
By reading: `evacuees_among` takes only the radios that are listed at the instant of the move, and the enrolment may arrive after it.

## Fix
The order now follows crews, as an issuer may not know their radios (`sync/listed/gone_crews.rs`). A crew that leaves without having answered a standing evacuation goes on the rung `CREWS_ASKED`. The order goes to it, and the roll call is partial until it answers. That word follows the crew's cards, and the names of those who left with it.

The units from the issuer up weigh each radio of such a crew once, whichever of the order, the move and the radio they heard of last. One that is proved to have come after the crew had left is spared. One that can't be dated gets the order, or is named in `maybe_left` if the crew had already answered.

An order that has expired or been cancelled before the heal goes after the crew too. Its newcomers are then named in `maybe_left`, or are `pending` for the cancellation.
[2701](2701-no-one-weighs-a-gone-crews-newcomer.md) made the crew weigh the radios that it took along.

## What failed
These were weighed, and not built.

| option | why not |
| --- | --- |
| Bind everyone in the crew until it has answered | It evacuates those who joined after the crew had left |
| Let the crew weigh its radios | An enrolment carries no age, so only the post that made it can date it |
| Take any departure with no time to be of now | A post on an old disk would send a new order after a crew that left a week ago. That time is now taken only for a crew that this start has heard |

## Cost
One rung, and one more round trip before such a roll call is whole. Neither was measured. The tester's script has not been rerun on real processes.

## Test
`a_cut_off_issuers_evacuation_follows_a_newcomer_whose_crew_is_then_moved` failed without the fix. `roll_calls::every_order` plays the issue, the newcomer, the move and the faults in every order. It has not been run without the fix.
`roll_calls::gone_crews::no_roll_call_of_an_ended_evacuation_is_whole_without_the_newcomer` has the orders that have ended, and was not run without the fix either.
