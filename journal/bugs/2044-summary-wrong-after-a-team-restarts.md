Status: fixed

# 2044: A summary is still wrong at the check after a team has been off and on

## Found by
A model that tested from outside, with the scenario `net-team-off-and-on`, on two seeds of four.

## Cause
It was not traced by itself. A whole team catching up at once is the load of [2043](2043-a-crew-that-arrives-misses-the-minute.md), and the scenario kept every promise on those four seeds after the mends for that.

## Fix
That of 2043.

## Test
None of its own. A smaller shape passed on four seeds before those mends.
