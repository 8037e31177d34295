Status: fixed

# 2061: The day's roster sent radios to the wrong place

## Found by
Models testing from outside, on real processes. Each row is one outside case.

## How it showed
| case | what happened |
| --- | --- |
| `upkeep/roster_waits_for_an_overruled_order` | It waited for a reassignment that another issuer had overruled. |
| `week/roster_keeps_the_namesake_that_has_left` | It ordered a whole crew to its namesake's departed relay, and retired its own. |
| `week/roster_sends_radios_to_an_unstarted_relay` | It ordered a dozer to a division whose relay had never run. |
| `week/guarded_dash_is_read_as_a_ditto` | It put a dozer in the crew of the row above. |

## Cause
Each took a weak sign for proof. The last order in a list that is sorted by issuer passed for the latest. A unit's parent counted for more than its people.
A summary passed for word from a relay, though the unit's team had gone round it. And `'-` lost its dash as padding, which left a ditto mark.

## Fix
A device counts as ordered to a crew only if every order that may be its latest leads there. Otherwise it is ordered again.
A unit is matched first by its parent and its devices together, then by its devices ([2265](2265-roster-swaps-two-relays.md) narrows that), and only then by its parent. A higher unit must be in reach.
A dash within or behind quotation marks is refused with its row. So is a device that is named by a dash or a word such as `N/A`, which another outside case, `typographic_dash_becomes_a_device`, showed.

## What failed
To read `'-` as a plain dash was weighed. It may also be a ditto, and a roster that can be read in two ways should change nothing.

## Cost
While two issuers' orders to an absent radio are within 30 s of the latest, or one has no age, each run orders it again.

## Test
`daily_roster::the_later_of_two_issuers_reassignments_is_the_one_under_way`, the two tests after it, and `a_dash_that_is_not_plain_is_neither_a_ditto_nor_a_name` failed without the fixes.
The killed run that blocked the next has the same cause as bug 2064, and is told there.
