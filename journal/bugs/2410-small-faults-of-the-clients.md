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
3. A radio's tallies have `duty_age_ms` and `duty_version`. The `on shift` is saved only if one of them shows that the `off` is the earlier. Otherwise the chat asks the holder to say it again.
4. It reads the node's `former` evacuations at each start and move.

## What failed
The first fix of 3 had only the age, which a restart of the node loses, and in doubt it saved the `on shift`. It also let any `on shift` through that had waited behind another word of duty, so saying it twice overruled the `off`.

An `off` and an `on shift` that are closer than one call to the node can't be put in order by the age, and the holder is then asked to say it again. `test_it_does_overrule_an_earlier_one` had them
a few milliseconds apart, and failed once on a busy machine. It now leaves 2 s between them, as its neighbour does.

A gateway that is paused before it reads the chat can't know how long that lay in its socket, and takes it as new.

## Test
1. `interop/test_tak_namesakes.py`
2. `interop/test_tak_waited_reason.py`
3. `interop/test_tak_waited_duty.py`, in which `test_a_later_going_off_stands_after_a_restart_of_the_node` was the expected failure
4. `test_a_gateway_that_first_starts_after_the_move_tells_of_the_former_evacuation` in `interop/test_tak_former_units.py`
