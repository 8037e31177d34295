# Where the time of an evacuation goes, at full size

## The question for a cluster

With 40,000 devices reporting as real processes, how does the wait for an evacuation and for its roll call divide among computing, disks, the air and waiting,
hop by hop? How far is it from the least that the links allow, and why are the last devices last?

One machine can't say. Its 32 cores can time about 2,000 devices, which then share one disk. The simulator holds all 44,822 nodes, but its computing takes no time.
Waits can be measured at about 35 nodes a core, so the smallest cluster is that of [the last run](hosts.md#the-third-run): 160 machines of eight cores, and one for each post.

## The answer

**On a calm day 99% are confirmed in 2.7 s, and the links would allow 0.62.** The typical device takes twice its limit: 989 ms against 489. Delivery is within 1.3 times its limit for half the devices.
Nodes hardly compute. The largest loss that is the design's own is on the last hop up, where receipts wait for a division's uplink. The tail is mostly slow machines, which were slower than in the last run.

This is one run of `scenarios/machines-phases.toml`, seed 55001, on the protocol of `431e3c65`: 44,822 processes on emulated links of 20 kbps that lose 30%, with every device reporting once a second.

### The table

Six orders to everyone, 10 s apart, in ms from the call at `ic`. The time from 90% to the last is the long tail.

| phase | half | 90% | 99% | last | tail |
| --- | ---: | ---: | ---: | ---: | ---: |
| `ic` has saved it | 4 | 11 | 11 | 11 | 0 |
| a division has it | 117 | 170 | 563 | 1,149 | 979 |
| a strike team has it | 197 | 252 | 343 | 897 | 645 |
| a crew has it | 278 | 336 | 468 | 1,511 | 1,175 |
| a device has it | 378 | 454 | 681 | 1,625 | 1,171 |
| **applied:** it is on the device's disk | **410** | **553** | **1,034** | **3,852** | 3,299 |
| its limit | 317 | 376 | 435 | 652 | 276 |
| a crew has the receipt | 469 | 665 | 1,296 | 3,896 | 3,231 |
| a strike team has it | 557 | 837 | 1,495 | 4,289 | 3,452 |
| a division has it | 680 | 1,227 | 2,016 | 6,566 | 5,339 |
| **confirmed:** `ic` has it | **989** | **1,637** | **2,699** | **6,691** | 5,054 |
| its limit | 489 | 548 | 618 | 812 | 264 |

Clients saw a little more: applied in 418 and 1,173 ms, and confirmed in 1,082 and 2,753, at the median and p99. So reading a roll call of 40,000 adds 50 to 90 ms.

Where the time went, as the mean over the paths of those devices:

| ms | up to the 90% | the last 1% |
| --- | ---: | ---: |
| computing, from reading a datagram to merging its record | 13 (1%) | 18 (1%) |
| on disk: 5 at `ic`, and the rest on the device | 52 (5%) | 99 (3%) |
| sending the copy that arrived, with 20 ms of delay on each hop | 538 (53%) | 546 (18%) |
| sending again after a loss | 89 (9%) | 932 (31%) |
| waiting for the radio, behind other frames | 231 (23%) | 751 (25%) |
| waiting for a core, with the datagram in the socket | 43 (4%) | 464 (15%) |
| waiting for the emulator and the real network | 57 (6%) | 237 (8%) |
| all | 1,023 | 3,048 |

Of the 231 ms of waiting for the radio, **169 are on a division's uplink**. That hop takes 294 ms, where the hop from a device takes 70.

### Why the last were last

**A slower machine, and then waiting for it.** Six machines held 60% of the last 1%, and all six have devices of `d13`. The machine with that division's node lost 43% of its processor time to its own host.
The hop from a team to its division took 1,511 ms for the last 1%, against 130. For 400 ms of that the datagram lay in the division's socket, and for 760 the team sent copies that were not taken.
Five of those six machines lost only 5 to 21% themselves. So one slow relay held up 2,000 devices that were not slow, although each of its teams had a standby. Receipts go by one way until that is silent.

The median machine lost 12% to its host, and the worst 54%. In [the last run](hosts.md#the-machines) that was 4% and 43%, and the p99s were 580 and 1,292 ms. The emulator's lateness at p99 was 41 ms on the median machine, against 16.
So these tails are not the protocol's alone, and the two runs do not show a regression. The shares up to the 90% are the safer figures.

### Harder days, in the same run

| orders | applied, half | 99% | confirmed, half | 99% | last | what grew |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| calm | 410 | 1,034 | 989 | 2,699 | 6,691 | |
| four within a second | 498 | 1,989 | 1,415 | 3,964 | 6,162 | the wait for a division's uplink: 365 ms, and 1,392 for the last 1% |
| 1,000 bytes of text | 1,383 | 2,186 | 2,176 | 3,189 | 3,915 | about 330 ms on each hop down, as a relay passes on nothing until it has every piece |
| among 4,000 maydays in 2 s | 432 | 1,956 | 1,427 | 4,476 | 7,093 | the wait for a division's uplink, 290 ms. The last 1% were on two machines, just as the drill found one of them out of reach for 2.5 s |
| two divisions dead and two uplinks cut, 1 s before | 401 | 1,398 | 1,185 | 2,993 | 4,332 | little. With a deputy the receipts have another way |

The 4,000 maydays took 6.2 s to reach `ic` at the median, and 16 s at p99. `ic` used 60% of a core and 169 MiB, against goals of 10% and 128.
[All the tables](where-the-time-goes-tables.md) have each hop.

**One promise was missed.** At the check, 66 s after the heal, `ic` lacked the newest event of three devices of `d15`, whose node had been dead for 25 s. The one that I followed was there when `ic`'s events were read, 29 s later.
The checker counts that as wrong, as it can't wait on real processes. It is late, and of the kind of [K23](bugs/K23-large-incident-under-faults.md). Every other promise held.

## What to speed up, in order

1. **Receipts on a division's uplink.** They wait, so change how they are sent. Bringing that hop to the others' 70 to 90 ms would take about 200 ms off the median, and more under a burst.
2. **A second way up for receipts, at once.** It is the only cure for the tail here: repeat the slow relay's work on its standby, without waiting for silence.
3. **The device's fsync,** at 47 ms with 250 devices on one disk. A real radio has a disk of its own but a slower one, so this needs measuring on such a disk.
4. **Long orders** could be passed on piece by piece, but a relay would then send what it has not checked.

Computing is not worth work for this wait. Delivery's 77 ms a hop is the frame's 143 bytes and the link's delay, and only fewer bytes would shorten it.

## How it was measured

A build with [this patch](where-the-time-goes.patch) writes a line when a node first holds an evacuation or a receipt, and for each frame that carries one. A line has the frame's number, and the kernel's time for the datagram.
`bench/phases.py` follows each device's order back to `ic`, and its receipt up again, by the frames that came first. It followed 239,571 of 240,000 paths. It can't follow an order that goes in pieces.
Times are on the drill's clock, whose offset between machines was 0.7 ms at p99. The trace costs a write to memory for each line, which was not measured.

**The limit** is sampled on the links that carried each order. Every node sends on all of them, back to back, from the moment that it has the order, and 30% of frames are lost. Nothing else costs any time.
Receipts come back by the quickest of the same links, in frames of 50 bytes however many devices they name. No real design reaches that: it needs the whole air of every spare link.

```sh
git apply journal/where-the-time-goes.patch && cargo build --release
ECHELON_TRACE=/dev/shm/hN echelon drill scenarios/machines-phases.toml --hosts ... --host-index N ...   # on each host, and then xz that file
python3 -m bench.phases scenarios/machines-phases.toml h*.xz
```

The cluster cost 205 core-hours, of which the drill was about 105. The histories were judged on one more machine, after the others had been given up.

The burst of fsyncs is the largest loss [on one machine](real-processes.md). Here it is 5%, so that figure misleads about the whole incident.
