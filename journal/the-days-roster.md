# The day's roster

## The problem
A fire's check-in list is made afresh each morning. With verbs for single changes alone, someone would have to work out hundreds of differences by hand, and each one missed is a person
outside an evacuation. `enrol --roster` does that. Only the chosen options were built; the others were weighed.

## A client, not a call
The verb reads `units`, the roster and the standing reassignments, plans, and makes ordinary calls. One call that took the whole file would be atomic, but a request is limited to 16 KiB, and the
folders are on the client's disk anyway. Instead each step leaves a valid incident, and the next run plans from what is there.

## Which unit is which
| option | verdict |
| --- | --- |
| by name alone | Wrong. The parser gives `Crew 1` its parent's name only on a day when the file has two. When a second arrived, the first would look missing, and its people would be sent to a crew with no relay |
| by its path | A move would look like a retirement and an addition, with new keys for everyone |
| by shared devices alone | A new crew that is formed from an old one's people would be taken for it |
| by name, with evidence (chosen) | The same parent counts first, then a shared device, then the name alone. Names are compared as they are spoken |

A name that turns up under another parent with none of its devices may be a move or a stranger. The verb refuses, and says how to settle it.

## Being killed
The one step that can't be planned again is an addition whose reply was lost: the node is in the incident, and no folder has its key.

- A key made from the name needs no state, but collides when a unit is retired and comes back.
- To replace whoever has no folder would shut out every radio whose folder was moved, not copied, to it.
- The verb instead syncs a note of the one addition under way, with a random key. That costs one more fsync for each addition. The test drops the reply in a proxy, so it hits that gap every time.

## Steps that wait
A device that obeyed a move to a crew whose relay is still in its box could be reached by no one. So the move waits until the post has a summary of that crew with an age, or a present member.
The first version went by the age alone, and a test showed that a running crew can lack one for the first seconds after a start.

## Ports
`init` gives a bare IP address `--base-port`, which no shared file records. To assume 17000 would re-address every relay of an incident on another port, and cut it apart. A bare address therefore keeps its unit's port.

## Cost
[The field guide](../docs/roster.md#the-mornings-roster) has the times. An addition took about 0.2 s of CPU among 42,000 folders. That was not profiled, but each one lists them all twice, to find a namesake in any letter case.

Of 51 ways to save or alter one sample file, 28 gave the same plan, and one more only added a note. Twelve changed a name on purpose, and gave another plan. Ten were refused with their cause.

## The test of a changing tree
`season.rs` cuts a team off by freezing its processes, as the tests have no emulated radios. Every device sends up to ten positions a second throughout. The test's last check is that some were saved,
and it caught the first version, whose reports were all malformed. The seven tests take 28 s and 10 core-seconds on a loaded machine.
