Status: fixed

# 732: A side's members depend on whether a card or its enrolment came first

## Found by
`Node::check()`, in five of the scenarios that once failed: 81305, 120914, 128596, 401325 and 1100750. Each has an enrolled radio that moves.

## How it showed
A node had a radio's card, and not its enrolment. The radio was a member of the node's side, but would not have been if that side had been worked out afresh. No wrong reply was seen.
The two ends of a link work the members out separately, so they could disagree on whose events and receipts they compare until the enrolment came.

## Cause
There were two rules. Following a move counted the radio wherever it went. Working a side out afresh counted it only in units that its home crew is outside, so a crew could count it while its own team did not.

## Fix
One rule, in `Interest::follow_move`, which a fresh side now uses too: until its enrolment comes, a radio is a member where it is, while it is away from home. Rosters and totals leave it out, as before.

## What failed
Two other rules were ruled out by reading. Counting it nowhere would stop the events and receipts of a visitor that is served today. Counting any radio that has a card would need a pass over the cards for each side, and a card that names the home crew tells no side.

## Cost
One more pass over the devices that are away, when a side is worked out afresh. Nothing on the disk.

## Test
`scenarios_that_once_failed_show_no_fault` failed on the invariant `Sides` before the fix.
