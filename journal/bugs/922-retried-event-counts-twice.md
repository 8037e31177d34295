Status: fixed

# 922: A retried critical event counted twice in a summary

## Found by
A model, which listed it as a limit of the fix of [211](211-repeated-write-happens-twice.md).

## How it showed
A radio saved a critical event under a key, lost its disk, and was given the same request before it had the first try back. Every log had one entry, and every summary had `events: 2`.

## Cause
A summary adds up the tallies of a device's starts, and each try is in one of them. Only the logs looked at tokens.

## Fix
A card now has a count of its device's later tries, which joins by the higher and is taken off the tallies. At the tick after a keyed critical event is saved, a node counts the device's rows of tokens, and raises the card if it finds more
(`sync/later_tries.rs`). What any node holds is a part of what the radio saved, so no count is too high, and the radio and `ic` both come to hold all.

Like any figure in a summary, it is exact once the records have come. Until the card does, both tries count.

## What failed
These were weighed, and not built.

- Each unit could take off the tries on its own disk. But a crew that the radio joins later gets its tallies and not its old events, so it would differ from `ic` for good.
- Only the radio could write the count. One that is switched off before its first try is back would then count twice for good.
- A count on the track would need a rule for which start's try is the later, and a place in the coding of readings, where every bit is dear.

## Cost
No other card changes, on the air or on disk. Such a card is about a dozen bytes longer, by count. A node scans a device's tokens at most once in a tick, and only after a keyed critical event of that device. That was not timed.

## Test
`api_writes::retries::a_critical_event_has_one_entry_on_every_node` required a count of 2, and now requires 1 on three tiers. `a_critical_event_counts_once_wherever_its_radio_goes` has three tries, a move to another division, and restarts.
