Status: fixed

# 2040: A crew stays on its dead net, beside a live one on its channel

## Found by
A model that tested from outside, with the case `nets/crew_stays_on_a_dead_net`.

## How it showed
Two crews shared a channel, and one's relay died. After 150 s nine or ten of its ten devices lacked an evacuation.

## Cause
A child takes a crew-mate's frame for a sign that their net has a caller, if that frame says that a round is under way. A blind knock said so too, as it gave the end of the *other* net's round.
A standby read the same field as a sign that its head was alive.

## Fix
A blind knock gives no round's end. A child on a shared channel also waits four times as long as on its own, which is 12 s on the usual radios, where it always waited 25.

A later tester put one device out of its living relay's range, and in range of a crew-mate, whose real turns held it on the net for good. So the wait now runs from the last frame of the head or the standby,
and a crew-mate's frame renews nothing.

The crew then still came over one by one, the last after 41 to 53 s. Each had a session with the other crew early, but waited out its dead relay's timers before it attached. A relay now counts as dead once the radio has left its net,
a guest attaches in its first letter, and [its first turns go first](../net-openings.md).

In the last six runs of the outside case, the mayday took 20 to 34 s and the evacuation 30 to 38 s. **The case passed only three of them.** It reads the crew-mates' inboxes the moment that the caller has the order, and one radio then lacked it.
In two such runs that were logged, nine had it from one broadcast. The tenth had not heard that in one, and had been a second too late for it in the other.

## Cost
A child that hears nothing of its own net's callers for 12 s joins its neighbours' until it does.

## Test
`children_of_a_dead_net_do_not_hold_each_other_from_a_live_one_on_their_channel` and `a_lost_child_that_hears_only_its_crew_mates_joins_a_live_net_on_its_channel`, in `crates/turns`. Each failed without its fix.
Only the outside case shows how soon a guest attaches.
