Status: fixed

# 2284: A moved team's page dropped the evacuation of one of its crews

## Found by
A model testing from outside, in Chromium, with the case `moved_teams_page_drops_a_crews_evacuation`.

## How it showed
A division evacuated one crew, and the crew's team was then moved. The red banner on the team's page went, and no amber one came. The release had this too.

## Cause
`FormerEvacuations` kept only the orders that named this unit or one above it. It used the phone's test, and a phone has nothing below it.

## Fix
It also keeps an evacuation from above that is for a part of the unit. That one turns amber once its issuer is no longer above the unit, so command's own stays red.

## Cost
None that is known.

## Test
In the console's `chains.test.js`, "a moved team keeps the old division's evacuation of one of its crews" failed without the fix.
