Status: fixed

# 313: A position placed by hand is never sent

## Found by
A model testing from outside.

## How it showed
A firefighter placed themselves while the radio rebooted, or with a slow clock. The handset went on reporting the point, and it
was never saved.

## Cause
Such a point counted only when it differed from the last report, whether or not that one had been saved.

## Fix
It counts until the node has confirmed that very point. It also counts as a fix, so that two handsets placed by hand don't take
turns.

## What failed
Saving it each time would make a point that no one has touched for hours look fresh.

## Cost
A point that is saved late is dated from then.

## Test
`test_a_point_placed_by_hand_is_offered_until_it_is_saved` in `interop/test_tak_places.py`.
