# Radios that a departure leaves out

## The problem

A [departure](departure-records.md) lists the radios that its crew knows of. The crew may never have heard a radio that moved in, or may have lost its disk.
An evacuation then took the omission as proof that the radio was not there, and its roll call was whole without it ([3281](bugs/3281-emptied-crew-departs-without-a-radio.md)).

The first fix added such a radio if a clock proved that it had come before the move. That made the *dangerous* outcome the default: whoever had restarted had no proof, and dropped the radio.
It took three tests of times in two places, and one history still failed in 3 of 4 runs on real processes.

## The rule

A card names the last departures of its crew that the radio held when it joined, as an enrolment does. The radio belongs to every other departure of that crew.
So a lost proof now binds a radio, where it used to drop one. The rule is `Card::may_predate`, and `replica/unheard.rs` applies it to cards and enrolments alike.

- A post or the crew signs a further departure that lists the radio. Evacuations and messages need no rule of their own.
- Until that has come, any other unit that holds the card passes it up, and records the radio as followed in the roll calls and receipts that it holds.
- A reply that follows a departure is `partial` while a post is in reach and has more on its way, as the addition can come a frame later.

## Options

| question | option | why it was taken or not |
| --- | --- | --- |
| What does the card name? | The version of the crew's last move | A thief's move can have any version, and a team's move has none in common with the crew's. |
| | **The tags of the last departures** | A radio holds those of every move in force, in any division. A card whose crew has never moved has no more bytes. |
| What of a radio that was out of contact, and joins long after the departure? | Bind it | It would get its new crew's old evacuations. Switching a radio on and choosing a crew at once is an ordinary morning. |
| | Let each unit spare it by its clock | The unit's next restart would bind it after all. |
| | A post lists it under `elsewhere` | That set already has the enrolled radios that were away, and one of those may have come back unheard. |
| | **Any unit with the proof adds the tag to the card** | The proof is saved, and goes wherever the card goes. The first unit to hear the radio nearly always has it. |
| Who covers the time until a post has signed? | Each node derives it from the card | A division drops the cards of a crew that has left it, and the evidence with them. |
| | Each node keeps an unsigned departure to itself | If the post has a later card, it never signs, and that node awaits the radio for good. |
| | **A unit records it in the receipts** | Every node then comes to agree, whichever of them had the card. |

These were weighed on paper. Only the chosen ones were built.

## Wrong guesses

- We took the failing history to be a fault of the times alone. A trace showed that 12 s after the walk, the card was on three disks: the radio's, the crew's and a crew-mate's. The crew's team was cut off, and the crew had found no other way up.
  The crew's disk was then wiped, and the crew-mate dropped its copy, as no device may vouch for another. The radio's own card came back with no exact time, so no rule took it.
- No comparison covers the cards of a crew that has left the division. A team that held the last copy never offered it, and dropped it within ten minutes.

## What it gains

The history is that of the bug's file, on real processes over emulated radios.

| | runs | the radio never got the order | a roll call was whole without it while it was off |
| --- | ---: | ---: | ---: |
| before | 4 | 3 | 3 |
| after | 14 | 0 | 7 |

In the six runs that were traced, a roll call lacked the radio just when no running node had its card. Each relay then holds the same records as if the radio had never moved, and shows it as absent in its old crew.
That is the [limit](../docs/known-issues.md) of a lost disk, which needs no departure.
Five other histories that had shown the bug were each run once, and were right. So were 301 fresh seeds of the swarm with `--departures`.

## What it costs

By count, the card of a radio that joins a crew which has been moved is 9 B longer, and 4 B more for each further departure. An addition is about 95 B on every link, and is made only for a radio that its crew had not heard.
A radio that joins with no knowledge of a departure, and restarts before any unit hears it, gets the evacuations and messages that still follow that crew. No node can tell it from one that was there.

## Tests

- `roll_calls::unheard` leaves the card on one disk at a time: the radio's, a neighbouring crew's, either team's, the division's or a post's.
- `replica/commands/followed/model/newcomer.rs` has the radio join at every point of every history of three moves, having heard every number of the first records. That is 6,704 arrivals, each with 13 kinds of order.
  It also requires that no set of the records leads to an addition which the whole history would not.
- The `shuffles` suite merges the records in shuffled orders with restarts, with the post's addition and without it.
