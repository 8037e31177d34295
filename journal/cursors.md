# Cursors against the comparison

## The problem

A new session forgets what the peer has, and finds it again in two to four round trips. A throwaway model had cursors far ahead on a shared channel, where each trip is a turn.

## What was built

One design is [the comparison on all tiers at once](catching-up-at-once.md). The other adds cursors to it:

1. A node stamps each card, command and receipt when it changes.
2. Each end remembers when the link was last level. In a new session or role it sends all that it has stamped since 5 s before that.
3. The first probe is one digest for each section. Only a match ends the section.
4. Otherwise the ranges are compared, once those records have crossed. That covers old, empty and damaged disks.

Stamps and cursors were in memory, on the end that kept running. The model saves them with the records, which also serves when both ends restart, and resends nothing that was saved. That form was only weighed.

## Results

A head is off for 8 or 20 s. The figures are means of four seeds: seconds until it is current, and the bytes on its links in the first 30 s.

| head | design | seconds | probes and verdicts, B | records, B |
| --- | --- | ---: | ---: | ---: |
| a division of 48 devices, on links | `fb8f5ff4` | 7.2 | 2,502 | 8,311 |
| | **comparison** | 4.8 | 2,425 | 7,426 |
| | cursors | 5.9 | 1,778 | 10,494 |
| a team of 30, on nets | `fb8f5ff4` | 28.8 | 1,756 | 5,500 |
| | **comparison** | 14.6 | 1,568 | 5,035 |
| | cursors | 16.7 | 2,401 | 5,499 |
| a crew of 10, on nets | `fb8f5ff4` | 62.5 | 575 | 3,868 |
| | **comparison** | 55.8 | 587 | 3,255 |
| | cursors | 61.2 | 435 | 2,832 |

Nets changed in other ways after `fb8f5ff4`. The crew's runs with cursors ranged from 27 to 80 s, so that difference is chance.

## Why the comparison was kept

Cursors were no faster in any case, and need memory for each changed record. They were committed and reverted.

The model left out detours. While a head is off, its children use the standby, so the head gets most of their news from above, and a cursor sends it again from below.
We infer that from the bytes, and did not trace it. In one traced run of the crew, the stations first reached their head 18 to 35 s after its start, and the last turned to it after 54 s. No way of comparing shortens that.
