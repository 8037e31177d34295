# The outside check

The audit is written from the brief and the manual, without reading `crates/`. When it fails, either the system broke a
promise or the audit's model of the system is wrong. The model has been wrong about as often as the system, so each
failure is traced in its record before either is changed.

## A failure in CI with no record

The short run lost an evacuation: `ic` answered 404 for it, and its device never had it.

- **First guess, wrong.** Late in seed 1, `ic` is killed and restarted within 10 ms. A reply from the old process, read
  after the restart, would count as shown from the new disk, and oblige the command to survive. That race was real in the
  rig and is closed, but no run showed it.
- **What settled it** was three runs of the same seed side by side. One lost another command in the same way. Three nodes
  with sound disks had listed it, the issuer lost its disk, and the device left their team. They then stopped listing it and
  never sent it up. So promise 13 was broken. That CI's case was the same is an inference: in another run its device was
  in the other division at that time, whose nodes listed its command.
- **The same kind lost a mayday** (short seed 203). It was behind a ridge, its device went back to an old disk and moved
  to another division, and it ended open nowhere.

Seed 1 showed the bug in 1 run of 6. Running it again until it passed would have hidden it. A failure now prints the
faults, and which kept disks had shown a lost command, since CI keeps only the output.

## Other faults of the system

| Seed | Seen | Outcome |
| --- | --- | --- |
| full 9103, short 100 and 202 | repeats on a sound disk: a start, then a move at once or a crew that was down | fixed; each passed once afterwards. An evacuation can still be one after 5 s without an answer |
| short 111 | `ic` showed a cancellation while its disk was full. A copy of that disk, taken 0.4 s after room returned, lacked it | listed as a shortfall. Hiding a mayday because the disk is full would be worse. The audit still fails on it |

## Where the audit was wrong

| Seed | Alarm | Evidence | Now |
| --- | --- | --- | --- |
| full 8304, in 3 of 3 runs | present after 60 s without a path | The device had been sent to a team behind a ridge. The relay carried packets both ways between it and its old crew from 130.6 s, and `d1` showed it as present from about 133 s | the relay records contacts, and such a link counts while packets pass both ways |
| short 200 | a command's target was changed | a revoked radio showed its own replacement under a code, as it is never told the name | a code is accepted after 20 s, from a node that has not listed the name |
| full 400 | an applied reassignment did not move the device | the call sign's old radio had obeyed it before the new one was enrolled. That was [the design](enrolment.md), but not in the manual | documented, and accepted only then |
| short 104 | a repeat moved a device that had moved since | its "move" was to the crew that it was in | that is no move |
| full 304 | a range had values that were not its last event's | a critical event had overtaken telemetry that was then lost with the disk | accepted |

For 8304 I weighed counting every crew that a device had ever been in as a link. That would excuse a stale presence after
any move, so the packets decide.

Reading the checks gave three more, none of them seen in a run: a revoked radio counted as a survivor that must hand a
command back; an inbox could change between the last look and the copy of its disk; and a stream was given a fixed 2 s.
My first cure for the revoked radio excused it whenever it was revoked. A review pointed out that it owes the command if it
had 60 s of a path before that.

A run also failed as hung if all changes to the roster together took over 45 s past the end of the load. They go one at a time
and each is promised only 60 s, so each step now has its own 60 s.

### A starved relay

Four runs failed within three minutes, one of them seed 1, while the machine's load average rose to 168 on 32 cores. Each record
had a gap of about 10 s in which hardly a call ended, and after it links were down. The relay runs in the audit's own process, so
this was an outage of every radio that the record did not have.

Ignoring failures on a busy machine would have been wrong: one of the four, 7512, also held a real bug. So the rig records its
own stalls of 4 s or more, the model counts on no link in them, and the quiet minute starts again. With the stall added
to them, the four records pass. An 11 s SIGSTOP of a live audit was recorded as one stall, and moved the end by a minute.

