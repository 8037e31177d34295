Status: open

# K35: A captured relay can confirm and clear for others

## Found by
It is the journal's own.

## How it showed
A captured crew confirmed an order for a device that was off, and `ic` counted it as applied. Another cleared a mayday of the next crew, and `ic` stopped listing it.
It could do that in the caller's name, or in its own. It could also clear the caller's next mayday before that was raised, and `ic` then never listed it.

## Cause
Receipts are sets of ids, which relays merge and no one signs. A device's own clearing is believed from any unit with no signature. A unit's clearing is signed, but no node can check
that the unit was above the caller, as cards are not signed. A relay's key is in every node's directory, so it can't be revoked.

## Fix
None. A relay can also invent maydays or events in a device's name until that device is at its [limits](../../docs/api.md#limits).

## What failed
All of these were judged on paper, and none was built. A link carries 105 kB in a minute, and a deadline grows only for what the promises count.

| proof | on a division's uplink | verdict |
| --- | --- | --- |
| a signature on each receipt | 2,000 × 64 B = 128 kB for each order, or 73 s. The keys and certificates are 192 kB more, once | one order misses the deadline |
| a tag of 4 B that only the issuer can check | 8 kB for each order, or 4.6 s, after the same 192 kB | 13 orders in a minute fill the link, and no other unit's roll call is protected |
| one tag for a whole set, by adding up the devices' | 8 B | receipts come by two ways and overlap, and two such sums can't be joined |
| a signature on each card that has moved | 160 B with its key and certificate, where a row is 10 B | 660 movers fill the minute of an emptied node |
| a signature on a device's own clearing | 160 B | it fits, for up to about 600 clearings that a node must fetch again |

So receipts can't be proved within the deadlines, and clearings could be. But signing only a device's own clearings would stop nothing, as the relay can clear in its own name. To refuse that by the roster
stops nothing either, as the relay first sends a card that puts the caller in its crew.

A whole fix needs three things together. The device signs its own clearings. It signs each crew that it is in while it has a mayday open, and a unit that is not above its home crew shows that signature when it clears.
And the clearings on released disks, which have neither proof, get a signature from a unit above the home crew, or else a relay would pass its own off as one of those. Where no such unit has one, a cleared mayday would
open again. That is the next thing to try.

## Cost
None, as nothing has changed.

## Test
Four tests in `open_bounds`, whose names start with `open_a_captured_relay_cannot`, are expected to fail: one for receipts, and one for each way to clear. Lies about ages and order have no such test.
