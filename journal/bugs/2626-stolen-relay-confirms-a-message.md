Status: open

# 2626: A message to a unit whose relay was stolen is `received` too soon

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2621254. [This scenario](2626-2621254.toml) is what is left of it after shrinking.

## How it showed
A team's relay was replaced as stolen while the teams were paused. Two crews later sent that team a message, and had it as `received` within 0.6 s, when the new relay can't have saved it. Seed 2620054 has the same symptom.

## Cause
Not traced. The stolen relay probably gave the receipt to crews that had not heard of the theft, as in [K35](K35-captured-relay-speaks-for-others.md).

## Fix
None has been tried.

## Test
`open_2626_a_message_is_not_received_before_its_units_new_relay_has_it`, which is expected to fail.
