Status: fixed

# 2305: A message's receipt changed with no new revision

## Found by
Reading, and a model that tested from outside.

## How it showed
A message turned `stale` and `partial` when a unit went out of reach, turned back, and lost a revoked radio from `pending`. The revision `messages` stayed the same each time, so a page that waits for it kept the old receipt.

## Cause
That revision counted only new messages and receipts. The reply also follows from the roster, the tree, and who is in reach.

## Fix
All of those raise it. A change of reach now raises `status` too, which has `in_reach`. The test did not show that half, as other changes came with it each time.

## What failed
Nothing.

## Cost
Clients that follow messages or the status read them a little more often.

## Test
`api_waking::a_far_break_and_a_revocation_raise_the_revisions_of_the_status_and_of_messages` failed without the fix. The random histories in that file now read messages too.
