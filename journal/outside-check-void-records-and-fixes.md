# The outside check of void records and fixes

A model that had written none of it tested [void records](void-records.md), [fixes](fixes.md), [the salvage](salvage-in-place.md) and the phone's unsent writes.
Most runs used a build that turned out to lack `e176853c`, and may have lacked other changes of that day. Those marked as repeated used a build with all of them and the fixes below.
It used real processes of the development build on one overloaded machine. Links were emulated, with 30% loss and 20 kbps, but 4 Mbps for the salvage. Each incident had under 20 radios, so this says nothing of scale.

## Void records

Each history had 12 nodes and a deputy. A stolen `ic` did two to five things, drawn from enrolling, replacing or revoking a radio, replacing, adding, moving, retiring or readdressing a unit, and clearing a mayday. Its relays ran, and cleared maydays too.
A division was sometimes cut off meanwhile. One post then revoked it, or both did while apart and only one kept an honest deed. Up to five nodes restarted, on kept, old or empty disks. In the later histories the deputy also ordered, reassigned and revoked during the theft.

| promise | check |
| --- | --- |
| A void deed counts as never made | every unit ends with the first tree. So does its roster, but after an honest move or revocation only the posts' rosters were compared |
| No true radio loses an order | it has a last evacuation, with a whole roll call, and each that named it during the theft |
| No true radio loses a mayday | both posts list those from before, during and after. The radio and its chain list those that the thief cleared |
| No revoked radio gets a later order | its inbox lacks the last evacuation |

Of 31 histories, 30 were right. One left two true radios with no link, which was [3011](bugs/3011-radio-stays-at-a-thiefs-address.md) on a build from before its fix. It was first recorded as a new bug, in error.
That history and four others were repeated, and were right. So were 15 repeated runs of 3011's steps, eight of them with a kept deed, which the earlier build failed every time.
In 28, a radio that had been told of its revocation or retirement was restarted. In the last three none was, and the thief's relays gave orders too. A stolen deputy was not tried.

## Fixes

| promise | tried | found |
| --- | --- | --- |
| A point that is by hand, old or bare spares no one | 14 series of points, and a control | [3321](bugs/3321-old-point-of-a-mayday-spares-a-radio.md), [3322](bugs/3322-undated-fixes-push-out-a-point-by-hand.md) |
| Bad input gets a clear error | 31 odd values of the five fields, in telemetry and in a mayday | each was taken or refused by name, and no node stopped |
| A mayday follows only its source, and no age is too low | 11 histories of four rounds of restarts, moves and cuts, with 32,894 reads | none drew it at the radio or looked too new. [3320](bugs/3320-deputy-does-not-follow-a-source.md), [3324](bugs/3324-restored-radio-shows-its-callers-old-point.md) |

These went through the API, and not through the TAK gateway. Three things were left as they are:

- `estimated: null` is refused, even in a mayday, though the other four fields take null.
- A `latest_uptime_ms` before `uptime_ms` is ignored, so such a fix can spare a radio.
- An `error_m` of `Infinity`, which is not JSON, counts as none, so such a fix can spare a radio.

## The salvage

Twelve radios, out of range, each had a byte of their telemetry spoilt and their disks filled. Each was killed six times around its salvage while it took maydays, and three had `data/draining` spoilt too.
All 2,263 acknowledged critical events and 12 messages then reached `ic`, and every inbox kept its 60 orders. Four were repeated, with the same result.

## The phone

Two tabs gave one mayday and the last answer, through reloads. A mayday whose reply was lost was not raised again after its clearing. A refused token or a proxy's error lost one ([3323](bugs/3323-phone-drops-a-mayday-when-its-token-is-refused.md)).
A radio that was paused for 38 s under two tabs saved one mayday. Each of these was run once.
