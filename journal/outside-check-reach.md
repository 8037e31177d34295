# The outside check of reach

A model that wrote none of the code tried to break [repeaters, found ways and crew-mates](../docs/reach.md), on real processes at `7735fdb4`. It made seven finds.
It read the huddle's code only after the first. The results are of that build, but for [the second check](#after-the-fixes).

## What was run

Each incident had 9 to 34 processes, with a deputy. The links and KISS modems were the emulated ones of [the field check](../audit/field/README.md): 20 kbps, and 30% loss.
Every device reported about once a second, and clients read each inbox and each post as often. All calls were recorded, but for those reports.

| runs | each | did |
| --- | --- | --- |
| 7 storms: 3 on links, 4 on nets | 170 s of faults, then 90 s of quiet | orders, cancellations, new routes, answers, maydays, clearings and moves. Meanwhile ridges, strays, and bridges of which half flapped every few seconds. Kills, pauses, and old and empty disks, on every tier and on repeaters. A crew was moved, and a radio revoked |
| 28 runs of stories | 2 to 6 minutes | one hard case each, as in the table below and in the bugs |

That took 22 minutes, with several runs at once. In all there were 392,000 recorded calls, 216 orders, 127 maydays, 106 kills and 238 bridges.

A judge of its own read each record. It caught six planted wrong answers, one for each of the first five rows below and a missing name. It raised three false alarms, which were its own faults:
it took other critical events for maydays, looked for names in a reply that had not asked for them, and wanted `via` gone only 10 s after one heal. The rig and the judge are not in the repository.

## The promises, and what held

| promise | result |
| --- | --- |
| a receipt, or a confirmed cancellation, is borne out on that device (7) | held |
| `safe` only after a person said so, never beside an open mayday, and ended by a later answer (7) | held |
| a cancelled or replaced evacuation does not come back (5, 6) | held on kept disks, beside a stale mate too. An emptied radio took one from a stale mate, as a repeat, which the manual allows |
| no one is counted twice in a roster, summary or roll call (10) | held |
| each mayday reaches both posts, once, and stays until it is cleared (2) | held while its caller lived. Otherwise not: [3923](bugs/3923-mates-keep-a-mayday-from-command.md) |
| a roll call that is neither `stale` nor `partial` names everyone (7), and such a list has every old mayday | held, over passes of 2 to 8 s too |
| after a heal, roll calls are whole, rosters are true and `via` is gone (8) | held |
| a revoked radio gains no later order (14) | broken through mates, [3921](bugs/3921-mates-serve-a-revoked-radio.md), and through a repeater, [3926](bugs/3926-an-order-outruns-a-revocation-to-a-repeater.md) |
| a stolen or retired repeater carries nothing | held. The stolen one's replacement was found in 5 s, with the old one still in range |
| a landed repeater makes nothing `stale` or `partial` | held, with `ic` and a division emptied |
| a cut-off unit finds a repeater | held. A team was named 4 s after the bridge, and at the deputy 12 s after `ic` died. A crew that was moved meanwhile got both chains' orders |
| a cut-off radio finds a repeater, on links or on its channel | held in 4 to 12 s, or up to 25 s after a restart, if it knew of that repeater. Otherwise not: [3925](bugs/3925-radios-ignore-a-new-repeater.md) |
| a mate carries a stray | held. It was named in 2 s, in 14 s after its carrier died, and in 8 s after its head died. Not if it still hears its relay: [3924](bugs/3924-a-radio-that-is-not-heard-gets-no-help.md) |
| with no relay, mates share maydays, messages, evacuations and their ends | held among radios that ran on. Not after a restart, [3922](bugs/3922-a-restarted-radio-takes-only-orders-for-all.md), or from a mate that has a way up, [3920](bugs/3920-a-served-mate-gives-nothing.md) |
| `via` names the carrier | right wherever a story read it. The judge checked only that it ends |

Times are of single runs on a very busy machine. The manual says that an evacuation from a mate enters the inbox as a repeat, but two entered as `applied`, on a radio that had run on.

## After the fixes

Nine runs of stories and two storms on nets were played at `0c98bb28`. The storms broke no rule.

| bug | then |
| --- | --- |
| 3920 | beside a repeater's guest, the order came in 21 s, and the mayday was at `ic` in 7 s. Beside a stray, they took 15 s and 19 s |
| 3921 | in 2 of 2 runs, no revoked radio got the order or the mayday. The old build failed the same story |
| 3922 | both radios had every order within 30 s |
| 3923 | the dead caller's mayday reached `ic` once, through an emptied relay too, and ended its `safe`. One that had been cleared did not open again |

- The first story for 3921 still failed for the division's own two revoked radios. Its huddle also has an honest radio of that division which missed the revocations, and the story without it holds. So one such mate is enough to serve a thief, as the manual warns.
- That fix has a cost. An honest radio that joined from another division while no relay was in range used to get its mates' evacuation and mayday, and now gets neither.

## Not covered

- The targets of speed, full divisions, and the air that a search or a stray costs.
- Deadlines during the storms, which were judged only for wrong answers and for their end.
- Forged frames, a mate or a repeater that lies, leaders, areas, accounts, MeshCore's modem and the console.
- All that landed after `0c98bb28`. Only the story of 3926 was played again, three times at `89809471`: no revoked radio had the order from a repeater that was away, emptied or on an old disk.
- Reads are samples, so a short wrong answer can be missed.
