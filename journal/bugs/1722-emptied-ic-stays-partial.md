Status: open

# 1722: An emptied `ic` gives partial roll calls for over a minute

## Found by
[The outside check](../outside-check-release.md#the-repeat), once, on links. We don't have the record of that run.

## How it showed
`ic` had lost its disk. After 61 quiet seconds, some of its roll calls were still `partial`.

## Cause
Not traced. These searches were made in the simulator:

| search | roll calls still `partial` on a post |
| --- | --- |
| 150 runs of 70 random orders, moves, cuts and lost disks, each ending with an emptied `ic` | none |
| 40 seeds of [one scenario](1723-29.toml) of 80 nodes and 99 orders, which ends likewise | none |
| Swarm seeds 1720001 to 1720400 | in 23 seeds, each of which moved or retired a unit |
| Those 23, after `15fe0716` | in 2 |

So that commit may have fixed it, if the outside run changed the tree. In seeds 1720062 and 1720374, `ic` lost its disk or went back to an old one, and still gives a retired unit as out of reach.
It may lack the word that the unit had saved its retirement. The checker does not judge a needless `partial`, which is why no swarm had shown these.

The checker now requires whole roll calls at the check, and both seeds pass. [Bug 2116](2116-a-word-that-is-never-offered-again.md) was one cause of `partial` for good. A retired relay whose word is lost is named in a doubt since bug 2011.

A later attempt used real processes, as the first sighting had: 32 nodes with a deputy, on emulated links that lost 30%. Each run had 40 random orders, cancellations, moves, cuts and lost disks, and a team that moved away and back, and then emptied `ic`.
All its roll calls were whole 4 to 7 s later, in four runs at `431e3c65` and four since roll calls follow departures. Twenty more seeds of the scenario above left none `partial` either.
The dead link's advert of [1581](1581-finds-on-real-processes.md) could also keep roll calls `partial` for 300 s, and has since been fixed.

At `578d68a4`, four draws of that scenario kept every promise, and no roll call was `partial` at the check.

The first sighting is still not traced, so this stays open.

## Test
None.
