Status: fixed

# 2767: A feed with only a token forgot its alerts at the upgrade

## Found by
A model testing the fix of 2762 from outside, on real processes. That fix caused it, and was never released.

## How it showed
A division's feed ran beside `incident/` with only `--api` and `--token`. A mayday was cleared while the feed was upgraded, and its alert was never cancelled on the server.

## Cause
The fix of 2762 gave such a feed a folder of its own, and left its memory in the folder of `ic`.

## Fix
A feed that has no memory yet moves the one from that folder, if it was kept under the feed's own token.

## Test
`test_a_feed_takes_along_what_an_earlier_release_kept_in_the_folder_of_ic` in `interop/test_tak_two_feeds.py`.
