# The outside check of the release

The simulator's checker was written by those who wrote the node. This check asks whether the manual's promises hold for a client that knows only the manual.
A model that wrote none of the code, and read neither `crates/` nor the code in `audit/`, wrote its own radios, client and judge from the requirements and the docs.

**The check does not pass.** No saved order or critical event was lost, and no order was applied twice or falsely confirmed. But it found the wrong answers below, and all six of its full runs on nets missed the 60 s. These results are from before the release's last fixes.

## The promises

| promise | what the judge asks of the replies |
| --- | --- |
| 1 saved | A confirmed write survives on a kept disk, a refused one never shows, a key gives one id, and a full disk still takes orders and critical events |
| 2 critical | Each reaches every ancestor once, and within 60 s of a path. A mayday is listed until it is cleared, and not afterwards |
| 3 telemetry | Events and ranges cover all that was saved, with the true values and extremes. The last position is exact |
| 4 delivered | A standing order is in each target's inbox within 60 s of a path |
| 5 once, in order | No `applied` comes twice, on any disk, or out of order, after its expiry, or to a stranger. A device moves only when told |
| 6 cancel wins | No order follows its cancellation or stands again, and the cancellation reaches whoever had the order |
| 7 true acknowledgments | Each receipt, answer and confirmed cancellation is borne out on that device. A whole roll call adds up and names everyone. A wait exits with 0 only on one |
| 8 converged, 9 exact | After 61 quiet seconds, every node's roster, orders, maydays, digests and sums equal those worked out from the writes |
| 10 counted once | No device is listed twice, dropped for silence, or present after 63 s without a path |
| 11 true age | No event, message, mayday or position looks younger than it is |
| 13 caught up | A list that is neither `stale` nor `partial` lacks no order or mayday of over 80 s. What a kept disk has shown is not lost |
| the tree | All nodes come to the tree that the posts asked for, and the rules above hold through each change |
| the deputy | Both posts order, cancel, clear and change the tree, and both are held to the rules for `ic` |
| nets, NAT | All the same rules |
| areas and lists | Those inside or with no fix get the order, those well outside do not, and `outside` is true |
| messages, nearest | A message reaches each unit above and each mate once. `received` and `pending` are true. Distances are true and sorted |
| the record | It has each showing, receipt and mayday, at a true time, with a `gap` at each restart |
| 12 bounded, 14 authentic | Not judged. One scripted run saw orders beyond a unit's authority refused |

## Method

An incident is `2x2x3x5` with a deputy, which is 80 processes. Each has its own small tmpfs as a disk. Links carry 20 kbps and lose 30%. Nets are KISS modems on
half-duplex channels with carrier sense, on which all members hear each other. Holders turn their knobs within 2 s of what `status` says.

Devices report from never to four times a second. Orders, cancellations, answers, maydays, bursts of 20 critical events, messages, moves and repeated keys come in waves.
For 125 s, a fault starts every 4 s on average, in any tier and on either post: a kill, a pause, a cut, a one-way link, or a disk that is old, empty, full or unwritable.
Nets get half the orders, and a fault every 7 s. Runs with tree changes also add, move, replace, retire, enrol and revoke. Then all is mended, and every node is read after 61 quiet seconds.
That happens twice, and a last read follows 60 s later. The check is five such runs at once: links and nets, each with and without tree changes, and links with `ic` and two teams behind NAT.

Every call and reply is recorded, and the judge reads only that record and the list of faults.

### The judge can fail

The check plants 28 lies in a real history, one at a time, such as a receipt with no inbox entry, a lost event, or a sum that is one too high. Each must break its own rule, and all did.
By accident, the first run's radios carried nothing between units, and the judge failed it on over 30 rules.

### Mistakes of the check

- Three rules were wrong, and were corrected after their first run. One took a device's own clearing for an invented event, one compared a read with later answers, and one timed the wrong start of a device.
- The first run of 140 nodes was void, as the emulator had no sockets for added nodes. It was repeated on the same seed.
- In three runs a device showed a cut-off crew-mate as present after 63 to 68 s. The promise binds only ancestors, so those are not counted below.

## Results

There were 17 full runs of 80 to 154 processes, on `2b59eb23` and `c56a302f`: 11 on links and 6 on nets. They made 1.31 million calls, with 1,584 orders, 5,926 critical events and 1,093 messages,
under 788 faults and 169 changes to the tree or the roster. The judge made 11.4 million checks.

| find | on | seen |
| --- | --- | --- |
| A device that works directly for a division is stranded when that relay is replaced at a new address, and gives no doubt | nets | once. On links it found its way back |
| On `ic`, the roll calls of a team's orders are still `partial` after 125 quiet seconds. Each time, the team had moved to another division, gained a crew, and moved back. The two moves alone do not cause it | links | 3 of 6 runs with tree changes |
| A cancellation reached a newcomer 146 s after its move, as in bug 820 | nets | once |
| A crew of 11, or of 21, has not recovered 125 quiet seconds after its head was cut off for 59 s. Members lack orders and maydays. In the larger, the standby still sent more frames than the head | nets | once, and in a scripted run |
| After units have moved, an emptied or new relay is `catching_up` for over 200 s | nets | twice. No run on nets with tree changes had converged by its end |
| A whole roll call lacks two newcomers, though their links to the crew were up 8 s before the moment that it gives | nets | once |
| Outside the division of `to`, a message's `pending` is wrong and not `stale`. It can be empty while a member lacks the message ([1610](bugs/1610-receipt-in-another-division.md)) | both | several runs, and a scripted one |
| A message to `ic` is `received` when only the deputy has it | both | often |
| A stale roster on an emptied `ic` gave a code as a single resource's crew, in three reads | links | once |

The run with NAT showed nothing else. Nor did scripted runs on links of a blackout with mixed disks, of conflicting moves by parted posts, and of a stolen team relay, whose replies were read without the judge.

## Where the manual misled

- It said that those who work directly for a unit go with it when it is replaced. On nets they do not, if its address changes.
- It said that `received` means that the node of `to` has saved a message. For `ic`, either post counts.
- It said that only `ic` enrols and revokes, and that any other node gives 409. The deputy does both.
- Only the console's page said that a device's own clearing is a critical event, which a summary then counts.
- The page on security spoke of being off shift, which was not built.
- It did not say whether the 28 bytes in a net's `mtu` take air time. These radios charge 4.

## Not covered

- Power cuts and failed syncs: a killed process loses no write on a tmpfs. Nor damaged stores or jumps of the clock.
- Memory, the limits on sizes, and anything that takes over eight minutes, such as sweeps and outages of 30 minutes.
- Forged or replayed packets, a stolen post's revocation, and two radios with one name.
- Voice, hidden stations and shared channels on nets. A NAT that rewrites addresses: this one only dropped all but answers.
- The console, TAK, the stream, GPS, roster files, archives and upgrades.
- Deadlines during a fault are judged only for devices that stay put, on paths by parents and standbys. Presence and the other lists are sampled, so a short wrong answer can be missed.

## The repeat

Twelve runs on a development build of `6a48c910` had 544 faults and changes. Again no saved order or critical event was lost, and no order was applied twice or falsely confirmed.
All six runs on nets missed the 60 s. The false receipt of a message and the stranded single resource came again.
Two finds on links were new. An emptied team never showed a message that its device sent 2 s after that restart ([1721](bugs/1721-emptied-relay-hides-a-message.md)), and an emptied `ic` had roll calls that were still `partial` after 61 quiet seconds ([1722](bugs/1722-emptied-ic-stays-partial.md)).
