Status: fixed

# 3246: A new radio's list of maydays stays stale

## Found by
Swarm seed 230000001, with `--audiences --extras`. It fails at `431e3c65` too.

## How it showed
A radio called mayday, and joined a crew of another division just as that was retired. It was then replaced. The new radio listed the mayday, and gave the list as `stale` for as long as the run lasted.

## Cause
A radio lists the maydays of those that it has replaced. The old radio's card names a crew that the new one never hears of, and a caller whose crew is unknown makes a list stale, as it may not belong there. This one belongs there wherever it was.

## Fix
A mayday that a radio lists for that reason is not in doubt.

## Test
`a_new_radio_has_a_current_list_of_maydays_though_the_old_one_was_last_in_a_crew_that_has_gone_home` in `swarm`. Each of its four seeds failed without the fix.
