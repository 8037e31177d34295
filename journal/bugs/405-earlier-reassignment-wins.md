Status: partly fixed

# An earlier reassignment beat a later one

## Found by
A model testing from outside, on real processes. K4 is the journal's own.

## How it showed
A team sent a radio that was out of range to another team, and corrected that. The radio obeyed the first, and was `left` for the second. Likewise when `ic` gave the first. `ic`'s order to a crew never reached a radio that
the team had moved twice. In K4, an order that had lost its age won by its version.

## Cause
The device moved as soon as one order entered its inbox, and so left the other's reach. An order followed a device only while the device's version was not above its own. And without ages the higher version won.

## Fix
Every reassignment that is waiting enters before any moves the device. One that was held up waits up to 3 s, or until a comparison ends, for what is behind it. An order follows its devices until they move themselves.
Only proof moves a device, as [unordered-moves.md](../unordered-moves.md) tells.

**Still open.** Where nothing can prove either the later, the device stays and asks its holder, but the roll call counts the order as applied. It should name the device.
That needs a state between pending and applied in the receipts, the API and the checker, for which there was no time.

## What failed
Letting a later order follow the device out of its issuer's unit. A captured team could then call back any device that it had ever had.

## Cost
A reassignment that arrives over 3 s after its issue, and its issuer's next commands, wait up to 3 s more. A standing reassignment of a unit goes after more devices. Neither was measured.

## Test
`last_word_orders` and `reassignments`. What is open: `open_a_reassignment_that_is_in_doubt_is_not_reported_as_applied`.
