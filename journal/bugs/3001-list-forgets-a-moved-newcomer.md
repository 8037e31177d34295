Status: fixed

# 3001: An evacuation of a list forgets a moved crew's newcomer

## Found by
A model that tested real processes from outside. The cause is from its reading of the code.

## How it showed
`d1` was cut off, and `ic` enrolled a radio in one of its crews. `d1` evacuated a list of its teams, and `ic` moved that crew away. After the heal the roll call was whole without the newcomer, which never got the order.

## Cause
A list was tested against the crew's former chains only while some move was unsaved, so no one asked the crew that had gone. An order to one unit took another path.

## Fix
One rule over [departures](../departures.md) serves units, lists, names and areas.

## Test
`roll_calls::departures::an_evacuation_of_a_list_follows_a_newcomer_that_its_issuer_never_knew`, which failed before the fix.
