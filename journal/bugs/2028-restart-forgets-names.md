Status: fixed

# 2028: A radio that restarts with no name server loses the crew beside it

## Found by
A model that tested real processes from outside: the outside case `backhaul/restarted_radio_needs_a_name_server`.

## How it showed
A cut-off crew had a DNS name. Its radio restarted, and nothing crossed between them in 120 s.

## Cause
The last answer for each name was kept in memory alone.

## Fix
Each answer is saved in `data/names/` when it changes, by the thread that looks it up. A start begins with those.

## What failed
We weighed dialling the source of a beckon. A crew that has restarted too sends none.

## Cost
A small file for each name. A radio that has lost both its disk and its name server still can't find a unit that has only a name.

## Test
The daemon's `a_start_with_no_name_server_has_the_last_answer_of_the_start_before`, which failed without the fix.
