Status: fixed

# 2008: A late fix was dated by its saving

## Found by
A model that tested real processes from outside: the outside case `fireline/late_fixes_spare_an_engine_inside_the_area`.

## How it showed
An engine's fixes came 9 s late, and said so. It was told 140 m inside the area, and `ic` gave such a fix as 2 s old.

## Cause
`uptime_ms` was used only to decide whether an event had a date at all.

## Fix
Telemetry is dated by `uptime_ms`. Every age that follows from it is then true too.

## Cost
None was measured. The codec already takes dates that go backwards.

## Test
`audiences::fixes::a_late_fix_is_as_old_as_it_says` failed without the fix.
