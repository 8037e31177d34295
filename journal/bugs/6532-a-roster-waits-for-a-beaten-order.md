Status: open

# 6532: A roster waits for a reassignment that can't hold, and gives no other

## Found by
A model that tested real processes at `32c7234d`.

## How it showed
A radio is off, and has been ordered to another crew. That order is then beaten: by a replacement with `--crew`, by the other post's later order, or as that crew goes home and is added again.
The roster says `waiting`, and that there is nothing to change. The radio then comes up elsewhere, so an evacuation of its intended crew is whole without it.

## Cause
From reading. `moves_under_way` (`crates/cli/src/verbs/muster/under_way.rs`) takes every `pending` radio for one that will obey, compares crews by name, and can skip an order to stay.

## Fix
None yet.

## Test
`open_a_roster_reassigns_a_radio_again_whose_replacement_has_beaten_the_first_order`, in `crates/cli/tests/season/open.rs`.
