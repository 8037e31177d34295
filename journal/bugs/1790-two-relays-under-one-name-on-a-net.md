Status: fixed

# 1790: A new relay never catches up on a net where the old one runs on

## Found by
`scenarios/together.toml`, cut down to `3x3x3x6`. It broke `converged`, `exact` and `caught_up` on all of three seeds, in 16 s of one core each.

## How it showed
A team's new relay was still `catching_up` after 120 s. Its crews opened a new session with it every few seconds, and went back and forth between it and the standby.
Two teams of three crews show it with no step but `replace_relay`, on two seeds of three, for a team's relay or a crew's.

## Cause
A frame on a net named its sender by the unit's id, so the two relays were one station.

- A head marks its frames with a random number for each start. The children heard two numbers in turn, and took each change for a restart.
- The old head took the children's turns for answers to its own calls. It went on giving them turns, and answered each letter with a reset.
- On its parent's net, an old crew's relay spoke in every turn that was meant for the new one.

## Fix
A frame now ends with the *initials* of the relays that it names: its sender, the head that this follows, and each station that it calls. An initial is the first byte of a new relay's key, which resets already carried.
Whoever knows a relay to be replaced treats it as a station of another net on the same channel. An old head finds no one following it, and so has only short rounds. A new head still hears those who follow the old, so that they get the news.

## What failed
| option | why not |
| --- | --- |
| The old relay falls silent when it hears of its successor | A stolen one is meant to ignore its revocation. Not built |
| A new relay has another id on the air | A child that lacks the news would not know whose net it hears, and ids would take five bytes. Not built |
| A head ignores all who follow another relay | Built first. Devices of an added crew stayed with the thief for a minute |

## Cost
Nothing until a relay is replaced, as padding reads as no initials. After that it is 2 to 5 B in each frame of that relay's net, and a byte or two for each turn in a call that has its turn.
While the old head runs, the net counts as sharing its channel, so an order waits for the round to end.

Two relays of one unit have the same initial once in 256 times, unless one is its first. They are then as before, and one more replacement ends it.
The simulator gives both relays one radio, so they never hear each other. Real ones would, and would take turns.

## Test
`net_starts::a_teams_new_relay_catches_up_while_the_stolen_one_calls_its_crews`, and the one for a crew beside it.
