Status: fixed

# 2007: A radio on a full disk was spared inside an evacuated area

## Found by
A model that tested real processes from outside: the outside case `rests/full_disk_spares_a_radio_inside`.

## How it showed
An engine's disk filled, and it drove 500 m into the area. It showed no order, and was `outside` on a whole roll call.

## Cause
It judged by saved fixes alone, so its last one spared it for 60 s. A stalled disk did the same.

## Fix
A fix can bind a radio from the moment that it is given, and only a saved one can spare it. A radio that has had to refuse a fix counts as having none, until it saves another.

## What failed
Letting unsaved fixes spare a radio too was weighed. But a repeated write can't be told from a new one until the disk answers, so an old fix could pass for fresh.

## Cost
One refused fix gives the order to a holder who is far outside, with `maybe_outside`. A lasting fault did that within 60 s already.

## Test
`audiences::fixes::a_radio_that_has_had_to_refuse_a_fix_is_bound` and the test after it failed without the fix.
