# Figures of earlier builds

This was the page on performance until it was cut down to [today's figures](../docs/performance.md). Other entries refer to it, and it has the only run of 40,000 real processes. The reports behind its plot are in git, under `bench/results` at `431e3c65`.

Unless a section says otherwise, figures are from a 32-core AMD EPYC virtual machine with 128 GiB and one shared disk. Links
carry 20 kbps, lose 30% and add 20 ms. Orders are signed and links encrypted. [The checker](../docs/dev/checker.md#measures) defines each
measure. Figures are the p99 in ms, and misses are in bold. Every promise held, unless the text says otherwise.

A simulated figure is one run of `echelon sim scenarios/NAME.toml --seed 41001`. The runs are of commits `2b59eb23` to `40b7d5b8`, which treat private links alike.

## One division

In `scenarios/division.toml`, each of 2,000 devices reports once a second, and `ic` orders everyone out every 5 s.

| measure | goal | simulated | on real processes | the first version, on real processes |
| --- | ---: | ---: | ---: | ---: |
| order in the inbox | 550 | **553** | **806, 834, 1,241** | 812 |
| order confirmed by name at `ic` | 1,000 | **1,334** | **1,523, 1,919, 1,979** | 1,428 |
| last confirmation of each order | 2,500 | 1,578 | 1,584, 1,919, 2,070 | |
| critical event at `ic` | 1,500 | 1,232 | 1,189, **1,864**, 1,428 | |
| age of a position at `ic` | 15,000 | **16,456** | **16,783, 15,387, 17,138** | |
| age of the division's summary at `ic` | 3,000 | 2,723 | 2,434, 2,943, 2,815 | |
| first waiting order, after a team returns | 1,500 | 1,163 | 993, 836, 1,290 | |
| picture at `ic`, after a team returns | 10,000 | 9,384 | 7,607, 6,280, 5,292 | 23,404 |

The real figures are three runs of `echelon drill` on 2,242 processes, with the load cut to 120 s. The machine's host took CPU from the third.
All the devices sync at once on one disk, which [slows an order](real-processes.md). The first version's are one run of the [whole file](baseline.md).
[Timed in turn](release-timing.md) with the first version, this one is slower for an order, and has a much fresher picture.

| tier, in the worst of those drills | peak private memory, MiB | goal | share of a core | goal |
| --- | ---: | ---: | ---: | ---: |
| `ic` | 7.1 | 128 | 2.1% | 10% |
| division | 11.5 | 32 | **7.8%** | 3% |
| strike team | 3.9 | 6 | 1.0% | |
| crew | 3.9 | 6 | 0.9% | |
| device | 2.2 | 4 | **0.27%** | 0.2% |

A device wrote **19.8 KiB** of flash for each event, against a goal of 16. The program's own pages are not counted. On a machine with one node, `smaps_rollup` shows about 12 MiB of them as private,
which the kernel can take back.

With [uplinks](../docs/links.md#rates) of 1 Mbps from the strike teams up, a later build's simulation on seed 1 had an order in the inbox in 317 ms and confirmed in 580, against 491 and 1,377 on radios.
`ic` got every event whole, and the division's uplink carried 24 kB/s. [The journal](backhaul.md#what-1-mbps-gains) has the rest.

## Bad days

These are simulated, with up to 6,000 devices. A † marks a [later build](bad-days.md), on seed 91002, or on 91002 to 91004 where there is a range.

| scenario | measure | floor | goal | result |
| --- | --- | ---: | ---: | ---: |
| `season-post-dies` | the deputy's order in the inbox, as `ic` dies | | 800 | 489 |
| | confirmed by name | | 2,500 | 1,850 |
| | an order of `ic` confirmed, 2 s after its return | 2,000 | 3,000 | **5,013** |
| `season-shift-change` | an order in the inbox | | | 460 |
| | confirmed by name | | | 1,337 |
| `ic-restarts` | an order confirmed | 2,000 | 3,000 | 2,003 |
| | the picture at `ic` | | 20,000 | **60,922** |
| `ic-mid-shift` | an order confirmed after a restart | 2,000 | 3,000 | 2,006 |
| | the same on an empty disk | | 26,000 | 9,025 |
| `ic-stays-stale` | an order confirmed | 2,000 | 3,000 | 2,374 |
| `uplink-fails`† | an order confirmed in the first 16 s | 1,000 | 2,500 | 1,123 |
| `long-notices` | an evacuation in the inbox, behind long notices for others | 550 | 1,500 | **34,526** |
| `old-shift`† | an evacuation in the inbox, below an emptied division | 1,000 | 2,500 | 971 to 1,433 |
| `own-backlog`† | the alert of an evacuation, behind 300 notices to the same radios | 550 | 800 | 696 to **1,040** |
| | an evacuation in the inbox, behind 300 cancellations | 550 | 800 | 760 to **1,410** |
| `division-restarts` | a position's age | | 30,000 | **67,153** |
| `division-dead` | a position's age | 26,000 | 35,000 | **121,875** |
| `division-returns` | the picture at `ic` | | 15,000 | **25,107** |
| `division-off-and-on` | the orders that it missed, in the inbox | | 3,000 | **6,252** |
| `chatty-sensor` | a mayday at `ic`, beside a sensor that floods its link | | 1,500 | 813 |
| `relay-dies` | a mayday at `ic`, when its relay dies with it | | 2,500 | 2,206 |

## The whole incident

This is one run of `scenarios/machines-deputy.toml` [across machines](../docs/dev/hosts.md): 44,822 processes on 162 machines of 8 cores, with 40,000 devices reporting.
The machine of `ic` has no power for 152 s. Meanwhile 40 machines are cut off for 116 s, and one that holds a division's node is replaced by an empty one.

| measure | goal | before the faults | during them, from the deputy | after them |
| --- | ---: | ---: | ---: | ---: |
| order in the inbox | 400, or 1,000 with faults | **516 to 580** | 573 to 603 | 562 to 567 |
| order confirmed by name | 900, or 3,000 with faults | **1,223 to 1,292** | 1,564 to 1,578 | 1,675 at the deputy, and **4,047** at `ic` |

Those who were cut off had their first order 3.7 s after the heal, but their receipts took 26 to 54 s. `ic` took 120 s to catch up, and its picture was not whole within the run.
A post's memory peaked at **160 MiB** against a goal of 128, a division's at 20 and a device's at 2.5. The median machine used 20% of its CPU, and the busiest 72%.
[The journal](hosts.md) has the traces.

`scenarios/together.toml` simulates the same size on shared channels, with a deputy and a shift change. It takes about 10 GiB. Its last run, on the older build `6c00bc3d`, **broke four promises** ([2561](bugs/2561-a-teams-new-relay-lags-on-nets.md)).
On `40b7d5b8`, an order was in the inbox in **1,805** ms against a goal of 950, and was confirmed in **93,020** against 2,200. That run began its load with 222 nodes not yet ready.
At `3x3x3x6`, five of six seeds now keep every promise, and one is late. One full division on nets is ready 91 s after it starts.

## Orders to an area

`scenarios/area.toml` simulates 40,000 reporting devices, and `ic` gives three orders of each kind. This is one run of commit `9f440dfe`, which took 110 minutes of CPU.
An area's eight points add 110 ms to each goal, which is 48 B on each of four links. A device outside the area counts as confirmed once `ic` shows it as outside.

| order | in the inbox | goal | confirmed by name | goal | last confirmation |
| --- | ---: | ---: | ---: | ---: | ---: |
| to everyone | **444** | 400 | **1,217** | 900 | 1,421 |
| to an area with 2% of the devices | **581** | 510 | **1,397** | 1,010 | 1,536 |
| to an area with 30% | **557** | 510 | **1,252** | 1,010 | 1,411 |

## Who is safe

In `scenarios/answers.toml`, 2,000 reporting devices accept an evacuation within 10 s, and later say within 10 s that they are [safe](../docs/safety.md). The run on nets has 200 devices. These are p99s in ms, from one simulated run each.

| measure | goal | on links | on nets |
| --- | ---: | ---: | ---: |
| answer shown at `ic` | 3,000, and 6,000 on nets | 801 | **11,517** |
| its text, count and place | 60,000 | 45,692 | 13,935 |
| age of a position meanwhile | 15,000 | **52,755** | 14,904 |

An answer that follows an `unable` does not travel in a set. If all 2,000 give both, it takes **38 s**, and so do critical events other than maydays.
The [reads](#reads-at-incident-command) were timed before roll calls listed who is not safe.

## Going off shift

In `scenarios/off-shift.toml`, a division of 2,000 devices makes 1,980 calls to go [off shift](../docs/shifts.md) within a minute. Every node of the division gets each one.
These are simulated runs of commit `4472ae0a`, with five orders before that minute and five during it. The second adds `net = { tiers = ["crew", "strike"] }`.

| measure | on private links | on shared channels |
| --- | ---: | ---: |
| order in the inbox, before and during | 482, 559 | 1,355, 1,976 |
| order confirmed by name, before and during | 1,054, 1,350 | 5,373, 12,061 |
| longest wait for an order, before and during | 600, 677 | 7,800, 24,046 |
| age of a position at `ic`, over the whole run | **50,445** | **65,881** |

## Harder radios and dead relays

These are simulated. The `radio-*` files send 100 orders to 600 devices. `failover` has 900 devices, and kills a unit's node as an order is issued to that unit.
[Radios](../docs/radios.md#waits-to-expect) has the waits on shared channels.

| scenario | goal | order in the inbox | confirmed at `ic` |
| --- | ---: | ---: | ---: |
| `radio-plain` | | 440 | 830 |
| `radio-no-spares` | 700 | 621 | 999 |
| `radio-fades`, of 1 s | 4,076 | 1,939 | 5,039 |
| `radio-half-duplex` | 812 | 570 | 1,666 |
| `radio-slow`, 9.6 kbps | 1,520 | 921 | 1,750 |
| `failover`, a crew, strike team or division | 1,500 | 568 to 623 | 1,751 to 2,031 |
| `ridge`, during the resync of a team that was away for 30 minutes | | 2,481 | 2,985 |

## Random faults

`echelon sim --swarm FIRST..LAST` draws small incidents with random links, loads, faults and changes to the tree.
The goal is no wrong result in 20,000 new seeds, and that is not met: with [every option](swarm-with-every-option.md), 11 of 800 were wrong and 8 late at `4e814414`. The [README](../README.md#known-issues) lists the known causes.

## Beside other systems

This section and those after it were measured on earlier builds, and have not been repeated on this one.

![The share of orders still waiting over time for each system, and each scenario's p99 beside its floor](waits.svg)

The [peer benchmark](../docs/dev/peers.md) sends 60 bytes of random text down one chain of four links, with no spares, while telemetry
comes up. All ran at once as real processes, with about 1,150 orders each. The machine's load
average was 106 to 112, and about 65 in the run with cuts. The emulator's p99 lag was under 3 ms. Times are in seconds.

| system | order p50 | p99 | confirmed p50 | p99 | telemetry whole | air B/s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| **Echelon** | 0.41 | **0.72** | 0.75 | **1.20** | 100% | 5,520 |
| NATS 2.9.10 | 0.46 | 1.14 | 1.25 | 2.32 | 100% | 4,825 |
| Zenoh 1.10.2 | 0.43 | 1.16 | 1.03 | 2.05 | 70% | 2,578 |
| Mosquitto 2.0.11 | 0.44 | 1.25 | 1.29 | 2.54 | 100% | 5,011 |
| Reticulum 1.5.7 | 0.77 | 2.20 | 1.84 | 3.83 | 56% | 3,074 |
| KCP, each packet six times | 0.31 | 0.58 | 0.75 | 1.32 | 70% | 3,287 |
| the same, with a 64 B signature | 0.44 | 0.86 | 0.90 | 1.42 | 70% | 3,619 |

| from the end of a 120 s cut, 60 times | order p50 | longest | confirmed p50 | longest |
| --- | ---: | ---: | ---: | ---: |
| **Echelon** | 0.44 | **0.92** | 0.94 | **2.64** |
| Zenoh | 0.89 | 3.28 | 1.54 | 4.09 |
| Mosquitto | 0.83 | 3.87 | 1.54 | 5.00 |
| NATS | 1.05 | 5.36 | 1.97 | 6.74 |

- The goal is half the p99 of the best existing system. It is met for an order after a cut (0.28 of it), and **missed** for
  delivery (0.63) and confirmation (0.59). Only Echelon signs and saves, and a signed order's floor here is 0.67 s.
- In delivery, Echelon is ahead of repeated KCP with a signature, and behind it without. It uses the most air.
- That build sent half of each signature ahead, which orders no longer do. So today's delivery is slower than this.
- A p99 rests on 12 orders. Between runs, Zenoh's was 1.15 to 1.27 s, and that of signed KCP 0.79 to 0.93 s.
- Lag [spoils a run](peers.md#a-spoiled-run), and not equally for all rows.

The plot's scenarios are `echelon sim scenarios/NAME.toml --seed 9801 --report bench/results/NAME.json`.

```sh manual
nice -n -10 python3 -m bench.peers echelon echelon:text=prose zenoh_router nats_leaf mosquitto reticulum kcp_relay \
  kcp_relay:copies=6 kcp_relay:copies={6,8},signature=64 --cases loaded --jobs 10 --report peers.jsonl
python3 -m bench.peers echelon zenoh_router nats_leaf mosquitto --cases heal --heal-chains 60 --jobs 4 --report peers.jsonl
python3 -m bench.plot bench/results/peers.jsonl bench/results/*.json  # draws the plot from the reports that are kept
```

## Reads at incident command

`cargo bench -p echelon --bench api` fills a real `ic` with 40,000 devices' records, all pending in the roll call. It times each read, and times orders
over four clean 1 Mbps links while four clients repeat that read. These are the median and the longest in ms, with about 6 cores in other use.

| read | goal | HTTP | verb | verb with `--json` | an order meanwhile |
| --- | ---: | ---: | ---: | ---: | ---: |
| none | | | | | 7 / 11 |
| summary | 5 | 0.2 / 0.6 | **10 / 12** | **9 / 13** | 8 / 14 |
| roll call | 50 | 30 / 36 | | 42 / **61** | 8 / 16 |
| roll call with `last_seen`, as in the verb's table | 50 | **65 / 73** | **125 / 231** | | 10 / 21 |
| roster | 250 | 157 / 181 | 212 / **406** | 159 / 204 | 10 / 29 |
| positions | 250 | 72 / 103 | 204 / **294** | 126 / 203 | 9 / 15 |

The verbs' times include starting the program, which is nearly all of a summary's.

The same benchmark gives the CPU time that `ic` spends on one `GET /v1/nearest`, as a mean of 30 calls. Every device has a position and is a medic, which is the worst case.
This is one run of commit `e1b25fcf`, at a load average of about 100.

| nearest | goal, ms | CPU, ms |
| --- | ---: | ---: |
| 10 devices | 20 | 12.5 |
| 10 medics | 20 | **22.5** |
| 1,000 medics | 20 | **24.3** |

The node does nothing else during that search. While four clients repeated it without rest, an order's median wait rose from 20 ms to 112.

## Summaries

`cargo bench -p echelon-crdt` times one device's update, with seven readings, in nanoseconds:

| devices | in random order | round robin | random, with a read each second | one summary from scratch |
| ---: | ---: | ---: | ---: | ---: |
| 50 | 91 | 85 | 121 | 3,812 |
| 2,000 | 146 | 124 | 192 | 148,177 |
| 40,000 | 793 | 345 | 1,136 | 3,051,749 |

An update touches one unit in each tier. With 800 times the devices it costs 4 to 9 times as much.

## The console

Frames of incident command's page, against a real `ic` that holds 40,000 devices, each with a position. None is in contact
and all lack the order, which makes every list as long as it can be. Chromium 156 ran headless at 1440 by 860 with no GPU,
sharing four cores of an idle AMD EPYC with the node. These are the worst of three runs, of 10 s for each row.

```sh manual
cargo build --release && npm ci --prefix crates/console
cargo bench -p echelon --bench api -- --keep "$PWD/target/large"
taskset -c 0-3 node crates/console/tests/smoothness.js target/large
```

| while | frames a second | p99 frame, ms | longest, ms |
| --- | ---: | ---: | ---: |
| watching | 60 | 20 | 34 |
| scrolling the roll call | 60 | 23 | 60 |
| dragging the map | 60 | 20 | 44 |
| zooming the map | 60 | 20 | 43 |
| typing a name | 60 | 27 | 51 |

The page is on show within 0.7 s. Under `up`, a device with its page open has 1.3 MiB of private memory, and 1.8 MiB with
250 standing orders.
