Status: fixed

# 1002: A radio is sent to a crew that it can't dial

## Found by
The swarm with a deputy, additions, moves and retirements, at seed 35.

## How it showed
A radio showed a reassignment to `nc41787`, its holder walked there, and it was never heard again.

## Cause
An order goes ahead of everything, and the additions of other divisions go last. An addition has the crew's key and address.

## Fix
A radio shows such a reassignment only once it knows the crew. That issuer's later orders wait behind it, for 40 s at most. Each node that gets one asks its sender for the additions.

## What failed
The first fix let later orders pass at once, so that no evacuation would wait. The reassignment then entered out of its issuer's order, at seed 7076.

## Test
`units::a_device_is_not_sent_to_an_added_crew_before_it_can_dial_that`. It was written with the fix, and not run without it.
