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
- **A pause** is a gap in the ticks of a thread that does nothing else. It writes no file, as a slow disk would then
  pass for a pause, and excuse the nodes.
- **A partition** is a second without an answer. The emulator then cuts those links for real, until the next answer, so
  the recorded end is exact, and a one-way partition becomes a two-way one. Packets that took over a second to cross are
  dropped, or news could arrive over a link that the checker holds to be down.

The danger is that overload is read as a fault and excused. So the report lists every fault that it found.

## Keeping the history

The one-machine recorder holds records for a second to sort them. A host that died would lose that second, and the
checker would find events that no one had sent. Now a write's record reaches the kernel before the write is made, and
the merge does the sorting.

Reads have their own file and thread. At `ic` one read of positions is megabytes, and an order behind it would be late.
Losing the last reads loses evidence, but can't make a false alarm.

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
