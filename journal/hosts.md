# One incident on many machines

## The problem

`reference.toml` is 44,821 processes and 40,000 writes a second. One conductor can't make those calls over a network and
time them, and the checker needs one history in one order. The machines themselves must be allowed to fail, the one
that holds `ic` included, and the record of a failure must outlive it. No process may take commands from the network,
which rules out a controller with an agent on each machine.

Unless a figure is given, the options below were settled by reasoning, and only the chosen one was built.

## Agreeing on the script

Steps draw devices by where they are now, and where they are depends on whether each move was saved. Only the device's
own host knows that.

| option | |
| --- | --- |
| hosts tell each other of each move | needs reliable, ordered delivery through the partitions under test |
| each host goes by its own devices' true places and the others' expected ones | one refused move changes the length of a list, and hosts then draw different victims |
| **every host keeps a plan, in which all moves succeed** | chosen. Draws go by the plan, so hosts agree without a word. Links go by the truth |

That works because a link is modelled at its lower end. A device's links need its true crew, and the device's host is the
one that has it. The cost is that a background move can, rarely, cross a cut, after an earlier one was refused.

Every host draws all commands, moves and changes of capabilities, about 30 a second, and drops those that aren't its
own. Events are split instead: a sum of Poisson streams is one. Drawing all of them everywhere would have made the load
independent of the number of hosts, but a host that came back at the end would have had 84 million to draw first.

On one machine none of this is in play, so a seed gives the simulator the same run as before.

## Machines that fail

I first wrote the faults into the scenario, so that every host would know their times. But a real power cut doesn't come
on time, and the checker allows a second. So hosts find out for themselves:

- **Death** is the end of a host's history. The merge adds the kills, as the host can't.
- **A return** is a replay. The new conductor runs the script to the present with its nodes dead, and then starts them
  by the same code as the end of a `kill` step. Nothing is read back from the old history, so a new machine needs none.
- **A pause** is a gap in which no thread reads the clock. One of them does so ten times a second and writes no file, as a
  slow disk would then pass for a pause, and excuse the nodes.
- **A partition** is a second without an answer. The emulator then cuts those links for real, until the next answer, so
  the recorded end is exact, and a one-way partition becomes a two-way one. Packets that took over a second to cross are
  dropped, or news could arrive over a link that the checker holds to be down.

The danger is that overload is read as a fault and excused. So the report lists every fault that it found.

### Two false alarms of `true_age`

The test that pauses one host and then kills two failed once: a division showed a position 2 s newer than any that could
have reached it. I first suspected the node, and frames that had waited out the pause. Thirty runs at once gave two
failures, and their histories showed two faults of the bench. The nodes' ages were true in both.

- A host's death was put at its last sign of life, though it may live 0.6 s longer. In that time a link came back and a frame
  crossed it. The merge now has its nodes *paused* for those 0.6 s: they owe nothing, and news may pass them. The failed
  history then passes. Letting the checker delay every death would have done too, and weakened it for the simulator.
- A pause ended when one thread noticed it, and another had already made a read, 2 ms sooner. The first reading of the clock
  on any thread now ends it. A host on which only that one thread starves is no longer excused.

Afterwards 60 of 60 runs passed, all at once. The test is unchanged. A reader who had not written this ran 50 more, with the kills
spread over a second. All passed, where the old merge fails three of the same histories. With every age made 1.5 s too short, both caught all 50.

## Keeping the history

The one-machine recorder holds records for a second to sort them. A host that died would lose that second, and the
checker would find events that no one had sent. Now a write's record reaches the kernel before the write is made, and
the merge does the sorting.

Reads have their own file and thread. At `ic` one read of positions is megabytes, and an order behind it would be late.
I thought that losing reads could only lose evidence, and synced the writes alone. The first real power cut left a reads
file of zero bytes. That machine was then replaced, so its inboxes could not be read again, and the checker reported
4,562 orders as late. `--sync-history` now covers reads.

Sending histories to a collector would protect them from a replaced machine with no copying. It fails in a partition,
though: the host must either stop its load or hold records that a power cut can take. A file on storage of the
operator's choice does as well.

