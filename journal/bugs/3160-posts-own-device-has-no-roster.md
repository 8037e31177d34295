Status: fixed

# 3160: A device that works directly for `ic` could read no roster

## Found by
A model that read each reply for the mistake of 3008.

## How it showed
By reading, `roster` on it was refused in an incident with divisions. `nearest --to` and the phone's "Where my crew is" read the roster, so they failed too.

## Cause
A device's read was widened to its host, and no device holds the roster of `ic`.

## Fix
A read is widened only as far as the node can see, and has `whole_on` if that is not the whole host. [Replies that name a hosted unit](../hosted-names.md) has the rule and the options.

## Test
`single_resources::one_who_works_directly_for_ic_is_told_that_the_divisions_are_left_out`. Without the fixes it fails earlier, at the receipt of 3007.
