Status: fixed

# 1748: The checker faults a list whose caller seems to have left with its former crew

## Found by
Swarm seed 1747458.

## How it showed
A caller changed crews within its team, and its disk then became unreadable. Nine seconds after the change, its former crew was moved to another division, and its own division dropped the mayday from its list.

## Cause
The checker. The division still showed the caller in the former crew, and had not had the 60 s that it is allowed for the card. The checker already allowed for that in rosters and roll calls.

## Fix
The rule against hiding a mayday uses the same test.

## Test
The checker's `a_mayday_may_seem_to_leave_with_its_callers_former_crew_only_until_the_callers_move_is_known`. To drop it for another crew's move, or after 60 s, is still wrong.
