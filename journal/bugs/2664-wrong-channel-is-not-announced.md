Status: fixed

# 2664: `maybe_wrong_channel` appeared, and the stream did not say so

## Found by
A model testing from outside, on real processes.

## How it showed
In two storms on nets, the doubt appeared four times with no `changed` that named `status`.

## Cause
The doubt comes with time alone, and the review of revisions did not look at it.

## Fix
The doubts of channels are part of the review's digest of links.

## Cost
Each review works out the doubts of at most two radios. Nothing more is sent.

## Test
`api_waking::a_doubt_of_the_channel_raises_the_revision_of_status`.
