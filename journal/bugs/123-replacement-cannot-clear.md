Status: partly fixed

# A new radio could not clear the mayday of the one that it replaced

## Found by
A model testing from outside, on real processes.

## How it showed
It listed the mayday under its own name in its team's list, left it out of its own, and refused to clear it with 403.

## Cause
The list, the write and the crew's check of a device's clearing all compared radios' ids, and not their names' present radios.

## Fix
Each now takes a radio for those that it replaces. The event that tells of the clearing names only a start, so it is matched against those radios' maydays too.

## What failed
A model that tested the fix from outside found that it holds only within the old radio's strike team. The mayday stays with that team, so a replacement
in another one gets 404. A unit can still clear it. No fix for that has been tried yet.

## Cost
None was measured.

## Test
`forgetting.rs`: `a_new_radio_clears_the_mayday_of_the_one_that_it_replaces_and_no_other` failed without the fix.
`open_a_new_radio_in_another_team_clears_the_mayday_of_the_one_that_it_replaces` is expected to fail.
