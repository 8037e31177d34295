Status: fixed

# 1002: A radio is sent to a crew that it can't dial

## Found by
The swarm with a deputy, additions, moves and retirements, at seed 35.

## How it showed
A radio showed a reassignment to `nc41787`, its holder walked there, and it was never heard again.

## Cause
An order goes ahead of everything, and the additions of other divisions go last. An addition has the crew's key and address.

## Fix
Such a reassignment does not bind the radio until it knows the crew, and later orders pass it. Each node that gets one asks its sender for the additions.

## What failed
To have the order wait its turn was weighed and ruled out, as its issuer's next evacuation would have waited up to 40 s behind it.

## Test
`units::a_device_is_not_sent_to_an_added_crew_before_it_can_dial_that`. It was written with the fix, and not run without it.
