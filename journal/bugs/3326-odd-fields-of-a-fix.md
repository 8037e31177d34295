Status: open

# 3326: Some odd fields of a fix are ignored where they should be refused

## Found by
A model that had not written the code, [on real processes](../outside-check-void-records-and-fixes.md).

## How it showed
- A `latest_uptime_ms` before `uptime_ms` is ignored, and an `error_m` of `Infinity` counts as none. Either fix can spare a radio an order to an area.
- A mayday with no source shows an old point with the age of the call.
- `estimated: null` is refused, even in a mayday, though the other new fields take null.

## Cause
It is not traced.

## Fix
None was tried.

## Test
There is none.
