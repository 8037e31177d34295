Status: open

# 2560: A whole roll call lacks a radio that has come to a crowded net

## Found by
Seed 96000010 of `echelon sim --nets --swarm`.

## How it shows
Reassignments bring 39 radios to one crew's net. That crew's roll call was whole as of 136.7 s, and lacked a radio that it had heard at 134.7 s. The radio's card came at 137.3 s.
It lacked another for 15 s. The seed also breaks most deadlines ([1160](1160-crowded-nets-fall-behind.md)), and its other findings were not traced.

## Cause
In both, the first letter that the crew heard had no advert. One was a bare acknowledgment of 15 bytes. The other had the radio's `Arrival` and its receipts.
That is the gap of [1700](1700-whole-before-a-newcomers-card.md), made wider by turns that are up to 15 s apart. Why the crew's count of unplaced radios did not cover them was not traced.

## Fix
None was tried. Next, have a radio that owes its crew an advert put it in every letter, and send no letter in a turn that is too short for it.

## Test
`net_movers::open_no_whole_roll_call_lacks_a_radio_when_a_division_crowds_onto_one_net`.
