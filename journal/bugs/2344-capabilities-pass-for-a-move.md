Status: fixed

# 2344: A radio whose capabilities keep changing shows as absent

## Found by
Redraws of the losses in the pinned scenarios 81305 and 8529. About one in forty showed it.

## How it showed
`ic` showed a radio as absent after 60 s with a path. That was only late.

## Cause
Presence waits behind the card of a radio that has ever moved, so that [no one is shown in a crew that they have left](1580-roll-call-names-an-unheard-leaver.md). It waited behind any change to that card, on each of three links.

Cards also go in the order of their ids. On a fading link those of the first radios kept changing, and the move of radio 25 of 27 had not crossed after 38 s.

## Fix
A level link notes which queued cards have only new capabilities. Those hold nothing back, and go after the others.

## What failed
Nothing else was tried.

## Cost
One set of ids on each link.

## Test
`a_change_of_capabilities_neither_holds_up_a_move_nor_passes_for_one` in `peer/outbox.rs`.
