Status: open

# 5031: A crew that its relay does not hear is slow to share a mayday

## Found by
A model that read the journal and the code at `32c7234d`.

## How it showed
If the relay hears none of a resting crew, and all still hear it, a mayday takes up to 90 s to reach the caller's mates.

## Cause
A radio turns to its mates only after eight knocks in vain ([3924](3924-a-radio-that-is-not-heard-gets-no-help.md)), and one that rests is slow to notice.

## Fix
None yet. A mayday could skip the wait. The remedy for [6500](6500-a-radio-stays-with-a-useless-caller.md) should end it too.

## Test
`open_bugs::reach::open_a_mayday_reaches_a_mate_in_a_minute_when_the_relay_hears_none_of_the_crew`. Two of the first five seeds were late.
