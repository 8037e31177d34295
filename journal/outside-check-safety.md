# The outside check of safety, routes and leaders

A model that wrote none of these features tried to break them for about 20 minutes, as a user of the command line and the API. It read the requirements and the manual, and nothing in `crates/`.
It ran real processes of `79721b0f` on loopback, in incidents of 3 to 10 devices. Radios were emulated, and links had 20 kbps and lost 30%. The machine was overloaded, so no deadline was judged. The scripts are not kept, and each bug's file has its steps.

**The check does not pass.** It found six bugs. Three of them can show someone as safe or accounted for who is not.

## Promises and results

| Promise | Tried | Result |
| --- | --- | --- |
| Only a person says `safe`, and each target is in one list | 4 random runs, with 2,648 roll calls read | held |
| A later answer ends `safe` | the random runs, an old disk, moves to another division, and a relay's full disk | held |
| A fix in the area withdraws `safe` | own, old and empty disks, in contact and cut off, and after a move or a new radio | [3581](bugs/3581-safe-outlives-a-fix-after-a-lost-disk.md), [3582](bugs/3582-safe-after-leaving-the-issuer.md) |
| No one with an open mayday is safe or accounted for | after moves, a lost disk, a revocation and a new radio, and with `ic`'s disk full | held on the posts. [3582](bugs/3582-safe-after-leaving-the-issuer.md) on the issuer |
| An `unable` that its writer did not know ends an account | 5 ways, such as on the old route and after a lost disk | held |
| `--wait safe` exits with 0 only on a whole roll call with everyone out | on 4 nodes that see a part, behind a cut, on a replaced order, and with revoked and retired targets | held, but for the false answers above. [3584](bugs/3584-leaders-wait-drops-those-not-safe.md) misleads |
| A radio always shows a route, and never the old one as cancelled | the random runs, and 7 scripted ones with rivals, expiries, crossed cancellations and old disks | [3583](bugs/3583-expired-replacement-shows-as-cancelled.md), [3585](bugs/3585-crossed-cancellations-end-an-evacuation.md) |
| A replacement follows those who have left | a moved radio, a moved team and new radios | held |
| A leader acts only for the unit | 14 calls beyond it or beyond a leader's rights | each was refused |
| The right ends | a removal with a request waiting, old disks on both the radio and the relay, a revocation, and 3 moves | no order was given |
| A request is given once, and not after five minutes | a lost reply and an emptied relay, a cut radio, and a relay paused for 5 minutes, once each | held |
| A unit's orders come in order | 4 runs of waiting evacuations, and 32 pairs of an account and its removal | [3580](bugs/3580-leaders-requests-change-order.md) |
| Bad input changes nothing | about 40 calls | each was refused |

Each random run had 8 devices, a deputy, 72 random acts and 24 faults, and tried two changes of route. The acts were answers, fixes, accounts, maydays and moves. The faults were cuts, and restarts on own, old and empty disks.
Every radio sent telemetry about once a second. Roll calls and inboxes were checked throughout, and against each person's last act after each of three heals. These runs found nothing: every find came from a scripted case.

## The whole story

It was played once on links and twice on emulated nets, with 6 devices and a deputy. A supervisor evacuated an area of his division from his radio, and changed the route. Four people answered `safe`, one radio died inside the area, and one person was `unable`.
The deputy accounted for the dead radio. `--wait safe` exited with 3 until the last person was safe, and then with 0. The record on `ic` had the orders, their leader, the zone, the answers and the account. The first run on nets showed 3584.

## Not tried

The console, TAK and the alarm; accounts of a kind that exists; the roster's column `leads`; stolen relays; large incidents; and, on nets, any fault but one dead radio.
