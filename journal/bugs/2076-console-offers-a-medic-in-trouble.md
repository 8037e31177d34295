Status: fixed

# 2076: The console offered a medic who had a mayday open, unmarked

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
**Nearest** on a mayday put first a medic who was calling for help too.

## Cause
The list left out only the caller.

## Fix
Those with an open mayday are marked and come last. The page asks for as many more as there are callers, so that they take no one's place.

## Cost
None.

## Test
"a medic who has a mayday open is marked, and offered after the others", in `crates/console/tests/cards.test.js`, failed on the released build.

## The command line
`nearest --to DEVICE` gave the casualty as its own nearest medic, in the outside case `fireline/nearest_help_is_the_casualty_itself`. The verb now asks for one more, and leaves that device out.
The case is right, and `single_resources::the_nearest_help_to_a_lookout_is_not_the_lookout` covers it.
