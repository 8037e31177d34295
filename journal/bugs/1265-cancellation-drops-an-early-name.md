Status: fixed

# 1265: A cancelled order's roll call drops a name that an emptied issuer had given

## Found by
Seed 12157 of `echelon sim --season replace_relay,deputy`.

## How it showed
A division's new relay gave an order and cancelled it in its first second. Its roll call had a device as pending, then in doubt, and then in no list, though that device had not saved the cancellation.

## Cause
It needs no theft. An issuer on an empty disk names devices by their first crews. When a card shows that one had left before the issue, it drops that name once the target's units have been heard. That is right for a standing order, but a cancellation must await everyone whom the node has known as a target.

## Fix
If the order is cancelled while such a name is still held, it becomes a lasting receipt, so the cancellation follows that device and awaits it.

## What failed
Nothing that was built. The checker could have excused the name, as that device never had the order. But the promise has no such exception.

## Cost
Such a device must confirm the cancellation of an order that it never had.

## Test
`a_cancellation_awaits_one_whom_an_emptied_issuer_named_before_it_heard_of_a_move`.
