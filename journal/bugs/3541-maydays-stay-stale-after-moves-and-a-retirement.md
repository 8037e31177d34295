Status: open

# 3541: Lists of maydays stay behind after moves and a retirement

## Found by
One of the 53 scenarios that showed [3540](3540-issuer-releases-a-retired-radio-that-stays-on.md), with [seed 420000045](3541-420000045.toml). It fails in the same way on `389950af`.

## How it showed
Both posts moved teams that had open maydays, radios changed crews often, and an added team was retired as gone. A minute after the last fault, a division and a moved team still gave their maydays as catching up.

## Cause
It is not traced.

## Fix
None was tried.

## Test
`open_3541_lists_of_maydays_settle_after_moves_and_a_retirement` is expected to fail.
