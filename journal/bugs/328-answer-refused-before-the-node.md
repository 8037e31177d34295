Status: fixed

# 328: A gateway that is up before its node refuses answers as chat

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
An ACCEPT waited for the node, and the gateway restarted. An UNABLE in the order's own chat got "Echelon carries no chat", and command then had the ACCEPT.

## Cause
The chat's contact is named after the node, and the gateway did not know that name until the node had answered.

## Fix
It goes by the name in its memory, which [318](318-memory-follows-gateway.md) added. If the node turns out to be another, the answer is refused in chat.

## What failed
Nothing else was tried.

## Cost
None was found.

## Test
`test_an_answer_is_taken_while_a_restarted_gateway_waits_for_its_node` in `interop/test_tak_memory.py`.
