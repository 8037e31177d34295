# Beside other systems

## The problem

A p99 of half a second says little until existing systems have been timed on the same links, at their best. The goal was
half the p99 of the best tuned one on a single chain, for delivery, for confirmation and after a cut, and to beat a relay
that blindly repeats a signed order. [docs/dev/peers.md](../docs/dev/peers.md) has the method, and
[docs/performance.md](../docs/performance.md#beside-other-systems) today's table.

Figures here are p99 in seconds under load, as order / confirmed, unless they say otherwise. They come from a 32-core
machine that other work kept at a load average of 25 to 100, with the emulator's p99 lag at 2 to 10 ms.

## Giving Echelon the same job

- **The same bytes.** Every system gets 60 bytes of random text. For Echelon that is the text alone, and its ids, target
  and signature come on top. Random text defeats its text model, so English has a row of its own.
- **The same load.** The others send one message one hop up each link. Echelon has no such call: only devices emit, and
  every ancestor gets it. Emitting the full sizes at each host would have put 1,932 B/s on the top link, over its
  goodput. So each host's device emits the difference, and the links carry 12, 120, 600 and 1,200 B/s of text.
- **The same proof.** A message counts only when all its parts are shown whole at the next node up.

That last rule found a fault. Echelon first delivered 5% of the top link's messages whole, where Mosquitto delivered all.
It also put only 1,500 B/s on that link, against Mosquitto's 2,250, so its confirmations had an easier time than they
should have. The table gained a column for that link's air time, the telemetry sender was fixed, and the share is 100%.

## Tuning the others

Earlier runs of the rig, of 190 to 490 orders each, chose these. Their figures are order p50 / p99.

| system | kept | tried and dropped |
| --- | --- | --- |
| TCP | no delay, Reno, no timestamps, linear timeouts of 5 ms to 1 s: 0.46 / 1.8 on Mosquitto | stock, 5.3 / never; timestamps, 0.81 / 4.1; BBR, 0.56 / 4.1 |
| Mosquitto | three bridges and a shaper | one and two bridges, whose confirmed p50 was 9.9 and 4.9 against 3.6 |
| Zenoh | orders on TCP, telemetry on UDP | one TCP link; its reliable UDP, 4.2 / 31, or 0.78 / 4.2 with fast keepalives, which lost the order in 6 of 6 cuts |
| NATS | a second connection for telemetry, and the shaper | one connection, whose confirmed p50 was 8.1 against 3.7 |
| KCP | `nodelay` 2, resend 1, no window: 0.60 / 5.7 | the usual `nodelay` 1 and resend 2, 0.61 / 13.8 |
| Reticulum | orders over TCP, repeated every 5 s | UDP repeated every 2 s, 4.4 / 44 |

Not tried: JetStream, Zenoh's QUIC with TLS, Reticulum's links and channels, and CUBIC. With those settings the best were
1.76 for delivery, 3.08 for confirmation and 3.55 after a cut. Three more things were tried.

**Settled timers, kept.** Zenoh gave 1.49, 2.18 and 1.18 in three runs, and the whole run moved together, in every chain.
The first guess was the machine's load, but the slowest run had the least. The two quick runs had each restarted a chain,
which gave all the others 30 s or more of extra probes without loss. In the slow one the mean wait fell from 0.78 in its
first minute to 0.62 in its last. So TCP's retransmission timers had probably not settled. With 60 s of probes for
everyone, Mosquitto went from 1.87 / 3.54 to 1.21 / 2.31 and Zenoh gave 1.20 / 1.99. That is the largest gain found, and it
moved the goal from 0.88 to about 0.6.

**Shorter TCP segments, dropped.** A confirmation waits up to half a second behind a full packet. With segments of 216
bytes Mosquitto confirmed in 2.45 against 3.47, and later in 2.15 against 2.31, but only about a tenth of the top link's
telemetry then arrived in time. 400 bytes gave 2.73 and a third; on NATS, 300 gave 3.35 and a quarter. `tcp_reordering=1`
gained nothing.

**More copies on KCP, kept as a second row.** With a 64-byte signature, 4 copies gave 1.42, 6 gave 0.86 and 0.93, and 8
gave 0.79 in three runs, as did 12. Eight is the harder baseline.

One batch of runs showed confirmations that never came. The disk had filled, and the hosts could not log arrivals. A host
now dies if that happens, so the row fails and is not scored.

## Echelon's runs

| state of the code | orders | random text | English |
| --- | ---: | --- | --- |
| `baseline` | 361 | 0.86 / 1.16 | |
| with shorter link headers | 1,150 | 0.92 / 1.27 | 0.84 / 1.24 |
| with the text model, and all telemetry carried | 1,150 | 0.82 / 1.28 | 0.71 / 1.14 |
| the same, with half the signature sent ahead | 1,150 | 0.71 / 1.15 | |

The waits come in steps. With a whole signature a frame is 178 bytes, so an order takes 365 ms and 71 ms more for each
frame lost, and the p99 is six losses. Signed KCP has frames of 176 bytes, and ties. Nothing but fewer bytes or coded
pieces can move that: the model gives 0.80 for such an order whole, 0.73 in two pieces and 0.67 in three.

Half a signature goes ahead only for an evacuation that leaves out few devices, which on this chain is every one. An
order to one device of a large incident has a whole signature, and the 0.82 above.

In a later run `baseline` ran alongside, and gave
0.95 / 1.26 with 5% of the top link's telemetry, against 0.74 / 1.24 with all of it. An earlier run of the cut, with 100
chains and before the timers were settled, gave Echelon 1.19, Zenoh 3.59, Mosquitto 3.63 and NATS 4.84.

## A spoiled run

The first run at `3afe841` shared the machine with simulations at `nice` 19, which I expected to give way. They kept 12 to 14
cores, probably because Linux shared the cores between terminals first and applied `nice` only within each. The load average
reached 205. The run was repeated once, with the whole rig at a higher priority, and the second is the one published.

| system | lag, ms | first run | lag, ms | second run |
| --- | ---: | --- | ---: | --- |
| Echelon | 104 | 1.22 / 2.28 | 1.5 | 0.71 / 1.21 |
| Mosquitto | 110 | 1.67 / 3.18 | 1.6 | 1.22 / 2.55 |
| Zenoh | 296 | 2.37 / 4.73 | 1.6 | 1.15 / 2.02 |
| NATS | 671 | 3.37 / 7.35 | 1.6 | 1.28 / 2.51 |
| KCP, six copies | 430 | 4.19 / 8.35 | 1.6 | 0.58 / 1.32 |

Each row has an emulator of its own, and they starved unequally. So running all at once does not make a crowded run fair:
this one would have put Echelon far ahead of unsigned KCP, which in truth delivers sooner.

## Confirmation after a cut

Its median was 0.68 at `baseline`, and then rose to 2.04, behind the peers' 1.5 to 1.8, while the order itself came as soon as
before. At `3afe841` it is 0.97 against their 1.58 to 1.68, and it was 0.95 at `fcf2205`. The change that mended it was not
isolated. The tail is still long: the slowest of 60 took 3.15, though no order took over 0.94 to arrive.

## Measured again

At `fd34110` the whole table was run again, at a higher priority beside other work. Echelon had 0.72 / 1.20, and 0.92 after a cut. The best of the others
were NATS with 1.14 for delivery, where it had had 1.28, and Zenoh with 2.05 for confirmation. The slowest confirmation after a cut was 2.64.

## What is missed

Against the peers as first tuned, Echelon is at under half on all three counts. Against the peers with settled timers it
is at 0.62 of the best for delivery and 0.60 for confirmation. Half would be 0.58 for delivery, under the 0.67 that
ideal pieces allow with a whole signature. Pieces together with half a signature might come near it, and were not measured
on this chain.
