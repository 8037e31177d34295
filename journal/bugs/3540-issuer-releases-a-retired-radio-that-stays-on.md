Status: fixed

# 3540: An issuer releases a retired radio that a post still awaits

## Found by
Two of 53 swarm scenarios to which a team had been added and then retired as gone. One is [seed 420000048](3540-420000048.toml). Both fail in the same way on `389950af`.

## How it showed
A radio moved itself into a serving crew just after its own team was retired. That crew's team was moved into `d2`, which evacuated itself, and then on to `d3`.
At the check both posts had the radio as `pending` for that order. The roll call on `d2` had it as `left` and `released`. The radio had been switched off by then, and its team had been retired as gone.

## Cause
A retired radio is awaited while its card puts it in a serving crew (`Replica::staying_on`). A division holds no such card once that crew has left it, so it saw only the retirement.

## Fix
The departure names the radio, and every node holds that. So an evacuation awaits each retired radio that it follows with a crew that still serves. That ends when the crew is retired, the radio is revoked,
or a post, which has its card, says in the receipts that it went home with another crew. [The journal](../last-wrong-answers.md#a-retired-radio-that-left-with-a-serving-crew) has the options.

## Test
Three tests at the end of `roll_calls::retirees`, and `an_issuer_awaits_a_retired_radio_whose_serving_crew_has_left_it`, which plays the scenario. It passed 64 seeds of it.
