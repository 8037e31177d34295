Status: fixed

# 3023: A search of everyone was said to be of those who work directly for `ic`

## Found by
A model that tested real processes at `431e3c65`.

## How it showed
With one crew out of reach, `nearest` on `ic` ended in "That is among those who work directly for ic".

## Cause
The CLI took any `partial` to mean that, though it had since come to name units that are out of reach too.

## Fix
It reads `whole_on`. [Replies that name a hosted unit](../hosted-names.md) has the rule and the options.

## Test
`single_resources::a_search_that_lacks_a_silent_crew_is_still_of_the_whole_unit`, on real processes, failed without the fix.
