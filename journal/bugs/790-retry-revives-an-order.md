Status: fixed

# 790: A retry revived a cancelled order, repeated a move, or outlived its entry

## Found by
A model testing from outside, on real processes.

## How it showed
An issuer lost its disk, and a client repeated an order under its key before the first try was back. That gives two ids for one write ([211](211-repeated-write-happens-twice.md)), and three things went wrong:

- The first had been cancelled. Every inbox read `applied`, `cancelled`, `applied`, `cancelled`. A first try that came after its retry's cancellation did likewise.
- The first was a reassignment, and a later one had undone it. The radio moved again, with no entry in its inbox.
- The order had an expiry. The radio's only entry had expired, while the issuer had the retry as standing, and everyone as having it.

The simulator then showed a fourth. If the first try was swept before the second, the inbox got the cancellation again.

## Cause
Hiding the second try was a rule about one line of the inbox, at the moment of its arrival. Nothing else knew that the holder had not been shown it.

## Fix
A device takes no order whose twin it holds as cancelled, and gives no receipt for it. Lists leave it out unless someone is known to have been shown it. Its issuer cancels it once it has both, as before.

A hidden reassignment moves no one, and has the outcome of the one that was shown. A hidden order that outlasts the shown one enters the inbox then, as a `repeat`. A hidden order whose cancellation has been confirmed gets no entry.

These are limits, and each errs towards showing a write twice. A radio that lacks the first try's words can't know the second for its twin, and shows it until the issuer cancels it. A retry after the first try has expired is shown as a repeat ([920](920-retry-applied-after-expiry.md)).

## What failed
We had ruled out hiding the retry of a cancelled order, as its roll call would say that everyone has it. That holds only if the radio confirms it. Left unconfirmed, the roll call is true: no one obeys it.

## Cost
Nothing on the air or the disk, but for the one entry. Each choice of an entry also looks at the issuer's cancelled commands. That is by count, and was not timed.

## Test
Four tests in `api_writes::retries` failed without the fix: `a_retry_of_an_order_that_was_cancelled_enters_no_inbox_and_no_list`, `a_first_try_that_comes_after_its_retry_s_cancellation_enters_no_inbox`,
`a_retry_of_a_reassignment_does_not_undo_a_later_one` and `a_retry_that_outlasts_its_first_try_is_shown_when_that_expires`. So did `to_cancel_either_try_of_an_order_is_to_cancel_both_whether_or_not_the_other_is_back`, on a draw with that order of sweeps.
