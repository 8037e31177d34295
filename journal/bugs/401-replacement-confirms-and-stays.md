Status: fixed

# A replacement radio confirmed a reassignment and did not move

## Found by
A model testing from outside, on real processes.

## How it showed
In three ways, each with one ridge. The old radio had obeyed an earlier order of the same version. Or two enrolments came in a row, with the old radio's last card between them.
Or the enrolment named a crew, and a cut-off team reassigned the call sign 20 s later. The roll call said applied each time.

## Cause
An enrolment held only the sum of the earlier radios' versions, or the highest number if it named a crew, and every order at or below that was void. A version is no time.

## Fix
A new radio now takes up the contest where the last one left it, by the rule that every radio follows: an order moves it if it names the move that decided its crew, or their ages prove it the later.
The enrolment carries the mark of that move, which is the enrolment itself if it names a crew. Versions void only what an unheard move of the holder's has beaten.

A new radio can't know how old that move is. With a rival in doubt it asks the units above it, and each answers with the least that the age can be. This serves a radio that has restarted too.

## What failed
| option | why not |
| --- | --- |
| a named crew overrules only the orders that `ic` holds | an earlier order from behind a ridge would beat it |
| `ic` issues a real reassignment with the enrolment | an order that no one gave would be in the inbox and the lists |
| `ic` writes the new radio's first card | a crew that is cut off takes the radio before the card, so the enrolment itself must say it |
| an age on the amendment as it crosses a link | the radio brings its own enrolment, so it often crosses the other way |

The first draft entered an inherited order at once and moved later. A test in `enrol` rightly failed, as the inbox then showed a move that had not been made.

## Cost
A third kind of amendment, 6 B longer and 4 B more for each order that it names, up to 32. Older enrolments and keys read as before. An inherited reassignment waits until the radio is ready.
A radio in doubt sends a question up every 20 s, and gets an answer from each tier.

## Test
`last_word_radios`, and `last_word_search`, which plays every story of three steps out of ten on whole nodes. Of the 7,000 with four steps, two failed on a draft: a second replacement had dropped the question about the first radio's
last move, and the other was the search's own mistake. The checker's `a_new_radio_ends_where_the_last_word_on_its_call_sign_leads` shows that it now sees this fault and the next.
