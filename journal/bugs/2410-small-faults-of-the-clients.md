Status: open

# 2410: Four small faults of the clients

## Found by
A model testing from outside, and one that read the gateway. Only the first was seen, once.

## How it showed
- `nearest --to NAME` picks one of two radios of that name in silence.
- A TAK answer that has waited can replace the reason of a later one with the same reply.
- An `on shift` that has waited overrules a later `duty off`. That is the safe side.
- A unit's gateway that first starts after a move says nothing of the former chain's evacuation.

## Fix
None yet.

## Test
`test_open_going_on_shift_does_not_overrule_a_later_going_off` in `interop/test_tak_waited_duty.py` shows the third. The others have none.
