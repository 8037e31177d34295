# Taking turns on a shared net

> This is the first attempt, whose code was lost. [Turns](turns.md) tells of the protocol that is in the product.

A *net* is one half-duplex channel for a unit (its *head*), the unit's children and its *standby*. This is how the protocol came to be as it
is, and where it still falls short. [The medium](medium.md) is its test bench.

**It does not yet carry a full division.** The last section has the causes that are known.

## The air-time budget

A net carries 2,500 B/s, and each frame costs 28 B more than its payload. A turn costs a key-up of 10 ms, its frame, and a gap of 12 ms. So a
full turn takes 124 ms and holds about 207 B of items. It works if the station has heard the call (91% with two copies) and the caller hears the
frame (70%): 64% in all. The first two rows are arithmetic, and the last is measured under the reference load.

| | crew of 10 | strike team of 5 | division of 40 |
| --- | ---: | ---: | ---: |
| one answer from every station, turns alone | 1.1 s (100 B turns) | 1.0 s | 7.8 s |
| events that come up, each second | 10 | 50 | 2,000, of which 2 are critical |
| share of the time in use | 55% | 65% | 82% |

On the division's net, with an evacuation every 15 s, each 40 s went as follows. The rest is key-ups, gaps and turns that went unused.

| use | seconds |
| --- | ---: |
| full turns, about 120 | 11.6 |
| broadcasts: orders, cards, summaries and presence | 6 |
| calls | 4 |
| roll calls | 4.8 |
| knocks | about 3 |

That delivers about 450 B/s upward. What piles up (critical events, maydays, receipts, copies of commands, cards, presence) takes about 330 of
them, and readings get the rest. I had expected 770 B/s and a rotation of 6.5 s. I had left out that each station needs 1.56 turns, and that roll
calls take a fifth of the time. A station in fact waits 20 s for its turn, and every timer that was made for a round trip of 100 ms then went wrong.

## What was kept from private links

Every station keeps an ordinary session with its head, and its packets ride in the net's frames as *letters*. So handshakes, acknowledgments, ages,
presence proofs and comparisons are written once, and all the reasoning about old disks still holds. The price is 15 B for each acknowledgment.

I considered one stream of numbers from the head for everything, which would have cut that to 3 B. It would have needed a second way to date a frame
and to prove a device present, and a station's acknowledgment would have had to cover the 100 or so frames for others since its last turn.

## Broadcasts

Each station keeps its own outbox, and a broadcast takes from all of them at once. Each section names whom it is for, so no node gets a record
that it would not have got on a link.

| way to send 20 kB to 40 stations at 30% loss | times over, by arithmetic |
| --- | ---: |
| a letter to each | 57 |
| each frame again until all have it | 4 |
| 20 parts, and mixes of them until all have 20 | 1.8 |

The last uses `raptorq`. I did not try `reed-solomon-simd`, as I understood its tables to be larger than a device's memory target.

A station with the net's key could pose as the head. A signature takes 64 B of each copy of an order. So on a crew's net each station gets a tag
of 3 B under a key of its own. That is safe only because one wrong guess ends that station's trust in broadcasts until it restarts.

A reader who had written none of it found three ways to a wrong answer. The standby had no tag, as it is no device. A station repeated
overheard receipts without asking whose net they were from. And a broadcast went on being sent after one order in it was cancelled. Only the last has a
test on a cluster.

## Who has the channel

| design | result on `1x3x3x10` |
| --- | --- |
| head and standby each start in the pause after the other's round | an order's p99 was 21 s, and nothing converged. Radios that wait for a carrier all start together, and congestion sent stations to the standby, which added to it |
| the caller hands the channel to the other by name | 0.88 s, and every promise held |

Two heads on one channel hand it over in the same way. Two that started together once collided for ever, as nothing in their timing was random.

