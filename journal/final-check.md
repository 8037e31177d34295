# The final check

A model that wrote none of the product checked it from outside, on real processes with emulated radios. It ran once before the round's last fixes and once after them, on `bb5fd7d8`.
The product's one later change, `ccebdc51`, bears only on an upgrade's messages, and was not checked.

No saved order, mayday or critical event was lost. No order was applied twice or falsely confirmed, and no one was falsely shown as safe.
**The check does not pass.** It found two small wrong answers and a fault of the audit, and on the last build four of six runs on nets missed a deadline.

The machine was overloaded throughout, with a load of 100 to 1,000 on 32 cores. So a late result may be the machine's, and no speed was measured.

## The promises

We began with the outside list of 383 promises, and added this round's features. The audit had judges for the fourteen on links, and the field check for most of them on nets. Neither had one for the last six rows, so the field check now has three `-reach` plans.

| promise | judged by | result on `bb5fd7d8` |
| --- | --- | --- |
| 1 saved | audit, field check | held, but for an inbox on a full disk, where the audit is out of date: [4152](bugs/4152-audit-blames-an-order-shown-unsaved.md) |
| 2 critical, 3 telemetry | both | held. On nets, some maydays were late in radios' lists |
| 4 delivered | both | held. On nets, one order was late |
| 5 once and in order, 6 cancel wins | both | held |
| 7 true acknowledgments | both | held. On nets, some roll calls were late to be whole |
| 8 converged, 9 exact | both | held on links. On nets, some took the second quiet minute |
| 10 counted once, 11 true age | both | held |
| 12 bounded | only some outside cases | no recorded run judges it |
| 13 caught up | both | held. On nets, some nodes took the second quiet minute |
| 14 authentic | audit | held against replays and noise. No captured node was tried |
| a revoked radio gets no later order | audit, and the story of [3926](bugs/3926-an-order-outruns-a-revocation-to-a-repeater.md) | held in 4 of 4, through a team, an emptied team and a division. `3804d2d4` failed 2 of 2 |
| the tree, and lists of those who have gone | field check, and random histories | held, but for [4150](bugs/4150-emptied-node-lacks-a-crew-under-a-retired-team.md) |
| the deputy, lists, areas, messages, shifts, the record | field check | held. On nets, some messages were late |
| the console, TAK, GPS, rosters, upgrades, salvage, NAT | only the outside cases | see below |
| who is safe, and accounts | `-reach` plans | held. No run met a fix that withdraws `safe` |
| changed routes | `-reach` plans | held |
| leaders | `-reach` plans | held. No leader's right was ended |
| repeaters and mates | `-reach` plans | no wrong answer. Few deadlines could be judged, and none for a mayday, or for an order through a repeater |
| `via` | `-reach` plans | broken for seconds: [4151](bugs/4151-via-names-a-dead-repeater.md) |
| health | `-reach` plans | held for `absent`, `no_fix` and `low_battery`, with no other false fault |

`python3 -m audit.field.lies` planted wrong answers in two real records. Each of the 23 new rules that had cases there caught one.

## The recorded runs

| build | seeds and plans | calls | result |
| --- | --- | ---: | --- |
| `3804d2d4` | 6101 to 6105 in a row, each with `nets` and `nets-tree` | 876,409 | 9 of 10 passed. In 6101 a message was late behind a dead team and its emptied standby |
| `3804d2d4` | 6110, one storm each of `links-reach` and `nets-reach` | 95,402 | only faults of the new rules |
| `3804d2d4` | 6111, `links-reach-tree` and `nets-reach` | 197,264 | the first passed, and the second showed 4151 |
| `7d14ccc3` | 6112, `links-tree`, `links-reach` and `nets-reach` | 270,694 | passed |
| `bb5fd7d8` | 6120, the four plans on links | 250,174 | passed |
| `bb5fd7d8` | 6120, the three on nets | 219,802 | `nets` passed, and the others were late |
| `bb5fd7d8` | 6122, the three on nets | 178,320 | `nets` passed, and the others were late. One read showed 4151 |
| `bb5fd7d8` | 6121, the audit's full plan | 60,407 | 4152. No other check failed |

