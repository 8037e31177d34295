Status: fixed

# 2303: A pending radio vanished from a roll call when its crew was said to be gone

## Found by
The swarm, in seed 2380161 with `--audiences --extras` and every change.

## How it showed
`ic` retired a cut-off crew, lost its disk, and evacuated everyone. The crew's radios were `pending`. Once `ic` retired that crew as gone, they were in no list, and the roll call could turn whole.

## Cause
`ic` lists a target of its main order only as that leaves the roster. It rightly took its own retirement for old when that came back, and listed no one. At the second call the radios were off the roster already.

## Fix
A release lists every radio that the order still awaits, whether or not it is on the roster.

## What failed
To list them when the retirement comes back was ruled out on paper. That comes ahead of the word that they have saved it, so an emptied post would name all who have gone home this season.

## Cost
None.

## Test
`roll_calls::retired_meanwhile::a_pending_radio_whose_retirement_came_back_after_the_order_is_released_once_it_is_said_to_be_gone` failed without the fix.
