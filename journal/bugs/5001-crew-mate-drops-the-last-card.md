Status: open

# 5001: A roll call is whole without a radio whose move only a crew-mate recalls

## Found by
A model that tested [departures](../unheard-radios.md) on real processes over emulated radios, in 7 of 14 runs.

## How it showed
A radio joins a crew that is cut off, and is switched off. The crew loses its disk. An evacuation of its team is then whole without the radio, which shows as absent in its old crew.

## Cause
A crew-mate still has the radio's card. No device may vouch for another, so it drops its copy when it finds that the crew lacks it (`sort_lacked`).

## What a fix needs
It was not tried. The copy can't be taken as true, as a captured radio could then move anyone. It can be a doubt: the mate tells its crew that the radio may be there, and roll calls name it under `maybe_targets`.
That needs a record which every unit above the crew saves and compares, a bound on how many one radio may give, and an end when any later card comes. A mate already keeps such a copy of a caller's card (`dropped_cards`).

## Test
`roll_calls::unheard::open_no_roll_call_is_whole_without_a_radio_whose_move_only_a_crew_mate_recalls`. It rests on no draw.
