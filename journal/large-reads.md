# Reads of 40,000 devices

## The problem

At `ic` a roster, a list of positions or a roll call has a row for each of 40,000 devices. The goals were 5 ms for a
summary, 50 ms for a roll call and 250 ms for the lists, over HTTP and from the command line, with no order delayed.

`cargo bench -p echelon --bench api` measures that. The simulator runs the full incident until `ic` has every device's
capabilities and position. Running one division at a time keeps that to a twentieth of the nodes. The disks of one node
in each tier then go into real stores, and five real processes start on them, joined by clean 1 Mbps links so that the
radio hides nothing. Four clients repeat a read while orders go from `ic` to the device.

What it leaves out: the other 39,999 devices are silent while it measures, so `ic` is not also merging their updates,
and their ages are null.

## What it found

The guess was that the reads would be too slow. They were all within their goals already. The fault was the other one:
replies were serialised on a second thread, but built on the node's, and an order waited for every read ahead of it.

Median / longest in ms, one run of each, on a 32-core machine that other work kept at a load average of 25 to 55:

| | built at once | in slices | and taking turns |
| --- | ---: | ---: | ---: |
| order, no reads | 3 / 99 | 4 / 12 | 7 / 18 |
| order, during roll calls | 61 / 83 | 8 / 18 | 6 / 24 |
| order, during rosters | 95 / 271 | 20 / 91 | 5 / 16 |
| order, during positions | 41 / 135 | 13 / 52 | 6 / 16 |
| roll call over HTTP | 16 / 22 | 26 / 36 | 13 / 19 |
| roster over HTTP | 57 / 83 | 93 / 141 | 83 / 101 |
| positions over HTTP | 47 / 56 | 57 / 90 | 43 / 48 |
| `ic`'s peak resident memory, MiB | 155 | 149 | 90 |

An order's wait has two fsyncs in it, on a shared disk, which probably explains the 99 ms. At 200 devices every read
took under 0.5 ms and delayed nothing.

## Slices, or a snapshot

A snapshot would copy compact rows on the node's thread and name them on another. It was not built. The copy still
touches every device, so the hold would grow with the incident and with each saving of memory that makes a row dearer to
fetch. It would also need the names, which change with enrolment, to be shared between threads.

Slices need neither. The node adds 256 rows to a reply, then asks to be woken at once, so packets, calls and commits get
their turn in between. The simulator runs the same code. The price is that a list is no longer of one instant. The set of
devices is fixed at the start, so none is listed twice, and one that leaves the unit before its turn is left out. A roll
call is still of one instant, as its sets are a few runs of ids and only the naming is sliced.

Sorting 40,000 names would be one more long hold, so rows go into an ordered map as they are made. That is part of
why the roster takes longer than before. Cards were also packed in the meantime, and the two were not timed apart.

## Slices alone were not enough

With four readers of the roster, orders still waited up to 91 ms, and the memory had hardly fallen. A row has a small map
of its own, so a reply is some 25 MiB in hundreds of thousands of allocations. Several waited to be serialised at once,
and the profile was led by the allocator: one thread freed a reply while the node's built the next. Now such lists take
turns from the call until they are serialised. A small roster can therefore wait behind a large one. Roll calls take no
turn, and have their own lane in the node.

## The command line

After slicing, `echelon orders ID` took 57 ms. Much of the client's time was its 6,700 lines, each a system call, and on the
node's side the largest cost was four nested `format!` calls for each name. It now takes 24 ms. With `--json`, a fifth of
the client's time went on escaping the text twice, a character at a time; plain ASCII now passes in one vectorised check.

## Later runs

A page of events was at first read from the disk in one go. Four clients asking for pages of 10,000 delayed an order by 15 to
20 ms at the median, and by 80 at worst, so pages are now read in slices too. The table that `echelon orders ID` prints
gained where each missing device was last seen. That is a second read of every device, and with all 40,000 missing it keeps
the verb past 50 ms. The counts are printed before it starts.

Median / longest in ms. The first two runs were built without link-time optimisation, shortly before `3afe841`:

| | first run | second, at a load of 35 to 40 | `3afe841`, at 60 to 80 |
| --- | ---: | ---: | ---: |
| order, no reads | 4 / 7,482 | 7 / 14 | 8 / 17 |
| order, during pages of 10,000 events | 8 / 15 | 7 / 23 | 14 / 28 |
| the summary's verb | 4 / 11 | 3 / 6 | 7 / 14 |
| the roll call's verb | 64 / 84 | 70 / 101 | 93 / 181 |
| the roster's verb | 110 / 209 | 97 / 135 | 163 / 301 |

