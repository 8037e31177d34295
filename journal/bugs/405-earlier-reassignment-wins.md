Status: fixed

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

Where nothing can prove either the later, the device stays and asks its holder. The roll call used to count it as applied, as it did one that had found the order overruled.
A device now gives a second receipt once it has obeyed, or is in that crew anyway, and only that makes it applied. One in doubt is `pending`, and one that another move holds is `left`.
So `targets` is still the sum of the three, and a client that waits for `applied` needs no change. A new radio inherits both outcomes.

An order says in its signed list whether it asks for that receipt. Those of earlier builds don't, as no device gave it then, and their roll calls still count who has had them.

## What failed
Letting a later order follow the device out of its issuer's unit. A captured team could then call back any device that it had ever had.

These were rejected on paper:

| option | why not |
| --- | --- |
| a receipt that says "I have stayed" | it can arrive after the first, and for that moment `--wait` would succeed |
| holding back the first receipt | answers, repeats and cancellations all go by it |
| giving old orders the new receipt at the upgrade | a salvage or a backup would skip or repeat that step |

## Cost
A reassignment that arrives over 3 s after its issue, and its issuer's next commands, wait up to 3 s more. A standing reassignment of a unit goes after more devices. Neither was measured.
By count, a reassignment is 3 to 5 B longer, and has one more receipt for each device.

## Test
`last_word_orders` and `reassignments`. The first has `a_reassignment_that_is_in_doubt_is_pending_until_the_holder_has_decided` and
`a_reassignment_that_has_lost_is_at_no_moment_reported_as_applied`. The checker has `a_roll_call_awaits_a_device_that_still_asks_whether_to_obey`.
