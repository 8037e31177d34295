Status: fixed

# 236: An edit of the catalogue relabelled the capabilities that a radio asks about

## Found by
A model, by reading, and then in virtual time.

## How it showed
A radio asked its holder whether it had another disk's pump. It was started under a catalogue with the capabilities in another order, which it accepted with the question's row as it was.
So the pump's amount stood under another capability.

## Cause
The row `Q` has capabilities by their place. Neither the check of 208 nor the conversion of 222 knew of it.

## Fix
Both read that row as they read a card. An edit of entries under which the radio has reached `ic` is refused, and any other converts the question by name.

## What failed
Nothing.

## Cost
One more row is read at a start under a changed catalogue.

## Test
`catalogues::a_question_about_capabilities_keeps_their_names_under_a_mended_catalogue` and `an_edit_that_would_relabel_a_question_about_capabilities_is_refused`.
