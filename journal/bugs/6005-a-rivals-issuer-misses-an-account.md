Status: open

# 6005: An issuer misses an account from a mover's new crew

## Found by
[The short stories](../short-stories.md). It is the only one of the 36,516 stories of three steps that fails.

## How it shows
Two routes stand. The person's unit is moved, their radio then joins another crew, and that crew accounts for them. A minute later the first order's issuer still has them as not safe on one route. That errs on the safe side.

## Cause
It is not traced. It looks like what is left of [6004](6004-the-issuer-lacks-a-leavers-card.md).

## Test
`short_stories::open_a_rivals_issuer_takes_an_account_from_a_movers_new_crew`.
