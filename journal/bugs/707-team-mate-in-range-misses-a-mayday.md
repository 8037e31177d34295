Status: fixed

# 707: A team-mate in range never lists a cut-off crew's mayday

## Found by
A model testing from outside, on real processes.

## How it showed
A crew and its radio were behind a ridge, and the radio raised a mayday. A radio of the next crew had a good link to that crew's relay, and never listed it.

## Cause
Since [112](112-ancestor-behind-a-third-crew.md), a caller told such a crew of its own maydays. Nothing went the other way, nor for a radio that was not the caller.

## Fix
A crew that can't reach the top says in its advert whether it has a mayday open. While it has, or the radio has, a radio of its team that hears it sends up to it as well, just as it does to a part that holds a unit above it (`router/islands.rs`).
The two comparisons then do the rest. So the mayday also goes on to `ic`, under its crew's signature, and a clearing crosses either way. The radio stays until neither side has one open.
That covers the caller too, so the pushes of 112 are gone, and with them its limit of 120 s for a clearing.

A radio is believed only about itself, and the signature covers just the call. Beyond that radio the mayday therefore has the call's own position, and both its ages are null. The radio itself gets the caller's later positions.

## What failed
At first only the crew that took the call from the radio counted its position as the caller's latest. That crew had no track of the caller, so it gave the position too low a count, and `ic` went on showing the one from before the ridge.
Every node now weighs the call's own position against its own track.

## Cost
Counted: 1 B in an advert. While a mayday is open, such a radio sends its events once more for each part that it joins. It does so only once they have been apart for 10 s, as crews disagree on their root for some seconds after a fault.
Measured in the simulator, with 13 seeds in which the ridge was over 20 s old: the radio listed the mayday after 0.9 to 2.7 s in twelve, and after 12.5 s in one. `ic` had it about a second later.

## Test
`spare_paths::apart`, whose first three tests failed with the fix switched off. The planted bug `leave-a-calling-crew-apart` is that switch.
