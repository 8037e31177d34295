Status: fixed

# 2560: A whole roll call lacks a radio that has come to a crowded net

## Found by
Seed 96000010 of `echelon sim --nets --swarm`.

## How it showed
Reassignments bring 39 radios to one crew's net. That crew's roll call was whole, and lacked radios that had been on its net for over a minute. Five of the first six redraws showed it.

## Cause
A crew counted a radio as [unplaced](1700-whole-before-a-newcomers-card.md) only once it had a session with it, and only if the advert in that session did not name another crew. Traces showed three gaps.

- The crew heard one radio knock at 81 s, and had no session with it until 135 s.
- A radio of the next crew in the ring has a session already, as this crew is its standby. Its old advert names its old crew.
- Knocks collide. One radio knocked 13 times in 55 s and was never heard. Its crew-mates had come, but no two were opening their sessions at once, so the rest were offered no turns.

## Fix
A radio of another crew is unplaced from its first frame on a crew's own net, until its card has come, or an advert from this stay on the net (`peer/unplaced/knocking.rs`). A radio that changes nets sends its advert again.
A crowded net that has lately had four newcomers vouches only for the time before the first of them. Two radios of one crew that have lately come are enough for their crew-mates to be offered turns.

Knocks are not authenticated, so each stops counting after 30 turns.

| | redraws in which a whole roll call lacked a radio |
| --- | ---: |
| before | 5 of 6 |
| unplaced from the first frame | 2 of 12 |
| and crew-mates are offered turns | 1 of 18 |
| and a crowd counts for 30 s | 1 of 30 |
| and it counts for as long as a silent newcomer does, which follows the net's period | 0 of 48 |

## What failed
A newcomer that knocks at its first door for certain made it no better: 2 of 18, against 1.

## Cost
No bytes on a quiet net. A roll call is partial from a newcomer's first knock, and while a net stays crowded, for up to 90 s after a crowd has come. Crew-mates that have not come are offered more short turns.

On real processes, a roll call was whole 72 and 77 s after 24 radios had crowded onto one net, where it had claimed to be after 1.6 s. That misses the 60 s.

All 48 redraws still miss deadlines, as [1160](1160-crowded-nets-fall-behind.md) says. A radio that is never heard, on a net that shows no crowd, is in no list, and promise 7 does not cover it.

## Test
`net_movers::no_whole_roll_call_lacks_a_radio_when_a_division_crowds_onto_one_net`, which was the expected failure.