The format is JSON Lines under zstd, because the API's types rely on a self-describing format, and `zstdcat` can read it.
One host's files from 560 nodes and 200 s:

| file | plain | level 1 | level 3 | level 9 | as written, with a flush for each batch |
| --- | ---: | ---: | ---: | ---: | ---: |
| writes | 21.2 MB | 2.3 | 2.5 | 2.1 | 4.6 |
| reads | 61.8 MB | 4.8 | 5.1 | 4.1 | 4.9 |

I had expected higher levels to pay, but what is left is the noise in the readings. The flushes doubled the writes, so
an outcome now waits for the next call's flush.

Roll calls are stored as differences. A restarted host begins them from nothing, which would have named every device
twice, so the merge first takes away what the earlier life left.

## Clocks

The checker compares ages to 1 ms. Wall clocks are no use, as `clock` steps and operators move them. Correcting the
times in the merge would serve the history, but packets also carry the time when they are due, and steps must be
simultaneous. So each host steers its own clock to host 0's, by the quickest of 20 round trips, at most 100 µs a tick.
What it still finds each time is the error that `check` states. Host 0 has no special state: after a restart it takes
the clock and the run from any other host.

Offsets were 0.06 ms at the median over 101 machines, and 0.66 ms at most. I took that to be the end of it, and was
wrong. The steering showed that the machines' quartz differs by up to 26 in a million, and a node tells ages by its own.
On a machine that was slower than host 0, events 480 s old looked 2 to 3 ms too fresh: 148,405 violations of `true_age`
in one run. The run before it had none, as its host 0 happened to be nearly the slowest. Host 0's quartz is no truer than
the node's, so the rule was at fault. For histories from several hosts it now allows 100 in a million and twice the
largest offset. The same history then had none. On one machine the allowance is zero.

## Checking the bench

- On five hosts in a network namespace: two hosts killed, a 90 s partition, a 70 s pause, an empty disk and a one-way
  partition. Every promise held on two seeds, and each fault was listed within half a second of when it was made.
- The same bench must be able to fail. With one host's `data/` folders removed behind its back, `check` reported 43
  violations of `saved`, and broke three more promises.
- One run had no verdict, because my script copied the wrong folder before a machine was replaced. `check` refuses a host
  that rejoined and has no earlier history.

## What the machines showed

**The emulator starved.** With 449 nodes on each host, an order wakes hundreds of processes at once. At 10 more `nice`
their weights still added up to 27 times the emulator's. It ran late, beacons went unanswered, and the report listed a
partition at every order. With the nodes at the lowest priority and the drill at -10, there were none. Lateness at p99:

| cores for 449 nodes | nodes at 10 | nodes at 19, drill at -10 |
| ---: | ---: | ---: |
| 2 | 2,687 to 3,785 ms | not run |
| 3 | 1,335 ms | 4.8 ms |
| 4 | 184 ms | 3.3 ms |

**An order costs CPU all at once.** 449 nodes took 1.0 to 1.4 cores between orders, and filled four for 0.8 to 1.2 s at
each. The profile is flat: waking for a packet, `malloc` and the runtime, all with cold caches. A real device has a
processor to itself, so this wait belongs to the bench.

**Presence at full size.** In the first run of 44,821 processes, 2 of 4,000 crews showed 851 and 1,261 of their
division's devices as absent at the check. No smaller run had shown it. The division's list of present devices was
churning on its way down, and is now kept steady.

**The check is bound by one thread.** For 7.2 million events it took 137 s on eight cores, of which parsing had all that
it wanted. The checker's thread spent its time on cache misses. Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) and
fewer look-ups brought it to 99 s.

**A division's uplink stuck after machine faults.** In two runs of 4,000 devices, 11,600 logs at `ic` lacked their newest
events at the check, and positions were up to 325 s old. Killing the same nodes in the simulator gave the same failure,
though killing eight strike teams' nodes of a small incident did not. Two tracks of one device were restarting each other
on the crowded link. With `121b882` the same faults broke nothing.

## The full-size runs

