Status: partly fixed

# 513: A list passes for whole while what an outage held back is still on its way

## Found by
A model testing from outside, on real processes. The test of 511 showed it too, with other draws of loss.

## How it showed
A team returned with 40 long notices ahead of an evacuation. For 31 s its crew's list had no evacuation, no `stale` and no `partial`.
A returning radio said for up to 3 s that no mayday was open, though one was 90 s old.

## Cause
`partial` went by the units in reach, and those return with the first frame. The word that waits for the records, `heard`, counts only once in a start.

## Fix
An advert also names the units that its sender has caught up with. That set shrinks at once, and grows only when the commands, cards and maydays
that were queued on the link have crossed, so it holds over any number of hops. A session outlasts an outage, and only one end may have noticed
it. So each end counts the link's returns, and takes the other's set only with its own count repeated. A list names the rest in `partial.behind`.
The TAK gateway then does not say that no order stands. That was found by reading, and has a unit test only: `a_list_of_orders_that_is_behind_rules_none_out`.

The first fix still gave a guest a whole list with 8 of its 30 orders, which a model testing from outside found. A unit now passes on nothing from above to a side
with strangers until its own wider comparison has ended. `a_guest_s_list_is_not_whole_until_its_host_has_fetched_its_orders` failed before that.

## What is left
A device is not in those sets. When one device returns, the units above can count it as present while its mayday is still crossing. `open_no_list_passes_for_whole_while_one_returning_device_s_maydays_cross` is expected to fail.

## What failed
- One fence for this and the rest of the word was built first. `a_start_catches_up_on_a_detour_though_its_parent_keeps_coming_and_going` then
  failed, probably as the response to a challenge waited behind it. Each now has its own.
- A fresh comparison with the upstream was ruled out on paper, as the upstream may itself be behind.
- Naming devices was ruled out on paper, as each of 40,000 radios would change the adverts up to `ic` whenever it faded.

## Cost
An advert has a set of units and two bytes more, and each return sends another advert over the links that it bears on. The air was not measured.

## Test
`no_list_passes_for_whole_until_what_an_outage_held_back_has_come` failed before the fix. `lists_are_whole_again_on_a_detour_and_after_a_move`
shows that the doubt ends. On real processes, neither of the two cases gave a false all-clear with the fix.
