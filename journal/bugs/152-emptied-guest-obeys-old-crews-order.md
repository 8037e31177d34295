Status: fixed

# 152: An emptied guest of another division obeyed the evacuation of a crew that it had left

## Found by
A model testing from outside, on real processes.

## How it showed
A radio had moved away from its home crew, which was evacuated later. It started on an empty disk beside a crew of another division. It showed that evacuation and confirmed it, seconds before its move came back.
After the first fix it still did so in 2 runs of 12, when its host's division was cut off for 50 s.

## Cause
A device took any comparison of commands as proof of its own crew. The host held no card of it yet, and no card compares equal to an empty disk. The home crew's commands then came ahead of the roster.

In the second case the host's division had the order as a copy that stood by on the ring. The wait for the card rightly stood still, but the general rule that no order waits over 40 s took the empty disk's word for the crew.

## Fix
A comparison counts only with a crew of the device's home or present division, which holds its card. With any other host, the device waits for that host's word on a unit inside its division (`recovery/own_card.rs`).
A word follows all that it vouches for at each hop. A node passes on word of another division only while a neighbour gives it, as it may have dropped that roster since its last guest.

If `ic` has heard no unit of that division since its start, no such word comes. The device then waits for 30 s with a way to any unit above it, as a unit waits for commands. Without that, a guest whose division is dead could never be reassigned.
That is now the only end to a guest's wait, unless its holder says where it is (`writer/patience.rs`).

## What failed
At first the device went by the units that it counted as heard. A radio that is alone in its crew counts that crew as heard once it is out of reach, which it seems to be until the host's reach has widened.

## Cost
A restarted guest of another division shows its units' orders only once its division's roster has come, or after 30 s with a way to one of them. While its host is cut off from all of them it shows none, though the host may have a copy, until its holder names its crew.
No promise is owed without a path. An order of `ic` to everyone, or to that device, does not wait for the card.

## Test
`guests::picture::an_emptied_guest_of_another_division_is_not_given_the_order_of_a_crew_that_it_has_left` and `nor_while_its_host_is_cut_off` failed without the fix. `a_restarted_guest_is_reassigned_although_no_one_has_heard_its_division` guards the way out.

On real processes, with six orders to the old crew and the host's division cut off for 75 s, 4 runs of 4 were wrong before the second fix, and none of 4 after it.
