Status: fixed

# A new radio could not clear the mayday of the one that it replaced

## Found by
A model testing from outside, on real processes.

## How it showed
It listed the mayday under its own name in its team's list, left it out of its own, and refused to clear it with 403.

## Cause
The list, the write and the crew's check of a device's clearing all compared radios' ids, and not their names' present radios.

## Fix
Each now takes a radio for those that it replaces. The event that tells of the clearing names only a start, so it is matched against those radios' maydays too.

A side also needs the maydays of the radios that its devices replace, and is sent them when a replacement is enrolled or moves (`sync/callers.rs`). The new radio lists them. Its new team does not, as the call came from the old one.

## What failed
A model that tested the fix from outside found that it holds only within the old radio's strike team. The mayday stayed with that team, so a replacement
in another one got 404. Letting it clear an id that it does not hold was rejected on paper, as its holder could not list that id.

## Cost
Such a mayday also crosses the links down to the new radio. No format changed.

## Test
`forgetting.rs`: `a_new_radio_clears_the_mayday_of_the_one_that_it_replaces_and_no_other` failed without the fix.
So did `a_new_radio_in_another_team_clears_the_mayday_of_the_one_that_it_replaces`.

On real processes a replacement in another division got 404 before the fix, and cleared the mayday after it.

A later storm flagged that such a mayday stayed with the old team when the new radio moved. That is the choice above: the old team, the units over it and the new radio all listed it.
