Status: fixed

# 6004: An issuer disagreed with the posts about someone who had left

Covers 5009.

## Found by
A model reading the journal, and the exhaustive test.

## How it showed
A released radio joined a serving crew. The posts awaited it, and its old division had it as `left`. An account from a leaver's new crew counted on the posts, and never on the issuer. Both err on the safe side.

## Cause
Each answer needs that radio's card, which a division is not sent.

## Fix
A post puts a mark for each such finding in the order's receipts (`replica/commands/findings.rs`). Marks only grow, so going home and coming back take numbered turns.

## Cost
About 4 B for each finding.

## Test
`the_issuer_counts_an_account_from_a_crew_that_it_never_hears_of` and `the_issuer_awaits_a_released_radio_whenever_the_posts_do`.
