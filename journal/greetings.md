# A link knows whom it is talking to from its first frame

## The problem

A neighbour's start and a radio's crew came in its advert, which is one item among many. Three in ten frames are lost, so a link was often up before its advert had come.
A radio that fell silent just then was [in no roll call](bugs/1700-whole-before-a-newcomers-card.md), or [shown at its old place](bugs/2301-wiped-radio-at-its-old-place.md).

The crew guessed meanwhile. Any radio of another crew that had a session and no advert held up its answers, and on a net it kept the version of the last advert that it had heard on another channel, to tell old adverts from new.

## Options

None but the last was built. The bytes are counted, but for the last row's handshake: in a small incident a unit's welcome grew from 49 to 54 B.

| option | bytes | why not |
| --- | --- | --- |
| Repeat the advert in every frame until it is acknowledged | 20 or more in each such frame | It does not fit a short turn on a net |
| Put the card in the hello | a card can be longer than a frame | Most hellos go to spare crews |
| Put the start and the crew in the hello alone | 7 in each hello | A radio keeps a session with every crew of its team, so a move within the team has no hello |
| Open a new session at each move | a handshake of about 300 | It puts a round trip before a mover's first order, and on a net several turns |
| Name the crew in every frame until one is acknowledged, and not in the hello | 4 in the first frames of every session | Sessions open far more often than radios move, and those frames are the fullest |
| **The hello, and after a move every frame until one is acknowledged** | 5 to 8 in a hello, 5 in a welcome, 4 in a few frames after a move, and 4 fewer in every advert | |

## The rule

A hello and a welcome each carry a *greeting*: the sender's start and, from a device, its crew. A hello can be a recording, so the greeting is kept with the keys that follow from it, and counts only once a frame has come under them.
A session is with one start for life, so the advert no longer names one.

A hello is sent again unchanged. So a radio that moves gives up any that is unanswered, and makes another. In a session that is open, each frame begins with the new crew until a frame from after the move is acknowledged.

Thus any frame that a crew hears from a radio tells it which crew that radio was in when it sent the frame. On a net, one letter on the crew's own channel ends the wait that began with the radio's knock.

A radio that names another crew than its card does may be about to become this crew's guest. Only its advert says so, and the crew waits for that. A radio whose hello agrees with its card now holds up nothing.

## What the new draws showed

Five tests failed in the two draws that we ran. Four rested on luck, and were changed: two counts of bytes, a summary that was read too soon, and a collision on a net of two crews.
The fifth, `a_crew_whose_head_returns_to_a_busy_net_keeps_every_promise`, once showed a radio as absent for about 6 s too long. We did not trace that. Its scenario then kept every promise in 12 seeds of 12, as it does at `431e3c65`.

## What we got wrong

The plan was the hello alone. Reading `wanted_neighbours` showed that the commonest move, within a team, has no hello. Its test fails if the frames do not name the crew.