### Excuses that were too wide

| Excuse | Now | Effect |
| --- | --- | --- |
| an issuer's lost disk excused all its later repeats | only of what it issued before, or if it was killed before it had heard anyone | found 7519 and 7425, below |
| a full disk on any node suspended every check that needs a minute without a path | only paths through that node are in doubt | up to 10% more cases of presence, all held |
| a radio that was revoked later was owed no deadline | it is, until then | no case yet in 14 records: revocations come early |

With no exception at all, the first failed 2 of 14 records (short 7104, full 7202). In both, `ic` lost its disk, issued at once, and
was killed before it had met anyone. That is a fourth cause of repeats, which the promises list as a shortfall. No node can tell it from
a history in which those commands came first and the disk was put back, so the audit accepted it until [the third pass](#the-third-pass).

## Promises that had no check

Listing the promises again found these unchecked. None of the new checks has caught the system yet; each fails on a
doctored record.

- A standing command is back in the inbox after a lost disk. The old check was content if it had ever been there.
- Roll calls and summaries leave no one out *during* a run. Only the upper bound of a count was checked.
- Ranges keep the newest values; events and commands show their age; a node that has caught up knows its neighbours' moves.
- Streams resume, cursors hold, and status and counters are true.

I first required `in_reach` to be right after 60 s of a path. It is wrong for some seconds whenever a route changes: one crew
showed every unit above it as out of reach 12 to 15 s after its uplink was cut, with its ring link up. The manual gives no
time for that, so the check fails only on a whole minute, or at the end.

## Runs

About ten at a time, on a shared 32-core machine. No run was repeated to make it pass. The checks changed between rows, as above.

| Nodes built from | Short, seed 1 | Other short seeds | Full seeds | Failed |
| --- | --- | --- | --- | --- |
| 231ad3c | 6 runs | 7101–7106, 7111–7116 | 7201–7206 | none |
| db8b97b | 17 | 7301–7317, 7501–7516 | 7401–7416 | 1 (once), 7310, 7408, 7501, 7512 |
| fcf2205 | 4 | 7318–7321, 7517–7520 | 7417–7420 | 7517, 7519 |
| 894d2f8 | 8 | 7322–7329, 7521–7528 | 7421–7429 | 7425, 7426, 7525 |
| 3b718be | 9 | 7330–7332, 7529–7531, 7601, 7602 | 7430, 7431 | none |
| 8cd5e3e | 6 | 7603, 7604 | | none |

That is 166 runs, of which 10 failed. Seed 1 passed 49 of 50.

| Seed | Seen | Whose fault | State |
| --- | --- | --- | --- |
| 7525 | A device applied an evacuation as its issuer was killed, left the crew and came back. At the end its crew had the receipt, and the issuer, its division and `ic` had it as pending | the system's | fixed in 01a56c9 |
| 7517 | A device accepted an order whose issuer had gone back to an old disk, and moved to another division. The answer never arrived | the system's | fixed in 01a56c9 |
| 7512 | After a lost disk and an outage, `ic` was ready up to 3 s before it had the commands of a division in reach | the system's, brought out by a stall | fixed in fce0c88 |
| 7519 | Repeats of commands that `ic` issued after losing its disk, and never lost, on devices with sound disks | the system's | fixed in fce0c88 |
| 7425 | The same, once | the system's: see below | [fixed](incarnations.md#speaking-for-an-earlier-start) in a9b1557 |
| 7501 | A dead spare link showed as up again, with nothing heard for 61 s. The same was in 20 of 52 records, unchecked | the system's | fixed, and checked by `dead_links_stay_down` |
| 1, 7310, 7408 | a starved relay | the audit's | mended |
| 7408, too | `ic` was paused for all the time in which packets reached it, yet counted as having heard a neighbour | the audit's | mended |
| 7426 | A range had the values of a mayday that was saved just before a kill, and answered by the next start | the audit's | mended |

7512 comes back without a stall: empty `ic`'s disk, and cut it off 1.5 s after its start. After cuts of 15 and 17 s it gave its
commands as current without some evacuations, 7 to 8 s after its links were up. After cuts of 11 and 13 s it did not. That is one run of each.

In 7425, `ic` came back on a damaged disk at 102 s, and was cut off until it was killed at 114 s. Its next start ran from 120 to 158 s.
The relay carried packets both ways only with `d2`, for 0.7 s and then for 1 s with `ic`'s disk full. It heard `d1` for 18 s, but `d1` could
not hear it. So it issued the command at 152 s, and was killed, without having been told of its earlier ones. The audit's exception counts
5 s from the first packet, so it does not cover this. I left it so: promise 5 allows three causes, and the exception should not grow to fit
each run.

## The second pass

The whole check again after those fixes, eleven runs at a time. No run had a stall on 3afe841.

| Nodes built from | Short, seed 1 | Other short seeds | Full seeds | Failed |
| --- | --- | --- | --- | --- |
| 3afe841 | 22 runs | 7501, 7512, 7517, 7519, 7525, 9001–9050 | 7425, 7426, 9201–9214 | 9009, 9021, 9046 |
| 27ef2df | 6 | 9021 (twice), 9101–9108 | 9301–9303 | none |

That is 112 runs, of which 3 failed. Seed 1 passed 28 of 28.

The seeds that had failed each passed once. Timing differs between runs, so that alone shows little; for 7512 there is better evidence below.

| Seed | Seen | Whose fault | State |
| --- | --- | --- | --- |
| 9021 | A crew showed a revocation, and was killed 0.2 s later. Back on the same disk, it served the revoked radio for 1.5 s, and 13 of its events reached `ic` | the system's: the crew acted on the news before it had saved it | fixed in 27ef2df. The kill must fall within a moment of the news, so two passes of the seed show little |
| 9046 | A device restarted on a sound disk and moved to the other division 1.2 s later, still catching up. That division's node was dead and `ic` was cut off. Two of the division's earlier orders, one an evacuation, entered as repeats | the system's: a restart out of touch | [fixed](incarnations.md#a-start-and-a-move-at-once) in a9b1557. It then passed 8 of 8 runs, and the old code 1 of 2 |
| 9009 | At the end, `d1` listed a mayday of a new radio in `d2` under a code. It had come over a standby link | the audit's: the enrolment goes only to the radio's division, and the manual allows the code | mended. Any unit of a division that the radio was ever in still owes the name |

### Promise 13 was hardly checked

The audit counted a neighbour only if the link had stayed up from a start on a lost disk. Any cut, pause or stall switched the check off,
and those were just the cases in which nodes were ready too soon. It also had no test on a doctored list of commands.

I weighed counting a link once it had been up for a few seconds. That needs a time that the manual does not give, and 30% loss can beat
any such time. So the node is the witness: if its own status shows a link as up while it is catching up, it owes that neighbour's commands and
moves for as long as the link stays up. Its own pauses break no link, and a start on a sound disk counts too.

| Records | Ready too soon, by the new check |
| --- | --- |
| 167 from before fce0c88 | 18, of which 15 had passed the audit |
| `ic` emptied, and cut off for 15 or 17 s just after its start: before fce0c88 | 4 of 6 |
| the same on 3afe841 | 0 of 2 |
| 12 on 3afe841 in which four or five units restart, and are then cut off or paused for 8 to 20 s | 0 |
| the 112 runs above | 0 |

I traced all 18. In each, the node had been cut off, paused or starved soon after its start, and gave its list without a command that a
neighbour in reach had shown. So the bug was in about one run in nine, where the audit had shown it in two.

### Earlier changes to checks, read again

| Commit | Finding |
| --- | --- |
| b23b671, a deadline for each change to the roster | As strict. Each change ends with a start or a write, so the quiet minute still runs from the last disturbance |
| 894d2f8, stalls | Too wide in one place: a stall switched off promise 13 for a node that was catching up, as above. A pass also hid its stalls, and now prints them |
| 8cd5e3e, a write counts in the start that first got it | As strict. Each event has its own key, and a call is made only to a running node |
| a2e91c1, 14 B more for a header after a lost disk | No promise is involved. An order without a prelude still fails it, and the old bound is asserted 5 s later |
| e310802, clocks of several hosts | Stricter: it drops only impossible readings, and gives no verdict where the allowance on ages would reach a second |

## The third pass

The node's timing, its rules for repeats and its store had changed since the second pass. I listed the promises again, and
compared them with what the load reaches.

| Gap | Now |
| --- | --- |
| A run has about 20 moves and 75 commands at random times, so few moves fall within a round trip of an order that binds the mover. Likewise for a mayday and a relay's death | `--plan races` aims them at each other |
| No relay was dead for over 20 s, so its restart alone could meet every deadline | one stays dead for 70 s |
| No node was killed while it opened its store, or started on a full disk, which the manual allows | both are races |
| `air_is_private` looks for a word on the air. Text is packed before it is sealed, so it would pass with no cipher | `frames_look_random` counts the bytes of frames. A calm run gives a chi squared of 256, where noise gives 255 |
| The repeats of an issuer that restarted before it had heard anyone were excused | they are not: the node now claims to avoid them |

The races are a plan of their own. Adding them to the others would have changed what each seed that once failed stands for.

14 runs of `races` had 192 moves within 1.1 s of an order to the mover, and 100 maydays within 1.1 s of a relay's death with a path to `ic`.

| Nodes built from | Short | Races | Full | Failed |
| --- | --- | --- | --- | --- |
| ed84164 | 1, 9046 (4 times), 10001–10003 | 1–22 | 7425 (twice) | races 1 |
| 8305350 | 1 (twice), 7104 | 1 (twice), 23–42 | 7202, 10201, 10202 | races 1 (once), 27, 37; full 7202 |
| 6cdcde2 | 1, 100, 104, 111, 200, 202, 203, 7104, 7310, 7501, 9046 | 1 (twice), 27, 37 (twice) | 7202, 7408, 7425, 7426 | races 37 (once) |
| 49ce4c1 | 1 (5 times), the 16 others that ever failed, 10101–10112 | 1, 27, 37, 101–112 | the 8 that ever failed, 10301–10304 | full 7202, races 110 |

With one calm run that is 141, of which 8 failed; on 49ce4c1, 2 of 60. None had a stall. The first ten were judged by the
checks of the second pass. Short 9046 passed 6 of 6, full 7425 4 of 4, and short seed 1 9 of 9.

| Seed | Seen | Whose fault | State |
| --- | --- | --- | --- |
| races 1 and 27 | A crew lost its disk, issued alone and restarted. Every command of its lost start had expired. Sound devices in reach waited 25 s for a notice and 11 s for an evacuation, and took them as repeats. Two later notices expired unseen | the system's | fixed in 6cdcde2. Seed 1 failed 2 of 3 runs before, and 0 of 3 after |
| races 37 | A division on an empty disk gave its commands as current, for about a second, without an evacuation that a strike team in reach held | the system's | fixed in abde034. It was 1 of 44 runs, so the 20 since show little |
| full 7202 on 8305350 | `ic` lost its disk, issued an evacuation and restarted. A device got it, and moved behind a ridge before `ic` had said which came first | the system's: a listed shortfall | [fixed](incarnations.md#a-claim-in-place-of-names) in 6f3cd95 and 04e47c7 |
| full 7202 on 49ce4c1 | The same start. `ic`'s word took about as long as the 5 s that an evacuation waits, so four devices took a repeat. A fifth did later, when `ic`'s disk was full for all of its 7 s in reach | likewise | likewise |
| races 110 | `ic` lost its disk twice in 4 s, and restarted after each loss. Both divisions then died for 3 s. 25 devices took an evacuation as a repeat, 8 s after its issue | likewise | likewise |
| races 37 on 6cdcde2 | A device had a crew out of reach for 74 s | the audit's: it joined two readings, each just after a move, with the device in another crew between | mended, and the record passes |

Those three are one kind, which the second pass excused: a repeat of what an issuer gave out between a lost disk and a restart.
No order was lost, applied twice or applied out of order. But promise 5 allows three causes and this is a fourth, so the audit fails on it.
A longer wait would make it rarer, and would hold up evacuations.

Outside the checks:

- **The README's two commands failed in a fresh clone.** The fuzz targets gave `cargo run` four programs to choose from. Fixed in
  13a8597. On 076c555 both work as written, and 200 of 200 devices confirm the order.
- **Those 100 maydays** reached `ic` in a median of 1.3 s, and 90% in 3.9 s, on ed84164. Three of the slowest took 9, 16 and 18 s. Each came within
  4 s of a restart of `ic` too, and waited for the dead relay to return. No deadline was missed, and the cause is not traced.
- **A disk that is really full.** The rig limits the size of files, which also refuses overwrites. On a full tmpfs a device started after
  both SIGKILL and SIGTERM. After the kill it went on saving, with its log still in place. After the stop it refused until there was room. It lost nothing.

## The fourth pass

I compared the list of promises with the manual again. Each new check fails on a doctored record, and none has caught the system.

| Promised, but unchecked | Now |
| --- | --- |
| A full disk refuses moves, capabilities, answers, cancellations and clearings too | `full_disk_refuses` takes every write that surely changes something |
| A replay does not make a silent peer look heard | `links_show_their_silence` compares `silent_ms` with what the relay carried |
| While a node catches up, `stale=ok` is answered and marked, and maydays are listed | `stale_reads_are_marked`, `reads_succeed` |
| No node cancels a command of a unit above it | each tries, after the final reads. I guessed 409 for a device; it is 403, which the manual allows. That failed 16 trial runs, in which all else held |
| Counters only grow | `counters_only_grow` |

The order of a page of events, and most of its filters, are now listed as having no check.

| Nodes built from | Short | Races | Full | Failed | No verdict |
| --- | --- | --- | --- | --- | --- |
| fd34110 | 1 (8 times), the 16 others that ever failed, 11201–11214 | 1, 27, 37, 110 (4 times), 301–314 | the 8 that ever failed (7202 4 times), 11301–11306 | short 1, races 310, full 7425, 11302, 11305 | 7 full |
| fd34110, with the audit mended | 1 (3 times) | 1, 27, 110 | those 7, and 7408, 7425, 9103, 11307, 11308 | none | none |
| 04e47c7 | 1 (twice), the 16 others, 11501–11512 | 1, 27, 37, 110, 310, 401–412 | the 8 (7425 3 times), 11302, 11305, 11401–11404 | none | none |

On fd34110, 82 of 94 runs passed. **On 04e47c7 all 63 passed,** 12 at a time and with no stall.

| Seed | Seen | Whose fault | State |
| --- | --- | --- | --- |
| full 7202 on de84b65, outside these runs | A spare link was down after 10 s of silence, and up after 15. The relay had carried nothing | the system's: it died just as its watch ended | fixed in 34b52c1 |
| full 7425 | `ic` lost its disk, issued and restarted, and then had a path for 1.2 s. The order crossed, and a device with an earlier one took it as a repeat. By the count of its team's records, the claim had not crossed | the system's | fixed in 04e47c7. The seed also passed once without the fix, so its three passes since show little |
| races 310, full 11302 and 11305 | Fewer coarsened events counted than held | the audit's: it read the counter up to 30 s before the events, and a detour brought more | mended, and the records pass |
| short 1 | A unit lacked a revoked radio's mayday that it had shown | the audit's: the mayday came by a detour after that unit's final read | mended |
| the same run | Nodes had units out of reach at the end, for a few seconds | the audit's: 9 s before, its starved relay had made round trips take over 2 s, with no stall on record | the check is unchanged, and that record still fails |
| 7 full runs | The final reads took over 45 s in all | the audit's: the load average was 80 to 115, partly from 18 runs at once | no verdict; each seed passed at 13 runs at once |

The relay took one packet from a socket for each turn of its loop. A slow loop, too quick to count as a stall, could thus queue a busy unit's
packets for seconds. I could have lowered the bar for a stall, but each stall excuses deadlines. The relay now takes all that waits.

### The repeat that no design can avoid

[One case remains](incarnations.md#a-claim-in-place-of-names): an order from an issuer's new disk has lost its age, and the issuer is away.
The argument holds. Two histories look the same to everyone in reach, and applying the order is wrong in one of them.
It was first offered as a reading of promise 5's third cause. But that cause is a *released gap*, and here nothing is released. So the
argument shows that the promise can't always be kept, not that it is kept. The check is unchanged, and would fail on that case. No run met it.
7425 looked like it and was not: the issuer held the claim as it sent the order.

## The fifth pass: proof in place of guesses

The audit passed `ffcb3ca`, in which an order could be applied twice and a mayday hidden. It had two blind spots. Its faults
left traces, since an old disk always came as new files. And those faults need several steps in the right order, which random load
almost never makes. So the rig now writes backups over the files, swaps disks and plays eleven [stories](../audit/README.md#a-run).

### Choices

- **`applied` is judged by the rule, and not only by its outcome.** A second application needs a rollback at just the wrong moment. Applying
  anything from before a start is the same guess, and shows in every run of `ffcb3ca`.
- **Presence and `stale` are judged by the relay's packets.** The model of paths needed excuses for movers and spare links. The latest time at which
  word can have left one node for another needs none. The price is up to 5 s of leniency, as the record merges packets that close.
- **Whom a reassignment lists comes from its issuer's roster,** read before and after. Its roll call would be the system's own word.
- **The stories have a plan of their own,** and a short run has the four that restart no unit. Each restart excuses deadlines and repeats.

### What it catches in `ffcb3ca`

Seven runs of `stories` and `full` all failed. These were judged as the checks were being written.

| Fault | Check |
| --- | --- |
| applied twice after a restore in place; out of order after an issuer swaps disks | `once_and_in_order` |
| applied after its expiry, by way of a restarted crew | `expired_are_skipped` |
| applied after a full disk had shown its cancellation | `cancel_wins` |
| an old disk's picture given as current | `current_means_heard` |
| a cleared mayday open again after a move; none at team-mates | `maydays_settle`, `maydays_arrive` |
| a reassignment that moves a newcomer or a replacement | `moves_have_cause`, `moves_last` |
| `left` differs between units, drops a target, or names an earlier mover | the three checks of `left` |
| no one is missing a cancellation while a crew is cut off | `cancellations_name_the_missing` |

### What it found in the new rules

| Nodes built from | Runs | Passed | Seen |
| --- | --- | --- | --- |
| 84aae84 | 7 | 0 | A mayday was shown as an event up to 14 s before it was listed as open. Its last position stayed up to 194 m behind for good. A later reassignment lost to an earlier one that its issuer had not heard of. A revoked radio refused the retry of a write that it had saved |
| dd6831a | 6 | 0 | An issuer that had just started, or then lost its disk, dropped targets from its roll call |
| 39c4886, 6e2c8bf | 14 | 0 | A device on a sound disk counted a rollback (races 5) |
| 41d15e3 | 7 | 5 | A target unit on an empty disk lacked one name in `left` (short 1). The other failure was the audit's |
| ac4490c | 6 | 4 | Short 1 again. A device that joined the target unknown to an issuer on an old disk, and left again, was in no list (short 2) |

### Wrong guesses

- The story of an expired order first caught nothing. With a life of 8 s, the order ran out on the restarted crew's own clock
  before the device would take anything. It now lives for 25 s.
- I expected a cancelled command's `targets` to equal the names in its lists. One that saves the cancellation first is in none.
- I required a node to be ready 60 s after its start. A division took 82 s while `ic` kept returning on other disks, and the promise gives no time
  for that. The minute now runs from the last change in who is in reach.
- A critical event with an unknown reading is now saved without it, so the audit tries that refusal with telemetry.

## The sixth pass: while the node was rebuilt from parts

A model that wrote none of the node ran every plan as the changes landed, mostly with new seeds. The nodes were dev builds, five to ten runs
went side by side, and other work kept the load average of 32 cores between 16 and 130. No run had a stall, so none of the failures is put down to that.

| Nodes built from | Short | Races | Stories | Full | Failed |
| --- | --- | --- | --- | --- | --- |
| 1284daf | 1, 12003 | 501, 502 | 11, 12 | 12001, 12002 | races 501, 502; stories 11 |
| 5eaab4e | 1 | 503–506 | 13–15 | | none |
| b4a473d | | 501, 502, 507, 508 | 11, 16, 17 | 12004, 12005 | races 501; stories 11 |
| fa7bcf9 | 1, 12008 | 509–511 | 18, 19 | 12006, 12007 | full 12006, 12007 |
| 226011e | | 501, 512, 513 | 11, 20, 21 | 12007, 12009, 12010 | full 12007, 12009 |
| b487d89 | 1 | 514, 515 | 22, 23 | 12011–12014 | full 12011, 12013 |
| d3678c8 | | 516 | 24 | 12007, 12015, 12016 | full 12015 |
| 23d51e5 | 1, 12020 | 517–519 | 25, 26 | 12017–12019 | none |

Of these 67 runs, 12 failed: 8 by a fault of the system, and 4 only by one of the audit. **On 23d51e5 all 10 passed.** Full runs failed most often, 7 of 19.

| Seed | Seen | Whose fault | State |
| --- | --- | --- | --- |
| races 501 | A device moved twice into a division whose node was dead, and then lost its disk. It ended in its first crew, though a strike team with a kept disk had shown the move | the system's | fixed in 6384989. It failed both runs before, and passed the one after |
| races 502 | `ic` listed an enrolled radio's mayday, was killed 30 ms later, and left it off its stale list for 2 s. It had shown the radio's name before saving it | the system's | fixed in b986092 |
| stories 11, full 12007 on fa7bcf9 | A clearing's notice went to a call sign outside its issuer's unit, and was cancelled. That device stayed pending for good | the system's | fixed in 6384989. Stories 11 failed both runs before, and passed the one after |
| full 12007 on 226011e | Two devices left a cut-off team after an order's issue. Its issuer and `ic` then lost their disks, and the roll call named neither device | the system's | the seed passed once after a fix. A rarer form is a listed shortfall |
| full 12015 | `ic` cleared a mayday and lost its disk a second later. The notice of the clearing had left it, and the clearing had not. The mayday ended open on every node, beside a notice that it was cleared | the system's | fixed: [the notice carries the clearing](maydays.md#word-of-a-clearing-without-the-clearing). The seed was not run again |
| stories 11, once | A device named its new crew as unheard half a second after a move | the audit's | mended, and the record passes that check |
| full 12006, 12011 | A replacement obeyed a reassignment whose receipt `ic` had, but not yet its move. It ended where the last reassignment put it | the audit's | mended, and the records pass |
| full 12009 | A resumed stream repeated 28 events that a full disk had never taken | the audit's | mended, and the record passes. The API's page now says so |
| full 12013 | A backup that was taken 0.4 s after a full disk had room lacked maydays that the node had shown | the audit's | mended, and the record passes |

Each of those four mends excuses something, and the same model judged the failure and changed the check. [The review](test-review.md#changes-made-during-the-review) lists them.

## The seventh pass: nets, and what a node can't tell

The audit had never run on a net, and read none of the new doubts. It now has its own channels and KISS modems, five more checks, and two stories that raise those doubts.
With two crews in each team, a net gives the same paths as links do, so every check applies unchanged. The nodes were dev builds, two runs went side by side, and none had a stall.

| Nodes built from | Short | Races | Stories | Full | Nets | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| 6118da6 | | 13002 | | 13001 | 13003 | none |
| 20d64c4 | | | 13004, 13006 | 13008 | 13005, 13007, 13009 | full 13008; all three on nets |
| 5bd5988 | 13012 | 13011 | 13010 | 13013 | 13007, with no replays on the nets | full 13013; nets 13007 |
| d283bb2 | 13018 | 13017 | 13015 | 13014 | 13016 | nets 13016 |

| Run | What failed | Whose | Now |
| --- | --- | --- | --- |
| full 13008 | An emptied `ic` reassigned two devices and was killed at once. Both stayed where earlier orders had put them. One had two undated orders, and asked only about the older | the system's | **not fixed**, and a listed shortfall |
| full 13013 | A crew that had yet to hear of a visitor's arrival was taken to know that it had left | the audit's | mended, and the record passes |
| nets 13005 | A new radio whose crew died for 17 s was catching up for 83 s, and had a team-mate's mayday 21 s late | the system's | **not fixed** |
| nets 13007, 13009, 13016 | Pictures had not converged after the quiet minute. A restarted strike team was still catching up in 13007 and 13016, and in 13016 an emptied device still lacked an evacuation. 13009 was not traced node by node | the system's | **not fixed** |

To tell the system's lateness from that of the audit's own medium, I tried the like in the simulator at `5bd5988`. The scenario was 2x2x2x3 on three tiers of nets, with a cut team, 22 maydays,
ten moves, five standing orders of 800 B, and four crews and four devices that lose their disks. My first try had none of the last three, and passed all 12 seeds.

| Scenario | Seeds that fail, of 20 |
| --- | ---: |
| as above | 13 |
| without those moves | 9 |
| with orders of 40 B | 3 |
| with no emptied disks | 1 |
| on private links | 0 |

## A roster that changes

The audit assumed a fixed set of devices whose names gave their place in the tree. Call signs, enrolments and
replacements break both assumptions: one call sign can mean two radios, and both may be running.

### Choices

- **Names are translated at the HTTP client.** Nodes see only call signs, and the record only places. So the older checks
  stayed as they were, and a name that is neither stands out.
- **Each radio is its own device in the model.** I weighed treating a replacement as a lost disk, but that would excuse a
  receipt of the old radio counting for the new one. The new radio is enrolled with another `kind`, so a roster's row
  says which it is. The price is that inheriting `kind` is not checked.
- **"Shut out" starts when every crew in the radio's reach has shown that it knows,** on a disk that it keeps. A deadline
  of 60 s after the revocation would leave a short run with almost no cases.

### What it found

The older checks held on 5 of 5 full runs. The new load found these:

| Seen | In |
| --- | --- |
| Events of an enrolled radio, and orders to it, shown under an inner id by a node that lacked the enrolment | most runs, some with no faults |
| A division's uplink down for over 60 s after the last fault, because a replayed packet had moved the address that it sent to. `ic` gave its picture as current without that division's orders | 1 full run |
| Orders entering as repeats on a sound disk, after a start while the device's crew or strike team was down | 1 short and 1 full run |

### Wrong guesses

- Holding back `ic`'s faults while a change spread made a short run 35 s longer, since `ic` refuses changes for about
  20 s after each start. Now only the loss of its disk waits.
- I expected a second clearing of a mayday to succeed. It is a 409, which the check now accepts only after a first.
- A revoked radio that restarts gets no answer about its disk, and so shows repeats. It is owed none, and is exempt.
