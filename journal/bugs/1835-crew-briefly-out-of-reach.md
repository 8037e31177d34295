Status: open

# 1835: A crew with a sound link is called out of reach

## Found by
The [field check](../outside-check-field.md), once, on `9f440dfe`: the plan `links-tree`, with seed 2.

## How it shows
After two quiet minutes, a division and both posts gave `out_of_reach` with one crew, in roll calls that had been whole. Its team's status had the link as up in every read of the 20 s before,
and silent for 2.3 s at most. The run ended then, so how long it would have lasted is not known. The error is on the safe side.

## Cause
Not traced. The checker now requires whole roll calls at the check, and swarm seeds 1 to 100 did not show it. The field check was not run again.

## Fix
None yet.

## Test
None.
