Status: fixed

# 1740: A reading of unknown age is not sent again after a restart

## Found by
Swarm seeds 1584898, 1585430 and 1742919, at `9f440dfe`.

## How it showed
A radio ran for under a second, and was killed. All the telemetry of that start came whole afterwards, except its first event.

## Cause
At a start, a device takes the last three minutes of its history back into memory, to send again. It chose those by the time of each event, and so passed over any that has none.
An event has none if its sensor says that it is old, or if it comes in a start's first millisecond, as here.

## Fix
History is in the order of saving, so an undated event is old only if a later event is. The others are sent again.

With that, `season::attic` found one track in both the usual table and that of old ones on a crew. The usual row hides the other, so no answer was wrong. A move of old tracks now deletes such copies.

## Cost
A radio whose readings are all undated offers up to 1,500 of them again at each start, in the lowest class.

## Test
`regressions::readings_of_unknown_age_come_whole_after_a_restart`, which failed without the fix.
