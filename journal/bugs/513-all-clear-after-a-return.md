Status: fixed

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

A device is not in those sets, and is present again with its first frame. News of that overtook its maydays. So a frame now begins with a mark while its sender still owes that link a mayday that is over 10 s old, or while
a neighbour beyond it marks its own. A caller also marks until it has compared with its crew. The mark is in the very frame that shows the device present, so it can't come later, and a list names its sender in `partial.behind`.
A link that is only watched gets no presence meanwhile.

## What failed
- One fence for this and the rest of the word was built first. `a_start_catches_up_on_a_detour_though_its_parent_keeps_coming_and_going` then
  failed, probably as the response to a challenge waited behind it. Each now has its own.
- A fresh comparison with the upstream was ruled out on paper, as the upstream may itself be behind.
- Naming devices was ruled out on paper, as each of 40,000 radios would change the adverts up to `ic` whenever it faded.
- Holding back a caller's presence was ruled out on paper, as it would show as absent for as long as a flood took.
- Marking only the way up failed in the test. A radio that returns can be found present by its own crew, or by another, while it sends through a third.

## Cost
An advert has a set of units and two bytes more, and each return sends another advert over the links that it bears on. The mark is 1 B in a frame, and makes the wire version 6. A list can stay `behind` for some seconds after the last mayday, until each link on the way has had another frame. The air was not measured.

## Test
`no_list_passes_for_whole_until_what_an_outage_held_back_has_come` failed before the fix. `lists_are_whole_again_on_a_detour_and_after_a_move`
shows that the doubt ends. On real processes, neither of the two cases gave a false all-clear with the fix.

`no_list_passes_for_whole_while_one_returning_device_s_maydays_cross` was an expected failure until frames had the mark, and then passed in 600 runs. On real processes, with 30 maydays, four nodes gave an all-clear without the mark and none with it, in one run each.
