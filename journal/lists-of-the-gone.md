# Lists of those who have gone

It also fixes [3302](bugs/3302-divisions-keep-every-move.md). It was first kept as a patch, for want of time to run the suites with it, and the figures below are from that build.

## The problem

An emptied post gave no roll call until it had fetched every unit and radio that had ever gone home ([2100](bugs/2100-retired-teams-keep-an-emptied-post-catching-up.md)). That took 208 s after 400 teams.
A new radio fetched the same records of its division, which [by count](day-120.md) is ten minutes of air on day 120.

Those records could not simply come later, for three reasons.

- An addition or an enrolment that overtakes its retirement brings a unit or a radio back to life.
- A post that lacks them can give a new unit the id of a retired one. By count that is one crew in seven late in a season.
- Both ends of a link must agree on which records may wait, and only one of them may have the retirement.

## The rule

Once a division has 128 units and radios that its post has retired and that have gone home, the post signs one more change to the tree, which lists their ids. The list retires them too.
Every comparison of that division has the lists with its orders. The records that a list covers come with a unit's history, behind the picture, and a device is not sent them.

- A post lists only what its own key has retired, and no revocation keeps a list. So a thief's retirement can still be undone by itself.
- It lists no one whom an order, a roll call or an open mayday names.
- A record keeps its place if anything that is still here needs it: a serving crew's former team, or a retired crew in which a radio has turned up. The end that knows of the use lists the record, so it crosses even if the other has nothing.

## Options

| option | why it was taken or not |
| --- | --- |
| Send the additions later, and the retirements first | The retirements alone still grow with the season. By count they take 30 s for 400 teams. |
| Send all later, and refuse new units until then | It needs a new flag in every advert, and a receiver must still hold back each addition until its retirement has come. |
| The division tells the post which ids have gone | It is unsigned, so a captured division could hide another's units from an emptied post. |
| One list that each later one replaces | It would cross the division's links whole at each retirement. |
| **Signed lists that only add up** | They are ordinary changes to the tree, so disks, comparisons and revocations need nothing new. |

Only the last was built.

## What failed

- The history first went in the class of backfill, which a saturated link never serves. The comparison would then never have ended. It goes with the archive, which has a share of the air, and a neighbour's word does not wait for it.
- A list can overtake its retirements, which are then no longer passed on. A device kept 14 additions for good, as it dropped history only by its retirement. A list now serves for that too, and goes to every node.

## What it gains

The first row is on real processes over emulated radios. The others are simulated, on the usual link. Each is one run.

| history | node on an empty disk | before | after |
| --- | --- | ---: | ---: |
| 400 teams of five crews | `ic`, until its roster and a roll call are current | over 90 s | 7 s |
| 100 teams of two crews and 20 radios | `ic`, until its roster is current | not run | 4.6 s |
| | the deputy | | 1.5 s |
| | the division | | 9.1 s |
| | a team | | 9.4 s |
| | a crew | | 11.6 s |
| | a radio | | 9.9 s |

The second history has 2,400 records, which by count take over two minutes to cross a link. Each node's roster and a new roll call stayed current while they came.
After 60 such teams a radio holds 10 changes to the tree, where a post holds 250.

## What is left

- No node's memory is bounded by this, but for a device's changes to the tree. A unit still fetches and keeps its division's history, and a post keeps all. The season's benchmark was not run again.
- The lists themselves grow by one for every 128, which by count is about 80 in a division's season.
- A whole division's retirement is on no list. Nor is a retirement by a post's earlier relay, so after a post has been revoked its history is part of the picture again.
- A new radio still fetches the enrolments of its whole division's serving radios.
- The swarm retires too few to draw a list. With a list for every retirement, 55 of its scenarios had one made before their faults began, and none failed.
