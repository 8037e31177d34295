# Why a division on nets confirms slowly

## The problem

On `1x40x5x10` with nets, and with teams, crews and devices cut off for 300 s, confirmations took 10 s at p99 where the first target is 5. Eight deliveries were late.
On six teams with the same steps, I listed the slow confirmations by order and crew. Nearly all came in the minute after a return. I then logged every letter and broadcast on those nets.

## What the logs showed

| cause | evidence | mend that was built |
| --- | --- | --- |
| Devices turn to the standby as their crew returns, and both callers send the backlog. | On the worst net, the standby took 840 B/s for 85 s, the head 1,050 and all devices 480. | A child with a live parent waits ten periods, or 20 s, before it turns. |
| Orders are sent again in every burst while a station's count of missed turns stands at two. | One device was sent the same orders three times in 6 s. | A backlog waits for the station's answer. |
| An evacuation cuts short the broadcast of the earlier orders that it must wait for. | 1,132 B were sent again. | It does not cut in behind more than three of them. |
| A routine comparison finds what is on its way. | Probes took over 100 B/s of payload. | It pauses while the net is crowded. |
| Receipts also go to a standby that is only watched. | They were 141 of 557. | They are held in reserve. |
| An absent station's turn every 8 s keeps it from knocking. | One device was heard 23 s after its return. | It knocks after such a turn. |
| A lost report of presence waits 18 s for the next. | A device showed a live crew-mate as absent. | It goes again at once. |
| A station sends empty turns, probably as its acknowledgment has outgrown them. | It was sent 40 kB of the same cards at the start. | It asks for a longer turn. |

With them, `devices_of_four_crews_on_one_slow_channel_show_as_present` failed, so they were withdrawn for a time. [The cause was older](net-overload.md#the-test-on-a-shared-channel), and they are back.

## Figures

Each row is one run of `sim` on the division. Times are p99 in ms, for evacuations of everyone. No mend was measured by itself.

| | not ready after 120 s | applied | confirmed | mayday | late results |
| --- | ---: | ---: | ---: | ---: | ---: |
| without the mends | 11 | 3,417 | 10,002 | 9,159 | 17 |
| with them | 9 | 2,781 | 7,408 | 8,000 | 1 |
| and with longer rounds | 49 | 3,252 | 69,003 | 6,550 | 1 |

No run had a wrong result. The last late one is one device's telemetry, which was not traced. Nor was the median confirmation, of 3.1 s on 40 teams and 2.2 s on six.

## What failed

- The third row has rounds of 1.6 s on a crowded net, broadcasts of orders of 3 kB, and a caller that holds a backlog back once it is 3 s ahead of its stations.
  On [an overloaded crew](bugs/1550-nets-that-do-not-recover.md) that cut the violations of eight seeds from 20,177 to 7,230, but none passed, and the division started more slowly.
- Keeping children with a returned head for 60 s changed nothing there.
- I expected the empty turns to explain the slow start. Nine nodes were still not ready.
