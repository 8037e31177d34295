Status: fixed

# 3340: Lists of maydays are partial whenever a caller turns to another crew

## Found by
The pinned scenario `scenarios/once-failed/6280.toml`, once other changes had redrawn its losses. `431e3c65` failed it in 1 draw of 14.

## How it showed
A minute after the last fault, on links with fades, a team, its division and `ic` had `partial` lists for want of one crew. All of them had every mayday. The lists had been whole for the half minute before.

## Cause
Fades now and then make a radio turn to another crew of its team. Only a comparison could tell it which of its maydays that crew lacks, so until then its frames said that it held some back.
The crew passed that up, and the team passed it down to its other crews. But a crew holds all its team's maydays, so there was nearly never anything to wait for.
With a dozen callers, a read at any moment of a quiet incident might fall in one of those spells.

## Fix
A radio's mark has 4 bytes of a hash of the ids of its open maydays. A unit that has just those open ignores the mark. Any difference leaves it as it was, a clearing that one end lacks included.
The plain mark stays for a radio that has more than 32 open or can't read its store, and in a frame that only fills a gap on a net.

| 14 draws of 6280 | failed |
| --- | ---: |
| the hash is sent and not looked at | 2 |
| with the fix | 0 |

## What failed
We first took it for [2627](2627-maydays-partial-after-a-flood.md)'s kind: a crew that queues a mayday which its team has. A trace of every queued mayday showed none at that crew in the last 45 s, and two radios turning to a new upstream in that time.

These were weighed and not run.
- A radio could count the maydays that the crew has acknowledged in this session. A spare link has had only those that were late, so that would seldom be all.
- A radio could leave out those that `ic` has confirmed. But the crew that it turns to may be cut off from `ic`, or in another team.

## Test
`maydays::flaky::a_caller_that_turns_to_a_crew_that_has_its_maydays_makes_no_list_partial` failed without the fix. The first test in that file checks that a mayday which the crew lacks still keeps lists partial.