The order that took 7.5 s was not traced. It came as the load average passed 200 and other programs on the machine stalled
for about 10 s, and neither later run had one like it.

The roll call's table was profiled later, on a busy machine where it took 139 ms. About 68 were the client's, and most of the
rest the node's two lists, one after the other. Spelling degrees from integers and a faster hash saved 10 ms, and 15 in the table of
positions. Laying the table out from one string saved nothing. Reaching 50 ms needs one read that gives the missing with their places.
The summary's verb is mostly the start of a process: loading, relocating and building the parser.

## The verbs again

The verbs still missed, so both ends were profiled. The machine was never idle, and was slower than in the first runs: the
plain roll call over HTTP took 26 to 34 ms where it had taken 14, on the old code as on the new. So old and new alternated, each
against its own `ic`. Medians of 15 in ms, without link-time optimisation, at load averages of 25 to 40:

| verb | `de84b65` | all but the last change below | all of them |
| --- | ---: | ---: | ---: |
| `summary` (300 calls) | 8.0 | | 7.3 |
| `orders ID`, 10 missing | 65 | | 7.5 |
| `orders ID`, 39,999 missing | 154 | 130 | 123 |
| `orders ID --json` | 49 | 47 | 43 |
| `roster` | 293 | 249 | 217 |
| `roster --json` | 212 | 162 | 134 |
| `positions` | 191 | 196 | 178 |
| `positions --json` | 209 | 145 | 121 |

- **One read for the roll call's table.** It read the names of all who had the order, and everyone's whereabouts, even to print
  three rows. `last_seen=true` gives the places of the missing alone, in the order of their names.
- **Only the chosen verb's options are built,** which took a start from 305 page faults to 251. A doc comment on a struct of
  options then replaces the verb's description, so a test watches for that.
- **A table's cells wait in one string.** That had saved no time before, but here the client's largest cost was the kernel's
  clearing of new memory: 55 ms of a roster's 130. It was not timed alone.
- **Degrees use the standard formatter again.** It takes 9.5 ms for 80,000, which the table of positions has barely won back.
- **A list's JSON is printed as it came.** It had been read into a map for each device, and written again.
- **A reply is sent before its rows are freed.** Freeing a roster took as long as serialising it. The next list waits until that
  is done, so the bound on memory is the same.

Two things were tried and dropped, and one was ruled out:

- The first single read put a whole `Whereabouts` in the roll call, to reuse its code. It was slower than two reads, 168 ms against
  149. Each name was still made, sent and parsed twice, and looking the rows up by name cost the client 14 ms.
- Without huge pages the roster's table took 224 ms against 264, and that of positions 223 against 202. That is no clear gain.
- `litemap` would shrink each row's map, but it writes an empty one as `[]`, which would change the API.

Earlier runs of the benchmark, as median / longest in ms:

| | `de84b65`, without link-time optimisation | before the last change | after it | `2722167` |
| --- | ---: | ---: | ---: | ---: |
| load average | about 23 | 19 to 20 | 43 to 65 | 66 to 71 |
| roll call over HTTP, plain | 29 / 30 | 26 / 36 | 34 / 42 | 31 / 43 |
| the summary's verb | 6 / 8 | 7 / 14 | 8 / 11 | 8 / 9 |
| the roll call's verb | 172 / 283 | 116 / 178 | 159 / 225 | 119 / 171 |
| the roster's verb | 306 / 395 | 248 / 452 | 211 / 385 | 193 / 341 |
| the positions' verb | 229 / 404 | 247 / 353 | 208 / 400 | 228 / 358 |
| longest order during any read | 35 | 83 | 36 | 37 |

We blamed the load, but the run in the docs had a nearly idle machine and is no quicker. Nor is it our code: alternating with 0.2.0 that day,
whereabouts took 42 to 43 ms against 47 to 49, where that release's own figure had been 24. The virtual machine's speed varies from day to day.

**The summary's verb, and the roll call's table with everyone missing, still miss their goals.** Starting `/bin/true` takes 2.8 ms
here, and nearly half of the verb's remaining page faults are the loader's, for 24,000 relocations. Only a second, smaller program
or a fixed load address would avoid those. The table's time is now spread out: on the node about 19 ms in reaching each device's track, 9
in naming, 8 in sorting and 7 in serialising, and 38 in the client's own code. These steps run one after another, so the next gain is
probably a reply that is sent and read in parts.
