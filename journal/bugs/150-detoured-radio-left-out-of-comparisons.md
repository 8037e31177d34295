Status: fixed

# 150: What a radio gave to the next crew could stop there for good

## Found by
A model testing from outside, on real processes.

## How it showed
A crew's relay was dead, and the next crew served its radio. The tester made four finds of this one mistake, and none needed a lost relay disk.

- The firefighter answered `unable` while the team's relay rebooted. `ic` never had the answer, and its roll call was not stale.
- The team's disk was full while the radio saved 1,100 critical events. Once there was room, `ic` stayed at 1,024.
- The radio started on an empty disk. The units above showed it, and its mayday's `last_position`, at its old place 40 km off.
- Twenty reports from before the radio's reboot never reached the team, in one run of three.

## Cause
The radio and the serving crew agreed, so the radio sent nothing again. The comparison between that crew and its team left the radio out.
An advert named only the crew of a radio that had never moved, a saving made in the fix of 106. Events were compared for members alone, even where a guest was named.

## Fix
An advert names every device that a side serves. Receipts, answers, critical events and starts are compared and passed down for all of those alike.

A served radio may also go silent before its receipt has gone up. So a unit offers each new upstream the receipts and answers that no comparison covers, in the
class of copies, as it already did with critical events.

## What failed
Naming the radios was not enough for an answer whose radio is never heard again, as a side serves only those that it hears.

## Cost
Each radio that turns to another crew changes that crew's advert and starts a comparison. The serving crew keeps that radio's tracks in memory, and fetches the critical events that it lacks.
A new session carries one item for each command and kind of receipt that a crew holds of others' radios. The bytes were not measured.

## Test
The four tests of `guests::records` failed without the fix. The lost reports have no test of their own.
