# The modems of LoRa boards

## The problem

The node took every modem for a plain one with a queue. The two KISS firmwares for cheap LoRa boards are not. These faults were found by reading them, and shown on real processes with emulated modems. No hardware was used.

| firmware | fault |
| --- | --- |
| MeshCore's | It holds one frame, and refused half of ours. It forgets its tuning at each boot. Its reports counted as noise. |
| RNode | It read KISS's slot time as a power of 0 dBm, and the TX tail as a spreading factor. Its random waits keep a net from forming, and nothing said so. |

## Choices

**Turns keep their lengths.** A one-frame modem keys up for each frame, so a turn of five frames needs four more key-ups. A setting, or a bit in the call, could have lengthened the turns.
The first must be the same on every node, and both make one net's modems all of a kind. Instead the station puts less in its turn, and asks for a longer one. The wire is unchanged.

**The queue is the driver's.** `meshcore::Queue` gives the modem a frame when it reports the last as sent. The simulator uses the same code. A report that is overdue drops the frames that waited for it, as their turn has passed.

**Not every modem is pinged.** The plan was to ask each whether it is MeshCore's. That question is a hardware frame, which a NinoTNC reads as a change of mode (from memory, and a compatible firmware's notes), and that is a likely modem for FM.
So only a modem whose address has a tuning is asked. Any other is recognised by its first report, which costs part of one burst for each connection.

**An RNode is asked four times, a second apart,** as opening its port may restart it. Persistence and the TX delay go at once, since its commands of those numbers need four bytes.
A modem that seemed plain is asked once more if it says anything strange. An RNode that is switched on later than that, behind a line that stays open, can still be sent the settings once before it speaks.

**A reboot is found by asking for the tuning each second.** Setting it blindly every 5 s would restart the receiver in the middle of frames.
So after a reboot behind an open line, frames can go on the boot tuning for up to a second.

## Figures

A relay and five radios on real processes, with emulated MeshCore modems that lose 30%. Each column is one or two runs.

| | before | after | a modem with a queue |
| --- | ---: | ---: | ---: |
| frames refused | 49 and 52% | 0 of 244 | 0 |
| an evacuation of 23 B is confirmed, s | 3 to 4 | 1.5 | 1.5 |
| of 300 B | 4 to 6 | 2.5 | 3 |
| of 980 B | 26 to 45 | 19 | 16 |

In the simulator, on two teams of five crews of ten, the p99s of applied and confirmed were 2.2 and 5.2 s, with every promise kept. A trial of the old node on that medium had 7.4 and 53 s, and plain modems have 1.0 and 4.1 s.
When such a caller cuts into a round, stations that have yet to hear it start their turns between its frames. So an order that cuts in is sent as if two more copies would be lost.

The swarm's `--radios` is far from passing. Of seeds 134100001 to 134100008, two were wrong and five late. They keep their loads, which were drawn for 20 kbps. None was traced.
