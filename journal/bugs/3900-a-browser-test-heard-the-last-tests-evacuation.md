Status: fixed

# 3900: A browser test heard the evacuation of the test before it

## Found by
A full run of `scripts/test`, which it failed.

## How it showed
"losing the radio sounds until someone looks" heard a sound where it wanted silence, in 1 of 16 runs side by side.

## Cause
The test before it leaves an evacuation unanswered, and the clean-up cancelled that at `ic` without waiting. The emulated radios lose 30% of packets.
So the next phone could open on the evacuation, and go offline before the cancellation came. The page was right to go on sounding.

## What failed
I first blamed the tail of the tune in the test's analyser, on a busy machine. Printing the pitches showed 1,400 and 950 Hz, which are the evacuation's.

## Fix
Seven files had that clean-up, and 14 tests ended likewise. All now wait for the radios to confirm the cancellation. No assertion changed.

## A second one
The next full run failed "a call sign that was mistyped on the deputy can be removed". It typed a search while the dialog before it still awaited its reply, and a page behind a dialog takes no typing.
With that reply held for 1.5 s it failed, and it passes now that `find` waits for the dialog to close.

## A third one
The same run failed `units_are_dialled_by_the_dns_names_that_a_roster_or_a_post_gives`, with "Address already in use". It let go of a port that the system had handed out, and another socket got that before the node did.
It now takes ports below that range.

## Three more
A third full run, in a fresh clone, failed three others. None was reproduced, and no second reader has seen these changes.

- Two browser tests never saw a new report or warning named. The strip of news has two rows, and what earlier tests left may have been drawn after it. They now let the page settle first. That cause is a guess.
- The test of a GPS's polls wanted over 3 fixes from 12 polls, of which about half find one. By arithmetic that fails one run in 14. It now wants over 12 from 48, which is the same share.

## Test
The whole browser suite.
