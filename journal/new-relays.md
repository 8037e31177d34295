# Replacing a relay

## The problem

A relay's key was in every node's directory for good. A stolen one evacuated its team and cleared a real mayday, and only a new incident could stop it.

## The key

A unit keeps its id, and a signed change gives it another key. A new id would have been a new unit, with every child moved and every order's target changed. That was not built.
Replacements form a register like moves, so two posts' conflict has one winner and an alarm. But none is dropped, as an old key must still check what it signed.

A node accepts any key that a post has certified for the unit, unless it knows that key to be an earlier one. So a new relay can link before the news has come.

| who lacks the news | how it learns |
| --- | --- |
| a child that dials the old key | The new relay can't read that hello, and answers with the change. It is shorter than a hello, so nothing is amplified |
| a parent that has lost its disk | The new relay sends the change with each hello |

The second was added after the swarm ran a thief at the new relay's address. A parent on an empty disk then never linked with the new relay. One on an old disk showed
positions about 1.1 s fresher than they were. Both runs hold with the change. We did not trace the false ages, and suspect the two relays' sessions taking turns.

## What a stolen key still signs

| option | why, or why not |
| --- | --- |
| Nothing | Its cancellations and clearings would lapse, so ended orders and maydays would come back |
| Each stream up to a number | The thief can sign other words under an old number, and clearings have no numbers |
| The signatures that the post holds, by digests of 12 bytes | **Chosen.** One test, in the one function that checks a unit's signature |

Only the last was built. The list is a change of its own, so that the new key still fits one packet.

## What was taken before the news came

Undoing an order or a cancellation by itself would be a guess. The unit may have given it before the theft, behind a ridge, and people have acted on it. So it stays where it is, with a doubt,
and a person on a post decides. A clearing is undone, as an open mayday is the safe side.

The alarm needed no new kind of record. Whoever holds such an order offers it in every comparison, and the first unit to refuse it passes it up as evidence. It therefore comes again after a post's restart.
A clearing is reported only once, as it is undone, so that alarm can be lost. The mayday itself is not.

Of two cancellations of one order, the one with the higher signature used to win. A thief's could thus have kept a post's from being passed on, so a valid one now takes its place. That was found by reading.

## What is left

A post can't be replaced. That needs a record signed by `authority.key` which names the old key's last valid change, and none of it was built.