The results are among [the figures of that time](earlier-figures.md#the-whole-incident).

| run | commit | result |
| --- | --- | --- |
| `growth.toml` | `4b05022` | `converged` broken by the presence bug; applied p99 1,502 ms |
| `reference.toml` | `4d1afd0` | stopped unjudged after 15 minutes, as it had that bug |
| `reference.toml` | `c10ece0` | every promise held; applied p99 1,781 ms |
| `growth.toml` | `f45ade1` | every promise held; applied p99 1,446 ms |
| `machines.toml` | `f45ade1` | `critical` and `counted_once` broken |
| `machines.toml` | `3b718be` | every promise held; applied p99 1,088 ms |

I had planned on two or three cores for each 450 nodes, from the mean load on a faster machine. The mean was the wrong
thing to size by. Spread over five times the cores, the same 2,000 devices went from 1,492 ms to 418 ms at p99. The
whole incident at that density needs 2,000 cores, and was not run.

## The second run with faults

The first left two failures. Four maydays that were sent as `ic` and `d1` both lost power came 110 s after their return, and 60 s
after the partition `ic` had devices of a team as absent. Small simulations showed neither. With whole divisions, the simulator
showed their likely causes: a backlog that starved [held critical events](returns.md), and [a list of present devices](presence.md)
whose date stood still. At `3b718be` the same kinds of fault on 101 machines broke no promise. I never traced the two in the first
run's own record, so that these were their causes is an inference.

**That run's first verdict was worthless for ages.** It passed, but allowed each age to be short by 185 s. When host 0 rejoined, it
answered one beacon with a time from before its clock's jump and one from after. Host 3 took that for an offset of 92 s, and the
allowance is twice the largest. I deleted that one note and checked again: the allowance was 4.7 ms, and every promise held.
A reading whose round trip is negative is now dropped, and an allowance of a second gives no verdict.

## The question for a third run

Does the main job keep its wait at 40,000 devices, on private links and with a deputy, when the machine of `ic` loses power at the peak, a
quarter of the others are cut off, and one is replaced by an empty one? The target is 1 s to applied and 3 s to confirmed, at p99, for
devices with a path.

One machine can't say. Its 32 cores can time about 2,000 devices, and the incident has 44,822 processes. The simulator holds them all, but
there computing takes no time, and no power cut meets a real disk. At 35 nodes a core the run needs 1,280 cores: 160 machines of eight,
and one for each post.

## The third run

**The answer is yes, on one run, and every promise held.** The recovery afterwards is slow, and one order missed the target then.

### Getting there

The drill refused a deputy across hosts, because the deal went by the tree's ids and a deputy shifts every slot. It now deals slots, and gives
`ic2` the second host. I weighed putting it among the crews to save a machine, and didn't: its clients read the whole incident, as `ic`'s do.
The rehearsal was six hosts on loopback with 48 devices, in which `ic`'s host was killed and another was emptied. It had no partition.

The run was `scenarios/machines-deputy.toml` on seed 9801, with the node of `40b7d5b8`, on 162 virtual machines of eight AMD EPYC cores. Their traffic
went through tunnels that use those cores, and their speeds can differ by a factor of two. It cost 348 core-hours, of which the drill was about 150. The
rest went on starting the machines and on leaving them idle before and after. The histories were kept on storage that the power cuts spared, and came to 2.5 GB. One machine judged them in 184 s.

| seconds into the load | fault |
| --- | --- |
| 58 to 210 | `ic`'s machine has no power. That began under the full load, 8 s after an order, so no evacuation was under way |
| 91 to 207 | 40 machines are cut off: four whole divisions, and two more divisions' nodes with half of their teams |
| 123 to 171 | the machine with `d6`, 250 of its devices and five team nodes of `d16` is replaced by an empty one |

The report listed no pause. It joins silences that overlap into one line, so I read the links' records too: links went down in bulk only at those times.

### The waits

Each order was to everyone. Times are in ms, for devices with a path.

| while | issuer | orders | applied p50 | p99 | most | confirmed p50 | p99 | most |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| all is well | `ic` | 3 | 406 | 580 | 1,054 | 907 | 1,292 | 2,012 |
| all is well | `ic2` | 2 | 375 | 516 | 836 | 878 | 1,223 | 1,223 |
| `ic` is dead | `ic2` | 3 | 387 | 573 | 1,409 | 938 | 1,564 | 2,065 |
| and a quarter are cut off | `ic2` | 2 | 383 | 603 | 957 | 908 | 1,572 | 2,023 |
| and one is replaced | `ic2` | 4 | 391 | 584 | 4,637 | 971 | 1,578 | 8,400 |
| all are back | `ic2` | 3 | 383 | 562 | 888 | 991 | 1,675 | 1,675 |
| all are back | `ic` | 2 | 411 | 567 | 815 | 1,445 | **4,047** | 4,047 |

I expected the worst order to be the deputy's first after the power cut, 4 s in, when the divisions had not yet given `ic` up. All 40,000 were
confirmed in 1,473 ms. The deputy's orders and receipts never pass through `ic`, so there was nothing to fail over.

The first row's confirmations are of two orders. The reply to the third was lost from the history with the power, as an outcome waits for the next call's
flush. Its roll calls were kept, and show everyone in 1.6 s.

### What was slow

- **The miss is one order,** given 25 s after `ic` started again. Devices had it in 568 ms at p99. The first roll call that the client got was for a read sent 4.0 s
  after the order, and it had all 40,000. So the time went before `ic` gave any roll call. I infer that it refused the earlier reads as `catching_up`,
  but did not keep the failed reads. Its next order, 30 s later, was wholly confirmed in 1,445 ms.
- **`ic` was catching up for 120 s,** by its own log, on the disk that it had kept. That broke no promise, as the divisions' backlogs of up to 127 kB extended the deadline.
  The report's picture after a return is 273 s at the median, with 457 of 40,457 never seen. That is the time from the power cut until `ic` was ready, so
  I take it to include the 152 s for which `ic` was dead.
- **Receipts from behind the partition took 26 to 54 s after it healed.** Those devices had the six orders that they had missed in 3.5 s at p99. But the deputy listed nearly all of them as pending for
  half a minute or more, and then gained them about a division at a time. A new order, 13 s after the heal, was confirmed by the same devices in 1.7 s. No measure in the report shows this: I found it in the
  roll calls. My guess is that old receipts wait for a comparison, on uplinks that are full of held critical events. Those events took 31 s at the median and 89 s at p99.
- **The slowest orders with only `ic` dead were the bench's.** The 144 devices that took over a second were on one machine, whose host was taking about two thirds of its processor time just then.
- **The 4.6 s and 8.4 s** were for devices of the emptied machine, in an order 4 s after its start. Five took over a second to apply it.

Critical events with a path took 481 ms at the median and 4,581 at p99, which was not traced. Positions were 15.6 s old at p99, where the second run had 202 s,
but the faults differ, and a post that is catching up gives no samples.

### The machines

| | least | median | ninth decile | most |
| --- | ---: | ---: | ---: | ---: |
| CPU over the load, on the 160 that hold crews, % | 11 | 20 | 30 | 72 |
| CPU in the busiest quarter second of an order, % | 43 | 59 | | 89 |
| processor time taken by their own hosts, % | | 4 | 11 | 43 |
| the emulator's lateness at p99, ms | | 16 | | 152 |

`ic`'s machine used 12% after its return, and the deputy's 8%. A post took a third of one core, and a division a tenth. An order did not fill the median machine,
which is the likely reason that it took 0.6 s here and 1.8 s at 112 nodes a core. The code changed too, and the two were not separated.

A post peaked at 160 MiB, against a goal of 128. The report does not say which. A division peaked at 20 MiB, and a device at 2.5.

## Open

- The third run's slow recovery, and a post's 160 MiB: see [above](#what-was-slow).
- A host that loses power loses the outcome of its last write, however old that is.
- In the second run, positions at `ic` were 202 s old at p99, and 1,669 of 41,320 returns never had their picture in the run. My guess
  is that divisions which carry others' teams spend their uplinks on repair. [K23](bugs/K23-large-incident-under-faults.md) has since shown them to be late, and not lost.
- One division reached 66 MiB, against 32. It was probably the one that all others turn to while `ic` is dead.
- A pause of a whole machine ends, in the history, any `pause` step that was in force on its nodes.
