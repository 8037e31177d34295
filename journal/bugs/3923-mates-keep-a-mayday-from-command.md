Status: fixed

# 3923: A mayday that only crew-mates hold never reaches command

## Found by
[The outside check of reach](../outside-check-reach.md), on real processes with emulated radios, at `7735fdb4`.

## How it showed
With `--nets crew`, let a whole crew stray. One radio calls mayday, and its mates list it. Switch that radio off, and give the mates their relay back.

In 2 of 2 runs `ic` lacked the mayday, after 45 s and 70 s. In the one that looked, the crew's relay lacked it too, and the mates still listed it. It came once the caller was switched on. If that radio burns, command never hears of its call.

## Cause
Mates pass a mayday only to each other, and its signature is dropped when the huddle ends. The manual says so, but the promises say that a radio carries its strike team's maydays between parts that only it can hear.

## Fix
A device keeps each such mayday with its caller's signature, and hands it to its relay if the caller is absent or a comparison finds it lacking. The relay checks that signature. It is kept in memory alone, so a mate that restarts meanwhile can't hand it in.

## Test
`crew_mates`: `mates_hand_in_the_mayday_of_a_caller_whose_radio_has_died`.
