# Replacing a relay

## The problem

A relay's key was in every node's directory for good. A stolen one evacuated its team and cleared a real mayday, and only a new incident could stop it.

## The key

A unit keeps its id, and a signed change gives it another key. A new id would have been a new unit, with every child moved and every order's target changed. That was not built.
Replacements form a register like moves. But none is dropped, as an old key must still check what it signed.

A node accepts any key that a post has certified for the unit, unless it knows that key to be an earlier one. So a new relay can link before the news has come.

| who lacks the news | how it learns |
| --- | --- |
| a child that dials the old key | The new relay can't read that hello, and answers with the change. It is shorter than a hello, so nothing is amplified |
| a parent that has lost its disk | The new relay sends the change with each hello |

The second was added after the swarm ran a thief at the new relay's address. A parent on an empty disk then never linked with the new relay. One on an old disk showed
positions about 1.1 s fresher than they were. Both runs hold with the change. We did not trace the false ages, and suspect the two relays' sessions taking turns.

## Two posts, two relays

At first a fixed rule chose one of two replacements that had not seen each other. If people had started the other, the unit had no relay ([1031](bugs/1031-wrong-answers-beside-a-running-thief.md)).
Two stories give the same records. In the usual one, both posts answer one loss, and one folder is started. In the other, the first post's relay is started and stolen, and the second post, which has never heard of it, calls it stolen.

| option | why, or why not |
| --- | --- |
| Both keys work for good | The thief of the second story is never shut out |
| `--stolen` distrusts every key that the post had not seen | In the first story it kills the relay that was started |
| The later change wins | It needs a wall clock, and still ignores which one was started |
| The posts settle it by the changes' ages | Ages are lost at a restart, and in the packet by which a new relay tells of itself |
| Both work, until one that is being served signs a claim | **Chosen,** and the only one built |

A dialler tries both keys in turn. If both relays run, a neighbour serves the one that has run for the shorter time, since people start a second only because the first is out of their hands.
After 20 s of service a relay signs its claim. If a post made it after a theft, the claim also distrusts the loser. Until then that post takes no order from the other key.

The time is each relay's own word, and a thief who rewrites the program can claim at once. No record can tell the two stories apart, so both posts have the alarm `change_lost`, which says to check who is running.
One more replacement ends it, and distrusts both.

The first claim went by whether a link seemed alive. A link that has ended seems so for 10 s or more, and in one test of three the thief claimed too and won. A claim now needs a frame heard after the 20 s.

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

On a shared net a hello does not say how long its relay has run. If two rivals both run there, the first to claim wins. [A stolen post](stolen-posts.md) has a design of its own.
