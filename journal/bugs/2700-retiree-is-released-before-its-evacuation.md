Status: fixed

# 2700: A retired radio was released on a whole roll call just before it had its evacuation

## Found by
A model that tested real processes from outside, which saw it twice and had no script for it.

## How it showed
A crew was retired while an evacuation waited for its radio. When the radio came back, the roll call had no one pending, and named it as released without the order. It had the order seconds later.
In virtual time, 7 of 72 returns from a ridge or a restart showed that.

## Cause
A radio said that it had saved its retirement as soon as it had. After an outage the retirement can come down each link ahead of the order, and after a restart the order waits to be vouched for.
That word could also overtake the radio's receipt on a lossy link.

## Fix
A radio holds its word until it has caught up with the units above it that are in reach, and has answered each evacuation that binds it (`sync/retirees.rs`).
On each link the word then waits until those receipts have been acknowledged (`frames/behind_cards.rs`).

## Cost
The word takes a round trip longer on a link that still owes such a receipt. A radio that is switched off while it catches up stays `pending` until its unit is retired as gone.

## Test
`roll_calls::retirees::a_retired_radio_in_contact_is_not_released_before_it_has_its_evacuation` failed without the fix, and with only its first half.
