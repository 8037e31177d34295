Status: fixed

# 1000: A change that changes nothing is never answered

## Found by
A test from outside, on real processes.

## How it showed
`PUT /v1/units/d1-s1` with its present parent got no reply in 40 s.

## Cause
The post signed nothing. But a reply leaves with its batch, and a draft with no rows starts none. Until then every write had had a row.

## Fix
A draft that has a reply and no rows saves the meta record. That holds for any kind of write. Such a move is now signed all the same, as the other post's unseen move would otherwise win with no alarm. A repeated retirement is not.

## Cost
One fsync for such a request.

## Test
`units::a_change_that_is_made_again_is_answered_and_adds_no_record`. It was written with the fix, and not run without it.
