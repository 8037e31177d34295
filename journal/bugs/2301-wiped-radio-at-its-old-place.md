Status: fixed

# 2301: A radio that lost its disk was shown at its old place

## Found by
The outside case `events/wiped_radio_shown_at_old_place`, which failed 4 of 12 runs at `10142a9f`.

## How it showed
A radio started on an empty disk, called mayday from a new place, and was lost once its crew had that. The map kept the old position for good. In two of the four runs, so did the mayday's `last_position`.

## Cause
An empty disk ranks its start first. A unit mends that if a report is proved to be later than its news of the other starts. An age is only a bound, and the first frames of a session can be dated no better than to a second or two. The case has less than that between its two positions.

## Fix
A crew has better proof than ages. A start that answers it after the others were heard of is the last, so the crew raises that start's rank, which goes up with the track (`sync/lost_starts.rs`).

## What failed
The crew first learned which start it was talking to from the radio's advert. The first form of the test lost that frame, and the radio was gone before it came again. The old place was then still shown. [The handshake now names the start](../greetings.md).

## Cost
One more entry of readings up the tree, after such a start.

## Test
`last_word_positions::the_start_that_a_crew_is_talking_to_is_the_last_however_soon_it_followed_the_one_before` failed without the fix. The case was right in 12 of 12 runs with it.
`that_start_is_the_last_though_its_first_frame_is_lost` was an expected failure until then.
