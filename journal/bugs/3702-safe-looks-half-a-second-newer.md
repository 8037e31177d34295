Status: fixed

# 3702: A "safe" can look half a second newer than it is

## Found by
The swarm, with `--answers --routes --leaders`, in seeds 370068 and 8. It was in no release.

## How it showed
`ic2` gave an order at 18.79 s, which stood for 10 s. A radio said `safe` at 36.28 s, and `ic2` dated that answer at 36.79 s. A unit's account could look too new in the same way.

## Cause
An answer counts its seconds from the latest time at which its order can have been issued. A copy of an order carries an age that is too high, and a slack that says by how much at most.
An expired copy has a slack of zero. Its receiver took the age as exact, and so put the issue too early by what each link had added.

## Fix
Answers and accounts are dated by a bound that rests on no expired copy. A node that has restarted since the expiry has none, so what it then says of that order looks up to 20 s older than it is.
Other uses of the bound are unchanged: see [3731](3731-expired-copy-dates-an-order-early.md).

## Test
`roll_calls safety::an_answer_or_account_that_follows_the_expiry`. Without the fix, both look 0.26 s too new.
