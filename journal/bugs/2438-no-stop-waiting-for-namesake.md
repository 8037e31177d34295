Status: fixed

# 2438: The console could not end the wait for a retired crew whose name had been given again

## Found by
A model that reviewed the console.

## How it showed
The roll call had no **Stop waiting** for that crew.

## Cause
The page knew the crew only by its name, which now meant a serving crew too, so it rightly offered nothing.

## Fix
`GET /v1/units` has `lingering`: each retired crew's awaited radios, under a name or code that means it alone. The page offers those.

## What failed, or was set aside
The code is in a doubt's text, but that is for people to read.

## Cost
A post's page reads the units every 2 s while its roll call awaits a radio that is off the roster.

## Test
"the wait for a retired crew can be ended after its name has been given again" in `moves.test.js` failed before.
