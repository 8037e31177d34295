Status: fixed

# 2369: A captured relay's false move at the highest version stuck

## Found by
Reading. The manual gave it as a limit, and a test showed it.

## How it showed
Rosters had the radio in the wrong crew, and orders to it by name went there, even after the relay had been shut out. Only a new radio mended it.

## Cause
A radio corrects a lie by writing its card above it, and nothing is above the highest version.

## Fix
A card whose version is 2⁶⁰ or more needs its radio's signature (`Card::to_prove`). No honest history comes near that. A relay can lie only below it, and the radio then signs its way above.
A reassignment, which a captured relay can sign for its own unit, moves no one if it would take a card past that by more than one step.

## What failed
The first idea was to cap the jump in version. But an emptied node sees every card jump from zero, so it would refuse the correction of a lie that was at the cap. Many lies would also climb to the top in steps.

## Cost
By count, the card of a radio that has had to outbid such a lie is about 165 B longer from then on. Other cards are unchanged.

## Test
`authentic_roster::no_version_makes_a_false_move_stick`. It replaces a test which required that the lie sticks.
