Status: partly fixed

# 152: An emptied guest of another division obeyed the evacuation of a crew that it had left

## Found by
A model testing from outside, on real processes.

## How it showed
A radio had moved away from its home crew, which was evacuated later. It started on an empty disk beside a crew of another division. It showed that evacuation and confirmed it, seconds before its move came back.

## Cause
A device took any comparison of commands as proof of its own crew. The host held no card of it yet, and no card compares equal to an empty disk. The home crew's commands then came ahead of the roster.

## Fix
A comparison counts only with a crew of the device's home or present division, which holds its card. With any other host, the device waits for that host's word on a unit inside its division (`recovery/own_card.rs`).
A word follows all that it vouches for at each hop. A node passes on word of another division only while a neighbour gives it, as it may have dropped that roster since its last guest.

If `ic` has heard no unit of that division since its start, no such word comes. The device then waits for 30 s with a way to `ic`, as a unit waits for commands. Without that, a guest whose division is dead could never be reassigned.

## What failed
At first the device went by the units that it counted as heard. A radio that is alone in its crew counts that crew as heard once it is out of reach, which it seems to be until the host's reach has widened.

## Cost
A restarted guest of another division shows its units' orders only once its division's roster has come, or as repeats after 40 s. An order of `ic` to everyone, or to that device, does not wait.

## Test
`guests::picture::an_emptied_guest_of_another_division_is_not_given_the_order_of_a_crew_that_it_has_left` failed without the fix. `a_restarted_guest_is_reassigned_although_no_one_has_heard_its_division` guards the way out.

## What is left
A model tested this fix from outside, on real processes. In 2 runs of 12, an emptied guest whose host was cut off for 50 s still showed and confirmed its former crew's evacuation. It is untraced. No fix has been tried, and there is no test.
