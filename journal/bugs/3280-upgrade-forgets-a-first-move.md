Status: fixed

# 3280: An upgrade ends the wait for a crew that was moved twice

## Found by
[The outside check of departures](../outside-check-departures.md), on real processes over emulated radios.

## How it showed
On `431e3c65`, `d1` is cut off and evacuates itself. `ic` moves one of its crews to `d2-s1`, and then to `d2-s2`. Every node is upgraded, and `d1` returns.
The roll call is whole, with that crew's radio under `left`, and the radio never gets the order. A team that was moved twice does the same, and so does a message.

It showed in 8 of 8 runs. With a restart on `431e3c65` in place of the upgrade, it showed in none of 5.

A crew that was moved into the target and out again, both unknown to the issuer, misses the order too. It is named under `maybe_left`.

## Cause
An old disk has only a unit's last move. The converted departure leaves that move's old parent, so no departure takes the crew out of `d1`.

## Fix
It is fixed for a crew that the issuer had listed, and for messages. There are two parts.

1. A converted departure leaves every unit that has ever been above its crew and no longer is. It binds no crew that had left before an order, as the issuer did not list that one. An old message had spared such a crew.
2. That alone failed in 3 of 8 runs with two saved moves. The likely cause is that `431e3c65` tells others that a crew has saved a move before that fact is on the crew's own disk.
   The crew then saves the move again after the upgrade, and an ordinary departure leaves only the last parent. The same follows if the crew was off for its second move.
   So a crew that has started on an old disk also signs a converted departure as it saves a move, if a unit that was once above it is left by none of its departures.

The second departure can't be an ordinary one. Old orders name no departures, so it would bind the crew to orders that were given long after it had left.

With both parts, on real processes over emulated radios:

| history | runs that showed the bug |
| --- | --- |
| a crew or a team moved twice, with an evacuation | 0 of 7 |
| a crew moved twice, with a message | 0 of 3 |
| the crew is off or cut off for its second move | 0 of 2 |
| both moves come before the orders and messages, which must spare the crew | 0 of 1 |
| moved into the target and out again, both unknown to the issuer | 1 of 1 |

## The last row, and a second restart
The issuer never listed that crew, but it lists the radios as possible targets when it hears of the move. A converted departure now binds those too.

Only the first start after the upgrade knew that the disk was old, so a crew that restarted again before it saved its move signed no second departure. A row now says so until the crew has departed.

## A message that is open during the upgrade
It spared only the departures that a node converted as it started, so it followed the second departure to a crew that had left before it was sent.
We had taken that for a limit, as the old disks have neither the earlier move nor its time. But the message's own row lists the crews that it spares. The same rule now also runs when a departure arrives (`Filed::spared_conversions`).

## Test
`topology::tests::an_old_disks_last_move_takes_a_crew_out_of_its_first_division` covers the first part, and `an_upgraded_crew_leaves_every_unit_that_it_may_have_been_in_though_it_has_restarted_since` the second.
`an_evacuation_follows_a_crew_that_was_moved_in_and_out_before_an_upgrade_unknown_to_its_issuer`, in the `shuffles` suite, has the last row.
`an_earlier_releases_message_spares_a_crew_whose_departure_is_converted_after_the_upgrade` has the message. It edits a row of today's into the old form, and no disk of `431e3c65` was run with that fix.