All that was late on nets had come after two quiet minutes. It looks like [1833](bugs/1833-nets-lag-after-a-move.md) and [3342](bugs/3342-new-relay-has-little-slack.md), but was not traced.
In three of those four runs the emulated air was over 10 ms late for 30% of the time or more, against 15% at most in the five seeds. The fourth had 5%, and followed an emptied team.
**So we can't say whether nets got worse between the builds.** Five seeds on a quiet machine would tell.

### Faults of the judge

The results above are by the mended judge. Another model read the first two mends, which changed older rules.

- Since bug 3161, a single resource lists only its own orders, and says so. The old rule failed three of the five `nets-tree` runs for that.
- A crew was expected to list an order for a radio that had been cut off ever since it moved there.
- The new rules at first did not know four things: a bare `safe` has an empty text, a replaced order's `pending` overlaps its receipts, a new route follows a radio out of its area, and an `unable` to an old route holds for the new.

## Lists of those who have gone

Eleven random histories each retired 14 to 27 teams, which is over 150 units and radios. They made 212,331 calls. Eight ran on a development build of `6e8da12b`, and three on `bb5fd7d8`.
They mixed moves into and out of those teams, the other post's additions behind a cut, revoked and replaced radios, open maydays, and a retired radio that returned. Three waves of old and empty disks followed, on every tier.
In three, the deputy that had retired them was revoked, and all the teams came back.

No one came back to life wrongly, was dropped from a roster or lost a name, and no id was given twice. An emptied or restored post was current within 22 s, unless teams with dead relays had come back.
The only find was 4150, which is older than the lists. In the three with a revocation, most rosters stayed `stale` for those dead relays, so only trees, summaries and roll calls were judged. The script is not kept.

## The outside cases

| | right at the first try | the rest |
| --- | ---: | --- |
| `3804d2d4` | 284 of 290 | two were wrong, and four failed to set up |
| `bb5fd7d8` | 283 of 290 | two were wrong, and five failed to set up |
| those of an hour, only on `3804d2d4` | 4 of 4 | `sweep_loses_cancellations` saw no sweep, so it proves little |

| case | what happened | judged as |
| --- | --- | --- |
| `crew_stays_on_a_dead_net` | wrong in all three tries. It reads the mates the moment that the caller has the order. With a wait, all had it within 34 s, in 4 of 4 | the case, as in [2040](bugs/2040-crew-stays-on-a-dead-net.md) |
| `retired_teams_keep_an_emptied_post_catching_up` | wrong on the first build, and right on the later ones | 2100, fixed |
| `late_user_of_the_server_misses_the_evacuation` | `taky` was not on the path at first | our set-up |
| `salvage_on_a_full_disk_erases_the_record` | failed to set up in each pass, and was right at each second try | the machine |
| `busy_relay_cannot_be_called_stolen` | on the last build a call timed out. It was right at the second try | the machine |
| `slow_reader_not_told` | on the last build its stream closed after 5 s and 189 bytes, and the case never ended. It was right in three more tries | probably the machine |
| `many_callers_hide_a_mayday` | right in two of six tries, one on the last build. The others failed to set up | the machine. Side by side, its 143 nodes were ready in 24 s, and in 54 s on `431e3c65` |
| `many_moves_block_evacuation` | right in one of six tries, which was the last. Four failed to set up, and one was wrong, with no device present | probably the machine. In a failure that we watched, the rig's relay got almost no CPU |
| `move_crashes_crew_with_many_orders` | right on the first build. On the last, a call of its set-up timed out, and there was no time for another try | not judged on the last build |

Their 119 scenarios ran in the simulator. That of an hour was stopped before its end.

| build | right | late | unsettled at the check, or wrong |
| --- | ---: | ---: | ---: |
| `7d14ccc3` | 72 | 19 | 28 |
| `bb5fd7d8` | 72 | 21 | 26 |

We ran those 26 again with 1,200 quiet seconds, and 22 ended in the time that we had. Then 18 were right or only late. Three showed [1580](bugs/1580-roll-call-names-an-unheard-leaver.md), and one [1741](bugs/1741-units-keep-a-loose-date.md).
The scenarios were not run on `431e3c65`, so we can't say which of the late ones are new.
