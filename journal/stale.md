# Stale answers

## The problem

A unit that came back on an old disk, and could not reach a neighbour, said `ready` after 15 s and gave its old roster as current. No timeout
can cure that, since any start may be from an old disk.

## Options

| option | result |
| --- | --- |
| stay `catching_up` until every neighbour is heard | a team behind a ridge could never restart; judged on paper |
| learn whom the neighbours have heard by more rounds of comparison | built: a slow cold start took 46 s, against 33.5 s before |
| neighbours say whom they have heard in their adverts, behind a fence | built and kept: 35 s |

The node answers, marks the answer `stale`, and names the units in `unheard`. A word counts only while the link is level, and is given only
once all that was queued before it has crossed.

## Wrong guesses

- We believed any neighbour's word. A ring neighbour, or a crew that carries a stray device, may have heard that unit long ago. A word now counts
  only from the way that the unit's records take.
- We dropped an upstream's word whenever our side grew by a detour. A division with a flapping uplink then stayed stale for 130 s. What was
  compared for our own unit still holds, so only those that we carry wait.

## A word that is seconds old

A relay counts a link as alive for 10 to 30 s after it has died. So it could tell a node that had just started that a unit on a detour was in
touch, although that unit had been silent since before the start (swarm seeds 20181 and 42134, the second through two relays).

| option | result |
| --- | --- |
| believe a word once it has stood for longer than a dead link can seem alive | a timeout, which a pause defeats; judged on paper |
| give each word an age | adverts would have to be repeated for as long as a detour lasts; judged on paper |
| send a wave through the whole tree at each start | an advert each way on every link for each start of a device; judged on paper |
| challenge only the highest nodes whose word would be news | built and kept. With no detour it costs two bytes in an advert |

A relay joins its neighbours' challenges into one, dated by the latest, and a response waits behind the same fence as the rest of the word.

## Other faults

The swarm shows one of these in thousands of seeds. Tiny incidents with little load, and with their faults drawn within seconds of each
other, cost a tenth as much to run. About 15,500 of those found all but the fourth.

| fault | cause | cure |
| --- | --- | --- |
| a parent never heard a child | the child's word counts once it has reported presence, and nothing looked again if that report came last | it looks again |
| a current roster had a visitor that had gone on to a third division | no comparison covers the later card, which comes only as the answer to ours | after pushing a visitor's card, a link's first round asks one empty probe, whose verdict waits for those answers |
| a device kept dropping a mate and getting it back | a second crew that reached `ic` lacked a card that its own cut-off crew had | it drops a card only if all its upstreams reach `ic` |
| a crew lacked six events for over 60 s (seed 44422) | a round compared the tracks at once, waited 20 s for the roster, and timed the next from its end | the next is timed from its start |
| a device kept for over 60 s a mate's capabilities that everyone else had lost | the crew's card was newer in one half, so the range had changed, and the device left it to the next round | a card that changes ours and is still behind it brings a round in 5 s. At first any older card did, and a cut-off device then compared every 5 s |
| an order's target showed as a bare code | the enrolment of a radio that had been replaced again was lost | it takes its replacement's name |

The checker sees an answer that is current too soon only if a neighbour happened to be read within a second of the start. The `current` suite asks
directly: it lets a random history come to rest, restarts a node, and compares its first current reply with its last. Five of its first 2,160 seeds
failed, all for one cause. A device kept a visitor that had gone on, with its mayday, as a device pushes no one else's card and so got no answer. It now asks for those cards.

To look for more of the first kind, a throw-away build worked out every word afresh at each tick, and reported any that changed. In 200 runs
it found one more missed input: a device on a detour whose card had changed.

Three of the swarm's wrong results were the checker's. It held a roster of one division to what another, unheard division knew (seeds 20786
and 51113), although promise 13 asks only for the units that a read covers. And it dated a summary by the count of events that the unit had
shown before it lost its disk (seed 50545).

## Catching up in time

The promise gives 60 s, and a comparison's order decides whether that is met.

| change | result |
| --- | --- |
| devices' starts compared with the commands | in `division-reboots.toml`, teams' commands came over 60 s late, and summaries were 99 s old |
| starts compared with the history | telemetry was lost |
| starts in a last section, left out while they are being introduced | every promise held, and summaries were 4.5 s old |

On a half-duplex link, backfill on its way up took half the air from the orders that were coming down to an empty disk. It now waits until the
link is level. The first summary after a long silence no longer waits 2 s at each tier for a frame to ride on.

At each move, every cancellation that concerned the device went down to its new team, even if the team held it anyway. In seed 46574, at 9.6 kbps and half
duplex, 48 commands crossed one uplink 176 times. With those left out, a move that follows 100 cancelled notices brings a division 3.3 kB in 30 s, against 17.6 kB.

## What is left

With 600 ms of delay and ten commands a minute, a division's restart can take over 60 s with its links idle, as each tier compares only once
the one above has (seed 94141).

After restarts, every open mayday crossed each link again whole, only to bring its age, and the link was not level until it had. With
hundreds open, that took over 60 s (seeds 42611 and 48218). They now have [an item of their own](maydays.md#maydays-that-were-late).

A crew is not ready while any device that has come to it is still comparing. If newcomers never stop, on slow links, that can take over 60 s
(seed 41751). We kept the wait, as a newcomer may hold a mayday that the crew has lost.

A unit on an empty disk at 9.6 kbps could need over 60 s (swarm seed 39); [the causes](bulk.md#refills) were found later. We guessed that the cause was its passing each old command on to children that
already held it. Leaving those to the comparison changed nothing: it had heard its last team 56 s after the faults ended, either way. Its uplink is busy
in turn with 18 KB of commands coming down, 8 KB of receipts, and then 13 KB of commands going up that only the comparison's end sets off.
