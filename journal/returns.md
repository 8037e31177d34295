# The minute after a team returns

## The problem

`reference.toml` broke a promise: 273 of 3,647 critical events that had waited behind a ridge took 60 to 102 s. It also
missed the picture (16.8 s against 10), the first order (2.5 s against 1.5) and the air (407 B/s against 400). The draw puts
up to five of its 40 teams in one division, and all return at once through one uplink.

A whole run takes most of an hour, so I built a stand-in: one division, five teams cut for 130 s, with 30 minutes' worth of
orders, headers, local notices and maydays squeezed into that time. It runs in a minute or two. Every frame was printed,
and its bytes counted by kind. All figures are single simulated runs of it, in seconds, unless they say otherwise.

## Upward

| step | held maydays, last | picture, p99 | position age, p99 |
| --- | ---: | ---: | ---: |
| before | 58.0 | 12.2 | 34.6 |
| copies of commands in a class of their own | 46.4 | 11.7 | 23.6 |
| late receipts wait for the rest of their roll call | 40.6 | 10.2 | 19.3 |
| air divided by weight, maydays and readings alike | 47.4 | 7.5 | 18.4 |

**My guess was wrong.** I thought that the maydays' half of the link was too little. In fact they got a quarter, and half went
to copies of the teams' own old notices, on their way to `ic`, for which no one waits. A strike team did put those behind its
maydays. But to the division they were news, and news of a command went in the roster's class, ahead of both. The class now
follows from a copy's purpose and not from how it came: if its issuer is on this side, it is for the archive.

**Receipts** for 30 old orders took 8 kB. A team applies its backlog over some seconds, so each roll call crossed about five
times, and a partly filled one is 20 to 70 B where a whole one is 14. They now wait until everyone present has applied the
order, or three seconds. That took them to 1 kB. The earlier rule, to wait for the next tick regardless, made a lone device's
confirmation slow and saved less.

**Turns by frames were unfair.** A class's turn was cancelled by any ride on another's frame, so 16 bytes of readings in the
corner of a frame of maydays counted as the readings' turn. And the rest of a frame that one card had led always went to the
maydays. Three classes now share by bytes sent. While devices that are back have news, readings are nearly free.

At equal weights, 521 maydays took 47 s of the 60 allowed, and the load's text packs better than real text will. So they get
twice the readings' air. That should not cost the p99 of position age: the same bytes must cross either way, so ages are
worse for a shorter time. It does slow the picture while an `ic` that lost its disk fetches its history.

A routine resync used to wait 30 s for a backlog. It then spent 6.5 kB on finding what was already queued, so it waits longer.

## Downward

Twelve teams return after 310 s. The p99 of six seeds, in ms:

| | first order | all waiting orders |
| --- | ---: | ---: |
| before | 1,337 to 2,366 | 2,553 to 3,311 |
| short headers, and the first frame up to four times | 965 to 1,839 | 2,140 to 2,512 |
| **short headers, and strictly in order for 700 ms** | **967 to 1,186** | **2,369 to 2,680** |

A backlog streamed on while its first frame was lost, and each loss of that frame cost 450 ms. Repeating only the first frame
failed whenever it held a notice for someone else, so that the first useful order was in the second. Stopping for each frame
costs the rest of the backlog 250 ms. We took that, as the first order is the one that tells a team to leave.

After 30 minutes a team lacks about 200 headers of orders to other teams, which were half of its backlog's bytes. One that
follows its predecessor in a frame now takes 5 to 7 B for 18.

Those headers were also repeated back to back on two paths, like orders, though no one waits for one until an order follows
it. They now go once, and again on loss. With that, a device in two divisions of `reference.toml` uses 345 B/s.

Not built: a second path that sends a backlog from its newest end, and one signature over a chain of orders. Thirty signed
orders take 2 s on a link, so only those could confirm an order within 2.5 s when it is issued at the moment of the return.

## Nine teams in one division

Seed 8401 of `reference.toml` broke the promise again: 106 held maydays took 60 to 68 s. I had taken three passing seeds for a
cure. That draw cuts eight or nine teams of `d17`, where the stand-in had five. With nine, the stand-in failed alike.

**The checker was wrong too.** Some 750 maydays count 75 kB, so the promise gives them over 85 s. But the checker put each
one in the division's queue when it was *sent*, and drained that queue through the half hour in which they were behind the ridge.
It now starts when the event has a path there. A reader who had not written that change tried to break it, and found three
ways in which it then excused too much; they are mended, with tests. The node was changed first, and judged by the 60 s.

