Status: fixed

# 2410: Four small faults of the clients

## Found by
A model testing from outside, and one that read the gateway.

## How it showed
1. `nearest --to NAME` picked one of two radios of that name in silence.
2. A TAK answer that had waited replaced the reason of a later one with the same reply.
3. An `on shift` that had waited overruled a later `duty off`.
4. A unit's gateway that first started after a move said nothing of the former chain's evacuation.

## Cause
1. The verb took the last match.
2. The gateway looked only for the opposite answer.
3. Nothing dated a change of duty.
4. The gateway learned of such an order only by seeing it leave the node's list.

## Fix
1. It refuses, and names the crews.
2. Another reason stands unless the answer's version proves that it is the earlier. The chat quotes it.
3. A radio's tallies have `duty_age_ms`, and a later `off` stands. If the node has restarted since that `off`, nothing dates it, and the gateway takes the safe side, which is on shift.
4. It reads the node's `former` evacuations at each start and move.

## Test
1. `interop/test_tak_namesakes.py`
2. `interop/test_tak_waited_reason.py`
3. `interop/test_tak_waited_duty.py`
4. `test_a_gateway_that_first_starts_after_the_move_tells_of_the_former_evacuation` in `interop/test_tak_former_units.py`