A radio keeps all that it is given while a voice has the channel. At first both callers went on calling, and their piles then collided for
seconds. Now a caller that has heard nothing sends only a short call, and a standby sends no order until a station has answered it. With voice
taking 30% of the crews' nets, an order's p99 fell from 21 s to between 5 and 10 s.

## The collapse of a division's net

The first run of a full division delivered 300 B/s and never became ready. Each of these was a mechanism that costs little on a private link.

| cause | cure |
| --- | --- |
| A link was dead after 10 s. Stations that were only waiting turned to the standby, and compared everything there | A session is judged by its own unanswered turns, and by whether its caller is heard |
| A frame was given up before its acknowledgment could come, so everything went again for ever | Only the peer's next frame says what was lost |
| Presence went to each team in a letter of 150 B | One broadcast for all |
| A comparison of 2,000 cards found the few that were on their way, at about 1 kB for each team each time | It waits for a lull, and a station that lacks many is sent them all |
| Stations got the key one by one, and each needed a pass of the roster | The roster waits for them, and joining goes first |
| A card took 11 B, and later 18 | In a run of cards it takes about 8 |
| A crew took a detour because its team's link was slow to open | A station stays with a head that it hears |

## Roll calls

| design, on a division's net | confirmed p50 / p99, s | air for each order |
| --- | ---: | ---: |
| short turns from the moment of the order | 7.4 / over 4% never | about 8 s |
| they begin once the teams can be complete | 4.9 / 27 | not measured |
| and each relay repeats the last three answers that it overheard, in a turn of 36 ms | 3.9 / 11 | about 3 s |

These are single runs of 110 s, with other changes between them. On eight teams the p99 is under 5 s with none cut off, and 8 to 15 s with one cut off and extra maydays. A full division's tail is its teams' stragglers,
which miss the roll call and wait for an ordinary turn.

## Doors

The reference load raises about 0.6 maydays a second in a division. Two doors in a round pass 0.4 at best, so they jammed: three to seven stations took each, and none was heard.
A large net now has *knocks* of 29 ms that only ask for a turn. With turns for emergencies first, the median mayday fell from 11 s to 6.
With the chance of knocking held at one in three, 21 devices that joined one crew together jammed its door for good, so it now falls to one in 24.

Pairs of turns save a letter, but a station counts as served if either is heard. A critical event in the lost one then waited a whole
rotation, so the second frame repeats the first one's events and presence.

## What is still wrong, and what I would try next

1. **A division takes about 190 s to become ready,** and under load it never does, so `ic` confirms nothing. Cards are all delivered by about 100 s. The rest is the chain of
   comparisons, a tier at a time, at a rotation for each step. A station that was sent every card need not compare them. That touches promise 13, so it needs the model check.
2. **It does not converge in 60 quiet seconds.** By my estimate 26 kB of newest readings are then owed, and the net passes about 650 B/s. Longer turns, acknowledgments inside the call, and
   rounded positions under load would each help.
3. **Catching up is slow on any net.** A restart takes 20 to 60 s, as each step of a comparison is a round. A few standing orders of 800 B take over 60 s to reach an emptied crew.
4. **Floods miss their deadlines.** By my estimate one station gets about 400 B/s, where the promise takes 800 for granted. A long event is cut into two pieces that fill half a turn each.
5. **Failover takes 10 to 20 s,** as the standby's sessions are often not open yet.
6. **Orders carry no prelude on a net,** and a crew's copy takes 155 B with its tags.
7. **A card can be minutes late on a full division's net,** so a team issues an order to a device that has left. The checker then finds a name in the roll call that was no target.
   That came up on each of seeds 7401 to 7403 with `startup_s = 300`.
8. **Of 1,000 random incidents from seed 230,001, 39 are wrong and 246 more are late.** Most of the wrong ones lack data at the end. Seeds 230349 and 230937 list a command that no
   longer stands, and in 230258 a unit lacks its own. None of those three has been traced. So the swarm draws nets only with `--nets`.

Each of the rotation's constants was tuned on one seed of one scenario, and none has been measured by itself.