| maydays to readings, on 950 maydays (seeds 1 and 2) | last mayday | picture, p99 | position age, p99 |
| --- | ---: | ---: | ---: |
| 2 to 1, as before | 63.5, 62.7 | 9.5, 9.0 | 27, 30 |
| 6 to 1 for the first 48 kB, then 2 to 1 | 53.7, 53.3 | 9.9, 10.6 | 42, 41 |
| that, and a returning link's own readings first | 51.7, 52.3 | 10.8, 9.6 | 45, 40 |
| **5 to 1** | **51.1, 52.1** | 9.9, 11.0 | 43, 40 |

The link is the bound: those maydays are 46 kB, or 31 s of it. So this buys the last mayday 11 s, and costs everyone else's
positions 13 s of age for half a minute. We took it for another reason. The promise assumes half the link for counted bytes,
and text that does not pack would have needed 875 B/s where 2 to 1 gave about 850. The two phases were meant to spare the picture
while `ic` fetches a lost disk's history, and were dropped for having more state and the same figures. I had guessed that the
team's own link held up its picture. It does, by 2 s, but the division's uplink then takes as long anyway.

**The price showed on one team.** In `ridge.toml` the team's own uplink is the bottleneck, and there its readings now wait behind its maydays.
Means of the p99 over six seeds: the last mayday came at 12.4 s for 15.0, and the picture at 8.6 s for 7.8. With the link's own readings
first (the commit "Try sending a returning link's own readings before its maydays") they were 12.2 and 7.9 s. That looks better, but it
made swarm seed 34553 miss its deadline for maydays on a very bad link, so it was undone.

## When the way up changes

Looking for why positions were old after `ic` restarted, I found something worse. Maydays are queued by link, and the queue went
with the session. The comparison found them again, but history is its last section. They are now handed to the next session or upstream.

The bypass had a flaw of the same kind. It copied the keys queued for a silent parent, but maydays become keys one at a time, so
the first passed and the rest waited for the detour. The test had sent only one.

| single simulated runs, in s | before | handed over | and all bypassed |
| --- | ---: | ---: | ---: |
| `ic` dead for 34 s, 2,000 devices: held maydays, p50 and last | 16.9, 18.1 | 4.6, 10.6 | |
| a division dead for 40 s, 800 devices: maydays, p99 | 10.5 | 8.4 | 1.5 |

After that restart the picture takes 36 s, as each device's first reading in a session has nothing to be predicted from.

## The first order got slower

Its p99 in `reference.toml` was 1.2 and 1.3 s in 0.2.0, and 1.9, 2.7 and 3.1 s at `336186f`. That is the slowest of 40 teams, and two small
stand-ins showed almost nothing. Bisecting `ridge.toml` pointed at the new way of sending on a faint link, `f7074c7`: a link that has just
come back seemed faint, and so was paced gently.

**That was the lesser cause.** I needed many more returns, at the true size. So one full division had 32 teams cut for 150 s, in
four waves, with maydays waiting, and the checker printed every device's wait. In the slowest teams' frames, a second or more
passed before *anything* crossed. A silent link sends a trickle of 2 kbps. The division's probe holds the first orders, and so goes once
a second. The team's held a mayday, and so went every 350 ms. Both were meant to make the first frame across useful.

| 192 returns, first order in ms | p50 | p90 | p99 | over 1,500 |
| --- | ---: | ---: | ---: | ---: |
| before | 679 | 1,125 | 1,649 | 2.1% |
| a long gap does not make a link faint | 668 | 1,063 | 1,618 | 1.3% |
| empty probes after 50 s of silence | 598 | 983 | 1,440 | 0.7% |
| **both** | **581** | **918** | **1,335** | **0.3%** |

In `reference.toml` itself, two new seeds then gave 1,166 and 1,238. The three slow seeds were not run again.

The held maydays lose their ride on the first frame, which did not show: a mean p99 of 17.9 s against 18.2.

A long gap was at first 60 s or 128 frames. Swarm seed 2817 then failed: on a link with long fades, such runs of lost frames are the very
evidence that it is faint. Only the 60 s stayed, by when the deadlines are past anyway.

Not tried: faster probes. They would fill the queue of a link that comes back slow, and use a shared channel's air all through an outage.

## What bounds the rest of the backlog

After 30 minutes a team of `reference.toml` lacks about 45 of `ic`'s orders and 200 headers, or 6.5 kB. That is 3.7 s of its link's goodput,
before frames' own bytes. In a trace the link was busy with it from 1.0 to 6.4 s. To be quicker it must be shorter, or take two links.
