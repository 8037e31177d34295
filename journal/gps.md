# A device's own fixes, from gpsd

## The problem
A device had a position only if some other program posted one. A lost fix must age on command's map, and must never be sent again as new. A radio's wall clock may be wrong by years, so the fix's own date proves nothing.

## Options
| option | verdict |
| --- | --- |
| Read gpsd's stream, as its clients usually do | Weighed only. Reports lie in the socket through a pause or a sleep, and then look new. The TAK gateway had that very bug twice ([309](bugs/309-old-fix-passes-for-new.md), [711](bugs/711-sleep-makes-an-old-fix-new.md)) |
| Poll once a second, and take a fix whose time differs from the last poll's | Built. Such a fix is no older than the earlier poll, and the node is told that time. It costs one poll's wait after each connection |

`gpsd_proto` has the report's type. It has no poll, so the two commands are ours. `gpsd-json` was not tried, as it has had only a first release.

## What surprised us
With `gpsfake` and Debian's gpsd, a poll between two sentences showed a full fix for a receiver that said it had none. Its `GGA` had quality 0, but also a point, an altitude and eight satellites. The `RMC` that followed put that right.
So a fix now counts only if the poll before had one too. A real receiver's sentences come close together, so two polls in a row should seldom fall between them. If gpsd does say "fix" twice, we have nothing else to go by.
The test's lost receiver reports two satellites, and so does not show this.

A model that tested it from outside then stalled a mock receiver for 20 s, as a Bluetooth link may, and let its queued reports follow. Each differed from the last poll's, and so passed for new.
The node now also keeps the least lag that it has seen between the receiver's clock and its own, and dates a fix by that. A lag that is there from the first report can't be seen.
