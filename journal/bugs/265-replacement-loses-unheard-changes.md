Status: fixed

# 265: A replacement silently lost a reassignment or capabilities that `ic` had not heard of

## Found by
A model testing from outside, on real processes.

## How it showed
Behind a ridge a radio obeyed a reassignment, which then ended, and it was replaced. The call sign was back in its first crew for good, with no question, and missed its real crew's evacuation.
Capabilities that were set behind a ridge were undone in the same way.

## Cause
A new radio compared its predecessor's card with its enrolment only for moves of the holder's own.

## Fix
It also asks its holder about a reassignment on that card which the enrolment does not name, unless that still stands for it to obey. It asks about other capabilities on that card too, unless the enrolment gave it its own.
As in [402](402-overruled-reassignment-returns.md), it does not follow a retired radio, which may be stolen.

## What failed
Nothing else was tried.

## Cost
By count, 4 B on a replacement's enrolment that gives capabilities. An earlier build's has no such mark, so its radio may ask once without need.

## Test
In `last_word_radios`, `it_asks_about_a_reassignment_that_the_last_radio_obeyed_unheard_and_that_has_ended` and `it_asks_about_capabilities_that_ic_had_not_heard_of_unless_it_was_given_its_own` failed without the fix.
